// Leader election and the leader's writes, both by compare-and-swap on one key.
//
// Every transaction of the leader is conditional on the leader record and rewrites it. This one
// chain is the heartbeat that followers watch, fences a deposed leader, and lets a transaction with
// an unknown outcome be repeated without applying twice. No write depends on a clock.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "protocol/catalog.pb.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

/// A follower takes over once it has seen the same leader record for this long.
inline constexpr Duration kElectionTimeout = 2s;
/// One operation of each transaction is the leader record's.
inline constexpr size_t kMaxLeaderMutations = kMaxTransactionOperations - 1;

class Leadership {
 public:
  struct Callbacks {
    Task on_elected;
    /// The callbacks of unfinished commits are dropped. Their outcome is unknown.
    Task on_deposed;
    /// Returns what the first election ever commits with it, or why no election may take place. A
    /// manager therefore leaves an empty store empty, ready for a restore.
    Callback<Result<MetadataTransaction>()> plan_first_election;
  };
  /// The only error is `ErrorCode::kConflict`: a condition of the caller was false.
  using CommitCallback = Callback<void(Result<int64_t>)>;

  Leadership(EventLoop& loop, MetadataStore& metadata, std::string name, std::string api_url,
             Callbacks callbacks);

  /// Returns true while no follower can have taken over, if clock rates differ by under 10%.
  bool has_lease() const;
  /// The latest record seen. Its name is empty if there is none.
  const pb::LeaderRecord& get_leader() const { return record_; }
  /// Leader only. The position of its latest commit.
  const pb::MetadataPosition& get_position() const { return position_; }
  /// Follower: returns the leader's name, or an empty one if it has missed renewals.
  std::string get_live_leader_name() const;
  /// Follower: why no election succeeds, as etcd or `plan_first_election` has said. May be empty.
  const std::string& get_election_problem() const { return election_problem_; }

  /// Leader only. Transactions commit in order. Callers keep at most one each in progress.
  void commit(MetadataTransaction transaction, CommitCallback on_done);
  /// Leader only. Returns a value above every earlier one of any leader.
  uint64_t allocate_revision();
  /// Leader only. From the next commit on, the leader record has `kMaxCatalogFormatVersion`.
  void raise_format_version();
  /// Leader only. From the next commit on, the leader record names the pool.
  void set_pool_id(uint64_t pool_id);

 private:
  struct PendingCommit {
    MetadataTransaction transaction;
    CommitCallback on_done;
  };

  MetadataTransaction::Condition make_record_condition() const;
  void handle_timer();
  void read_record(Callback<void(Result<MetadataEntry>)> on_done);
  void handle_observation(const Result<MetadataEntry>& entry);
  void run_for_first_election();
  void run_for_election(MetadataTransaction transaction);
  void start_next_commit();
  void send_commit();
  void retry_after_error(const Error& error);
  void resolve_conflict();
  void finish_commit(Result<int64_t> revision);
  void step_down(std::string_view reason);

  EventLoop& loop_;
  MetadataStore& metadata_;
  const std::string name_;
  const std::string api_url_;
  Callbacks callbacks_;

  pb::LeaderRecord record_;
  /// Of the stored record. The revision alone does not identify it across a restore.
  int64_t record_revision_ = 0;
  std::string record_value_;
  /// Follower: since when reads have succeeded and returned `record_revision_`.
  std::optional<Time> unchanged_since_;
  std::string election_problem_;

  bool is_leader_ = false;
  pb::MetadataPosition position_;
  uint32_t revision_counter_ = 0;
  /// When the latest applied transaction was first sent.
  Time confirmed_time_;
  std::deque<PendingCommit> commits_;
  /// Set while the first of `commits_` is in progress.
  std::optional<Time> commit_start_time_;

  /// At most one request to `metadata_` is outstanding, and the timer is pending only without one.
  Timer timer_{loop_, [this] { handle_timer(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
