#include "linux/tls/tls_stream.h"

#include <algorithm>

#include "base/byte_prefix.h"

namespace flowdisk {
namespace {

constexpr size_t kHeaderBytes = RecordCipher::kHeaderBytes;
constexpr size_t kTagBytes = RecordCipher::kTagBytes;

using KeyUpdate = std::array<uint8_t, 5>;
constexpr KeyUpdate kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr KeyUpdate kKeyUpdateRequest{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_REQUESTED};

std::unexpected<Error> make_decryption_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable, "TLS decryption failed: {}", cause);
}

/// The tag covers the other fields of the header.
Result<size_t> read_record_size(ByteSpan header) {
  const size_t size =
      kHeaderBytes + (std::to_integer<size_t>(header[3]) << 8 | std::to_integer<size_t>(header[4]));
  if (size <= kHeaderBytes + kTagBytes ||
      size > TlsStream::kMaxRecordBytes + TlsStream::kMaxRecordOverhead) {
    return make_decryption_error(fmt::format("invalid record size {}", size));
  }
  return size;
}

}  // namespace

size_t TlsStream::encrypt(std::span<const iovec> plaintext, std::span<std::byte> output) {
  size_t size = 0;
  if (sender_.get_sequence() >= records_per_key_ ||
      (is_key_update_requested_ && is_key_update_requested_.exchange(false))) {
    const iovec message{const_cast<uint8_t*>(kKeyUpdate.data()), kKeyUpdate.size()};
    size = sender_.encrypt_record({&message, 1}, SSL3_RT_HANDSHAKE, output);
    sender_.update_key();
  }
  return size + sender_.encrypt_record(plaintext, SSL3_RT_APPLICATION_DATA, output.subspan(size));
}

Result<size_t> TlsStream::decrypt(ByteSpan ciphertext, std::span<std::byte> output) {
  if (std::exchange(has_failed_, true)) {
    return make_decryption_error("an earlier record was invalid");
  }
  size_t size = 0;
  while (!ciphertext.empty()) {
    const Result<ByteSpan> record = take_record(ciphertext);
    FLOWDISK_RETURN_IF_ERROR(record);
    if (!record->empty()) {
      const Result<size_t> data_bytes = read_record(*record, output.subspan(size));
      FLOWDISK_RETURN_IF_ERROR(data_bytes);
      size += *data_bytes;
      // An idle connection holds no record buffer.
      partial_record_ = std::vector<std::byte>();
    }
  }
  has_failed_ = false;
  return size;
}

Result<ByteSpan> TlsStream::take_record(ByteSpan& input) {
  const auto buffer_until = [&](size_t size) {
    const ByteSpan part = take_prefix(input, size - std::min(size, partial_record_.size()));
    partial_record_.reserve(size);
    partial_record_.insert(partial_record_.end(), part.data(), part.data() + part.size());
    return partial_record_.size() >= size;
  };
  const bool starts_in_input = partial_record_.empty() && input.size() >= kHeaderBytes;
  if (!starts_in_input && !buffer_until(kHeaderBytes)) {
    return ByteSpan();
  }
  const Result<size_t> size = read_record_size(starts_in_input ? input : partial_record_);
  FLOWDISK_RETURN_IF_ERROR(size);
  if (starts_in_input && input.size() >= *size) {
    return take_prefix(input, *size);
  }
  return buffer_until(*size) ? ByteSpan(partial_record_) : ByteSpan();
}

Result<size_t> TlsStream::read_record(ByteSpan record, std::span<std::byte> output) {
  size_t size = record.size() - kHeaderBytes - kTagBytes;
  FLOWDISK_CHECK(size <= output.size());
  if (!receiver_.decrypt_record(record, output.data())) {
    return make_decryption_error("bad record MAC");
  }
  // The type is the last byte that is not padding.
  do {
    --size;
  } while (size > 0 && output[size] == std::byte{0});
  const auto type = std::to_integer<uint8_t>(output[size]);
  const ByteSpan content = output.first(size);
  if (type == SSL3_RT_APPLICATION_DATA && size <= kMaxRecordBytes) {
    return size;
  }
  if (type == SSL3_RT_ALERT && size == 2) {
    return make_error(ErrorCode::kUnavailable, "the peer has sent the TLS alert '{}'",
                      SSL_alert_desc_string_long(std::to_integer<int>(content[1])));
  }
  // No node sends a session ticket or a certificate request after the handshake.
  const bool is_request = std::ranges::equal(content, view_bytes(kKeyUpdateRequest));
  if (type != SSL3_RT_HANDSHAKE ||
      !(is_request || std::ranges::equal(content, view_bytes(kKeyUpdate)))) {
    return make_decryption_error(
        fmt::format("unexpected record of type {} with {} bytes", type, size));
  }
  receiver_.update_key();
  if (is_request) {
    is_key_update_requested_ = true;
  }
  return 0;
}

}  // namespace flowdisk
