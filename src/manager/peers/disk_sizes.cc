#include "manager/peers/disk_sizes.h"

namespace flowdisk {

pb::ControlMessage describe_disk_sizes(const Catalog& catalog, const pb::DiskSizeRequest& request) {
  pb::ControlMessage message;
  pb::DiskSizeReply& reply = *message.mutable_disk_size_reply();
  for (const DiskId id : request.disks()) {
    const pb::DiskRecord* disk = catalog.find_any_disk(id);
    // A restore may have lost a disk or its resize. Its owner, and the repair of its writes in
    // doubt, must still proceed.
    const bool is_known = disk != nullptr && disk->attach_epoch_floor() == 0;
    pb::DiskSizeReply::Entry& entry = *reply.add_entries();
    entry.set_disk(id);
    entry.set_size_bytes(is_known ? disk->size_bytes() : kMaxDiskBytes);
  }
  return message;
}

}  // namespace flowdisk
