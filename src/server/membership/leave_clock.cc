#include "server/membership/leave_clock.h"

#include <algorithm>

#include "placement/voluntary_eviction.h"

namespace flowdisk {

void LeaveClock::observe_map(const pb::ClusterMap& map, Time now) {
  observations_.resize(map.servers_size(), {.time = now});
  for (int server = 0; server < map.servers_size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    const std::tuple state(entry.is_up() && !is_departing(entry), entry.leave_timeout_ms(),
                           entry.leave_time_ms());
    if (observations_[server].state != state) {
      observations_[server] = {state, now};
    }
  }
}

std::vector<LeaveTime> LeaveClock::list_leave_times(const pb::ClusterMap& map, Time now) const {
  std::vector<LeaveTime> times;
  for (ServerId server = 0; server < observations_.size(); ++server) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
    const int64_t elapsed_ms = (now - observations_[server].time) / 1ms;
    int64_t time_ms = entry.leave_time_ms();
    if (is_on_leave(entry)) {
      time_ms = std::min<int64_t>(time_ms + elapsed_ms, entry.leave_timeout_ms());
    } else if (entry.is_up() && !is_departing(entry)) {
      time_ms = std::max<int64_t>(time_ms - elapsed_ms, 0);
    }
    if (time_ms != entry.leave_time_ms()) {
      times.push_back({server, static_cast<uint32_t>(time_ms)});
    }
  }
  return times;
}

bool LeaveClock::has_expired_leave(const pb::ClusterMap& map, Time now) const {
  return std::ranges::any_of(list_leave_times(map, now), [&](const LeaveTime& time) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(time.server));
    return is_on_leave(entry) && time.time_ms >= entry.leave_timeout_ms();
  });
}

}  // namespace flowdisk
