#include "manager/peers/released_write_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "manager/catalog/catalog_keys.h"
#include "placement/holdings.h"
#include "placement/unchecked_store.h"
#include "protocol/write_replay.h"
#include "replication/replay_record.h"

namespace flowdisk {
namespace {

static_assert(kMaxReleasedHostBytes < PeerTable::kMaxBulkBytes);
constexpr Duration kAdoptionInterval = 5s;
/// After a host was without a manager. A server may still be retrying its commit at the first.
constexpr int kListingCount = 3;
constexpr Duration kPurgeInterval = 60s;
/// A next owner that is connected acknowledges a batch sooner, which saves its storage.
constexpr Duration kReviewInterval = 1s;
/// The rest of `kMaxStoredLogBytes` is reserved for batches that are at risk.
constexpr size_t kMaxProvisionalBytes = kMaxStoredLogBytes / 2;

size_t get_charged_bytes(const pb::ReleasedWrites& message) {
  return std::max(message.records().size(), kMinChargedBatchBytes);
}

}  // namespace

ReleasedWriteTable::ReleasedWriteTable(EventLoop& loop, MetadataStore& metadata,
                                       Leadership& leadership, const Catalog& catalog,
                                       PeerTable& peers, HandoverWindow& window,
                                       std::vector<pb::ReleasedWrites> stored_batches)
    : loop_(loop),
      metadata_(metadata),
      leadership_(leadership),
      catalog_(catalog),
      peers_(peers),
      window_(window) {
  adoption_timer_.start_after(kAdoptionInterval);
  for (pb::ReleasedWrites& message : stored_batches) {
    insert_batch(std::move(message), /*is_stored=*/true);
  }
}

const pb::DiskRecord* ReleasedWriteTable::find_disk(DiskId id) const {
  const pb::DiskRecord* disk = catalog_.find_disk(id);
  return disk != nullptr ? disk : find_value(catalog_.get_deleted_disks(), format_disk_id(id));
}

bool ReleasedWriteTable::may_hand_over(const pb::DiskRecord& disk, const std::string& host) const {
  return host == disk.host() || host == disk.standby_host() || window_.is_open(disk.id(), host);
}

bool ReleasedWriteTable::has_handed_over(const pb::DiskRecord& disk,
                                         const std::string& host) const {
  return host != disk.host() && host != disk.standby_host() &&
         window_.is_released(disk.id(), host) && !truncated_logs_.contains({disk.id(), host});
}

void ReleasedWriteTable::handle_status(const std::string& host,
                                       const pb::AttachmentStatus& status) {
  if (status.state() == pb::AttachmentStatus::RELEASED) {
    window_.handle_release(status.disk(), host, status.attach_epoch());
  }
}

bool ReleasedWriteTable::has_every_log(const pb::DiskRecord& disk) const {
  return std::ranges::all_of(window_.list_hosts(disk.id()), [&](const std::string& host) {
    // The owner's session replays that host's own log.
    return host == disk.host() || has_handed_over(disk, host);
  });
}

void ReleasedWriteTable::mark_batches_at_risk(const std::string& host, Key key) {
  bool is_stored = true;
  for (auto entry = batches_.lower_bound({key.first, 0});
       entry != batches_.end() && entry->first.first == key.first; ++entry) {
    Batch& batch = entry->second;
    if (batch.message.source_host() != host) {
      continue;
    }
    is_stored &= batch.is_stored;
    if (!batch.message.is_at_risk() &&
        (batch.needs_storage ||
         stored_bytes_ + get_charged_bytes(batch.message) <= kMaxStoredLogBytes)) {
      batch.message.set_is_at_risk(true);
      provisional_periods_.erase(entry->first);
      set_needs_storage(*entry, true);
      dirty_keys_.insert(entry->first);
      commit_timer_.start_soon();
    }
  }
  if (is_stored) {
    send_acknowledgement(host, key);
  }
}

bool ReleasedWriteTable::is_log_durable(DiskId disk) const {
  for (auto entry = batches_.lower_bound({disk, 0});
       entry != batches_.end() && entry->first.first == disk; ++entry) {
    const auto& [key, batch] = *entry;
    if (!batch.is_stored && (batch.needs_storage || provisional_periods_.contains(key))) {
      return false;
    }
  }
  return true;
}

Result<> ReleasedWriteTable::check_server_unneeded(const pb::ClusterMap& map,
                                                   std::string_view name) const {
  const std::optional<ServerId> server = find_server(map, name);
  if (!server || map.servers(static_cast<int>(*server)).is_up()) {
    return {};
  }
  const auto is_needed = [&](const pb::Group& group) {
    return is_uncompared(group, *server) ||
           (is_holder(group, *server) && may_read_unchecked_store(group));
  };
  if (std::ranges::none_of(map.groups(), is_needed)) {
    return {};
  }
  const auto needs_server = [&](const ReplayRecord& record) {
    return record.is_dropped_writes() || (std::cmp_less(record.group, map.groups_size()) &&
                                          is_needed(map.groups(static_cast<int>(record.group))));
  };
  for (const auto& [key, batch] : batches_) {
    const pb::DiskRecord* disk = find_disk(key.first);
    if (disk != nullptr && (batch.needs_storage || provisional_periods_.contains(key)) &&
        std::ranges::any_of(decode_records(batch.message.records()), needs_server)) {
      return make_error(ErrorCode::kConflict,
                        "server '{}' may hold the only copy of the last writes of disk '{}'; start "
                        "it, attach that disk so that its host checks them, or abandon the server "
                        "with accept_data_loss",
                        name, disk->name());
    }
  }
  for (const pb::DiskRecord& disk : std::views::values(catalog_.get_disks())) {
    if (!disk.host().empty() && !is_reader(disk) &&
        !peers_.is_connected(Role::kHost, disk.host())) {
      return make_error(ErrorCode::kConflict,
                        "server '{}' may hold the only copy of the last writes of disk '{}', whose "
                        "host '{}' is not connected; start the server or that host, or abandon the "
                        "server with accept_data_loss",
                        name, disk.name(), disk.host());
    }
  }
  return {};
}

void ReleasedWriteTable::list_stored_keys() {
  if (!std::ranges::all_of(
          std::views::keys(catalog_.get_disks_by_host()),
          [this](const std::string& host) { return peers_.is_connected(Role::kHost, host); })) {
    due_listing_count_ = kListingCount;
  }
  if (due_listing_count_ == 0) {
    return adoption_timer_.start_after(kAdoptionInterval);
  }
  --due_listing_count_;
  const std::string prefix(kReleasedWritePrefix);
  metadata_.read({.start_key = prefix, .end_key = prefix + '~', .omits_values = true},
                 lifetime_.guard([this](Result<std::vector<MetadataEntry>> entries) {
                   absl::flat_hash_set<std::string> known_keys;
                   for (const Key& key : std::views::keys(batches_)) {
                     known_keys.insert(make_batch_key(key.first, key.second));
                   }
                   std::vector<MetadataEntry> unknown =
                       std::move(entries).value_or(std::vector<MetadataEntry>());
                   std::erase_if(unknown, [&](const MetadataEntry& entry) {
                     return known_keys.contains(entry.key);
                   });
                   adopt_batches(std::move(unknown));
                 }));
}

void ReleasedWriteTable::adopt_batches(std::vector<MetadataEntry> keys) {
  // An unknown key may be one whose deletion is in progress.
  if (keys.empty() || is_committing_ || !dirty_keys_.empty()) {
    return adoption_timer_.start_after(kAdoptionInterval);
  }
  const std::string key = std::move(keys.back().key);
  keys.pop_back();
  metadata_.read({.start_key = key},
                 lifetime_.guard([this, keys = std::move(keys)](
                                     const Result<std::vector<MetadataEntry>>& entries) mutable {
                   pb::ReleasedWrites message;
                   if (entries && !entries->empty() &&
                       message.ParseFromString(entries->front().value) &&
                       !batches_.contains({message.disk(), message.batch_id()})) {
                     const pb::DiskRecord* disk = catalog_.find_disk(message.disk());
                     insert_batch(std::move(message), /*is_stored=*/true);
                     if (disk != nullptr && peers_.is_connected(Role::kHost, disk->host())) {
                       send_batches(*disk, {Role::kHost, disk->host()}, /*repeats_sent=*/false);
                     }
                   }
                   adopt_batches(std::move(keys));
                 }));
}

Result<> ReleasedWriteTable::add_batch(const std::string& host, const pb::ReleasedWrites& message) {
  if (message.ByteSizeLong() > kMaxReleasedBatchBytes + kKiB) {
    return make_error(ErrorCode::kCorrupt, "its batch of released writes exceeds {} bytes",
                      kMaxReleasedBatchBytes);
  }
  const Key key{message.disk(), message.batch_id()};
  const pb::DiskRecord* disk = find_disk(message.disk());
  if (disk == nullptr || !may_hand_over(*disk, host)) {
    send_acknowledgement(host, key);
    return {};
  }
  if (has_handed_over(*disk, host)) {
    // An honest host only repeats writes, so no record of `message` is needed.
    if (message.is_at_risk()) {
      mark_batches_at_risk(host, key);
    }
    return {};
  }
  pb::ReleasedWrites added = message;
  added.set_source_host(host);
  if (const auto entry = batches_.find(key); entry != batches_.end()) {
    if (entry->second.is_stored && entry->second.message.is_at_risk()) {
      release_source(entry->second);
    }
    if (entry->second.message.is_at_risk() || !message.is_at_risk()) {
      return {};
    }
    erase_batch(entry);
  }
  const size_t bytes = get_charged_bytes(message);
  if (!reserve_bytes(host, bytes)) {
    spdlog::warn("ignoring released writes of disk {}: those of host {} exceed {} bytes",
                 disk->name(), host, kMaxReleasedHostBytes);
    truncated_logs_.emplace(disk->id(), host);
    return {};
  }
  if (added.is_at_risk() && stored_bytes_ + bytes > kMaxStoredLogBytes) {
    spdlog::warn("not storing released writes of disk {}: those of all disks exceed {} bytes",
                 disk->name(), kMaxStoredLogBytes);
    added.clear_is_at_risk();
  }
  insert_batch(std::move(added), /*is_stored=*/false);
  if (provisional_periods_.contains(key) &&
      (host == disk->host() || !peers_.is_connected(Role::kHost, disk->host())) &&
      !store_provisional_batch(*batches_.find(key))) {
    provisional_periods_.erase(key);
  }
  if (host == disk->host() && message.attach_epoch() == disk->attach_epoch()) {
    // The owner cannot save these writes, or expects a detachment. It has them, and acknowledges
    // them like received ones.
    batches_.at(key).message.set_attach_epoch(message.attach_epoch());
  }
  return {};
}

bool ReleasedWriteTable::reserve_bytes(const std::string& host, size_t bytes) {
  const auto get_eviction_time = [&](const BatchMap::value_type& entry) {
    const pb::ReleasedWrites& message = entry.second.message;
    return message.source_host() == host && !message.is_at_risk() ? entry.second.arrival_time
                                                                  : Time::max();
  };
  while (host_bytes_[host] + bytes > kMaxReleasedHostBytes) {
    const auto oldest = std::ranges::min_element(batches_, {}, get_eviction_time);
    if (get_eviction_time(*oldest) == Time::max()) {
      return false;
    }
    truncated_logs_.emplace(oldest->first.first, host);
    erase_batch(oldest);
  }
  return true;
}

void ReleasedWriteTable::insert_batch(pb::ReleasedWrites message, bool is_stored) {
  const Key key{message.disk(), message.batch_id()};
  message.clear_attach_epoch();
  host_bytes_[message.source_host()] += get_charged_bytes(message);
  stored_bytes_ += is_stored ? get_charged_bytes(message) : 0;
  Batch batch{std::move(message), loop_.now(), /*needs_storage=*/is_stored, is_stored};
  const auto entry = batches_.insert_or_assign(key, std::move(batch)).first;
  if (entry->second.message.is_at_risk()) {
    set_needs_storage(*entry, true);
  } else {
    provisional_periods_[key] = window_.track_period();
    review_timer_.start_no_later_than(loop_.now() + kReviewInterval);
  }
  purge_timer_.start_no_later_than(loop_.now() + kPurgeInterval);
}

void ReleasedWriteTable::set_needs_storage(BatchMap::value_type& entry, bool needs_storage) {
  auto& [key, batch] = entry;
  if (std::exchange(batch.needs_storage, needs_storage) != needs_storage) {
    const size_t bytes = get_charged_bytes(batch.message);
    stored_bytes_ = needs_storage ? stored_bytes_ + bytes : stored_bytes_ - bytes;
    batch.is_stored = false;
    dirty_keys_.insert(key);
    commit_timer_.start_soon();
  }
}

bool ReleasedWriteTable::store_provisional_batch(BatchMap::value_type& entry) {
  const pb::ReleasedWrites& message = entry.second.message;
  if (!entry.second.needs_storage &&
      stored_bytes_ + get_charged_bytes(message) > kMaxProvisionalBytes) {
    spdlog::warn("not storing released writes of disk {:x}: those of all disks exceed {} bytes",
                 message.disk(), kMaxProvisionalBytes);
    return false;
  }
  set_needs_storage(entry, true);
  return true;
}

void ReleasedWriteTable::review_provisional_batches() {
  std::erase_if(provisional_periods_, [this](const auto& provisional) {
    BatchMap::value_type& entry = *batches_.find(provisional.first);
    if (window_.is_period_closed(provisional.second)) {
      set_needs_storage(entry, false);
      return true;
    }
    return loop_.now() >= entry.second.arrival_time + kReviewInterval &&
           !store_provisional_batch(entry);
  });
  if (!provisional_periods_.empty()) {
    review_timer_.start_after(kReviewInterval);
  }
}

ReleasedWriteTable::BatchMap::iterator ReleasedWriteTable::erase_batch(BatchMap::iterator entry) {
  const pb::ReleasedWrites& message = entry->second.message;
  host_bytes_[message.source_host()] -= get_charged_bytes(message);
  set_needs_storage(*entry, false);
  provisional_periods_.erase(entry->first);
  return batches_.erase(entry);
}

void ReleasedWriteTable::erase_purged_disks() {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    entry = find_disk(entry->first.first) == nullptr ? erase_batch(entry) : std::next(entry);
  }
  if (!batches_.empty()) {
    purge_timer_.start_after(kPurgeInterval);
  }
}

void ReleasedWriteTable::send_batches(const pb::DiskRecord& disk, const Identity& receiver,
                                      bool repeats_sent) {
  if (repeats_sent && receiver.role == Role::kHost) {
    due_listing_count_ = kListingCount;
  }
  for (auto entry = batches_.lower_bound({disk.id(), 0});
       entry != batches_.end() && entry->first.first == disk.id(); ++entry) {
    pb::ReleasedWrites& batch = entry->second.message;
    if (repeats_sent || batch.attach_epoch() != disk.attach_epoch()) {
      batch.set_attach_epoch(disk.attach_epoch());
      pb::ControlMessage message;
      *message.mutable_released_writes() = batch;
      peers_.send_bulk_to_peer(receiver, message);
    }
  }
}

void ReleasedWriteTable::handle_acknowledgement(
    const std::string& host, const pb::ReleasedWritesAcknowledgement& acknowledgement) {
  const pb::DiskRecord* disk = catalog_.find_disk(acknowledgement.disk());
  const auto entry = batches_.find({acknowledgement.disk(), acknowledgement.batch_id()});
  if (entry == batches_.end()) {
    return;
  }
  const pb::ReleasedWrites& batch = entry->second.message;
  if (disk != nullptr && host == disk->host()) {
    if (batch.attach_epoch() == disk->attach_epoch()) {
      release_source(entry->second);
      erase_batch(entry);
    }
  } else if (host == batch.source_host() && !batch.is_at_risk()) {
    erase_batch(entry);
  }
}

void ReleasedWriteTable::send_acknowledgement(const std::string& host, Key key) {
  pb::ControlMessage message;
  message.mutable_released_writes_acknowledgement()->set_disk(key.first);
  message.mutable_released_writes_acknowledgement()->set_batch_id(key.second);
  peers_.send_to_host(host, message);
}

void ReleasedWriteTable::release_source(const Batch& batch) {
  const pb::ReleasedWrites& message = batch.message;
  const pb::DiskRecord* disk = catalog_.find_disk(message.disk());
  if (disk == nullptr || disk->host() != message.source_host()) {
    send_acknowledgement(message.source_host(), {message.disk(), message.batch_id()});
  }
}

void ReleasedWriteTable::commit_dirty_keys() {
  if (is_committing_ || dirty_keys_.empty()) {
    return;
  }
  MetadataTransaction transaction;
  std::vector<Key> keys;
  for (size_t byte_count = 0; !dirty_keys_.empty() && keys.size() < kMaxLeaderMutations &&
                              byte_count < kMaxReleasedBatchBytes;) {
    const Key key = keys.emplace_back(dirty_keys_.extract(dirty_keys_.begin()).value());
    std::optional<std::string> value;
    if (const auto entry = batches_.find(key);
        entry != batches_.end() && entry->second.needs_storage) {
      value = entry->second.message.SerializeAsString();
      byte_count += value->size();
    }
    transaction.mutations.push_back({make_batch_key(key.first, key.second), std::move(value)});
  }
  is_committing_ = true;
  leadership_.commit(std::move(transaction),
                     lifetime_.guard([this, keys = std::move(keys)](const Result<int64_t>&) {
                       is_committing_ = false;
                       commit_timer_.start_soon();
                       std::ranges::for_each(
                           keys, std::bind_front(&ReleasedWriteTable::handle_commit, this));
                     }));
}

void ReleasedWriteTable::handle_commit(Key key) {
  const auto entry = batches_.find(key);
  if (entry != batches_.end() && entry->second.needs_storage && !dirty_keys_.contains(key)) {
    entry->second.is_stored = true;
    // Only the source of a provisional batch can find it at risk.
    if (entry->second.message.is_at_risk()) {
      release_source(entry->second);
    }
  }
}

}  // namespace flowdisk
