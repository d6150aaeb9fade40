#include "server/repair/stored_log_cache.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "protocol/metadata_keys.h"
#include "protocol/write_replay.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLoadRetryDelay = 100ms;
/// A session must also open during an outage of etcd (P3).
constexpr Duration kWaiterTimeout = 1s;
/// Each batch has up to `kMaxReleasedBatchBytes`.
constexpr size_t kPageBatchCount = 4;

std::string get_end_key() { return std::string(kReleasedWritePrefix) + '~'; }

}  // namespace

void StoredLogCache::wait_for_poll(Task on_done) {
  waiters_.push_back({poll_count_, loop_.now() + kWaiterTimeout, std::move(on_done)});
  waiter_timer_.start_no_later_than(waiters_.front().deadline);
  if (poll_timer_.is_pending()) {
    poll_timer_.start_soon();
  }
}

void StoredLogCache::add_batches(const pb::OpenRequest& request, const std::string& host_name,
                                 size_t rotation, pb::OpenReply& reply) const {
  const auto& listed_ids = request.stored_log().known_batch_ids();
  const absl::flat_hash_set<uint32_t> known_ids(listed_ids.begin(), listed_ids.end());
  const std::string prefix = fmt::format("{}{:016x}/", kReleasedWritePrefix, request.disk());
  std::vector<const Batch*> batches;
  for (auto entry = batches_.lower_bound(prefix);
       entry != batches_.end() && entry->first.starts_with(prefix); ++entry) {
    if (!known_ids.contains(entry->second.id)) {
      batches.push_back(&entry->second);
    }
  }
  size_t byte_count = 0;
  for (size_t index = 0; index < batches.size(); ++index) {
    if (byte_count >= kMaxReleasedBatchBytes) {
      return reply.set_has_more_batches(true);
    }
    const Batch& batch = *batches[(rotation + index) % batches.size()];
    pb::StoredBatch& message = *reply.add_stored_batches();
    message.set_batch_id(batch.id);
    message.set_records(batch.records);
    message.set_is_from_this_host(batch.source_host == host_name);
    byte_count += batch.records.size();
  }
}

void StoredLogCache::store_batch(const pb::UnsavedWrites& writes, const std::string& host_name,
                                 const std::string& secret) {
  secret_ = secret;
  const uint32_t batch_id = compute_crc32c(std::as_bytes(std::span(writes.records())));
  std::string key = make_batch_key(writes.disk(), batch_id);
  if (writes.records().size() > kMaxReleasedBatchBytes || batches_.contains(key) ||
      unstored_batches_.contains(key)) {
    return;
  }
  size_t host_bytes = 0;
  size_t total_bytes = 0;
  const auto charge_batch = [&](const std::string& source_host, const std::string& records) {
    const size_t byte_count = std::max(records.size(), kMinChargedBatchBytes);
    host_bytes += source_host == host_name ? byte_count : 0;
    total_bytes += byte_count;
  };
  charge_batch(host_name, writes.records());
  for (const Batch& batch : std::views::values(batches_)) {
    charge_batch(batch.source_host, batch.records);
  }
  for (const pb::ReleasedWrites& batch : std::views::values(unstored_batches_)) {
    charge_batch(batch.source_host(), batch.records());
  }
  if (host_bytes > kMaxReleasedHostBytes || total_bytes > kMaxStoredLogBytes) {
    spdlog::warn(
        "not storing unsaved writes of disk {:x}: host {} would have {} bytes of {} in etcd",
        writes.disk(), host_name, host_bytes, total_bytes);
    return;
  }
  pb::ReleasedWrites& batch = unstored_batches_[std::move(key)];
  batch.set_disk(writes.disk());
  batch.set_batch_id(batch_id);
  batch.set_records(writes.records());
  batch.set_is_at_risk(true);
  batch.set_source_host(host_name);
  commit_timer_.start_no_later_than(loop_.now());
}

void StoredLogCache::commit_next_batch() {
  if (is_committing_ || unstored_batches_.empty()) {
    return;
  }
  is_committing_ = true;
  const auto finish = [this](bool is_stored) {
    is_committing_ = false;
    commit_timer_.start_after(is_stored ? Duration::zero() : kLoadRetryDelay);
  };
  // An etcd that is empty must stay so, for a restore. The secret identifies this server's pool.
  metadata_.read(
      {.start_key = std::string(kSecretKey)},
      lifetime_.guard([this, finish](const Result<std::vector<MetadataEntry>>& secrets) {
        if (!secrets || secrets->empty() || secrets->front().value != secret_) {
          return finish(false);
        }
        const auto& [key, batch] = *unstored_batches_.begin();
        const MetadataEntry entry{key, batch.SerializeAsString()};
        metadata_.commit(
            {.conditions = {{std::string(kSecretKey), secrets->front().revision, secret_}},
             .mutations = {{entry.key, entry.value}}},
            lifetime_.guard([this, finish, entry](const Result<int64_t>& revision) {
              if (revision) {
                unstored_batches_.erase(entry.key);
                insert_batch({entry.key, entry.value, *revision});
              }
              finish(revision.has_value());
            }));
      }));
}

void StoredLogCache::list_keys() {
  ++poll_count_;
  metadata_.read({.start_key = std::string(kReleasedWritePrefix),
                  .end_key = get_end_key(),
                  .omits_values = true},
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   entries ? handle_keys(*entries) : finish_poll();
                 }));
}

void StoredLogCache::handle_keys(const std::vector<MetadataEntry>& entries) {
  // A new source may have stored the same records again. The old batch stays until that is read.
  std::map<std::string, Batch> previous_batches = std::exchange(batches_, {});
  missing_keys_.clear();
  for (const MetadataEntry& entry : entries) {
    auto node = previous_batches.extract(entry.key);
    if (!node || node.mapped().revision != entry.revision) {
      missing_keys_.insert(entry.key);
    }
    batches_.insert(std::move(node));
  }
  read_missing_batches();
}

void StoredLogCache::read_missing_batches() {
  if (missing_keys_.empty()) {
    is_loaded_ = true;
    return finish_poll();
  }
  metadata_.read({*missing_keys_.begin(), get_end_key(), kPageBatchCount},
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   if (!entries) {
                     return finish_poll();
                   }
                   // A missing key that the page has skipped has been deleted.
                   missing_keys_.erase(missing_keys_.begin(),
                                       entries->size() < kPageBatchCount
                                           ? missing_keys_.end()
                                           : missing_keys_.upper_bound(entries->back().key));
                   for (const MetadataEntry& entry : *entries) {
                     insert_batch(entry);
                   }
                   read_missing_batches();
                 }));
}

void StoredLogCache::insert_batch(const MetadataEntry& entry) {
  pb::ReleasedWrites message;
  if (!message.ParseFromString(entry.value)) {
    spdlog::error("the record {} is corrupt; continuing without that replay log", entry.key);
    message.Clear();
  }
  batches_[entry.key] = {.revision = entry.revision,
                         .id = compute_crc32c(std::as_bytes(std::span(entry.value))),
                         .source_host = message.source_host(),
                         .records = std::move(*message.mutable_records())};
}

void StoredLogCache::finish_poll() {
  run_waiters(poll_count_);
  poll_timer_.start_after(!waiters_.empty() ? Duration::zero()
                          : is_loaded_      ? kPollInterval
                                            : kLoadRetryDelay);
}

void StoredLogCache::run_waiters(uint64_t poll_count) {
  while (!waiters_.empty() &&
         (waiters_.front().poll_count < poll_count || waiters_.front().deadline <= loop_.now())) {
    Task on_done = std::move(waiters_.front().on_done);
    waiters_.pop_front();
    on_done();
  }
  if (!waiters_.empty()) {
    waiter_timer_.start_no_later_than(waiters_.front().deadline);
  }
}

}  // namespace flowdisk
