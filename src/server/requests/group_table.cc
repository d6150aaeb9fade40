#include "server/requests/group_table.h"

#include "placement/unused_epoch.h"

namespace flowdisk {

void GroupTable::summarize_map() {
  map_count_ = maps_.get_adopted_count();
  summaries_.clear();
  for (const pb::Group& group : maps_.get_map().groups()) {
    const pb::Member* const own_member = maps_.find_own_member(summaries_.size());
    GroupSummary& summary = summaries_.emplace_back();
    summary.epoch = group.epoch();
    summary.is_member = own_member != nullptr;
    summary.is_complete_member = summary.is_member && own_member->state() == pb::Member::COMPLETE;
    summary.is_epoch_unused = is_epoch_unused(group);
    for (const pb::Member& member : group.members()) {
      if (member.server() != maps_.get_own_id()) {
        summary.partners.push_back(member.server());
      }
    }
  }
}

}  // namespace flowdisk
