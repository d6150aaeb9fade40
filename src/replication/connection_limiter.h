// Bounds the handshakes that one host causes, whatever the number of servers.
#pragma once

#include <map>
#include <memory>

#include "replication/route.h"

namespace flowdisk {

class ConnectionLimiter {
 public:
  /// Returns null while `hop` has the maximum number of permits. Each hop has its own, so that
  /// attempts on a failed network do not delay those on the other.
  std::shared_ptr<const void> acquire_permit(const FirstHop& hop) {
    const std::shared_ptr<const int>& permit =
        permits_.try_emplace(hop, std::make_shared<int>()).first->second;
    return permit.use_count() <= kMaxPermitCount ? permit : nullptr;
  }

  /// A redirect is *speculative* if its server is probably not running. Each costs a forwarder a
  /// handshake, so all servers share one rate of them. Returns true if one may start now.
  bool admit_speculative_redirect(Time now) {
    if (now < next_redirect_time_ && now >= unlimited_end_time_) {
      return false;
    }
    next_redirect_time_ = now + kSpeculativeRedirectInterval;
    return true;
  }
  /// A speculative redirect has reached its server, so those to the other servers may too.
  void record_speculative_success(Time now) { unlimited_end_time_ = now + kUnlimitedDuration; }

 private:
  static constexpr long kMaxPermitCount = 64;
  static constexpr Duration kSpeculativeRedirectInterval = 500ms;
  /// Lets every server try several forwarders.
  static constexpr Duration kUnlimitedDuration = 3s;

  /// Each permit is a copy of its hop's pointer.
  std::map<FirstHop, std::shared_ptr<const int>> permits_;
  Time next_redirect_time_;
  Time unlimited_end_time_;
};

}  // namespace flowdisk
