// Copies the fences, with each disk's recent sessions and layers, from one server to another. Both
// usually have the same fences, so the requester sends digests of its own, and the source omits
// those that match. See journal/fence-digests.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "protocol/peer.pb.h"
#include "server/requests/session_history.h"

namespace flowdisk {

/// The requester's fences at the time of its requests.
struct FenceSummary {
  std::shared_ptr<const FenceSnapshot> fences;
  /// See `pb::FenceRequest::bucket_digests`.
  std::vector<uint64_t> bucket_digests;
};

FenceSummary summarize_fences(const SessionHistory& history);

/// Answers `request` with the fences of `history`.
void encode_fences(const SessionHistory& history, const pb::FenceRequest& request,
                   pb::SyncReply& reply);

/// Adopts the reply to a request with the digests of `summary`, for the disks that `should_adopt`.
/// Returns the source's fences, or null if `reply` is malformed.
std::shared_ptr<const FenceSnapshot> adopt_fences(SessionHistory& history,
                                                  const FenceSummary& summary,
                                                  const pb::SyncReply& reply,
                                                  absl::FunctionRef<bool(DiskId)> should_adopt);

}  // namespace flowdisk
