#include "server/requests/group_table.h"

#include "placement/unused_epoch.h"

namespace flowdisk {

void GroupTable::load_map() {
  map_count_ = maps_.get_adopted_count();
  groups_.clear();
  for (const pb::Group& group : maps_.get_map().groups()) {
    const pb::Member* const own_member = maps_.find_own_member(groups_.size());
    LocalGroup& local = groups_.emplace_back();
    local.epoch = group.epoch();
    local.is_member = own_member != nullptr;
    local.is_complete_member = local.is_member && own_member->state() == pb::Member::COMPLETE;
    local.is_epoch_unused = is_epoch_unused(group);
    for (const pb::Member& member : group.members()) {
      if (member.server() != maps_.get_own_id()) {
        local.partners.push_back(member.server());
      }
    }
  }
}

}  // namespace flowdisk
