// Sends a disk's suspect writes to the members of their groups again, without their data. A member
// that lacks one marks its sectors as lost, and repairs them from any server that has the version.
// Each write thus regains two copies whose positions etcd will record. No member gets a read of the
// group before it has answered, unless one process has been a complete member throughout.
#pragma once

#include <map>
#include <vector>

#include "replication/pool_view.h"

namespace flowdisk {

class WriteReplayer {
 public:
  /// `on_answered` runs when `is_awaited` has become false for a server, and `on_not_open` when a
  /// server may not know the session.
  WriteReplayer(PoolView& pool, DiskId disk, Session session, uint32_t renewed_attach_epoch,
                Task on_answered, Callback<void(ServerId)> on_not_open);
  /// Returns the writes of the unfinished replays to the log, for the disk's next session.
  ~WriteReplayer();

  /// Follows `ReplayLog::handle_map`, and precedes the first request under that map.
  void handle_map();
  /// Sends nothing more, because the session has lost the disk.
  void stop_replays() { is_stopped_ = true; }
  /// Returns true while `server` may lack an acknowledged write of `group` without knowing it.
  bool is_awaited(GroupId group, ServerId server) const;
  /// Returns true while that holds for every server, because the log has dropped the write. It
  /// lasts until another server returns.
  bool awaits_restoration(GroupId group) const;
  /// Returns true while a rollback of a store other than the members' could remove a write of the
  /// disk. No layer may be sealed then, because its readers have no replay log.
  bool is_replaying() const;
  /// Returns the number of replays that have got all their answers.
  uint64_t get_replay_count() const { return replay_count_; }

 private:
  struct Attempt {
    /// 0 unless a reply is awaited.
    ServerLink::CallId call = 0;
    /// The server has applied this many of `Replay::writes`.
    size_t applied_count = 0;
    /// The server has fenced the session. It refuses a read as well, which ends the session.
    bool is_fenced = false;
    std::optional<LoggedWrite::Copy> copy;

    bool is_answered() const { return copy || is_fenced; }
  };
  struct Replay {
    std::vector<LoggedWrite> writes;
    /// 0 until `writes` have been sent.
    Epoch group_epoch = 0;
    std::map<ServerId, Attempt> attempts;
    /// Each of `writes` has a continuous copy, so no member that serves reads lacks one.
    bool allows_reads = false;
  };

  bool may_lack_dropped_writes() const;
  bool may_have_lost_dropped_writes() const;
  void cancel_attempts(Replay& replay);
  void send_attempts();
  /// The request has the next batch of writes, from `first_index`.
  pb::OpenRequest create_request(GroupId group, const Replay& replay, size_t first_index) const;
  void handle_reply(GroupId group, ServerId server, const pb::OpenReply& reply);
  /// Logs the writes with the members' copies once no answer is missing, and two have them.
  void finish_replay(GroupId group);

  PoolView& pool_;
  const DiskId disk_;
  const Session session_;
  /// The first one of this owner, as far as the session knows.
  const uint32_t owner_attach_epoch_;
  Task on_answered_;
  Callback<void(ServerId)> on_not_open_;
  bool is_stopped_ = false;
  bool has_logged_dropped_writes_ = false;
  bool has_logged_lost_writes_ = false;
  uint64_t replay_count_ = 0;
  std::map<GroupId, Replay> replays_;
  std::vector<LoggedWrite> later_writes_;
  Timer retry_timer_{pool_.loop, [this] { send_attempts(); }};
};

}  // namespace flowdisk
