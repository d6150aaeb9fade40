// Admits space reservations. Each server decides by its own count, and holds the room until the
// reservation is stored, so neither another reservation nor new data can take it meanwhile.
#pragma once

#include <map>
#include <set>

#include "manager/catalog/space_reservation.h"
#include "manager/peers/peer_table.h"

namespace flowdisk {

class PoolMonitor;

class SpaceHolder {
 public:
  SpaceHolder(EventLoop& loop, PeerTable& peers, const PoolMonitor& pool)
      : loop_(loop), peers_(peers), pool_(pool) {}

  /// Asks the servers that are up, and returns the id of the hold. `on_done` never runs inside this
  /// call. The caller bounds the holds.
  uint64_t hold_space(SpaceDemand demand, Callback<void(Result<>)> on_done);
  /// Follows `on_done`, whatever its result, once the reservations are stored or abandoned.
  void release_space(uint64_t id);
  void handle_reply(const std::string& server, const pb::SpaceHoldReply& reply);

 private:
  struct Request {
    SpaceDemand demand;
    Callback<void(Result<>)> on_done;
    size_t sent_count = 0;
    std::set<std::string> awaited_servers;
    Time deadline;
  };

  void advance_requests();
  /// Returns a result once the request has ended.
  std::optional<Result<>> advance_request(uint64_t id, Request& request);
  void finish_request(uint64_t id, Result<> result);

  EventLoop& loop_;
  PeerTable& peers_;
  const PoolMonitor& pool_;
  std::map<uint64_t, Request> requests_;
  Timer timer_{loop_, [this] { advance_requests(); }};
};

}  // namespace flowdisk
