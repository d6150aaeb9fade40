// The server's copy of the cluster map, and its only way to change the map.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "placement/cluster_map.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"
#include "store/block_store.h"

namespace flowdisk {

class MapKeeper {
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

  MapKeeper(EventLoop& loop, MetadataStore& metadata, BlockStore& store, std::string server_name,
            Callbacks callbacks);

  /// Returns true once a map names this server. The other queries require that.
  bool has_map() const { return map_.has_value(); }
  const pb::ClusterMap& get_map() const { return *map_; }
  ServerId get_own_id() const { return own_id_; }
  const pb::ServerEntry& get_own_entry() const { return map_->servers(own_id_); }
  uint64_t get_incarnation() const { return incarnation_; }
  /// Returns true once etcd has held a map of this server's pool. Until then the store, or etcd's
  /// other keys, may be those of another pool.
  bool is_pool_confirmed() const { return is_pool_confirmed_; }
  /// Returns true if the map lists this process as up.
  bool is_up() const;
  /// Returns null unless this process is up and a member of `group`.
  const pb::Member* find_own_member(GroupId group) const;

  /// Adopts a committed map if it is newer, and of the same pool.
  void offer_map(pb::ClusterMap map);
  /// Adopts etcd's map and commits the result of `transition`. `on_done` runs whatever the outcome,
  /// which the caller reads from the map.
  void propose(Transition transition, Task on_done);

 private:
  struct Proposal {
    Transition transition;
    Task on_done;
    int attempt_count = 0;
  };

  void poll();
  /// Passes the revision of `get_map()` in etcd, or nothing if that is unknown.
  void read_map(Callback<void(std::optional<int64_t>)> on_done);
  void attempt_proposal();
  void commit_proposal(int64_t revision);
  void retry_proposal();
  void finish_proposal();

  EventLoop& loop_;
  MetadataStore& metadata_;
  BlockStore& store_;
  const std::string server_name_;
  Callbacks callbacks_;
  const uint64_t incarnation_ = loop_.generate_random() | 1;
  std::optional<pb::ClusterMap> map_;
  ServerId own_id_ = 0;
  bool is_pool_confirmed_ = false;
  uint64_t refused_pool_id_ = 0;
  /// Each caller has at most one proposal here.
  std::deque<Proposal> proposals_;
  Timer poll_timer_{loop_, [this] { poll(); }};
  Timer proposal_timer_{loop_, [this] { attempt_proposal(); }};
  Timer save_timer_{loop_, [this] { store_.set_label(map_->SerializeAsString()); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
