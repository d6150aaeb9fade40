#include "server/membership/store_migration.h"

#include <spdlog/spdlog.h>

#include "store/format.h"

namespace flowdisk {
namespace {

/// Its value is the holder's name. It is outside the keys that a backup of the metadata has.
constexpr const char* kLeaseKey = "/flowdisk-store-migration";
constexpr Duration kPollInterval = 1s;
constexpr Duration kLeaseTimeout = 15s;
/// A store that is too full to migrate must not hold up the others.
constexpr Duration kMaxLeaseDuration = 1h;

}  // namespace

StoreMigration::StoreMigration(EventLoop& loop, MetadataStore& metadata, BlockStore& store,
                               std::string server_name)
    : loop_(loop), metadata_(metadata), store_(store), server_name_(std::move(server_name)) {
  const IndexStatus status = store.get_index_status();
  if (status.format_version == store::kFirstFormat && status.entry_count > 0) {
    read_lease();
  } else {
    store.permit_migration();
  }
}

void StoreMigration::read_lease() {
  metadata_.read({.start_key = kLeaseKey},
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   if (entries) {
                     handle_lease(entries->empty() ? MetadataEntry() : entries->front());
                   } else {
                     poll_timer_.start_after(kPollInterval);
                   }
                 }));
}

void StoreMigration::handle_lease(const MetadataEntry& lease) {
  if (std::exchange(seen_revision_, lease.revision) != lease.revision) {
    seen_time_ = loop_.now();
  }
  const bool is_holder = lease.value == server_name_;
  const bool is_migrated = store_.get_index_status().format_version != store::kFirstFormat;
  if (is_migrated || (start_time_ && loop_.now() > *start_time_ + kMaxLeaseDuration)) {
    spdlog::info("the store has format {}", store_.get_index_status().format_version);
    if (is_holder) {
      metadata_.commit({{{kLeaseKey, lease.revision}}, {{kLeaseKey, std::nullopt}}},
                       [](const Result<int64_t>&) {});
    }
    return;
  }
  if (lease.revision != 0 && !is_holder && loop_.now() < seen_time_ + kLeaseTimeout) {
    return poll_timer_.start_after(kPollInterval);
  }
  metadata_.commit({{{kLeaseKey, lease.revision}}, {{kLeaseKey, server_name_}}},
                   lifetime_.guard([this](const Result<int64_t>& revision) {
                     if (revision && !start_time_) {
                       spdlog::info("migrating the store to format {}", store::kSecondFormat);
                       start_time_ = loop_.now();
                       store_.permit_migration();
                     }
                     poll_timer_.start_after(kPollInterval);
                   }));
}

}  // namespace flowdisk
