#include "server/limits/policy_member_cache.h"

namespace flowdisk {
namespace {

/// For each host. These bound the manager's load and this server's memory.
constexpr Duration kRequestInterval = 100ms;
constexpr size_t kMaxWaitingTaskCount = 8;

}  // namespace

void PolicyMemberCache::handle_connected(ManagerLink& manager) {
  manager_ = &manager;
  is_enforced_ = false;
  hosts_.clear();
  unrequested_hosts_.clear();
  request_timer_.cancel();
}

void PolicyMemberCache::handle_update(const pb::PolicyMemberUpdate& update) {
  is_enforced_ = true;
  for (const pb::PolicyMemberUpdate::Host& member : update.hosts()) {
    if (const auto entry = hosts_.find(member.name()); entry != hosts_.end()) {
      Host& host = entry->second;
      host.policy_tokens = {member.policy_tokens().begin(), member.policy_tokens().end()};
      host.has_unknown_policies = member.has_unknown_policies();
      for (Task& task : std::exchange(host.waiting_tasks, {})) {
        task();
      }
    }
  }
}

bool PolicyMemberCache::is_member(const std::string& host, const std::string& policy_token) const {
  if (!is_enforced_ || !manager_->is_connected()) {
    return true;
  }
  const auto entry = hosts_.find(host);
  return entry != hosts_.end() &&
         (entry->second.has_unknown_policies || entry->second.policy_tokens.contains(policy_token));
}

void PolicyMemberCache::request_update(const std::string& host, Task on_updated) {
  Host& entry = hosts_[host];
  if (on_updated && entry.waiting_tasks.size() < kMaxWaitingTaskCount) {
    entry.waiting_tasks.push_back(std::move(on_updated));
  }
  unrequested_hosts_.insert(host);
  request_timer_.start_no_later_than(entry.next_request_time);
}

void PolicyMemberCache::send_request() {
  pb::ControlMessage message;
  std::erase_if(unrequested_hosts_, [&](const std::string& name) {
    Time& request_time = hosts_.at(name).next_request_time;
    if (request_time > loop_.now()) {
      request_timer_.start_no_later_than(request_time);
      return false;
    }
    request_time = loop_.now() + kRequestInterval;
    message.mutable_policy_member_request()->add_hosts(name);
    return true;
  });
  if (message.has_policy_member_request()) {
    manager_->send(message);
  }
}

pb::PolicyDemands PolicyMemberCache::filter_demands(const std::string& host,
                                                    const pb::PolicyDemands& demands) {
  pb::PolicyDemands filtered;
  for (const pb::PolicyDemand& demand : demands.policies()) {
    if (is_member(host, demand.policy_token())) {
      *filtered.add_policies() = demand;
    } else {
      request_update(host, nullptr);
    }
  }
  return filtered;
}

}  // namespace flowdisk
