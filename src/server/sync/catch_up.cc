#include "server/sync/catch_up.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace flowdisk {
namespace {

/// The next list of changes is requested when fewer ranges than these wait.
constexpr size_t kMinWaitingRangeCount = 256;

}  // namespace

CatchUp::CatchUp(const ServerContext& context, PeerLinks& links, SyncPlan plan,
                 std::shared_ptr<const FenceSnapshot> fences, GroupSync::Callbacks callbacks)
    : context_(context),
      links_(links),
      plan_(plan),
      fences_(std::move(fences)),
      callbacks_(std::move(callbacks)),
      cursor_(read_cursor(context.store, plan.source.group)) {
  if (plan.mode == SyncMode::kAuthoritative && cursor_ != JournalCursor{}) {
    request_changes({});
  } else {
    queue_whole_group();
    start_syncs();
  }
}

void CatchUp::request_changes(ExtentKey start) {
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

void CatchUp::handle_changes(ExtentKey start, const pb::SyncReply& reply) {
  is_listing_ = false;
  if (reply.status() == pb::SyncReply::UNKNOWN_CURSOR) {
    queue_whole_group();
    return start_syncs();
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
    queue_range(change.disk(), range);
  }
  if (end != kLastExtentKey) {
    next_change_key_ = end;
  } else if (is_enforced(SafetyRule::kCompareOwnDoubts)) {
    // These writes may be on no other server.
    context_.store.visit_in_doubt_extents({plan_.source.group, {}, kLastExtentKey},
                                          [this](const Extent& extent) {
                                            queue_range(extent.disk, strip_layer(extent.range));
                                            return true;
                                          });
  }
  start_syncs();
}

void CatchUp::queue_range(DiskId disk, ByteRange plain_range) {
  waiting_intervals_.push_back({{disk, plain_range.offset}, {disk, plain_range.end()}});
}

void CatchUp::queue_whole_group() { waiting_intervals_ = {{{}, kLastExtentKey}}; }

void CatchUp::start_syncs() {
  if (next_change_key_ && waiting_intervals_.size() < kMinWaitingRangeCount) {
    request_changes(*std::exchange(next_change_key_, std::nullopt));
  }
  for (; !waiting_intervals_.empty() && running_units_ < GroupSync::kMaxOutstandingUnits;
       waiting_intervals_.pop_front()) {
    start_sync(waiting_intervals_.front());
  }
  if (syncs_.empty() && !is_listing_) {
    // The promotion's position must cover the copied fences.
    context_.store.wait_until_durable(
        lifetime_.guard([this] { finish(!is_waiting_for_witness_); }));
  }
}

void CatchUp::start_sync(KeyInterval keys) {
  const uint64_t units = keys.start.disk != keys.end.disk
                             ? GroupSync::kMaxOutstandingUnits
                             : std::min(GroupSync::kMaxOutstandingUnits,
                                        count_units(keys.end.offset - keys.start.offset));
  running_units_ += units;
  const auto sync = syncs_.emplace(syncs_.end());
  auto on_progress = [this](uint64_t copied_bytes, uint64_t settled_bytes) {
    callbacks_.on_progress(copied_bytes, settled_bytes);
  };
  auto on_done = [this, sync, units](bool is_complete) {
    const bool needs_witness = (*sync)->is_waiting_for_witness();
    running_units_ -= units;
    syncs_.erase(sync);
    if (!is_complete && !needs_witness) {
      return finish(false);
    }
    is_waiting_for_witness_ |= needs_witness;
    start_syncs();
  };
  sync->emplace(context_, links_, plan_, fences_, keys.start, keys.end,
                GroupSync::Callbacks{std::move(on_progress), std::move(on_done)});
}

void CatchUp::finish(bool is_complete) { std::exchange(callbacks_.on_done, nullptr)(is_complete); }

}  // namespace flowdisk
