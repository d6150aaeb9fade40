#include "replication/session_opener.h"

#include <algorithm>

#include "base/byte_ranges.h"
#include "base/safety_rule.h"
#include "placement/cluster_map.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Duration kOpenInterval = 50ms;
/// A server that refuses opens accepts them once it has joined, which also ends the back-off.
constexpr int kMaxBackoffExponent = 4;

}  // namespace

SessionOpener::SessionOpener(PoolView& pool, pb::OpenRequest request, Callbacks callbacks)
    : pool_(pool),
      request_(std::move(request)),
      callbacks_(std::move(callbacks)),
      is_fenced_(pool.map->groups_size()) {
  request_.set_pool_id(pool.map->pool_id());
  review_timer_.start_soon();
}

SessionOpener::~SessionOpener() {
  for (ServerId server = 0; server < servers_.size(); ++server) {
    if (servers_[server].call != 0) {
      pool_.links[server]->cancel_call(servers_[server].call);
    }
  }
}

void SessionOpener::reopen(ServerId server) {
  if (server < servers_.size()) {
    servers_[server].incarnation.reset();
  }
  review_timer_.start_soon();
}

void SessionOpener::set_limit_record(const pb::LimitRecord& record) {
  *request_.mutable_limit_record() = record;
  ++record_version_;
  review_timer_.start_soon();
}

bool SessionOpener::is_limit_record_stored() const {
  for (ServerId server = 0; server < servers_.size(); ++server) {
    if (pool_.map->servers(server).is_up() &&
        servers_[server].stored_record_version != record_version_) {
      return false;
    }
  }
  return !servers_.empty();
}

void SessionOpener::review() {
  servers_.resize(pool_.map->servers_size());
  for (ServerId server = 0; server < servers_.size(); ++server) {
    ServerProgress& progress = servers_[server];
    // A new map decides again which opens its groups need.
    if ((std::exchange(progress.must_send, false) && !has_new_map_) ||
        progress.incarnation != pool_.map->servers(server).incarnation() ||
        progress.stored_record_version != record_version_) {
      send_open(server);
    }
  }
  for (const GroupId group : collect_changed_groups()) {
    check_group(group);
  }
}

std::vector<GroupId> SessionOpener::collect_changed_groups() {
  const bool has_new_map = std::exchange(has_new_map_, false);
  std::vector<GroupId> groups;
  for (ServerProgress& progress : servers_) {
    const bool has_new_reply = std::exchange(progress.has_new_reply, false);
    if (has_new_map || unfenced_count_ == 0) {
      progress.groups = std::vector<GroupId>();
    } else if (has_new_reply) {
      std::ranges::copy_if(progress.groups, std::back_inserter(groups),
                           [this](GroupId group) { return !is_fenced_[group]; });
    }
  }
  for (GroupId group = 0; has_new_map && unfenced_count_ > 0 && group < is_fenced_.size();
       ++group) {
    if (!is_fenced_[group]) {
      groups.push_back(group);
      for (const pb::Member& member : pool_.map->groups(group).members()) {
        servers_[member.server()].groups.push_back(group);
      }
    }
  }
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  return groups;
}

void SessionOpener::check_group(GroupId index) {
  const pb::Group& group = pool_.map->groups(index);
  int fenced_count = 0;
  for (const pb::Member& member : group.members()) {
    // A reply counts only if the server had this group epoch when it listed its ranges.
    const Epoch reply_epoch = servers_[member.server()].reply_epoch;
    if (reply_epoch < group.epoch()) {
      send_open(member.server());
    } else if (reply_epoch <= pool_.map->epoch()) {
      ++fenced_count;
      if (!witnesses_[index] && is_full_copy(member)) {
        witnesses_[index] = {member.server(), member.join_epoch(), pool_.loop.now()};
      }
    }
  }
  if (fenced_count < (is_enforced(SafetyRule::kFenceAllMembers) ? group.members_size() : 1)) {
    return;
  }
  std::vector<ByteRange> ranges;
  for (const pb::Member& member : group.members()) {
    while (auto entry = servers_[member.server()].in_doubt_ranges.extract(index)) {
      ranges.push_back(entry.mapped());
    }
  }
  cutoff_time_ = std::max(cutoff_time_, compute_cutoff_time(index));
  fence_time_ = pool_.loop.now();
  callbacks_.on_group_fenced(index, merge_ranges(std::move(ranges)));
  is_fenced_[index] = true;
  if (--unfenced_count_ == 0) {
    witnesses_ = decltype(witnesses_)();
  }
}

Time SessionOpener::compute_cutoff_time(GroupId index) const {
  const Time now = pool_.loop.now();
  if (!witnesses_[index]) {
    return now;
  }
  const Witness& witness = *witnesses_[index];
  const pb::Member* member = find_member(pool_.map->groups(index), witness.server);
  const ServerProgress& report = servers_[witness.server];
  if (member == nullptr || member->join_epoch() != witness.join_epoch ||
      (report.unanswered_servers.empty() && report.sole_answered_incarnations.empty())) {
    return now;
  }
  Time cutoff_time = witness.fence_time;
  for (ServerId server = 0; server < servers_.size(); ++server) {
    const ServerProgress& progress = servers_[server];
    const uint64_t incarnation = pool_.map->servers(server).incarnation();
    const bool is_unanswered = std::ranges::binary_search(report.unanswered_servers, server);
    // Its process has served no earlier session, and its predecessors have had no read lease.
    const bool is_exempt =
        incarnation != 0 && progress.first_open_incarnation == incarnation &&
        (is_unanswered || std::ranges::count(report.sole_answered_incarnations, incarnation) > 0);
    if (is_exempt) {
      continue;
    }
    if (progress.incarnation != incarnation && !is_unanswered) {
      return now;
    }
    cutoff_time = std::max(cutoff_time, progress.fence_time);
  }
  return cutoff_time;
}

void SessionOpener::send_open(ServerId server) {
  ServerProgress& progress = servers_[server];
  const pb::ServerEntry& entry = pool_.map->servers(server);
  if (std::exchange(progress.refusing_incarnation, entry.incarnation()) != entry.incarnation() ||
      !entry.is_up()) {
    progress.refusal_count = 0;
  }
  if (progress.call != 0 || progress.must_send || !entry.is_up()) {
    return;
  }
  const Time earliest_time =
      progress.send_time +
      kOpenInterval * (1 << std::clamp(progress.refusal_count - 1, 0, kMaxBackoffExponent));
  if (pool_.loop.now() < earliest_time) {
    progress.must_send = true;
    review_timer_.start_no_later_than(earliest_time);
    return;
  }
  progress.send_time = pool_.loop.now();
  progress.sent_record_version = record_version_;
  progress.call = pool_.links[server]->send_open(
      request_, std::bind_front(&SessionOpener::handle_reply, this, server, entry.incarnation()));
}

void SessionOpener::import_stored_batches(const pb::OpenReply& reply) {
  for (const pb::StoredBatch& batch : reply.stored_batches()) {
    auto& known_ids = *request_.mutable_stored_log()->mutable_known_batch_ids();
    if (std::ranges::count(known_ids, batch.batch_id()) == 0) {
      known_ids.Add(batch.batch_id());
      pool_.replay_log.import_writes(request_.disk(), request_.session().attach_epoch(),
                                     batch.records(), batch.is_from_this_host());
    }
  }
}

void SessionOpener::handle_reply(ServerId server, uint64_t incarnation,
                                 const pb::OpenReply& reply) {
  ServerProgress& progress = servers_[server];
  progress.call = 0;
  review_timer_.start_soon();
  import_stored_batches(reply);
  if (reply.has_more_batches()) {
    progress.must_send = true;
    return callbacks_.on_opened(server, reply);
  }
  progress.has_new_reply = reply.status() == pb::OpenReply::OK;
  progress.must_send = !progress.has_new_reply;
  progress.refusal_count = progress.has_new_reply ? 0 : progress.refusal_count + 1;
  if (reply.status() == pb::OpenReply::FENCED) {
    callbacks_.on_refused(decode_session(reply.fence()));
  } else if (reply.status() == pb::OpenReply::OK) {
    if (std::exchange(progress.incarnation, incarnation) != incarnation) {
      progress.fence_time = pool_.loop.now();
    }
    if (reply.first_open_incarnation() != 0) {
      progress.first_open_incarnation = reply.first_open_incarnation();
    }
    progress.unanswered_servers.assign(reply.unanswered_servers().begin(),
                                       reply.unanswered_servers().end());
    progress.sole_answered_incarnations.assign(reply.sole_answered_incarnations().begin(),
                                               reply.sole_answered_incarnations().end());
    progress.stored_record_version = progress.sent_record_version;
    progress.reply_epoch = reply.map_epoch();
    progress.in_doubt_ranges.clear();
    for (const pb::InDoubtRange& range : reply.in_doubt_ranges()) {
      if (range.group() < is_fenced_.size() && !is_fenced_[range.group()]) {
        progress.in_doubt_ranges.emplace(range.group(), ByteRange{range.offset(), range.length()});
      }
    }
    callbacks_.on_opened(server, reply);
  }
}

}  // namespace flowdisk
