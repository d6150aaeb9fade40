// Bounds the memory and time that the parsing of a host's message takes. The limit on a frame's
// body does not: an empty element of 2 bytes becomes an object of over 100.
#pragma once

#include <google/protobuf/message.h>

#include "base/buffer.h"
#include "base/types.h"

namespace flowdisk {

inline constexpr uint64_t kMaxParsedHostMessageBytes = 64 * kMiB;

/// Returns false if `body` is malformed, or would take over `kMaxParsedHostMessageBytes` as a
/// `message`. Allocates nothing for the elements of such a body.
bool parse_within_budget(ByteSpan body, google::protobuf::Message& message);

}  // namespace flowdisk
