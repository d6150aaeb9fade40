#include "manager/peers/policy_member_feed.h"

#include "manager/catalog/ownership.h"
#include "protocol/attachment_token.h"

namespace flowdisk {
namespace {

/// Covers the last replies of a disk that a host releases, and the reconciliation of its inventory.
constexpr Duration kGracePeriod = 5s;
constexpr Duration kMinBroadcastInterval = 1s;

}  // namespace

PolicyMemberFeed::PolicyMemberFeed(EventLoop& loop, Catalog& catalog, PeerTable& peers,
                                   const HostProcessTable& processes, std::string secret)
    : loop_(loop),
      catalog_(catalog),
      peers_(peers),
      processes_(processes),
      secret_(std::move(secret)),
      first_update_time_(loop.now() + kGracePeriod) {
  catalog.add_observer(std::bind_front(&PolicyMemberFeed::handle_disk_changed, this));
}

void PolicyMemberFeed::handle_host_connected(const std::string& host) {
  if (processes_.is_absent_since_restore(host) &&
      (has_broadcast_ || broadcast_timer_.is_pending())) {
    start_grace_period(host, "");
  }
}

void PolicyMemberFeed::handle_server_connected(const std::string& server) {
  if (has_broadcast_) {
    handle_request(server, {});
  }
}

void PolicyMemberFeed::handle_request(const std::string& server,
                                      const pb::PolicyMemberRequest& request) {
  pb::ControlMessage message;
  pb::PolicyMemberUpdate& update = *message.mutable_policy_member_update();
  for (const std::string& host : request.hosts()) {
    add_host(host, update);
  }
  peers_.send_to_peer(Role::kServer, server, message);
}

void PolicyMemberFeed::handle_disk_changed(const pb::DiskRecord* before,
                                           const pb::DiskRecord* after) {
  if (!has_broadcast_ && after != nullptr && catalog_.is_aggregated(*after)) {
    broadcast_timer_.start_no_later_than(first_update_time_);
  }
  if (before == nullptr || !catalog_.is_aggregated(*before)) {
    return;
  }
  for (const std::string& host : list_export_hosts(*before)) {
    if (after == nullptr || after->policy_name() != before->policy_name() ||
        (host != after->host() && host != after->standby_host())) {
      start_grace_period(host, before->policy_name());
    }
  }
}

void PolicyMemberFeed::start_grace_period(const std::string& host, const std::string& policy) {
  grace_end_times_[host][policy] = loop_.now() + kGracePeriod;
  broadcast_timer_.start_no_later_than(loop_.now() + kGracePeriod);
}

void PolicyMemberFeed::broadcast_update() {
  has_broadcast_ = true;
  const Time now = loop_.now();
  pb::ControlMessage message;
  pb::PolicyMemberUpdate& update = *message.mutable_policy_member_update();
  for (auto& [host, end_times] : grace_end_times_) {
    if (std::erase_if(end_times, [&](const auto& entry) { return entry.second <= now; }) > 0) {
      add_host(host, update);
    }
    for (const auto& [policy, end_time] : end_times) {
      broadcast_timer_.start_no_later_than(std::max(end_time, now + kMinBroadcastInterval));
    }
  }
  std::erase_if(grace_end_times_, [](const auto& entry) { return entry.second.empty(); });
  for (const std::string& server : peers_.list_names(Role::kServer)) {
    peers_.send_to_peer(Role::kServer, server, message);
  }
}

void PolicyMemberFeed::add_host(const std::string& host, pb::PolicyMemberUpdate& update) const {
  std::set<std::string_view> policies;
  for (const DiskId id : catalog_.get_host_disks(host)) {
    if (const pb::DiskRecord& disk = *catalog_.find_disk(id); catalog_.is_aggregated(disk)) {
      policies.insert(disk.policy_name());
    }
  }
  if (const auto* end_times = find_value(grace_end_times_, host)) {
    for (const auto& [policy, end_time] : *end_times) {
      policies.insert(policy);
    }
  }
  pb::PolicyMemberUpdate::Host& entry = *update.add_hosts();
  entry.set_name(host);
  entry.set_has_unknown_policies(policies.erase("") > 0 ||
                                 processes_.is_absent_since_restore(host));
  for (const std::string_view policy : policies) {
    entry.add_policy_tokens(compute_policy_token(secret_, policy));
  }
}

}  // namespace flowdisk
