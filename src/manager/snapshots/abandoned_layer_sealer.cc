#include "manager/snapshots/abandoned_layer_sealer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/leader_state.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxRunningCount = 256;
constexpr Duration kMinRetryDelay = 1s;
/// Each attempt may use up one of the disk's layers.
constexpr Duration kMaxRetryDelay = 24h;

}  // namespace

void AbandonedLayerSealer::handle_report(const pb::ServerReport& report) {
  for (const pb::SnapshotId& unsealed : report.unsealed_layers()) {
    const DiskId id = unsealed.disk();
    const pb::DiskRecord* disk = state_.catalog.find_disk(id);
    const auto backoff = backoffs_.find(id);
    if (disk == nullptr || disk->has_unknown_layers() ||
        unsealed.layer() < disk->layers().sealed_layer() || !disk->standby_host().empty() ||
        state_.snapshots.is_locked(id) ||
        (!disk->host().empty() && !state_.peers.is_connected(Role::kHost, disk->host())) ||
        (backoff != backoffs_.end() && backoff->second.retry_time > state_.loop.now()) ||
        running_count_ == kMaxRunningCount) {
      continue;
    }
    backoffs_[id].retry_time = Time::max();
    ++running_count_;
    state_.snapshots.create_snapshots(
        {{.disk = disk->name()}}, "",
        [this, id](const Result<size_t>& result) { finish_attempt(id, result); });
  }
}

void AbandonedLayerSealer::finish_attempt(DiskId disk, const Result<size_t>& result) {
  --running_count_;
  if (result) {
    backoffs_.erase(disk);
    return;
  }
  Backoff& backoff = backoffs_.at(disk);
  backoff.delay = std::clamp(2 * backoff.delay, kMinRetryDelay, kMaxRetryDelay);
  backoff.retry_time = state_.loop.now() + backoff.delay;
  spdlog::warn("cannot seal the layer of a failed snapshot of disk {:x}; next attempt in {} s: {}",
               disk, backoff.delay / 1s, result.error().message);
}

}  // namespace flowdisk
