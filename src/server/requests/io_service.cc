#include "server/requests/io_service.h"

#include "base/safety_rule.h"
#include "placement/merge.h"
#include "placement/pool_version.h"
#include "protocol/session_codec.h"
#include "server/device/store_jobs.h"
#include "server/requests/block_status.h"
#include "server/requests/extent_merge.h"
#include "server/requests/merged_read.h"
#include "server/requests/tombstone_merge.h"

namespace flowdisk {
namespace {

Result<> validate_request(const IoRequest& request, size_t data_bytes, GroupId group_count) {
  const bool is_valid =
      request.operation <= Operation::kBlockStatus && request.group < group_count &&
      request.weight > 0 && is_valid_range({request.offset, request.length}) &&
      (!has_data(request.operation) || request.length <= kMaxFragmentBytes) &&
      (data_bytes == (request.operation == Operation::kWrite ? request.length : 0) ||
       (data_bytes == 0 && (request.flags & kIoFlagCredit) != 0)) &&
      changes_data(request.operation) == (request.sequence > 0) &&
      std::max(request.sequence, request.watermark) <= kMaxSequence;
  if (!is_valid) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid I/O request: operation {}, group {}, offset {}, length {}, "
                      "data_bytes {}, sequence {}, weight {}",
                      std::to_underlying(request.operation), request.group, request.offset,
                      request.length, data_bytes, request.sequence, request.weight);
  }
  return {};
}

/// A host cannot abandon a write that it has sent, so the writes in flight when the store becomes
/// full must fit into its reserve.
ServerLoad limit_credit_to_space(ServerLoad load, const IoRequest& request, SpaceUsage usage) {
  // The reserve is 9% of the capacity, so only a very small store depends on this estimate.
  constexpr uint64_t kWriterCount = 16;
  if ((request.flags & kIoFlagAllowsOverwrites) != 0) {
    load.credit_units = std::numeric_limits<uint16_t>::max();
  }
  const uint64_t limit_bytes = usage.capacity_bytes + usage.capacity_bytes / 16;
  const uint64_t free_units = (limit_bytes - std::min(limit_bytes, usage.used_bytes)) / kUnitBytes;
  load.credit_units = std::min<uint64_t>(load.credit_units, 1 + free_units / kWriterCount);
  return load;
}

}  // namespace

class IoService::Job final : public PinnedJob {
 public:
  Job(IoService& service, const std::shared_ptr<InboundConnection>& connection,
      const IoRequest& request, Buffer data)
      : service_(service),
        store_(service.context_.store),
        permit_(connection, has_data(request.operation) ? request.length : 0),
        request_(request),
        arrival_time_(service.context_.loop.now()),
        step_offset_(strip_layer(get_range()).offset),
        data_(std::move(data)) {}

  /// Returns the cause for which the request is refused now, or `kOk`.
  IoStatus check_request() const {
    const InboundConnection& connection = permit_.get_connection();
    return !connection.channel ||
                   std::ranges::binary_search(connection.resent_request_ids, request_.request_id)
               ? IoStatus::kRetryLater
               : service_.check_request(request_, connection.host_name);
  }

  /// A block status is also a host's probe of its ownership, which no evicted server may answer.
  bool check_lease() {
    return changes_data(request_.operation) ||
           service_.monitor_.check_read_lease(
               service_.context_.maps.get_map().groups(request_.group), arrival_time_,
               request_.operation == Operation::kBlockStatus);
  }

  /// Requires that `check_request` succeeds.
  void select_layers() {
    const pb::DiskView& view = service_.context_.access.get_view(request_.disk);
    has_lower_layers_ = get_top().layer > 0 || !view.ancestors().empty();
    if (request_.operation == Operation::kWrite) {
      spans_ = {{request_.disk, find_first_owned_layer(), get_top().layer}};
    } else {
      spans_ =
          lists_changes(request_) ? list_changed_spans(view) : list_visible_spans(get_top(), view);
    }
  }

  JobTag create_tag() const {
    JobTag tag = create_job_tag(request_, !data_.empty(), arrival_time_);
    // The host counts a trim or block status as one unit, which pays for its first step only.
    if (step_offset_ > strip_layer(get_range()).offset) {
      tag.deadline.reset();
      tag.is_light = false;
    }
    return tag;
  }

  /// Requires that `check_request` succeeds.
  bool needs_other_servers() const {
    const MapReplica& maps = service_.context_.maps;
    return !changes_data(request_.operation) && !spans_.empty() &&
           maps.find_own_member(request_.group)->state() != pb::Member::COMPLETE &&
           list_merged_servers(maps.get_map().groups(request_.group)).size() > 1;
  }

  /// Replaces `start`. It waits for other servers, which no job in the device queue may do.
  void start_merged_read(Task on_done) {
    on_done_ = std::move(on_done);
    merged_read_ = std::make_unique<MergedRead>(service_.context_, service_.monitor_.get_links(),
                                                request_, spans_, arrival_time_,
                                                std::bind_front(&Job::complete_merged_read, this));
  }

  bool is_cancelled() const override {
    // A fence or a map may have passed while the job was queued.
    return !permit_.get_connection().channel ||
           (is_enforced(SafetyRule::kCheckAtAppend) && check_request() != IoStatus::kOk);
  }

  void start(Task on_done) override {
    if (request_.operation == Operation::kWrite && data_.empty()) {
      status_ = IoStatus::kCreditGranted;
      return on_done();
    }
    pin_spans({step_offset_, get_plain_end() - step_offset_}, std::move(on_done));
  }

  void finish() override {
    pins_.clear();
    if (std::exchange(has_next_step_, false)) {
      index_read_units = 0;
      return service_.admit_job(std::make_unique<Job>(std::move(*this)));
    }
    const Duration residence = service_.context_.loop.now() - arrival_time_;
    const IoReply reply{
        .request_id = request_.request_id,
        .map_epoch = service_.context_.maps.get_map().epoch(),
        .residence_ns = static_cast<uint64_t>(residence.count()),
        .load = limit_credit_to_space(service_.context_.device.get_load(), request_,
                                      service_.context_.data_limit.get_committed_usage()),
        .status = status_ ? *status_ : get_refusal(),
        .is_full = (request_.flags & kIoFlagAllowsOverwrites) != 0
                       ? service_.context_.data_limit.is_reached()
                       : is_full(store_),
        .was_due = is_due,
        .common_delay = ShortDuration(service_.context_.device.get_common_delay())};
    if (is_due && request_.operation == Operation::kWrite && reply.status == IoStatus::kOk) {
      service_.context_.load.record_due_write(request_.group, count_units(request_.length));
    }
    ++permit_.get_connection().io_reply_count;
    permit_.get_connection().send(MessageType::kIoReply, view_bytes(reply), result_);
  }

 private:
  /// Layered.
  ByteRange get_range() const { return {request_.offset, request_.length}; }
  DiskLayer get_top() const { return {request_.disk, get_layer(request_.offset)}; }
  uint64_t get_plain_end() const { return strip_layer(get_range()).end(); }

  /// No snapshot has the extents from this layer on that the disk can read.
  LayerId find_first_owned_layer() const {
    return get_top().layer == 0
               ? 0
               : find_lowest_hidden_layer(
                     service_.context_.access.get_layers().get_table(request_.disk),
                     get_top().layer);
  }

  /// A job that never started must not be acknowledged, whatever has changed since its refusal.
  IoStatus get_refusal() const {
    const IoStatus status = check_request();
    return status == IoStatus::kOk ? IoStatus::kRetryLater : status;
  }

  /// May destroy this job.
  void complete() { std::exchange(on_done_, nullptr)(); }

  /// Pins a prefix of the plain `range` in the remaining spans, and runs a step on it.
  void pin_spans(ByteRange range, Task on_done) {
    if (pins_.size() == spans_.size()) {
      on_done_ = std::move(on_done);
      return run_step(range);
    }
    const size_t extent_count =
        request_.operation == Operation::kBlockStatus
            ? std::min(kMaxPinExtentCount, block_status_->count_remaining_extents() + 1)
            : kMaxPinExtentCount;
    const PinRequest request{spans_[pins_.size()].get_keys(request_.group, range),
                             has_data(request_.operation) ? 1 : extent_count};
    auto on_pinned = [this, range](Result<RangePin> pin, Task on_run) {
      if (!pin) {
        status_ =
            request_.operation == Operation::kRead ? IoStatus::kCorrupt : IoStatus::kRetryLater;
        return on_run();
      }
      pins_.push_back(std::move(*pin));
      pin_spans(clip_to_pin(range, pins_.back()), std::move(on_run));
    };
    if (!pins_.empty() && request_.operation == Operation::kRead) {
      if (auto pin = store_.try_pin_range(request.range, request.extent_count)) {
        return on_pinned(std::move(*pin), std::move(on_done));
      }
      // This ancestor's index would cost a device read.
      if (do_pinned_spans_cover(range)) {
        spans_.resize(pins_.size());
        return pin_spans(range, std::move(on_done));
      }
    }
    run_pinned(store_, request, std::move(on_done), on_pinned);
  }

  bool do_pinned_spans_cover(ByteRange range) const {
    LayerOverlay overlay(range);
    for (const RangePin& pin : pins_) {
      overlay.add_layers(list_extents(store_, pin.range));
    }
    return !overlay.has_gaps();
  }

  /// A trim or block status takes one job for each pin, so that each step is checked and scheduled.
  void run_step(ByteRange range) {
    step_offset_ = range.end();
    status_ = IoStatus::kOk;
    if (request_.operation == Operation::kRead) {
      read_data(range);
    } else if (request_.operation == Operation::kBlockStatus) {
      read_block_status(range);
    } else {
      write_extent(range);
    }
  }

  void continue_in_next_step() {
    status_.reset();
    has_next_step_ = true;
    complete();
  }

  /// Returns the smallest plain range with all the visible data of `range`.
  ByteRange find_allocated_range(ByteRange range) const {
    ByteRange hull;
    for (const Extent& extent : list_visible_extents(store_, request_.group, spans_, range)) {
      if (extent.kind != ExtentKind::kZero) {
        const ByteRange part = strip_layer(extent.range);
        hull.offset = hull.length == 0 ? part.offset : hull.offset;
        hull.length = part.end() - hull.offset;
      }
    }
    return hull;
  }

  /// Splits the plain `range` where its visible layer changes.
  absl::InlinedVector<StoredRange, 2> list_read_parts(ByteRange range) const {
    absl::InlinedVector<StoredRange, 2> parts;
    if (has_lower_layers_) {
      for (const Extent& extent : list_visible_extents(store_, request_.group, spans_, range)) {
        const LayerId layer = get_layer(extent.range);
        if (!parts.empty() && parts.back().disk == extent.disk &&
            get_layer(parts.back().range) == layer) {
          parts.back().range.length = extent.range.end() - parts.back().range.offset;
        } else {
          parts.push_back({request_.group, extent.disk, extent.range});
        }
      }
    }
    if (parts.empty() && !spans_.empty()) {
      parts.push_back({request_.group, spans_[0].disk, move_to_layer(range, spans_[0].last_layer)});
    }
    return parts;
  }

  void read_data(ByteRange range) {
    const auto parts = list_read_parts(range);
    pending_part_count_ = parts.size() + 1;
    for (const StoredRange& part : parts) {
      store_.read(part.group, part.disk, part.range,
                  std::bind_front(&Job::handle_part, this, part));
    }
    complete_part();
  }

  void handle_part(const StoredRange& part, Result<Buffer> data) {
    if (data) {
      assembly_.add_part(strip_layer(part.range), std::move(*data));
    } else {
      status_ = status_ == IoStatus::kRetryLater ||
                        has_torn_extent(store_, part.group, part.disk, part.range)
                    ? IoStatus::kRetryLater
                    : IoStatus::kCorrupt;
      service_.repairs_.add_range(part.group, part.disk, part.range);
    }
    complete_part();
  }

  void complete_part() {
    if (--pending_part_count_ == 0) {
      result_ = Payload::create(status_ == IoStatus::kOk ? assembly_.take_data() : Buffer());
      complete();
    }
  }

  void read_block_status(ByteRange range) {
    if (block_status_->add_extents(list_visible_extents(store_, request_.group, spans_, range),
                                   range.end(), find_first_owned_layer()) &&
        range.end() < get_plain_end()) {
      continue_in_next_step();
    } else {
      complete_block_status();
    }
  }

  void complete_merged_read(MergedRead::Outcome outcome) {
    // The data may be a later session's, or this server may have resolved a dispute meanwhile.
    if (check_request() != IoStatus::kOk || !needs_other_servers()) {
      return complete();
    }
    const bool is_repair = (request_.flags & kIoFlagRepairRead) != 0;
    status_ = outcome.status == IoStatus::kDisputed && !is_repair ? IoStatus::kRetryLater
                                                                  : outcome.status;
    is_due = create_tag().deadline.value_or(Time::max()) <= service_.context_.loop.now();
    if (status_ != IoStatus::kOk || request_.operation == Operation::kRead) {
      result_ = Payload::create(status_ == IoStatus::kOk ? std::move(outcome.data) : Buffer());
      return complete();
    }
    block_status_->add_extents(outcome.extents, outcome.scan_end, find_first_owned_layer());
    complete_block_status();
  }

  void complete_block_status() {
    auto [status, data] = block_status_->finish();
    status_ = status;
    result_ = Payload::create(std::move(data));
    complete();
  }

  /// `range` is plain.
  void write_extent(ByteRange range) {
    const bool is_zero = request_.operation == Operation::kZero;
    const Extent extent{
        .disk = request_.disk,
        .range = move_to_layer(
            is_zero && can_omit_tombstone() ? find_allocated_range(range) : range, get_top().layer),
        .version = {request_.session, request_.sequence},
        .kind = is_zero ? ExtentKind::kZero : ExtentKind::kData,
        .is_in_doubt = true,
        .has_history = true};
    // The next session must not write beneath this extent.
    service_.context_.access.get_layers().raise_top_layer(request_.disk, get_top().layer);
    service_.context_.access.get_history().advance_watermark(
        request_.disk, {request_.session, request_.watermark});
    bool has_stored = false;
    const auto should_replace = [&](const Extent& local) {
      const bool is_replaced =
          is_newer_extent(extent, local) || !is_enforced(SafetyRule::kCompareVersions);
      has_stored = has_stored || is_replaced;
      return is_replaced;
    };
    if (extent.range.length > 0 &&
        !merge_extent(store_, request_.group, extent, data_, should_replace)) {
      status_ = IoStatus::kRetryLater;
    }
    // The host had this group epoch at its watermark, so a complete member has all earlier writes.
    if (has_stored && extent.kind == ExtentKind::kZero && can_omit_tombstone()) {
      merge_tombstones(store_, request_.group, {request_.disk, extent.range.offset},
                       {request_.session, request_.watermark}, has_lower_layers_);
    }
    if (has_stored && hides_released_extent(strip_layer(extent.range))) {
      service_.collector_.add_write({request_.group, request_.disk, extent.range});
    }
    data_ = {};
    if (status_ == IoStatus::kOk && range.end() < get_plain_end()) {
      return continue_in_next_step();
    }
    if (status_ != IoStatus::kOk ||
        !is_enforced(has_stored ? SafetyRule::kReplyAfterDurable
                                : SafetyRule::kReplyToDuplicateAfterDurable)) {
      complete();
      return;
    }
    store_.wait_until_durable([this] {
      service_.monitor_.record_durable_write();
      complete();
    });
  }

  bool hides_released_extent(ByteRange range) const {
    const LayerSpan span{request_.disk, find_first_owned_layer(),
                         static_cast<LayerId>(get_top().layer - 1)};
    // A layer that was released after the pin is not covered by it.
    return span.first_layer < get_top().layer &&
           (span.first_layer < spans_[0].first_layer ||
            !list_extents(store_, span.get_keys(request_.group, range)).empty());
  }

  /// On any other member, backfill could still bring older data into the range.
  bool can_omit_tombstone() const {
    const pb::Member* member = service_.context_.maps.find_own_member(request_.group);
    return (request_.flags & kIoFlagSparseZero) != 0 && member != nullptr &&
           member->state() == pb::Member::COMPLETE;
  }

  IoService& service_;
  BlockStore& store_;
  RequestPermit permit_;
  const IoRequest request_;
  const Time arrival_time_;
  /// The layers that the request examines, and the pins of the step for the first of them.
  LayerSpans spans_;
  absl::InlinedVector<RangePin, 1> pins_;
  bool has_lower_layers_ = false;
  /// The plain start of the part that no step has covered.
  uint64_t step_offset_;
  bool has_next_step_ = false;
  std::unique_ptr<BlockStatusBuilder> block_status_ =
      request_.operation == Operation::kBlockStatus ? std::make_unique<BlockStatusBuilder>(request_)
                                                    : nullptr;
  ReadAssembly assembly_{strip_layer(get_range())};
  size_t pending_part_count_ = 0;
  Buffer data_;
  /// No value before `start`.
  std::optional<IoStatus> status_;
  Payload result_;
  Task on_done_;
  std::unique_ptr<MergedRead> merged_read_;
};

IoService::IoService(const ServerContext& context, PeerMonitor& monitor, const SyncPlanner& planner,
                     RepairQueue& repairs, ExtentCollector& collector)
    : context_(context),
      monitor_(monitor),
      planner_(planner),
      repairs_(repairs),
      collector_(collector) {}

IoService::~IoService() = default;

Result<> IoService::handle_request(const std::shared_ptr<InboundConnection>& connection,
                                   Frame& frame) {
  const std::optional<IoRequest> request = frame.decode<IoRequest>();
  if (!request) {
    return make_error(ErrorCode::kCorrupt, "I/O request has {} bytes, expected {}",
                      frame.body.size(), sizeof(IoRequest));
  }
  Result<> valid =
      validate_request(*request, frame.payload.data.size(), context_.maps.get_map().groups_size());
  if (valid) {
    admit_job(std::make_unique<Job>(*this, connection, *request, std::move(frame.payload.data)));
  }
  return valid;
}

void IoService::handle_overdue_report(const InboundConnection& connection,
                                      const pb::OverdueReport& report) const {
  if (context_.access.check_session(report.disk(), decode_session(report.session()),
                                    connection.host_name) == IoStatus::kOk) {
    context_.device.mark_overdue(report.disk(), report.group());
  }
}

void IoService::resume_reads() {
  for (std::unique_ptr<Job>& job : std::exchange(reads_without_lease_, {})) {
    admit_job(std::move(job));
  }
}

void IoService::admit_job(std::unique_ptr<Job> job) {
  if (job->check_request() != IoStatus::kOk) {
    job->finish();
    return;
  }
  job->select_layers();
  if (!job->check_lease()) {
    reads_without_lease_.push_back(std::move(job));
  } else if (job->needs_other_servers()) {
    const auto position = merged_reads_.insert(merged_reads_.end(), std::move(job));
    (*position)->start_merged_read([this, position] {
      (*position)->finish();
      merged_reads_.erase(position);
    });
  } else {
    const JobTag tag = job->create_tag();
    context_.device.submit(tag, std::move(job));
  }
}

IoStatus IoService::check_request(const IoRequest& request, const std::string& host_name) const {
  if (const IoStatus status = context_.access.check_request(request, host_name);
      status != IoStatus::kOk) {
    return status;
  }
  const pb::Member* member = context_.maps.find_own_member(request.group);
  if (member == nullptr ||
      (context_.maps.get_map().groups(request.group).epoch() != request.group_epoch &&
       is_enforced(SafetyRule::kCheckGroupEpoch))) {
    return IoStatus::kWrongEpoch;
  }
  const pb::ClusterMap& map = context_.maps.get_map();
  const bool is_ready = member->state() == pb::Member::COMPLETE ||
                        (planner_.has_copied_fences(request.group) &&
                         (changes_data(request.operation) ||
                          can_serve_reads(map, map.groups(request.group), *member)));
  return is_ready && (get_layer(request.offset) == 0 || is_upgrade_finalized(map))
             ? IoStatus::kOk
             : IoStatus::kRetryLater;
}

}  // namespace flowdisk
