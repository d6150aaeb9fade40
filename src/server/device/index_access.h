// Pins for the services that run outside device jobs. A load is a job of its own. No callback runs
// once `owner` has expired. A load fails only if the store is about to fail.
#pragma once

#include <vector>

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

/// Passes the consecutive parts of each of `ranges` to `predicate`, under a pin and with the
/// range's index, until it returns false. `on_done` gets true if it has accepted all. Both run
/// inside this call as far as the ranges are cached. A range of up to `kMaxFragmentBytes` is one
/// part. The pin covers every layer of the disk and of its ancestors.
void check_pinned_parts(const ServerContext& context, const JobTag& tag, std::weak_ptr<void> owner,
                        std::vector<StoredRange> ranges,
                        Callback<bool(size_t range_index, ByteRange part)> predicate,
                        Callback<void(bool)> on_done);

inline PinRequest create_pin_request(const StoredRange& location) {
  return {create_key_range(location.group, location.disk, location.range), kMaxPinExtentCount};
}

/// Returns the part of `range` that `pin` covers. The pin is of `range`, on one disk.
inline ByteRange clip_to_pin(ByteRange range, const RangePin& pin) {
  return {range.offset, pin.range.end.offset - strip_layer(range).offset};
}

inline ByteRange remove_prefix(ByteRange range, ByteRange prefix) {
  return {prefix.end(), range.length - prefix.length};
}

}  // namespace flowdisk
