#include "server/requests/io_service.h"

#include "base/object_pool.h"
#include "base/safety_rule.h"
#include "placement/merge.h"
#include "placement/pool_version.h"
#include "protocol/session_codec.h"
#include "server/device/index_access.h"
#include "server/layers/request_layers.h"
#include "server/requests/block_status.h"
#include "server/requests/extent_merge.h"
#include "server/requests/merged_read.h"
#include "server/requests/read_assembly.h"
#include "server/storage_server.h"

namespace flowdisk {
namespace {

/// Long enough for a partner whose device is as slow to have reported that.
constexpr Duration kDeviceReadTimeout = 3s;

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
ServerLoad limit_credit_to_space(ServerLoad load, SpaceUsage usage) {
  // The reserve is over 3% of the capacity, so only a very small store depends on this estimate.
  constexpr uint64_t kWriterCount = 16;
  const uint64_t limit_bytes =
      usage.capacity_bytes + (usage.max_used_bytes - usage.capacity_bytes) * 2 / 3;
  const uint64_t free_units = (limit_bytes - std::min(limit_bytes, usage.used_bytes)) / kUnitBytes;
  load.credit_units =
      std::min<uint64_t>(std::numeric_limits<uint16_t>::max(), 1 + free_units / kWriterCount);
  return load;
}

absl::flat_hash_map<DiskId, Version> collect_newest_doubts(const BlockStore& store) {
  constexpr uint32_t kMaxValue = std::numeric_limits<uint32_t>::max();
  absl::flat_hash_map<DiskId, Version> versions;
  store.visit_fences([&](DiskId disk, Session) {
    for (const auto& [group, range] :
         store.list_in_doubt(disk, {kMaxValue, kMaxValue, kMaxValue})) {
      for (const Extent& extent : list_versions(store, group, disk, range)) {
        versions[disk] = std::max(versions[disk], extent.version);
      }
    }
  });
  return versions;
}

}  // namespace

class IoService::Job final : public PinnedJob, public Pooled<Job> {
 public:
  Job(IoService& service, const std::shared_ptr<InboundConnection>& connection,
      const IoRequest& request, Buffer data)
      : service_(service),
        store_(service.context_.store),
        permit_(connection, has_data(request.operation) ? request.length : 0),
        request_(request),
        arrival_time_(service.context_.loop.now()),
        remaining_range_(get_range()),
        data_(std::move(data)) {
    if (request.operation == Operation::kBlockStatus) {
      block_status_ = std::make_unique<BlockStatusBuilder>(request);
    }
    if (request.hints.follows_silence) {
      connection->lease_start_time = arrival_time_;
    }
    lease_start_time_ =
        request.operation == Operation::kBlockStatus ? arrival_time_ : connection->lease_start_time;
  }

  /// Takes over the request of `previous`, whose step has ended.
  Job(Job&& previous) noexcept
      : service_(previous.service_),
        store_(previous.store_),
        permit_(std::move(previous.permit_)),
        request_(previous.request_),
        arrival_time_(previous.arrival_time_),
        lease_start_time_(previous.lease_start_time_),
        remaining_range_(previous.remaining_range_),
        block_status_(std::move(previous.block_status_)) {}

  /// Returns the cause for which the request is refused now, or `kOk`.
  IoStatus check_request() const {
    const InboundConnection& connection = permit_.get_connection();
    return !connection.channel ||
                   std::ranges::binary_search(connection.resent_request_ids, request_.request_id)
               ? IoStatus::kRetryLater
               : service_.check_request(request_, connection.host_name);
  }

  /// Requires that `check_request` succeeds.
  void select_layers() { layers_ = RequestLayers(service_.context_.access, request_); }

  /// A block status is also a host's probe of its ownership, which no evicted server may answer.
  bool check_lease() {
    if (changes_data(request_.operation)) {
      return true;
    }
    const LocalGroup& group = service_.groups_.get_group(request_.group);
    // No other member could report that a merge has replaced this server.
    if (group.is_epoch_unused && is_enforced(SafetyRule::kLeaseFromEtcd)) {
      return service_.check_etcd_lease(arrival_time_, lease_start_time_);
    }
    return service_.monitor_.check_read_lease(group.partners, arrival_time_, lease_start_time_);
  }

  JobTag create_tag() const {
    JobTag tag = create_job_tag(request_, !data_.empty(), arrival_time_);
    // The host counts a trim or block status as one unit, which pays for its first job only.
    if (remaining_range_ != get_range()) {
      tag.deadline.reset();
      tag.is_light = false;
    }
    return tag;
  }

  /// Requires that `check_request` succeeds, and `select_layers`.
  bool needs_other_servers() const {
    const MapReplica& maps = service_.context_.maps;
    return !changes_data(request_.operation) && !layers_.get_spans().empty() &&
           !service_.groups_.get_group(request_.group).is_complete_member &&
           list_merged_servers(maps.get_map().groups(request_.group)).size() > 1;
  }

  /// Replaces `start`. It waits for other servers, which no job in the device queue may do.
  void start_merged_read(Task on_done) {
    on_done_ = std::move(on_done);
    merged_read_ = std::make_unique<MergedRead>(service_.context_, service_.monitor_.get_links(),
                                                request_, layers_.get_spans(), arrival_time_,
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
    pin_layers(remaining_range_, std::move(on_done));
  }

  void finish() override {
    if (std::exchange(has_next_step_, false)) {
      return service_.admit_job(std::make_unique<Job>(std::move(*this)));
    }
    if (std::exchange(has_replied_, true)) {
      return;
    }
    const Duration residence = service_.context_.loop.now() - arrival_time_;
    const IoReply reply{
        .request_id = request_.request_id,
        .map_epoch = service_.context_.maps.get_map().epoch(),
        .residence_ns = static_cast<uint64_t>(residence.count()),
        .load = limit_credit_to_space(service_.context_.device.get_load(),
                                      service_.context_.data_limit.get_committed_usage()),
        .status = status_ ? *status_ : get_refusal(),
        .is_full = service_.context_.data_limit.is_reached(),
        .was_due = is_due,
        .common_delay = ShortDuration(service_.context_.device.get_common_delay())};
    ++permit_.get_connection().io_reply_count;
    permit_.get_connection().send(MessageType::kIoReply, view_bytes(reply), result_);
  }

 private:
  ByteRange get_range() const { return {request_.offset, request_.length}; }

  /// A job that never started must not be acknowledged, whatever has changed since its refusal.
  IoStatus get_refusal() const {
    const IoStatus status = check_request();
    return status == IoStatus::kOk ? IoStatus::kRetryLater : status;
  }

  /// May destroy this job.
  void complete() { std::exchange(on_done_, nullptr)(); }

  /// Pins a prefix of `range` in the remaining spans, and runs a step on it.
  void pin_layers(ByteRange range, Task on_done) {
    if (layers_.pin_cached_spans(store_, range)) {
      on_done_ = std::move(on_done);
      return run_step(range);
    }
    run_pinned(store_, layers_.create_pin_request(range), std::move(on_done),
               [this, range](Result<RangePin> pin, Task on_run) mutable {
                 if (!pin) {
                   return on_run();
                 }
                 layers_.add_pin(std::move(*pin), range);
                 pin_layers(range, std::move(on_run));
               });
  }

  /// A trim or block status takes one job for each step, so that each is checked and scheduled.
  void run_step(ByteRange range) {
    status_ = IoStatus::kOk;
    if (request_.operation == Operation::kRead) {
      read_data();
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

  /// A drive may retry a bad sector for many seconds, and not every pool can evict its server.
  void redirect_late_read() {
    const MapReplica& maps = service_.context_.maps;
    const auto is_healthy_copy = [&](const pb::Member& member) {
      return member.server() != maps.get_own_id() && member.state() == pb::Member::COMPLETE &&
             service_.monitor_.is_responsive(member.server()) &&
             service_.monitor_.get_peer(member.server()).reply.device_problem().empty();
    };
    if (std::ranges::any_of(maps.get_map().groups(request_.group).members(), is_healthy_copy)) {
      status_ = IoStatus::kRetryLater;
      finish();
    }
  }

  void read_data() {
    read_timer_.emplace(service_.context_.loop, [this] { redirect_late_read(); });
    read_timer_->start_after(kDeviceReadTimeout);
    read_parts_ = layers_.list_read_parts(store_, get_range());
    pending_part_count_ = read_parts_.size();
    for (const StoredRange& part : read_parts_) {
      const bool is_rechecking = store_.has_unconfirmed_errors(part.group, part.disk, part.range);
      store_.recheck_errors(part.group, part.disk, part.range);
      store_.read(part.group, part.disk, part.range,
                  [this, &part, is_rechecking](Result<Buffer> data) {
                    complete_part(part, std::move(data), is_rechecking);
                  });
    }
  }

  void complete_part(const StoredRange& part, Result<Buffer> data, bool is_rechecking) {
    if (data) {
      assembly_.add_part(strip_layer(part.range), std::move(*data));
    } else {
      const bool is_repairable =
          service_.repairs_.add_awaited_range(part.group, part.disk, part.range);
      // An in-doubt repair defers a lost sector, so that other fragments do not wait for it.
      const bool must_wait = (request_.flags & kIoFlagRepairRead) != 0
                                 ? has_torn_extent(store_, part.group, part.disk, part.range)
                                 : is_repairable || is_rechecking;
      status_ = must_wait || status_ == IoStatus::kRetryLater ? IoStatus::kRetryLater
                                                              : IoStatus::kCorrupt;
    }
    if (--pending_part_count_ == 0) {
      read_timer_.reset();
      if (status_ == IoStatus::kOk) {
        result_ = Payload::create(assembly_.take_data());
      }
      complete();
    }
  }

  void read_block_status(ByteRange range) {
    const ExtentList extents =
        layers_.list_visible_page(store_, range, block_status_->count_remaining_extents() + 1);
    remaining_range_ = remove_prefix(remaining_range_, range);
    if (block_status_->add_extents(extents, strip_layer(range).end(),
                                   layers_.get_first_owned_layer()) &&
        remaining_range_.length > 0) {
      return continue_in_next_step();
    }
    complete_block_status();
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
    block_status_->add_extents(outcome.extents, outcome.scan_end, layers_.get_first_owned_layer());
    complete_block_status();
  }

  void complete_block_status() {
    auto [status, data] = block_status_->finish();
    status_ = status;
    result_ = Payload::create(std::move(data));
    complete();
  }

  void write_extent(ByteRange range) {
    Extent extent{
        .disk = request_.disk,
        .range = range,
        .version = {request_.session, request_.sequence},
        .kind = request_.operation == Operation::kWrite ? ExtentKind::kData : ExtentKind::kZero,
        .is_in_doubt = true,
        .has_history = true};
    if (extent.kind == ExtentKind::kZero && can_omit_tombstone()) {
      extent.range = layers_.find_allocated_range(store_, range);
    }
    remaining_range_ = remove_prefix(remaining_range_, range);
    LayerRegistry& registry = service_.context_.access.get_layers();
    // The next session must not write beneath this extent.
    registry.raise_top_layer(request_.disk, get_layer(range));
    service_.context_.access.get_history().advance_watermark(
        request_.disk, {request_.session, request_.watermark});
    const Version earlier_version =
        extent.kind == ExtentKind::kZero
            ? store_.get_max_tombstone_version(request_.group, request_.disk)
            : Version();
    bool has_stored = false;
    const auto should_replace = [&](const Extent& local) {
      const bool is_replaced =
          is_newer_extent(extent, local) || !is_enforced(SafetyRule::kCompareVersions);
      has_stored = has_stored || is_replaced;
      return is_replaced;
    };
    const bool is_repair =
        extent.kind == ExtentKind::kData && (request_.flags & kIoFlagRepairWrite) != 0;
    if (extent.range.length > 0 &&
        (must_wait_for_history_room(extent) ||
         !merge_extent(store_, request_.group, extent, data_, should_replace, is_repair))) {
      status_ = IoStatus::kRetryLater;
    }
    if (has_stored && extent.kind == ExtentKind::kZero && is_sparse_zero()) {
      service_.tombstone_sweeper_.permit_gaps(request_.group, request_.disk);
      if (service_.tombstone_merger_.merge_tombstones(
              request_.group, extent, {request_.session, request_.watermark}, earlier_version)) {
        service_.tombstone_sweeper_.record_trim(request_.group);
      } else {
        service_.tombstone_sweeper_.request_sweep(request_.group);
      }
    }
    if (has_stored && layers_.may_hide_released_extent(store_, registry, extent.range)) {
      registry.report_write({request_.group, request_.disk, extent.range});
    }
    data_ = {};
    if (status_ == IoStatus::kOk && remaining_range_.length > 0) {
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
      if ((request_.flags & kIoFlagReportPosition) != 0) {
        result_ = Payload::create(
            Buffer::copy_from(view_bytes(service_.context_.positions.get_write_position())));
      }
      verify_write();
    });
  }

  /// The session's oldest unacknowledged write never waits, so the watermark still advances, and
  /// ends the retained versions. Neither does the duplicate of a stored write.
  bool must_wait_for_history_room(const Extent& extent) const {
    return request_.sequence > request_.watermark && !store_.has_history_room(extent.kind) &&
           !list_missing_ranges(store_, request_.group, extent,
                                std::bind_front(&is_newer_extent, std::cref(extent)))
                .empty();
  }

  /// A recovery cannot tell whether an unreadable block is torn. A failed read marks the block as
  /// lost, so that the host's next retry replaces it.
  void verify_write() {
    const Version version{request_.session, request_.sequence};
    const auto recovered = service_.recovered_versions_.find(request_.disk);
    if (request_.operation != Operation::kWrite ||
        recovered == service_.recovered_versions_.end() || version > recovered->second) {
      return complete();
    }
    store_.read_version(request_.group, request_.disk, get_range(), version,
                        [this](const Result<Buffer>& data) {
                          status_ = data ? IoStatus::kOk : IoStatus::kRetryLater;
                          complete();
                        });
  }

  bool is_sparse_zero() const { return (request_.flags & kIoFlagSparseZero) != 0; }

  /// Otherwise, backfill or the repair of a rollback could still bring older data into the range.
  bool can_omit_tombstone() const {
    const pb::Member* member = service_.context_.maps.find_own_member(request_.group);
    return is_sparse_zero() && member != nullptr && member->state() == pb::Member::COMPLETE &&
           !service_.context_.maps.get_map().groups(request_.group).needs_tombstones();
  }

  IoService& service_;
  BlockStore& store_;
  RequestPermit permit_;
  const IoRequest request_;
  const Time arrival_time_;
  Time lease_start_time_;
  /// The part that no step has covered.
  ByteRange remaining_range_;
  RequestLayers layers_;
  bool has_next_step_ = false;
  /// Only of a block status: what its steps have found.
  std::unique_ptr<BlockStatusBuilder> block_status_;
  /// These three are of a read.
  RequestLayers::ReadParts read_parts_;
  size_t pending_part_count_ = 0;
  ReadAssembly assembly_{strip_layer(get_range())};
  Buffer data_;
  /// No value before `start`.
  std::optional<IoStatus> status_;
  bool has_replied_ = false;
  std::optional<Timer> read_timer_;
  Payload result_;
  Task on_done_;
  std::unique_ptr<MergedRead> merged_read_;
};

IoService::IoService(const ServerContext& context, PeerMonitor& monitor, const SyncPlanner& planner,
                     RepairQueue& repairs, DiskSizeCache::Sender send_to_manager)
    : context_(context),
      monitor_(monitor),
      planner_(planner),
      repairs_(repairs),
      recovered_versions_(collect_newest_doubts(context.store)),
      disk_sizes_(context, std::move(send_to_manager)) {
  context.rollbacks.check_request = std::bind_front(&IoService::check_request, this);
}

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

bool IoService::check_etcd_lease(Time time, Time start_time) {
  if (context_.maps.get_confirmation_time() >=
      std::max(start_time, time - context_.config.read_lease)) {
    return true;
  }
  if (!std::exchange(is_confirming_map_, true)) {
    // A proposal without a change only reads the map.
    context_.maps.propose([] { return std::optional<pb::ClusterMap>(); },
                          [this] {
                            is_confirming_map_ = false;
                            resume_reads();
                          });
  }
  return false;
}

void IoService::admit_job(std::unique_ptr<Job> job) {
  if (job->check_request() != IoStatus::kOk) {
    return job->finish();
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

IoStatus IoService::check_request(const IoRequest& request, const std::string& host_name) {
  if (const IoStatus status = context_.access.check_request(request, host_name);
      status != IoStatus::kOk) {
    return status;
  }
  const LocalGroup& group = groups_.get_group(request.group);
  if (!group.is_member ||
      (group.epoch != request.group_epoch && is_enforced(SafetyRule::kCheckGroupEpoch))) {
    return IoStatus::kWrongEpoch;
  }
  if (changes_data(request.operation) && !disk_sizes_.check_write(request)) {
    return IoStatus::kRetryLater;
  }
  const pb::ClusterMap& map = context_.maps.get_map();
  const bool is_ready = group.is_complete_member ||
                        (planner_.has_copied_fences(request.group) &&
                         (changes_data(request.operation) ||
                          can_serve_reads(map, map.groups(request.group),
                                          *context_.maps.find_own_member(request.group))));
  return is_ready && (get_layer(request.offset) == 0 || is_upgrade_finalized(map))
             ? IoStatus::kOk
             : IoStatus::kRetryLater;
}

}  // namespace flowdisk
