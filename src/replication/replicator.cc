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
/// A disk without queries for this long frees its allocation map, and its writes stop updating it.
constexpr Duration kAllocationMapLifetime = 60s;

bool is_query(const Fragment& fragment) { return (fragment.flags & kIoFlagPartialStatus) != 0; }

RangeState get_pending_state(const Fragment& write) {
  return write.operation == Operation::kWrite ? RangeState::kData : RangeState::kZeroing;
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

Replicator::Replicator(PoolView& pool, DiskId disk, Session session, AllocationMap& allocation_map,
                       Callbacks callbacks)
    : pool_(pool),
      disk_(disk),
      session_(session),
      allocation_map_(allocation_map),
      callbacks_(std::move(callbacks)),
      group_write_counts_(pool.map->groups_size()),
      servers_(pool.links.size()) {}

Replicator::~Replicator() { abandon_fragments(); }

void Replicator::submit(Fragment fragment, bool is_repair) {
  if (!changes_data(fragment.operation)) {
    const uint64_t generation = is_query(fragment) ? start_query(fragment.location.group) : 0;
    const auto read = reads_.insert(reads_.end(), {.fragment = std::move(fragment),
                                                .flags = is_repair ? kIoFlagRepairRead : uint8_t{0},
                                                .generation = generation});
    static const bool is_on = !getenv("NOHEDGE");
    if (const FragmentSchedule& schedule = read->fragment.schedule;
        is_on && read->fragment.operation == Operation::kRead && !is_repair && (schedule.has_priority || schedule.deadline)) {
      const Time now = pool_.loop.now();
      read->start_time = schedule.has_priority ? now : std::max(now, *schedule.deadline);
      read->may_hedge = true;
      hedge_timer_.start_no_later_than(*read->start_time + pool_.hedge_budget.get_delay());
    }
    start_transfer(read);
    return;
  }
  const bool is_sparse =
      fragment.operation == Operation::kZero && !is_repair &&
      (!has_overlapping_write(fragment.location, next_sequence_, /*needs_data=*/true) ||
       !is_enforced(SafetyRule::kTombstoneOverPendingWrite));
  const bool is_repair_write = fragment.operation == Operation::kWrite && is_repair;
  const uint8_t flags =
      (is_sparse ? kIoFlagSparseZero : 0) | (is_repair_write ? kIoFlagRepairWrite : 0);
  allocation_map_.assign(fragment.location, get_pending_state(fragment));
  ++group_write_counts_[fragment.location.group];
  const uint64_t generation = allocation_map_.get_generation(fragment.location.group);
  Payload payload = Payload::create(std::move(fragment.data));
  start_transfer(writes_.insert(writes_.end(), {.fragment = std::move(fragment),
                                                .payload = std::move(payload),
                                                .sequence = next_sequence_++,
                                                .flags = flags,
                                                .generation = generation}));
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
    // The host may learn only later of the abandonment that ends a group's outage.
    if (const pb::Group& group = pool_.map->groups(index);
        allocation_map_.get_generation(index) != 0 &&
        (group.revision() > map_epoch_ || !has_live_data(*pool_.map, group))) {
      allocation_map_.drop_group(index);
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
  transfer->retry_time.reset();
  const Fragment& fragment = transfer->fragment;
  IoRequest request{.disk = disk_,
                    .group_epoch = transfer->group_epoch,
                    .offset = fragment.location.range.offset,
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

std::optional<ServerId> Replicator::choose_read_server(const Transfer& transfer, std::optional<ServerId> excluded_server) const {
  std::optional<ServerId> best;
  int best_score = -1;
  for (const pb::Member& member : get_group(transfer).members()) {
    const ServerId server = member.server();
    if (server == excluded_server || !can_serve_reads(*pool_.map, get_group(transfer), member)) {
      continue;
    }
    if (replayer_.is_awaited(transfer.fragment.location.group, server)) {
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
  Attempt& attempt = *std::ranges::find(transfer->attempts, server, &Attempt::server);
  attempt.call = 0;
  attempt.has_succeeded = status == IoStatus::kOk;
  servers_[server].outstanding_units -= count_fragment_units(transfer->fragment);
  if (transfer->start_time) {
    if (status != IoStatus::kOk && status != IoStatus::kFenced &&
        std::ranges::any_of(transfer->attempts, &Attempt::call)) {
      // The other attempt decides.
      transfer->attempts.erase(&attempt);
      return;
    }
    cancel_attempts(*transfer);
    transfer->may_hedge = false;
  }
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
  // A client's read waits while a member is unreachable, or a down server may hold an intact copy.
  const bool is_repair = (transfer->flags & kIoFlagRepairRead) != 0;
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
    auto on_done = std::move(transfer->fragment.on_done);
    reads_.erase(transfer);
    on_done(IoResult::kDataLost, {});
    return;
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

void Replicator::hedge_late_reads() {
  const Time now = pool_.loop.now();
  const Duration delay = pool_.hedge_budget.get_delay();
  for (auto read = reads_.begin(); read != reads_.end(); ++read) {
    if (!read->may_hedge) {
      continue;
    }
    if (*read->start_time + delay > now) {
      hedge_timer_.start_no_later_than(*read->start_time + delay);
      continue;
    }
    read->may_hedge = false;
    const std::optional<ServerId> server =
        read->attempts.empty() ? std::nullopt : choose_read_server(*read, read->attempts[0].server);
    if (server && pool_.hedge_budget.try_charge(count_fragment_units(read->fragment))) {
      read->attempts.push_back({*server});
      send_attempts(read);
    }
  }
}

void Replicator::complete_read(TransferHandle transfer, Buffer data) {
  if (const Time now = pool_.loop.now(); transfer->start_time && *transfer->start_time <= now) {
    pool_.hedge_budget.record_read(now - *transfer->start_time,
                                   count_fragment_units(transfer->fragment));
  }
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
  LoggedWrite entry{.record = {.disk = disk_,
                               .range = write.fragment.location.range,
                               .sequence = write.sequence,
                               .group_epoch = write.group_epoch,
                               .session = session_,
                               .group = write.fragment.location.group,
                               .attach_epoch = session_.attach_epoch,
                               .is_zero = write.fragment.operation == Operation::kZero}};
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

uint64_t Replicator::start_query(GroupId group) {
  expiry_timer_.start_after(kAllocationMapLifetime);
  if (allocation_map_.start_tracking(group) && group_write_counts_[group] > 0) {
    for (const Transfer& write : writes_) {
      if (write.fragment.location.group == group) {
        allocation_map_.assign(write.fragment.location, get_pending_state(write.fragment));
      }
    }
  }
  return allocation_map_.get_generation(group);
}

// A range that is still unknown has had no write in flight since the query started.
void Replicator::complete_query(TransferHandle transfer, bool is_partial, const Buffer& data) {
  const auto [group, range] = transfer->fragment.location;
  if (transfer->generation == allocation_map_.get_generation(group)) {
    std::vector<ByteRange> ranges = decode_block_status(data);
    uint64_t end = range.end();
    // A server of version 1 ignores `kIoFlagPartialStatus`.
    if (!ranges.empty() && (is_partial || ranges.size() > kMaxPartialStatusExtents)) {
      const size_t count = std::min(ranges.size() - 1, kMaxPartialStatusExtents);
      end = ranges[count].offset;
      ranges.resize(count);
    }
    for (const ByteRange allocated : ranges) {
      allocation_map_.replace({group, allocated}, RangeState::kUnknown, RangeState::kData);
    }
    allocation_map_.replace({group, {range.offset, end - range.offset}}, RangeState::kUnknown,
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

bool Replicator::has_overlapping_write(const Striping::Location& location, uint64_t max_sequence,
                                       bool needs_data) const {
  return group_write_counts_[location.group] > 0 &&
         std::ranges::any_of(writes_, [&](const Transfer& write) {
           const Striping::Location& other = write.fragment.location;
           return write.sequence <= max_sequence && other.group == location.group &&
                  other.range.overlaps(location.range) &&
                  (!needs_data || write.fragment.operation == Operation::kWrite);
         });
}

uint64_t Replicator::get_watermark() const {
  return writes_.empty() ? next_sequence_ : writes_.front().sequence;
}

const pb::Group& Replicator::get_group(const Transfer& transfer) const {
  return pool_.map->groups(transfer.fragment.location.group);
}

}  // namespace flowdisk
