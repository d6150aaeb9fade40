// The record layer of an established TLS 1.3 connection (RFC 8446, section 5), from memory to
// memory. OpenSSL does the handshake. See journal/tls-record-layer.md.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/error.h"
#include "linux/tls/aes_gcm.h"
#include "linux/tls/traffic_secrets.h"
#include "runtime/network.h"

namespace flowdisk {

/// One thread may encrypt while another decrypts.
class TlsStream {
 public:
  static constexpr size_t kMaxRecordBytes = 16384;
  /// Covers a record's header, content type and tag, and a key update before it.
  static constexpr size_t kMaxRecordOverhead = 64;
  /// Half of the 2^24.5 records that RFC 8446, section 5.5, allows for one AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = 1 << 23;

  explicit TlsStream(const TrafficSecrets& secrets, uint64_t records_per_key = kRecordsPerKey);

  /// Writes one record with the concatenated `parts` to `output`, and returns its size. `parts`
  /// have 1 to `kMaxRecordBytes` bytes, and `output` has `kMaxRecordOverhead` more.
  size_t encrypt(std::span<const ByteSpan> parts, std::span<std::byte> output);
  /// Consumes all of `ciphertext` and returns the size of the plaintext of the records that it
  /// completes. `output` has `kMaxRecordBytes + kMaxRecordOverhead` more bytes than `ciphertext`.
  /// An optional `decoder` gets each record while that is in the cache, and `output` only the bytes
  /// that it leaves. After an error, every call fails.
  Result<size_t> decrypt(ByteSpan ciphertext, std::span<std::byte> output,
                         StreamDecoder* decoder = nullptr);

  /// No other thread may use that direction meanwhile.
  void prefetch_send_key() const { sender_.get_cipher().prefetch_key(); }
  void prefetch_receive_key() const { receiver_.get_cipher().prefetch_key(); }

 private:
  /// The key and the nonces of one direction.
  class Direction {
   public:
    explicit Direction(const TrafficSecret& secret) : secret_(secret) { derive_key(); }

    AesGcm& get_cipher() const { return *cipher_; }
    uint64_t get_record_count() const { return secret_.sequence_number; }
    AesGcm::Nonce take_nonce();
    void update_key();

   private:
    void derive_key();

    TrafficSecret secret_;
    AesGcm::Nonce initialization_vector_{};
    std::unique_ptr<AesGcm> cipher_;
  };

  size_t write_record(uint8_t content_type, std::span<const ByteSpan> parts,
                      std::span<std::byte> output);
  /// Returns the next record, or nothing if `ciphertext` ends before that.
  Result<ByteSpan> take_record(ByteSpan& ciphertext);
  /// Consumes at most one record. Returns the size of the data that it has written to `output`.
  Result<size_t> read_record(ByteSpan& ciphertext, std::span<std::byte> output);
  Result<> handle_handshake_record(ByteSpan content);

  const uint64_t records_per_key_;
  std::atomic<bool> is_key_update_requested_ = false;
  Direction sender_;
  Direction receiver_;
  /// The start of a record that the previous `ciphertext` did not complete.
  std::vector<std::byte> partial_record_;
  Result<> receive_result_;
};

}  // namespace flowdisk
