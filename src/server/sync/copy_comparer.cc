#include "server/sync/copy_comparer.h"

#include <algorithm>

#include "placement/pool_version.h"
#include "server/device/store_jobs.h"

namespace flowdisk {

CopyComparer::CopyComparer(const ServerContext& context, PeerLinks& links, Duration period)
    : context_(context),
      links_(links),
      period_(period),
      // A random start keeps frequent restarts from comparing the same groups only.
      group_(context.loop.generate_random() % context.maps.get_map().groups_size()) {
  schedule_page({}, 0);
}

void CopyComparer::handle_map() {
  if (sync_ && find_source() != source_) {
    schedule_page(position_, 0);
  }
}

std::optional<CopySource> CopyComparer::find_source() const {
  const pb::Member* own_member = context_.maps.find_own_member(group_);
  const pb::ClusterMap& map = context_.maps.get_map();
  if (own_member == nullptr || own_member->state() != pb::Member::COMPLETE ||
      !is_upgrade_finalized(map)) {
    return std::nullopt;
  }
  const pb::Group& group = map.groups(static_cast<int>(group_));
  for (const pb::Member& member : group.members()) {
    if (&member != own_member && member.state() == pb::Member::COMPLETE) {
      return CopySource{group_, group.epoch(), member.server()};
    }
  }
  return std::nullopt;
}

void CopyComparer::load_page() {
  const int group_count = context_.maps.get_map().groups_size();
  for (int count = 0; count < group_count && !find_source(); ++count) {
    group_ = (group_ + 1) % group_count;
    position_ = {};
  }
  pin_range(context_, {.job_class = JobClass::kScrub}, lifetime_.get_token(),
            {{group_, position_, kLastExtentKey}, RangeSync::kPageExtentCount},
            std::bind_front(&CopyComparer::compare_page, this));
}

void CopyComparer::compare_page(const Result<RangePin>& pin) {
  source_ = find_source();
  if (!pin || !source_) {
    return schedule_page(kLastExtentKey, 0);
  }
  page_bytes_ = 0;
  sync_.emplace(
      context_, links_, SyncPlan{*source_, SyncMode::kVerify}, nullptr, pin->range,
      RangeSync::Callbacks{
          .on_progress = [this](uint64_t, uint64_t settled_bytes) { page_bytes_ += settled_bytes; },
          .on_done = [this, end = pin->range.end](
                         RangeSync::Outcome) { schedule_page(end, page_bytes_); }});
}

void CopyComparer::schedule_page(ExtentKey position, uint64_t byte_count) {
  sync_.reset();
  const uint64_t group_count = context_.maps.get_map().groups_size();
  position_ = position;
  if (position == kLastExtentKey) {
    group_ = (group_ + 1) % group_count;
    position_ = {};
  }
  // A page without data costs as much as one of the smallest extents.
  const auto page_bytes =
      static_cast<double>(std::max(byte_count, RangeSync::kPageExtentCount * kSectorBytes));
  const auto used_bytes = static_cast<double>(context_.store.get_space_usage().used_bytes);
  const double fraction =
      page_bytes / std::max(used_bytes, page_bytes * static_cast<double>(group_count));
  page_timer_.start_after(from_seconds(to_seconds(period_) * fraction));
}

}  // namespace flowdisk
