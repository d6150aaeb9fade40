#include "replication/session_opener.h"

#include <algorithm>
#include <numeric>

#include "base/byte_ranges.h"
#include "base/safety_rule.h"
#include "placement/cluster_map.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Duration kOpenInterval = 50ms;

}  // namespace

SessionOpener::SessionOpener(PoolView& pool, DiskId disk, Session session, const std::string& token,
                             Callbacks callbacks)
    : pool_(pool), callbacks_(std::move(callbacks)), unfenced_groups_(pool.map->groups_size()) {
  request_.set_disk(disk);
  encode_session(session, request_.mutable_session());
  request_.set_token(token);
  request_.set_pool_id(pool.map->pool_id());
  std::iota(unfenced_groups_.begin(), unfenced_groups_.end(), 0);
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

void SessionOpener::review() {
  servers_.resize(pool_.map->servers_size());
  for (ServerId server = 0; server < servers_.size(); ++server) {
    if (servers_[server].incarnation != pool_.map->servers(server).incarnation()) {
      send_open(server);
    }
  }
  std::erase_if(unfenced_groups_, [this](GroupId group) { return check_group(group); });
}

bool SessionOpener::check_group(GroupId index) {
  const pb::Group& group = pool_.map->groups(index);
  int fenced_count = 0;
  for (const pb::Member& member : group.members()) {
    // A reply counts only if the server had this group epoch when it listed its ranges.
    const Epoch reply_epoch = servers_[member.server()].reply_epoch;
    if (reply_epoch < group.epoch()) {
      send_open(member.server());
    } else if (reply_epoch <= pool_.map->epoch()) {
      ++fenced_count;
      if (is_full_copy(member)) {
        witnesses_.try_emplace(index, member.server(), member.join_epoch(), pool_.loop.now());
      }
    }
  }
  if (fenced_count < (is_enforced(SafetyRule::kFenceAllMembers) ? group.members_size() : 1)) {
    return false;
  }
  std::vector<ByteRange> ranges;
  for (const pb::Member& member : group.members()) {
    while (auto entry = servers_[member.server()].in_doubt_ranges.extract(index)) {
      ranges.push_back(entry.mapped());
    }
  }
  cutoff_time_ = std::max(cutoff_time_, compute_cutoff_time(index));
  fence_time_ = pool_.loop.now();
  witnesses_.erase(index);
  callbacks_.on_group_fenced(index, merge_ranges(std::move(ranges)));
  return true;
}

Time SessionOpener::compute_cutoff_time(GroupId index) const {
  const Time now = pool_.loop.now();
  const auto entry = witnesses_.find(index);
  if (entry == witnesses_.end()) {
    return now;
  }
  const Witness& witness = entry->second;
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
  if (progress.call != 0 || !entry.is_up()) {
    return;
  }
  if (pool_.loop.now() < progress.earliest_send_time) {
    review_timer_.start_no_later_than(progress.earliest_send_time);
    return;
  }
  progress.earliest_send_time = pool_.loop.now() + kOpenInterval;
  progress.call = pool_.links[server]->send_open(
      request_, std::bind_front(&SessionOpener::handle_reply, this, server, entry.incarnation()));
}

void SessionOpener::handle_reply(ServerId server, uint64_t incarnation,
                                 const pb::OpenReply& reply) {
  ServerProgress& progress = servers_[server];
  progress.call = 0;
  review_timer_.start_soon();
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
    progress.reply_epoch = reply.map_epoch();
    progress.in_doubt_ranges.clear();
    for (const pb::InDoubtRange& range : reply.in_doubt_ranges()) {
      if (std::ranges::binary_search(unfenced_groups_, range.group())) {
        progress.in_doubt_ranges.emplace(range.group(), ByteRange{range.offset(), range.length()});
      }
    }
    callbacks_.on_opened(server, decode_session(reply.fence()));
  }
}

}  // namespace flowdisk
