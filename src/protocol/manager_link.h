#pragma once

#include <memory>
#include <vector>

#include "protocol/control.pb.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/revocation_list.h"

namespace flowdisk {

/// At this interval, each side of a control connection sends a heartbeat if it has sent nothing
/// for `kHeartbeatIdleTime`. Periodic reports and grants therefore replace the heartbeats.
inline constexpr Duration kHeartbeatInterval = 500ms;
inline constexpr Duration kHeartbeatIdleTime = 800ms;
/// Each side closes a control connection that has been silent for this long.
inline constexpr Duration kControlSilenceTimeout = 2s;

/// A connection to whichever manager leads. It finds the leader, detects a silent one and
/// reconnects by itself.
class ManagerLink {
 public:
  struct Callbacks {
    /// Optional: a leader accepted a new connection. Earlier messages may have been lost.
    Task on_connected;
    /// Optional.
    Callback<void(const pb::ControlMessage&)> on_message;
    /// Optional: returns the pool of this node's durable state, or 0 if there is none. The link
    /// refuses the leader of any other pool.
    Callback<uint64_t()> get_pool_id;
    /// Optional: receives the leader's revocations.
    std::shared_ptr<RevocationList> revocations;
  };

  virtual ~ManagerLink() = default;

  virtual bool is_connected() const = 0;
  /// Returns the pool of the latest leader that was accepted, or 0.
  virtual uint64_t get_leader_pool_id() const = 0;
  /// Returns the latest position of any leader that was accepted. The link refuses a leader of that
  /// pool whose history lacks it.
  virtual const pb::MetadataPosition& get_position() const = 0;
  /// Adopts a position that the node has stored, unless a leader has already been accepted.
  virtual void restore_position(const pb::MetadataPosition& position) = 0;
  /// Drops `message` while no leader is connected or the send queue is full.
  virtual void send(const pb::ControlMessage& message) = 0;
  /// Like `send`, but `message` does not count toward the queue's limit. The caller bounds these.
  virtual void send_bulk(const pb::ControlMessage& message) = 0;
};

/// `managers` may be empty, which gives a link that never connects.
std::unique_ptr<ManagerLink> create_manager_link(EventLoop& loop, Network& network,
                                                 std::vector<NodeAddress> managers,
                                                 ManagerLink::Callbacks callbacks);

}  // namespace flowdisk
