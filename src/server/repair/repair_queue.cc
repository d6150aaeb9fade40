#include "server/repair/repair_queue.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "placement/merge.h"
#include "placement/striping.h"
#include "server/device/index_access.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

/// For each priority, so that chunks that are lost everywhere delay no others.
constexpr int kMaxRunningCount = 8;
/// Bounds the time of one step of the event loop.
constexpr int kMaxChunksPerStep = 4096;
constexpr size_t kMaxReportedDiskCount = 1024;
constexpr Duration kRetryDelayPerRound = 50ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kCollectInterval = 1s;

/// Any server may be the source, because one version has the same contents everywhere.
bool is_intact_copy(const Extent& incoming, const Extent& local) {
  return incoming.version == local.version && is_newer_extent(incoming, local);
}

/// The members come first. The others may still hold a copy from an earlier membership, and an
/// evicted server may still answer.
std::vector<ServerId> list_sources(const MapReplica& maps, GroupId group) {
  const pb::ClusterMap& map = maps.get_map();
  std::vector<ServerId> sources;
  for (ServerId server = 0; server < static_cast<ServerId>(map.servers_size()); ++server) {
    if (server != maps.get_own_id() && map.servers(server).mode() != pb::ServerEntry::REMOVED) {
      sources.push_back(server);
    }
  }
  std::ranges::sort(sources, {}, [&](ServerId server) {
    return std::tuple(!map.servers(server).is_up(),
                      find_member(map.groups(group), server) == nullptr, server);
  });
  return sources;
}

/// Returns true while this server has yet to copy `group` from the servers that serve its reads. A
/// replay's markers are then no damage, and the synchronization replaces them.
bool is_awaiting_backfill(const MapReplica& maps, GroupId group) {
  return maps.find_own_member(group) != nullptr &&
         std::ranges::count(list_merged_servers(maps.get_map().groups(static_cast<int>(group))),
                            maps.get_own_id()) == 0;
}

std::vector<Extent> list_lost_extents(const BlockStore& store, const StoredRange& location) {
  const auto [group, disk, range] = location;
  std::vector<Extent> extents;
  store.visit_extents(group, {disk, range.offset}, {disk, range.end()}, [&](const Extent& extent) {
    if (extent.kind == ExtentKind::kLost) {
      extents.push_back(extent);
    }
    return true;
  });
  return extents;
}

std::vector<StoredRange> list_chunks(GroupId group, DiskId disk, ByteRange range) {
  std::vector<StoredRange> chunks;
  for (uint64_t offset = range.offset - range.offset % kMaxFragmentBytes; offset < range.end();
       offset += kMaxFragmentBytes) {
    chunks.push_back({group, disk, {offset, kMaxFragmentBytes}});
  }
  return chunks;
}

}  // namespace

RepairQueue::RepairQueue(const ServerContext& context, PeerLinks& links)
    : context_(context), links_(links) {
  collect_timer_.start_soon();
}

void RepairQueue::collect_lost_ranges() {
  // A commit before the join would raise the durable position, and could hide a rollback.
  for (int count = 0; context_.maps.is_up(); ++count) {
    if (count == kMaxChunksPerStep) {
      return collect_timer_.start_soon();
    }
    const std::optional<StoredRange> lost = context_.store.take_lost_range();
    if (!lost) {
      break;
    }
    // The substitute of a server on leave copies no older data.
    if (is_awaiting_backfill(context_.maps, lost->group) &&
        context_.maps.get_map().groups(static_cast<int>(lost->group)).has_absent_server()) {
      deferred_ranges_[lost->group].push_back(*lost);
    } else {
      add_range(lost->group, lost->disk, lost->range);
    }
  }
  std::erase_if(deferred_ranges_, [this](const auto& entry) {
    if (!context_.maps.is_up() || is_awaiting_backfill(context_.maps, entry.first)) {
      return false;
    }
    if (context_.maps.find_own_member(entry.first) != nullptr) {
      for (const auto& [group, disk, range] : entry.second) {
        add_range(group, disk, range);
      }
    }
    return true;
  });
  summarize_unrepaired_data();
  collect_timer_.start_after(kCollectInterval);
}

void RepairQueue::summarize_unrepaired_data() {
  struct Summary {
    uint64_t byte_count = 0;
    uint64_t first_offset = kMaxDiskBytes;
    std::set<ServerId> awaited_servers;
  };
  const pb::ClusterMap& map = context_.maps.get_map();
  std::map<DiskId, Summary> summaries;
  for (const auto& [chunk, repair] : repairs_) {
    if (repair.unrepaired_extents.empty() ||
        context_.maps.find_own_member(chunk.group) == nullptr ||
        is_awaiting_backfill(context_.maps, chunk.group) ||
        (summaries.size() == kMaxReportedDiskCount && !summaries.contains(chunk.disk))) {
      continue;
    }
    Summary& summary = summaries[chunk.disk];
    for (const Extent& extent : repair.unrepaired_extents) {
      summary.byte_count += extent.range.length;
    }
    const Striping striping(context_.access.get_layers().get_placement_seed(chunk.disk),
                            map.groups_size(), map.stripe_bytes());
    summary.first_offset =
        std::min(summary.first_offset,
                 striping.get_disk_offset(
                     chunk.group, strip_layer(repair.unrepaired_extents.front().range).offset));
    summary.awaited_servers.insert(repair.silent_servers.begin(), repair.silent_servers.end());
  }
  unrepaired_data_.Clear();
  for (const auto& [disk, summary] : summaries) {
    pb::UnrepairedData& data = *unrepaired_data_.Add();
    data.set_disk(disk);
    data.set_byte_count(summary.byte_count);
    data.set_first_offset(summary.first_offset);
    for (const ServerId server : summary.awaited_servers) {
      data.add_awaited_servers(map.servers(static_cast<int>(server)).name());
    }
  }
}

void RepairQueue::add_range(GroupId group, DiskId disk, ByteRange range) {
  for (const StoredRange& chunk : list_chunks(group, disk, range)) {
    add_chunk(chunk, kNew);
  }
}

bool RepairQueue::add_awaited_range(GroupId group, DiskId disk, ByteRange range) {
  bool is_repairable = true;
  for (const Extent& lost : list_lost_extents(context_.store, {group, disk, range})) {
    const auto is_same_loss = [&](const Extent& unrepaired) {
      return unrepaired.version == lost.version && unrepaired.range.overlaps(lost.range);
    };
    for (const StoredRange& chunk : list_chunks(group, disk, lost.range)) {
      const Repair& repair = add_chunk(chunk, kAwaited);
      // An older version may replace a torn one.
      is_repairable &= lost.is_torn || !repair.silent_servers.empty() ||
                       repair.has_unconfirmed_error ||
                       std::ranges::none_of(repair.unrepaired_extents, is_same_loss);
    }
  }
  return is_repairable;
}

RepairQueue::Repair& RepairQueue::add_chunk(const StoredRange& chunk, Priority priority) {
  Repair& repair = repairs_[chunk];
  if (!repair.round && priority < repair.priority) {
    schedule_round(chunk, repair, priority, 0s);
  }
  return repair;
}

void RepairQueue::schedule_round(const StoredRange& chunk, Repair& repair, Priority priority,
                                 Duration delay) {
  queues_[repair.priority].erase({repair.start_time, chunk});
  repair.priority = priority;
  repair.start_time = context_.loop.now() + delay;
  queues_[priority].emplace(repair.start_time, chunk);
  start_timer_.start_no_later_than(repair.start_time);
}

void RepairQueue::start_rounds() {
  int start_count = 0;
  for (const Priority priority : {kAwaited, kNew, kRetry}) {
    auto& queue = queues_[priority];
    while (!queue.empty() && running_counts_[priority] < kMaxRunningCount) {
      const auto [start_time, chunk] = *queue.begin();
      if (start_time > context_.loop.now() || ++start_count > kMaxChunksPerStep) {
        start_timer_.start_no_later_than(start_time);
        break;
      }
      queue.erase(queue.begin());
      ++running_counts_[priority];
      std::vector<ServerId> sources = list_sources(context_.maps, chunk.group);
      std::ranges::reverse(sources);
      repairs_.at(chunk).round = std::make_unique<Round>(Round{.sources = std::move(sources)});
      pin_range(context_, {.job_class = JobClass::kRebuild}, lifetime_.get_token(),
                create_pin_request(chunk), [this, chunk](const Result<RangePin>& pin) {
                  if (pin) {
                    repairs_.at(chunk).round->pin = *pin;
                    continue_round(chunk);
                  }
                });
    }
  }
}

void RepairQueue::continue_round(const StoredRange& chunk) {
  const Repair& repair = repairs_.at(chunk);
  Round& round = *repair.round;
  if (round.extents.empty() && !round.sources.empty()) {
    round.source = round.sources.back();
    round.sources.pop_back();
    round.extents = list_lost_extents(context_.store, chunk);
  }
  if (round.extents.empty()) {
    return finish_round(chunk);
  }
  const Extent lost = round.extents.back();
  round.extents.pop_back();
  round.copier =
      std::make_unique<RangeCopier>(context_, links_,
                                    CopySource{.group = chunk.group,
                                               .server = round.source,
                                               .is_urgent = true,
                                               .is_repair = true,
                                               .version = lost.version,
                                               .is_awaited = repair.priority == kAwaited},
                                    is_intact_copy);
  round.copier->copy_range(chunk.disk, lost.range,
                           std::bind_front(&RepairQueue::handle_copy, this, chunk, lost));
}

void RepairQueue::handle_copy(const StoredRange& chunk, const Extent& lost, CopyResult result) {
  Round& round = *repairs_.at(chunk).round;
  if (list_lost_extents(context_.store, {chunk.group, chunk.disk, lost.range}).empty()) {
    repaired_count_ += is_awaiting_backfill(context_.maps, chunk.group) ? 0 : 1;
  } else if (result == CopyResult::kFailed) {
    round.silent_servers.push_back(round.source);
    round.extents.clear();
  } else if (result == CopyResult::kCorrupt) {
    round.has_unconfirmed_error |= round.copier->has_unconfirmed_error();
    for (const ByteRange range : round.copier->get_intact_ranges()) {
      round.extents.push_back({lost.disk, range, lost.version});
    }
  }
  continue_round(chunk);
}

void RepairQueue::finish_round(const StoredRange& chunk) {
  Repair& repair = repairs_.at(chunk);
  --running_counts_[repair.priority];
  start_timer_.start_soon();
  const std::unique_ptr<Round> round = std::exchange(repair.round, nullptr);
  repair.silent_servers = std::move(round->silent_servers);
  repair.has_unconfirmed_error = round->has_unconfirmed_error;
  repair.unrepaired_extents = list_lost_extents(context_.store, chunk);
  if (repair.unrepaired_extents.empty()) {
    repairs_.erase(chunk);
  } else {
    schedule_round(chunk, repair, kRetry,
                   std::min(kMaxRetryDelay, kRetryDelayPerRound * ++repair.failed_round_count));
  }
}

}  // namespace flowdisk
