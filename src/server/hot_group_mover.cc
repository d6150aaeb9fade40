#include "server/hot_group_mover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace flowdisk {
namespace {

constexpr Duration kInterval = 250ms;
/// Moves start after reserved writes have used `kHotUtilization` of the device for
/// `kHotIntervalCount` intervals. By then the peers have reported their loads of the same period.
constexpr double kHotUtilization = 0.85;
constexpr int kHotIntervalCount = 2;
/// A hot group has this multiple of the mean rate, in enough requests to rule out chance.
constexpr double kHotGroupFactor = 2;
constexpr uint32_t kMinHotRequestCount = 16;
constexpr size_t kMaxListedGroupCount = 8;

}  // namespace

HotGroupMover::HotGroupMover(const ServerContext& context, PeerMonitor& monitor)
    : context_(context), monitor_(monitor), counters_(context.maps.get_map().groups_size()) {}

void HotGroupMover::record_due_write(GroupId group, uint32_t units) {
  ++counters_[group].request_count;
  counters_[group].units += units;
  if (!timer_.is_pending()) {
    interval_start_ = context_.loop.now();
    timer_.start_after(kInterval);
  }
}

void HotGroupMover::evaluate_interval() {
  const Time now = context_.loop.now();
  const double seconds = to_seconds(now - std::exchange(interval_start_, now));
  std::vector<HotGroup> groups;
  double total_rate = 0;
  for (GroupId group = 0; group < counters_.size(); ++group) {
    if (context_.maps.find_own_member(group) != nullptr) {
      groups.push_back({group, counters_[group].units / seconds});
      total_rate += groups.back().rate;
    }
  }
  std::ranges::sort(groups, {},
                    [](const HotGroup& entry) { return std::pair(entry.rate, entry.group); });

  pb::WriteLoad report;
  report.set_rate(total_rate);
  std::vector<HotGroup> hot_groups;
  for (size_t rank = 0; rank < std::min(kMaxListedGroupCount, groups.size() / 2); ++rank) {
    report.add_cold_groups(groups[rank].group);
    const HotGroup& candidate = groups[groups.size() - 1 - rank];
    if (candidate.rate >= kHotGroupFactor * total_rate / groups.size() &&
        counters_[candidate.group].request_count >= kMinHotRequestCount) {
      hot_groups.push_back(candidate);
    }
  }
  *monitor_.get_own_report().mutable_write_load() = std::move(report);
  std::ranges::fill(counters_, GroupCounters{});
  if (total_rate > 0) {
    timer_.start_after(kInterval);
  }

  const double capacity = context_.device.get_statistics().device_capacity_units;
  // Loads from before a map change may describe groups that have moved since.
  const Epoch epoch = context_.maps.get_map().epoch();
  const bool is_current = std::exchange(map_epoch_, epoch) == epoch;
  hot_interval_count_ =
      is_current && total_rate >= kHotUtilization * capacity ? hot_interval_count_ + 1 : 0;
  if (hot_interval_count_ >= kHotIntervalCount && !hot_groups.empty() && !is_proposing_) {
    hot_interval_count_ = 0;
    propose_exchange(std::move(hot_groups), {total_rate, capacity});
  }
}

void HotGroupMover::propose_exchange(std::vector<HotGroup> hot_groups, ServerWriteLoad own_load) {
  const ServerId own_id = context_.maps.get_own_id();
  std::vector<ServerWriteLoad> loads(context_.maps.get_map().servers_size());
  for (ServerId server = 0; server < loads.size(); ++server) {
    if (server != own_id && monitor_.is_responsive(server)) {
      const pb::PeerHeartbeatReply& reply = monitor_.get_peer(server).reply;
      const auto& cold_groups = reply.write_load().cold_groups();
      loads[server] = {reply.write_load().rate(),
                       reply.capacity_units(),
                       {cold_groups.begin(), cold_groups.end()}};
    }
  }
  loads[own_id] = std::move(own_load);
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
