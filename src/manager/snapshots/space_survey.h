// Adds up a count over one complete copy of each group.
#pragma once

#include "manager/peers/peer_table.h"
#include "manager/pool/pool_monitor.h"

namespace flowdisk {

class SpaceSurvey {
 public:
  /// Returns the message that asks one server about `groups`.
  using RequestBuilder =
      absl::FunctionRef<pb::ControlMessage(uint64_t id, const std::vector<GroupId>& groups)>;

  SpaceSurvey(EventLoop& loop, PeerTable& peers, const PoolMonitor& pool)
      : loop_(loop), peers_(peers), pool_(pool) {}

  /// `on_done` may run inside this call. The caller bounds the surveys.
  void count_bytes(RequestBuilder build_request, Duration timeout,
                   Callback<void(Result<uint64_t>)> on_done);
  void handle_report(const std::string& server, uint64_t request_id, uint64_t byte_count);

 private:
  struct Survey {
    std::set<std::string> awaited_servers;
    Time deadline;
    Callback<void(Result<uint64_t>)> on_done;
    uint64_t byte_count = 0;
  };

  void expire_surveys();

  EventLoop& loop_;
  PeerTable& peers_;
  const PoolMonitor& pool_;
  std::map<uint64_t, Survey> surveys_;
  Timer expiry_timer_{loop_, [this] { expire_surveys(); }};
};

}  // namespace flowdisk
