#include "server/membership/position_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

/// Bounds the age of a rollback that goes undetected after a crash of every server.
constexpr Duration kMinInterval = 250ms;
/// Limits the servers' own records to 256 per second. See `kBlockServerCount` for the others.
constexpr Duration kIntervalPerServer = Duration(1s) / 256;
constexpr Duration kOverdueDelay = 500ms;
/// A waiter shortens the interval by this factor. It bounds etcd's load during many snapshots.
constexpr int kWaiterSpeedup = 10;
/// Above the disks of one `snapshot create`.
constexpr size_t kMaxWaiterCount = 1 << 15;

/// The join records this position, so no later recovery of an intact store may end below it.
StorePosition read_position(const BlockStore& store) {
  const std::optional<BlockStore::CoveredState>& covered = store.get_covered_state();
  const Result<pb::ClusterMap> saved_map =
      parse_cluster_map(covered ? covered->label : store.get_label());
  return {.saved_epoch = saved_map ? saved_map->epoch() : 0,
          .sequence = covered ? covered->position : store.get_durable_position()};
}

}  // namespace

PositionRecorder::PositionRecorder(EventLoop& loop, MetadataStore& metadata, BlockStore& store,
                                   const MapReplica& maps)
    : loop_(loop),
      metadata_(metadata),
      store_(store),
      maps_(maps),
      recovered_position_(read_position(store)) {}

StorePosition PositionRecorder::get_recorded_position() const {
  const auto entry = loaded_positions_.find(maps_.get_own_entry().incarnation());
  return entry != loaded_positions_.end() ? entry->second : StorePosition{};
}

bool PositionRecorder::is_overdue() const {
  return attempt_time_ && loop_.now() - *attempt_time_ >= kOverdueDelay;
}

void PositionRecorder::add_peer_position(uint64_t incarnation, StorePosition position) {
  peer_positions_[incarnation].raise_to(position);
}

void PositionRecorder::commit_within(Duration delay) {
  if (maps_.has_joined() && timer_.is_pending()) {
    timer_.start_no_later_than(loop_.now() + delay);
  }
}

bool PositionRecorder::wait_until_recorded(Task on_recorded) {
  if (committed_sequence_ >= written_position_.sequence) {
    on_recorded();
  } else if (waiters_.size() < kMaxWaiterCount) {
    waiters_.emplace_back(written_position_.sequence, std::move(on_recorded));
    advance_commit();
  } else {
    return false;
  }
  return true;
}

void PositionRecorder::advance_commit() {
  commit_within(std::max(loop_.now(), commit_time_ + get_interval() / kWaiterSpeedup) -
                loop_.now());
}

void PositionRecorder::finish_commit() {
  timer_.start_no_later_than(commit_time_ + get_interval());
  for (; !waiters_.empty() && waiters_.front().first <= committed_sequence_; waiters_.pop_front()) {
    waiters_.front().second();
  }
  if (!waiters_.empty()) {
    advance_commit();
  }
}

std::optional<MetadataTransaction> PositionRecorder::create_transaction() const {
  if (!is_loaded_ || !maps_.has_joined()) {
    return std::nullopt;
  }
  PositionTable positions = peer_positions_;
  positions[maps_.get_incarnation()] = get_written_position();
  pb::PositionRecord record;
  for (const pb::ServerEntry& server : maps_.get_map().servers()) {
    if (const auto found = positions.find(server.incarnation());
        found != positions.end() && found->second.sequence > 0) {
      pb::PositionRecord::Entry& entry = *record.add_entries();
      entry.set_incarnation(server.incarnation());
      entry.set_saved_epoch(found->second.saved_epoch);
      entry.set_durable_position(found->second.sequence);
    }
  }
  std::string value = record.SerializeAsString();
  if (value == committed_value_) {
    return std::nullopt;
  }
  return MetadataTransaction{.mutations = {{get_own_key(), std::move(value)}}};
}

void PositionRecorder::run_step() {
  if (!maps_.has_joined()) {
    return load_records();
  }
  if (!revision_) {
    return read_revision();
  }
  commit_record();
}

void PositionRecorder::load_records() {
  metadata_.read({get_key_prefix() + '/', get_key_prefix() + '0'},
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   timer_.start_after(get_interval());
                   if (!entries) {
                     return;
                   }
                   is_loaded_ = true;
                   for (const MetadataEntry& stored : *entries) {
                     pb::PositionRecord record;
                     if (!record.ParseFromString(stored.value)) {
                       spdlog::error("ignoring the malformed positions at key {}", stored.key);
                       continue;
                     }
                     for (const pb::PositionRecord::Entry& entry : record.entries()) {
                       const StorePosition position{entry.saved_epoch(), entry.durable_position()};
                       loaded_positions_[entry.incarnation()].raise_to(position);
                       if (stored.key == get_own_key()) {
                         add_peer_position(entry.incarnation(), position);
                       }
                     }
                   }
                 }));
}

void PositionRecorder::read_revision() {
  attempt_time_ = attempt_time_.value_or(loop_.now());
  metadata_.read({.start_key = get_own_key()},
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   if (!entries) {
                     return timer_.start_after(get_interval());
                   }
                   revision_ = entries->empty() ? 0 : entries->front().revision;
                   committed_value_ = entries->empty() ? "" : entries->front().value;
                   commit_record();
                 }));
}

void PositionRecorder::commit_record() {
  commit_time_ = loop_.now();
  std::optional<MetadataTransaction> transaction = create_transaction();
  if (!transaction) {
    committed_sequence_ = written_position_.sequence;
    attempt_time_.reset();
    return finish_commit();
  }
  attempt_time_ = attempt_time_.value_or(loop_.now());
  transaction->conditions = {{get_own_key(), *revision_}};
  std::string value = *transaction->mutations.front().value;
  metadata_.commit(std::move(*transaction),
                   lifetime_.guard([this, sequence = written_position_.sequence,
                                    value = std::move(value)](const Result<int64_t>& result) {
                     revision_ = result ? std::optional(*result) : std::nullopt;
                     if (result) {
                       committed_value_ = value;
                       committed_sequence_ = sequence;
                       attempt_time_.reset();
                     }
                     finish_commit();
                   }));
}

std::string PositionRecorder::get_key_prefix() const {
  return fmt::format("{}{:016x}", kPositionPrefix, maps_.get_map().pool_id());
}

std::string PositionRecorder::get_own_key() const {
  return fmt::format("{}/{}", get_key_prefix(), maps_.get_own_id());
}

Duration PositionRecorder::get_interval() const {
  return std::max(kMinInterval,
                  kIntervalPerServer *
                      std::ranges::count_if(maps_.get_map().servers(), &pb::ServerEntry::is_up));
}

}  // namespace flowdisk
