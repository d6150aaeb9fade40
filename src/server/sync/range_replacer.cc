#include "server/sync/range_replacer.h"

#include "server/device/index_access.h"
#include "server/repair/rollback_repair.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

/// A source has this many attempts to repair a lost extent before the loss is copied.
constexpr int kMaxReadErrorCount = 20;
constexpr Duration kReadRetryDelay = 100ms;
/// The members have this many offers to fetch a late write before the write is discarded.
constexpr int kMaxOfferCount = 100;
constexpr Duration kOfferRetryDelay = 20ms;

}  // namespace

RangeReplacer::RangeReplacer(const ServerContext& context, PeerLinks& links, Request request,
                             Callback<void(bool)> on_done)
    : context_(context), links_(links), request_(std::move(request)), on_done_(std::move(on_done)) {
  step_timer_.start_soon();
}

void RangeReplacer::replace_next_range() {
  if (request_.ranges.empty()) {
    context_.store.wait_until_durable(lifetime_.guard([this] { finish(true); }));
    return;
  }
  const StoredRange& next = request_.ranges.back();
  scan_newest_extents(context_, links_, request_.sources, next.disk, next.range,
                      lifetime_.guard([this](const std::vector<NewestExtent>& extents) {
                        if (extents.empty()) {
                          finish(false);
                        } else {
                          load_extent(extents.front());
                        }
                      }));
}

void RangeReplacer::load_extent(NewestExtent newest) {
  pin_range(context_, request_.sources.tag, lifetime_.get_token(),
            create_pin_request({request_.sources.group, newest.extent.disk, newest.extent.range}),
            [this, newest](Result<RangePin> pin) mutable {
              if (!pin) {
                return finish(false);
              }
              pin_ = std::move(*pin);
              newest.extent.range = clip_to_pin(newest.extent.range, pin_);
              if (!offer_late_writes(newest)) {
                copy_extent(newest);
              }
            });
}

bool RangeReplacer::offer_late_writes(const NewestExtent& newest) {
  const GroupId group = request_.sources.group;
  const auto& members = context_.maps.get_map().groups(static_cast<int>(group)).members();
  while (offer_index_ < members.size() && members[offer_index_].state() != pb::Member::COMPLETE) {
    ++offer_index_;
  }
  if (!request_.keeps_confirmed_versions || offer_index_ >= members.size()) {
    return false;
  }
  const std::vector<Extent> writes = list_late_writes(context_, group, newest.extent);
  if (writes.empty()) {
    return false;
  }
  links_.send_sync_request(members[offer_index_].server(),
                           create_offer_request({group, request_.sources.group_epoch}, writes),
                           lifetime_.guard([this](const pb::SyncReply& reply, const Buffer&) {
                             if (reply.lacks_offered_extent() && ++offer_count_ < kMaxOfferCount) {
                               return step_timer_.start_after(kOfferRetryDelay);
                             }
                             ++offer_index_;
                             step_timer_.start_soon();
                           }));
  return true;
}

void RangeReplacer::copy_extent(const NewestExtent& newest) {
  const Extent& extent = newest.extent;
  const GroupId group = request_.sources.group;
  copier_ = std::make_unique<RangeCopier>(
      context_, links_, CopySource{group, request_.sources.group_epoch, newest.server, true},
      std::bind_front(&RangeReplacer::should_replace, this));
  if (select_ranges(context_.store, group, extent.disk, extent.range,
                    std::bind_front(&RangeReplacer::should_replace, this, extent))
          .empty()) {
    finish_extent(extent, true);
  } else if (extent.kind == ExtentKind::kZero) {
    finish_extent(extent, copier_->store_extent(extent, {}));
  } else {
    copier_->copy_range(extent.disk, extent.range, [this, newest](CopyResult result) {
      Extent lost = newest.extent;
      lost.kind = ExtentKind::kLost;
      if (result != CopyResult::kCorrupt || !request_.copies_losses) {
        finish_extent(lost, result != CopyResult::kFailed);
      } else if (lost.is_in_doubt) {
        resolve_lost_write(lost, newest.server);
      } else if (++read_error_count_ < kMaxReadErrorCount) {
        step_timer_.start_after(kReadRetryDelay);
      } else {
        finish_extent(lost, copier_->store_extent(lost, {}));
      }
    });
  }
}

void RangeReplacer::resolve_lost_write(Extent lost, ServerId holder) {
  resolver_ = std::make_unique<LostWriteResolver>(
      context_, links_,
      CopySource{request_.sources.group, request_.sources.group_epoch, holder, true},
      std::bind_front(&RangeReplacer::should_replace, this), std::deque{lost},
      std::bind_front(&RangeReplacer::finish_extent, this, lost));
}

bool RangeReplacer::should_replace(const Extent& incoming, const Extent& local) const {
  // The owner may seal the layer, after which no later owner's repair would end the doubt.
  const bool confirms = local.is_in_doubt && !incoming.is_in_doubt && incoming.kind == local.kind;
  return (incoming.version != local.version || is_newer_extent(incoming, local) || confirms) &&
         request_.is_replaceable(local) &&
         !(request_.keeps_confirmed_versions &&
           replaces_confirmed_version(context_, request_.sources.group, incoming, local));
}

void RangeReplacer::finish_extent(const Extent& extent, bool is_stored) {
  if (!is_stored) {
    finish(false);
    return;
  }
  offer_index_ = 0;
  offer_count_ = 0;
  ByteRange& range = request_.ranges.back().range;
  range = remove_prefix(range, extent.range);
  if (range.length == 0) {
    request_.ranges.pop_back();
  }
  step_timer_.start_soon();
}

}  // namespace flowdisk
