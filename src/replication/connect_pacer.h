// Bounds the connections that a host establishes at once. With hundreds of TLS handshakes in its
// queue, each would time out, and the retries and redirects would sustain that queue.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/types.h"

namespace flowdisk {

class ConnectPacer {
 public:
  /// An attempt counts until its ticket is destroyed.
  using Ticket = std::shared_ptr<void>;

  /// Retries have a bound of their own, so that those on a dead path delay no redirect.
  bool has_room(bool is_retry, Time now) {
    std::erase_if(attempts_[is_retry], [&](const Attempt& attempt) {
      return attempt.ticket.expired() || attempt.start_time <= now - kMaxCountedTime;
    });
    return attempts_[is_retry].size() < kMaxAttemptCount;
  }

  Ticket start_attempt(bool is_retry, Time now) {
    Ticket ticket = std::make_shared<bool>();
    attempts_[is_retry].push_back({ticket, now});
    return ticket;
  }

 private:
  /// All connections to 16 servers.
  static constexpr size_t kMaxAttemptCount = 64;
  /// A peer that is silent for longer takes none of this host's CPU time.
  static constexpr Duration kMaxCountedTime = 1s;

  struct Attempt {
    std::weak_ptr<void> ticket;
    Time start_time;
  };

  std::array<std::vector<Attempt>, 2> attempts_;
};

}  // namespace flowdisk
