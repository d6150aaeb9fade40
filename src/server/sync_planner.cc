#include "server/sync_planner.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "placement/map_transitions.h"
#include "protocol/session_codec.h"
#include "server/extent_merge.h"

namespace flowdisk {
namespace {

constexpr int kMaxSyncCount = 16;
constexpr int kMaxSyncCountPerSource = 4;
constexpr Duration kFenceRetryDelay = 20ms;
constexpr Duration kSyncRetryDelay = 2s;
/// Batches the promotions of a rebuild into few map changes.
constexpr Duration kPromotionDelay = 500ms;
/// For a group that has no other complete member.
constexpr Duration kUrgentPromotionDelay = 20ms;

bool is_copy_urgent(const pb::ClusterMap& map, const pb::Group& group) {
  return count_live_copies(map, group) < 2 ||
         std::ranges::any_of(
             group.members(),
             [&](const pb::Member& member) {
               return map.servers(member.server()).is_short_of_space() &&
                      !is_home_server(group, member.server());
             });
}

std::optional<SyncPlan> choose_plan(const pb::ClusterMap& map, GroupId index,
                                    const pb::Member& own_member) {
  const pb::Group& group = map.groups(index);
  const auto create_plan = [&](const pb::Member& source, SyncMode mode) {
    return SyncPlan{{index, group.epoch(), source.server(), is_copy_urgent(map, group)}, mode};
  };
  const auto find_source = [&](pb::Member::State state) -> const pb::Member* {
    for (int step = 0; step < group.members_size(); ++step) {
      const pb::Member& member = group.members((index + step) % group.members_size());
      if (&member != &own_member && member.state() == state &&
          map.servers(member.server()).is_up()) {
        return &member;
      }
    }
    return nullptr;
  };
  if (const pb::Member* source = find_source(pb::Member::COMPLETE)) {
    return create_plan(*source, SyncMode::kAuthoritative);
  }
  if (const pb::Member* source = find_source(pb::Member::UNVERIFIED)) {
    return is_full_copy(own_member) ? std::optional(create_plan(*source, SyncMode::kMerge))
                                    : std::nullopt;
  }
  const pb::Member* successor = find_successor(group);
  if (is_former_member(group, own_member.server()) && successor != nullptr &&
      map.servers(successor->server()).is_up()) {
    return create_plan(*successor, SyncMode::kSuccessorMerge);
  }
  return std::nullopt;
}

/// A returned home server catches up with far less traffic than its substitute's full copy.
bool is_yielding_to_former_member(const pb::Group& group, ServerId server) {
  const ServerId former = group.former_member().server();
  return group.has_former_member() && !is_home_server(group, server) &&
         is_home_server(group, former) && find_member(group, former) != nullptr;
}

}  // namespace

SyncPlanner::SyncPlanner(const ServerContext& context, PeerMonitor& monitor)
    : context_(context), monitor_(monitor) {}

bool SyncPlanner::has_copied_fences(GroupId group) const {
  return entries_.at(group).has_copied_fences || !is_enforced(SafetyRule::kCopyFences);
}

uint64_t SyncPlanner::estimate_remaining_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [group, entry] : entries_) {
    byte_count += entry.is_synchronized ? 0 : entry.remaining_bytes;
  }
  return byte_count;
}

uint64_t SyncPlanner::estimate_missing_bytes(GroupId group) const {
  const auto entry = entries_.find(group);
  const uint64_t source_bytes = entry == entries_.end() ? 0 : entry->second.source_bytes;
  return source_bytes - std::min(source_bytes, context_.store.get_group_bytes(group));
}

void SyncPlanner::handle_map() {
  const auto group_count = static_cast<GroupId>(context_.maps.get_map().groups_size());
  for (GroupId group = 0; group < group_count; ++group) {
    const pb::Member* member = context_.maps.find_own_member(group);
    if (!is_enforced(SafetyRule::kCheckPromotionEpoch) && entries_.contains(group) &&
        entries_.at(group).is_synchronized) {
      continue;
    }
    if (member != nullptr && member->state() != pb::Member::COMPLETE) {
      update_entry(group, *member);
    } else {
      entries_.erase(group);
    }
  }
  work_timer_.start_soon();
}

void SyncPlanner::update_entry(GroupId group, const pb::Member& member) {
  Entry& entry = entries_[group];
  if (entry.join_epoch != member.join_epoch()) {
    entry = {.join_epoch = member.join_epoch()};
  }
  const std::optional<SyncPlan> plan = choose_plan(context_.maps.get_map(), group, member);
  if (plan == entry.plan) {
    return;
  }
  if (!plan || !entry.plan || plan->source.server != entry.plan->source.server ||
      plan->mode != entry.plan->mode) {
    entry.fences.reset();
  }
  entry.plan = plan;
  entry.sync.reset();
  entry.is_synchronized = false;
  entry.retry_time = {};
}

void SyncPlanner::schedule_work() {
  request_fences();
  start_syncs();
}

void SyncPlanner::request_fences() {
  std::map<ServerId, pb::SyncRequest> requests;
  for (const auto& [group, entry] : entries_) {
    if (entry.plan && !entry.fences &&
        !sources_with_fence_request_.contains(entry.plan->source.server)) {
      encode_group_epoch(entry.plan->source,
                         requests[entry.plan->source.server].mutable_fences()->add_groups());
    }
  }
  for (auto& [source, request] : requests) {
    sources_with_fence_request_.insert(source);
    monitor_.get_links().send_sync_request(
        source, std::move(request), [this, source](const pb::SyncReply& reply, const Buffer&) {
          handle_fences(source, reply);
        });
  }
}

void SyncPlanner::handle_fences(ServerId source, const pb::SyncReply& reply) {
  sources_with_fence_request_.erase(source);
  auto fences = std::make_shared<FenceSnapshot>(reply.fences_size());
  for (const pb::Fence& fence : reply.fences()) {
    fences->emplace(fence.disk(), decode_session(fence.session()));
    // The log is ordered, so the fence is durable before any later write is acknowledged.
    if (!context_.access.is_deleted(fence.disk()) && is_enforced(SafetyRule::kCopyFences)) {
      context_.store.raise_fence(fence.disk(), decode_session(fence.session()));
    }
  }
  for (int index = 0; index < std::min(reply.groups_size(), reply.group_bytes_size()); ++index) {
    const auto found = entries_.find(reply.groups(index).group());
    if (found == entries_.end()) {
      continue;
    }
    Entry& entry = found->second;
    if (entry.plan && entry.plan->source.server == source &&
        entry.plan->source.group_epoch == reply.groups(index).epoch()) {
      entry.has_copied_fences = true;
      entry.fences = fences;
      entry.source_bytes = reply.group_bytes(index);
      entry.remaining_bytes = entry.source_bytes;
      work_timer_.start_soon();
    }
  }
  work_timer_.start_no_later_than(context_.loop.now() + kFenceRetryDelay);
}

void SyncPlanner::start_syncs() {
  int sync_count = 0;
  std::map<ServerId, int> source_sync_counts;
  for (const auto& [group, entry] : entries_) {
    if (entry.sync) {
      ++sync_count;
      ++source_sync_counts[entry.plan->source.server];
    }
  }
  for (const bool is_urgent : {true, false}) {
    for (auto& [group, entry] : entries_) {
      if (!entry.fences || entry.sync || entry.is_synchronized ||
          entry.plan->source.is_urgent != is_urgent ||
          is_yielding_to_former_member(context_.maps.get_map().groups(group),
                                       context_.maps.get_own_id())) {
        continue;
      }
      int& source_sync_count = source_sync_counts[entry.plan->source.server];
      if (entry.retry_time > context_.loop.now()) {
        work_timer_.start_no_later_than(entry.retry_time);
      } else if (sync_count < kMaxSyncCount && source_sync_count < kMaxSyncCountPerSource) {
        ++sync_count;
        ++source_sync_count;
        start_sync(group, entry);
      }
    }
  }
}

void SyncPlanner::start_sync(GroupId group, Entry& entry) {
  GroupSync::Callbacks callbacks;
  callbacks.on_progress = [this, &entry](uint64_t copied_bytes, uint64_t settled_bytes) {
    copied_bytes_ += copied_bytes;
    entry.remaining_bytes -= std::min(entry.remaining_bytes, settled_bytes);
  };
  callbacks.on_done = [this, group, &entry](bool is_complete) {
    entry.sync.reset();
    entry.is_synchronized = is_complete;
    entry.retry_time = context_.loop.now() + kSyncRetryDelay;
    work_timer_.start_soon();
    const pb::ClusterMap& map = context_.maps.get_map();
    const bool is_urgent = count_live_copies(map, map.groups(group)) == 0;
    promotion_timer_.start_no_later_than(context_.loop.now() +
                                         (is_urgent ? kUrgentPromotionDelay : kPromotionDelay));
  };
  entry.sync = std::make_unique<GroupSync>(context_, monitor_.get_links(), *entry.plan,
                                           entry.fences, std::move(callbacks));
}

void SyncPlanner::propose_promotions() {
  const auto list_promotions = [this] {
    std::vector<Promotion> promotions;
    for (const auto& [group, entry] : entries_) {
      if (entry.is_synchronized) {
        promotions.push_back({group, entry.plan->source.group_epoch});
      }
    }
    return promotions;
  };
  if (is_promoting_ || list_promotions().empty()) {
    return;
  }
  is_promoting_ = true;
  context_.maps.propose(
      [this, list_promotions]() -> std::optional<pb::ClusterMap> {
        const std::vector<Promotion> promotions = list_promotions();
        if (promotions.empty()) {
          return std::nullopt;
        }
        pb::ClusterMap next =
            promote_members(context_.maps.get_map(), context_.maps.get_own_id(), promotions);
        // An image from before the synchronization must never pass for a complete copy.
        monitor_.record_durable_write();
        monitor_.record_positions(next);
        return next;
      },
      [this] {
        is_promoting_ = false;
        const bool is_urgent = summarize_groups(context_.maps.get_map()).unavailable_count > 0;
        promotion_timer_.start_no_later_than(context_.loop.now() +
                                             (is_urgent ? kUrgentPromotionDelay : kPromotionDelay));
      });
}

}  // namespace flowdisk
