#include "linux/tls/tls_stream.h"

#include <absl/container/inlined_vector.h>

#include <cstring>

#include "base/byte_prefix.h"

namespace flowdisk {
namespace {

constexpr size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
/// The content type and the legacy version of every encrypted record. Its length follows.
constexpr std::array kHeaderPrefix{std::byte{SSL3_RT_APPLICATION_DATA}, std::byte{3}, std::byte{3}};
/// The type and length of a KeyUpdate message. One byte follows: 1 requests an update in return.
constexpr std::array kKeyUpdatePrefix{std::byte{SSL3_MT_KEY_UPDATE}, std::byte{0}, std::byte{0},
                                      std::byte{1}};

std::unexpected<Error> make_record_error(std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "TLS decryption failed: {}", reason);
}

/// Returns the size of the record that starts with `bytes`, or `kHeaderBytes` if they are fewer.
Result<size_t> read_record_size(ByteSpan bytes) {
  if (bytes.size() < kHeaderBytes) {
    return kHeaderBytes;
  }
  // The tag covers the other fields.
  const size_t length = std::to_integer<size_t>(bytes[3]) << 8 | std::to_integer<size_t>(bytes[4]);
  if (length <= AesGcm::kTagBytes ||
      kHeaderBytes + length > TlsStream::kMaxRecordBytes + TlsStream::kMaxRecordOverhead) {
    return make_record_error(fmt::format("a record has the invalid length {}", length));
  }
  return kHeaderBytes + length;
}

}  // namespace

AesGcm::Nonce TlsStream::Direction::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  const uint64_t sequence_number = secret_.sequence_number++;
  for (size_t index = 0; index < sizeof(sequence_number); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<std::byte>(sequence_number >> 8 * index);
  }
  return nonce;
}

void TlsStream::Direction::update_key() {
  secret_.advance_generation();
  derive_key();
}

void TlsStream::Direction::derive_key() {
  AesGcm::Key key;
  secret_.derive_bytes("key", key);
  secret_.derive_bytes("iv", initialization_vector_);
  cipher_ = create_aes_gcm(key);
  OPENSSL_cleanse(key.data(), key.size());
}

TlsStream::TlsStream(const TrafficSecrets& secrets, uint64_t records_per_key)
    : records_per_key_(records_per_key), sender_(secrets.send), receiver_(secrets.receive) {}

size_t TlsStream::encrypt(std::span<const ByteSpan> parts, std::span<std::byte> output) {
  size_t size = 0;
  if (sender_.get_record_count() >= records_per_key_ || is_key_update_requested_) {
    is_key_update_requested_ = false;
    constexpr std::array kNoRequest{std::byte{0}};
    size = write_record(SSL3_RT_HANDSHAKE, {{kKeyUpdatePrefix, kNoRequest}}, output);
    sender_.update_key();
  }
  return size + write_record(SSL3_RT_APPLICATION_DATA, parts, output.subspan(size));
}

size_t TlsStream::write_record(uint8_t content_type, std::span<const ByteSpan> parts,
                               std::span<std::byte> output) {
  absl::InlinedVector<ByteSpan, 8> plaintext(parts.begin(), parts.end());
  plaintext.push_back(view_bytes(content_type));
  size_t length = AesGcm::kTagBytes;
  for (const ByteSpan part : plaintext) {
    length += part.size();
  }
  FLOWDISK_CHECK(length <= kMaxRecordBytes + 1 + AesGcm::kTagBytes &&
                 kHeaderBytes + length <= output.size());
  std::ranges::copy(kHeaderPrefix, output.begin());
  output[3] = static_cast<std::byte>(length >> 8);
  output[4] = static_cast<std::byte>(length);
  sender_.get_cipher().encrypt(sender_.take_nonce(), output.first(kHeaderBytes), plaintext,
                               &output[kHeaderBytes]);
  return kHeaderBytes + length;
}

Result<size_t> TlsStream::decrypt(ByteSpan ciphertext, std::span<std::byte> output,
                                  StreamDecoder* decoder) {
  size_t size = 0;
  while (receive_result_ && !ciphertext.empty()) {
    const Result<size_t> data_size = read_record(ciphertext, output.subspan(size));
    if (!data_size) {
      receive_result_ = std::unexpected(data_size.error());
    } else if (decoder != nullptr && size == 0) {
      ByteSpan remainder = output.first(*data_size);
      decoder->consume(remainder);
      size = remainder.size();
      std::memmove(output.data(), remainder.data(), size);
    } else {
      size += *data_size;
    }
  }
  FLOWDISK_RETURN_IF_ERROR(receive_result_);
  return size;
}

Result<ByteSpan> TlsStream::take_record(ByteSpan& ciphertext) {
  const Result<size_t> size =
      read_record_size(partial_record_.empty() ? ciphertext : partial_record_);
  FLOWDISK_RETURN_IF_ERROR(size);
  const ByteSpan part = take_prefix(ciphertext, *size - partial_record_.size());
  if (part.size() == *size) {
    return part;
  }
  partial_record_.reserve(*size);
  partial_record_.insert(partial_record_.end(), part.data(), part.data() + part.size());
  return *size > kHeaderBytes && partial_record_.size() == *size ? partial_record_ : ByteSpan();
}

Result<size_t> TlsStream::read_record(ByteSpan& ciphertext, std::span<std::byte> output) {
  const Result<ByteSpan> taken = take_record(ciphertext);
  FLOWDISK_RETURN_IF_ERROR(taken);
  const ByteSpan record = *taken;
  if (record.empty()) {
    return 0;
  }
  // `record` may refer to it. An idle connection holds no buffer.
  const std::vector<std::byte> storage = std::exchange(partial_record_, {});
  size_t size = record.size() - kHeaderBytes - AesGcm::kTagBytes;
  FLOWDISK_CHECK(size <= output.size());
  if (!receiver_.get_cipher().decrypt(receiver_.take_nonce(), record.first(kHeaderBytes),
                                      record.subspan(kHeaderBytes), output.data())) {
    return make_record_error("a record has a wrong authentication tag");
  }
  // Zeros may pad the record after its content type.
  uint8_t content_type = 0;
  while (size > 0 && content_type == 0) {
    content_type = std::to_integer<uint8_t>(output[--size]);
  }
  if (content_type == SSL3_RT_APPLICATION_DATA) {
    return size;
  }
  if (content_type == SSL3_RT_HANDSHAKE) {
    FLOWDISK_RETURN_IF_ERROR(handle_handshake_record(output.first(size)));
    return 0;
  }
  if (content_type == SSL3_RT_ALERT && size == 2) {
    return make_record_error(
        fmt::format("the peer sent the alert '{}'",
                    SSL_alert_desc_string_long(std::to_integer<int>(output[1]))));
  }
  return make_record_error(
      fmt::format("a record has the unexpected content type {}", content_type));
}

Result<> TlsStream::handle_handshake_record(ByteSpan content) {
  // No node issues session tickets or requests a certificate after the handshake.
  if (content.size() != kKeyUpdatePrefix.size() + 1 ||
      !std::ranges::equal(content.first(kKeyUpdatePrefix.size()), kKeyUpdatePrefix) ||
      content.back() > std::byte{1}) {
    return make_record_error("a handshake message follows the handshake, and is no KeyUpdate");
  }
  receiver_.update_key();
  if (content.back() == std::byte{1}) {
    is_key_update_requested_ = true;
  }
  return {};
}

}  // namespace flowdisk
