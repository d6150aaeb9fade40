// A map and scripted reports for `plan_membership`.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "server/membership/membership_planner.h"

namespace flowdisk {

class PlannerPool {
 public:
  /// `machines` has each server's machine. Every server has joined.
  explicit PlannerPool(const std::vector<int>& machines, uint32_t group_count = 60) {
    std::vector<ServerDescription> servers;
    MembershipChange change;
    for (const int machine : machines) {
      const auto server = static_cast<ServerId>(servers.size());
      servers.push_back({fmt::format("server-{}", server),
                         {fmt::format("machine-{}:{}", machine, 7400 + server)}});
      change.joins.push_back({.server = server, .store_id = 1, .incarnation = 1});
    }
    map = change_membership(create_cluster_map(1, {group_count}, servers).value(), change);
  }

  /// Creates the report if `server` has none.
  pb::MembershipReport& get_report(ServerId server) {
    const auto [entry, is_new] = reports.try_emplace(server);
    if (is_new) {
      entry->second.set_server(server);
      entry->second.set_incarnation(map.servers(server).incarnation());
      entry->second.set_eviction_count(map.servers(server).eviction_count());
    }
    return entry->second;
  }

  pb::BrokenLink& break_link(ServerId reporter, ServerId neighbor,
                             pb::BrokenLink::Fault fault = pb::BrokenLink::SILENT) {
    pb::BrokenLink& link = *get_report(reporter).add_broken_links();
    link.set_server(neighbor);
    link.set_incarnation(map.servers(neighbor).incarnation());
    link.set_eviction_count(map.servers(neighbor).eviction_count());
    link.set_fault(fault);
    return link;
  }

  void set_host_counts(ServerId server, uint32_t connected_count, uint32_t reached_count) {
    get_report(server).mutable_hosts()->set_connected_count(connected_count);
    get_report(server).mutable_hosts()->set_reached_count(reached_count);
  }

  pb::JoinOffer& offer_join(ServerId server, pb::JoinOffer::Readiness readiness) {
    pb::JoinOffer& offer = *get_report(server).mutable_join();
    offer.set_readiness(readiness);
    offer.set_previous_incarnation(map.servers(server).incarnation());
    offer.set_store_id(1);
    return offer;
  }

  /// With `is_settled`, the reports have settled and the other committers have had their time.
  /// Those of `remote_servers` have come through etcd.
  MembershipChange plan_change(bool is_settled,
                               const std::vector<ServerId>& remote_servers = {}) const {
    PoolReports input{.reserved_load = reserved_load};
    input.spaces.assign(map.servers_size(), {.capacity_bytes = kGiB});
    if (is_settled) {
      input.remote_reports.emplace();
    }
    for (auto [server, report] : reports) {
      report.set_is_settled(is_settled);
      if (std::ranges::count(remote_servers, server) == 0) {
        input.local_reports.push_back(report);
      } else if (is_settled) {
        input.remote_reports->push_back(report);
      }
    }
    return plan_membership(map, Neighborhood(map), input);
  }

  void apply_change(const MembershipChange& change) {
    map = change_membership(map, change);
    reports.clear();
  }

  pb::ClusterMap map;
  std::map<ServerId, pb::MembershipReport> reports;
  double reserved_load = 0;
};

template <typename Elements>
std::vector<ServerId> list_servers(const Elements& elements) {
  std::vector<ServerId> servers;
  servers.reserve(elements.size());
  for (const auto& element : elements) {
    servers.push_back(element.server);
  }
  return servers;
}

}  // namespace flowdisk
