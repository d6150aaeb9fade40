#include "server/requests/address_listeners.h"

#include <spdlog/spdlog.h>

namespace flowdisk {
namespace {

constexpr Duration kRetryInterval = 1s;

}  // namespace

Result<> AddressListeners::start(std::span<const std::string> addresses) {
  for (const std::string& address : addresses) {
    if (Result<> listening = listen(address); !listening) {
      if (listening.error().code != ErrorCode::kNotFound) {
        return listening;
      }
      errors_.emplace(address, std::move(listening.error()));
    }
  }
  if (errors_.empty()) {
    return {};
  }
  if (listeners_.empty()) {
    return std::unexpected(errors_.begin()->second);
  }
  spdlog::warn("{}; serving on the other network, and retrying", describe_problem());
  retry_timer_.start_after(kRetryInterval);
  return {};
}

std::string AddressListeners::describe_problem() const {
  return errors_.empty() ? "" : errors_.begin()->second.message;
}

Result<> AddressListeners::listen(const std::string& address) {
  Result<std::unique_ptr<Listener>> listener = network_.listen(
      address, LinkKind::kData,
      [this](std::unique_ptr<Connection> connection) { on_accept_(std::move(connection)); });
  FLOWDISK_RETURN_IF_ERROR(listener);
  listeners_.push_back(std::move(*listener));
  return {};
}

void AddressListeners::retry_addresses() {
  for (const auto& [address, error] : std::exchange(errors_, {})) {
    if (Result<> listening = listen(address)) {
      spdlog::info("now listening on '{}'", address);
    } else {
      errors_.emplace(address, std::move(listening.error()));
      retry_timer_.start_after(kRetryInterval);
    }
  }
}

}  // namespace flowdisk
