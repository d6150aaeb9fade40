#include "server/sync/sync_planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/safety_rule.h"
#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

constexpr int kMaxSyncCount = 16;
constexpr int kMaxSyncCountPerSource = 4;
/// For the steps that the group's requests wait for.
constexpr Duration kUrgentRetryDelay = 20ms;
constexpr Duration kSyncRetryDelay = 2s;
constexpr Duration kApprovalRetryDelay = 100ms;
constexpr Duration kProposalDelay = 500ms;
/// For a group that has no complete member.
constexpr Duration kUrgentProposalDelay = 20ms;
/// Outlasts the rejoin delay of a server after its first eviction.
constexpr Duration kEvictedCopyTimeout = 2500ms;

std::map<GroupId, std::vector<StoredRange>> list_superseded_doubts(const BlockStore& store) {
  std::map<GroupId, std::vector<StoredRange>> doubts;
  store.visit_fences([&](DiskId disk, Session fence) {
    for (const auto& [group, range] : store.list_in_doubt(disk, fence)) {
      doubts[group].push_back({group, disk, range});
    }
  });
  return doubts;
}

}  // namespace

SyncPlanner::SyncPlanner(const ServerContext& context, PeerMonitor& monitor, Task on_finished,
                         Callback<void(GroupId)> on_fences)
    : context_(context),
      monitor_(monitor),
      on_finished_(std::move(on_finished)),
      on_fences_(std::move(on_fences)) {}

bool SyncPlanner::has_copied_fences(GroupId group) const {
  return entries_.at(group).has_copied_fences || !is_enforced(SafetyRule::kCopyFences);
}

std::vector<GroupId> SyncPlanner::list_finished_groups() const {
  std::vector<GroupId> groups;
  for (const auto& [group, entry] : entries_) {
    if (entry.progress.is_done && entry.plan.task != SyncTask::kPrepareMerge) {
      groups.push_back(group);
    }
  }
  return groups;
}

uint64_t SyncPlanner::estimate_remaining_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [group, entry] : entries_) {
    byte_count += entry.progress.is_done || entry.plan.is_copy_deferred ? 0 : entry.remaining_bytes;
  }
  return byte_count;
}

uint64_t SyncPlanner::estimate_missing_bytes(GroupId group) const {
  const auto entry = entries_.find(group);
  const uint64_t source_bytes = entry == entries_.end() || entry->second.plan.is_copy_deferred
                                    ? 0
                                    : entry->second.source_bytes;
  return source_bytes - std::min(source_bytes, context_.store.get_group_bytes(group));
}

uint64_t SyncPlanner::estimate_outdated_bytes(GroupId group) const {
  const auto entry = entries_.find(group);
  const uint64_t local_bytes = context_.store.get_group_bytes(group);
  return local_bytes -
         std::min(local_bytes, entry == entries_.end() ? 0 : entry->second.source_bytes);
}

bool SyncPlanner::will_exceed_data_limit() const {
  double missing_bytes = 0;
  for (const GroupId group : std::views::keys(entries_)) {
    if (is_home_server(context_.maps.get_map().groups(group), context_.maps.get_own_id())) {
      missing_bytes += estimate_missing_bytes(group);
    }
  }
  return missing_bytes > 0 &&
         context_.data_limit.compute_home_share() +
                 missing_bytes / context_.store.get_space_usage().capacity_bytes >
             context_.data_limit.get_share();
}

void SyncPlanner::approve_copies() {
  for (auto& [group, entry] : entries_) {
    entry.is_approved = entry.source_bytes > 0;
  }
}

void SyncPlanner::handle_map() {
  rollback_repair_.handle_map();
  const pb::ClusterMap& map = context_.maps.get_map();
  for (GroupId group = 0; group < static_cast<GroupId>(map.groups_size()); ++group) {
    const pb::Member* member = context_.maps.find_own_member(group);
    if (!is_enforced(SafetyRule::kCheckPromotionEpoch) && entries_.contains(group) &&
        entries_.at(group).progress.is_done) {
      continue;
    }
    if (member != nullptr && member->state() != pb::Member::COMPLETE) {
      update_entry(group, *member);
    } else if (entries_.erase(group) > 0) {
      context_.access.get_history().drop_join(group);
      if (entries_.empty()) {
        spdlog::info("no group is left to synchronize; this process has copied {} bytes",
                     copied_bytes_);
      }
    }
    if (count_live_copies(map, map.groups(static_cast<int>(group))) >= 2) {
      merge_deadlines_.erase(group);
    }
    if (!has_live_full_copy(map, map.groups(static_cast<int>(group)))) {
      proposal_timer_.start_no_later_than(context_.loop.now() + kUrgentProposalDelay);
    }
  }
  cursor_keeper_.handle_map();
  work_timer_.start_soon();
}

void SyncPlanner::update_entry(GroupId group, const pb::Member& member) {
  Entry& entry = entries_[group];
  if (entry.join_epoch != member.join_epoch()) {
    entry = {.join_epoch = member.join_epoch()};
  }
  MemberPlan plan = choose_member_plan(context_.maps.get_map(), group, member,
                                       read_cursor(context_.store, group) != JournalCursor{});
  if (plan == entry.plan) {
    return;
  }
  const auto get_identity = [](const SyncPlan& source) {
    return std::pair(source.source.server, source.mode);
  };
  // A merge's disputes are measured against the fences of its own group epoch.
  if (plan.task == SyncTask::kPrepareMerge ||
      !std::ranges::equal(plan.sources, entry.plan.sources, {}, get_identity, get_identity)) {
    entry.sources.clear();
  }
  entry.has_copied_fences |= plan.task == SyncTask::kCopyData && plan.sources.empty();
  entry.plan = std::move(plan);
  entry.progress = {};
}

void SyncPlanner::schedule_work() {
  request_fences();
  start_cleaners();
  start_steps();
}

void SyncPlanner::request_fences() {
  std::map<ServerId, pb::SyncRequest> requests;
  for (const auto& [group, entry] : entries_) {
    for (const auto& [source, mode] : entry.plan.sources) {
      if (!entry.sources.contains(source.server) &&
          !sources_with_fence_request_.contains(source.server)) {
        encode_group_epoch(source, requests[source.server].mutable_fences()->add_groups());
      }
    }
  }
  if (requests.empty()) {
    return;
  }
  const auto summary =
      std::make_shared<const FenceSummary>(summarize_fences(context_.access.get_history()));
  for (auto& [source, request] : requests) {
    if (is_upgrade_finalized(context_.maps.get_map())) {
      request.mutable_fences()->mutable_bucket_digests()->Assign(summary->bucket_digests.begin(),
                                                                 summary->bucket_digests.end());
    }
    sources_with_fence_request_.insert(source);
    monitor_.get_links().send_sync_request(
        source, std::move(request),
        [this, source, summary](const pb::SyncReply& reply, const Buffer&) {
          handle_fences(source, *summary, reply);
        });
  }
}

void SyncPlanner::handle_fences(ServerId source, const FenceSummary& summary,
                                const pb::SyncReply& reply) {
  sources_with_fence_request_.erase(source);
  work_timer_.start_no_later_than(context_.loop.now() + kUrgentRetryDelay);
  // The log is ordered, so each fence is durable before any later write is acknowledged.
  const std::shared_ptr<const FenceSnapshot> fences =
      adopt_fences(context_.access.get_history(), summary, reply, [this](DiskId disk) {
        return !context_.access.is_deleted(disk) && is_enforced(SafetyRule::kCopyFences);
      });
  if (!fences) {
    spdlog::error("server {} sent malformed fences", source);
    return;
  }
  for (int index = 0; index < std::min(reply.groups_size(), reply.group_bytes_size()); ++index) {
    const auto found = entries_.find(reply.groups(index).group());
    if (found != entries_.end() && found->second.plan.group_epoch == reply.groups(index).epoch()) {
      add_source(found->first, found->second, source, {fences, reply.group_bytes(index)});
    }
  }
}

void SyncPlanner::add_source(GroupId group, Entry& entry, ServerId source, SourceState state) {
  const auto plan = std::ranges::find(entry.plan.sources, source,
                                      [](const SyncPlan& other) { return other.source.server; });
  if (plan == entry.plan.sources.end()) {
    return;
  }
  if (plan->mode == SyncMode::kAuthoritative) {
    context_.access.get_history().record_join(group, entry.join_epoch, state.fences);
  }
  entry.sources.emplace(source, std::move(state));
  if (entry.sources.size() < entry.plan.sources.size()) {
    return;
  }
  entry.has_copied_fences = true;
  on_fences_(group);
  entry.source_bytes = 0;
  for (const auto& [server, other] : entry.sources) {
    entry.source_bytes += other.group_bytes;
  }
  entry.remaining_bytes = entry.source_bytes;
  work_timer_.start_soon();
}

void SyncPlanner::start_cleaners() {
  std::optional<std::map<GroupId, std::vector<StoredRange>>> doubts;
  for (auto& [group, entry] : entries_) {
    Progress& progress = entry.progress;
    if (!entry.plan.has_authoritative_sources || progress.cleaner || progress.is_clean ||
        entry.sources.size() < entry.plan.sources.size()) {
      continue;
    }
    if (!doubts) {
      doubts = list_superseded_doubts(context_.store);
    }
    RangeReplacer::Request request{
        .sources = {group, entry.plan.group_epoch},
        .ranges = std::move((*doubts)[group]),
        // A source that had the fence either has the write by now, or never acknowledges it.
        .is_replaceable = [&sources = entry.sources](const Extent& local) {
          return is_enforced(SafetyRule::kReplaceSuperseded) &&
                 std::ranges::any_of(std::views::values(sources), [&](const SourceState& source) {
                   return is_superseded(*source.fences, local);
                 });
        }};
    request.keeps_confirmed_versions = true;
    progress.is_clean = request.ranges.empty();
    if (progress.is_clean) {
      continue;
    }
    std::ranges::copy(std::views::keys(entry.sources), std::back_inserter(request.sources.servers));
    progress.cleaner = std::make_unique<RangeReplacer>(
        context_, monitor_.get_links(), std::move(request), [this, &progress](bool is_clean) {
          progress.cleaner.reset();
          progress.is_clean = is_clean;
          work_timer_.start_no_later_than(context_.loop.now() + kSyncRetryDelay);
        });
  }
}

void SyncPlanner::start_steps() {
  const auto get_source = [](const Entry& entry) -> const CopySource& {
    return entry.plan.sources[entry.progress.source_index].source;
  };
  int sync_count = 0;
  std::map<ServerId, int> source_sync_counts;
  std::vector<Entry*> waiting_entries;
  // The copy of a group that moves away again would keep its space until `GroupCollector` drops it.
  const bool needs_approval = will_exceed_data_limit();
  for (auto& [group, entry] : entries_) {
    if (entry.progress.sync) {
      ++sync_count;
      ++source_sync_counts[get_source(entry).server];
    } else if (!check_next_step(entry)) {
      continue;
    } else if (entry.plan.task == SyncTask::kPrepareMerge) {
      if (!wait_for_evicted_copy(group)) {
        start_finder(group, entry);
      }
    } else if (entry.progress.source_index == entry.plan.sources.size()) {
      start_last_step(group, entry);
    } else if (needs_approval && !entry.is_approved && estimate_missing_bytes(group) > 0) {
      work_timer_.start_no_later_than(context_.loop.now() + kApprovalRetryDelay);
    } else if (!is_yielding_to_former_member(context_.maps.get_map().groups(group),
                                             context_.maps.get_own_id())) {
      waiting_entries.push_back(&entry);
    }
  }
  std::ranges::sort(waiting_entries, {}, [&](const Entry* entry) {
    return std::pair(!get_source(*entry).is_urgent, get_source(*entry).group);
  });
  for (Entry* entry : waiting_entries) {
    int& source_sync_count = source_sync_counts[get_source(*entry).server];
    if (sync_count < kMaxSyncCount && source_sync_count < kMaxSyncCountPerSource) {
      ++sync_count;
      ++source_sync_count;
      start_sync(*entry);
    }
  }
}

bool SyncPlanner::check_next_step(const Entry& entry) {
  const Progress& progress = entry.progress;
  if (entry.plan.task == SyncTask::kWait || entry.plan.task == SyncTask::kCopyFences ||
      entry.sources.size() < entry.plan.sources.size() || progress.finder || progress.resolver ||
      progress.is_done) {
    return false;
  }
  if (progress.retry_time > context_.loop.now()) {
    work_timer_.start_no_later_than(progress.retry_time);
    return false;
  }
  return true;
}

bool SyncPlanner::wait_for_evicted_copy(GroupId group) {
  const pb::ClusterMap& map = context_.maps.get_map();
  const auto may_rejoin = [&](ServerId server) {
    return monitor_.is_responsive(server) &&
           monitor_.get_peer(server).reply.device_problem().empty();
  };
  if (!std::ranges::all_of(list_awaited_servers(map, map.groups(static_cast<int>(group))),
                           may_rejoin)) {
    return false;
  }
  const Time now = context_.loop.now();
  if (now >= merge_deadlines_.try_emplace(group, now + kEvictedCopyTimeout).first->second) {
    return false;
  }
  work_timer_.start_no_later_than(now + kUrgentRetryDelay);
  return true;
}

void SyncPlanner::start_finder(GroupId group, Entry& entry) {
  entry.progress.finder = std::make_unique<DisputeFinder>(
      context_, monitor_.get_links(),
      MergeScope{group, entry.plan.group_epoch, entry.plan.merge_servers},
      [this, group, &entry](bool is_written) {
        entry.progress = {.retry_time = context_.loop.now() + kUrgentRetryDelay};
        work_timer_.start_soon();
        if (is_written) {
          finish_plan(group, entry);
        }
      });
}

void SyncPlanner::start_sync(Entry& entry) {
  const SyncPlan& plan = entry.plan.sources[entry.progress.source_index];
  GroupSync::Callbacks callbacks;
  callbacks.on_progress = [this, &entry](uint64_t copied_bytes, uint64_t settled_bytes) {
    copied_bytes_ += copied_bytes;
    entry.remaining_bytes -= std::min(entry.remaining_bytes, settled_bytes);
  };
  callbacks.on_done = [this, &progress = entry.progress](bool is_complete) {
    progress.sync.reset();
    progress.source_index += is_complete ? 1 : 0;
    progress.retry_time = is_complete ? Time{} : context_.loop.now() + kSyncRetryDelay;
    work_timer_.start_soon();
  };
  entry.progress.sync =
      std::make_unique<CatchUp>(context_, monitor_.get_links(), plan,
                                entry.sources.at(plan.source.server).fences, std::move(callbacks));
}

void SyncPlanner::start_last_step(GroupId group, Entry& entry) {
  const pb::ClusterMap& map = context_.maps.get_map();
  const pb::Group& state = map.groups(static_cast<int>(group));
  if (!has_arbiters(state)) {
    return finish_plan(group, entry);
  }
  // A map change wakes the planner when the arbiters return or the disputes end.
  std::vector<ServerId> arbiters = list_live_arbiters(map, state);
  if (arbiters.empty()) {
    return;
  }
  const DisputeLedger ledger(context_.store, group);
  entry.progress.resolver = std::make_unique<RangeReplacer>(
      context_, monitor_.get_links(),
      RangeReplacer::Request{
          .sources = {group, entry.plan.group_epoch, std::move(arbiters)},
          .ranges = ledger.list_open_disputes(),
          .is_replaceable =
              [ledger](const Extent& local) { return !ledger.list_disputed_ranges(local).empty(); },
          .copies_losses = true},
      [this, group, &entry](bool is_resolved) {
        entry.progress.resolver.reset();
        entry.progress.retry_time = context_.loop.now() + kSyncRetryDelay;
        work_timer_.start_soon();
        if (is_resolved) {
          finish_plan(group, entry);
        }
      });
}

void SyncPlanner::finish_plan(GroupId group, Entry& entry) {
  entry.progress.is_done = true;
  on_finished_();
  const pb::ClusterMap& map = context_.maps.get_map();
  const bool is_urgent = count_live_copies(map, map.groups(static_cast<int>(group))) == 0;
  proposal_timer_.start_no_later_than(context_.loop.now() +
                                      (is_urgent ? kUrgentProposalDelay : kProposalDelay));
}

bool SyncPlanner::may_have_disputes(GroupId group, Progress& progress) {
  if (!progress.dispute_check) {
    progress.dispute_check =
        std::make_unique<DisputeCheck>(context_, group, [this] { proposal_timer_.start_soon(); });
  }
  return !progress.dispute_check->have_disputes_ended();
}

void SyncPlanner::propose_changes() {
  if (is_proposing_) {
    return;
  }
  if (!compute_next_map()) {
    // A host's write can end a merge's last dispute at any time.
    if (std::ranges::any_of(context_.maps.get_map().groups(), has_arbiters)) {
      proposal_timer_.start_no_later_than(context_.loop.now() + kProposalDelay);
    }
    return;
  }
  is_proposing_ = true;
  context_.maps.propose(
      [this] {
        std::optional<pb::ClusterMap> next = compute_next_map();
        if (next) {
          // An image from before this step must never pass for one from after it.
          monitor_.record_durable_write();
          monitor_.record_positions(*next);
        }
        return next;
      },
      [this] {
        is_proposing_ = false;
        const bool is_urgent = summarize_groups(context_.maps.get_map()).unavailable_count > 0;
        proposal_timer_.start_no_later_than(context_.loop.now() +
                                            (is_urgent ? kUrgentProposalDelay : kProposalDelay));
      });
}

std::optional<pb::ClusterMap> SyncPlanner::compute_next_map() {
  const pb::ClusterMap& map = context_.maps.get_map();
  const ServerId own_id = context_.maps.get_own_id();
  std::vector<MergeStart> starts;
  std::vector<GroupId> settled_groups;
  for (auto& [group, entry] : entries_) {
    const auto has_disputes = [&] { return may_have_disputes(group, entry.progress); };
    const pb::Group& state = map.groups(static_cast<int>(group));
    if (entry.progress.is_done && entry.plan.task == SyncTask::kPrepareMerge) {
      if (const bool is_disputed = has_disputes(); !is_disputed || can_arbitrate(state, own_id)) {
        starts.push_back({group, entry.plan.group_epoch, entry.plan.merge_servers, is_disputed});
      }
    } else if (!entry.progress.is_done && is_merge_base(state, own_id) && has_arbiters(state) &&
               !has_disputes()) {
      settled_groups.push_back(group);
    }
  }
  if (!starts.empty()) {
    return start_merges(map, starts);
  }
  if (!settled_groups.empty()) {
    return settle_merges(map, settled_groups);
  }
  return std::nullopt;
}

}  // namespace flowdisk
