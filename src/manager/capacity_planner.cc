#include "manager/capacity_planner.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "manager/catalog_keys.h"
#include "qos/saturation.h"

namespace flowdisk {
namespace {

constexpr Duration kSampleInterval = 1s;
/// Applies to a device with slow writes until a reserved flow has been active.
constexpr double kInitialReadFraction = 0.5;
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

StableEstimate load_estimate(double value,
                             size_t settling_count = StableEstimate::kFirstSampleCount) {
  return StableEstimate(value > 0 ? std::optional(value) : std::nullopt, settling_count);
}

/// Returns the median of the rates of saturated seconds, if those are the majority.
std::optional<double> find_saturated_rate(const std::deque<double>& samples) {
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

/// Jitter looks like a short queue, so the less else points to a bottleneck, the longer it must be.
bool is_server_saturated(const ServerActivity& activity, bool is_surplus_waiting) {
  constexpr double kIdleDeviceFraction = 0.85;
  const pb::ServerReport& report = *activity.report;
  const bool has_idle_device =
      activity.client_rate.get_rate() < kIdleDeviceFraction * report.device_capacity_units();
  const double factor = report.is_limiting() ? 1 : (is_surplus_waiting ? 4 : 16);
  return has_idle_device && report.queued_units() >= factor * kSaturatedQueueLength;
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
                                 const FlowTable& flows, pb::CapacityRecord record)
    : leadership_(leadership),
      pool_(pool),
      flows_(flows),
      stored_value_(record.SerializeAsString()),
      timer_(loop, [this] { take_samples(); }) {
  if (const double cost = leadership.get_leader().reserved_unit_cost();
      stored_value_.empty() && cost >= 1) {
    record.set_unit_cost(cost);
    record.set_read_fraction(2 / cost - 1);
  }
  if (record.unit_cost() > 0) {
    inverse_unit_cost_ = StableEstimate(1 / record.unit_cost());
    read_fraction_ = StableEstimate(record.read_fraction());
  }
  for (const pb::CapacityRecord::Server& server : record.servers()) {
    servers_.push_back({server.store_id(), load_estimate(server.read_capacity()),
                        load_estimate(server.write_capacity()),
                        load_estimate(server.limit(), kLimitSettlingCount),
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
      planned_limits[id] = server.limit.get_value().value_or(kUnlimited);
      current_limits[id] = find_saturated_rate(server.saturated_rates).value_or(planned_limits[id]);
    }
  }
  const double default_planned_limit = find_default_limit(planned_limits);
  const double default_current_limit = find_default_limit(current_limits);
  const double read_fraction =
      read_fraction_.get_provisional_value().value_or(kInitialReadFraction);

  std::vector<ServerCapacity> capacities(server_count);
  for (ServerId id = 0; id < server_count; ++id) {
    if (pool_.get_capacity(id) == 0) {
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
    capacities[id] = {.current = std::min(activity.report->device_capacity_units(), current_limit),
                      .planned = std::min(device_capacity, planned_limit)};
    if (planned_limit < device_capacity) {
      const auto source = std::ranges::find(planned_limits, planned_limit) - planned_limits.begin();
      capacities[id].bottleneck = get_server(source).limiting_resource;
    }
  }
  return capacities;
}

void CapacityPlanner::reset_estimates(Callback<void(Result<>)> on_done) {
  servers_.clear();
  inverse_unit_cost_ = read_fraction_ = {};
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
  for (ServerId id = 0; id < servers_.size(); ++id) {
    if (const uint64_t store_id = map.servers(id).store_id(); servers_[id].store_id != store_id) {
      servers_[id] = {store_id};
    }
    if (pool_.get_capacity(id) > 0) {
      sample_server(pool_.get_server(id), is_surplus_waiting, servers_[id]);
    }
  }
  if (const std::optional<FlowMix> mix = flows_.measure_reserved_mix()) {
    inverse_unit_cost_.add_sample(1 / mix->unit_cost);
    // Each write goes to two servers.
    read_fraction_.add_sample((1 - mix->write_share) / (1 + mix->write_share));
  }
  store_record();
}

void CapacityPlanner::sample_server(const ServerActivity& activity, bool is_surplus_waiting,
                                    Server& server) {
  const pb::ServerReport& report = *activity.report;
  const auto [read_capacity, write_capacity] = get_device_capacities(report);
  server.read_capacity.add_sample(read_capacity);
  server.write_capacity.add_sample(write_capacity);

  const double saturated_rate =
      is_server_saturated(activity, is_surplus_waiting) ? activity.client_rate.get_rate() : 0;
  server.saturated_rates.push_back(saturated_rate);
  if (server.saturated_rates.size() > StableEstimate::kFirstSampleCount) {
    server.saturated_rates.pop_front();
  }
  const std::optional<double> limit = server.limit.get_value();
  if (saturated_rate > 0) {
    server.limit.add_sample(saturated_rate);
  } else if (const double rate = activity.client_rate.get_rate(); limit && rate > *limit) {
    server.limit.add_sample(rate);
  } else {
    server.limit.skip_sample();
  }
  if (saturated_rate > 0 && server.limit.get_value() != limit) {
    server.limiting_resource = report.queue_resource();
  }
}

pb::CapacityRecord CapacityPlanner::create_record() const {
  pb::CapacityRecord record;
  record.set_format_version(kCatalogFormatVersion);
  if (const std::optional<double> read_fraction = read_fraction_.get_provisional_value()) {
    record.set_unit_cost(get_unit_cost());
    record.set_read_fraction(*read_fraction);
  }
  for (const Server& server : servers_) {
    pb::CapacityRecord::Server& entry = *record.add_servers();
    entry.set_store_id(server.store_id);
    entry.set_read_capacity(server.read_capacity.get_provisional_value().value_or(0));
    entry.set_write_capacity(server.write_capacity.get_provisional_value().value_or(0));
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
