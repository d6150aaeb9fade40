// The record layer of an established TLS connection, from memory to memory.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <span>

#include "base/buffer.h"
#include "base/error.h"
#include "runtime/network.h"

namespace flowdisk {

struct SslDeleter {
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
};

using SslPointer = std::unique_ptr<SSL, SslDeleter>;
using SslContextPointer = std::unique_ptr<SSL_CTX, SslDeleter>;

class TlsStream {
 public:
  static constexpr size_t kMaxRecordBytes = 16384;
  /// Covers a record's header and tag, and a key update before it.
  static constexpr size_t kMaxRecordOverhead = 128;
  /// Half of the 2^24.5 records that RFC 8446, section 5.5, allows for one AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = 1 << 23;

  /// The handshake of `session` has ended, and it has buffered no bytes.
  explicit TlsStream(SslPointer session, uint64_t records_per_key = kRecordsPerKey);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  /// Writes one record to `output` and returns its size. `plaintext` has 1 to `kMaxRecordBytes`
  /// bytes, and `output` has `kMaxRecordOverhead` more.
  Result<size_t> encrypt(ByteSpan plaintext, std::span<std::byte> output);
  /// Consumes all of `ciphertext` and returns the size of the plaintext of the records that it
  /// completes. `output` has `kMaxRecordBytes` more bytes than `ciphertext`. An optional `decoder`
  /// gets each record while that is in the cache, and `output` only the bytes that it leaves.
  Result<size_t> decrypt(ByteSpan ciphertext, std::span<std::byte> output,
                         StreamDecoder* decoder = nullptr);

 private:
  static const BIO_METHOD* get_transport_method();
  static int read_transport(BIO* transport, char* data, size_t size, size_t* read_size);
  static int write_transport(BIO* transport, const char* data, size_t size, size_t* written_size);

  SslPointer session_;
  ByteSpan input_;
  std::span<std::byte> output_;
  const uint64_t records_per_key_;
  uint64_t record_count_ = 0;
};

}  // namespace flowdisk
