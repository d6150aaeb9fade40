// The record layer of an established TLS 1.3 connection, from memory to memory. OpenSSL's own needs
// twice the CPU time, and a lock for both directions (journal/tls-record-layer.md).
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <span>
#include <vector>

#include "linux/tls/record_cipher.h"

namespace flowdisk {

/// One thread may encrypt while another decrypts.
class TlsStream {
 public:
  static constexpr size_t kMaxRecordBytes = 16384;
  /// Covers the header, type, padding and tag of a received record, and those of a sent record with
  /// a key update before it.
  static constexpr size_t kMaxRecordOverhead = RecordCipher::kHeaderBytes + 256;
  /// Half of the 2^24.5 records that RFC 8446, section 5.5, allows for one AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = 1 << 23;

  explicit TlsStream(const TrafficKeys& keys, uint64_t records_per_key = kRecordsPerKey)
      : sender_(keys.send), records_per_key_(records_per_key), receiver_(keys.receive) {}

  /// Writes one record to `output` and returns its size. `plaintext` has 1 to `kMaxRecordBytes`
  /// bytes, and `output` has `kMaxRecordOverhead` more.
  size_t encrypt(std::span<const iovec> plaintext, std::span<std::byte> output);
  /// Consumes all of `ciphertext` and returns the size of the plaintext of the records that it
  /// completes. `output` has `kMaxRecordBytes + kMaxRecordOverhead` more bytes than `ciphertext`.
  /// Every call after an error fails.
  Result<size_t> decrypt(ByteSpan ciphertext, std::span<std::byte> output);

 private:
  /// Removes the rest of the current record from `input`. Returns that record if it is complete.
  Result<ByteSpan> take_record(ByteSpan& input);
  /// Returns the size of the application data that it has written to `output`.
  Result<size_t> read_record(ByteSpan record, std::span<std::byte> output);

  RecordCipher sender_;
  const uint64_t records_per_key_;
  std::atomic<bool> is_key_update_requested_ = false;
  RecordCipher receiver_;
  std::vector<std::byte> partial_record_;
  bool has_failed_ = false;
};

}  // namespace flowdisk
