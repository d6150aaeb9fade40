#include "server/membership/join_policy.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/merge.h"
#include "placement/voluntary_eviction.h"
#include "server/membership/admission.h"
#include "server/repair/stored_log_cache.h"
#include "server/storage_server.h"

namespace flowdisk {
namespace {

/// Doubles with each eviction.
constexpr Duration kRejoinDelay = 2s;
/// How long a returning server waits for the hosts of its peers, whose writes would stall until
/// they have connected. A host repeats a hanging connection attempt after about 4 s.
constexpr Duration kHostTimeout = 8s;
constexpr uint32_t kMaxRejoinDoublings = 6;
/// An evicted server forgets its dropped requests if a group still needs it after this long.
constexpr Duration kMergeStartTimeout = 3s;
/// How long a restarted server waits for the peers that could reveal a rollback of its store.
constexpr Duration kWitnessTimeout = 200ms;
/// A failing device must not remain a second copy. Its leave only lets it out beside other
/// machines.
constexpr Duration kCollapsedDeviceLeaveTime = 100ms;
constexpr Duration kRefusalLogInterval = 2s;

Duration compute_rejoin_delay(const pb::ServerEntry& entry) {
  return kRejoinDelay *
         (1 << (std::clamp(entry.eviction_count(), 1U, kMaxRejoinDoublings + 1) - 1));
}

Duration compute_trial_delay(const pb::ServerEntry& entry) {
  return kTrialDelayFactor * compute_rejoin_delay(entry);
}

/// A process that the map does not lead to would only depose the one that has replaced it.
Result<> check_addresses(const pb::ServerEntry& entry, const std::vector<std::string>& addresses) {
  if (addresses.empty() ||
      std::ranges::find_first_of(addresses, entry.addresses()) != addresses.end()) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "this process has the addresses {1}, but the pool knows server '{0}' at {2}; "
      "stop this process, or run 'flowdisk server update {0}' if the server has moved",
      entry.name(), fmt::join(addresses, ", "), fmt::join(entry.addresses(), ", "));
}

}  // namespace

void JoinPolicy::update_state() {
  return_schedule_.update_state();
  overload_guard_.update_state();
  const bool is_up = context_.maps.is_up();
  if (std::exchange(was_up_, is_up) != is_up) {
    stable_since_ = state_change_time_ = context_.loop.now();
    const pb::ServerEntry& entry = context_.maps.get_own_entry();
    spdlog::info("this server is {} in map epoch {}",
                 is_up           ? "up"
                 : entry.is_up() ? "starting"
                 : is_restarting(entry)
                     ? "on leave"
                     : fmt::format("down ({}), with a rejoin delay of {:.0f} s,",
                                   entry.down_reason(), to_seconds(compute_rejoin_delay(entry))),
                 context_.maps.get_map().epoch());
  }
  if (const bool is_waiting = is_duplicate();
      std::exchange(was_duplicate_, is_waiting) != is_waiting && is_waiting) {
    spdlog::warn("waiting to join: another process still answers as server '{}'; stop one of them",
                 context_.config.name);
  }
  if (is_departing(context_.maps.get_own_entry())) {
    stable_since_ = context_.loop.now();
  }
  if (!is_up && !monitor_.get_device_problem().empty()) {
    if (has_full_substitute() ||
        (context_.loop.now() - state_change_time_ >= kMergeStartTimeout &&
         is_needed_by_a_group(context_.maps.get_map(), context_.maps.get_own_id()))) {
      monitor_.forget_dropped_requests();
    }
    stable_since_ = context_.loop.now();
    probation_.restart();
  }
  if (is_out_voluntarily(context_.maps.get_own_entry()) && needs_probation() &&
      speed_.get_slow_time() < context_.loop.now() - 2 * kPeerHeartbeatInterval) {
    probation_time_ = context_.loop.now();
    probation_.restart();
  }
}

void JoinPolicy::add_offer(pb::MembershipReport& report) {
  const std::optional<pb::JoinOffer::Readiness> readiness = choose_readiness(report);
  if (!readiness) {
    return;
  }
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  pb::JoinOffer& offer = *report.mutable_join();
  offer.set_readiness(*readiness);
  offer.set_previous_incarnation(entry.incarnation());
  offer.set_store_id(context_.store.get_store_id());
  encode_position(context_.positions.get_recovered_position(), offer.mutable_recovered_position());
  encode_position(monitor_.get_witnessed_position(), offer.mutable_witnessed_position());
  offer.set_delayed_label_epoch(context_.maps.get_delayed_label_epoch());
  offer.set_boot_id(context_.config.boot_id);
  offer.set_capacity_bytes(context_.store.get_space_usage().capacity_bytes);
  if (is_out_on_leave(entry) && context_.maps.has_joined()) {
    offer.set_served_quarters(choose_served_quarters());
  }
  Result<> checked = check_addresses(entry, context_.config.addresses);
  if (checked) {
    checked = check_join(context_.maps.get_map(), decode_join_request(report));
  }
  if (!checked) {
    report.clear_join();
    if (refusal_log_time_ <= context_.loop.now() - kRefusalLogInterval) {
      refusal_log_time_ = context_.loop.now();
      spdlog::error("cannot join the pool: {}", checked.error().message);
    }
  }
}

bool JoinPolicy::has_outlasted_evictions() const {
  return context_.maps.get_own_entry().eviction_count() > 0 &&
         context_.loop.now() - stable_since_ > kEvictionMemory;
}

void JoinPolicy::add_leave_request(pb::MembershipReport& report) const {
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  const uint32_t quarters = count_served_quarters(entry);
  if (!report.slowness().empty() || (is_on_trial(entry) && return_schedule_.is_settled())) {
    report.set_relative_speed(return_schedule_.estimate_relative_speed());
  }
  if (!report.slowness().empty()) {
    report.set_leave_timeout_ms(choose_leave_timeout() / 1ms);
    report.set_requested_quarters(return_schedule_.choose_fewer_quarters());
  } else if (!is_on_leave(entry)) {
    report.set_ends_departure(has_outlasted_departure());
  } else if (quarters == 0 ? has_outlasted_departure() : return_schedule_.is_step_due()) {
    report.set_requested_quarters(return_schedule_.choose_more_quarters());
  }
  if (const uint32_t required_quarters = overload_guard_.get_required_quarters();
      (report.has_requested_quarters() ? report.requested_quarters() : quarters) <
      required_quarters) {
    report.set_requested_quarters(required_quarters);
  }
}

uint32_t JoinPolicy::choose_served_quarters() const {
  if (has_full_substitute()) {
    return kAllQuarters;
  }
  // Otherwise a group needs this server, and gets it in any case.
  return !probation_.is_running() && has_regained_speed() ? return_schedule_.choose_more_quarters()
                                                          : overload_guard_.get_required_quarters();
}

// Without load, a slow link or CPU looks healthy, so the end of a departure is a trial.
bool JoinPolicy::has_outlasted_departure() const {
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  const Duration delay = is_on_leave(entry) && speed_.has_proved_recovery()
                             ? std::max(kProbationTime, compute_rejoin_delay(entry))
                             : compute_trial_delay(entry);
  return is_departing(entry) && speed_.get_slow_time() < context_.loop.now() - delay;
}

Duration JoinPolicy::choose_leave_timeout() const {
  const Duration leave_time = 1ms * context_.maps.get_own_entry().leave_time_ms();
  return speed_.has_device_collapsed()
             ? std::min(context_.config.leave_timeout, leave_time + kCollapsedDeviceLeaveTime)
             : context_.config.leave_timeout;
}

std::optional<pb::JoinOffer::Readiness> JoinPolicy::choose_readiness(
    const pb::MembershipReport& report) const {
  const Time now = context_.loop.now();
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  if (context_.maps.is_up() || !context_.access.is_loaded() || !context_.positions.is_loaded() ||
      !context_.stored_logs.is_loaded() || is_duplicate()) {
    return std::nullopt;
  }
  const std::vector<ServerId> neighbors = monitor_.list_up_neighbors();
  if (entry.is_up()) {
    const bool has_all_witnesses =
        std::ranges::all_of(neighbors, std::bind_front(&PeerMonitor::is_responsive, &monitor_));
    return has_all_witnesses || entry.store_id() == 0 || now - start_time_ >= kWitnessTimeout
               ? std::optional(pb::JoinOffer::DUE)
               : std::nullopt;
  }
  if (is_needed_by_a_group(context_.maps.get_map(), context_.maps.get_own_id())) {
    return choose_needed_readiness(report);
  }
  if (monitor_.get_device_problem().empty() && now - state_change_time_ >= kRejoinDelay &&
      has_full_substitute()) {
    // Overwrites wait for a partial copy that has no room.
    return pb::JoinOffer::DUE;
  }
  if (is_out_on_leave(entry) && overload_guard_.get_required_quarters() > 0 &&
      has_healthy_device()) {
    return pb::JoinOffer::DUE;
  }
  if (probation_.is_running() || (is_out_voluntarily(entry) && !has_regained_speed())) {
    return std::nullopt;
  }
  const bool has_hosts =
      now - stable_since_ >= kHostTimeout || std::ranges::all_of(neighbors, [&](ServerId peer) {
        return monitor_.get_own_report().host_count() >= monitor_.get_peer(peer).reply.host_count();
      });
  if ((is_restarting(entry) || has_waited()) && has_hosts) {
    return pb::JoinOffer::DUE;
  }
  return has_healthy_device() ? std::optional(pb::JoinOffer::STANDBY) : std::nullopt;
}

std::optional<pb::JoinOffer::Readiness> JoinPolicy::choose_needed_readiness(
    const pb::MembershipReport& report) const {
  if (has_waited()) {
    return pb::JoinOffer::OVERDUE;
  }
  // A slow or faulty server is better than none, but its return would undo a merge.
  if (monitor_.get_device_problem().empty() ? !has_healthy_device()
                                            : monitor_.is_device_stuck() || !is_indispensable()) {
    return std::nullopt;
  }
  return std::ranges::all_of(report.broken_links(), &pb::BrokenLink::is_reached_by_hosts)
             ? pb::JoinOffer::NEEDED
             : pb::JoinOffer::DUE;
}

bool JoinPolicy::has_waited() const {
  return context_.loop.now() - stable_since_ >= compute_rejoin_delay(context_.maps.get_own_entry());
}

bool JoinPolicy::has_healthy_device() const {
  return monitor_.get_device_problem().empty() &&
         context_.device.get_statistics().oldest_job_age < kHealthyJobAge;
}

bool JoinPolicy::is_duplicate() const {
  return !context_.maps.has_joined() &&
         std::ranges::any_of(monitor_.list_up_neighbors(), [&](ServerId peer) {
           return monitor_.is_responsive(peer) &&
                  monitor_.get_peer(peer).reply.is_sender_duplicate();
         });
}

bool JoinPolicy::has_regained_speed() const {
  return !needs_probation() &&
         (speed_.has_proved_recovery() || context_.loop.now() - stable_since_ >=
                                              compute_trial_delay(context_.maps.get_own_entry()));
}

bool JoinPolicy::has_full_substitute() const {
  const std::vector<ServerSpace> spaces = monitor_.list_spaces();
  return std::ranges::any_of(context_.maps.get_map().groups(), [&](const pb::Group& group) {
    return is_home_server(group, context_.maps.get_own_id()) &&
           std::ranges::any_of(group.members(), [&](const pb::Member& member) {
             const ServerSpace& space = spaces[member.server()];
             return !is_full_copy(member) && space.capacity_bytes > 0 &&
                    std::max(space.needed_bytes, space.used_bytes) >= space.capacity_bytes;
           });
  });
}

bool JoinPolicy::is_indispensable() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  return std::ranges::any_of(map.groups(), [&](const pb::Group& group) {
    return is_needed_by_group(map, group, context_.maps.get_own_id()) &&
           (has_live_data(map, group) ? group.members_size() < 2 : !can_start_merge(map, group));
  });
}

}  // namespace flowdisk
