#include "host/membership_history.h"

#include "placement/voluntary_eviction.h"

namespace flowdisk::host {

void MembershipHistory::observe_map(const pb::ClusterMap& map, Time now) {
  if (std::exchange(epoch_, map.epoch()) == map.epoch()) {
    return;
  }
  const size_t known_count = servers_.size();
  servers_.resize(map.servers_size());
  for (ServerId server = 0; server < servers_.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
    const ServerState state{{entry.incarnation(), entry.mode()},
                            {entry.is_up(), count_served_quarters(entry)},
                            is_departing(entry) || is_out_voluntarily(entry)};
    const ServerState previous = std::exchange(servers_[server], state);
    if (server >= known_count) {
      continue;
    }
    const bool has_service_changed = state.service != previous.service;
    if (state.process != previous.process ||
        (has_service_changed && !state.is_slow && !previous.is_slow)) {
      failure_time_ = now;
    } else if (has_service_changed) {
      slow_server_ = server;
    }
  }
  if (slow_server_ && !servers_[*slow_server_].is_slow &&
      map.servers(static_cast<int>(*slow_server_)).eviction_count() == 0) {
    slow_server_.reset();
  }
  leave_time_ = slow_server_ ? now : leave_time_;
}

}  // namespace flowdisk::host
