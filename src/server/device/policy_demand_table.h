// Sums the hosts' demands for each aggregated reservation, so that they can divide it without a
// manager. The state is volatile: hosts repeat their demands.
#pragma once

#include <map>
#include <string>

#include "protocol/client.pb.h"
#include "runtime/event_loop.h"

namespace flowdisk {

class PolicyDemandTable {
 public:
  /// Per host.
  static constexpr size_t kMaxPolicyCount = 1024;

  explicit PolicyDemandTable(EventLoop& loop)
      : loop_(loop), expiry_timer_(loop, [this] { expire_demands(); }) {}

  /// Stores the demands of `host`, and returns the sums over the other hosts. Omits a policy whose
  /// token is too long, or that is beyond `kMaxPolicyCount`.
  pb::PolicyDemands exchange_demands(const std::string& host, const pb::PolicyDemands& demands);

 private:
  struct Counters {
    uint64_t satisfied_rate = 0;
    uint32_t saturated_count = 0;
    uint32_t active_count = 0;

    bool operator==(const Counters&) const = default;
  };
  struct Entry {
    Counters counters;
    Time expiry;
  };

  /// Replaces `removed` by `added` in the sum of a policy, and returns the new sum.
  Counters update_sum(const std::string& policy_token, Counters removed, Counters added);
  void expire_demands();

  EventLoop& loop_;
  /// By host, then by policy token.
  std::map<std::string, std::map<std::string, Entry>> entries_;
  /// By policy token. Only the sums that are not zero.
  std::map<std::string, Counters> sums_;
  Timer expiry_timer_;
};

}  // namespace flowdisk
