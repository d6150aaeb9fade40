#include "protocol/attachment_token.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/error.h"

namespace flowdisk {

std::string compute_attachment_token(std::string_view secret, DiskId disk, uint32_t attach_epoch,
                                     std::string_view host_name) {
  const std::string claim = fmt::format("attach-v1:{}:{}:{}", disk, attach_epoch, host_name);
  std::string token(SHA256_DIGEST_LENGTH, '\0');
  FLOWDISK_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                      reinterpret_cast<const unsigned char*>(claim.data()), claim.size(),
                      reinterpret_cast<unsigned char*>(token.data()), nullptr) != nullptr);
  return token;
}

bool verify_attachment_token(std::string_view token, std::string_view secret, DiskId disk,
                             uint32_t attach_epoch, std::string_view host_name) {
  const std::string expected = compute_attachment_token(secret, disk, attach_epoch, host_name);
  return token.size() == expected.size() &&
         CRYPTO_memcmp(token.data(), expected.data(), expected.size()) == 0;
}

}  // namespace flowdisk
