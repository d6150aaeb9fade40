#include "server/sync/group_sync.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "placement/pool_version.h"
#include "server/sync/cursor_keeper.h"

namespace flowdisk {
namespace {

/// For all groups together. A copy takes two round trips and a commit, so a fast device needs many.
constexpr uint64_t kMaxRunningUnits = 1024;
/// The next list of changes is requested when fewer ranges than these wait.
constexpr size_t kMinWaitingRangeCount = 256;

/// Returns the share of `range` in the units that are being copied.
uint64_t estimate_outstanding_units(const KeyRange& range) {
  return range.start.disk != range.end.disk
             ? RangeSync::kPageUnits
             : std::min(RangeSync::kPageUnits, count_units(range.end.offset - range.start.offset));
}

/// The result has every layer.
KeyRange create_compared_range(GroupId group, DiskId disk, ByteRange range) {
  const KeyRange keys = create_key_range(group, disk, range);
  return {group, keys.start, keys.end};
}

}  // namespace

GroupSync::GroupSync(const ServerContext& context, PeerLinks& links, SyncPlan plan,
                     std::shared_ptr<const FenceSnapshot> fences, Callbacks callbacks)
    : context_(context),
      links_(links),
      plan_(plan),
      fences_(std::move(fences)),
      callbacks_(std::move(callbacks)),
      cursor_(read_cursor(context.store, plan.source.group)) {
  if (plan.mode == SyncMode::kAuthoritative && cursor_ != JournalCursor{} &&
      is_upgrade_finalized(context.maps.get_map())) {
    request_changes({});
  } else {
    queue_whole_group();
    step_timer_.start_soon();
  }
}

void GroupSync::request_changes(ExtentKey start) {
  is_listing_ = true;
  pb::SyncRequest request;
  pb::ChangeRequest& changes = *request.mutable_changes();
  encode_group_epoch(plan_.source, changes.mutable_group());
  encode_cursor(cursor_, changes.mutable_cursor());
  encode_key(start, changes.mutable_start());
  links_.send_sync_request(
      plan_.source.server, std::move(request),
      lifetime_.guard([this, start](const pb::SyncReply& reply, const Buffer&) {
        handle_changes(start, reply);
      }));
}

void GroupSync::handle_changes(ExtentKey start, const pb::SyncReply& reply) {
  is_listing_ = false;
  if (reply.status() == pb::SyncReply::UNKNOWN_CURSOR) {
    queue_whole_group();
    return start_ranges();
  }
  const ExtentKey end = decode_key(reply.end());
  if (reply.status() != pb::SyncReply::OK || end <= start) {
    return finish(false);
  }
  for (const pb::ChangedRange& change : reply.changed_ranges()) {
    const ByteRange range{change.offset(), change.length()};
    if (!is_valid_range(range)) {
      return finish(false);
    }
    waiting_ranges_.push_back(create_compared_range(plan_.source.group, change.disk(), range));
  }
  if (end != kLastExtentKey) {
    next_change_key_ = end;
  } else if (is_enforced(SafetyRule::kCompareOwnDoubts)) {
    queue_in_doubt_ranges();
  }
  start_ranges();
}

void GroupSync::queue_in_doubt_ranges() {
  context_.store.visit_in_doubt_extents(
      {plan_.source.group, {}, kLastExtentKey}, [this](const Extent& extent) {
        waiting_ranges_.push_back(
            create_compared_range(plan_.source.group, extent.disk, extent.range));
        return true;
      });
}

void GroupSync::queue_whole_group() {
  waiting_ranges_ = {{plan_.source.group, {}, kLastExtentKey}};
}

uint64_t GroupSync::get_max_units() {
  return links_.has_sync_link(plan_.source.server)
             ? kMaxRunningUnits / std::max<uint64_t>(1, callbacks_.count_syncs())
             : RangeSync::kPageUnits;
}

void GroupSync::start_ranges() {
  if (next_change_key_ && waiting_ranges_.size() < kMinWaitingRangeCount) {
    request_changes(*std::exchange(next_change_key_, std::nullopt));
  }

  for (; !waiting_ranges_.empty(); waiting_ranges_.pop_front()) {
    if (running_units_ >= get_max_units()) {
      return;
    }
    start_range(waiting_ranges_.front());
  }
  if (range_syncs_.empty() && !is_listing_) {
    step_timer_.cancel();
    context_.store.wait_until_durable(
        lifetime_.guard([this] { finish(!is_waiting_for_witness_); }));
  }
}

void GroupSync::start_range(const KeyRange& range) {
  const uint64_t units = estimate_outstanding_units(range);
  running_units_ += units;
  const auto position = range_syncs_.emplace(range_syncs_.end());
  position->emplace(
      context_, links_, plan_, fences_, range,
      RangeSync::Callbacks{
          .on_progress =
              [this](uint64_t copied_bytes, uint64_t settled_bytes) {
                callbacks_.on_progress(copied_bytes, settled_bytes);
              },
          .on_done =
              [this, position, units](RangeSync::Outcome outcome) {
                running_units_ -= units;
                range_syncs_.erase(position);
                if (outcome == RangeSync::Outcome::kFailed) {
                  return finish(false);
                }
                is_waiting_for_witness_ |= outcome == RangeSync::Outcome::kNeedsWitness;
                start_ranges();
              },
          .on_remainder =
              [this](const KeyRange& remainder) {
                waiting_ranges_.push_front(remainder);
                step_timer_.start_soon();
              },
          .get_max_units =
              [this, units] { return std::max(units, units * get_max_units() / running_units_); }});
}

}  // namespace flowdisk
