#include "server/membership/hot_group_mover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/group_sets.h"

namespace flowdisk {
namespace {

constexpr Duration kInterval = 250ms;
constexpr double kHotUtilization = 0.85;
/// By then the neighbors have reported their loads and cold groups.
constexpr Duration kMinOverloadTime = 2 * kInterval;
/// A move is assumed to get this share of the device. A shorter overload would end before it helps.
constexpr double kCopyShare = 0.5;
/// A hot group has this multiple of the mean rate, in enough requests to rule out chance.
constexpr double kHotGroupFactor = 2;
constexpr uint64_t kMinHotRequestCount = 32;
constexpr size_t kMaxListedGroupCount = 8;
/// Below this, no neighbor is about to need the cold groups.
constexpr double kWarmUtilization = 0.5;

std::vector<GroupId> list_own_groups(const MapReplica& maps, GroupSet set) {
  std::vector<GroupId> groups;
  std::ranges::copy_if(set.list_groups(), std::back_inserter(groups),
                       [&](GroupId group) { return maps.find_own_member(group) != nullptr; });
  return groups;
}

uint64_t get_units(const GroupWrites& writes, GroupId group) {
  const auto entry = writes.find(group);
  return entry != writes.end() ? entry->second.units : 0;
}

uint64_t sum_units(const GroupWrites& writes) {
  uint64_t units = 0;
  for (const auto& [group, entry] : writes) {
    units += entry.units;
  }
  return units;
}

}  // namespace

HotGroupMover::HotGroupMover(const ServerContext& context, PeerMonitor& monitor)
    : context_(context), monitor_(monitor) {
  timer_.start_after(kInterval);
}

void HotGroupMover::end_interval() {
  timer_.start_after(kInterval);
  const Time now = context_.loop.now();
  const Duration elapsed = now - std::exchange(interval_start_, now);
  const GroupWrites writes = context_.load.take_due_writes();
  report_load(writes, to_seconds(elapsed));
  if (track_overload(writes, elapsed) && !is_proposing_) {
    if (std::vector<HotGroup> hot_groups = list_hot_groups(); !hot_groups.empty()) {
      propose_exchange(std::move(hot_groups));
    }
  }
}

void HotGroupMover::report_load(const GroupWrites& writes, double seconds) {
  pb::WriteLoad& load = *monitor_.get_own_report().mutable_write_load();
  load.Clear();
  load.set_capacity(context_.device.get_statistics().write_capacity_units);
  std::shift_right(utilizations_.begin(), utilizations_.end(), 1);
  utilizations_.front() = sum_units(writes) / seconds / std::max(1.0, load.capacity());
  load.set_utilization(std::ranges::max(utilizations_));
  if (std::ranges::none_of(monitor_.list_up_peers(), [&](ServerId peer) {
        return monitor_.get_peer(peer).reply.write_load().utilization() > kWarmUtilization;
      })) {
    return;
  }
  const pb::ClusterMap& map = context_.maps.get_map();
  for (uint32_t index = 0; index < count_group_sets(map); ++index) {
    std::vector<GroupId> groups = list_own_groups(context_.maps, get_group_set(map, index));
    std::ranges::sort(groups, {},
                      [&](GroupId group) { return std::pair(get_units(writes, group), group); });
    groups.resize(std::min(kMaxListedGroupCount, groups.size() / 2));
    load.mutable_cold_groups()->Add(groups.begin(), groups.end());
  }
}

bool HotGroupMover::track_overload(const GroupWrites& writes, Duration elapsed) {
  const bool is_overloaded = utilizations_.front() >= kHotUtilization;
  evidence_ = std::max<Duration>(evidence_ + (is_overloaded ? elapsed : -elapsed), 0s);
  if (evidence_ > 0s) {
    // Rates from before a move describe groups that this server may have left.
    Epoch epoch = 0;
    for (const pb::Group& group : context_.maps.get_map().groups()) {
      if (is_home_server(group, context_.maps.get_own_id())) {
        epoch = std::max(epoch, group.epoch());
      }
    }
    if (std::exchange(group_epoch_, epoch) != epoch && overload_time_ > 0s) {
      evidence_ = 0s;
    }
  }
  if (evidence_ == 0s) {
    overload_time_ = 0s;
    overload_writes_ = {};
    return false;
  }
  if (is_overloaded) {
    overload_time_ += elapsed;
    for (const auto& [group, entry] : writes) {
      overload_writes_[group].request_count += entry.request_count;
      overload_writes_[group].units += entry.units;
    }
  }
  return is_overloaded && evidence_ >= kMinOverloadTime;
}

std::vector<HotGroup> HotGroupMover::list_hot_groups() const {
  const double min_units =
      kHotGroupFactor * sum_units(overload_writes_) /
      std::max(1U, count_memberships(context_.maps.get_map(), context_.maps.get_own_id()));
  const double copied_bytes = kCopyShare * monitor_.get_own_report().write_load().capacity() *
                              kUnitBytes * to_seconds(evidence_);
  std::vector<HotGroup> groups;
  for (const auto& [group, entry] : overload_writes_) {
    if (entry.units >= min_units && entry.request_count >= kMinHotRequestCount &&
        context_.store.get_group_bytes(group) <= copied_bytes) {
      groups.push_back({group, entry.units / to_seconds(overload_time_)});
    }
  }
  std::ranges::sort(groups, {},
                    [](const HotGroup& entry) { return std::pair(-entry.rate, entry.group); });
  groups.resize(std::min(groups.size(), kMaxListedGroupCount));
  return groups;
}

bool HotGroupMover::has_room(ServerId server, double byte_count) const {
  const pb::PeerHeartbeatReply& report = monitor_.get_space_report(server);
  return std::max(report.used_bytes(), report.needed_bytes()) + byte_count <
         context_.data_limit.get_share() * report.capacity_bytes();
}

void HotGroupMover::propose_exchange(std::vector<HotGroup> hot_groups) {
  double moved_bytes = 0;
  for (const HotGroup& hot : hot_groups) {
    moved_bytes += context_.store.get_group_bytes(hot.group);
  }
  const ServerId own_id = context_.maps.get_own_id();
  std::vector<ServerId> servers = monitor_.list_up_peers();
  std::erase_if(servers, [&](ServerId peer) { return !monitor_.is_responsive(peer); });
  servers.push_back(own_id);
  std::vector<ServerWriteLoad> loads(context_.maps.get_map().servers_size());
  for (const ServerId server : servers) {
    const pb::WriteLoad& load =
        (server == own_id ? monitor_.get_own_report() : monitor_.get_peer(server).reply)
            .write_load();
    if (has_room(server, moved_bytes)) {
      loads[server] = {load.utilization() * load.capacity(),
                       load.capacity(),
                       {load.cold_groups().begin(), load.cold_groups().end()}};
    }
  }
  loads[own_id].rate = sum_units(overload_writes_) / to_seconds(overload_time_);
  auto transition = [this, own_id, hot_groups = std::move(hot_groups), loads] {
    return exchange_hot_groups(context_.maps.get_map(), own_id, hot_groups, loads);
  };
  if (transition()) {
    spdlog::info("moving hot groups: reserved writes use {:.0f} of {:.0f} units/s",
                 loads[own_id].rate, loads[own_id].capacity);
    is_proposing_ = true;
    context_.maps.propose(std::move(transition), [this] { is_proposing_ = false; });
  }
}

}  // namespace flowdisk
