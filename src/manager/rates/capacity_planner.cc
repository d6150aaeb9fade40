#include "manager/rates/capacity_planner.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "manager/catalog/catalog_keys.h"
#include "placement/leave.h"
#include "qos/server_limit.h"

namespace flowdisk {
namespace {

constexpr Duration kSampleInterval = 1s;
/// From this part of its capacity, the device is what holds the surplus back.
constexpr double kSaturatedDeviceFraction = 0.85;
/// A new device below this part of the median device may have been measured during contention.
constexpr double kSuspectCapacityFraction = 0.5;
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

StableEstimate load_estimate(double value, size_t first_count = StableEstimate::kFirstSampleCount) {
  return StableEstimate(value > 0 ? std::optional(value) : std::nullopt, first_count);
}

/// Returns the median of the positive `samples`, if those are the majority.
std::optional<double> find_recent_limit(const std::deque<double>& samples) {
  std::vector<double> rates;
  std::ranges::copy_if(samples, std::back_inserter(rates), [](double rate) { return rate > 0; });
  return 2 * rates.size() > StableEstimate::kFirstSampleCount ? compute_median(std::move(rates))
                                                              : std::optional<double>();
}

/// Striping loads the servers alike. Once half of them have a limit, the others cannot be driven
/// to theirs, and count with the highest known one.
double find_default_limit(const std::vector<double>& limits) {
  std::vector<double> known;
  std::ranges::copy_if(limits, std::back_inserter(known),
                       [](double limit) { return limit > 0 && limit < kUnlimited; });
  const auto unknown_count = std::ranges::count(limits, kUnlimited);
  return !known.empty() && std::ssize(known) >= unknown_count ? std::ranges::max(known)
                                                              : kUnlimited;
}

/// Adds the mix that release 0.1.0 stored in the leader's record.
pb::CapacityRecord add_previous_mix(pb::CapacityRecord record, const Leadership& leadership) {
  if (const double cost = leadership.get_leader().reserved_unit_cost();
      record.ByteSizeLong() == 0 && cost >= 1) {
    record.set_unit_cost(cost);
    record.set_read_fraction(2 / cost - 1);
  }
  return record;
}

/// Returns the device's units per second if all were reads, and if all were writes.
std::pair<double, double> get_device_capacities(const pb::ServerReport& report) {
  const double read_capacity =
      report.read_capacity_units() > 0 ? report.read_capacity_units() : report.capacity_units();
  return {read_capacity, report.write_capacity_units() > 0
                             ? std::min(report.write_capacity_units(), read_capacity)
                             : read_capacity};
}

}  // namespace

CapacityPlanner::CapacityPlanner(EventLoop& loop, Leadership& leadership, const PoolMonitor& pool,
                                 const Catalog& catalog, const FlowTable& flows,
                                 const pb::CapacityRecord& record)
    : leadership_(leadership),
      pool_(pool),
      catalog_(catalog),
      flows_(flows),
      mix_(add_previous_mix(record, leadership), catalog.get_total_reservation()),
      stored_value_(record.SerializeAsString()),
      timer_(loop, [this] { take_samples(); }) {
  for (const pb::CapacityRecord::Server& server : record.servers()) {
    servers_.push_back({server.store_id(), load_estimate(server.read_capacity()),
                        load_estimate(server.write_capacity()),
                        load_estimate(server.limit(), StableEstimate::kFallSampleCount),
                        server.limiting_resource()});
  }
  timer_.start_after(kSampleInterval);
}

std::vector<ServerCapacity> CapacityPlanner::list_capacities() const {
  const size_t server_count = pool_.get_map().servers_size();
  const Server unsampled;
  const auto get_server = [&](size_t id) -> const Server& {
    return id < servers_.size() ? servers_[id] : unsampled;
  };
  std::vector<double> planned_limits(server_count);
  std::vector<double> current_limits(server_count);
  for (ServerId id = 0; id < server_count; ++id) {
    if (pool_.get_capacity(id) > 0) {
      const Server& server = get_server(id);
      planned_limits[id] = server.limit.get_provisional_value(StableEstimate::kFirstSampleCount)
                               .value_or(kUnlimited);
      current_limits[id] = find_recent_limit(server.recent_limits).value_or(planned_limits[id]);
    }
  }
  const double default_planned_limit = find_default_limit(planned_limits);
  const double default_current_limit = find_default_limit(current_limits);
  const double read_fraction = mix_.get_read_fraction();

  std::vector<ServerCapacity> capacities(server_count);
  for (ServerId id = 0; id < server_count; ++id) {
    // A slow server on leave keeps only a part of its groups, and the few that cannot spare it.
    const pb::ServerEntry& entry = pool_.get_map().servers(static_cast<int>(id));
    const double share = is_on_leave(entry) ? 1.0 * count_served_quarters(entry) / kAllQuarters : 1;
    if (pool_.get_capacity(id) == 0 || share == 0) {
      continue;
    }
    const Server& server = get_server(id);
    const ServerActivity& activity = pool_.get_server(id);
    const auto [read_capacity, write_capacity] = get_device_capacities(*activity.report);
    const double device_capacity =
        1 / std::lerp(1 / server.write_capacity.get_provisional_value().value_or(write_capacity),
                      1 / server.read_capacity.get_provisional_value().value_or(read_capacity),
                      read_fraction);
    const double planned_limit = std::min(planned_limits[id], default_planned_limit);
    const double current_limit = std::max(std::min(current_limits[id], default_current_limit),
                                          activity.client_rate.get_rate());
    const double planned = share * std::min(device_capacity, planned_limit);
    const double current = std::min(activity.report->device_capacity_units(), current_limit);
    capacities[id] = {.current = share < 1 ? std::min(current, planned) : current,
                      .planned = planned};
    if (planned_limit < device_capacity) {
      const auto source = std::ranges::find(planned_limits, planned_limit) - planned_limits.begin();
      capacities[id].bottleneck = get_server(source).limiting_resource;
    }
  }
  return capacities;
}

void CapacityPlanner::reset_estimates(Callback<void(Result<>)> on_done) {
  servers_.clear();
  reset_waiters_.push_back(std::move(on_done));
  store_record();
}

void CapacityPlanner::take_samples() {
  timer_.start_after(kSampleInterval);
  const pb::ClusterMap& map = pool_.get_map();
  servers_.resize(map.servers_size());
  const bool is_surplus_waiting = std::ranges::any_of(flows_.get_flows(), [](const auto& entry) {
    const FlowActivity& flow = entry.second;
    return flow.is_active() && flow.throttle == pb::FlowReport::THROTTLE_FAIR_SHARE &&
           flow.host->forwarder_names.empty();
  });
  double device_units = 0;
  std::vector<ServerId> measured_ids;
  for (ServerId id = 0; id < servers_.size(); ++id) {
    if (const uint64_t store_id = map.servers(id).store_id(); servers_[id].store_id != store_id) {
      servers_[id] = {store_id};
    }
    if (pool_.get_capacity(id) > 0) {
      measured_ids.push_back(id);
      sample_limit(pool_.get_server(id), is_surplus_waiting, servers_[id]);
      device_units += pool_.get_server(id).report->device_capacity_units();
    }
  }
  sample_devices(measured_ids);
  mix_.add_sample(flows_.measure_reserved_mix(), catalog_.get_total_reservation(), device_units);
  store_record();
}

void CapacityPlanner::sample_devices(const std::vector<ServerId>& ids) {
  std::vector<double> read_capacities;
  std::vector<double> write_capacities;
  for (const ServerId id : ids) {
    const auto [read_capacity, write_capacity] =
        get_device_capacities(*pool_.get_server(id).report);
    read_capacities.push_back(read_capacity);
    write_capacities.push_back(write_capacity);
  }
  const auto add_samples = [&](StableEstimate Server::* estimate,
                               const std::vector<double>& samples) {
    const double threshold = kSuspectCapacityFraction * compute_median(samples);
    for (size_t index = 0; index < ids.size(); ++index) {
      (servers_[ids[index]].*estimate).add_sample(samples[index], samples[index] < threshold);
    }
  };
  if (!ids.empty()) {
    add_samples(&Server::read_capacity, read_capacities);
    add_samples(&Server::write_capacity, write_capacities);
  }
}

void CapacityPlanner::sample_limit(const ServerActivity& activity, bool is_surplus_waiting,
                                   Server& server) {
  const pb::ServerReport& report = *activity.report;
  const LoadSample sample{
      .throughput = activity.client_rate.get_rate() + activity.background_rate.get_rate(),
      .busy_fraction = std::clamp(report.busy_fraction(), 0.0, 1.0),
      .queued_units = report.queued_units(),
      .queue_resource = report.queue_resource(),
      .is_throttled = report.is_limiting() || is_surplus_waiting};
  // A server of an earlier release counts jitter as a queue, and its device is the only evidence.
  const bool can_show_limit =
      report.has_busy_fraction() &&
      sample.throughput < kSaturatedDeviceFraction * report.device_capacity_units();
  const std::optional<ServerLimit> limit = can_show_limit ? measure_limit(sample) : std::nullopt;
  server.recent_limits.push_back(limit ? limit->units : 0);
  if (server.recent_limits.size() > StableEstimate::kFirstSampleCount) {
    server.recent_limits.pop_front();
  }
  const std::optional<double> stored_limit = server.limit.get_value();
  if (limit) {
    server.limit.add_sample(limit->units);
    if (!stored_limit || server.limit.get_value() != stored_limit) {
      server.limiting_resource = limit->resource;
    }
  } else if (const double units = compute_proved_units(sample, server.limiting_resource);
             stored_limit && units > *stored_limit) {
    server.limit.add_sample(units);
  } else {
    server.limit.skip_sample();
  }
}

pb::CapacityRecord CapacityPlanner::create_record() const {
  pb::CapacityRecord record;
  record.set_format_version(kCatalogFormatVersion);
  mix_.store_estimates(record);
  for (const Server& server : servers_) {
    pb::CapacityRecord::Server& entry = *record.add_servers();
    entry.set_store_id(server.store_id);
    entry.set_read_capacity(server.read_capacity.get_value().value_or(0));
    entry.set_write_capacity(server.write_capacity.get_value().value_or(0));
    entry.set_limit(server.limit.get_value().value_or(0));
    entry.set_limiting_resource(server.limiting_resource);
  }
  return record;
}

void CapacityPlanner::store_record() {
  std::string value = create_record().SerializeAsString();
  if (is_committing_ || (value == stored_value_ && reset_waiters_.empty())) {
    return;
  }
  is_committing_ = true;
  stored_value_ = value;
  leadership_.commit(
      {.mutations = {{std::string(kCapacityKey), std::move(value)}}},
      [this, waiters = std::exchange(reset_waiters_, {})](const Result<int64_t>&) mutable {
        is_committing_ = false;
        store_record();
        for (Callback<void(Result<>)>& on_done : waiters) {
          on_done({});
        }
      });
}

}  // namespace flowdisk
