#include "replication/forwarder_choice.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <map>

namespace flowdisk {
namespace {

constexpr size_t kServerAttemptCount = 2;
constexpr Duration kSamplingInterval = 500ms;
/// A coordinator's transit time is the minimum of this many intervals, which excludes a pause.
constexpr size_t kSampleCount = 3;
/// Per link and interval. Fewer replies do not cover a coordinator's pauses.
constexpr int64_t kMinReplyCount = 4;
/// A slow coordinator gets requests again after this time. Pings would not show a limit of its
/// rate.
constexpr Duration kSampleLifetime = 30s;
/// No further coordinator is avoided for this long after the moved requests have slowed the others.
constexpr Duration kOverloadDelay = 10s;

bool is_much_slower(Duration transit_time, Duration reference) {
  return transit_time > 3 * reference / 2 + 1ms;
}

/// `values` must not be empty.
Duration compute_lower_median(std::vector<Duration> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

uint64_t compute_host_key(std::string_view name) {
  const std::string_view prefix = name.substr(0, name.find_last_not_of("0123456789") + 1);
  uint32_t number = 0;
  std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  return uint64_t{compute_crc32c(std::as_bytes(std::span(prefix)))} + number;
}

ForwarderSelector::ForwarderSelector(const PoolClientConfig& config, const PoolView& pool)
    : config_(config), pool_(pool), coordinators_(config.coordinators.size()) {}

std::optional<RouteTarget> ForwarderSelector::select_forwarder(ServerId server, size_t attempt) {
  std::vector<RouteTarget> reachable_servers;
  for (ServerId other = 0; pool_.map && other < static_cast<ServerId>(pool_.map->servers_size());
       ++other) {
    if (auto target = pool_.links[other]->find_direct_target();
        config_.forwards_through_servers && target && other != server) {
      reachable_servers.push_back(std::move(*target));
    }
  }
  const size_t count = coordinators_.size();
  const size_t cycle_length = count + std::min(reachable_servers.size(), kServerAttemptCount);
  if (cycle_length == 0) {
    return std::nullopt;
  }
  if (const size_t rank = attempt % cycle_length; rank < count) {
    const NodeAddress& coordinator = config_.coordinators[order_coordinators(server)[rank]];
    return RouteTarget{{Role::kCoordinator, coordinator.name}, coordinator.address, {}, rank};
  }
  RouteTarget target = reachable_servers[pool_.loop.generate_random() % reachable_servers.size()];
  target.rank = count;
  return target;
}

void ForwarderSelector::handle_route_change() {
  if (coordinators_.size() > 1 && !sampling_timer_.is_pending()) {
    sampling_timer_.start_after(kSamplingInterval);
  }
}

std::vector<size_t> ForwarderSelector::order_coordinators(ServerId server) const {
  const size_t count = coordinators_.size();
  const uint64_t host_key = compute_host_key(config_.host_name);
  const uint64_t key = host_key + server;
  // The links that share a first choice get consecutive indexes, also across consecutive hosts.
  const uint64_t links_per_coordinator = (pool_.links.size() + count - 1) / count;
  const uint64_t link_index = host_key * links_per_coordinator + server / count;
  std::vector<size_t> indexes;
  for (const bool is_slow : {false, true}) {
    for (size_t rank = 0; rank < count; ++rank) {
      const size_t distance = rank == 0 ? 0 : 1 + (link_index + rank) % (count - 1);
      if (const size_t index = (key + distance) % count; coordinators_[index].is_slow == is_slow) {
        indexes.push_back(index);
      }
    }
  }
  return indexes;
}

void ForwarderSelector::run_sampling_step() {
  const Time now = pool_.loop.now();
  record_transit_times(now);
  if (update_slow_coordinators(now)) {
    rerank_routes();
  }
  if (std::ranges::any_of(coordinators_, &CoordinatorState::is_slow) ||
      std::ranges::any_of(
          link_samples_, [](const LinkSample& sample) { return !sample.forwarder_name.empty(); })) {
    sampling_timer_.start_after(kSamplingInterval);
  }
}

void ForwarderSelector::record_transit_times(Time now) {
  std::map<std::string, std::vector<Duration>> link_times;
  link_samples_.resize(pool_.links.size());
  for (ServerId server = 0; server < pool_.links.size(); ++server) {
    const ServerState& state = pool_.links[server]->get_state();
    const LinkSample previous =
        std::exchange(link_samples_[server], {state.forwarder_name, state.due_totals});
    if (const DueTotals totals = state.due_totals - previous.totals;
        previous.forwarder_name == state.forwarder_name && totals.count >= kMinReplyCount) {
      link_times[state.forwarder_name].push_back(totals.transit_time / totals.count);
    }
  }
  for (size_t index = 0; index < coordinators_.size(); ++index) {
    CoordinatorState& coordinator = coordinators_[index];
    // The last requests on a slow coordinator would show it without load.
    if (const auto times = link_times.find(config_.coordinators[index].name);
        times != link_times.end() && !coordinator.is_slow) {
      // A transit time includes the server's socket queue. The median excludes a slow server.
      coordinator.transit_times.push_back(compute_lower_median(times->second));
      coordinator.sample_time = now;
      if (coordinator.transit_times.size() > kSampleCount) {
        coordinator.transit_times.pop_front();
      }
    }
  }
}

bool ForwarderSelector::update_slow_coordinators(Time now) {
  const auto has_samples = [&](const CoordinatorState& coordinator) {
    return coordinator.transit_times.size() == kSampleCount &&
           now < coordinator.sample_time + kSampleLifetime;
  };
  std::vector<Duration> transit_times;
  for (const CoordinatorState& coordinator : coordinators_) {
    if (has_samples(coordinator)) {
      transit_times.push_back(std::ranges::min(coordinator.transit_times));
    }
  }
  const Duration median = transit_times.empty() ? 0s : compute_lower_median(transit_times);
  if (std::ranges::none_of(coordinators_, &CoordinatorState::is_slow)) {
    balanced_median_ = median;
  } else if (is_much_slower(median, balanced_median_)) {
    // The others lack the capacity, and would be avoided one after another.
    earliest_avoidance_time_ = now + kOverloadDelay;
  }
  bool has_changed = false;
  for (size_t index = 0; index < coordinators_.size(); ++index) {
    CoordinatorState& coordinator = coordinators_[index];
    const bool is_slow = (coordinator.is_slow || now >= earliest_avoidance_time_) &&
                         has_samples(coordinator) &&
                         is_much_slower(std::ranges::min(coordinator.transit_times), median);
    if (is_slow && !coordinator.is_slow) {
      spdlog::info("avoiding {}: its transit time is {:.1f} ms, and the median is {:.1f} ms",
                   config_.coordinators[index].name,
                   1e3 * to_seconds(std::ranges::min(coordinator.transit_times)),
                   1e3 * to_seconds(median));
    }
    has_changed |= std::exchange(coordinator.is_slow, is_slow) != is_slow;
  }
  return has_changed;
}

void ForwarderSelector::rerank_routes() {
  const size_t slow_count = std::ranges::count_if(coordinators_, &CoordinatorState::is_slow);
  for (ServerId server = 0; server < pool_.links.size(); ++server) {
    std::vector<std::string_view> names;
    for (const size_t index : order_coordinators(server)) {
      names.emplace_back(config_.coordinators[index].name);
    }
    pool_.links[server]->get_routes().rerank_coordinators(names, names.size() - slow_count);
  }
}

}  // namespace flowdisk
