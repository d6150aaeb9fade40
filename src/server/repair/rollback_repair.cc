#include "server/repair/rollback_repair.h"

#include <spdlog/spdlog.h>

#include "placement/unchecked_store.h"
#include "server/layers/lacked_write.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxCopyCount = 64;

/// A merged tombstone may cover an earlier session's write that has reached only the other member.
bool may_be_merged_over(const Extent& offered, const Extent& local) {
  return offered.kind == ExtentKind::kZero && local.is_in_doubt &&
         local.version.session < offered.version.session;
}

/// A write in doubt may arrive late, like its request, until a later session can have read the
/// older data. While its own session is open, the host resends or replays it instead.
bool may_take_effect(const ServerContext& context, const Extent& write) {
  return !write.is_in_doubt || (write.kind != ExtentKind::kLost &&
                                write.version.session == context.store.get_fence(write.disk) &&
                                context.access.get_owner_name(write.disk).empty());
}

/// Returns true if `local` is a write in doubt that a rollback may have removed from `complete`.
bool may_be_rolled_back(const ServerContext& context, GroupId group, const Extent& complete,
                        const Extent& local) {
  return local.is_in_doubt && local.version > complete.version &&
         (local.kind != ExtentKind::kZero || complete.kind != ExtentKind::kZero) &&
         is_uncompared(context.maps.get_map().groups(static_cast<int>(group)),
                       context.maps.get_own_id());
}

}  // namespace

bool is_late_write(const ServerContext& context, const Extent& write) {
  return write.is_in_doubt && write.kind != ExtentKind::kLost && !write.is_torn &&
         write.version.session < context.store.get_fence(write.disk);
}

std::vector<Extent> list_late_writes(const ServerContext& context, GroupId group,
                                     const Extent& complete) {
  if (!is_uncompared(context.maps.get_map().groups(static_cast<int>(group)),
                     context.maps.get_own_id()) ||
      context.access.is_deleted(complete.disk)) {
    return {};
  }
  std::vector<Extent> extents;
  const auto add_extent = [&](const Extent& local) {
    // The version of a later session may be its repair of older data.
    if (is_late_write(context, local) && (local.version.session < complete.version.session ||
                                          may_be_rolled_back(context, group, complete, local))) {
      extents.push_back(local);
    }
    return true;
  };
  // No retained version, because the owner rewrites the first one of a sector that it gets.
  context.store.visit_extents(group, {complete.disk, complete.range.offset},
                              {complete.disk, complete.range.end()}, add_extent);
  return extents;
}

void report_discarded_write(const ServerContext& context, GroupId group, const Extent& complete,
                            const Extent& local) {
  if (may_be_rolled_back(context, group, complete, local) &&
      context.rollbacks.discard_times.insert_or_assign(local.disk, context.loop.now()).second) {
    spdlog::warn(
        "discarding a write in doubt of disk {:x} that group {} has continued without, at offset "
        "{}",
        local.disk, group, local.range.offset);
  }
}

void report_rollback(const ServerContext& context, GroupId group, DiskId disk) {
  if (context.rollbacks.detection_times.insert_or_assign(disk, context.loop.now()).second) {
    spdlog::error(
        "a rolled-back store has served group {} without acknowledged writes of disk {:x}; "
        "restoring them",
        group, disk);
  }
}

std::vector<Extent> list_rolled_back_versions(const ServerContext& context, GroupId group,
                                              const Extent& complete) {
  const pb::Group& entry = context.maps.get_map().groups(group);
  // An uncompared server has held writes of the group since the loss, so it has dropped any older
  // copy.
  const bool may_undo_loss =
      entry.has_accepted_loss() && !is_uncompared(entry, context.maps.get_own_id());
  // Without `needs_tombstones`, a later zeroing may have left the version of a hole unchanged.
  if (may_undo_loss || context.access.is_deleted(complete.disk) ||
      (complete.kind == ExtentKind::kZero && !entry.needs_tombstones())) {
    return {};
  }
  std::vector<Extent> extents = list_versions(context.store, group, complete.disk, complete.range);
  // A complete member omits a tombstone where it reads as zeros.
  const bool is_zero =
      complete.kind == ExtentKind::kZero &&
      (complete.version != Version{} ||
       !context.access.get_layers().has_lower_layers(complete.disk, complete.range));
  const bool offers_doubts = is_uncompared(entry, context.maps.get_own_id());
  std::erase_if(extents, [&](const Extent& local) {
    return (local.is_in_doubt && !offers_doubts) || !may_take_effect(context, local) ||
           local.is_torn || local.version <= complete.version ||
           (is_zero && local.kind == ExtentKind::kZero);
  });
  return extents;
}

bool replaces_confirmed_version(const ServerContext& context, GroupId group, Extent complete,
                                const Extent& local) {
  complete.range = local.range;
  return !list_rolled_back_versions(context, group, complete).empty();
}

pb::SyncRequest create_offer_request(const CopySource& receiver, std::span<const Extent> extents) {
  pb::SyncRequest request;
  pb::ScanRequest& scan = *request.mutable_scan();
  encode_group_epoch(receiver, scan.mutable_group());
  encode_key({.offset = kSectorBytes}, scan.mutable_end());
  for (const Extent& extent : extents) {
    encode_extent(extent,
                  extent.is_in_doubt ? scan.add_offered_doubts() : scan.add_offered_extents());
  }
  return request;
}

RollbackRepair::RollbackRepair(const ServerContext& context, PeerLinks& links)
    : context_(context), links_(links) {
  context.rollbacks.handle_offer = std::bind_front(&RollbackRepair::handle_offer, this);
}

bool RollbackRepair::handle_offer(ServerId sender, const pb::GroupEpoch& group,
                                  const Extent& offered) {
  if (context_.access.is_deleted(offered.disk)) {
    return false;
  }
  const CopySource source{.group = group.group(),
                          .group_epoch = group.epoch(),
                          .server = sender,
                          .is_urgent = true,
                          .is_repair = true,
                          .version = offered.version};
  if (is_late_write(context_, offered)) {
    return relay_.handle_offer(source, offered);
  }
  if (!may_take_effect(context_, offered) || !check_extent(group.group(), offered)) {
    return false;
  }
  relay_.forget_doubts(group.group(), offered);
  start_copy(source, offered);
  return true;
}

bool RollbackRepair::check_extent(GroupId group, const Extent& offered) {
  if (context_.maps.find_own_member(group)->state() != pb::Member::COMPLETE) {
    return !list_outdated_ranges(context_, group, offered).empty();
  }
  const std::vector<ByteRange> ranges = list_lacked_ranges(context_, group, offered);
  const auto proves_rollback = [&](const Extent& local) {
    return !offered.is_in_doubt && !may_be_merged_over(offered, local);
  };
  for (const ByteRange range : ranges) {
    if (!select_ranges(context_.store, group, offered.disk, range, proves_rollback).empty()) {
      report_rollback(context_, group, offered.disk);
    }
  }
  return !ranges.empty();
}

void RollbackRepair::report_restored_write(const StoredRange& location) {
  context_.access.get_layers().report_write(location);
  // No host logs this write, so only the recorded position reveals a second rollback.
  context_.store.wait_until_durable([&positions = context_.positions] {
    positions.record_durable_write();
    positions.commit_within(Duration::zero());
  });
}

void RollbackRepair::start_copy(const CopySource& source, const Extent& offered) {
  const StoredRange location{source.group, offered.disk, offered.range};
  auto copier = std::make_unique<RangeCopier>(
      context_, links_, source, [this, source](const Extent& incoming, const Extent& local) {
        // A member of a later group epoch may already have copied this range.
        return context_.maps.get_map().groups(source.group).epoch() == source.group_epoch &&
               is_newer_extent(incoming, local) && may_take_effect(context_, incoming);
      });
  if (offered.kind != ExtentKind::kData) {
    copier->store_extent(offered, {});
    report_restored_write(location);
  } else if (copiers_.size() < kMaxCopyCount && !copiers_.contains(location)) {
    (copiers_[location] = std::move(copier))
        ->copy_range(offered.disk, offered.range, [this, location](CopyResult) {
          report_restored_write(location);
          copiers_.erase(StoredRange(location));
        });
  }
}

}  // namespace flowdisk
