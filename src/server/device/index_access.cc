#include "server/device/index_access.h"

#include "server/layers/layer_overlay.h"

namespace flowdisk {
namespace {

struct PartCheck {
  ServerContext context;
  JobTag tag;
  std::weak_ptr<void> owner;
  /// Those from `range_index` on remain to be checked.
  std::vector<StoredRange> ranges;
  Callback<bool(size_t, ByteRange)> predicate;
  Callback<void(bool)> on_done;
  size_t range_index = 0;
  /// Of the next part, for the first of its spans. Each may be shorter than its predecessor.
  std::vector<RangePin> pins;
};

void continue_check(const std::shared_ptr<PartCheck>& check) {
  while (check->range_index < check->ranges.size()) {
    StoredRange& next = check->ranges[check->range_index];
    const ByteRange part =
        check->pins.empty() ? next.range : clip_to_pin(next.range, check->pins.back());
    const LayerSpans spans = list_visible_spans(
        {next.disk, kMaxLayer}, check->context.access.get_layers().create_view(next.disk));
    if (check->pins.size() < spans.size()) {
      const PinRequest request{spans[check->pins.size()].get_keys(next.group, strip_layer(part)),
                               kMaxPinExtentCount};
      if (auto pin = check->context.store.try_pin_range(request.range, request.extent_count)) {
        check->pins.push_back(std::move(*pin));
        continue;
      }
      return submit_load(check->context, check->tag, check->owner, request,
                         [check](const Result<RangePin>& loaded) {
                           if (!loaded) {
                             return check->on_done(false);
                           }
                           check->pins.push_back(*loaded);
                           continue_check(check);
                         });
    }
    if (!check->predicate(check->range_index, part)) {
      return check->on_done(false);
    }
    check->pins.clear();
    next.range = remove_prefix(next.range, part);
    check->range_index += next.range.length == 0 ? 1 : 0;
  }
  check->on_done(true);
}

}  // namespace

void submit_load(const ServerContext& context, JobTag tag, std::weak_ptr<void> owner,
                 const PinRequest& request, PinCallback on_done) {
  tag.units = 1;
  tag.is_write = false;
  context.device.submit(
      tag, std::make_unique<PinnedCallbackJob<Result<RangePin>>>(
               std::move(owner), context.store, request,
               [](const Result<RangePin>& pin, PinCallback on_loaded) { on_loaded(pin); },
               std::move(on_done)));
}

void pin_range(const ServerContext& context, const JobTag& tag, std::weak_ptr<void> owner,
               const PinRequest& request, PinCallback on_done) {
  if (auto pin = context.store.try_pin_range(request.range, request.extent_count)) {
    on_done(std::move(*pin));
  } else {
    submit_load(context, tag, std::move(owner), request, std::move(on_done));
  }
}

void check_pinned_parts(const ServerContext& context, const JobTag& tag, std::weak_ptr<void> owner,
                        std::vector<StoredRange> ranges,
                        Callback<bool(size_t, ByteRange)> predicate, Callback<void(bool)> on_done) {
  continue_check(std::make_shared<PartCheck>(context, tag, std::move(owner), std::move(ranges),
                                             std::move(predicate), std::move(on_done)));
}

}  // namespace flowdisk
