#include "protocol/revocation_store.h"

#include "protocol/metadata_keys.h"
#include "protocol/revoked_keys.pb.h"

namespace flowdisk {
namespace {

constexpr uint32_t kFormatVersion = 1;

using Entries = Result<std::vector<MetadataEntry>>;

struct StoredList {
  MinimumGenerations minimums;
  std::set<KeyOwner> known_owners;

  bool operator==(const StoredList&) const = default;
};

void encode_owner(const KeyOwner& owner, pb::RevokedKeys::Entry& entry) {
  entry.set_role(owner.role);
  entry.set_name(owner.name);
}

std::string encode_list(const StoredList& list) {
  pb::RevokedKeys keys;
  keys.set_format_version(kFormatVersion);
  for (const auto& [owner, minimum] : list.minimums) {
    pb::RevokedKeys::Entry& entry = *keys.add_entries();
    encode_owner(owner, entry);
    entry.set_minimum_generation(minimum);
  }
  for (const KeyOwner& owner : list.known_owners) {
    encode_owner(owner, *keys.add_known_owners());
  }
  return keys.SerializeAsString();
}

Result<StoredList> decode_list(std::string_view serialized) {
  pb::RevokedKeys keys;
  if (!keys.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())) ||
      keys.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorrupt,
                      "the list of revoked keys is malformed or has format_version {}, expected {}",
                      keys.format_version(), kFormatVersion);
  }
  StoredList list;
  for (const pb::RevokedKeys::Entry& entry : keys.entries()) {
    list.minimums[{entry.role(), entry.name()}] = entry.minimum_generation();
  }
  for (const pb::RevokedKeys::Entry& entry : keys.known_owners()) {
    list.known_owners.insert({entry.role(), entry.name()});
  }
  return list;
}

StoredList copy_list(const RevocationList& list) {
  return {list.get_minimums(), list.get_known_owners()};
}

}  // namespace

std::string encode_revocations(const MinimumGenerations& minimums) {
  return encode_list({.minimums = minimums});
}

Result<MinimumGenerations> decode_revocations(std::string_view serialized) {
  Result<StoredList> list = decode_list(serialized);
  FLOWDISK_RETURN_IF_ERROR(list);
  return std::move(list->minimums);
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
        const Result<StoredList> stored =
            entries->empty() ? StoredList() : decode_list(entries->front().value);
        if (!stored) {
          return on_done(std::unexpected(stored.error()));
        }
        list_.merge_minimums(stored->minimums);
        list_.merge_known_owners(stored->known_owners);
        if (copy_list(list_) == *stored) {
          return on_done({});
        }
        write_list(entries->empty() ? 0 : entries->front().revision, std::move(on_done));
      }));
}

void RevocationStore::synchronize_with_retries(CompletionCallback on_done, int attempt_count) {
  synchronize_list([this, attempt_count, on_done = std::move(on_done)](Result<> result) mutable {
    if (!result && result.error().code == ErrorCode::kUnavailable && attempt_count > 1) {
      return synchronize_with_retries(std::move(on_done), attempt_count - 1);
    }
    on_done(std::move(result));
  });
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
             .mutations = {{key_, encode_list(copy_list(list_))}}},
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
