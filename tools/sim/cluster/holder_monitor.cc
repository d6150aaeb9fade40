#include "sim/cluster/holder_monitor.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "placement/holdings.h"
#include "placement/store_position.h"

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

/// Returns the kind of the highest extent that the running `server` has at `location`.
ExtentKind get_stored_kind(const ServerNode& server, DiskId disk,
                           const Striping::Location& location) {
  ExtentKind kind = ExtentKind::kZero;
  const RangePin pin = server.inspect_range(
      {location.group, {disk, location.range.offset}, {disk, location.range.end()}});
  server.get_role().get_store()->visit_layers(pin.range,
                                              [&](const Extent& extent) { kind = extent.kind; });
  return kind;
}

}  // namespace

void HolderMonitor::record_durable_page(ServerId server, ByteSpan page) {
  const auto commit = store::load_value<store::CommitHeader>(page);
  const store::Superblock superblock{
      .salt = commit.salt, .geometry = store::choose_geometry(servers_[server]->device.get_size())};
  if (!commit.is_seal() && superblock.geometry.is_commit_offset(commit.position.offset) &&
      store::decode_commit_header(page, commit.position.offset, superblock) &&
      (new_commits_.empty() || new_commits_.back().second.checksum != commit.checksum)) {
    new_commits_.emplace_back(server, commit);
  }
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

void HolderMonitor::collect_lost_markers() {
  using namespace store;
  for (const auto& [server, header] : std::exchange(new_commits_, {})) {
    const SimDevice& device = servers_[server]->device;
    const Buffer commit = device.read_now(header.position.offset,
                                          get_commit_bytes(header.data_bytes, header.record_bytes));
    const auto add_markers = [&](const RecordHeader& record, ByteSpan payload) {
      const bool has_entries =
          record.type == RecordType::kEntries || record.type == RecordType::kRetainedEntries;
      for (size_t offset = 0; has_entries && offset < payload.size(); offset += sizeof(Entry)) {
        const auto entry = load_value<Entry>(payload, offset);
        const Version version{record.session, entry.sequence};
        const ByteRange data{entry.get_data_offset(), entry.get_data_bytes()};
        if (entry.kind == EntryKind::kLost) {
          add_lost_marker(server, record.group, record.disk, entry.get_range(), version);
        } else if (entry.has_data() && data.offset >= header.position.offset &&
                   data.end() <= header.position.offset + commit.size()) {
          record_version(version,
                         commit.span().subspan(data.offset - header.position.offset, data.length));
        }
      }
    };
    if (const std::optional<Buffer> records = extract_records(header, commit.span())) {
      std::ignore = visit_records(records->span(), choose_geometry(device.get_size()), add_markers);
    }
  }
}

void HolderMonitor::record_version(Version version, ByteSpan data) {
  for (size_t offset = 0; offset < data.size(); offset += kSectorBytes) {
    const std::optional<StampHeader> header = decode_stamp_header(&data[offset]);
    const auto entry = header ? sectors_.find({header->disk_key, header->sector}) : sectors_.end();
    if (entry == sectors_.end()) {
      continue;
    }
    Sector& sector = entry->second;
    const VersionedValue other{version, static_cast<check::SectorValue>(header->value)};
    // Excludes a value that a fault has corrupted since the page became durable.
    const bool has_copy = std::ranges::count(sector.copies, other.value, &Copy::value) > 0;
    if (has_copy && other.value != sector.value &&
        std::ranges::count(sector.other_values, other) == 0) {
      sector.other_values.push_back(other);
    }
  }
}

void HolderMonitor::add_lost_marker(ServerId server, GroupId group, DiskId disk, ByteRange range,
                                    Version version) {
  const auto written = disks_.find(disk);
  if (written == disks_.end()) {
    return;
  }
  const uint64_t disk_key = written->second->get_history().get_disk_key();
  const Striping striping(written->second->get_placement_seed(), group_count_, stripe_bytes_);
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorBytes) {
    const auto entry =
        sectors_.find({disk_key, striping.get_disk_offset(group, offset) / kSectorBytes});
    if (entry == sectors_.end()) {
      continue;
    }
    Sector& sector = entry->second;
    if (sector.disk != nullptr) {
      add_copy(sector, sector.value, server);
    }
    for (const VersionedValue& other : sector.other_values) {
      if (other.version == version) {
        add_copy(sector, other.value, server);
      }
    }
  }
}

void HolderMonitor::record_write(SimDisk& disk, uint32_t index) {
  const std::deque<check::Request>& requests = disk.get_history().record.requests;
  const check::Request& write = requests[index];
  const uint64_t disk_key = disk.get_history().get_disk_key();
  disks_[disk.get_id()] = &disk;
  collect_lost_markers();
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
    const auto is_obsolete = [&](const VersionedValue& other) {
      return other.value == sector.value ||
             !may_be_newer(requests[other.value - 1], sector.issue_time);
    };
    sector.other_values.erase(std::ranges::remove_if(sector.other_values, is_obsolete).begin(),
                              sector.other_values.end());
  }
}

void HolderMonitor::forget_disk(const SimDisk& disk) {
  absl::erase_if(sectors_, [&](const auto& entry) { return entry.second.disk == &disk; });
}

void HolderMonitor::check_map(const pb::ClusterMap& map) {
  group_count_ = map.groups_size();
  stripe_bytes_ = map.stripe_bytes();
  collect_lost_markers();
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
    const Striping striping(sector.disk->get_placement_seed(), map.groups_size(),
                            map.stripe_bytes());
    const Striping::Location location = striping.locate_fragment({offset, kSectorBytes});
    const pb::Group& group = map.groups(static_cast<int>(location.group));
    if (group.revision() != map.epoch() || violations_.contains(location.group)) {
      continue;
    }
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
