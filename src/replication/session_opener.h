// Opens a session on every server, and finds the groups whose members have all fenced.
#pragma once

#include <map>
#include <vector>

#include "replication/pool_view.h"

namespace flowdisk {

class SessionOpener {
 public:
  struct Callbacks {
    /// Every member of one group epoch has fenced. Gets the union of their in-doubt ranges,
    /// which are layered.
    Callback<void(GroupId, const std::vector<ByteRange>&)> on_group_fenced;
    /// A server refused the session. Gets its fence, or the default session for a revocation.
    Callback<void(Session)> on_refused;
    Callback<void(ServerId, const pb::OpenReply&)> on_opened;
  };

  SessionOpener(PoolView& pool, pb::OpenRequest request, Callbacks callbacks);
  ~SessionOpener();

  void handle_map() { review_timer_.start_soon(); }
  bool are_all_groups_fenced() const { return unfenced_groups_.empty(); }
  /// Opens the session again on a server that does not know it.
  void reopen(ServerId server);

 private:
  struct ServerProgress {
    ServerLink::CallId call = 0;
    /// The process that the map named when the latest successful open was sent.
    std::optional<uint64_t> incarnation;
    /// The map epoch of the latest successful reply.
    Epoch reply_epoch = 0;
    std::multimap<GroupId, ByteRange> in_doubt_ranges;
    Time earliest_send_time;
  };

  void review();
  bool check_group(GroupId index);
  void send_open(ServerId server);
  void handle_reply(ServerId server, uint64_t incarnation, const pb::OpenReply& reply);

  PoolView& pool_;
  pb::OpenRequest request_;
  Callbacks callbacks_;
  std::vector<ServerProgress> servers_;
  std::vector<GroupId> unfenced_groups_;
  Timer review_timer_{pool_.loop, [this] { review(); }};
};

}  // namespace flowdisk
