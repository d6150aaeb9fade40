#include "server/repair/stored_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/safety_rule.h"
#include "placement/pool_version.h"
#include "protocol/control.pb.h"
#include "protocol/session_codec.h"
#include "protocol/write_replay.h"
#include "replication/dropped_writes.h"
#include "server/device/index_access.h"
#include "server/repair/rollback_replay.h"

namespace flowdisk {
namespace {

/// A session must also open during an outage of etcd (P3).
constexpr Duration kReadTimeout = 1s;
/// Each batch has up to `kMaxReleasedBatchBytes`.
constexpr size_t kPageBatchCount = 4;

MetadataRange create_batch_range(DiskId disk) {
  const std::string prefix = fmt::format("{}{:016x}", kReleasedWritePrefix, disk);
  return {prefix + '/', prefix + '0', kPageBatchCount};
}

/// Returns true if this server is a member of `group`, which may have an unverified store.
bool needs_replay(const ServerContext& context, GroupId group) {
  const pb::ClusterMap& map = context.maps.get_map();
  return std::cmp_less(group, map.groups_size()) &&
         may_read_unverified_store(map.groups(static_cast<int>(group))) &&
         context.maps.find_own_member(group) != nullptr;
}

}  // namespace

void StoredReplay::apply_writes(const std::shared_ptr<InboundConnection>& connection,
                                const pb::OpenRequest& request, Callback<void(bool)> on_done) {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (!is_upgrade_finalized(map) || request.view().is_read_only() ||
      !is_enforced(SafetyRule::kReplayWrites) ||
      std::ranges::none_of(std::views::iota(GroupId{0}, static_cast<GroupId>(map.groups_size())),
                           [this](GroupId group) { return needs_replay(context_, group); })) {
    return on_done(true);
  }
  read_page({.connection = connection,
             .disk = request.disk(),
             .session = decode_session(request.session()),
             .map_epoch = map.epoch(),
             .range = create_batch_range(request.disk()),
             .on_done = std::move(on_done)});
}

void StoredReplay::read_page(Job job) {
  const uint64_t id = next_read_id_++;
  metadata_.read(job.range,
                 lifetime_.guard([this, id](const Result<std::vector<MetadataEntry>>& entries) {
                   if (auto read = reads_.extract(id)) {
                     Job& finished = read.mapped().job;
                     entries ? apply_page(std::move(finished), *entries) : finished.on_done(true);
                   }
                 }));
  const Time deadline = context_.loop.now() + kReadTimeout;
  reads_.emplace(id, PendingRead{deadline, std::move(job)});
  deadline_timer_.start_no_later_than(deadline);
}

void StoredReplay::expire_reads() {
  while (!reads_.empty() && reads_.begin()->second.deadline <= context_.loop.now()) {
    reads_.extract(reads_.begin()).mapped().job.on_done(true);
  }
  if (!reads_.empty()) {
    deadline_timer_.start_no_later_than(reads_.begin()->second.deadline);
  }
}

void StoredReplay::apply_page(Job job, const std::vector<MetadataEntry>& entries) {
  std::vector<ReplayRecord> records;
  std::vector<StoredRange> ranges;
  for (const MetadataEntry& entry : entries) {
    job.range.start_key = entry.key + '\0';
    pb::ReleasedWrites batch;
    if (!batch.ParseFromString(entry.value)) {
      spdlog::error("the record {} is corrupt; continuing without that replay log", entry.key);
      continue;
    }
    // The host of `job.session` would accept the same records from the manager, and replay them.
    for (const ReplayRecord& record : decode_records(batch.records())) {
      if (!record.is_dropped_writes() && record.disk == job.disk && record.session < job.session &&
          (record.session.attach_epoch < job.session.attach_epoch ||
           batch.source_host() == job.connection->host_name) &&
          std::cmp_less(record.group, context_.maps.get_map().groups_size())) {
        records.push_back(record);
        ranges.push_back({record.group, record.disk, record.range});
      }
    }
  }
  auto apply_part = [this, records = std::move(records), session = job.session,
                     host_name = job.connection->host_name,
                     map_epoch = job.map_epoch](size_t index, ByteRange part) {
    const ReplayRecord& record = records[index];
    const pb::Group& group = context_.maps.get_map().groups(static_cast<int>(record.group));
    // A member of a later group epoch may already have copied this range.
    if (group.epoch() > map_epoch ||
        context_.access.check_session(record.disk, session, host_name) != IoStatus::kOk) {
      return false;
    }
    return !needs_replay(context_, record.group) ||
           group.accepted_loss_epoch() > record.group_epoch ||
           apply_replayed_write(
               context_, record.group,
               {.disk = record.disk,
                .range = part,
                .version = record.get_version(),
                .kind = record.is_zero != 0 ? ExtentKind::kZero : ExtentKind::kLost});
  };
  check_pinned_parts(context_, {.job_class = JobClass::kRebuild}, lifetime_.get_token(),
                     std::move(ranges), std::move(apply_part),
                     [this, job = std::move(job),
                      is_last_page = entries.size() < kPageBatchCount](bool is_applied) mutable {
                       is_applied && !is_last_page ? read_page(std::move(job))
                                                   : job.on_done(is_applied);
                     });
}

}  // namespace flowdisk
