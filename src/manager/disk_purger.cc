#include "manager/disk_purger.h"

#include "manager/space_status.h"

namespace flowdisk {
namespace {

constexpr Duration kReviewInterval = 1s;
/// Covers the servers' poll of the revocations, the start of their removal and their next report.
constexpr Duration kSpaceReportDelay = 5s;
/// Bounds the catalog and a new leader's load time.
constexpr size_t kMaxDeletedDiskCount = 100'000;

}  // namespace

DiskPurger::DiskPurger(LeaderState& state)
    : state_(state), review_timer_(state.loop, [this] { review_disks(); }) {
  review_timer_.start_after(kReviewInterval);
}

int64_t DiskPurger::get_purge_time_ms(const pb::DiskRecord& disk) const {
  return disk.deletion_time_ms() + state_.config.deletion_retention / 1ms;
}

void DiskPurger::review_disks() {
  if (state_.catalog.get_deleted_disks().empty()) {
    previous_batch_count_ = 0;
    review_timer_.start_after(kReviewInterval);
    return;
  }
  const size_t batch_count = plan_space_batch();
  state_.writer.submit(
      [this, batch_count](CatalogChange& change) -> Result<> {
        plan_purges(batch_count, change);
        return {};
      },
      [this](const Result<>&) {
        review_timer_.start_after(previous_batch_count_ > 0 ? kSpaceReportDelay : kReviewInterval);
      });
}

size_t DiskPurger::plan_space_batch() {
  const pb::ClusterMap& map = state_.pool.get_map();
  uint64_t used_bytes = 0;
  bool needs_space = false;
  for (int server = 0; server < map.servers_size(); ++server) {
    if (const auto& report = state_.pool.get_server(server).report;
        report && map.servers(server).is_up()) {
      used_bytes += report->used_bytes();
      needs_space |= is_nearly_full(*report);
    }
  }
  const bool is_freeing = used_bytes < std::exchange(previous_used_bytes_, used_bytes);
  if (!needs_space) {
    previous_batch_count_ = 0;
    return 0;
  }
  if (previous_batch_count_ > 0 && is_freeing) {
    return 0;
  }
  previous_batch_count_ = std::clamp<size_t>(2 * previous_batch_count_, 1, kMaxDeletedDiskCount);
  return previous_batch_count_;
}

void DiskPurger::plan_purges(size_t space_batch_count, CatalogChange& change) const {
  std::vector<const pb::DiskRecord*> disks;
  for (const auto& [id, disk] : state_.catalog.get_deleted_disks()) {
    disks.push_back(&disk);
  }
  std::ranges::sort(disks, {}, [](const pb::DiskRecord* disk) {
    return std::pair(disk->deletion_time_ms(), disk->id());
  });
  const int64_t now_ms = state_.loop.get_wall_time().time_since_epoch() / 1ms;
  for (size_t index = 0; index < disks.size(); ++index) {
    const pb::DiskRecord& disk = *disks[index];
    std::string_view reason;
    if (get_purge_time_ms(disk) <= now_ms) {
      reason = "its retention has ended";
    } else if (disks.size() - index > kMaxDeletedDiskCount) {
      reason = "the pool has its maximum of deleted disks";
    } else if (space_batch_count == 0) {
      return;
    } else if (disk.attach_epoch() != 0 || disk.attach_epoch_floor() != 0) {
      reason = "the pool needs its space";
      --space_batch_count;
    } else {
      continue;
    }
    change.purge_disk(disk);
    change.add_event(pb::EventRecord::DISK_PURGED, state_.config.name, disk,
                     fmt::format("purged disk {}, because {}", disk.name(), reason));
  }
}

}  // namespace flowdisk
