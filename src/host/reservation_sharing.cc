#include "host/reservation_sharing.h"

#include "base/checksum.h"
#include "qos/control_periods.h"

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
  context.request_share_increase = [this](DiskId disk) {
    rising_disks_.insert(disk);
    raise_timer_.start_no_later_than(std::max(context_.loop.now(), next_raise_time_));
  };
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
    policy.is_unsent = true;
  }
  bool has_members = false;
  for (const auto& [id, disk] : disks_.get_disks()) {
    const pb::SharedReservation& shared = disk->get_attachment().shared_reservation();
    if (shared.reservation() == 0) {
      continue;
    }
    has_members = true;
    if (const double demand = disk->take_demand(start_time); demand > 0) {
      record_demand(*disk, demand);
    } else {
      disk->set_reservation_share(0, /*can_rise=*/true);
    }
  }
  return has_members;
}

void ReservationSharing::raise_demands() {
  next_raise_time_ = context_.loop.now() + kUpdateInterval;
  for (const DiskId id : std::exchange(rising_disks_, {})) {
    if (const auto entry = disks_.get_disks().find(id); entry != disks_.get_disks().end()) {
      record_demand(*entry->second, entry->second->compute_pending_demand(kRoundInterval));
    }
  }
  send_demands();
}

void ReservationSharing::record_demand(const AttachedDisk& disk, double demand) {
  const pb::SharedReservation& shared = disk.get_attachment().shared_reservation();
  if (shared.reservation() == 0) {
    return;
  }
  Policy& policy = policies_[shared.policy_token()];
  policy.reservation = static_cast<double>(shared.reservation());
  if (double& recorded = policy.demands[disk.get_attachment().disk()]; demand > recorded) {
    recorded = demand;
    policy.waiting_disks.insert(disk.get_attachment().disk());
    policy.is_unsent = true;
  }
}

void ReservationSharing::send_demands() {
  const pb::ClusterMap* map = context_.pool.get_map();
  std::map<ServerId, pb::PolicyDemands> messages;
  for (auto& [token, policy] : policies_) {
    if (!std::exchange(policy.is_unsent, false)) {
      continue;
    }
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

void ReservationSharing::apply_shares(Policy& policy) {
  // Lets a satisfied disk vary its rate. What it uses is deducted from the others a round later.
  constexpr double kHeadroom = 1.25;
  const ReservationDivision division = policy.compute_division();
  for (const DiskId id : std::exchange(policy.waiting_disks, {})) {
    const auto entry = disks_.get_disks().find(id);
    if (entry != disks_.get_disks().end() && policy.demands.contains(id)) {
      AttachedDisk& disk = *entry->second;
      const double demand = kHeadroom * policy.demands.at(id);
      disk.set_reservation_share(
          disk.clamp_to_limit(std::min(division.fair_share, demand)) + division.spare_share,
          /*can_rise=*/demand + division.spare_share < division.fair_share);
    }
  }
}

}  // namespace flowdisk::host
