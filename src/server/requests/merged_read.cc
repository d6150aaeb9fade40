#include "server/requests/merged_read.h"

#include <algorithm>
#include <limits>

#include "base/byte_ranges.h"
#include "placement/merge.h"
#include "server/device/index_access.h"
#include "server/sync/range_copier.h"

namespace flowdisk {
namespace {

ExtentList strip_servers(const std::vector<NewestExtent>& extents) {
  ExtentList result;
  std::ranges::transform(extents, std::back_inserter(result), &NewestExtent::extent);
  return result;
}

/// Adds the parts of `source` that lie in `ranges` to `parts`.
void add_parts(const NewestExtent& source, const std::vector<ByteRange>& ranges,
               std::vector<NewestExtent>& parts) {
  for (const ByteRange range : intersect_ranges({source.extent.range}, ranges)) {
    parts.emplace_back(source).extent.range = range;
  }
}

bool is_gap(const NewestExtent& newest) { return newest.server_count == 0; }

}  // namespace

MergedRead::MergedRead(const ServerContext& context, PeerLinks& links, const IoRequest& request,
                       LayerSpans spans, Time arrival_time, Callback<void(Outcome)> on_done)
    : context_(context),
      links_(links),
      request_(request),
      arrival_time_(arrival_time),
      on_done_(std::move(on_done)),
      spans_(std::move(spans)),
      range_(strip_layer({request.offset, request.length})) {
  if ((request.flags & kIoFlagRepairRead) != 0) {
    ledger_.clear_suspect(request.disk, {request.offset, request.length}, request.session);
  }
  scan_next_span();
}

const pb::Group& MergedRead::get_group() const {
  return context_.maps.get_map().groups(static_cast<int>(request_.group));
}

void MergedRead::scan_span(std::vector<ServerId> servers, MergedScanCallback on_done) {
  const MergeScope scope{request_.group, request_.group_epoch, std::move(servers),
                         create_job_tag(request_, false, arrival_time_)};
  auto on_scanned = [this,
                     on_done = std::move(on_done)](std::vector<NewestExtent> extents) mutable {
    if (extents.empty() || get_group().epoch() != request_.group_epoch ||
        list_merged_servers(get_group()).size() < 2) {
      return finish(IoStatus::kRetryLater);
    }
    range_.length =
        extents.back().extent.range.end() - move_to_layer(range_, spans_.front().last_layer).offset;
    if (request_.operation == Operation::kRead && range_.length != request_.length) {
      return finish(IoStatus::kRetryLater);
    }
    std::erase_if(extents, is_gap);
    on_done(std::move(extents));
  };
  scan_newest_layers(context_, links_, scope, spans_.front(), range_,
                     lifetime_.guard(std::move(on_scanned)));
}

void MergedRead::scan_next_span() {
  scan_span(list_merged_servers(get_group()), std::bind_front(&MergedRead::handle_scan, this));
}

void MergedRead::handle_scan(std::vector<NewestExtent> extents) {
  span_extents_ = std::move(extents);
  disputed_ranges_.clear();
  if (has_arbiters(get_group())) {
    for (const NewestExtent& newest : span_extents_) {
      std::ranges::copy(ledger_.list_disputed_ranges(newest.extent),
                        std::back_inserter(disputed_ranges_));
    }
  }
  if (!is_dispute_visible()) {
    return finish_span();
  }
  if (request_.operation == Operation::kBlockStatus) {
    std::vector<NewestExtent> replacements = span_extents_;
    for (NewestExtent& replacement : replacements) {
      replacement.extent.kind = ExtentKind::kData;
    }
    return replace_disputed_extents(replacements);
  }
  std::vector<ServerId> arbiters = list_live_arbiters(context_.maps.get_map(), get_group());
  if (arbiters.empty()) {
    return finish(IoStatus::kDisputed);
  }
  scan_span(std::move(arbiters), std::bind_front(&MergedRead::replace_disputed_extents, this));
}

bool MergedRead::is_dispute_visible() const {
  if (disputed_ranges_.empty()) {
    return false;
  }
  LayerOverlay overlay = overlay_;
  overlay.add_layers(strip_servers(span_extents_));
  return std::ranges::any_of(overlay.take_extents(), [&](const Extent& extent) {
    return extent.disk == spans_.front().disk &&
           !intersect_ranges({extent.range}, disputed_ranges_).empty();
  });
}

void MergedRead::replace_disputed_extents(const std::vector<NewestExtent>& replacements) {
  std::vector<ByteRange> other_ranges{{0, std::numeric_limits<uint64_t>::max()}};
  for (const ByteRange disputed : disputed_ranges_) {
    const uint64_t end = other_ranges.back().end();
    other_ranges.back().length = disputed.offset - other_ranges.back().offset;
    other_ranges.push_back({disputed.end(), end - disputed.end()});
  }
  std::erase_if(other_ranges, [](ByteRange range) { return range.length == 0; });
  for (const NewestExtent& newest : std::exchange(span_extents_, {})) {
    add_parts(newest, other_ranges, span_extents_);
  }
  for (const NewestExtent& replacement : replacements) {
    add_parts(replacement, disputed_ranges_, span_extents_);
  }
  std::ranges::sort(span_extents_, {}, [](const NewestExtent& part) { return part.extent.range; });
  finish_span();
}

void MergedRead::finish_span() {
  overlay_.add_layers(strip_servers(span_extents_));
  std::ranges::copy(span_extents_, std::back_inserter(sources_));
  spans_.erase(spans_.begin());
  if (!spans_.empty() && overlay_.has_gaps()) {
    scan_next_span();
  } else if (request_.operation == Operation::kRead) {
    read_parts();
  } else {
    outcome_.extents = overlay_.take_extents();
    outcome_.scan_end = range_.end();
    finish(IoStatus::kOk);
  }
}

void MergedRead::read_parts() {
  std::vector<std::pair<ServerId, StoredRange>> parts;
  for (const Extent& extent : overlay_.take_extents()) {
    // A lost extent is read too: the read fails, unless the media error was transient.
    if (extent.kind == ExtentKind::kZero) {
      continue;
    }
    const ServerId server =
        std::ranges::find_if(sources_, [&](const NewestExtent& source) {
          return source.extent.disk == extent.disk && source.extent.range.overlaps(extent.range);
        })->server;
    if (!parts.empty() && parts.back().first == server && parts.back().second.disk == extent.disk &&
        parts.back().second.range.end() == extent.range.offset) {
      parts.back().second.range.length += extent.range.length;
    } else {
      parts.emplace_back(server, StoredRange{request_.group, extent.disk, extent.range});
    }
  }
  pending_count_ = parts.size();
  for (const auto& [server, location] : parts) {
    read_part(server, location);
  }
  if (parts.empty()) {
    finish(IoStatus::kOk);
  }
}

// Each device schedules its part as the disk's own request, so that the reservation holds.
void MergedRead::read_part(ServerId server, const StoredRange& location) {
  const ByteRange range = location.range;
  IoRequest part = request_;
  part.offset = range.offset;
  part.length = range.length;
  if (server == context_.maps.get_own_id()) {
    auto read = [&store = context_.store, location](const Result<RangePin>& pin,
                                                    Callback<void(Result<Buffer>)> on_read) {
      if (!pin) {
        return on_read(std::unexpected(pin.error()));
      }
      store.recheck_errors(location.group, location.disk, location.range);
      store.read(location.group, location.disk, location.range, std::move(on_read));
    };
    context_.device.submit(create_job_tag(part, false, arrival_time_),
                           std::make_unique<PinnedCallbackJob<Result<Buffer>>>(
                               lifetime_.get_token(), context_.store, create_pin_request(location),
                               read, std::bind_front(&MergedRead::handle_part, this, range)));
    return;
  }
  part.transit_delay_us = kNoTransitDelay;
  if (part.deadline_delay_us != kNoDeadline) {
    part.deadline_delay_us = static_cast<int32_t>(
        std::max<int64_t>(std::numeric_limits<int32_t>::min(),
                          part.deadline_delay_us - (context_.loop.now() - arrival_time_) / 1us));
  }
  pb::SyncRequest request =
      create_fetch_request({part.group, part.group_epoch, server, true}, location.disk, range);
  request.mutable_fetch()->set_client_request(&part, sizeof(part));
  links_.send_sync_request(
      server, std::move(request),
      lifetime_.guard([this, range](const pb::SyncReply& reply, const Buffer& data) {
        if (reply.status() != pb::SyncReply::OK || (!data.empty() && data.size() != range.length)) {
          return finish(IoStatus::kRetryLater);
        }
        handle_part(range, data);
      }));
}

void MergedRead::handle_part(ByteRange range, const Result<Buffer>& data) {
  if (!data) {
    // The server that holds an intact copy may be down, or the repair may not have run yet.
    return finish(IoStatus::kRetryLater);
  }
  assembly_.add_part(strip_layer(range), *data);
  if (--pending_count_ == 0) {
    outcome_.data = assembly_.take_data();
    finish(IoStatus::kOk);
  }
}

void MergedRead::finish(IoStatus status) {
  outcome_.status = status;
  std::exchange(on_done_, nullptr)(std::exchange(outcome_, {}));
}

}  // namespace flowdisk
