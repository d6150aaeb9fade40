#include "server/requests/merged_read.h"

#include <algorithm>
#include <limits>

#include "base/byte_ranges.h"
#include "placement/merge.h"
#include "server/device/index_access.h"
#include "server/sync/range_copier.h"

namespace flowdisk {

MergedRead::MergedRead(const ServerContext& context, PeerLinks& links, const IoRequest& request,
                       Time arrival_time, Callback<void(Outcome)> on_done)
    : context_(context),
      links_(links),
      request_(request),
      arrival_time_(arrival_time),
      on_done_(std::move(on_done)) {
  const ByteRange range{request.offset, request.length};
  if ((request.flags & kIoFlagRepairRead) != 0) {
    ledger_.clear_suspect(request.disk, range, request.session);
  }
  scan_newest_extents(context, links,
                      {request.group, request.group_epoch, list_merged_servers(get_group()),
                       create_job_tag(request, false, arrival_time)},
                      request.disk, range,
                      lifetime_.guard(std::bind_front(&MergedRead::handle_scan, this)));
}

const pb::Group& MergedRead::get_group() const {
  return context_.maps.get_map().groups(static_cast<int>(request_.group));
}

void MergedRead::handle_scan(const std::vector<NewestExtent>& extents) {
  if (extents.empty() || get_group().epoch() != request_.group_epoch) {
    return finish(IoStatus::kRetryLater);
  }
  if (has_arbiters(get_group())) {
    for (const NewestExtent& newest : extents) {
      std::ranges::copy(ledger_.list_disputed_ranges(newest.extent),
                        std::back_inserter(disputed_ranges_));
    }
  }
  outcome_.scan_end = extents.back().extent.range.end();
  if (request_.operation == Operation::kBlockStatus) {
    std::vector<ByteRange> ranges = disputed_ranges_;
    for (const NewestExtent& newest : extents) {
      if (newest.extent.kind != ExtentKind::kZero) {
        ranges.push_back(newest.extent.range);
      }
    }
    outcome_.allocated_ranges = merge_ranges(std::move(ranges));
    return finish(IoStatus::kOk);
  }
  if (outcome_.scan_end != request_.offset + request_.length) {
    return finish(IoStatus::kRetryLater);
  }
  for (const NewestExtent& newest : extents) {
    assign_sources(newest, newest.extent.range);
  }
  if (disputed_ranges_.empty()) {
    return read_parts();
  }
  std::vector<ServerId> arbiters = list_live_arbiters(context_.maps.get_map(), get_group());
  if (arbiters.empty()) {
    return finish(IoStatus::kDisputed);
  }
  scan_newest_extents(context_, links_, {request_.group, request_.group_epoch, std::move(arbiters)},
                      request_.disk, {request_.offset, request_.length},
                      lifetime_.guard(std::bind_front(&MergedRead::handle_arbiter_scan, this)));
}

void MergedRead::handle_arbiter_scan(const std::vector<NewestExtent>& extents) {
  if (extents.empty() || extents.back().extent.range.end() != outcome_.scan_end) {
    return finish(IoStatus::kRetryLater);
  }
  for (const NewestExtent& newest : extents) {
    for (const ByteRange range : intersect_ranges({newest.extent.range}, disputed_ranges_)) {
      assign_sources(newest, range);
    }
  }
  read_parts();
}

void MergedRead::assign_sources(const NewestExtent& newest, ByteRange range) {
  // A lost extent is read too: the read fails, unless the media error was transient.
  std::fill_n(
      sources_.begin() + (range.offset - request_.offset) / kSectorBytes,
      range.length / kSectorBytes,
      newest.extent.kind == ExtentKind::kZero ? std::nullopt : std::optional(newest.server));
}

void MergedRead::read_parts() {
  const size_t sector_count = request_.length / kSectorBytes;
  for (size_t start = 0, end = 0; start < sector_count; start = end) {
    while (end < sector_count && sources_[end] == sources_[start]) {
      ++end;
    }
    if (const std::optional<ServerId> server = sources_[start]) {
      ++pending_count_;
      read_part(*server, {request_.offset + start * kSectorBytes, (end - start) * kSectorBytes});
    }
  }
  if (pending_count_ == 0) {
    finish(IoStatus::kOk);
  }
}

// Each device schedules its part as the disk's own request, so that the reservation holds.
void MergedRead::read_part(ServerId server, ByteRange range) {
  IoRequest part = request_;
  part.offset = range.offset;
  part.length = range.length;
  if (server == context_.maps.get_own_id()) {
    auto read = [&store = context_.store, part, range](const Result<RangePin>& pin,
                                                       Callback<void(Result<Buffer>)> on_read) {
      if (!pin) {
        return on_read(std::unexpected(pin.error()));
      }
      store.recheck_errors(part.group, part.disk, range);
      store.read(part.group, part.disk, range, std::move(on_read));
    };
    context_.device.submit(create_job_tag(part, false, arrival_time_),
                           std::make_unique<PinnedCallbackJob<Result<Buffer>>>(
                               lifetime_.get_token(), context_.store,
                               create_pin_request({part.group, part.disk, range}), read,
                               std::bind_front(&MergedRead::handle_part, this, range)));
    return;
  }
  part.transit_delay_us = kNoTransitDelay;
  if (part.deadline_delay_us != kNoDeadline) {
    part.deadline_delay_us = static_cast<int32_t>(
        std::max<int64_t>(std::numeric_limits<int32_t>::min(),
                          part.deadline_delay_us - (context_.loop.now() - arrival_time_) / 1us));
  }
  pb::SyncRequest request =
      create_fetch_request({part.group, part.group_epoch, server, true}, part.disk, range);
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
  if (range.length == request_.length) {
    outcome_.data = *data;
  } else if (!data->empty()) {
    if (outcome_.data.empty()) {
      outcome_.data = Buffer::allocate_zeroed(request_.length);
    }
    std::ranges::copy(data->span(), outcome_.data.data() + (range.offset - request_.offset));
  }
  if (--pending_count_ == 0) {
    finish(IoStatus::kOk);
  }
}

void MergedRead::finish(IoStatus status) {
  outcome_.status = status;
  std::exchange(on_done_, nullptr)(std::exchange(outcome_, {}));
}

}  // namespace flowdisk
