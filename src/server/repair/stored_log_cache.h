// A copy of the replay logs that the manager has stored in etcd. The open replies pass them to the
// disk's session, because a host that has restarted may have neither its log nor a manager. See
// journal/STALE-27-stored-log-without-a-manager.md. A server also stores the log of a host that
// reaches no manager.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "protocol/client.pb.h"
#include "protocol/control.pb.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

class StoredLogCache {
 public:
  StoredLogCache(EventLoop& loop, MetadataStore& metadata) : loop_(loop), metadata_(metadata) {}

  /// Starts to poll etcd, which must hold this server's pool by now.
  void start() { poll_timer_.start_soon(); }
  /// Returns true once every batch has been read. A join requires that.
  bool is_loaded() const { return is_loaded_; }
  /// Requires `start`. Runs `on_done` once a poll that begins after this call has ended, or after a
  /// timeout. It never runs inside this call.
  void wait_for_poll(Task on_done);
  /// Adds batches of the disk of `request` that its host does not know yet. Servers with different
  /// values of `rotation` begin at different batches.
  void add_batches(const pb::OpenRequest& request, const std::string& host_name, size_t rotation,
                   pb::OpenReply& reply) const;
  /// Requires that `host_name` owns the disk. Retries until the etcd with the pool's `secret` has
  /// the batch, unless that exceeds a limit of protocol/write_replay.h.
  void store_batch(const pb::UnsavedWrites& writes, const std::string& host_name,
                   const std::string& secret);

 private:
  struct Batch {
    int64_t revision = 0;
    uint32_t id = 0;
    std::string source_host;
    std::string records;
  };
  struct Waiter {
    /// The value of `poll_count_` at its creation.
    uint64_t poll_count = 0;
    Time deadline;
    Task on_done;
  };

  void commit_next_batch();
  void list_keys();
  void handle_keys(const std::vector<MetadataEntry>& entries);
  void read_missing_batches();
  void insert_batch(const MetadataEntry& entry);
  void finish_poll();
  /// Runs the waiters that precede the poll number `poll_count`, and those that have timed out.
  void run_waiters(uint64_t poll_count);

  EventLoop& loop_;
  MetadataStore& metadata_;
  /// By etcd key.
  std::map<std::string, Batch> batches_;
  /// What `store_batch` has yet to commit, by etcd key.
  std::map<std::string, pb::ReleasedWrites> unstored_batches_;
  std::string secret_;
  bool is_committing_ = false;
  /// The keys that the running poll has yet to read.
  std::set<std::string> missing_keys_;
  bool is_loaded_ = false;
  /// Includes the running poll.
  uint64_t poll_count_ = 0;
  /// Oldest first.
  std::deque<Waiter> waiters_;
  /// Pending between two polls.
  Timer poll_timer_{loop_, [this] { list_keys(); }};
  Timer waiter_timer_{loop_, [this] { run_waiters(0); }};
  Timer commit_timer_{loop_, [this] { commit_next_batch(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
