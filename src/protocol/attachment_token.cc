#include "protocol/attachment_token.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/error.h"

namespace flowdisk {
namespace {

std::string sign_claim(std::string_view secret, const std::string& claim) {
  std::string token(SHA256_DIGEST_LENGTH, '\0');
  FLOWDISK_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                      reinterpret_cast<const unsigned char*>(claim.data()), claim.size(),
                      reinterpret_cast<unsigned char*>(token.data()), nullptr) != nullptr);
  return token;
}

std::string format_chain(const google::protobuf::RepeatedPtrField<pb::SnapshotId>& chain) {
  std::string text;
  for (const pb::SnapshotId& snapshot : chain) {
    text += fmt::format("{}@{},", snapshot.disk(), snapshot.layer());
  }
  return text;
}

}  // namespace

std::string compute_attachment_token(std::string_view secret, DiskId disk, uint32_t attach_epoch,
                                     std::string_view host_name, const pb::DiskView& view) {
  if (view.ancestors().empty() && view.change_base().empty() && !view.is_read_only()) {
    return sign_claim(secret, fmt::format("attach-v1:{}:{}:{}", disk, attach_epoch, host_name));
  }
  return sign_claim(secret, fmt::format("attach-v2:{}:{}:{}:{}:{}:{}", disk, attach_epoch,
                                        view.is_read_only(), format_chain(view.ancestors()),
                                        format_chain(view.change_base()), host_name));
}

bool verify_attachment_token(std::string_view token, std::string_view secret, DiskId disk,
                             uint32_t attach_epoch, std::string_view host_name,
                             const pb::DiskView& view) {
  return are_tokens_equal(token,
                          compute_attachment_token(secret, disk, attach_epoch, host_name, view));
}

std::string compute_event_token(std::string_view secret, DiskId disk, std::string_view disk_name,
                                std::string_view host_name) {
  return sign_claim(secret, fmt::format("event-v1:{}:{}:{}", disk, disk_name, host_name));
}

std::string compute_migration_token(std::string_view secret, std::string_view record) {
  return sign_claim(secret, fmt::format("migration-v1:{}", record));
}

std::string compute_policy_token(std::string_view secret, std::string_view policy_name) {
  return sign_claim(secret, fmt::format("policy-v1:{}", policy_name));
}

std::string compute_rates_signature(std::string_view secret, std::string_view ledger_token,
                                    const pb::SignedRates& rates) {
  return sign_claim(secret,
                    fmt::format("rates-v1:{}:{}:{}:{}", rates.revision(), rates.rates().units(),
                                rates.rates().bytes(), ledger_token));
}

bool are_tokens_equal(std::string_view token, std::string_view expected) {
  return token.size() == expected.size() &&
         CRYPTO_memcmp(token.data(), expected.data(), expected.size()) == 0;
}

}  // namespace flowdisk
