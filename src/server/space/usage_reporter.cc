#include "server/space/usage_reporter.h"

namespace flowdisk {
namespace {

/// Together these bound the delay of requests, and the count's share of the loop.
constexpr size_t kSliceLayerCount = 512;
constexpr Duration kSliceInterval = 1ms;
constexpr size_t kMaxCountCount = 32;
/// About 200 KiB.
constexpr int kMaxReportLayerCount = 16'384;

}  // namespace

void UsageReporter::handle_request(const pb::UsageRequest& request) {
  if (counts_.size() < kMaxCountCount) {
    counts_.push_back({request});
    slice_timer_.start_no_later_than(context_.loop.now());
  }
}

void UsageReporter::count_slice() {
  Count count = std::move(counts_.front());
  counts_.pop_front();
  auto& groups = *count.request.mutable_groups();
  const DiskId selected_disk = count.request.disk();
  for (size_t lookup_count = 0; lookup_count < kSliceLayerCount && !groups.empty();
       ++lookup_count) {
    const DiskId first_disk = std::max(selected_disk, std::exchange(count.next_disk, 0));
    DiskId previous_disk = first_disk;
    context_.store.visit_layer_bytes(
        *groups.rbegin(), first_disk, [&](DiskId disk, LayerId layer, uint64_t bytes) {
          if (std::exchange(previous_disk, disk) != disk &&
              (selected_disk != 0 || lookup_count >= kSliceLayerCount)) {
            count.next_disk = selected_disk == 0 ? disk : 0;
            return false;
          }
          ++lookup_count;
          count.layer_bytes[{disk, layer}] += bytes;
          return true;
        });
    if (count.next_disk == 0) {
      groups.RemoveLast();
    }
  }
  if (groups.empty()) {
    send_report(count);
  } else {
    counts_.push_back(std::move(count));
  }
  if (!counts_.empty()) {
    slice_timer_.start_after(kSliceInterval);
  }
}

void UsageReporter::send_report(const Count& count) {
  pb::ControlMessage message;
  pb::UsageReport& report = *message.mutable_usage_report();
  for (const auto& [key, bytes] : count.layer_bytes) {
    if (report.disks_size() == kMaxReportLayerCount) {
      report.set_request_id(count.request.id());
      report.set_has_more(true);
      manager_.send(message);
      report.Clear();
    }
    report.add_disks(key.first);
    report.add_layers(key.second);
    report.add_sector_counts(bytes / kSectorBytes);
  }
  report.set_request_id(count.request.id());
  manager_.send(message);
}

}  // namespace flowdisk
