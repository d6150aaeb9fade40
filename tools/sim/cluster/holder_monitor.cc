#include "sim/cluster/holder_monitor.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "placement/holdings.h"
#include "server/extent_merge.h"
#include "server/store_opener.h"

namespace flowdisk::sim {
namespace {

/// Bounds the cost for a run with much data. Only the sectors that are written first are checked.
constexpr size_t kMaxSectorCount = 65'536;

/// Returns true if a request that was issued at `issue_time` cannot have replaced `request`.
bool may_be_newer(const check::Request& request, Duration issue_time) {
  return request.issued != check::kNever && request.completed >= issue_time;
}

/// A tombstone has no stamp by which its copies could be found.
bool may_be_zeroed(const check::DiskRecord& record, uint64_t offset, Duration issue_time) {
  return std::ranges::any_of(record.requests, [&](const check::Request& request) {
    return request.is_mutation() && !request.is_transfer() && may_be_newer(request, issue_time) &&
           ByteRange{request.offset, request.length}.overlaps({offset, kSectorBytes});
  });
}

/// Returns the kind of the extent that the running `server` has at `location`.
ExtentKind get_stored_kind(const ServerNode& server, DiskId disk,
                           const Striping::Location& location) {
  ExtentKind kind = ExtentKind::kZero;
  server.get_role().get_store()->visit_extents(location.group, {disk, location.range.offset},
                                               {disk, location.range.end()},
                                               [&](const Extent& extent) {
                                                 kind = extent.kind;
                                                 return false;
                                               });
  return kind;
}

}  // namespace

void HolderMonitor::record_durable_page(ServerId server, ByteSpan page) {
  for (size_t offset = 0; offset < page.size(); offset += kSectorBytes) {
    const std::optional<StampHeader> header = decode_stamp_header(&page[offset]);
    if (!header || (sectors_.size() == kMaxSectorCount &&
                    !sectors_.contains({header->disk_key, header->sector}))) {
      continue;
    }
    add_copy(sectors_[{header->disk_key, header->sector}],
             static_cast<check::SectorValue>(header->value), server);
  }
}

uint64_t HolderMonitor::count_destructions(ServerId server) const {
  return servers_[server]->device.get_counters().restore_count +
         std::ranges::count(outdated_servers_, server);
}

void HolderMonitor::add_copy(Sector& sector, check::SectorValue value, ServerId server) const {
  const Copy copy{value, server, count_destructions(server)};
  if (std::ranges::count(sector.copies, copy) == 0) {
    sector.copies.push_back(copy);
  }
}

void HolderMonitor::add_lost_markers(Sector& sector, const Striping::Location& location) const {
  for (ServerId server = 0; server < servers_.size(); ++server) {
    // A write that is not durable yet may have replaced the marker, which is then retained.
    if (servers_[server]->is_serving() &&
        std::ranges::count(list_versions(*servers_[server]->get_role().get_store(), location.group,
                                         sector.disk->get_id(), location.range),
                           ExtentKind::kLost, &Extent::kind) > 0) {
      add_copy(sector, sector.value, server);
    }
  }
}

void HolderMonitor::record_write(SimDisk& disk, uint32_t index) {
  const std::deque<check::Request>& requests = disk.get_history().record.requests;
  const check::Request& write = requests[index];
  const uint64_t disk_key = disk.get_history().get_disk_key();
  const auto end = sectors_.lower_bound({disk_key, (write.offset + write.length) / kSectorBytes});
  for (auto entry = sectors_.lower_bound({disk_key, write.offset / kSectorBytes}); entry != end;
       ++entry) {
    Sector& sector = entry->second;
    sector.disk = &disk;
    sector.value = index + 1;
    sector.issue_time = std::max(sector.issue_time, write.issued);
    const auto is_replaced = [&](const Copy& copy) {
      return !may_be_newer(requests[copy.value - 1], sector.issue_time);
    };
    sector.copies.erase(std::ranges::remove_if(sector.copies, is_replaced).begin(),
                        sector.copies.end());
  }
}

void HolderMonitor::check_map(const pb::ClusterMap& map) {
  for (int server = 0; server < map.servers_size(); ++server) {
    if (map.servers(server).durable_position() == kUnreachablePosition) {
      outdated_servers_.push_back(server);
    }
  }
  if (std::ranges::count(map.groups(), map.epoch(), &pb::Group::revision) == 0) {
    return;
  }
  for (auto& [key, sector] : sectors_) {
    if (sector.disk == nullptr) {
      continue;
    }
    const uint64_t offset = key.second * kSectorBytes;
    const Striping striping(sector.disk->get_id(), map.groups_size(), map.stripe_bytes());
    const Striping::Location location = striping.locate_fragment({offset, kSectorBytes});
    const pb::Group& group = map.groups(static_cast<int>(location.group));
    if (group.revision() != map.epoch() || violations_.contains(location.group)) {
      continue;
    }
    add_lost_markers(sector, location);
    const std::vector<ServerId> copies = list_copies(sector, map, location);
    if (copies.size() < 2 &&
        !may_be_zeroed(sector.disk->get_history().record, offset, sector.issue_time)) {
      violations_.emplace(
          location.group,
          fmt::format(
              "{}: map {} finds the acknowledged write of byte {} in group {} only on servers {}",
              sector.disk->get_name(), map.epoch(), offset, location.group, copies));
    }
  }
}

std::vector<std::string> HolderMonitor::list_violations() const {
  std::vector<std::string> violations;
  for (const auto& [group, violation] : violations_) {
    if (!excused_groups_.contains(group)) {
      violations.push_back(violation);
    }
  }
  return violations;
}

std::vector<ServerId> HolderMonitor::list_copies(const Sector& sector, const pb::ClusterMap& map,
                                                 const Striping::Location& location) const {
  const std::deque<check::Request>& requests = sector.disk->get_history().record.requests;
  const std::vector<ServerId> holders = list_holders(map.groups(static_cast<int>(location.group)));
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < servers_.size(); ++server) {
    const ServerNode& node = *servers_[server];
    bool has_copy = false;
    bool has_destroyed_copy = false;
    for (const Copy& copy : sector.copies) {
      if (copy.server == server && may_be_newer(requests[copy.value - 1], sector.issue_time)) {
        const bool is_destroyed =
            copy.destruction_count != count_destructions(server) ||
            map.servers(static_cast<int>(server)).mode() == pb::ServerEntry::REMOVED;
        has_copy |= !is_destroyed;
        has_destroyed_copy |= is_destroyed;
      }
    }
    // The stamps of a dropped group stay on the device.
    has_copy = has_copy && (!node.is_serving() || get_stored_kind(node, sector.disk->get_id(),
                                                                  location) != ExtentKind::kZero);
    if (has_destroyed_copy || (has_copy && std::ranges::count(holders, server) > 0)) {
      servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace flowdisk::sim
