// Protects the records of one direction with TLS_AES_128_GCM_SHA256. See RFC 8446, section 5.2.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>

#include "base/buffer.h"
#include "linux/tls/traffic_keys.h"

struct gcry_cipher_handle;

namespace flowdisk {

class RecordCipher {
 public:
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kTagBytes = 16;

  explicit RecordCipher(const TrafficSecret& secret);

  /// Counts the records under the current key.
  uint64_t get_sequence() const { return secret_.sequence; }
  /// Derives the next secret. See RFC 8446, section 7.2.
  void update_key();

  /// Writes a record with `content` and its `type` to `output`, and returns its size.
  size_t encrypt_record(std::span<const iovec> content, uint8_t type, std::span<std::byte> output);
  /// `record` has at least a header and a tag. Writes its inner plaintext to `output`, which must
  /// be discarded if the result is false.
  bool decrypt_record(ByteSpan record, std::byte* output);

 private:
  struct HandleDeleter {
    void operator()(gcry_cipher_handle* handle) const;
  };

  void derive_key();
  void start_record(ByteSpan header);

  TrafficSecret secret_;
  std::array<uint8_t, 12> initialization_vector_{};
  std::unique_ptr<gcry_cipher_handle, HandleDeleter> handle_;
};

}  // namespace flowdisk
