#include "linux/tls/record_cipher.h"

#include <gcrypt.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <string>

namespace flowdisk {
namespace {

constexpr size_t kKeyBytes = 16;
/// Below this size, a copy costs less than two more calls of the cipher.
constexpr size_t kMinUncopiedBytes = 2048;

/// HKDF-Expand-Label with an empty context, of which the first `size` bytes are the result. One
/// block of HKDF-Expand is one HMAC (RFC 5869, section 2.3).
TrafficSecret expand_label(const TrafficSecret& secret, std::string_view label, size_t size) {
  const std::string full_label = "tls13 " + std::string(label);
  const std::string input =
      std::string{0, static_cast<char>(size), static_cast<char>(full_label.size())} + full_label +
      std::string{0, 1};
  TrafficSecret output;
  FLOWDISK_CHECK(HMAC(EVP_sha256(), secret.bytes.data(), secret.bytes.size(),
                      reinterpret_cast<const uint8_t*>(input.data()), input.size(),
                      output.bytes.data(), nullptr) != nullptr);
  return output;
}

gcry_cipher_hd_t open_cipher() {
  static const bool is_initialized = gcry_check_version(GCRYPT_VERSION) != nullptr &&
                                     gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
  gcry_cipher_hd_t handle = nullptr;
  FLOWDISK_CHECK(is_initialized &&
                 gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0) == 0);
  return handle;
}

}  // namespace

void RecordCipher::HandleDeleter::operator()(gcry_cipher_handle* handle) const {
  gcry_cipher_close(handle);
}

RecordCipher::RecordCipher(const TrafficSecret& secret) : secret_(secret), handle_(open_cipher()) {
  derive_key();
}

void RecordCipher::update_key() {
  secret_ = expand_label(secret_, "traffic upd", secret_.bytes.size());
  derive_key();
}

void RecordCipher::derive_key() {
  const TrafficSecret key = expand_label(secret_, "key", kKeyBytes);
  FLOWDISK_CHECK(gcry_cipher_setkey(handle_.get(), key.bytes.data(), kKeyBytes) == 0);
  const TrafficSecret vector = expand_label(secret_, "iv", initialization_vector_.size());
  std::copy_n(vector.bytes.begin(), initialization_vector_.size(), initialization_vector_.begin());
}

void RecordCipher::start_record(ByteSpan header) {
  auto nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(secret_.sequence); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(secret_.sequence >> 8 * index);
  }
  ++secret_.sequence;
  FLOWDISK_CHECK(gcry_cipher_setiv(handle_.get(), nonce.data(), nonce.size()) == 0 &&
                 gcry_cipher_authenticate(handle_.get(), header.data(), header.size()) == 0);
}

size_t RecordCipher::encrypt_record(std::span<const iovec> content, uint8_t type,
                                    std::span<std::byte> output) {
  size_t length = sizeof(type) + kTagBytes;
  for (const iovec& part : content) {
    length += part.iov_len;
  }
  FLOWDISK_CHECK(kHeaderBytes + length <= output.size());
  const std::array<uint8_t, kHeaderBytes> header{
      SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR,
      static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)};
  std::byte* cursor = std::ranges::copy(view_bytes(header), output.data()).out;
  start_record(view_bytes(header));
  // The bytes from here to `cursor` are copied plaintext.
  std::byte* encrypted_end = cursor;
  const auto encrypt_copied_bytes = [&] {
    FLOWDISK_CHECK(
        gcry_cipher_encrypt(handle_.get(), encrypted_end, cursor - encrypted_end, nullptr, 0) == 0);
  };
  for (const iovec& part : content) {
    if (part.iov_len < kMinUncopiedBytes) {
      cursor = std::copy_n(static_cast<const std::byte*>(part.iov_base), part.iov_len, cursor);
      continue;
    }
    encrypt_copied_bytes();
    FLOWDISK_CHECK(
        gcry_cipher_encrypt(handle_.get(), cursor, part.iov_len, part.iov_base, part.iov_len) == 0);
    encrypted_end = cursor += part.iov_len;
  }
  *cursor++ = std::byte{type};
  encrypt_copied_bytes();
  FLOWDISK_CHECK(gcry_cipher_gettag(handle_.get(), cursor, kTagBytes) == 0);
  return kHeaderBytes + length;
}

bool RecordCipher::decrypt_record(ByteSpan record, std::byte* output) {
  const size_t size = record.size() - kHeaderBytes - kTagBytes;
  start_record(record.first(kHeaderBytes));
  return gcry_cipher_decrypt(handle_.get(), output, size, record.data() + kHeaderBytes, size) ==
             0 &&
         gcry_cipher_checktag(handle_.get(), record.last(kTagBytes).data(), kTagBytes) == 0;
}

}  // namespace flowdisk
