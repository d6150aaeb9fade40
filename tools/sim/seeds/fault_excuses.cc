#include "sim/seeds/fault_excuses.h"

#include <algorithm>

#include "placement/striping.h"
#include "store/format.h"

namespace flowdisk::sim {
namespace {

using check::Outcome;
using check::Request;

/// Less than the time from a server's start until it replaces its copy.
constexpr Duration kInspectionInterval = 100ms;

bool has_sector(const Request& request, uint64_t offset) {
  return request.type != check::RequestType::kFlush && request.issued != check::kNever &&
         ByteRange{request.offset, request.length}.overlaps({offset, kSectorBytes});
}

/// Returns true if a request of the sector at `offset` succeeded after `time` and before `read`.
bool has_success_between(const check::DiskRecord& record, uint64_t offset, Duration time,
                         const Request& read, bool needs_mutation) {
  return std::ranges::any_of(record.requests, [&](const Request& request) {
    return request.outcome == Outcome::kSuccess && has_sector(request, offset) &&
           (request.is_mutation() || !needs_mutation) && request.completed <= read.issued &&
           request.issued > time;
  });
}

uint64_t compute_disk_key(const std::string& disk_name) {
  std::array<uint8_t, kSectorBytes> sector;
  check::SectorStamper(kStampRunId, disk_name).stamp_sectors(sector, 0, 0);
  return decode_stamp_header(reinterpret_cast<const std::byte*>(sector.data())).value().disk_key;
}

std::optional<Extent> find_extent(const ServerNode& server, DiskId disk,
                                  const Striping::Location& location) {
  std::optional<Extent> found;
  if (const BlockStore* store = server.is_running() ? server.get_role().get_store() : nullptr) {
    store->visit_extents(location.group, {disk, location.range.offset},
                         {disk, location.range.end()}, [&](const Extent& extent) {
                           found = extent;
                           return false;
                         });
  }
  return found;
}

/// `last_in_doubt_version` carries the other copy's version to the next call, because a backfilling
/// member may replace it within milliseconds of the loss's discovery.
std::optional<SectorLoss> classify_loss(SimCluster& cluster, DiskId disk,
                                        const Striping::Location& location,
                                        std::optional<Version>& last_in_doubt_version) {
  const pb::Group& group = cluster.get_map().groups(static_cast<int>(location.group));
  std::optional<Extent> lost;
  std::optional<Version> in_doubt_version;
  Version unverified_version;
  for (ServerId server = 0; server < cluster.get_servers().size(); ++server) {
    const pb::Member* member = find_member(group, server);
    const std::optional<Extent> extent = find_extent(cluster.get_server(server), disk, location);
    if (!extent) {
      continue;
    }
    if (member != nullptr && is_full_copy(*member)) {
      if (extent->kind == ExtentKind::kLost) {
        lost = extent;
      } else if (extent->is_in_doubt && member->state() == pb::Member::UNVERIFIED) {
        unverified_version = std::max(unverified_version, extent->version);
      }
    } else if (extent->is_in_doubt && extent->kind != ExtentKind::kLost) {
      in_doubt_version = std::max(in_doubt_version.value_or(Version{}), extent->version);
    }
  }
  const std::optional<Version> earlier_version =
      std::exchange(last_in_doubt_version, in_doubt_version);
  in_doubt_version = in_doubt_version ? in_doubt_version : earlier_version;
  if (lost && !lost->is_in_doubt && unverified_version > lost->version) {
    return SectorLoss::kDoubleFault;
  }
  if (!lost || !in_doubt_version) {
    return std::nullopt;
  }
  if (*in_doubt_version > lost->version) {
    return SectorLoss::kDoubleFault;
  }
  if (lost->is_in_doubt && in_doubt_version->session < lost->version.session) {
    return SectorLoss::kUnprovenCopy;
  }
  return std::nullopt;
}

}  // namespace

void FaultExcuses::add_damage(const SimDevice& device, ByteRange device_range) {
  inspection_timer_.start_soon();
  for (uint64_t offset = device_range.offset; offset < device_range.end(); offset += kSectorBytes) {
    if (const std::optional<StoredSector> sector = read_stored_sector(device, offset)) {
      damages_.push_back({*sector});
      add_block_neighbors(device, *sector, 1);
      add_block_neighbors(device, *sector, -1);
    }
  }
}

void FaultExcuses::add_block_neighbors(const SimDevice& device, StoredSector origin, int step) {
  const PoolLayout& layout = cluster_.get_options().layout;
  const uint64_t stripe_gap = uint64_t{layout.group_count - 1} * layout.stripe_bytes;
  StoredSector expected = origin;
  for (uint64_t count = 1; count < store::kMaxBlockSectors; ++count) {
    // A block is contiguous in its group, which skips the disk's stripes of the other groups.
    const uint64_t boundary = expected.disk_offset + (step > 0 ? kSectorBytes : 0);
    expected.disk_offset +=
        step * (kSectorBytes + (boundary % layout.stripe_bytes == 0 ? stripe_gap : 0));
    expected.device_offset += step * kSectorBytes;
    if (expected.device_offset >= device.get_size()) {
      return;
    }
    const std::optional<StoredSector> found = read_stored_sector(device, expected.device_offset);
    // An in-doubt repair rewrites zeros too.
    const bool is_zero =
        std::ranges::count(device.read_now(expected.device_offset, kSectorBytes).span(),
                           std::byte{}) == kSectorBytes;
    if (!is_zero && (!found || found->disk_key != expected.disk_key ||
                     found->disk_offset != expected.disk_offset)) {
      return;
    }
    damages_.push_back({expected});
  }
}

void FaultExcuses::inspect_damaged_sectors() {
  inspection_timer_.start_after(kInspectionInterval);
  const PoolLayout& layout = cluster_.get_options().layout;
  for (const auto& disk : cluster_.get_disks()) {
    const uint64_t disk_key = compute_disk_key(disk->get_name());
    const Striping striping(disk->get_id(), layout.group_count, layout.stripe_bytes);
    for (Damage& damage : damages_) {
      if (damage.sector.disk_key != disk_key || damage.sector.disk_offset >= disk->get_size()) {
        continue;
      }
      if (const std::optional<SectorLoss> loss =
              classify_loss(cluster_, disk->get_id(),
                            striping.locate_fragment({damage.sector.disk_offset, kSectorBytes}),
                            damage.last_in_doubt_version)) {
        damage.loss = loss;
        damage.last_loss_time = cluster_.get_simulation().get_elapsed();
        damage.first_loss_time = std::min(damage.first_loss_time, damage.last_loss_time);
      }
    }
  }
}

std::optional<SectorLoss> FaultExcuses::find_sector_loss(const check::DiskRecord& record,
                                                         const Request& read) const {
  const uint64_t disk_key = compute_disk_key(record.info.name);
  for (const Damage& damage : damages_) {
    const uint64_t offset = damage.sector.disk_offset;
    if (damage.loss && damage.sector.disk_key == disk_key && has_sector(read, offset) &&
        damage.first_loss_time <= read.completed &&
        !has_success_between(record, offset, damage.first_loss_time, read, true) &&
        !has_success_between(record, offset, damage.last_loss_time, read, false)) {
      return damage.loss;
    }
  }
  return std::nullopt;
}

bool FaultExcuses::has_destroyed_sector(SimDisk& disk, Duration time) const {
  const Request read{.issued = time, .length = static_cast<uint32_t>(disk.get_size())};
  return find_sector_loss(disk.get_record(), read).has_value();
}

void FaultExcuses::add_rollback(GroupId group, Duration image_time, Duration restore_time) {
  rollbacks_.push_back({group, image_time, restore_time});
}

bool FaultExcuses::is_rolled_back(SimDisk& disk, const Request& read, uint64_t offset) const {
  const PoolLayout& layout = cluster_.get_options().layout;
  const GroupId group = Striping(disk.get_id(), layout.group_count, layout.stripe_bytes)
                            .locate_fragment({offset, kSectorBytes})
                            .group;
  const check::DiskRecord& record = disk.get_record();
  return std::ranges::any_of(rollbacks_, [&](const Rollback& rollback) {
    // A write without a reply may have been settled at any later time.
    const auto is_missing = [&](const Request& request) {
      return request.is_mutation() && has_sector(request, offset) &&
             request.issued <= rollback.restore_time &&
             (request.completed >= rollback.image_time || request.outcome != Outcome::kSuccess);
    };
    return rollback.group == group && read.completed >= rollback.restore_time &&
           std::ranges::any_of(record.requests, is_missing) &&
           !has_success_between(record, offset, rollback.restore_time, read, true);
  });
}

void FaultExcuses::remove_rolled_back_observations(SimDisk& disk) const {
  check::DiskRecord& record = disk.get_history().record;
  for (const check::Observation& observation : std::exchange(record.observations, {})) {
    for (uint64_t index = 0; index < observation.sector_count; ++index) {
      const uint64_t sector = observation.first_sector + index;
      if (observation.value == check::kCorruptValue ||
          !is_rolled_back(disk, record.requests[observation.request_index],
                          sector * kSectorBytes)) {
        record.observations.push_back({observation.request_index, observation.value, sector, 1});
      }
    }
  }
}

Task FaultExcuses::allow_exits(const Node& node, std::vector<std::string> texts, size_t max_count) {
  exit_allowances_.push_back({&node, std::move(texts), max_count, node.get_fatal_errors().size()});
  return [this, &node, index = exit_allowances_.size() - 1] {
    exit_allowances_[index].end_index = node.get_fatal_errors().size();
  };
}

std::vector<Error> FaultExcuses::list_unexpected_exits(const Node& node) const {
  std::vector<ExitAllowance> allowances = exit_allowances_;
  std::vector<Error> unexpected_errors;
  for (size_t index = 0; index < node.get_fatal_errors().size(); ++index) {
    const Error& error = node.get_fatal_errors()[index];
    const auto allowance = std::ranges::find_if(allowances, [&](const ExitAllowance& candidate) {
      return candidate.node == &node && candidate.first_index <= index &&
             index < candidate.end_index && candidate.max_count > 0 &&
             std::ranges::any_of(candidate.texts, [&](const std::string& text) {
               return error.message.contains(text);
             });
    });
    if (allowance == allowances.end()) {
      unexpected_errors.push_back(error);
    } else {
      --allowance->max_count;
    }
  }
  return unexpected_errors;
}

}  // namespace flowdisk::sim
