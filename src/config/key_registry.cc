#include "config/key_registry.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/failure.h"

namespace flowdisk {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyOwner, role, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyRecord, generation, minimum_generation, etcd_certificates)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyRegistry, records, has_unsent_revocations)

uint32_t KeyRecord::get_next_generation() const {
  const uint32_t lowest = std::max(generation + 1, minimum_generation);
  return (lowest + kGenerationStep - 1) / kGenerationStep * kGenerationStep;
}

bool KeyRecord::has_replaced_etcd_key() const {
  return std::ranges::any_of(etcd_certificates, [this](const auto& entry) {
    return entry.second >= minimum_generation && entry.second < generation;
  });
}

void KeyRegistry::revoke_keys(const KeyOwner& owner, bool is_removed) {
  KeyRecord& record = records.at(owner);
  // Another copy of the registry may have issued a key at the minimum.
  ++record.minimum_generation;
  record.minimum_generation = record.get_next_generation() - (is_removed ? 1 : 0);
  has_unsent_revocations = true;
}

std::vector<std::string> KeyRegistry::list_revoked_etcd_certificates() const {
  std::set<std::string> serial_numbers = published_etcd_revocations;
  for (const auto& [owner, record] : records) {
    for (const auto& [serial_number, generation] : record.etcd_certificates) {
      if (generation < record.minimum_generation) {
        serial_numbers.insert(serial_number);
      }
    }
  }
  return {serial_numbers.begin(), serial_numbers.end()};
}

KeyRegistry load_key_registry(const Path& path) {
  if (!std::filesystem::exists(path)) {
    return {};
  }
  try {
    const json document = json::parse(read_file(path));
    if (const int version = document.at("format_version"); version != kFormatVersion) {
      throw Failure("'{}' has format_version {}, expected {}", path.string(), version,
                    kFormatVersion);
    }
    auto registry = document.get<KeyRegistry>();
    // A file of release 88abd4d lacks these fields.
    document.value("reissued_etcd_members", json::array()).get_to(registry.reissued_etcd_members);
    document.value("etcd_peer_urls", json::object()).get_to(registry.etcd_peer_urls);
    document.value("published_etcd_revocations", json::array())
        .get_to(registry.published_etcd_revocations);
    document.value("unknown_etcd_keys", json::array()).get_to(registry.unknown_etcd_keys);
    return registry;
  } catch (const json::exception& error) {
    throw Failure("cannot parse '{}': {}", path.string(), error.what());
  }
}

void save_key_registry(const Path& path, const KeyRegistry& registry) {
  json document = registry;
  document["reissued_etcd_members"] = registry.reissued_etcd_members;
  document["etcd_peer_urls"] = registry.etcd_peer_urls;
  document["published_etcd_revocations"] = registry.published_etcd_revocations;
  document["unknown_etcd_keys"] = registry.unknown_etcd_keys;
  document["format_version"] = kFormatVersion;
  write_private_file(path, document.dump(1) + "\n");
}

}  // namespace flowdisk
