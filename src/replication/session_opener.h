// Opens a session on every server, and finds the groups whose members have all fenced.
#pragma once

#include <map>
#include <vector>

#include "replication/pool_view.h"

namespace flowdisk {

class SessionOpener {
 public:
  struct Callbacks {
    /// Every member of one group epoch has fenced. Gets the union of their in-doubt ranges.
    Callback<void(GroupId, const std::vector<ByteRange>&)> on_group_fenced;
    /// A server refused the session. Gets its fence, or the default session for a revocation.
    Callback<void(Session)> on_refused;
    Callback<void(ServerId, const pb::OpenReply&)> on_opened;
  };

  /// If `request` has a `stored_log`, the replies' batches enter the replay log before `on_opened`.
  SessionOpener(PoolView& pool, pb::OpenRequest request, Callbacks callbacks);
  ~SessionOpener();

  void handle_map() {
    has_new_map_ = true;
    review_timer_.start_soon();
  }
  /// Opens the session again on a server that does not know it.
  void reopen(ServerId server);
  /// Opens the session again on every server, with `record`.
  void set_limit_record(const pb::LimitRecord& record);
  bool is_limit_record_stored() const;
  bool are_all_groups_fenced() const { return unfenced_count_ == 0; }
  /// See `DiskSession::get_fence_delay`.
  Duration get_fence_delay() const {
    return unfenced_count_ == 0 ? fence_time_ - cutoff_time_ : Duration::zero();
  }

 private:
  struct ServerProgress {
    ServerLink::CallId call = 0;
    /// The process that the map named when the latest successful open was sent.
    std::optional<uint64_t> incarnation;
    /// `record_version_` of the latest open, and of the latest successful one.
    uint64_t sent_record_version = 0;
    std::optional<uint64_t> stored_record_version;
    /// The map epoch of the latest successful reply.
    Epoch reply_epoch = 0;
    std::multimap<GroupId, ByteRange> in_doubt_ranges;
    /// These two are of the latest successful reply.
    std::vector<ServerId> unanswered_servers;
    std::vector<uint64_t> sole_answered_incarnations;
    /// Of the first successful reply for `incarnation`.
    Time fence_time;
    /// The latest process that has opened no other session of the disk before this one.
    uint64_t first_open_incarnation = 0;
    Time send_time = Time::min();
    /// The `RETRY_LATER` replies in a row, and the process that the map named for them.
    int refusal_count = 0;
    uint64_t refusing_incarnation = 0;
    /// An open is due as soon as the back-off allows.
    bool must_send = false;
    /// `groups` has not been checked since the latest successful reply.
    bool has_new_reply = false;
    /// Those of which the server is a member, and that were unfenced when the map arrived.
    std::vector<GroupId> groups;
  };

  /// A full copy that has fenced before the other members of its group.
  struct Witness {
    ServerId server;
    Epoch join_epoch;
    Time fence_time;
  };

  void review();
  /// Returns the unfenced groups that a new map or reply may have changed, ascending.
  std::vector<GroupId> collect_changed_groups();
  void check_group(GroupId index);
  /// Returns since when `index`, which has just been fenced, has accepted no write and confirmed no
  /// read lease for an earlier session (journal/FAIL-19-limit-wait-after-start-timeout.md).
  Time compute_cutoff_time(GroupId index) const;
  void send_open(ServerId server);
  void handle_reply(ServerId server, uint64_t incarnation, const pb::OpenReply& reply);
  void import_stored_batches(const pb::OpenReply& reply);

  PoolView& pool_;
  pb::OpenRequest request_;
  uint64_t record_version_ = 0;
  Callbacks callbacks_;
  std::vector<ServerProgress> servers_;
  /// Indexed by group.
  std::vector<bool> is_fenced_;
  size_t unfenced_count_ = is_fenced_.size();
  bool has_new_map_ = true;
  /// Indexed by group. Empty once all are fenced.
  std::vector<std::optional<Witness>> witnesses_{is_fenced_.size()};
  /// The maxima over the fenced groups.
  Time fence_time_;
  Time cutoff_time_;
  Timer review_timer_{pool_.loop, [this] { review(); }};
};

}  // namespace flowdisk
