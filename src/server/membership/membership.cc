#include "server/membership/membership.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/merge.h"
#include "placement/partition.h"
#include "placement/unused_epoch.h"
#include "placement/voluntary_eviction.h"
#include "server/storage_server.h"

namespace flowdisk {
namespace {

/// Doubles with each eviction.
constexpr Duration kRejoinDelay = 2s;
/// How long a returning server waits for the hosts of its peers, whose writes would stall until
/// they have connected. A host repeats a hanging connection attempt after about 4 s.
constexpr Duration kHostTimeout = 8s;
constexpr uint32_t kMaxRejoinDoublings = 6;
/// Multiplies the delay of a slow server whose probes show no recovery. Its return is a trial.
constexpr int kTrialDelayFactor = 16;
/// An evicted server forgets its dropped requests if a group still needs it after this long.
constexpr Duration kMergeStartTimeout = 3s;
/// A server that has been up for this long has its evictions forgotten.
constexpr Duration kEvictionMemory = 120s;
/// A metadata restore and older releases know only the positions in the map.
constexpr Duration kPositionRefreshInterval = 15s;
/// How long a restarted server waits for the peers that could reveal a rollback of its store.
constexpr Duration kWitnessTimeout = 200ms;
constexpr Duration kProposalInterval = 20ms;
constexpr Duration kRefusedJoinDelay = 2s;
/// The peers of a server that has joined without reaching them have evicted it again by then.
constexpr Duration kContestDelayAfterJoin = kMaxFailureTimeout + 3 * kPeerHeartbeatInterval;
/// A server that no host has answered for this long takes itself for isolated.
constexpr Duration kEchoTimeout = 1s;
/// At the end of an outage of the whole network, the connections return in any order.
constexpr Duration kReconnectionTime = 1500ms;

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

Membership::Membership(const ServerContext& context, PeerMonitor& monitor,
                       const SpeedMonitor& speed, HostSurvey survey_hosts)
    : context_(context), monitor_(monitor), speed_(speed), survey_hosts_(std::move(survey_hosts)) {}

void Membership::review() {
  const bool is_up = context_.maps.is_up();
  if (std::exchange(was_up_, is_up) != is_up) {
    stable_since_ = state_change_time_ = context_.loop.now();
    const pb::ServerEntry& entry = context_.maps.get_own_entry();
    spdlog::info("this server is {} in map epoch {}",
                 is_up ? "up"
                 : entry.is_up()
                     ? "starting"
                     : fmt::format("down ({}), with a rejoin delay of {:.0f} s,",
                                   entry.down_reason(), to_seconds(compute_rejoin_delay(entry))),
                 context_.maps.get_map().epoch());
  }
  if (const bool is_waiting = is_duplicate();
      std::exchange(was_duplicate_, is_waiting) != is_waiting && is_waiting) {
    spdlog::warn("waiting to join: another process still answers as server '{}'; stop one of them",
                 context_.config.name);
  }
  if (!is_up && !monitor_.get_device_problem().empty()) {
    if (has_full_substitute() || (context_.loop.now() - state_change_time_ >= kMergeStartTimeout &&
                                  is_needed_by_a_group())) {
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
  review_partition();
  const bool needs_read = review_contest();
  if (is_proposing_ ||
      !(is_up ? needs_read || !list_evictions().empty() || has_partition_shrunk() ||
                    compute_departure() || should_refresh()
              : should_join())) {
    return;
  }
  is_proposing_ = true;
  context_.maps.propose([this] { return compute_next_map(); },
                        [this] {
                          is_proposing_ = false;
                          refresh_time_ = context_.loop.now();
                          earliest_review_time_ =
                              std::max(earliest_review_time_, refresh_time_ + kProposalInterval);
                          request_review();
                        });
}

std::optional<pb::ClusterMap> Membership::compute_next_map() {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (!context_.maps.is_up()) {
    if (!should_join()) {
      return std::nullopt;
    }
    Result<pb::ClusterMap> next = join_server(
        map,
        {context_.maps.get_own_id(), context_.store.get_store_id(), context_.maps.get_incarnation(),
         context_.positions.get_recovered_position(), monitor_.get_witnessed_position(),
         context_.config.boot_id, list_partitioned_peers()});
    if (const Result<> checked =
            check_addresses(context_.maps.get_own_entry(), context_.config.addresses);
        !checked) {
      next = std::unexpected(checked.error());
    }
    if (!next) {
      spdlog::error("cannot join the pool: {}", next.error().message);
      earliest_review_time_ = context_.loop.now() + kRefusedJoinDelay;
      return std::nullopt;
    }
    next->mutable_servers(context_.maps.get_own_id())
        ->set_capacity_bytes(context_.store.get_space_usage().capacity_bytes);
    mark_unused_epochs(*next, context_.maps.get_own_id());
    return std::move(*next);
  }
  if (contest_) {
    const Time now = context_.loop.now();
    contest_->duration +=
        std::min(now - std::exchange(contest_->read_time, now), 2 * kPeerHeartbeatInterval);
  }
  const std::vector<Eviction> evictions = list_evictions();
  if (evictions.empty() && has_partition_shrunk()) {
    return set_unreachable_servers(map, context_.maps.get_own_id(),
                                   list_remaining_unreachable_servers());
  }
  if (evictions.empty()) {
    if (std::optional<pb::ClusterMap> next = compute_departure()) {
      return next;
    }
    return should_refresh() ? compute_refresh() : std::nullopt;
  }
  for (const Eviction& eviction : evictions) {
    spdlog::warn("proposing to evict {}: {}", map.servers(eviction.server).name(), eviction.reason);
  }
  pb::ClusterMap next = evict_servers(map, evictions);
  mark_unused_epochs(next, context_.maps.get_own_id());
  monitor_.record_positions(next);
  return next;
}

bool Membership::is_duplicate() const {
  return !context_.maps.has_joined() &&
         std::ranges::any_of(monitor_.list_up_peers(), [&](ServerId peer) {
           return monitor_.is_responsive(peer) &&
                  monitor_.get_peer(peer).reply.is_sender_duplicate();
         });
}

bool Membership::should_join() const {
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  if (!context_.access.is_loaded() || !context_.positions.is_loaded() || was_up_.value_or(false) ||
      is_duplicate()) {
    return false;
  }
  const bool reaches_all = std::ranges::all_of(
      monitor_.list_up_peers(), [&](ServerId peer) { return monitor_.is_responsive(peer); });
  if (entry.is_up()) {
    return reaches_all || entry.store_id() == 0 ||
           context_.loop.now() - start_time_ >= kWitnessTimeout;
  }
  const bool has_waited = context_.loop.now() - stable_since_ >= compute_rejoin_delay(entry);
  if (is_needed_by_a_group()) {
    const bool is_partitioned =
        !list_partitioned_peers().empty() && context_.loop.now() - stable_since_ >= kRejoinDelay;
    // A slow or faulty server is better than none, but its return would undo a merge.
    const bool is_useful = monitor_.get_device_problem().empty()
                               ? context_.device.get_statistics().oldest_job_age < kHealthyJobAge
                               : !monitor_.is_device_stuck() && is_indispensable();
    return has_waited || ((reaches_all || is_partitioned) && is_useful);
  }
  if (has_full_substitute() && reaches_all && monitor_.get_device_problem().empty() &&
      context_.loop.now() - state_change_time_ >= kRejoinDelay) {
    // Overwrites wait for a partial copy that has no room.
    return true;
  }
  const bool has_hosts =
      context_.loop.now() - stable_since_ >= kHostTimeout ||
      std::ranges::all_of(monitor_.list_up_peers(), [&](ServerId peer) {
        return monitor_.get_own_report().host_count() >= monitor_.get_peer(peer).reply.host_count();
      });
  return has_waited && reaches_all && has_hosts && !probation_.is_running() &&
         (!is_out_voluntarily(entry) || has_regained_speed());
}

bool Membership::has_regained_speed() const {
  return !needs_probation() &&
         (speed_.has_proved_recovery() || context_.loop.now() - stable_since_ >=
                                              compute_trial_delay(context_.maps.get_own_entry()));
}

bool Membership::has_full_substitute() const {
  const std::vector<ServerSpace> spaces = list_spaces();
  return std::ranges::any_of(context_.maps.get_map().groups(), [&](const pb::Group& group) {
    return is_home_server(group, context_.maps.get_own_id()) &&
           std::ranges::any_of(group.members(), [&](const pb::Member& member) {
             const ServerSpace& space = spaces[member.server()];
             return !is_full_copy(member) && space.capacity_bytes > 0 &&
                    std::max(space.needed_bytes, space.used_bytes) >= space.capacity_bytes;
           });
  });
}

std::vector<ServerSpace> Membership::list_spaces() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const std::vector<double> factors = monitor_.list_capacity_factors();
  std::vector<ServerSpace> spaces(map.servers_size());
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (map.servers(server).is_up()) {
      const pb::PeerHeartbeatReply& report = server == context_.maps.get_own_id()
                                                 ? monitor_.get_own_report()
                                                 : monitor_.get_peer(server).reply;
      spaces[server] = {report.needed_bytes(), report.capacity_bytes(), report.used_bytes()};
      spaces[server].scale_sizes(factors[server]);
    }
  }
  return spaces;
}

bool Membership::is_needed_by_a_group() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const ServerId own_id = context_.maps.get_own_id();
  return std::ranges::any_of(
      map.groups(), [&](const pb::Group& group) { return is_needed_by_group(map, group, own_id); });
}

bool Membership::is_indispensable() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  return std::ranges::any_of(map.groups(), [&](const pb::Group& group) {
    return is_needed_by_group(map, group, context_.maps.get_own_id()) &&
           (has_live_data(map, group) ? group.members_size() < 2 : !can_start_merge(map, group));
  });
}

void Membership::review_partition() {
  const auto is_affected = [&](ServerId peer) {
    return context_.maps.get_own_entry().is_up()
               ? are_partitioned(context_.maps.get_map(), context_.maps.get_own_id(), peer)
               : !monitor_.is_responsive(peer);
  };
  servers_reached_by_hosts_.clear();
  if (std::ranges::any_of(monitor_.list_up_peers(), is_affected) &&
      (context_.maps.get_own_entry().is_up() || is_needed_by_a_group())) {
    servers_reached_by_hosts_ = survey_hosts_(EchoSize::kSmall, Time::min()).reached_servers;
  }
}

std::vector<ServerId> Membership::list_partitioned_peers() const {
  std::vector<ServerId> peers = monitor_.list_up_peers();
  std::erase_if(peers, [&](ServerId peer) {
    return monitor_.is_responsive(peer) || !servers_reached_by_hosts_.contains(peer);
  });
  return peers;
}

std::vector<ServerId> Membership::list_remaining_unreachable_servers() const {
  std::vector<ServerId> peers = monitor_.list_up_peers();
  std::erase_if(peers, [&](ServerId peer) {
    // A peer that still suspects this server would evict it at once.
    const PeerState& state = monitor_.get_peer(peer);
    const bool has_cleared_suspicion =
        state.heartbeat_time > context_.loop.now() - kMinFailureTimeout &&
        std::ranges::count(state.suspects, context_.maps.get_own_id()) == 0;
    return std::ranges::count(context_.maps.get_own_entry().unreachable_servers(), peer) == 0 ||
           (monitor_.is_responsive(peer) && !monitor_.is_suspected(peer) && has_cleared_suspicion);
  });
  return peers;
}

bool Membership::has_partition_shrunk() const {
  const size_t listed_count = context_.maps.get_own_entry().unreachable_servers_size();
  return listed_count > 0 && list_remaining_unreachable_servers().size() < listed_count;
}

bool Membership::is_serving_beyond_partition(ServerId peer) const {
  const pb::ClusterMap& map = context_.maps.get_map();
  const ServerId own_id = context_.maps.get_own_id();
  return servers_reached_by_hosts_.contains(peer) && are_partitioned(map, own_id, peer) &&
         !share_group(map, own_id, peer);
}

PoolObservation Membership::observe_pool() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  PoolObservation observation{.observer = context_.maps.get_own_id(),
                              .oldest_job_age = context_.device.get_statistics().oldest_job_age,
                              .has_device_problem = !monitor_.get_device_problem().empty(),
                              .is_network_suspect = speed_.is_network_suspect(),
                              .awaits_large_echoes = speed_.awaits_large_echoes(),
                              .hosts = contest_ ? contest_->hosts : HostReach{},
                              .contest_time = contest_ ? contest_->duration : Duration{}};
  for (const ServerId server : monitor_.list_up_peers()) {
    if (is_serving_beyond_partition(server)) {
      continue;
    }
    const PeerState& peer = monitor_.get_peer(server);
    const Time heartbeat_time = peer.heartbeat_incarnation == map.servers(server).incarnation()
                                    ? peer.heartbeat_time
                                    : Time::min();
    observation.peers.push_back(
        {.server = server,
         .is_responsive = monitor_.is_responsive(server),
         .suspicion_age = monitor_.is_suspected(server)
                              ? std::optional(monitor_.get_suspicion_age(server))
                              : std::nullopt,
         .reaches_observer = heartbeat_time > peer.suspicion_time,
         .sends_heartbeats = heartbeat_time > context_.loop.now() - 3 * kPeerHeartbeatInterval,
         .suspects = peer.suspects,
         .device = {peer.reply.device_problem(), peer.reply.is_stuck()},
         .problem_age = context_.loop.now() - peer.problem_time,
         .awaits_merges = peer.reply.awaits_merges()});
  }
  return observation;
}

bool Membership::review_contest() {
  const PoolObservation observation = observe_pool();
  if (!context_.maps.is_up() || !is_contested(context_.maps.get_map(), observation)) {
    contest_.reset();
    return false;
  }
  Time suspicion_time = Time::min();
  for (const PeerObservation& peer : observation.peers) {
    if (peer.suspicion_age) {
      suspicion_time = std::max(suspicion_time, monitor_.get_peer(peer.server).suspicion_time);
    }
  }
  const Time now = context_.loop.now();
  // A side that exchanges only small packets with the hosts cannot serve them.
  const HostReach hosts = survey_hosts_(EchoSize::kLargeIfSupported, suspicion_time);
  if (hosts.has_lost_all_hosts() && now - suspicion_time > kEchoTimeout) {
    isolation_time_ = now;
  }
  if (!contest_ || hosts.has_lost_all_hosts()) {
    contest_ = Contest{.read_time = now};
  }
  contest_->hosts = hosts;
  return now - contest_->read_time >= kPeerHeartbeatInterval / 2;
}

std::vector<Eviction> Membership::list_evictions() const {
  const Time now = context_.loop.now();
  const auto is_silent = [&](ServerId peer) {
    return monitor_.is_suspected(peer) && !monitor_.get_peer(peer).has_exited;
  };
  if (isolation_time_ > now - kReconnectionTime ||
      (contest_ && state_change_time_ > now - kContestDelayAfterJoin &&
       std::ranges::any_of(monitor_.list_up_peers(), is_silent))) {
    return {};
  }
  std::vector<Eviction> evictions = choose_evictions(context_.maps.get_map(), observe_pool());
  return evictions.empty() ? choose_voluntary_eviction() : evictions;
}

std::vector<ServerId> Membership::list_peers_if_all_healthy() const {
  std::vector<ServerId> peers = monitor_.list_up_peers();
  // A silent peer may be about to fail, and take other copies with it.
  if (!std::ranges::all_of(peers, [&](ServerId peer) {
        return monitor_.is_responsive(peer) &&
               monitor_.get_peer(peer).reply.device_problem().empty();
      })) {
    return {};
  }
  return peers;
}

const std::string& Membership::get_slowness(ServerId peer) const {
  // A departing server has less load, and may no longer look slow.
  const pb::ServerEntry& entry = context_.maps.get_map().servers(peer);
  return is_departing(entry) ? entry.down_reason() : monitor_.get_peer(peer).reply.slowness();
}

std::optional<pb::ClusterMap> Membership::compute_departure() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  // Without load, a slow link or CPU looks healthy, so the end of a departure is a trial.
  if (const pb::ServerEntry& entry = context_.maps.get_own_entry();
      is_departing(entry) &&
      speed_.get_slow_time() < context_.loop.now() - compute_trial_delay(entry)) {
    return update_departure(map, context_.maps.get_own_id(), "", list_spaces());
  }
  for (const ServerId peer : list_peers_if_all_healthy()) {
    const std::string& reason = get_slowness(peer);
    if (reason.empty()) {
      continue;
    }
    if (std::optional<pb::ClusterMap> next = update_departure(map, peer, reason, list_spaces())) {
      return next;
    }
  }
  return std::nullopt;
}

std::vector<Eviction> Membership::choose_voluntary_eviction() const {
  for (const ServerId peer : list_peers_if_all_healthy()) {
    const std::string& reason = get_slowness(peer);
    if (!reason.empty() && can_evict_voluntarily(context_.maps.get_map(), peer, list_spaces())) {
      return {{.server = peer, .reason = reason, .is_voluntary = true}};
    }
  }
  return {};
}

bool Membership::should_refresh() const {
  return context_.loop.now() - refresh_time_ >= kPositionRefreshInterval;
}

std::optional<pb::ClusterMap> Membership::compute_refresh() const {
  const ServerId own_id = context_.maps.get_own_id();
  pb::ClusterMap next = advance_epoch(context_.maps.get_map());
  const std::vector<ServerId> peers = monitor_.list_up_peers();
  const bool has_new_positions = monitor_.record_positions(next);
  if (next.servers(own_id).eviction_count() > 0 &&
      context_.loop.now() - stable_since_ > kEvictionMemory) {
    next.mutable_servers(own_id)->set_eviction_count(0);
    return next;
  }
  const bool is_lowest = peers.empty() || own_id < peers.front();
  return has_new_positions && is_lowest ? std::optional(std::move(next)) : std::nullopt;
}

}  // namespace flowdisk
