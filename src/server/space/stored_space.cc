#include "server/space/stored_space.h"

namespace flowdisk {

pb::ControlMessage count_stored_space(const ServerContext& context,
                                      const pb::StoredSpaceRequest& request) {
  uint64_t byte_count = 0;
  for (const GroupId group : request.groups()) {
    if (std::cmp_greater_equal(group, context.maps.get_map().groups_size())) {
      continue;
    }
    for (const DiskId disk : request.disks()) {
      context.store.visit_layer_bytes(group, disk, [&](DiskId owner, LayerId, uint64_t bytes) {
        byte_count += owner == disk ? bytes : 0;
        return owner == disk;
      });
    }
  }
  pb::ControlMessage message;
  message.mutable_stored_space_report()->set_request_id(request.id());
  message.mutable_stored_space_report()->set_byte_count(byte_count);
  return message;
}

}  // namespace flowdisk
