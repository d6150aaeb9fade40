#include "manager/peers/handover_window.h"

#include <algorithm>
#include <ranges>

#include "manager/catalog/ownership.h"
#include "manager/pool/pool_monitor.h"
#include "placement/unchecked_store.h"

namespace flowdisk {
namespace {

constexpr Duration kTickInterval = 1s;
/// A host that reaches the manager sends its log at the release, and again within a second of the
/// failure of a server. The rest covers the servers' next position records and a reconnection.
constexpr int kPeriodTickCount = 5;
constexpr Duration kMaxReportAge = 2s;

}  // namespace

HandoverWindow::HandoverWindow(EventLoop& loop, Leadership& leadership, Catalog& catalog,
                               const PoolMonitor& pool, uint64_t closed_revision)
    : loop_(loop), leadership_(leadership), pool_(pool), closed_revision_(closed_revision) {
  for (const auto* disks : {&catalog.get_disks(), &catalog.get_deleted_disks()}) {
    for (const pb::DiskRecord& disk : std::views::values(*disks)) {
      if (!disk.previous_host().empty() && disk.revision() > closed_revision) {
        windows_[{disk.id(), disk.previous_host()}] = {track_period()};
        current_.max_revision = std::max(current_.max_revision, disk.revision());
      }
    }
  }
  catalog.add_observer(std::bind_front(&HandoverWindow::handle_change, this));
  tick_timer_.start_after(kTickInterval);
}

void HandoverWindow::handle_change(const pb::DiskRecord* before, const pb::DiskRecord* after) {
  if (before != nullptr) {
    for (const std::string& host : list_export_hosts(*before)) {
      if (after == nullptr || (host != after->host() && host != after->standby_host())) {
        windows_[{before->id(), host}] = {track_period(), before->attach_epoch()};
      }
    }
  }
  if (after != nullptr && !after->previous_host().empty() && after->revision() > closed_revision_) {
    current_.max_revision = std::max(current_.max_revision, after->revision());
  }
  if (!current_.is_empty() && !tick_timer_.is_pending()) {
    tick_timer_.start_after(kTickInterval);
  }
}

std::vector<std::string> HandoverWindow::list_hosts(DiskId disk) const {
  std::vector<std::string> hosts;
  for (auto entry = windows_.lower_bound({disk, ""});
       entry != windows_.end() && entry->first.first == disk; ++entry) {
    hosts.push_back(entry->first.second);
  }
  return hosts;
}

void HandoverWindow::handle_release(DiskId disk, const std::string& host, uint32_t attach_epoch) {
  if (const auto entry = windows_.find({disk, host}); entry != windows_.end()) {
    entry->second.is_released |= attach_epoch >= entry->second.attach_epoch;
  }
}

bool HandoverWindow::is_released(DiskId disk, const std::string& host) const {
  const auto entry = windows_.find({disk, host});
  return entry != windows_.end() && entry->second.is_released;
}

uint64_t HandoverWindow::track_period() {
  current_.is_tracked = true;
  tick_timer_.start_no_later_than(loop_.now() + kTickInterval);
  return period_number_;
}

bool HandoverWindow::is_pool_settled() const {
  const pb::ClusterMap& map = pool_.get_map();
  for (int server = 0; server < map.servers_size(); ++server) {
    const ServerActivity& activity = pool_.get_server(server);
    if (map.servers(server).is_up() &&
        (!activity.report || activity.report_time < loop_.now() - kMaxReportAge ||
         activity.report->is_starting() || activity.report->is_position_overdue())) {
      return false;
    }
  }
  // A degraded group may still return to the server that has failed, and so to its older image.
  return summarize_groups(map).degraded_count == 0 &&
         std::ranges::none_of(map.groups(), may_read_unchecked_store);
}

void HandoverWindow::handle_tick() {
  settled_tick_count_ = is_pool_settled() ? settled_tick_count_ + 1 : 0;
  if (settled_tick_count_ >= kPeriodTickCount && !is_committing_) {
    settled_tick_count_ = 0;
    close_previous_period();
  }
  if (!current_.is_empty() || !previous_.is_empty()) {
    tick_timer_.start_after(kTickInterval);
  }
}

void HandoverWindow::close_previous_period() {
  ++period_number_;
  absl::erase_if(
      windows_, [this](const auto& entry) { return is_period_closed(entry.second.period_number); });
  const uint64_t revision = std::exchange(previous_, std::exchange(current_, {})).max_revision;
  if (revision > closed_revision_) {
    closed_revision_ = revision;
    is_committing_ = true;
    leadership_.commit(
        {.mutations = {{std::string(kClosedHandoversKey), std::to_string(revision)}}},
        lifetime_.guard([this](const Result<int64_t>&) { is_committing_ = false; }));
  }
}

}  // namespace flowdisk
