// Records in etcd how far this server's store has come, so that an older image of it cannot pass
// for the current one. The key is the server's own, because a change of the map reaches every node.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "placement/store_position.h"
#include "protocol/frame.h"
#include "server/membership/map_replica.h"

namespace flowdisk {

class PositionRecorder {
 public:
  /// Precedes the first mutation of `store`.
  PositionRecorder(EventLoop& loop, MetadataStore& metadata, BlockStore& store,
                   const MapReplica& maps);

  /// Starts to read etcd, which must hold this server's pool by now.
  void start() { timer_.start_soon(); }
  /// Returns true once the records have been read. A join requires that.
  bool is_loaded() const { return is_loaded_; }
  /// Returns the store's position when this process opened it, without an unacknowledged last
  /// commit.
  StorePosition get_recovered_position() const { return recovered_position_; }
  /// Returns the highest position that the records have for the process that the map names.
  StorePosition get_recorded_position() const;
  /// Returns the position after the latest `record_durable_write`.
  StorePosition get_written_position() const { return written_position_; }
  /// Returns what a host learns with the acknowledgement that follows `record_durable_write`.
  WritePosition get_write_position() const {
    return {.durable_sequence = written_position_.sequence,
            .recorded_sequence = committed_sequence_};
  }
  /// Records that the store's durable position now covers a change on which another node relies.
  void record_durable_write() {
    written_position_ = {maps_.get_durable_epoch(), store_.get_durable_position()};
  }
  /// Returns true while etcd does not take this server's record, so that its peers must write it.
  bool is_overdue() const;
  void add_peer_position(uint64_t incarnation, StorePosition position);
  /// Advances the next commit, unless one is in flight.
  void commit_within(Duration delay);
  /// Runs `on_recorded` once etcd has `get_written_position`, perhaps inside this call, and
  /// advances the next commit. Returns false, and drops the task, if too many wait.
  bool wait_until_recorded(Task on_recorded);
  /// Returns nothing if etcd has every position. A process that stops commits the result last. It
  /// has no condition, so that it also wins against a commit in flight.
  std::optional<MetadataTransaction> create_transaction() const;

 private:
  /// By incarnation.
  using PositionTable = std::map<uint64_t, StorePosition>;

  void run_step();
  void load_records();
  void read_revision();
  void commit_record();
  /// Runs the waiters that `committed_sequence_` covers, and sets the time of the next commit.
  void finish_commit();
  void advance_commit();
  std::string get_key_prefix() const;
  std::string get_own_key() const;
  Duration get_interval() const;

  EventLoop& loop_;
  MetadataStore& metadata_;
  BlockStore& store_;
  const MapReplica& maps_;
  const StorePosition recovered_position_;
  bool is_loaded_ = false;
  PositionTable loaded_positions_;
  /// What this server's key holds for other processes.
  PositionTable peer_positions_;
  StorePosition written_position_;
  /// Of this server's key. A commit that has timed out must not replace a later one.
  std::optional<int64_t> revision_;
  std::string committed_value_;
  /// This process's own position in the latest record that etcd is known to have.
  uint64_t committed_sequence_ = 0;
  /// The start of the first commit since the last one that succeeded.
  std::optional<Time> attempt_time_;
  /// The start of the latest `commit_record`.
  Time commit_time_ = Time::min();
  /// By the sequence that each waits for, ascending.
  std::deque<std::pair<uint64_t, Task>> waiters_;
  Timer timer_{loop_, [this] { run_step(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
