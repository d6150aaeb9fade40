// The server's copy of the cluster map, and its only way to change the map.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "placement/cluster_map.h"
#include "protocol/history_guard.h"
#include "runtime/event_loop.h"
#include "store/block_store.h"

namespace flowdisk {

/// Returns the condition that etcd still holds `stored_map`.
MetadataTransaction::Condition create_map_condition(const MetadataEntry& stored_map);

class MapReplica {
 public:
  struct Callbacks {
    /// `has_server_changed`: a server went up or down, or restarted.
    Callback<void(bool has_server_changed)> on_adopted;
    /// The adopted map is one that this process committed.
    Task on_committed;
    /// Runs once, when `is_pool_confirmed` becomes true.
    Task on_pool_confirmed;
    Callback<void(const Error&)> on_fatal_error;
  };
  /// Computes the next map from `get_map()`, or returns nothing. May be called several times.
  using Transition = Callback<std::optional<pb::ClusterMap>()>;

  MapReplica(EventLoop& loop, HistoryGuard& metadata, BlockStore& store, std::string server_name,
             Callbacks callbacks);

  /// Returns true once a map names this server. The other queries require that.
  bool has_map() const { return map_.has_value(); }
  const pb::ClusterMap& get_map() const { return *map_; }
  /// Grows whenever `get_map()` changes.
  uint64_t get_adopted_count() const { return adopted_count_; }
  ServerId get_own_id() const { return own_id_; }
  const pb::ServerEntry& get_own_entry() const { return map_->servers(own_id_); }
  uint64_t get_incarnation() const { return incarnation_; }
  /// Returns true once the map names this process. Until then nothing may change the store.
  bool has_joined() const { return get_own_entry().incarnation() == incarnation_; }
  /// Returns the epoch of the latest map that this process has saved durably, or 0.
  Epoch get_durable_epoch() const { return durable_epoch_; }
  /// See `pb::JoinOffer`. Valid until the join.
  Epoch get_delayed_label_epoch() const { return is_label_delayed_ ? saved_epoch_ : 0; }
  /// Returns true once etcd has held a map of this server's pool. Until then the store, or etcd's
  /// other keys, may be those of another pool.
  bool is_pool_confirmed() const { return is_pool_confirmed_; }
  /// Returns true if the map lists this process as up.
  bool is_up() const;
  /// Returns the latest time at which etcd is known to have had no newer map.
  Time get_confirmation_time() const { return confirmation_time_; }
  /// Returns how far this server has followed etcd. It is saved with the map.
  const pb::MetadataPosition& get_position() const { return metadata_.get_position(); }
  /// Returns null unless this process is up and a member of `group`.
  const pb::Member* find_own_member(GroupId group) const;

  /// Adopts a committed map if it is newer, and of the same pool.
  void offer_map(pb::ClusterMap map);
  /// Saves the map if `get_position` has advanced, once the process has joined.
  void save_position();
  /// Adopts etcd's map and commits the result of `transition`. `on_done` runs whatever the outcome,
  /// which the caller reads from the map.
  void propose(Transition transition, Task on_done);

 private:
  using Condition = MetadataTransaction::Condition;
  struct Proposal {
    Transition transition;
    Task on_done;
    int attempt_count = 0;
  };

  /// A merge would otherwise restore their data in the holes that the loss has left.
  void drop_copies_from_before_losses();
  void save_map();
  void poll();
  /// Passes the condition that etcd holds `get_map()`, or nothing if it may not.
  void read_map(Callback<void(std::optional<Condition>)> on_done);
  void attempt_proposal();
  void commit_proposal(Condition condition);
  void retry_proposal();
  void finish_proposal();

  EventLoop& loop_;
  HistoryGuard& metadata_;
  BlockStore& store_;
  const std::string server_name_;
  Callbacks callbacks_;
  const uint64_t incarnation_ = loop_.generate_random() | 1;
  std::optional<pb::ClusterMap> map_;
  uint64_t adopted_count_ = 0;
  Epoch saved_epoch_ = 0;
  pb::LeaderTerm saved_term_;
  /// An earlier release may have stored writes of later group epochs than its saved map has.
  bool is_label_delayed_ = true;
  /// The last epoch in which such a release may have stored a write, or 0.
  Epoch delayed_label_end_epoch_ = 0;
  /// The removed servers in a label of an earlier release, until the join.
  std::optional<size_t> delayed_label_removed_count_;
  Epoch durable_epoch_ = 0;
  ServerId own_id_ = 0;
  bool is_pool_confirmed_ = false;
  Time confirmation_time_ = Time::min();
  uint64_t refused_pool_id_ = 0;
  /// Each caller has at most one proposal here.
  std::deque<Proposal> proposals_;
  Timer poll_timer_{loop_, [this] { poll(); }};
  Timer proposal_timer_{loop_, [this] { attempt_proposal(); }};
  Timer save_timer_{loop_, [this] { save_map(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
