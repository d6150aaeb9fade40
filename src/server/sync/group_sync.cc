#include "server/sync/group_sync.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

#include "base/safety_rule.h"
#include "server/device/index_access.h"
#include "server/layers/extent_page.h"
#include "server/repair/rollback_repair.h"

namespace flowdisk {
namespace {

constexpr size_t kPageExtents = 512;
constexpr Duration kPageRetryDelay = 100ms;
/// The source has this many attempts to repair a lost extent before the loss is copied.
constexpr int kRepairAttemptCount = 20;
constexpr int kMaxPageFailureCount = 30;

/// The version beneath a member's own copy of a torn write may be older than one that it has
/// missed, so the member resolves that write with its source, before it is promoted.
bool is_same_torn_write(const Extent& incoming, const Extent& local) {
  return incoming.is_torn && local.is_torn && incoming.version == local.version;
}

ExtentKey get_start_key(const Extent& extent) { return {extent.disk, extent.range.offset}; }
ExtentKey get_end_key(const Extent& extent) { return {extent.disk, extent.range.end()}; }

}  // namespace

GroupSync::GroupSync(const ServerContext& context, PeerLinks& links, SyncPlan plan,
                     std::shared_ptr<const FenceSnapshot> fences, ExtentKey start, ExtentKey end,
                     Callbacks callbacks)
    : context_(context),
      links_(links),
      plan_(plan),
      fences_(std::move(fences)),
      callbacks_(std::move(callbacks)),
      copier_(context, links, plan.source, std::bind_front(&GroupSync::should_replace, this)),
      end_(end),
      page_start_(start) {
  scan_timer_.start_soon();
}

void GroupSync::load_page() {
  pin_range(context_,
            {.job_class = plan_.source.is_urgent ? JobClass::kRebuild : JobClass::kRebalance},
            lifetime_.get_token(), {{plan_.source.group, page_start_, end_}, kPageExtents},
            [this](Result<RangePin> pin) {
              if (!pin) {
                return finish(false);
              }
              page_pin_ = std::move(*pin);
              scan_page();
            });
}

void GroupSync::scan_page() {
  uint64_t digest = 0;
  uint64_t local_bytes = 0;
  const auto [extents, end] = list_extent_page(context_.store, page_pin_.range, kPageExtents);
  const pb::Group& group = context_.maps.get_map().groups(plan_.source.group);
  confirmed_versions_.clear();
  for (const Extent& extent : extents) {
    if (!extent.is_in_doubt && (group.has_accepted_loss() ||
                                (extent.kind != ExtentKind::kZero && !group.needs_tombstones()))) {
      confirmed_versions_.emplace(extent.disk, extent.version);
    }
    // The source may have the same torn write, which is no evidence of what it has replaced.
    digest +=
        compute_extent_digest(extent) + (extent.is_torn || needs_confirmation(extent) ? 1 : 0);
    local_bytes += extent.kind == ExtentKind::kData ? extent.range.length : 0;
  }
  pb::SyncRequest request;
  pb::ScanRequest& scan = *request.mutable_scan();
  encode_group_epoch(plan_.source, scan.mutable_group());
  encode_key(page_start_, scan.mutable_start());
  encode_key(end, scan.mutable_end());
  scan.set_digest(digest);
  links_.send_sync_request(
      plan_.source.server, std::move(request),
      lifetime_.guard([this, local_bytes](const pb::SyncReply& reply, const Buffer&) {
        page_end_ = decode_key(reply.end());
        has_page_failed_ = reply.status() == pb::SyncReply::UNAVAILABLE ||
                           page_end_ <= page_start_ || page_end_ > page_pin_.range.end;
        if (reply.status() == pb::SyncReply::EQUAL) {
          callbacks_.on_progress(0, local_bytes);
        } else if (!has_page_failed_ && !compare_page(reply)) {
          finish(false);
          return;
        }
        continue_page();
      }));
}

bool GroupSync::compare_page(const pb::SyncReply& reply) {
  std::vector<Extent> extents;
  for (const pb::Extent& message : reply.extents()) {
    const Extent extent = decode_extent(message);
    const KeyRange keys = create_key_range(plan_.source.group, extent.disk, extent.range);
    if (!is_valid_extent(message) || keys.start < page_start_ || keys.end > page_end_ ||
        (!extents.empty() && get_start_key(extent) < get_end_key(extents.back()))) {
      return false;
    }
    extents.push_back(extent);
  }
  // Two copies may zero a sector in different layers. The source's tombstone must precede the
  // erasure of this copy's, or a merge could expose the data beneath both.
  const auto is_layered_tombstone = [this](const Extent& extent) {
    return extent.kind == ExtentKind::kZero && context_.access.get_layers().has_state(extent.disk);
  };
  const std::vector<Extent> holes = list_source_holes(extents);
  if (plan_.mode == SyncMode::kOffer) {
    std::ranges::for_each(holes, std::bind_front(&GroupSync::collect_offers, this));
    std::ranges::for_each(extents, std::bind_front(&GroupSync::collect_offers, this));
    return true;
  }
  for (const Extent& extent : extents | std::views::filter(is_layered_tombstone)) {
    compare_extent(extent);
  }
  const bool lacks_tombstone = has_page_failed_;
  for (const Extent& hole : holes) {
    if (!lacks_tombstone || !is_layered_tombstone(hole)) {
      collect_offers(hole);
      has_page_failed_ |= !copier_.store_extent(hole, {});
    }
  }
  for (const Extent& extent : extents | std::views::filter(std::not_fn(is_layered_tombstone))) {
    compare_extent(extent);
  }
  return true;
}

std::vector<Extent> GroupSync::list_source_holes(std::span<const Extent> source_extents) const {
  std::vector<Extent> holes;
  auto next = source_extents.begin();
  const auto add_holes = [&](const Extent& local) {
    for (ExtentKey key = get_start_key(local); key < get_end_key(local);) {
      next = std::ranges::find_if(next, source_extents.end(),
                                  [&](const Extent& extent) { return get_end_key(extent) > key; });
      if (next != source_extents.end() && get_start_key(*next) <= key) {
        key = get_end_key(*next);
        continue;
      }
      const ExtentKey end = next == source_extents.end()
                                ? get_end_key(local)
                                : std::min(get_end_key(local), get_start_key(*next));
      holes.push_back({.disk = key.disk,
                       .range = {key.offset, end.offset - key.offset},
                       .kind = ExtentKind::kZero});
      key = end;
    }
  };
  context_.store.visit_layers({plan_.source.group, page_start_, page_end_}, add_holes);
  return holes;
}

void GroupSync::compare_extent(Extent incoming) {
  if (context_.access.is_deleted(incoming.disk)) {
    return;
  }
  collect_offers(incoming);
  // A failing device may lose each repaired block again, so that no scan lists it as lost.
  const auto is_inside = [&](const DiskRange& corrupt) {
    return corrupt.disk == incoming.disk && corrupt.range.offset >= incoming.range.offset &&
           corrupt.range.end() <= incoming.range.end();
  };
  if (incoming.kind == ExtentKind::kData && page_failure_count_ >= kRepairAttemptCount &&
      std::ranges::any_of(corrupt_ranges_, is_inside)) {
    incoming.kind = ExtentKind::kLost;
  }
  const RangeList ranges =
      list_missing_ranges(context_.store, plan_.source.group, incoming, [&](const Extent& local) {
        return should_replace(incoming, local) || is_same_torn_write(incoming, local);
      });
  has_page_failed_ |= !release_replaced_versions(
      context_.store, plan_.source.group, incoming,
      [&](const Extent& local) { return should_replace(incoming, local); });
  if (incoming.kind == ExtentKind::kLost && incoming.is_in_doubt && !ranges.empty() &&
      is_enforced(SafetyRule::kKeepIntactVersion) && defer_lost_write(incoming, ranges)) {
    return;
  }
  // A fetch of a lost extent makes the source read again after a media error.
  if (incoming.kind == ExtentKind::kZero ||
      (incoming.kind == ExtentKind::kLost && page_failure_count_ >= kRepairAttemptCount)) {
    if (!ranges.empty() && !copier_.store_extent(incoming, {})) {
      has_page_failed_ = true;
    }
    return;
  }
  uint64_t equal_bytes = incoming.range.length;
  for (const ByteRange range : ranges) {
    equal_bytes -= range.length;
    // A retry fetches each extent alone, so that a corrupt one does not block its neighbors.
    DiskRange* last =
        missing_ranges_.empty() || page_failure_count_ > 0 ? nullptr : &missing_ranges_.back();
    if (last != nullptr && last->disk == incoming.disk && last->range.end() == range.offset &&
        last->range.length + range.length <= kMaxFragmentBytes) {
      last->range.length += range.length;
    } else {
      missing_ranges_.push_back({incoming.disk, range});
    }
  }
  callbacks_.on_progress(0, equal_bytes);
}

bool GroupSync::defer_lost_write(const Extent& incoming, const RangeList& ranges) {
  // A full copy lacks a write only if it was never acknowledged. The range stays in doubt on the
  // source, so its owner or the next one makes the copies equal.
  if (is_full_copy(*context_.maps.find_own_member(plan_.source.group))) {
    return true;
  }
  if (!incoming.is_torn && list_witnesses(context_.maps.get_map(), plan_.source).empty()) {
    return false;
  }
  for (const ByteRange range : ranges) {
    lost_writes_.push_back(incoming);
    lost_writes_.back().range = range;
  }
  return true;
}

void GroupSync::continue_page() {
  while (!missing_ranges_.empty() && outstanding_units_ < kMaxOutstandingUnits) {
    const auto [disk, range] = missing_ranges_.front();
    if (!copier_.has_room(disk, range)) {
      finish(false);
      return;
    }
    missing_ranges_.pop_front();
    outstanding_units_ += count_units(range.length);
    copier_.copy_range(disk, range, [this, copied = DiskRange{disk, range}](CopyResult result) {
      const uint64_t length = copied.range.length;
      outstanding_units_ -= count_units(length);
      std::erase(corrupt_ranges_, copied);
      if (result == CopyResult::kCopied) {
        callbacks_.on_progress(length, length);
      } else {
        has_page_failed_ = true;
      }
      if (result == CopyResult::kCorrupt) {
        corrupt_ranges_.push_back(copied);
      }
      continue_page();
    });
  }
  if (outstanding_units_ == 0) {
    offer_extents(0);
  }
}

void GroupSync::collect_offers(const Extent& incoming) {
  if (plan_.mode == SyncMode::kMerge) {
    return;
  }
  bool has_late_write = false;
  for (const Extent& extent : list_late_writes(context_, plan_.source.group, incoming)) {
    if (!declined_versions_.contains({extent.disk, extent.version})) {
      offered_extents_.push_back(extent);
      // The next scan replaces that write.
      has_page_failed_ = has_late_write = true;
    }
  }
  if (plan_.mode == SyncMode::kOffer && !has_late_write) {
    // This server drops its copy afterwards.
    for (const Extent& local :
         list_versions(context_.store, plan_.source.group, incoming.disk, incoming.range)) {
      if (local.version.session < context_.store.get_fence(local.disk)) {
        report_discarded_write(context_, plan_.source.group, incoming, local);
      }
    }
  }
  for (const Extent& extent : list_offers(incoming)) {
    offered_extents_.push_back(extent);
    // No such write was in flight during the scan, and an older release ignores the offer. No such
    // release has layers, with which a source may decline an offer for good.
    has_page_failed_ |=
        is_superseded(*fences_, extent) &&
        (!context_.access.get_layers().has_state(extent.disk) || is_retained_version(extent));
  }
}

std::vector<Extent> GroupSync::list_offers(const Extent& incoming) const {
  std::vector<Extent> extents = list_rolled_back_versions(context_, plan_.source.group, incoming);
  std::erase_if(extents, [this](const Extent& extent) {
    return declined_versions_.contains({extent.disk, extent.version});
  });
  return extents;
}

bool GroupSync::is_retained_version(const Extent& extent) const {
  return !select_ranges(context_.store, plan_.source.group, extent.disk, extent.range,
                        [&](const Extent& local) { return local.version != extent.version; })
              .empty();
}

void GroupSync::offer_extents(int member_index) {
  const auto& members = context_.maps.get_map().groups(plan_.source.group).members();
  if (offered_extents_.empty() || member_index > members.size()) {
    for (const Extent& extent : std::exchange(offered_extents_, {})) {
      if (is_late_write(context_, extent) ||
          (context_.access.get_layers().has_state(extent.disk) && is_superseded(*fences_, extent) &&
           is_retained_version(extent))) {
        declined_versions_.emplace(extent.disk, extent.version);
      }
    }
    return resolve_lost_writes();
  }
  const bool is_last = member_index == members.size();
  const ServerId server = is_last ? plan_.source.server : members[member_index].server();
  if (!is_last && (server == plan_.source.server || server == context_.maps.get_own_id())) {
    return offer_extents(member_index + 1);
  }
  links_.send_sync_request(
      server, create_offer_request(plan_.source, offered_extents_),
      lifetime_.guard([this, member_index](const pb::SyncReply& reply, const Buffer&) {
        if (reply.status() == pb::SyncReply::UNAVAILABLE || reply.lacks_offered_extent()) {
          has_page_failed_ = true;
          offered_extents_.clear();
        }
        offer_extents(member_index + 1);
      }));
}

void GroupSync::resolve_lost_writes() {
  // The retry of a failed page lists the same writes, and each of their sectors takes round trips.
  if (lost_writes_.empty() || has_page_failed_) {
    lost_writes_.clear();
    return finish_page();
  }
  auto replaces_lost_write = [this, lost_writes = lost_writes_](const Extent& incoming,
                                                                const Extent& local) {
    return should_replace(incoming, local) ||
           std::ranges::any_of(lost_writes,
                               [&](const Extent& lost) { return is_same_torn_write(lost, local); });
  };
  resolver_ = std::make_unique<LostWriteResolver>(
      context_, links_, plan_.source, std::move(replaces_lost_write),
      std::exchange(lost_writes_, {}), [this](bool is_resolved) {
        has_page_failed_ = !is_resolved && !wait_for_down_witness();
        finish_page();
      });
}

bool GroupSync::wait_for_down_witness() {
  const pb::ClusterMap& map = context_.maps.get_map();
  for (const ServerId witness : list_queried_servers(map, plan_.source)) {
    if (!map.servers(witness).is_up() && !std::exchange(is_waiting_for_witness_, true)) {
      spdlog::warn(
          "group {} waits for server '{}' to return or be abandoned: it may hold the only intact "
          "copy of a sector",
          plan_.source.group, map.servers(witness).name());
    }
  }
  return is_waiting_for_witness_;
}

void GroupSync::finish_page() {
  page_pin_ = {};
  page_failure_count_ = has_page_failed_ ? page_failure_count_ + 1 : 0;
  if (page_failure_count_ == kMaxPageFailureCount) {
    finish(false);
  } else if (has_page_failed_) {
    scan_timer_.start_after(kPageRetryDelay);
  } else if (page_end_ == end_) {
    context_.store.wait_until_durable(
        lifetime_.guard([this] { finish(!is_waiting_for_witness_); }));
  } else {
    page_start_ = page_end_;
    corrupt_ranges_.clear();
    declined_versions_.clear();
    scan_timer_.start_soon();
  }
}

void GroupSync::finish(bool is_complete) {
  std::exchange(callbacks_.on_done, nullptr)(is_complete);
}

bool GroupSync::needs_confirmation(const Extent& local) const {
  return plan_.mode == SyncMode::kAuthoritative && local.is_in_doubt &&
         is_superseded(*fences_, local) &&
         get_layer(local.range) >=
             std::max(1U, context_.access.get_layers().get_table(local.disk).sealed_layer());
}

bool GroupSync::should_replace(const Extent& incoming, const Extent& local) const {
  Extent source_state = incoming;
  source_state.range = local.range;
  const auto is_local = [&](const Extent& offered) {
    return offered.disk == local.disk && offered.version == local.version;
  };
  if (is_late_write(context_, local) && std::ranges::any_of(offered_extents_, is_local)) {
    return false;
  }
  // A newer extent of the current session stays: its host retries it until every member has it, or
  // the next owner finds it in doubt here.
  return is_newer_extent(incoming, local) ||
         (incoming.version == local.version && incoming.kind == local.kind &&
          !incoming.is_in_doubt && needs_confirmation(local)) ||
         // A complete source has every acknowledged write, and the host resends any other.
         (plan_.mode == SyncMode::kAuthoritative && local.is_torn) ||
         (plan_.mode == SyncMode::kAuthoritative && local.version > incoming.version &&
          (is_superseded(*fences_, local) ||
           confirmed_versions_.contains({local.disk, local.version})) &&
          is_enforced(SafetyRule::kReplaceSuperseded) && list_offers(source_state).empty());
}

}  // namespace flowdisk
