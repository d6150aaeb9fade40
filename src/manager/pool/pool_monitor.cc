#include "manager/pool/pool_monitor.h"

#include <algorithm>
#include <cmath>

#include "placement/leave.h"
#include "protocol/metadata_keys.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 250ms;
/// Far above any device. Keeps the sums of a faulty report finite.
constexpr double kMaxCapacityUnits = 1e9;

double sanitize_capacity(double units) {
  return units > 0 ? std::min(units, kMaxCapacityUnits) : 0;
}

bool is_backfilling(const pb::Member& member) { return member.state() == pb::Member::BACKFILLING; }

/// Returns true if the server has data left to copy, and lacks the space or makes no progress.
bool is_copy_blocked(const ServerActivity& server, Time now) {
  // The smoothed rate would only decay, and give ever longer times.
  constexpr Duration kMaxCopyPause = 5s;
  return lacks_rebuild_space(*server.report) ||
         (server.report->backfill_remaining_bytes() > 0 &&
          server.backfill_rate.get_last_increase_time() < now - kMaxCopyPause);
}

}  // namespace

PoolMonitor::PoolMonitor(EventLoop& loop, MetadataStore& metadata, Leadership& leadership,
                         EventLog& events, pb::ClusterMap map)
    : loop_(loop),
      metadata_(metadata),
      leadership_(leadership),
      events_(events),
      map_(std::move(map)),
      servers_(map_.servers_size()) {
  poll_timer_.start_after(kPollInterval);
}

void PoolMonitor::handle_report(const std::string& server_name, const pb::ServerReport& report) {
  const std::optional<ServerId> server = find_server(map_, server_name);
  if (!server) {
    return;
  }
  ServerActivity& activity = servers_[*server];
  pb::ServerReport& stored = activity.report.emplace(report);
  stored.set_capacity_units(sanitize_capacity(report.capacity_units()));
  stored.set_read_capacity_units(sanitize_capacity(report.read_capacity_units()));
  stored.set_write_capacity_units(sanitize_capacity(report.write_capacity_units()));
  // A server of version 0.1.0 reports only `capacity_units`.
  stored.set_device_capacity_units(
      std::max(stored.capacity_units(), sanitize_capacity(report.device_capacity_units())));
  activity.report_time = loop_.now();
  activity.client_rate.add_sample(loop_.now(), report.client_units());
  activity.background_rate.add_sample(loop_.now(), report.background_units());
  activity.backfill_rate.add_sample(loop_.now(), report.backfill_copied_bytes());
}

void PoolMonitor::handle_report(const std::string& coordinator_name,
                                const pb::CoordinatorReport& report) {
  CoordinatorActivity& activity = coordinators_[coordinator_name];
  activity.report = report;
  activity.report.set_capacity_units(sanitize_capacity(report.capacity_units()));
  activity.forwarded_rate.add_sample(loop_.now(), report.forwarded_units());
}

void PoolMonitor::read_map(Callback<void(Result<int64_t>)> on_done) {
  metadata_.read(
      {.start_key = std::string(kMapKey)},
      lifetime_.guard([this, on_done = std::move(on_done)](
                          const Result<std::vector<MetadataEntry>>& entries) mutable {
        if (!entries || entries->empty()) {
          on_done(make_error(ErrorCode::kConnectionRefused, "cannot read the cluster map: {}",
                             entries ? "the key is missing" : entries.error().message));
          return;
        }
        if (entries->front().revision > map_revision_) {
          Result<pb::ClusterMap> map = parse_cluster_map(entries->front().value);
          if (!map) {
            on_done(std::unexpected(map.error()));
            return;
          }
          map_revision_ = entries->front().revision;
          adopt_map(std::move(*map));
        }
        on_done(map_revision_);
      }));
}

void PoolMonitor::adopt_map(pb::ClusterMap map) {
  for (int server = 0; server < std::min(map.servers_size(), map_.servers_size()); ++server) {
    const pb::ServerEntry& before = map_.servers(server);
    const pb::ServerEntry& after = map.servers(server);
    if (before.is_up() && !after.is_up()) {
      events_.add_event(pb::EventRecord::SERVER_DOWN, after.name(),
                        fmt::format("{} is down: {}", after.name(), after.down_reason()));
    } else if (after.is_up() && (!before.is_up() || before.incarnation() != after.incarnation())) {
      events_.add_event(pb::EventRecord::SERVER_UP, after.name(),
                        fmt::format("{} has joined", after.name()));
    }
  }
  map_ = std::move(map);
  servers_.resize(map_.servers_size());
}

void PoolMonitor::poll_map() {
  read_map([this](const Result<int64_t>&) {
    poll_timer_.start_after(kPollInterval);
    if (measure_rebuild({}).remaining_group_count == 0) {
      rebuild_peaks_.clear();
      return;
    }
    for (size_t index = 0; index <= servers_.size(); ++index) {
      const auto server = index < servers_.size() ? std::optional<ServerId>(index) : std::nullopt;
      const RebuildProgress current = measure_rebuild(server);
      RebuildProgress& peak = rebuild_peaks_[server];
      peak.remaining_bytes = std::max(peak.remaining_bytes, current.remaining_bytes);
      peak.remaining_group_count =
          std::max(peak.remaining_group_count, current.remaining_group_count);
    }
  });
}

void PoolMonitor::change_map(MapTransition transition, Callback<void(Result<>)> on_done) {
  read_map([this, transition = std::move(transition),
            on_done = std::move(on_done)](const Result<int64_t>& revision) mutable {
    Result<pb::ClusterMap> map = revision ? transition(map_) : std::unexpected(revision.error());
    if (const Result<> valid = map ? validate_cluster_map(*map) : std::unexpected(map.error());
        !valid) {
      on_done(valid);
      return;
    }
    const std::string key(kMapKey);
    MetadataTransaction transaction{.conditions = {{key, *revision}},
                                    .mutations = {{key, map->SerializeAsString()}}};
    leadership_.commit(std::move(transaction),
                       [this, map = std::move(*map), transition = std::move(transition),
                        on_done = std::move(on_done)](const Result<int64_t>& committed) mutable {
                         if (!committed) {
                           change_map(std::move(transition), std::move(on_done));
                           return;
                         }
                         if (*committed > map_revision_) {
                           map_revision_ = *committed;
                           adopt_map(std::move(map));
                         }
                         on_done({});
                       });
  });
}

double PoolMonitor::get_capacity(ServerId server) const {
  const auto& report = servers_[server].report;
  return report && map_.servers(static_cast<int>(server)).is_up() ? report->capacity_units() : 0;
}

bool PoolMonitor::is_measured() const {
  for (int server = 0; server < map_.servers_size(); ++server) {
    if (map_.servers(server).is_up() && get_capacity(server) == 0) {
      return false;
    }
  }
  return true;
}

RebuildProgress PoolMonitor::measure_rebuild(std::optional<ServerId> server) const {
  const bool is_draining =
      server && map_.servers(static_cast<int>(*server)).mode() == pb::ServerEntry::DRAINING;
  // By target server: all the groups that it copies, and those among them that are selected.
  std::vector<uint32_t> copied_counts(servers_.size());
  std::vector<uint32_t> selected_counts(servers_.size());
  RebuildProgress progress;
  bool is_blocked = false;
  for (const pb::Group& group : map_.groups()) {
    const bool is_drained = is_draining && find_member(group, *server) != nullptr;
    bool is_selected = is_drained;
    for (const pb::Member& member : group.members()) {
      if (is_backfilling(member) && !is_copy_deferred(group, member)) {
        ++copied_counts[member.server()];
        if (!server || is_drained || member.server() == *server) {
          ++selected_counts[member.server()];
          is_selected = true;
        }
      }
    }
    progress.remaining_group_count += is_selected ? 1 : 0;
    is_blocked |= is_selected && count_live_copies(map_, group) == 0;
  }
  for (size_t target = 0; target < servers_.size(); ++target) {
    if (selected_counts[target] > 0 && servers_[target].report) {
      const double fraction = static_cast<double>(selected_counts[target]) / copied_counts[target];
      progress.remaining_bytes +=
          static_cast<uint64_t>(fraction * servers_[target].report->backfill_remaining_bytes());
      progress.bytes_per_second += fraction * servers_[target].backfill_rate.get_rate();
      is_blocked |= is_copy_blocked(servers_[target], loop_.now());
    }
  }
  // The targets share their sources, so the slowest one speeds up as the others finish.
  if (!is_blocked && progress.remaining_bytes > 0 && progress.bytes_per_second >= 1) {
    progress.seconds_left = progress.remaining_bytes / progress.bytes_per_second;
  }
  return progress;
}

std::optional<RebuildProgress> PoolMonitor::get_rebuild(std::optional<ServerId> server) const {
  RebuildProgress progress = measure_rebuild(server);
  if (progress.remaining_group_count == 0) {
    return std::nullopt;
  }
  if (const RebuildProgress* peak = find_value(rebuild_peaks_, server)) {
    const double remaining_fraction =
        progress.remaining_bytes > 0
            ? static_cast<double>(progress.remaining_bytes) / peak->remaining_bytes
            : static_cast<double>(progress.remaining_group_count) / peak->remaining_group_count;
    progress.fraction = 1 - std::min(remaining_fraction, 1.0);
  }
  return progress;
}

}  // namespace flowdisk
