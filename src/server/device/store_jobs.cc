#include "server/device/store_jobs.h"

namespace flowdisk {

void submit_load(const ServerContext& context, JobTag tag, std::weak_ptr<void> owner,
                 const PinRequest& request, PinCallback on_done) {
  tag.units = 1;
  tag.is_write = false;
  context.device.submit(
      tag, std::make_unique<PinnedCallbackJob<Result<RangePin>>>(
               std::move(owner), context.store, request,
               [](Result<RangePin> pin, PinCallback on_loaded) { on_loaded(std::move(pin)); },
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

void submit_read(const ServerContext& context, const JobTag& tag, std::weak_ptr<void> owner,
                 const StoredRange& location, Callback<void(Result<Buffer>)> on_done) {
  auto read = [&store = context.store, location](const Result<RangePin>& pin,
                                                 Callback<void(Result<Buffer>)> on_read) {
    if (pin) {
      store.read(location.group, location.disk, location.range, std::move(on_read));
    } else {
      on_read(std::unexpected(pin.error()));
    }
  };
  context.device.submit(
      tag, std::make_unique<PinnedCallbackJob<Result<Buffer>>>(
               std::move(owner), context.store,
               PinRequest{create_key_range(location.group, location.disk, location.range)}, read,
               std::move(on_done)));
}

}  // namespace flowdisk
