#include "host/reservation_sharing.h"

#include "base/checksum.h"

namespace flowdisk::host {
namespace {

/// A change of demand takes up to two rounds to reach every host. The reservation's margin and
/// credit make up for that within the window.
constexpr Duration kRoundInterval = 50ms;

/// Every host with the same map chooses the same server.
std::optional<ServerId> choose_server(const pb::ClusterMap& map, const std::string& policy_token) {
  const uint64_t hash = compute_crc32c(std::as_bytes(std::span(policy_token)));
  for (int step = 0; step < map.servers_size(); ++step) {
    const auto server = static_cast<int>((hash + step) % map.servers_size());
    if (map.servers(server).is_up()) {
      return server;
    }
  }
  return std::nullopt;
}

}  // namespace

ReservationSharing::ReservationSharing(HostContext& context, const DiskTable& disks)
    : context_(context), disks_(disks) {
  context.pool.set_demands_callback(std::bind_front(&ReservationSharing::handle_reply, this));
}

void ReservationSharing::handle_attachments_changed() {
  if (!timer_.is_pending()) {
    round_time_ = context_.loop.now();
    timer_.start_after(kRoundInterval);
  }
}

ReservationDivision ReservationSharing::Policy::compute_division() const {
  std::vector<double> rates;
  rates.reserve(demands.size());
  for (const auto& [id, demand] : demands) {
    rates.push_back(demand);
  }
  return divide_reservation(reservation, std::move(rates), other_hosts);
}

void ReservationSharing::run_round() {
  if (measure_demands()) {
    timer_.start_after(kRoundInterval);
  }
  // A policy whose disks have become idle is sent once more, which frees its part at once.
  send_demands();
  std::erase_if(policies_, [](const auto& entry) { return entry.second.demands.empty(); });
}

bool ReservationSharing::measure_demands() {
  const Time start_time = std::exchange(round_time_, context_.loop.now());
  for (auto& [token, policy] : policies_) {
    policy.demands.clear();
  }
  bool has_members = false;
  for (const auto& [id, disk] : disks_.get_disks()) {
    const pb::SharedReservation& shared = disk->get_attachment().shared_reservation();
    if (shared.reservation() == 0) {
      continue;
    }
    has_members = true;
    if (const double demand = disk->take_demand(start_time); demand > 0) {
      Policy& policy = policies_[shared.policy_token()];
      policy.reservation = static_cast<double>(shared.reservation());
      policy.demands[id] = demand;
    } else {
      disk->set_reservation_share(0);
    }
  }
  return has_members;
}

void ReservationSharing::send_demands() {
  const pb::ClusterMap* map = context_.pool.get_map();
  std::map<ServerId, pb::PolicyDemands> messages;
  for (const auto& [token, policy] : policies_) {
    if (const auto server = map != nullptr ? choose_server(*map, token) : std::nullopt) {
      const DemandSummary summary = policy.compute_division().summary;
      pb::PolicyDemand& demand = *messages[*server].add_policies();
      demand.set_policy_token(token);
      demand.set_satisfied_rate(static_cast<uint64_t>(summary.satisfied_rate));
      demand.set_saturated_count(summary.saturated_count);
      demand.set_active_count(summary.active_count);
    }
  }
  for (auto& [server, demands] : messages) {
    context_.pool.send_policy_demands(server, std::move(demands));
  }
}

void ReservationSharing::handle_reply(const pb::PolicyDemands& reply) {
  for (const pb::PolicyDemand& sum : reply.policies()) {
    if (const auto entry = policies_.find(sum.policy_token()); entry != policies_.end()) {
      entry->second.other_hosts = {static_cast<double>(sum.satisfied_rate()), sum.saturated_count(),
                                   sum.active_count()};
      apply_shares(entry->second);
    }
  }
}

void ReservationSharing::apply_shares(const Policy& policy) {
  // Lets a satisfied disk vary its rate. What it uses is deducted from the others a round later.
  constexpr double kHeadroom = 1.25;
  const ReservationDivision division = policy.compute_division();
  for (const auto& [id, demand] : policy.demands) {
    if (const auto entry = disks_.get_disks().find(id); entry != disks_.get_disks().end()) {
      AttachedDisk& disk = *entry->second;
      disk.set_reservation_share(
          disk.clamp_to_limit(std::min(division.fair_share, kHeadroom * demand)) +
          division.spare_share);
    }
  }
}

}  // namespace flowdisk::host
