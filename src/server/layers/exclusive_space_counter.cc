#include "server/layers/exclusive_space_counter.h"

#include "base/byte_ranges.h"
#include "server/device/index_access.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxRequestCount = 8;
/// The extents and pins that one device job pays for.
constexpr size_t kStepCost = 256;

}  // namespace

void ExclusiveSpaceCounter::handle_request(const pb::ExclusiveSpaceRequest& request) {
  if (requests_.size() < kMaxRequestCount && request.first_layer() <= request.snapshot_layer() &&
      request.snapshot_layer() < kMaxLayer && request.snapshot_layer() < request.next_layer()) {
    requests_.push_back(request);
    if (requests_.size() == 1) {
      submit_step();
    }
  }
}

bool ExclusiveSpaceCounter::select_scan() {
  pb::ExclusiveSpaceRequest& request = requests_.front();
  if ((!scan_ || scan_->is_finished()) && !request.groups().empty()) {
    const bool is_last = request.next_layer() > kMaxLayer;
    scan_.emplace(
        *request.groups().rbegin(),
        LayerSpan{request.disk(), static_cast<LayerId>(request.first_layer()),
                  static_cast<LayerId>(is_last ? request.snapshot_layer() : request.next_layer())},
        is_last ? request.first_layer() : request.snapshot_layer() + 1,
        ByteRange{0, kMaxDiskBytes});
    request.mutable_groups()->RemoveLast();
  }
  return scan_ && !scan_->is_finished();
}

void ExclusiveSpaceCounter::submit_step() {
  while (!requests_.empty() && !select_scan()) {
    pb::ControlMessage message;
    message.mutable_exclusive_space_report()->set_request_id(requests_.front().id());
    message.mutable_exclusive_space_report()->set_byte_count(byte_count_);
    manager_.send(message);
    finish_request();
  }
  if (!requests_.empty()) {
    submit_load(context_, {.job_class = JobClass::kMaintenance}, lifetime_.get_token(),
                scan_->create_request(), std::bind_front(&ExclusiveSpaceCounter::run_step, this));
  }
}

void ExclusiveSpaceCounter::run_step(Result<RangePin> pin) {
  if (!pin) {
    finish_request();
  }
  size_t cost = 0;
  for (std::optional<RangePin> next = pin ? std::optional(std::move(*pin)) : std::nullopt; next;) {
    const std::vector<Extent> extents =
        scan_->advance(context_.store, *std::exchange(next, std::nullopt));
    count_extents(extents);
    cost += 1 + extents.size();
    if (cost < kStepCost && select_scan()) {
      const PinRequest request = scan_->create_request();
      next = context_.store.try_pin_range(request.range, request.extent_count);
    }
  }
  submit_step();
}

void ExclusiveSpaceCounter::count_extents(std::span<const Extent> extents) {
  const pb::ExclusiveSpaceRequest& request = requests_.front();
  const auto upper = std::ranges::partition_point(extents, [&](const Extent& extent) {
    return get_layer(extent.range) <= request.snapshot_layer();
  });
  std::vector<ByteRange> replaced_ranges;
  if (request.next_layer() > kMaxLayer) {
    replaced_ranges.push_back({0, kMaxDiskBytes});
  }
  for (const Extent& extent : std::span(upper, extents.end())) {
    replaced_ranges.push_back(strip_layer(extent.range));
  }
  std::vector<ByteRange> data_ranges;
  LayerOverlay overlay({0, kMaxDiskBytes});
  overlay.add_layers({extents.begin(), upper});
  for (const Extent& extent : overlay.take_extents()) {
    if (extent.kind == ExtentKind::kData) {
      data_ranges.push_back(strip_layer(extent.range));
    }
  }
  for (const ByteRange range :
       intersect_ranges(data_ranges, merge_ranges(std::move(replaced_ranges)))) {
    byte_count_ += range.length;
  }
}

void ExclusiveSpaceCounter::finish_request() {
  requests_.pop_front();
  scan_.reset();
  byte_count_ = 0;
}

}  // namespace flowdisk
