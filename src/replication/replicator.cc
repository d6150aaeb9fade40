#include "replication/replicator.h"

#include <algorithm>
#include <cstring>

#include "base/safety_rule.h"
#include "placement/merge.h"
#include "placement/pool_version.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 100ms;
/// About 0.4 s of retries, which outlasts the refusals during a change of the map.
constexpr int kStalledFailureCount = 10;
/// Gives two servers about 1.5 s to repair each other before a read fails.
constexpr int kMaxCorruptionCount = 20;
/// Asks both copies. A failed read of the in-doubt repair is repeated later.
constexpr int kMaxRepairCorruptionCount = 2;
/// Bounds what a server retains for a disk, and what the next owner rewrites, beyond the writes in
/// flight.
constexpr uint64_t kMaxUnconfirmedUnits = kMiB / kUnitBytes;
/// While the replay log is over its limit, a write waits if it is this many sequences above the
/// watermark, because the log can drop none of those writes.
constexpr uint64_t kMaxWatermarkDistance = 1024;
/// A disk without queries for this long frees its allocation map, and its writes stop updating it.
constexpr Duration kAllocationMapLifetime = 60s;

bool is_query(const Fragment& fragment) { return (fragment.flags & kIoFlagPartialStatus) != 0; }

bool overlaps(const Striping::Location& first, const Striping::Location& second) {
  return first.group == second.group && first.range.overlaps(second.range);
}

uint32_t count_fragment_units(const Fragment& fragment) {
  return count_device_units(fragment.operation, fragment.location.range.length);
}

void report_stall(const Fragment& fragment) {
  if (fragment.schedule.on_stalled != nullptr) {
    (*fragment.schedule.on_stalled)();
  }
}

bool can_accept_writes(const pb::ClusterMap& map, const pb::Group& group) {
  return (group.members_size() >= 2 || !is_enforced(SafetyRule::kTwoMembers)) &&
         has_live_data(map, group);
}

}  // namespace

Replicator::Replicator(PoolView& pool, DiskId disk, Session session, uint32_t renewed_attach_epoch,
                       AllocationMap& allocation_map, AllocationMap& change_map,
                       Callbacks callbacks)
    : pool_(pool),
      disk_(disk),
      session_(session),
      renewed_attach_epoch_(renewed_attach_epoch),
      allocation_map_(allocation_map),
      change_map_(change_map),
      callbacks_(std::move(callbacks)),
      group_write_counts_(pool.map->groups_size()),
      servers_(pool.links.size()) {}

Replicator::~Replicator() { abandon_fragments(); }

void Replicator::submit(Fragment fragment, std::optional<LayerId> repair_layer) {
  const bool is_repair = repair_layer.has_value();
  if (!changes_data(fragment.operation)) {
    const uint64_t generation = is_query(fragment) ? start_query(fragment) : 0;
    start_transfer(reads_.insert(reads_.end(), {.fragment = std::move(fragment),
                                                .flags = is_repair ? kIoFlagRepairRead : uint8_t{0},
                                                .is_repair = is_repair,
                                                .layer = repair_layer,
                                                .generation = generation}));
    return;
  }
  const bool is_sparse = fragment.operation == Operation::kZero && !is_repair &&
                         !fragment.needs_tombstone &&
                         (can_omit_tombstone(fragment.location) ||
                          !is_enforced(SafetyRule::kTombstoneOverPendingWrite));
  const bool is_repair_write = fragment.operation == Operation::kWrite && is_repair;
  const uint8_t flags =
      (is_sparse ? kIoFlagSparseZero : 0) | (is_repair_write ? kIoFlagRepairWrite : 0);
  const Striping::Location location = fragment.location;
  Payload payload = Payload::create(std::move(fragment.data));
  const auto write = writes_.insert(writes_.end(), {.fragment = std::move(fragment),
                                                    .payload = std::move(payload),
                                                    .sequence = next_sequence_++,
                                                    .flags = flags,
                                                    .is_repair = is_repair,
                                                    .layer = repair_layer.value_or(top_layer_)});
  write->watermark = get_watermark();
  allocation_map_.assign(location, get_pending_state(*write));
  write->generation = allocation_map_.get_generation(location.group);
  ++group_write_counts_[location.group];
  lower_layer_write_count_ += write->layer < top_layer_ ? 1 : 0;
  start_transfer(write);
}

void Replicator::raise_top_layer(LayerId layer) {
  if (layer > top_layer_) {
    top_layer_ = layer;
    lower_layer_write_count_ = writes_.size();
    // All data is now shared.
    allocation_map_.clear();
  }
}

std::vector<Fragment> Replicator::abandon_fragments() {
  // The watermark must never pass an abandoned write.
  next_sequence_ = get_watermark();
  replayer_.stop_replays();
  std::vector<Fragment> fragments;
  for (TransferList* transfers : {&writes_, &reads_, &held_reads_}) {
    for (Transfer& transfer : *transfers) {
      cancel_attempts(transfer);
      fragments.push_back(std::move(transfer.fragment));
    }
    transfers->clear();
  }
  return fragments;
}

bool Replicator::is_transfer_blocked(const Transfer& transfer) const {
  // A new substitute defers writes until it has copied the fences, which is no reason to reorder.
  return transfer.attempts.empty() || transfer.failure_count >= kStalledFailureCount ||
         (transfer.is_deferred && (!changes_data(transfer.fragment.operation) ||
                                   pool_.links[*transfer.refusing_server]->get_state().is_full));
}

bool Replicator::is_blocked() const {
  bool has_blocked_transfer = false;
  for (const TransferList* transfers : {&writes_, &reads_}) {
    for (const Transfer& transfer : *transfers) {
      if (is_transfer_blocked(transfer)) {
        has_blocked_transfer = true;
      } else if ((transfer.flags & kIoFlagRepairRead) == 0) {
        // Repair reads do not count, because they recur for as long as a dispute lasts.
        return false;
      }
    }
  }
  return has_blocked_transfer;
}

bool Replicator::has_blocked_write(GroupId group) const {
  return std::ranges::any_of(writes_, [&](const Transfer& write) {
    return is_transfer_blocked(write) &&
           (write.fragment.location.group == group ||
            (!write.attempts.empty() && write.refusing_server &&
             find_member(pool_.map->groups(group), *write.refusing_server) != nullptr));
  });
}

void Replicator::handle_map() {
  servers_.resize(pool_.links.size());
  replayer_.handle_map();
  for (int index = 0; index < pool_.map->groups_size(); ++index) {
    const pb::Group& group = pool_.map->groups(index);
    for (AllocationMap* map : {&allocation_map_, &change_map_}) {
      // The host may learn only later of the abandonment that ends a group's outage.
      if (map->get_generation(index) != 0 &&
          (group.revision() > map_epoch_ || !has_live_data(*pool_.map, group))) {
        map->drop_group(index);
      }
    }
    // A new member may copy the last write while that is in doubt.
    for (const pb::Member& member : group.members()) {
      if (member.join_epoch() > map_epoch_) {
        owe_watermark(member.server());
      }
    }
  }
  map_epoch_ = pool_.map->epoch();
  // A substitute passes the watermark on to the server that has missed it, even after this session.
  if (has_down_server(*pool_.map)) {
    for (int server = 0; server < pool_.map->servers_size(); ++server) {
      if (pool_.map->servers(server).is_up()) {
        owe_watermark(server);
      }
    }
  }
  for (TransferList* transfers : {&writes_, &reads_}) {
    for (auto transfer = transfers->begin(); transfer != transfers->end(); ++transfer) {
      if (transfer->attempts.empty() || transfer->group_epoch != get_group(*transfer).epoch()) {
        transfer->failure_count = 0;
        start_transfer(transfer);
      }
    }
  }
  reroute_reads();
  callbacks_.on_seal_progress();
}

void Replicator::reroute_reads() {
  const auto is_reachable = [&](ServerId server) {
    return pool_.links[server]->get_state().route != RouteKind::kNone;
  };
  for (auto read = reads_.begin(); read != reads_.end(); ++read) {
    if (!read->attempts.empty() && !is_reachable(read->attempts[0].server)) {
      if (const std::optional<ServerId> server = choose_read_server(*read);
          server && is_reachable(*server)) {
        start_transfer(read);
      }
    }
  }
}

void Replicator::owe_watermark(ServerId server) {
  if (next_sequence_ > 1 && !std::exchange(servers_[server].is_owed_watermark, true)) {
    pool_.on_watermark_owed();
  }
}

void Replicator::collect_watermark(ServerId server, pb::Ping& ping) {
  if (!std::exchange(servers_[server].is_owed_watermark, false)) {
    return;
  }
  pb::Watermark& watermark = *ping.add_watermarks();
  watermark.set_disk(disk_);
  encode_session(session_, watermark.mutable_session());
  watermark.set_sequence(get_watermark());
  if (std::exchange(servers_[server].unconfirmed_units, 0) > 0 &&
      servers_[server].stalled_watermark == get_watermark()) {
    watermark.set_acknowledged_end(next_sequence_);
    for (const Transfer& write : writes_) {
      watermark.add_pending_sequences(write.sequence);
    }
  }
  if (!writes_.empty()) {
    owe_watermark(server);
  }
}

void Replicator::start_transfer(TransferHandle transfer) {
  const pb::Group& group = get_group(*transfer);
  cancel_attempts(*transfer);
  const auto earlier_attempts = std::exchange(transfer->attempts, {});
  transfer->group_epoch = group.epoch();
  if (!changes_data(transfer->fragment.operation)) {
    const Fragment& fragment = transfer->fragment;
    transfer->ignores_result =
        (fragment.is_probe || (is_query(fragment) && !fragment.needs_allocation)) &&
        replayer_.awaits_restoration(fragment.location.group);
    if (const std::optional<ServerId> server = choose_read_server(*transfer)) {
      transfer->attempts.push_back({*server});
    } else {
      report_stall(transfer->fragment);
    }
  } else if (can_accept_writes(*pool_.map, group)) {
    for (const pb::Member& member : group.members()) {
      transfer->attempts.push_back({member.server()});
    }
    if (!is_enforced(SafetyRule::kResendInNewEpoch) &&
        std::ranges::any_of(earlier_attempts, &Attempt::has_succeeded)) {
      transfer->attempts.resize(1);
    }
  }
  send_attempts(transfer);
}

void Replicator::send_attempts(TransferHandle transfer) {
  if (pool_.replay_log.is_over_limit() &&
      transfer->sequence >= get_watermark() + kMaxWatermarkDistance) {
    transfer->retry_time = pool_.loop.now() + kMaxRetryDelay;
    return retry_timer_.start_no_later_than(*transfer->retry_time);
  }
  transfer->retry_time.reset();
  const Fragment& fragment = transfer->fragment;
  IoRequest request{
      .disk = disk_,
      .group_epoch = transfer->group_epoch,
      .offset = move_to_layer(fragment.location.range, transfer->layer.value_or(top_layer_)).offset,
      .length = fragment.location.range.length,
      .sequence = transfer->sequence,
      .watermark = get_watermark(),
      .session = session_,
      .group = fragment.location.group,
      .weight = fragment.weight,
      .operation = fragment.operation};
  for (Attempt& attempt : transfer->attempts) {
    if (attempt.call != 0 || attempt.has_succeeded) {
      continue;
    }
    const ServerId server = attempt.server;
    request.flags = get_request_flags(*transfer, server);
    servers_[server].outstanding_units += count_fragment_units(fragment);
    if (changes_data(fragment.operation)) {
      owe_watermark(server);
    }
    attempt.call =
        pool_.links[server]->send_io({request, transfer->payload, fragment.schedule,
                                      [this, transfer, server](IoStatus status, Buffer data) {
                                        handle_reply(transfer, server, status, std::move(data));
                                      }});
  }
}

uint8_t Replicator::get_request_flags(const Transfer& transfer, ServerId server) const {
  const Fragment& fragment = transfer.fragment;
  uint8_t flags = transfer.flags | fragment.flags | kIoFlagAllowsOverwrites;
  if (changes_data(fragment.operation) && is_upgrade_finalized(*pool_.map)) {
    flags |= kIoFlagReportPosition;
  }
  // The replay of an earlier write would otherwise fill a hole that this zeroing has skipped.
  if (fragment.operation == Operation::kZero &&
      replayer_.is_awaited(fragment.location.group, server)) {
    flags &= ~kIoFlagSparseZero;
  }
  return flags;
}

void Replicator::start_waiting_reads() {
  for (auto read = reads_.begin(); read != reads_.end(); ++read) {
    if (read->attempts.empty()) {
      start_transfer(read);
    }
  }
}

void Replicator::cancel_attempts(Transfer& transfer) {
  for (Attempt& attempt : transfer.attempts) {
    if (attempt.call != 0) {
      pool_.links[attempt.server]->cancel_call(std::exchange(attempt.call, 0));
      servers_[attempt.server].outstanding_units -= count_fragment_units(transfer.fragment);
    }
  }
}

std::optional<ServerId> Replicator::choose_read_server(const Transfer& transfer) const {
  std::optional<ServerId> best;
  int best_score = -1;
  for (const pb::Member& member : get_group(transfer).members()) {
    const ServerId server = member.server();
    if (!can_serve_reads(*pool_.map, get_group(transfer), member)) {
      continue;
    }
    if (!transfer.ignores_result &&
        replayer_.is_awaited(transfer.fragment.location.group, server)) {
      // An in-doubt repair asks each member in turn, and needs all of them for its writes anyway.
      if ((transfer.flags & kIoFlagRepairRead) != 0 &&
          server == transfer.fragment.preferred_server) {
        return std::nullopt;
      }
      continue;
    }
    const bool is_reachable = pool_.links[server]->get_state().route != RouteKind::kNone;
    const bool is_preferred = transfer.refusing_server
                                  ? server != transfer.refusing_server
                                  : server == transfer.fragment.preferred_server;
    if (const int score = (is_reachable ? 2 : 0) + (is_preferred ? 1 : 0); score > best_score) {
      best = server;
      best_score = score;
    }
  }
  return best;
}

void Replicator::handle_reply(TransferHandle transfer, ServerId server, IoStatus status,
                              Buffer data) {
  // A metadata restore can publish a seal that reached none of the servers that fenced this
  // session. Every member had the layer's final contents by then, so a rewrite changes nothing.
  if (status == IoStatus::kSealed && transfer->is_repair &&
      changes_data(transfer->fragment.operation)) {
    status = IoStatus::kOk;
  }
  Attempt& attempt = *std::ranges::find(transfer->attempts, server, &Attempt::server);
  attempt.call = 0;
  attempt.has_succeeded = status == IoStatus::kOk;
  servers_[server].outstanding_units -= count_fragment_units(transfer->fragment);
  if (is_query(transfer->fragment) && (status == IoStatus::kOk || status == IoStatus::kPartial)) {
    complete_query(transfer, status == IoStatus::kPartial, data);
  } else if (status != IoStatus::kOk) {
    handle_refusal(transfer, server, status);
  } else if (!changes_data(transfer->fragment.operation)) {
    complete_read(transfer, std::move(data));
  } else {
    if (!data.empty()) {
      std::memcpy(&attempt.position.emplace(), data.data(), sizeof(WritePosition));
    }
    if (std::ranges::all_of(transfer->attempts, &Attempt::has_succeeded)) {
      complete_write(transfer);
    }
  }
}

void Replicator::handle_refusal(TransferHandle transfer, ServerId server, IoStatus status) {
  if (status == IoStatus::kFenced) {
    callbacks_.on_fenced();
    return;
  }
  if (status == IoStatus::kNotOpen) {
    callbacks_.on_not_open(server);
  }
  const bool is_repair = (transfer->flags & kIoFlagRepairRead) != 0;
  // A client's read that was sent before the seal is repeated in the top layer.
  if (status == IoStatus::kSealed && is_repair) {
    return fail_read(transfer, IoResult::kSealed);
  }
  // A client's read waits while a member is unreachable, or a down server may hold an intact copy.
  const bool is_other_server = std::exchange(transfer->refusing_server, server) != server;
  transfer->is_deferred = status == IoStatus::kRetryLater || status == IoStatus::kCorrupt;
  const bool is_counted =
      is_repair ? is_other_server || count_live_copies(*pool_.map, get_group(*transfer)) == 1
                : is_other_server && !has_down_server(*pool_.map);
  transfer->corruption_count =
      status == IoStatus::kCorrupt && is_counted ? transfer->corruption_count + 1 : 0;
  if ((transfer->corruption_count ==
           (is_repair ? kMaxRepairCorruptionCount : kMaxCorruptionCount) ||
       (status == IoStatus::kDisputed && is_repair)) &&
      !changes_data(transfer->fragment.operation)) {
    return fail_read(transfer, IoResult::kDataLost);
  }
  if (!transfer->retry_time) {
    const int doublings = std::min(transfer->failure_count++, 8);
    transfer->retry_time =
        pool_.loop.now() + std::min(kMaxRetryDelay, kMinRetryDelay * (1 << doublings));
    retry_timer_.start_no_later_than(*transfer->retry_time);
  }
  if (transfer->failure_count == kStalledFailureCount) {
    report_stall(transfer->fragment);
  }
  if (Task* on_blocked = transfer->fragment.schedule.on_blocked;
      on_blocked != nullptr && is_transfer_blocked(*transfer)) {
    (*on_blocked)();
  }
}

void Replicator::fail_read(TransferHandle transfer, IoResult result) {
  auto on_done = std::move(transfer->fragment.on_done);
  reads_.erase(transfer);
  on_done(result, {});
}

void Replicator::retry_transfers() {
  const Time now = pool_.loop.now();
  for (TransferList* transfers : {&writes_, &reads_}) {
    for (auto transfer = transfers->begin(); transfer != transfers->end(); ++transfer) {
      if (!transfer->retry_time) {
        continue;
      }
      if (*transfer->retry_time > now) {
        retry_timer_.start_no_later_than(*transfer->retry_time);
      } else if (transfers == &writes_) {
        send_attempts(transfer);
      } else {
        start_transfer(transfer);
      }
    }
  }
}

void Replicator::complete_read(TransferHandle transfer, Buffer data) {
  // The data may be that of a write with one copy, which a failure could still undo.
  if (!transfer->fragment.is_probe &&
      has_overlapping_write(transfer->fragment.location, next_sequence_) &&
      is_enforced(SafetyRule::kHoldReads)) {
    transfer->sequence = next_sequence_ - 1;
    transfer->payload.data = std::move(data);
    held_reads_.splice(held_reads_.end(), reads_, transfer);
    return;
  }
  auto on_done = std::move(transfer->fragment.on_done);
  reads_.erase(transfer);
  on_done(IoResult::kOk, std::move(data));
}

void Replicator::complete_write(TransferHandle transfer) {
  const GroupId group = transfer->fragment.location.group;
  --group_write_counts_[group];
  transfer->payload = {};
  if (transfer->layer < top_layer_) {
    --lower_layer_write_count_;
    callbacks_.on_seal_progress();
  }
  TransferList completed;
  completed.splice(completed.end(), writes_, transfer);
  log_write(*transfer);
  confirm_overtaking_write(*transfer);
  if (transfer->fragment.operation == Operation::kZero) {
    record_completed_zero(*transfer);
  }
  for (auto next = held_reads_.begin(); next != held_reads_.end();) {
    const auto read = next++;
    if (read->fragment.location.group == group &&
        !has_overlapping_write(read->fragment.location, read->sequence)) {
      completed.splice(completed.end(), held_reads_, read);
    }
  }
  for (Transfer& entry : completed) {
    entry.fragment.on_done(IoResult::kOk, std::move(entry.payload.data));
  }
}

void Replicator::log_write(const Transfer& write) {
  LoggedWrite entry{
      .record = {.disk = disk_,
                 .range = move_to_layer(write.fragment.location.range, write.layer.value_or(0)),
                 .sequence = write.sequence,
                 .group_epoch = write.group_epoch,
                 .session = session_,
                 .group = write.fragment.location.group,
                 .attach_epoch = session_.attach_epoch,
                 .is_zero = write.fragment.operation == Operation::kZero},
      // A zeroing that stores nothing starts no commit.
      .watermark = write.fragment.operation == Operation::kZero ? 0 : write.watermark};
  for (const Attempt& attempt : write.attempts) {
    if (!attempt.position) {
      return;
    }
    entry.copies.push_back(pool_.replay_log.record_reply(
        *pool_.map, *find_member(get_group(write), attempt.server), *attempt.position));
  }
  pool_.replay_log.add_write(std::move(entry));
}

void Replicator::confirm_overtaking_write(const Transfer& write) {
  const uint64_t watermark = get_watermark();
  if (write.sequence < watermark) {
    return;
  }
  for (const Attempt& attempt : write.attempts) {
    ServerUsage& usage = servers_[attempt.server];
    if (std::exchange(usage.stalled_watermark, watermark) != watermark) {
      usage.unconfirmed_units = 0;
    }
    usage.unconfirmed_units += count_fragment_units(write.fragment);
    if (usage.unconfirmed_units >= kMaxUnconfirmedUnits) {
      pb::ClientMessage message;
      collect_watermark(attempt.server, *message.mutable_ping());
      pool_.links[attempt.server]->send_message(message);
    }
  }
}

uint64_t Replicator::start_query(const Fragment& query) {
  const GroupId group = query.location.group;
  AllocationMap& map = get_queried_map(query);
  expiry_timer_.start_after(kAllocationMapLifetime);
  if (map.start_tracking(group) && group_write_counts_[group] > 0) {
    for (const Transfer& write : writes_) {
      if (write.fragment.location.group == group) {
        map.assign(write.fragment.location, get_pending_state(write));
      }
    }
  }
  return map.get_generation(group);
}

// A range that is still unknown has had no write in flight since the query started.
void Replicator::complete_query(TransferHandle transfer, bool is_partial, const Buffer& data) {
  const auto [group, range] = transfer->fragment.location;
  AllocationMap& map = get_queried_map(transfer->fragment);
  if (!transfer->ignores_result && transfer->generation == map.get_generation(group)) {
    std::vector<ByteRange> ranges = decode_block_status(data);
    uint64_t end = range.end();
    // A server of version 1 ignores `kIoFlagPartialStatus`.
    if (!ranges.empty() && (is_partial || ranges.size() > kMaxPartialStatusExtents)) {
      const size_t count = std::min(ranges.size() - 1, kMaxPartialStatusExtents);
      end = ranges[count].offset & ~kSharedRangeMark;
      ranges.resize(count);
    }
    for (const ByteRange allocated : ranges) {
      const uint64_t mark = allocated.offset & kSharedRangeMark;
      map.replace({group, {allocated.offset - mark, allocated.length}}, RangeState::kUnknown,
                  mark != 0 ? RangeState::kSharedData : RangeState::kData);
      if (mark == 0) {
        map.replace({group, allocated}, RangeState::kSharedData, RangeState::kData);
      }
    }
    map.replace({group, {range.offset, end - range.offset}}, RangeState::kUnknown,
                RangeState::kHole);
  }
  auto on_done = std::move(transfer->fragment.on_done);
  reads_.erase(transfer);
  on_done(IoResult::kOk, {});
}

void Replicator::record_completed_zero(const Transfer& zero) {
  const Striping::Location& location = zero.fragment.location;
  if (zero.generation == 0 || zero.generation != allocation_map_.get_generation(location.group)) {
    // The map has missed the later writes that completed before it tracked the group.
    allocation_map_.drop_group(location.group);
    return;
  }
  allocation_map_.replace(location, RangeState::kZeroing, RangeState::kHole);
  for (const Transfer& write : writes_) {
    const Striping::Location& other = write.fragment.location;
    if (write.fragment.operation == Operation::kZero && other.group == location.group &&
        other.range.overlaps(location.range)) {
      allocation_map_.replace(other, RangeState::kHole, RangeState::kZeroing);
    }
  }
}

bool Replicator::has_overlapping_write(const Striping::Location& location,
                                       uint64_t max_sequence) const {
  return group_write_counts_[location.group] > 0 &&
         std::ranges::any_of(writes_, [&](const Transfer& write) {
           return write.sequence <= max_sequence && overlaps(write.fragment.location, location);
         });
}

// The repair of a zero in a lower layer may bring back the data that it hides on one member.
bool Replicator::can_omit_tombstone(const Striping::Location& location) const {
  return group_write_counts_[location.group] == 0 ||
         std::ranges::none_of(writes_, [&](const Transfer& write) {
           return overlaps(write.fragment.location, location) &&
                  (write.fragment.operation == Operation::kWrite || write.layer < top_layer_);
         });
}

RangeState Replicator::get_pending_state(const Transfer& write) const {
  if (write.fragment.operation == Operation::kZero) {
    return RangeState::kZeroing;
  }
  return write.layer < top_layer_ ? RangeState::kSharedData : RangeState::kData;
}

AllocationMap& Replicator::get_queried_map(const Fragment& query) const {
  return (query.flags & kIoFlagListChanges) != 0 ? change_map_ : allocation_map_;
}

uint64_t Replicator::get_watermark() const {
  return writes_.empty() ? next_sequence_ : writes_.front().sequence;
}

const pb::Group& Replicator::get_group(const Transfer& transfer) const {
  return pool_.map->groups(transfer.fragment.location.group);
}

}  // namespace flowdisk
