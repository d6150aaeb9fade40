#include "server/requests/disk_size_cache.h"

#include "placement/striping.h"
#include "protocol/layer_table.h"
#include "protocol/manager_link.h"

namespace flowdisk {
namespace {

/// Between the requests for a disk whose write waits, and for one without a known size.
constexpr Duration kRefreshInterval = 50ms;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kExpiryInterval = 60s;

}  // namespace

DiskSizeCache::DiskSizeCache(const ServerContext& context, Sender send_to_manager)
    : context_(context), send_to_manager_(std::move(send_to_manager)) {
  expiry_timer_.start_after(kExpiryInterval);
}

bool DiskSizeCache::check_write(const IoRequest& request) {
  Entry& entry = entries_[request.disk];
  if (entry.size_bytes) {
    const pb::ClusterMap& map = context_.maps.get_map();
    const Striping striping(
        get_placement_seed(request.disk, context_.access.get_view(request.disk)), map.groups_size(),
        map.stripe_bytes());
    if (strip_layer({request.offset, request.length}).end() <=
        striping.count_group_bytes(request.group, *entry.size_bytes)) {
      return true;
    }
  }
  request_size(request.disk, entry);
  if (entry.unanswered_time &&
      context_.loop.now() - *entry.unanswered_time >= kControlSilenceTimeout) {
    entry.size_bytes.reset();
  }
  return !entry.size_bytes;
}

void DiskSizeCache::request_size(DiskId disk, Entry& entry) {
  const Time now = context_.loop.now();
  if (now < entry.next_request_time) {
    return;
  }
  entry.next_request_time = now + (entry.size_bytes ? kRefreshInterval : kRetryInterval);
  entry.unanswered_time = entry.unanswered_time.value_or(now);
  next_request_.mutable_disk_size_request()->add_disks(disk);
  request_timer_.start_soon();
}

void DiskSizeCache::handle_reply(const pb::DiskSizeReply& reply) {
  for (const pb::DiskSizeReply::Entry& size : reply.entries()) {
    if (const auto entry = entries_.find(size.disk()); entry != entries_.end()) {
      entry->second = {.size_bytes = size.size_bytes(),
                       .next_request_time = std::min(entry->second.next_request_time,
                                                     context_.loop.now() + kRefreshInterval)};
    }
  }
}

void DiskSizeCache::drop_unused_entries() {
  absl::erase_if(entries_, [this](const auto& entry) {
    return context_.access.get_owner_name(entry.first).empty();
  });
  expiry_timer_.start_after(kExpiryInterval);
}

}  // namespace flowdisk
