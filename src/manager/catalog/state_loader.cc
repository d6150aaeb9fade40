#include "manager/catalog/state_loader.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "manager/catalog/catalog_keys.h"
#include "manager/peers/handover_window.h"
#include "protocol/metadata_keys.h"
#include "protocol/write_replay.h"

namespace flowdisk {
namespace {

/// A page must arrive within the etcd client's request timeout on a busy machine.
constexpr size_t kPageEntryCount = 2000;
/// The same for entries of up to `kMaxReleasedBatchBytes`.
constexpr size_t kPageBatchCount = 16;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kErrorDelay = 5s;

MetadataRange make_prefix_range(std::string_view prefix, size_t limit = kPageEntryCount) {
  std::string end_key(prefix);
  ++end_key.back();
  return {std::string(prefix), std::move(end_key), limit};
}

std::vector<RangePager> list_ranges(const pb::LeaderRecord& leader) {
  std::vector<MetadataRange> ranges{
      make_prefix_range(kEventPrefix),          make_prefix_range(kDiskPrefix),
      make_prefix_range(kDeletedDiskPrefix),    make_prefix_range(kRetiredDiskPrefix),
      make_prefix_range(kSnapshotPrefix),       make_prefix_range(kPolicyPrefix),
      {.start_key = std::string(kCapacityKey)}, {.start_key = std::string(kSecretKey)},
      {.start_key = std::string(kMapKey)}};
  ranges.insert(ranges.begin(), make_prefix_range(kReleasedWritePrefix, kPageBatchCount));
  ranges.insert(ranges.begin(), {.start_key = std::string(kClosedHandoversKey)});
  ranges.insert(ranges.begin(), make_prefix_range(kHostConnectionPrefix));
  if (leader.restore_epoch() != 0) {
    ranges.insert(ranges.begin(), make_prefix_range(kRevocationPrefix));
  }
  return {ranges.begin(), ranges.end()};
}

}  // namespace

StateLoader::StateLoader(EventLoop& loop, MetadataStore& metadata, Leadership& leadership,
                         const ManagerConfig& config, Callback<void(StoredState)> on_loaded)
    : loop_(loop),
      metadata_(metadata),
      leadership_(leadership),
      config_(config),
      on_loaded_(std::move(on_loaded)),
      ranges_(list_ranges(leadership.get_leader())) {
  read_page();
}

void StateLoader::read_page() {
  metadata_.read(ranges_.back().get_page(),
                 lifetime_.guard([this](const auto& entries) { handle_page(entries); }));
}

void StateLoader::handle_page(const Result<std::vector<MetadataEntry>>& entries) {
  if (!entries) {
    retry_timer_.start_after(kRetryDelay);
    return;
  }
  for (const MetadataEntry& entry : *entries) {
    if (const Result<> loaded = load_entry(entry); !loaded) {
      restart_after_error(loaded.error());
      return;
    }
  }
  record_count_ += entries->size();
  const bool is_truncated = !entries->empty() && entries->size() == ranges_.back().get_page().limit;
  if (!ranges_.back().advance_page(*entries, is_truncated)) {
    ranges_.pop_back();
  }
  if (!ranges_.empty()) {
    read_page();
  } else if (state_.map.servers().empty()) {
    restart_after_error({ErrorCode::kCorrupt,
                         fmt::format("{} is missing from a store that is not empty; if a restore "
                                     "was interrupted, erase etcd and repeat it",
                                     kMapKey)});
  } else {
    leadership_.set_pool_id(state_.map.pool_id());
    // The commit proves that the leader record outlasted the reads, so that no page came from an
    // etcd that had lost its data. Otherwise this manager steps down.
    leadership_.commit({}, lifetime_.guard([this](const Result<int64_t>&) {
      auto on_loaded = std::move(on_loaded_);
      on_loaded(std::move(state_));
    }));
  }
}

Result<> StateLoader::load_entry(const MetadataEntry& entry) {
  if (entry.key == kMapKey) {
    Result<pb::ClusterMap> map = parse_cluster_map(entry.value);
    if (!map) {
      return std::unexpected(map.error());
    }
    state_.map = std::move(*map);
  } else if (entry.key == kSecretKey) {
    state_.secret = entry.value;
  } else if (entry.key == kCapacityKey && !state_.capacity.ParseFromString(entry.value)) {
    spdlog::warn("{}: the record {} is corrupt; measuring again", config_.name, entry.key);
    state_.capacity.Clear();
  } else if (entry.key == kClosedHandoversKey &&
             !absl::SimpleAtoi(entry.value, &state_.closed_handover_revision)) {
    spdlog::warn("{}: ignoring the corrupt record {}", config_.name, entry.key);
    state_.closed_handover_revision = 0;
  } else if (entry.key.starts_with(kHostConnectionPrefix)) {
    uint64_t& number = state_.connection_numbers[entry.key.substr(kHostConnectionPrefix.size())];
    if (!absl::SimpleAtoi(entry.value, &number)) {
      spdlog::warn("{}: ignoring the corrupt record {}", config_.name, entry.key);
      number = 0;
    }
  } else if (entry.key.starts_with(kReleasedWritePrefix) &&
             !state_.released_writes.emplace_back().ParseFromString(entry.value)) {
    return make_error(ErrorCode::kCorrupt, "the record {} is corrupt", entry.key);
  } else if (entry.key.starts_with(kEventPrefix)) {
    uint64_t sequence = 0;
    if (!absl::SimpleAtoi(entry.key.substr(kEventPrefix.size()), &sequence) ||
        !state_.events[sequence].ParseFromString(entry.value)) {
      return make_error(ErrorCode::kCorrupt, "the record {} is corrupt", entry.key);
    }
  }
  return state_.catalog.apply_mutation({entry.key, entry.value});
}

void StateLoader::restart_after_error(const Error& error) {
  spdlog::error("{}: cannot load the pool: {}", config_.name, error.message);
  ranges_ = list_ranges(leadership_.get_leader());
  state_ = {};
  record_count_ = 0;
  retry_timer_.start_after(kErrorDelay);
}

}  // namespace flowdisk
