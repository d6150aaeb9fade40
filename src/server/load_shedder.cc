#include "server/load_shedder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

/// Rates are measured over this time, and the map changes at most once in it.
constexpr Duration kMeasurementWindow = 1s;
constexpr int kWindowSampleCount = kMeasurementWindow / kPeerHeartbeatInterval;
/// A peer's report waits for its next sample, and then for a heartbeat.
constexpr int kReportDelaySampleCount = 2;
/// One window of the reservations.
constexpr int kDemandSampleCount = 5s / kPeerHeartbeatInterval;
/// Doubles with each restoration that made the server late again.
constexpr Duration kMinRestorationDelay = 30s;
constexpr Duration kMaxRestorationDelay = 32min;

}  // namespace

LoadShedder::LoadShedder(const ServerContext& context, PeerMonitor& monitor)
    : context_(context),
      monitor_(monitor),
      sample_{.write_units = std::vector<uint32_t>(context.maps.get_map().groups_size())},
      restoration_delay_(kMinRestorationDelay) {
  timer_.start_after(kPeerHeartbeatInterval);
}

void LoadShedder::finish_sample() {
  const Time now = context_.loop.now();
  timer_.start_after(kPeerHeartbeatInterval);
  const DeviceStatistics device = context_.device.get_statistics();
  const uint64_t units = device.client_units + device.background_units;
  sample_.delivered_units = units - std::exchange(delivered_units_, units);
  sample_.seconds = to_seconds(now - std::exchange(sample_start_, now));
  samples_.push_back(
      std::exchange(sample_, {.write_units = std::vector<uint32_t>(sample_.write_units.size())}));
  if (std::ssize(samples_) > kWindowSampleCount) {
    samples_.pop_front();
  }

  const bool is_late =
      is_too_slow({.deadline_lag = device.deadline_lag,
                   .oldest_job_age = device.oldest_job_age,
                   .is_network_late = device.overloaded_network_units.has_value()});
  late_sample_count_ = is_late ? late_sample_count_ + 1 : 0;
  punctual_sample_count_ = is_late ? 0 : punctual_sample_count_ + 1;
  kept_fraction_ = is_late ? kept_fraction_ : kKeptLoadFraction;
  measure_load(device);
  report_load();
  if (!context_.maps.is_up()) {
    // Heartbeats time out in the queue of a slow network, and all groups would return at once.
    if (std::exchange(network_late_sample_count_, 0) >= kReportDelaySampleCount) {
      delay_restoration();
      propose_map([this] {
        return shed_groups_of_down_server(context_.maps.get_map(), context_.maps.get_own_id());
      });
    }
    return;
  }
  network_late_sample_count_ = device.overloaded_network_units ? network_late_sample_count_ + 1 : 0;
  if (proposal_count_ > 0 || load_.capacity == 0) {
    return;
  }
  if (late_sample_count_ >= kWindowSampleCount + kReportDelaySampleCount) {
    propose_shedding(device);
  } else if (punctual_sample_count_ >= kWindowSampleCount && now >= restoration_time_) {
    propose_restoration();
  }
}

void LoadShedder::measure_load(const DeviceStatistics& device) {
  double seconds = 0;
  double read_units = 0;
  double peak_rate = 0;
  for (const Sample& sample : samples_) {
    seconds += sample.seconds;
    read_units += sample.read_units;
    peak_rate = std::max(peak_rate, std::max<uint64_t>(1, sample.delivered_units) / sample.seconds);
  }
  due_read_rate_ = read_units / seconds;
  load_ = {.capacity = std::min(device.write_capacity_units, device.capacity_units),
           .is_late = late_sample_count_ > 0};
  // Probes miss a cap on sustained writes, a slow network and a slow CPU.
  if (late_sample_count_ >= kWindowSampleCount) {
    load_.capacity = std::min(load_.capacity, peak_rate);
  }
  group_rates_.clear();
  for (GroupId group = 0; group < sample_.write_units.size(); ++group) {
    if (context_.maps.find_own_member(group) != nullptr) {
      // With one extra unit, groups count equally when too few requests have completed.
      double units = 1;
      for (const Sample& sample : samples_) {
        units += sample.write_units[group];
      }
      group_rates_.emplace_hint(group_rates_.end(), group, units / seconds);
      load_.rate += units / seconds;
    }
  }
  recent_write_rates_.push_back(load_.rate);
  if (std::ssize(recent_write_rates_) > kDemandSampleCount) {
    recent_write_rates_.pop_front();
  }
}

void LoadShedder::report_load() {
  pb::ReservedLoad report;
  report.set_write_rate(load_.rate);
  report.set_capacity(load_.capacity);
  report.set_is_late(load_.is_late);
  for (const auto& [group, rate] : group_rates_) {
    if (!context_.maps.get_map().groups(group).shed_homes().empty()) {
      pb::GroupRate& entry = *report.add_shed_groups();
      entry.set_group(group);
      entry.set_write_rate(rate);
    }
  }
  *monitor_.get_own_report().mutable_reserved_load() = std::move(report);
}

std::vector<ServerWriteLoad> LoadShedder::list_loads(bool needs_proved_capacity) const {
  std::vector<ServerWriteLoad> loads(context_.maps.get_map().servers_size());
  for (ServerId server = 0; server < loads.size(); ++server) {
    if (monitor_.is_responsive(server) && context_.maps.get_map().servers(server).is_up()) {
      const pb::PeerHeartbeatReply& reply = monitor_.get_peer(server).reply;
      const pb::ReservedLoad& load = reply.reserved_load();
      loads[server] = {load.write_rate(),
                       needs_proved_capacity
                           ? std::min(load.capacity(), reply.proved_capacity_units())
                           : load.capacity(),
                       load.is_late()};
    }
  }
  loads[context_.maps.get_own_id()] = load_;
  return loads;
}

GroupRates LoadShedder::list_shed_rates() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  GroupRates rates;
  for (GroupId group = 0; group < sample_.write_units.size(); ++group) {
    if (!has_shed_group(map.groups(group), context_.maps.get_own_id())) {
      continue;
    }
    double& rate = rates[group];
    for (const pb::Member& member : map.groups(group).members()) {
      for (const auto& entry :
           monitor_.get_peer(member.server()).reply.reserved_load().shed_groups()) {
        rate = entry.group() == group ? std::max(rate, entry.write_rate()) : rate;
      }
    }
  }
  return rates;
}

void LoadShedder::propose_shedding(const DeviceStatistics& device) {
  // Due reads can leave by themselves, so the writes may take their part of the capacity.
  const double read_cost = device.write_capacity_units / device.read_capacity_units;
  const double delivered_rate = std::min(load_.capacity, load_.rate + read_cost * due_read_rate_);
  // A late server slows every disk, so an earlier rate is closer to the demand.
  const double kept_rate =
      kept_fraction_ * delivered_rate * load_.rate / std::ranges::max(recent_write_rates_);
  // The peers' devices say nothing about their networks and CPUs.
  auto transition = [this, kept_rate, rates = group_rates_,
                     loads = list_loads(device.overloaded_network_units.has_value())] {
    return shed_groups(context_.maps.get_map(), context_.maps.get_own_id(), loads, rates,
                       kept_rate);
  };
  if (!transition()) {
    return;
  }
  spdlog::warn("shedding groups: reserved writes take {:.0f} of {:.0f} units/s; keeping {:.0f}",
               load_.rate, load_.capacity, kept_rate);
  // The demand is unknown while the server is late, so this is an exponential search.
  kept_fraction_ *= kept_fraction_;
  recent_write_rates_.clear();
  late_sample_count_ = kReportDelaySampleCount;
  delay_restoration();
  propose_map(std::move(transition));
}

void LoadShedder::delay_restoration() {
  late_capacity_ = load_.capacity;
  const Time now = context_.loop.now();
  if (const Time time = std::exchange(last_restoration_time_, Time::min()); time != Time::min()) {
    restoration_delay_ = now - time < kMaxRestorationDelay
                             ? std::min(2 * restoration_delay_, kMaxRestorationDelay)
                             : kMinRestorationDelay;
  }
  restoration_time_ = now + restoration_delay_;
}

void LoadShedder::propose_restoration() {
  const Time now = context_.loop.now();
  const ServerId own_id = context_.maps.get_own_id();
  restoration_time_ = now + kMeasurementWindow;
  GroupRates shed_rates = list_shed_rates();
  if (shed_rates.empty()) {
    return;
  }
  if (!has_recovered(own_id, list_loads(false), shed_rates, late_capacity_)) {
    if (std::ranges::all_of(samples_,
                            [](const Sample& entry) { return entry.delivered_units == 0; })) {
      // An idle device is not probed otherwise.
      context_.device.measure_capacity([] {});
      restoration_time_ = now + kMinRestorationDelay;
    }
    return;
  }
  last_restoration_time_ = now;
  // If the capacity is wrong, the overload stays within the margin of the reservations.
  const double max_rate = (kReservationMargin - 1) * load_.rate;
  propose_map([this, own_id, max_rate, rates = std::move(shed_rates)] {
    return restore_groups(context_.maps.get_map(), own_id, rates, max_rate);
  });
}

void LoadShedder::propose_map(MapKeeper::Transition transition) {
  ++proposal_count_;
  context_.maps.propose(std::move(transition), [this] { --proposal_count_; });
}

}  // namespace flowdisk
