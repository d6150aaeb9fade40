// Listens on a server's addresses. One of its two networks may be down, and have no address yet.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace flowdisk {

class AddressListeners {
 public:
  AddressListeners(EventLoop& loop, Network& network, Network::AcceptCallback on_accept)
      : network_(network),
        on_accept_(std::move(on_accept)),
        retry_timer_(loop, [this] { retry_addresses(); }) {}

  /// Fails unless one address works and the others are only unassigned. Retries those.
  Result<> start(std::span<const std::string> addresses);
  /// Returns an empty string if every address works.
  std::string describe_problem() const;

 private:
  Result<> listen(const std::string& address);
  void retry_addresses();

  Network& network_;
  Network::AcceptCallback on_accept_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  /// By address.
  std::map<std::string, Error> errors_;
  Timer retry_timer_;
};

}  // namespace flowdisk
