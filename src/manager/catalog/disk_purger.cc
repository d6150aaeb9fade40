#include "manager/catalog/disk_purger.h"

#include <ranges>

#include "manager/snapshots/clones.h"
#include "manager/status/space_status.h"

namespace flowdisk {
namespace {

constexpr Duration kReviewInterval = 1s;
/// Lets a server move groups away, and remove the disks that an operator has just purged.
constexpr Duration kShortageDelay = 2s;
/// A rebuild or a move takes space for a while: until servers return or the old copies go. So do
/// other files on a server's file system, and the data of deleted snapshots until it is collected.
constexpr Duration kTemporaryShortageDelay = 10min;
/// Covers the servers' poll of the revocations and their removal of the data.
constexpr Duration kRequestInterval = 5s;
/// Of a server's limit. A purge aims this far below the threshold, and is not worth less.
constexpr double kReliefShare = 0.01;
/// Bounds the catalog and a new leader's load time.
constexpr size_t kMaxDeletedDiskCount = 100'000;

/// Only stored data and reserved space count: no forecast of a rebuild, no tombstones that await a
/// merge, and no data that a rollback has discarded.
struct Shortage {
  double used_bytes = 0;
  /// The ratio of `used_bytes` to the server's whole usage.
  double usage_share = 0;
  double limit_bytes = 0;
  /// The data of the server's own groups causes it, and not the copies of a substitute.
  bool is_of_home_groups = false;
};

std::optional<Shortage> find_shortage(const pb::ServerReport& report) {
  // An earlier release cannot tell what a purge would free.
  if (!report.has_data_limit_bytes()) {
    return std::nullopt;
  }
  const auto total_bytes = static_cast<double>(report.used_bytes() + report.reserved_bytes());
  const double home_share = report.home_bytes() / std::max(1.0, total_bytes);
  const double used_bytes =
      total_bytes - report.unmerged_tombstone_bytes() - report.disk_usages().discarded_bytes();
  for (const Shortage shortage :
       {Shortage(home_share * used_bytes, home_share, report.data_limit_bytes(), true),
        Shortage(used_bytes, 1, report.capacity_bytes(), false)}) {
    if (shortage.used_bytes > kNearlyFullFraction * shortage.limit_bytes) {
      return shortage;
    }
  }
  return std::nullopt;
}

}  // namespace

DiskPurger::DiskPurger(LeaderState& state)
    : state_(state),
      review_time_(state.loop.now()),
      review_timer_(state.loop, [this] { review_disks(); }) {
  review_timer_.start_after(kReviewInterval);
}

Time DiskPurger::get_retention_start(const pb::DiskRecord& disk) const {
  const auto start = retention_starts_.find(DeletionKey(disk.id(), disk.deletion_time_ms()));
  return start == retention_starts_.end() ? review_time_ : start->second;
}

int64_t DiskPurger::get_purge_time_ms(const pb::DiskRecord& disk) const {
  const WallTime start =
      state_.loop.get_wall_time() - (state_.loop.now() - get_retention_start(disk));
  return std::max<int64_t>(disk.deletion_time_ms(), start.time_since_epoch() / 1ms) +
         state_.config.deletion_retention / 1ms;
}

void DiskPurger::review_disks() {
  absl::flat_hash_map<DeletionKey, Time> starts;
  for (const auto& [id, disk] : state_.catalog.get_deleted_disks()) {
    starts[{disk.id(), disk.deletion_time_ms()}] = get_retention_start(disk);
  }
  retention_starts_ = std::move(starts);
  review_time_ = state_.loop.now();
  const std::vector<ServerId> full_servers = update_shortages();
  if (retention_starts_.empty()) {
    review_timer_.start_after(kReviewInterval);
    return;
  }
  if (!full_servers.empty() && review_time_ >= next_request_time_) {
    request_disk_usages(full_servers);
  }
  state_.writer.submit(
      [this](CatalogChange& change) -> Result<> {
        plan_expired_purges(change);
        return {};
      },
      [this](const Result<>&) { review_timer_.start_after(kReviewInterval); });
}

std::vector<ServerId> DiskPurger::update_shortages() {
  const pb::ClusterMap& map = state_.pool.get_map();
  const bool is_moving = summarize_groups(map).moving_count > 0;
  std::vector<ServerId> full_servers;
  for (ServerId server = 0; std::cmp_less(server, map.servers_size()); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    const auto& report = state_.pool.get_server(server).report;
    const std::optional<Shortage> shortage =
        report && entry.is_up() && state_.peers.is_connected(Role::kServer, entry.name())
            ? find_shortage(*report)
            : std::nullopt;
    if (!shortage) {
      shortage_starts_.erase(server);
    } else if (review_time_ - shortage_starts_.emplace(server, review_time_).first->second >=
               (shortage->is_of_home_groups && !is_moving && !report->is_limit_reduced() &&
                        !report->has_collection_backlog()
                    ? kShortageDelay
                    : kTemporaryShortageDelay)) {
      full_servers.push_back(server);
    }
  }
  if (shortage_starts_.empty()) {
    purged_disks_.clear();
  }
  return full_servers;
}

void DiskPurger::request_disk_usages(const std::vector<ServerId>& full_servers) {
  const auto next = std::ranges::upper_bound(full_servers, last_requested_server_);
  const ServerId server = next == full_servers.end() ? full_servers.front() : *next;
  last_requested_server_ = server;
  next_request_time_ = review_time_ + kRequestInterval;
  pb::ControlMessage message;
  pb::DiskUsageRequest& request = *message.mutable_disk_usage_request();
  request.mutable_disks()->Assign(purged_disks_.begin(), purged_disks_.end());
  for (const auto& [id, disk] : state_.catalog.get_deleted_disks()) {
    for (const DiskId part : list_lineage_disks(state_.catalog, disk)) {
      request.add_disks(part);
    }
  }
  state_.peers.send_to_peer(Role::kServer, state_.pool.get_map().servers(server).name(), message);
}

void DiskPurger::handle_report(const pb::ServerReport& report) {
  if (report.has_disk_usages()) {
    state_.writer.submit(
        [this, report](CatalogChange& change) -> Result<> {
          plan_space_purges(report, change);
          return {};
        },
        [](const Result<>&) {});
  }
}

std::vector<const pb::DiskRecord*> DiskPurger::list_disks() const {
  std::vector<std::tuple<Time, int64_t, DiskId, const pb::DiskRecord*>> entries;
  for (const auto& [id, disk] : state_.catalog.get_deleted_disks()) {
    entries.emplace_back(get_retention_start(disk), disk.deletion_time_ms(), disk.id(), &disk);
  }
  std::ranges::sort(entries);
  const auto disks = std::views::elements<3>(entries);
  return {disks.begin(), disks.end()};
}

void DiskPurger::plan_expired_purges(CatalogChange& change) const {
  const std::vector<const pb::DiskRecord*> disks = list_disks();
  for (size_t index = 0; index < disks.size(); ++index) {
    const pb::DiskRecord& disk = *disks[index];
    if (state_.loop.now() - get_retention_start(disk) >= state_.config.deletion_retention &&
        state_.loop.get_wall_time().time_since_epoch() / 1ms >= get_purge_time_ms(disk)) {
      plan_purge(disk, "its retention has ended", change);
    } else if (disks.size() - index > kMaxDeletedDiskCount) {
      plan_purge(disk, "the pool has its maximum of deleted disks", change);
    }
  }
}

void DiskPurger::plan_space_purges(const pb::ServerReport& report, CatalogChange& change) {
  const std::optional<Shortage> shortage = find_shortage(report);
  if (!shortage) {
    return;
  }
  const auto& usages = report.disk_usages().used_bytes();
  const auto get_bytes = [&](DiskId disk) {
    const auto usage = usages.find(disk);
    return usage == usages.end() ? 0 : shortage->usage_share * usage->second;
  };
  // A purge frees the layers of a disk's rollbacks too, and counts for nothing while it has a
  // clone.
  const DiskIdSet origins = list_clone_origins(state_.catalog);
  const auto get_freed_bytes = [&](const pb::DiskRecord& disk) {
    double bytes = 0;
    for (const DiskId part : list_lineage_disks(state_.catalog, disk)) {
      bytes += get_bytes(part);
    }
    return origins.contains(get_lineage(disk)) ? 0 : bytes;
  };
  // The data of a disk that has been purged since is about to go.
  double used_bytes = shortage->used_bytes;
  for (const auto& [id, bytes] : usages) {
    const pb::DiskRecord* disk = state_.catalog.find_any_disk(id);
    const pb::DiskRecord* owner =
        disk != nullptr ? state_.catalog.find_lineage_disk(get_lineage(*disk)) : nullptr;
    const bool is_kept = (disk != nullptr && origins.contains(get_lineage(*disk))) ||
                         (owner != nullptr && owner->deletion_time_ms() == 0);
    used_bytes -= is_kept ? 0 : get_bytes(id);
  }
  const std::vector<const pb::DiskRecord*> disks = list_disks();
  double deleted_bytes = 0;
  for (const pb::DiskRecord* disk : disks) {
    deleted_bytes += get_freed_bytes(*disk);
  }
  const double excess_bytes =
      used_bytes + deleted_bytes - kNearlyFullFraction * shortage->limit_bytes;
  const double relief_bytes = kReliefShare * shortage->limit_bytes;
  if (excess_bytes <= 0 || deleted_bytes < relief_bytes) {
    return;
  }
  // If the other disks alone exceed a reduced limit, only room in the file system ends the
  // shortage.
  if (report.is_limit_reduced() && used_bytes >= shortage->limit_bytes) {
    return;
  }
  // Keeps the newest disks that fit, and so also an old one that is too small to matter.
  double kept_bytes = std::max(deleted_bytes - excess_bytes - relief_bytes, relief_bytes / 2);
  for (const pb::DiskRecord* disk : std::views::reverse(disks)) {
    if (const double bytes = get_freed_bytes(*disk); bytes <= kept_bytes) {
      kept_bytes -= bytes;
    } else {
      plan_purge(*disk, "the pool needs its space", change);
      std::ranges::copy(list_lineage_disks(state_.catalog, *disk),
                        std::back_inserter(purged_disks_));
    }
  }
}

void DiskPurger::plan_purge(const pb::DiskRecord& disk, std::string_view reason,
                            CatalogChange& change) const {
  change.purge_disk(disk);
  change.add_event(pb::EventRecord::DISK_PURGED, state_.config.name, disk,
                   fmt::format("purged disk {}, because {}", disk.name(), reason));
}

}  // namespace flowdisk
