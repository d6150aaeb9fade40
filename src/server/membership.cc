#include "server/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/merge.h"
#include "placement/voluntary_eviction.h"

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
/// A server that has been up for this long has its evictions forgotten.
constexpr Duration kEvictionMemory = 120s;
/// Bounds the age of a rollback that goes undetected after a restart of every server.
constexpr Duration kPositionRefreshInterval = 15s;
/// How long a restarted server waits for the peers that could reveal a rollback of its store.
constexpr Duration kWitnessTimeout = 200ms;
constexpr Duration kProposalInterval = 20ms;
constexpr Duration kRefusedJoinDelay = 2s;

Duration compute_rejoin_delay(const pb::ServerEntry& entry) {
  return kRejoinDelay *
         (1 << (std::clamp(entry.eviction_count(), 1U, kMaxRejoinDoublings + 1) - 1));
}

}  // namespace

Membership::Membership(const ServerContext& context, PeerMonitor& monitor,
                       const SpeedMonitor& speed, uint64_t recovered_position)
    : context_(context),
      monitor_(monitor),
      speed_(speed),
      recovered_position_(recovered_position) {}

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
  if (!is_up && !monitor_.get_device_problem().empty()) {
    if (has_full_substitute()) {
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
  if (is_proposing_ || !(is_up ? !list_evictions().empty() || should_refresh() : should_join())) {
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
    Result<pb::ClusterMap> next =
        join_server(map, {context_.maps.get_own_id(), context_.store.get_store_id(),
                          context_.maps.get_incarnation(), recovered_position_,
                          monitor_.get_witnessed_position()});
    if (!next) {
      spdlog::error("cannot join the pool: {}", next.error().message);
      earliest_review_time_ = context_.loop.now() + kRefusedJoinDelay;
      return std::nullopt;
    }
    return std::move(*next);
  }
  const std::vector<Eviction> evictions = list_evictions();
  if (evictions.empty()) {
    return should_refresh() ? compute_refresh() : std::nullopt;
  }
  for (const Eviction& eviction : evictions) {
    spdlog::warn("proposing to evict {}: {}", map.servers(eviction.server).name(), eviction.reason);
  }
  pb::ClusterMap next = evict_servers(map, evictions);
  monitor_.record_positions(next);
  return next;
}

bool Membership::should_join() const {
  const pb::ServerEntry& entry = context_.maps.get_own_entry();
  if (!context_.access.is_loaded() || was_up_.value_or(false)) {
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
    // A slow device is better than none.
    return has_waited ||
           (reaches_all && context_.device.get_statistics().oldest_job_age < kHealthyJobAge);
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
         (speed_.has_proved_recovery() ||
          context_.loop.now() - stable_since_ >=
              kTrialDelayFactor * compute_rejoin_delay(context_.maps.get_own_entry()));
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
  std::vector<ServerSpace> spaces(map.servers_size());
  for (ServerId server = 0; server < spaces.size(); ++server) {
    if (map.servers(server).is_up()) {
      const pb::PeerHeartbeatReply& report = server == context_.maps.get_own_id()
                                                 ? monitor_.get_own_report()
                                                 : monitor_.get_peer(server).reply;
      spaces[server] = {report.needed_bytes(), report.capacity_bytes(), report.used_bytes()};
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

std::vector<Eviction> Membership::list_evictions() const {
  const pb::ClusterMap& map = context_.maps.get_map();
  PoolObservation observation{.observer = context_.maps.get_own_id(),
                              .oldest_job_age = context_.device.get_statistics().oldest_job_age};
  for (const ServerId server : monitor_.list_up_peers()) {
    const PeerState& peer = monitor_.get_peer(server);
    observation.peers.push_back(
        {.server = server,
         .is_responsive = monitor_.is_responsive(server),
         .suspicion_age = monitor_.is_suspected(server)
                              ? std::optional(monitor_.get_suspicion_age(server))
                              : std::nullopt,
         .reaches_observer = peer.heartbeat_time > peer.suspicion_time &&
                             peer.heartbeat_incarnation == map.servers(server).incarnation(),
         .suspects = peer.suspects,
         .device = {peer.reply.device_problem(), peer.reply.is_stuck()}});
  }
  std::vector<Eviction> evictions = choose_evictions(map, observation);
  return evictions.empty() ? choose_voluntary_eviction() : evictions;
}

std::vector<Eviction> Membership::choose_voluntary_eviction() const {
  const std::vector<ServerId> peers = monitor_.list_up_peers();
  // A silent peer may be about to fail, and take other copies with it.
  if (!std::ranges::all_of(peers, [&](ServerId peer) {
        return monitor_.is_responsive(peer) &&
               monitor_.get_peer(peer).reply.device_problem().empty();
      })) {
    return {};
  }
  for (const ServerId peer : peers) {
    const std::string& reason = monitor_.get_peer(peer).reply.slowness();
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
