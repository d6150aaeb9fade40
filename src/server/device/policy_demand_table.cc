#include "server/device/policy_demand_table.h"

namespace flowdisk {
namespace {

/// Several of the hosts' rounds.
constexpr Duration kDemandValidity = 300ms;
constexpr Duration kExpiryInterval = 100ms;
constexpr size_t kMaxTokenBytes = 32;

}  // namespace

pb::PolicyDemands PolicyDemandTable::exchange_demands(const std::string& host,
                                                      const pb::PolicyDemands& demands) {
  pb::PolicyDemands reply;
  std::map<std::string, Entry>& entries = entries_[host];
  for (const pb::PolicyDemand& demand : demands.policies()) {
    const std::string& token = demand.policy_token();
    if (token.size() > kMaxTokenBytes || reply.policies_size() == kMaxPolicyCount ||
        (entries.size() == kMaxPolicyCount && !entries.contains(token))) {
      continue;
    }
    Entry& entry = entries[token];
    const Counters others = update_sum(token, entry.counters, {});
    entry = {{demand.satisfied_rate(), demand.saturated_count(), demand.active_count()},
             loop_.now() + kDemandValidity};
    update_sum(token, {}, entry.counters);
    pb::PolicyDemand& sum = *reply.add_policies();
    sum.set_policy_token(token);
    sum.set_satisfied_rate(others.satisfied_rate);
    sum.set_saturated_count(others.saturated_count);
    sum.set_active_count(others.active_count);
  }
  expiry_timer_.start_no_later_than(loop_.now() + kExpiryInterval);
  return reply;
}

PolicyDemandTable::Counters PolicyDemandTable::update_sum(const std::string& policy_token,
                                                          Counters removed, Counters added) {
  Counters& sum = sums_[policy_token];
  sum.satisfied_rate += added.satisfied_rate - removed.satisfied_rate;
  sum.saturated_count += added.saturated_count - removed.saturated_count;
  sum.active_count += added.active_count - removed.active_count;
  if (sum != Counters{}) {
    return sum;
  }
  sums_.erase(policy_token);
  return {};
}

void PolicyDemandTable::expire_demands() {
  const Time now = loop_.now();
  for (auto& [host, entries] : entries_) {
    for (auto entry = entries.begin(); entry != entries.end();) {
      if (entry->second.expiry <= now) {
        update_sum(entry->first, entry->second.counters, {});
        entry = entries.erase(entry);
      } else {
        ++entry;
      }
    }
  }
  std::erase_if(entries_, [](const auto& entry) { return entry.second.empty(); });
  if (!entries_.empty()) {
    expiry_timer_.start_after(kExpiryInterval);
  }
}

}  // namespace flowdisk
