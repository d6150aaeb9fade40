// The durable list of the latest events.
#pragma once

#include <deque>
#include <map>

#include "manager/catalog/event_retention.h"
#include "manager/leadership.h"
#include "manager/peers/peer_table.h"
#include "manager/rates/flow_table.h"

namespace flowdisk {

/// The changes of the catalog count separately, and so do the misses and failed requests of disks,
/// so that no kind displaces another.
inline constexpr size_t kMaxEventCount = 10'000;
inline constexpr size_t kMaxChangeEventCount = 30'000;
inline constexpr size_t kMaxMissEventCount = 30'000;
/// An event takes one mutation, and one to displace an old event.
inline constexpr size_t kEventMutationCount = 2;

class EventLog {
 public:
  EventLog(EventLoop& loop, Leadership& leadership, PeerTable& peers, std::string secret,
           std::map<uint64_t, pb::EventRecord> events);

  /// Adds an event that the manager itself has observed.
  void add_event(pb::EventRecord::Type type, const std::string& node_name, std::string message,
                 const std::string& disk_name = {});
  void add_unreadable_data_event(const std::string& server_name, std::string message,
                                 const std::string& disk_name);
  /// Commits `mutations` and `events` in one transaction, and then calls `on_done`.
  void commit_with_events(std::vector<Mutation> mutations, std::vector<pb::EventRecord> events,
                          Task on_done);
  /// Acknowledges each event once it is durable. Events beyond the queue's bound stay with the
  /// host.
  void handle_report(const std::string& host, const pb::EventReport& report);
  /// For a reserved flow whose host has lost its connection. The host may be dead, so this records
  /// the miss in its last report, if there is one, and that later windows are unknown.
  void add_host_loss(const FlowActivity& flow);

  /// The durable events, by sequence number.
  const std::map<uint64_t, pb::EventRecord>& get_events() const { return events_; }
  /// Counts the unmet events that this leader has stored.
  uint64_t get_unmet_count() const { return unmet_count_; }
  /// Returns the Unix time at which this leader stored its latest unmet event, or else the time of
  /// the latest stored one, or 0.
  int64_t get_last_unmet_time_ms() const { return last_unmet_time_ms_; }

 private:
  /// `time` is on the loop's monotonic clock.
  pb::EventRecord make_event(pb::EventRecord::Type type, Time time, const std::string& node_name,
                             const std::string& disk_name) const;
  /// Drops `event` while `kMaxEventCount` events wait for their commit.
  void queue_event(pb::EventRecord event);
  EventRetention& select_retention(const pb::EventRecord& event);
  void retain_event(uint64_t sequence, const pb::EventRecord& event);
  void commit_batch();
  void handle_committed(std::map<uint64_t, pb::EventRecord> added,
                        const std::vector<uint64_t>& removed);

  EventLoop& loop_;
  Leadership& leadership_;
  PeerTable& peers_;
  const std::string secret_;
  std::map<uint64_t, pb::EventRecord> events_;
  /// The sequence numbers of each kind, as they are once the commits in progress have ended.
  EventRetention changes_{kMaxChangeEventCount};
  EventRetention misses_{kMaxMissEventCount};
  EventRetention others_{kMaxEventCount};
  std::deque<pb::EventRecord> queue_;
  /// The identifiers of the unmet events that are stored or on their way, and whether each is
  /// durable.
  absl::flat_hash_map<uint64_t, bool> unmet_ids_;
  uint64_t next_sequence_;
  uint64_t unmet_count_ = 0;
  int64_t last_unmet_time_ms_ = 0;
  bool is_committing_ = false;
};

}  // namespace flowdisk
