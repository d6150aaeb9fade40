#include "replication/write_replayer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "base/safety_rule.h"
#include "placement/cluster_map.h"
#include "placement/unchecked_store.h"
#include "protocol/session_codec.h"
#include "protocol/write_replay.h"

namespace flowdisk {
namespace {

/// A server refuses a replay until the session is open there, and both have the same group epoch.
constexpr Duration kRetryDelay = 20ms;

}  // namespace

WriteReplayer::WriteReplayer(PoolView& pool, DiskId disk, Session session,
                             uint32_t renewed_attach_epoch, Task on_answered,
                             Callback<void(ServerId)> on_not_open)
    : pool_(pool),
      disk_(disk),
      session_(session),
      owner_attach_epoch_(renewed_attach_epoch != 0 ? renewed_attach_epoch : session.attach_epoch),
      on_answered_(std::move(on_answered)),
      on_not_open_(std::move(on_not_open)) {
  handle_map();
}

WriteReplayer::~WriteReplayer() {
  for (LoggedWrite& write : later_writes_) {
    pool_.replay_log.return_suspect_write(std::move(write));
  }
  for (Replay& replay : std::views::values(replays_)) {
    cancel_attempts(replay);
    for (LoggedWrite& write : replay.writes) {
      pool_.replay_log.return_suspect_write(std::move(write));
    }
  }
}

void WriteReplayer::handle_map() {
  if (may_lack_dropped_writes() && !std::exchange(has_logged_dropped_writes_, true)) {
    spdlog::error(
        "a restarted server may lack writes of disk {:x} that the full replay log has dropped; "
        "reads wait until its former partners have restored them",
        disk_);
  }
  if (may_have_lost_dropped_writes() && !std::exchange(has_logged_lost_writes_, true)) {
    spdlog::error(
        "disk {:x} may lack writes that the full replay log has dropped, and whose other copy was "
        "on a server that has since been wiped or removed; its reads wait until that server is "
        "abandoned with --accept-data-loss",
        disk_);
  }
  for (LoggedWrite& write : pool_.replay_log.take_suspect_writes(*pool_.map, disk_)) {
    if (write.record.session > session_) {
      // The servers know that session, so this one either moves above it or is fenced.
      later_writes_.push_back(std::move(write));
      continue;
    }
    // Another owner may have read the older data in between, and rely on it.
    if (write.record.attach_epoch + 1 >= owner_attach_epoch_ &&
        is_enforced(SafetyRule::kReplayWrites)) {
      Replay& replay = replays_[write.record.group];
      write.record.attach_epoch = session_.attach_epoch;
      replay.writes.push_back(std::move(write));
      replay.group_epoch = 0;
    }
  }
  for (auto entry = replays_.begin(); entry != replays_.end();) {
    const pb::Group& group = pool_.map->groups(static_cast<int>(entry->first));
    Replay& replay = entry->second;
    if (std::exchange(replay.group_epoch, group.epoch()) != group.epoch()) {
      cancel_attempts(replay);
      std::erase_if(replay.writes, [&](const LoggedWrite& write) {
        return group.accepted_loss_epoch() > write.record.group_epoch;
      });
      std::ranges::sort(replay.writes, {},
                        [](const LoggedWrite& write) { return write.record.get_version(); });
      replay.allows_reads = std::ranges::all_of(
          replay.writes, std::bind_front(has_continuous_copy, std::cref(*pool_.map)));
      for (const pb::Member& member : group.members()) {
        replay.attempts.try_emplace(member.server());
      }
    }
    entry = replay.writes.empty() ? replays_.erase(entry) : std::next(entry);
  }
  send_attempts();
}

bool WriteReplayer::may_lack_dropped_writes() const {
  return pool_.replay_log.has_dropped_writes(*pool_.map, disk_, RollbackVerdict::kSuspect) &&
         !are_all_copies_compared(*pool_.map) && is_enforced(SafetyRule::kReplayWrites);
}

bool WriteReplayer::may_have_lost_dropped_writes() const {
  return pool_.replay_log.has_dropped_writes(*pool_.map, disk_, RollbackVerdict::kLost);
}

bool WriteReplayer::awaits_restoration(GroupId group) const {
  return may_have_lost_dropped_writes() ||
         (may_lack_dropped_writes() &&
          may_read_unchecked_store(pool_.map->groups(static_cast<int>(group))));
}

bool WriteReplayer::is_awaited(GroupId group, ServerId server) const {
  if (awaits_restoration(group)) {
    return true;
  }
  const auto entry = replays_.find(group);
  return entry != replays_.end() && !entry->second.allows_reads &&
         !entry->second.attempts.at(server).is_answered();
}

bool WriteReplayer::is_replaying() const {
  return !replays_.empty() || may_lack_dropped_writes() || may_have_lost_dropped_writes() ||
         pool_.replay_log.has_dropped_writes_on_down_holder(*pool_.map, disk_);
}

void WriteReplayer::cancel_attempts(Replay& replay) {
  for (const auto& [server, attempt] : std::exchange(replay.attempts, {})) {
    if (attempt.call != 0) {
      pool_.links[server]->cancel_call(attempt.call);
    }
  }
}

void WriteReplayer::send_attempts() {
  if (is_stopped_) {
    return;
  }
  for (auto& [group, replay] : replays_) {
    for (auto& [server, attempt] : replay.attempts) {
      if (attempt.call == 0 && !attempt.is_answered() &&
          pool_.map->servers(static_cast<int>(server)).is_up()) {
        attempt.call = pool_.links[server]->send_open(
            create_request(group, replay, attempt.applied_count),
            std::bind_front(&WriteReplayer::handle_reply, this, group, server));
      }
    }
  }
}

pb::OpenRequest WriteReplayer::create_request(GroupId group, const Replay& replay,
                                              size_t first_index) const {
  pb::OpenRequest request;
  request.set_disk(disk_);
  encode_session(session_, request.mutable_session());
  request.mutable_replay()->set_group(group);
  request.mutable_replay()->set_group_epoch(replay.group_epoch);
  const auto remaining = std::span(replay.writes).subspan(first_index);
  for (const LoggedWrite& write :
       remaining.first(std::min(remaining.size(), kMaxReplayWriteCount))) {
    pb::WriteReplay::Write& message = *request.mutable_replay()->add_writes();
    message.set_offset(write.record.range.offset);
    message.set_length(write.record.range.length);
    encode_session(write.record.session, message.mutable_session());
    message.set_sequence(write.record.sequence);
    message.set_is_zero(write.record.is_zero != 0);
  }
  return request;
}

void WriteReplayer::handle_reply(GroupId group, ServerId server, const pb::OpenReply& reply) {
  Replay& replay = replays_.at(group);
  Attempt& attempt = replay.attempts.at(server);
  attempt.call = 0;
  if (reply.status() == pb::OpenReply::FENCED) {
    attempt.is_fenced = true;
    return on_answered_();
  }
  if (reply.status() != pb::OpenReply::OK) {
    // The reads that would find a revoked session wait for this replay.
    if (reply.map_epoch() == pool_.map->epoch() && !is_stopped_) {
      on_not_open_(server);
    }
    return retry_timer_.start_no_later_than(pool_.loop.now() + kRetryDelay);
  }
  attempt.applied_count += kMaxReplayWriteCount;
  if (attempt.applied_count < replay.writes.size()) {
    retry_timer_.start_soon();
  } else {
    attempt.copy = pool_.replay_log.record_reply(
        *pool_.map, *find_member(pool_.map->groups(static_cast<int>(group)), server),
        {reply.durable_sequence(), reply.recorded_sequence()});
    finish_replay(group);
    on_answered_();
  }
}

void WriteReplayer::finish_replay(GroupId group) {
  Replay& replay = replays_.at(group);
  decltype(LoggedWrite::copies) copies;
  for (const Attempt& attempt : std::views::values(replay.attempts)) {
    if (!attempt.copy) {
      return;
    }
    copies.push_back(*attempt.copy);
  }
  ++replay_count_;
  // A merge may replace a single copy, so the next group epoch repeats the replay.
  if (copies.size() < 2) {
    return;
  }
  for (LoggedWrite& write : replay.writes) {
    write.record.group_epoch = replay.group_epoch;
    write.copies = copies;
    write.watermark = 0;
    pool_.replay_log.add_write(std::move(write));
  }
  replays_.erase(group);
}

}  // namespace flowdisk
