#include "server/repair_queue.h"

#include <algorithm>
#include <tuple>

#include "server/extent_merge.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxQueuedCount = 4096;
constexpr int kMaxRunningCount = 8;
constexpr Duration kRetryDelayPerRound = 50ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kCollectInterval = 1s;

/// Any server may be the source, because one version has the same contents everywhere.
bool is_intact_copy(const Extent& incoming, const Extent& local) {
  return incoming.version == local.version && is_newer_extent(incoming, local);
}

/// The members come first. The others may still hold a copy from an earlier membership, and an
/// evicted server may still answer.
std::vector<ServerId> list_sources(const MapKeeper& maps, GroupId group) {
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

std::vector<Extent> list_lost_extents(const BlockStore& store, GroupId group, DiskId disk,
                                      ByteRange range) {
  std::vector<Extent> extents;
  store.visit_extents(group, {disk, range.offset}, {disk, range.end()}, [&](const Extent& extent) {
    if (extent.kind == ExtentKind::kLost) {
      extents.push_back(extent);
    }
    return true;
  });
  return extents;
}

}  // namespace

RepairQueue::RepairQueue(const ServerContext& context, PeerLinks& links)
    : context_(context), links_(links) {
  collect_timer_.start_soon();
}

void RepairQueue::collect_lost_ranges() {
  // A commit before the join would raise the durable position, and could hide a rollback.
  while (context_.maps.is_up() && repairs_.size() < kMaxQueuedCount) {
    const std::optional<StoredRange> lost = context_.store.take_lost_range();
    if (!lost) {
      break;
    }
    add_range(lost->group, lost->disk, lost->range);
  }
  collect_timer_.start_after(kCollectInterval);
}

void RepairQueue::add_range(GroupId group, DiskId disk, ByteRange range) {
  if (repairs_.size() < kMaxQueuedCount) {
    repairs_[{group, disk, range}].retry_time = {};
    start_timer_.start_soon();
  }
}

void RepairQueue::start_repairs() {
  for (auto entry = repairs_.begin();
       entry != repairs_.end() && running_count_ < kMaxRunningCount;) {
    Repair& repair = entry->second;
    if (!repair.copier && repair.retry_time <= context_.loop.now() &&
        !start_repair(entry->first, repair)) {
      entry = repairs_.erase(entry);
      continue;
    }
    if (!repair.copier) {
      start_timer_.start_no_later_than(repair.retry_time);
    }
    ++entry;
  }
}

bool RepairQueue::start_repair(const StoredRange& location, Repair& repair) {
  const auto [group, disk, range] = location;
  const std::vector<Extent> lost_extents = list_lost_extents(context_.store, group, disk, range);
  if (lost_extents.empty()) {
    return false;
  }
  const std::vector<ServerId> sources = list_sources(context_.maps, group);
  if (sources.empty()) {
    repair.retry_time = context_.loop.now() + kMaxRetryDelay;
    return true;
  }
  const auto round = repair.attempt_count / std::ssize(sources);
  const ServerId source = sources[repair.attempt_count++ % sources.size()];
  if (source == sources.back()) {
    repair.retry_time =
        context_.loop.now() + std::min(kMaxRetryDelay, kRetryDelayPerRound * (round + 1));
  }
  // A random part, so that one that is lost everywhere does not block the others.
  const Extent& lost = lost_extents[context_.loop.generate_random() % lost_extents.size()];
  ByteRange part = lost.range;
  if (round % 2 == 1) {
    part = {
        part.offset + context_.loop.generate_random() % (part.length / kSectorBytes) * kSectorBytes,
        kSectorBytes};
  }
  part.length = std::min(part.length, kMaxFragmentBytes);
  ++running_count_;
  repair.copier = std::make_unique<RangeCopier>(context_, links_,
                                                CopySource{.group = group,
                                                           .server = source,
                                                           .is_urgent = true,
                                                           .is_repair = true,
                                                           .version = lost.version},
                                                is_intact_copy);
  repair.copier->copy_range(disk, part, [this, &repair, group, disk, part](CopyResult) {
    --running_count_;
    if (list_lost_extents(context_.store, group, disk, part).empty()) {
      ++repaired_count_;
      repair.attempt_count = 0;
      repair.retry_time = {};
    }
    repair.copier.reset();
    start_timer_.start_soon();
  });
  return true;
}

}  // namespace flowdisk
