#include "server/membership/epoch_activator.h"

#include "placement/unused_epoch.h"

namespace flowdisk {
namespace {

constexpr Duration kRetryDelay = 100ms;

}  // namespace

void EpochActivator::request_activation() {
  if (!std::exchange(is_requested_, true)) {
    propose_activation();
  }
}

void EpochActivator::propose_activation() {
  MapReplica& maps = context_.maps;
  const auto is_needed = [&maps] {
    return maps.is_up() && has_unused_epoch(maps.get_map(), maps.get_own_id());
  };
  is_requested_ = is_needed();
  if (is_requested_) {
    maps.propose(
        [&maps, is_needed] {
          return is_needed() ? std::optional(activate_epochs(maps.get_map(), maps.get_own_id()))
                             : std::nullopt;
        },
        [this] { retry_timer_.start_after(kRetryDelay); });
  }
}

}  // namespace flowdisk
