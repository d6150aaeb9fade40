#include "protocol/revocation_store.h"

#include "protocol/metadata_keys.h"
#include "protocol/revoked_keys.pb.h"

namespace flowdisk {
namespace {

constexpr uint32_t kFormatVersion = 1;

using Entries = Result<std::vector<MetadataEntry>>;

}  // namespace

std::string encode_revocations(const MinimumGenerations& minimums) {
  pb::RevokedKeys keys;
  keys.set_format_version(kFormatVersion);
  for (const auto& [owner, minimum] : minimums) {
    pb::RevokedKeys::Entry& entry = *keys.add_entries();
    entry.set_role(owner.role);
    entry.set_name(owner.name);
    entry.set_minimum_generation(minimum);
  }
  return keys.SerializeAsString();
}

Result<MinimumGenerations> decode_revocations(std::string_view serialized) {
  pb::RevokedKeys keys;
  if (!keys.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())) ||
      keys.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorrupt,
                      "the list of revoked keys is malformed or has format_version {}, expected {}",
                      keys.format_version(), kFormatVersion);
  }
  MinimumGenerations minimums;
  for (const pb::RevokedKeys::Entry& entry : keys.entries()) {
    minimums[{entry.role(), entry.name()}] = entry.minimum_generation();
  }
  return minimums;
}

RevocationStore::RevocationStore(MetadataStore& metadata, RevocationList& list)
    : metadata_(metadata),
      list_(list),
      key_(std::string(kRevokedKeysPrefix) + list.get_authority_id()) {}

void RevocationStore::synchronize_list(CompletionCallback on_done) {
  metadata_.read(
      {.start_key = key_},
      lifetime_.guard([this, on_done = std::move(on_done)](const Entries& entries) mutable {
        if (!entries) {
          return on_done(std::unexpected(entries.error()));
        }
        const Result<MinimumGenerations> stored =
            entries->empty() ? MinimumGenerations() : decode_revocations(entries->front().value);
        if (!stored) {
          return on_done(std::unexpected(stored.error()));
        }
        list_.merge_minimums(*stored);
        if (list_.get_minimums() == *stored) {
          return on_done({});
        }
        write_list(entries->empty() ? 0 : entries->front().revision, std::move(on_done));
      }));
}

void RevocationStore::write_list(int64_t revision, CompletionCallback on_done) {
  // A restore requires an empty store, and writes the map last.
  metadata_.read(
      {.start_key = std::string(kMapKey)},
      lifetime_.guard([this, revision, on_done = std::move(on_done)](const Entries& maps) mutable {
        if (!maps || maps->empty()) {
          return on_done(make_error(ErrorCode::kUnavailable, "cannot read the cluster map"));
        }
        metadata_.commit(
            {.conditions = {{key_, revision}, {std::string(kMapKey), maps->front().revision}},
             .mutations = {{key_, encode_revocations(list_.get_minimums())}}},
            lifetime_.guard(
                [this, on_done = std::move(on_done)](const Result<int64_t>& result) mutable {
                  if (!result && result.error().code == ErrorCode::kConflict) {
                    return synchronize_list(std::move(on_done));
                  }
                  on_done(result ? Result<>() : std::unexpected(result.error()));
                }));
      }));
}

}  // namespace flowdisk
