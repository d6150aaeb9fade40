// The end of a forced attachment or detachment, which must have fenced a host that does not answer.
#pragma once

#include "manager/api/api_call.h"

namespace flowdisk {

/// Returns a callback that passes a success to `reply` once the servers that are up have applied
/// the latest revocation of each disk of `disk_names`. It passes `ErrorCode::kUnavailable` instead
/// if, after a timeout, the former owner of a detached disk could still get a write acknowledged.
/// See journal/MOVE-24-write-after-forced-detachment.md.
ReplyCallback delay_until_revoked(LeaderState& state, std::vector<std::string> disk_names,
                                  ReplyCallback reply);

}  // namespace flowdisk
