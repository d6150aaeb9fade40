#include "manager/status/damage_monitor.h"

#include <fmt/ranges.h>

#include "manager/catalog/catalog_keys.h"
#include "manager/leader_state.h"
#include "manager/status/pool_status.h"

namespace flowdisk {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr size_t kMaxProblemCount = 16;

struct Damage {
  ServerId server;
  std::string server_name;
  std::string disk_name;
  const pb::UnrepairedData* data;
};

std::string get_disk_name(const Catalog& catalog, DiskId id) {
  const pb::DiskRecord* disk = catalog.find_disk(id);
  return disk != nullptr ? disk->name() : format_disk_id(id);
}

/// Returns null unless the server is up and has reported.
const pb::ServerReport* find_report(const PoolMonitor& pool, ServerId server) {
  const auto& report = pool.get_server(server).report;
  return report && pool.get_map().servers(static_cast<int>(server)).is_up() ? &*report : nullptr;
}

std::vector<Damage> list_damage(const LeaderState& state) {
  std::vector<Damage> damage;
  for (const auto& [name, server] : index_servers(state.pool.get_map())) {
    if (const pb::ServerReport* report = find_report(state.pool, server)) {
      for (const pb::UnrepairedData& data : report->unrepaired_data()) {
        damage.push_back({server, name, get_disk_name(state.catalog, data.disk()), &data});
      }
    }
  }
  return damage;
}

std::string describe_damage(const Damage& damage) {
  const pb::UnrepairedData& data = *damage.data;
  return fmt::format(
      "{}: {} bytes of disk '{}' are unreadable, the first at offset {}; {}", damage.server_name,
      data.byte_count(), damage.disk_name, data.first_offset(),
      data.awaited_servers().empty()
          ? "no server has an intact copy, so write them again or restore the disk"
          : fmt::format("their repair waits for {}", fmt::join(data.awaited_servers(), ", ")));
}

}  // namespace

DamageMonitor::DamageMonitor(LeaderState& state)
    : state_(state), timer_(state.loop, [this] { add_events(); }) {
  timer_.start_after(kCheckInterval);
}

void DamageMonitor::add_problems(std::vector<std::string>& problems) const {
  const std::vector<Damage> damage = list_damage(state_);
  std::ranges::transform(std::span(damage).first(std::min(damage.size(), kMaxProblemCount)),
                         std::back_inserter(problems), describe_damage);
  if (damage.size() > kMaxProblemCount) {
    problems.push_back(fmt::format("further reports of unreadable data, which the events list: {}",
                                   damage.size() - kMaxProblemCount));
  }
  for (const auto& [name, server] : index_servers(state_.pool.get_map())) {
    if (const pb::ServerReport* report = find_report(state_.pool, server);
        report != nullptr && report->scrub_delay_seconds() > 0) {
      problems.push_back(fmt::format("{}: the scrub is {} s behind scrub_period_hours", name,
                                     report->scrub_delay_seconds()));
    }
  }
}

Result<> DamageMonitor::check_not_awaited(std::string_view name) const {
  for (const Damage& damage : list_damage(state_)) {
    if (std::ranges::count(damage.data->awaited_servers(), name) > 0) {
      return make_error(ErrorCode::kConflict,
                        "server '{}' may hold the only intact copy of sectors of disk '{}'; start "
                        "it and wait for their repair, or abandon it with accept_data_loss",
                        name, damage.disk_name);
    }
  }
  const pb::ClusterMap& map = state_.pool.get_map();
  for (const auto& [other_name, server] : index_servers(map)) {
    const pb::ServerEntry& entry = map.servers(static_cast<int>(server));
    if (other_name != name && entry.is_up() && entry.store_id() != 0 &&
        find_report(state_.pool, server) == nullptr) {
      return make_error(ErrorCode::kConflict,
                        "server '{}' has not reported to this manager whether a repair waits for "
                        "server '{}'; retry, or abandon that server with accept_data_loss",
                        other_name, name);
    }
  }
  return {};
}

void DamageMonitor::add_events() {
  timer_.start_after(kCheckInterval);
  const auto earlier_damage = std::exchange(reported_damage_, {});
  for (const Damage& damage : list_damage(state_)) {
    const std::tuple key(damage.server, damage.data->disk(),
                         !damage.data->awaited_servers().empty());
    reported_damage_.insert(key);
    if (!earlier_damage.contains(key)) {
      state_.events.add_unreadable_data_event(damage.server_name, describe_damage(damage),
                                              damage.disk_name);
    }
  }
}

}  // namespace flowdisk
