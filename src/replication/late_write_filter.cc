#include "replication/late_write_filter.h"

#include <algorithm>

#include "placement/unchecked_store.h"

namespace flowdisk {
namespace {

/// About 1.5 MiB for each disk, and only while a server is uncompared.
constexpr size_t kMaxRangeCount = 1 << 16;

}  // namespace

void LateWriteFilter::record_previous_fence(ServerId server, Epoch map_epoch,
                                            Session previous_fence) {
  previous_fence_ = std::max(previous_fence_, previous_fence);
  open_epochs_.resize(std::max<size_t>(open_epochs_.size(), server + 1));
  open_epochs_[server] = map_epoch;
}

void LateWriteFilter::start_group(const pb::ClusterMap& map, GroupId group) {
  const pb::Group& entry = map.groups(static_cast<int>(group));
  // Every session that has read from the group has fenced such a member, or its source.
  const auto has_reported_fence = [this](const pb::Member& member) {
    return is_full_copy(member) && member.server() < open_epochs_.size() &&
           open_epochs_[member.server()] >= std::max<Epoch>(member.join_epoch(), 1);
  };
  if (Group started; !is_stopped_ && update_partner(entry, started) &&
                     std::ranges::any_of(entry.members(), has_reported_fence)) {
    groups_[group] = std::move(started);
  }
}

void LateWriteFilter::handle_map(const pb::ClusterMap& map) {
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    entry = update_partner(map.groups(static_cast<int>(entry->first)), entry->second)
                ? std::next(entry)
                : groups_.erase(entry);
  }
}

// A second server could have a later write of the same sector, which the rewrite would hide.
bool LateWriteFilter::update_partner(const pb::Group& entry, Group& group) {
  for (const ServerId server : entry.uncompared_servers()) {
    if (std::exchange(group.partner, server).value_or(server) != server) {
      return false;
    }
  }
  return may_read_unchecked_store(entry);
}

void LateWriteFilter::insert_range(const Striping::Location& location) {
  const auto group = groups_.find(location.group);
  if (group == groups_.end()) {
    return;
  }
  auto& ends = group->second.range_ends;
  range_count_ -= ends.size();
  uint64_t offset = location.range.offset;
  uint64_t end = location.range.end();
  auto next = ends.upper_bound(offset);
  if (next != ends.begin() && std::prev(next)->second >= offset) {
    offset = (--next)->first;
  }
  for (; next != ends.end() && next->first <= end; next = ends.erase(next)) {
    end = std::max(end, next->second);
  }
  ends.emplace(offset, end);
  range_count_ += ends.size();
  if (range_count_ > kMaxRangeCount) {
    stop();
  }
}

std::vector<ByteRange> LateWriteFilter::list_unaccessed_ranges(const Striping::Location& location,
                                                               Session session) const {
  const auto group = groups_.find(location.group);
  // A session in between may have read any sector.
  if (group == groups_.end() || session != previous_fence_) {
    return {};
  }
  const auto& ends = group->second.range_ends;
  uint64_t offset = location.range.offset;
  auto next = ends.upper_bound(offset);
  if (next != ends.begin()) {
    offset = std::max(offset, std::prev(next)->second);
  }
  std::vector<ByteRange> ranges;
  for (; next != ends.end() && next->first < location.range.end(); offset = (next++)->second) {
    ranges.push_back({offset, next->first - offset});
  }
  if (offset < location.range.end()) {
    ranges.push_back({offset, location.range.end() - offset});
  }
  return ranges;
}

}  // namespace flowdisk
