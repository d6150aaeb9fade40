#include "server/load_shedder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "qos/rate_budget.h"
#include "qos/reservation_clock.h"

namespace flowdisk {
namespace {

constexpr int kWindowSampleCount = WriteLoadMeter::kWindowSampleCount;
/// A peer's report waits for its next sample, and then for a heartbeat.
constexpr int kReportDelaySampleCount = 2;
/// Writes above this fraction of what a late server delivers are the cause of its lateness.
constexpr double kMaxWriteFraction = 0.9;
/// Doubles with each restoration that made the server late again.
constexpr Duration kMinRestorationDelay = 30s;
constexpr Duration kMaxRestorationDelay = 32min;

}  // namespace

LoadShedder::LoadShedder(const ServerContext& context, PeerMonitor& monitor)
    : context_(context),
      monitor_(monitor),
      peak_throughput_(kMinRestorationDelay),
      restoration_delay_(kMinRestorationDelay) {
  timer_.start_after(kPeerHeartbeatInterval);
}

void LoadShedder::review_load() {
  const Time now = context_.loop.now();
  timer_.start_after(kPeerHeartbeatInterval);
  const DeviceStatistics device = context_.device.get_statistics();
  measure_load(device);
  report_load(device);
  if (!context_.maps.is_up()) {
    if (join_time_) {
      handle_eviction();
    }
    return;
  }
  join_time_ = join_time_.value_or(now);
  if (proposal_count_ > 0 || load_.capacity == 0) {
    return;
  }
  std::optional<MapKeeper::Transition> shedding = plan_shedding(device);
  overloaded_sample_count_ = shedding ? overloaded_sample_count_ + 1 : 0;
  if (overloaded_sample_count_ > (is_on_trial() ? 0 : kReportDelaySampleCount)) {
    start_shedding(std::move(*shedding));
  } else if (!load_.is_late && now >= review_time_) {
    review_restoration();
  }
}

bool LoadShedder::is_on_trial() const {
  return last_restoration_time_ >= context_.loop.now() - kPolicyWindow;
}

int LoadShedder::get_late_sample_threshold() const {
  return is_on_trial() ? kReportDelaySampleCount : kWindowSampleCount;
}

void LoadShedder::measure_load(const DeviceStatistics& device) {
  measurement_ = meter_.finish_sample(device);
  const bool is_late =
      is_too_slow({.deadline_lag = device.deadline_lag,
                   .oldest_job_age = device.oldest_job_age,
                   .overdue_units = device.overdue_units,
                   .capacity_units = device.capacity_units,
                   .timer_delay = measurement_.timer_delay,
                   .is_network_late = device.overloaded_network_units.has_value()});
  late_sample_count_ = is_late ? late_sample_count_ + 1 : 0;
  punctual_sample_count_ = is_late ? 0 : std::min(punctual_sample_count_ + 1, kWindowSampleCount);
  kept_fraction_ = is_late ? kept_fraction_ : kKeptLoadFraction;
  peak_throughput_.record_value(context_.loop.now(), measurement_.min_throughput);
  load_ = {.rate = measurement_.write_rate,
           .capacity = device.write_capacity_units,
           .is_late = punctual_sample_count_ < kWindowSampleCount};
  if (late_sample_count_ >= get_late_sample_threshold()) {
    // Probes miss a cap on sustained writes, a slow network and a slow CPU.
    load_.capacity = std::min(load_.capacity, measurement_.median_throughput);
  }
  recent_write_rates_.push_back(load_.rate);
  if (std::ssize(recent_write_rates_) > kPolicyWindow / kPeerHeartbeatInterval) {
    recent_write_rates_.pop_front();
  }
}

void LoadShedder::report_load(const DeviceStatistics& device) {
  pb::ReservedLoad report;
  report.set_write_rate(load_.rate);
  report.set_capacity(load_.capacity);
  report.set_limited_capacity(device.capacity_units);
  report.set_proved_capacity(peak_throughput_.get_value(context_.loop.now()));
  report.set_is_late(load_.is_late);
  for (const auto& [group, rate] : measurement_.group_rates) {
    if (!context_.maps.get_map().groups(group).shed_homes().empty()) {
      pb::GroupRate& entry = *report.add_shed_groups();
      entry.set_group(group);
      entry.set_write_rate(rate);
    }
  }
  *monitor_.get_own_report().mutable_reserved_load() = std::move(report);
}

std::vector<ServerWriteLoad> LoadShedder::list_loads(CapacityBound bound) const {
  std::vector<ServerWriteLoad> loads(context_.maps.get_map().servers_size());
  for (ServerId server = 0; server < loads.size(); ++server) {
    const bool is_self = server == context_.maps.get_own_id();
    if (is_self ||
        (monitor_.is_responsive(server) && context_.maps.get_map().servers(server).is_up())) {
      const pb::ReservedLoad& load =
          (is_self ? monitor_.get_own_report() : monitor_.get_peer(server).reply).reserved_load();
      loads[server] = {load.write_rate(), std::min(load.capacity(), (load.*bound)()),
                       load.is_late()};
    }
  }
  return loads;
}

GroupRates LoadShedder::list_shed_rates() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  GroupRates rates;
  for (GroupId group = 0; std::cmp_less(group, map.groups_size()); ++group) {
    if (!has_shed_group(map.groups(group), context_.maps.get_own_id())) {
      continue;
    }
    // The only complete member counts the group's reads too.
    for (const pb::Member& member : map.groups(group).members()) {
      const auto& entries = monitor_.get_peer(member.server()).reply.reserved_load().shed_groups();
      if (const auto entry = std::ranges::find(entries, group, &pb::GroupRate::group);
          entry != entries.end()) {
        double& rate = rates.try_emplace(group, entry->write_rate()).first->second;
        rate = std::min(rate, entry->write_rate());
      }
    }
    rates.try_emplace(group);
  }
  return rates;
}

std::optional<MapKeeper::Transition> LoadShedder::plan_shedding(
    const DeviceStatistics& device) const {
  const bool is_catching_up = measurement_.lag_change < -kMaxLateness;
  if (late_sample_count_ < get_late_sample_threshold() || is_catching_up) {
    return std::nullopt;
  }
  // Due reads can leave by themselves, so the writes may take their part of the capacity.
  const double read_cost = device.write_capacity_units / device.read_capacity_units;
  const double delivered_rate =
      std::min(load_.capacity, load_.rate + read_cost * measurement_.read_rate);
  // A late server slows every disk, so an earlier rate is closer to the demand.
  const double demand = std::ranges::max(recent_write_rates_);
  if (demand < kMaxWriteFraction * delivered_rate) {
    return std::nullopt;
  }
  const double kept_rate = kept_fraction_ * delivered_rate * load_.rate / demand;
  // The peers' devices say nothing about their networks and CPUs.
  auto transition =
      [this, kept_rate, rates = measurement_.group_rates,
       loads = list_loads(device.overloaded_network_units || measurement_.timer_delay > kMaxLateness
                              ? &pb::ReservedLoad::proved_capacity
                              : &pb::ReservedLoad::capacity)] {
        return shed_groups(context_.maps.get_map(), context_.maps.get_own_id(), loads, rates,
                           kept_rate);
      };
  return transition() ? std::optional<MapKeeper::Transition>(std::move(transition)) : std::nullopt;
}

void LoadShedder::start_shedding(MapKeeper::Transition transition) {
  spdlog::warn("shedding groups: reserved writes take {:.0f} of {:.0f} units/s", load_.rate,
               load_.capacity);
  // The demand is unknown while the server is late, so this is an exponential search.
  kept_fraction_ *= kept_fraction_;
  recent_write_rates_.clear();
  late_sample_count_ = 0;
  overloaded_sample_count_ = 0;
  delay_restoration();
  propose_map(std::move(transition));
}

// Under load, a slow CPU or network can delay the heartbeats before it shows any lateness.
void LoadShedder::handle_eviction() {
  const Duration service_time = context_.loop.now() - *std::exchange(join_time_, std::nullopt);
  if (++eviction_count_ > 1 && service_time < kMinRestorationDelay) {
    spdlog::warn("shedding all groups: this server was evicted again soon after it rejoined");
    delay_restoration();
    is_device_slow_ = false;
    propose_map([this] {
      return shed_groups_of_down_server(context_.maps.get_map(), context_.maps.get_own_id());
    });
  }
}

void LoadShedder::delay_restoration() {
  late_capacity_ = load_.capacity;
  is_device_slow_ =
      kKeptLoadFraction * context_.device.get_statistics().write_capacity_units < late_capacity_;
  const Time now = context_.loop.now();
  if (const Time time = std::exchange(last_restoration_time_, Time::min()); time != Time::min()) {
    restoration_delay_ = now - time < kMaxRestorationDelay
                             ? std::min(2 * restoration_delay_, kMaxRestorationDelay)
                             : kMinRestorationDelay;
  }
  trial_time_ = now + restoration_delay_;
  review_time_ = now + kPolicyWindow;
}

void LoadShedder::review_restoration() {
  const Time now = context_.loop.now();
  const ServerId own_id = context_.maps.get_own_id();
  review_time_ = now + kTrendTime;
  GroupRates shed_rates = list_shed_rates();
  if (shed_rates.empty()) {
    return;
  }
  if (!has_recovered(own_id, list_loads(&pb::ReservedLoad::limited_capacity), shed_rates,
                     late_capacity_)) {
    if (measurement_.is_idle) {
      // An idle device is not probed otherwise.
      context_.device.measure_capacity([] {});
      review_time_ = now + kPolicyWindow;
    }
    return;
  }
  // Probes that showed the slowdown also show its end, unless they have been wrong before.
  const bool is_measured = is_device_slow_ && restoration_delay_ == kMinRestorationDelay &&
                           kKeptLoadFraction * load_.capacity > late_capacity_;
  if (!is_measured && now < trial_time_) {
    return;
  }
  last_restoration_time_ = now;
  if (kKeptLoadFraction * load_.rate < late_capacity_) {
    // The load has not proved the recovery yet.
    trial_time_ = now + kPolicyWindow;
  }
  // If a trial fails, the overload stays within the margin of the reservations.
  const double max_rate =
      is_measured ? std::numeric_limits<double>::infinity() : (kReservationMargin - 1) * load_.rate;
  propose_map([this, own_id, max_rate, rates = std::move(shed_rates)] {
    return restore_groups(context_.maps.get_map(), own_id, rates, max_rate);
  });
}

void LoadShedder::propose_map(MapKeeper::Transition transition) {
  ++proposal_count_;
  context_.maps.propose(std::move(transition), [this] { --proposal_count_; });
}

}  // namespace flowdisk
