// Background accesses to the store, through the device queue. No callback runs once `owner` has
// expired.
#pragma once

#include "server/device/pinned_job.h"
#include "server/server_context.h"

namespace flowdisk {

using PinCallback = Callback<void(Result<RangePin>)>;

/// Loads the range in a job that is scheduled like one with `tag`. `on_done` never runs inside this
/// call.
void submit_load(const ServerContext& context, JobTag tag, std::weak_ptr<void> owner,
                 const PinRequest& request, PinCallback on_done);
/// Like `submit_load`, but runs `on_done` inside this call if the range is cached.
void pin_range(const ServerContext& context, const JobTag& tag, std::weak_ptr<void> owner,
               const PinRequest& request, PinCallback on_done);
/// `location.range` has at most `kMaxFragmentBytes`.
void submit_read(const ServerContext& context, const JobTag& tag, std::weak_ptr<void> owner,
                 const StoredRange& location, Callback<void(Result<Buffer>)> on_done);

/// Returns the part of `range` that `pin` covers. The pin is of `range`, on one disk.
inline ByteRange clip_to_pin(ByteRange range, const RangePin& pin) {
  return {range.offset, pin.range.end.offset - strip_layer(range).offset};
}

}  // namespace flowdisk
