// Decoding and validation of requests, and encoding of replies. No I/O.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"
#include "frontend/request.h"
#include "nbd/handshake.h"
#include "nbd/wire.h"

namespace flowdisk::nbd {

struct RequestHeader {
  Command command{};
  uint16_t flags = 0;
  uint64_t cookie = 0;
  ByteRange range;
};

struct RequestError {
  Errno code;
  /// Reaches clients that negotiated structured replies.
  std::string message;
};

/// `bytes` has `kRequestHeaderBytes`. Fails on a wrong magic number.
Result<RequestHeader> decode_request_header(ByteSpan bytes);

/// Returns the bytes that follow `header` in the stream, also if the request is invalid.
inline uint64_t count_payload_bytes(const RequestHeader& header) {
  return header.command == Command::kWrite ? header.range.length : 0;
}

std::optional<RequestError> validate_request(const RequestHeader& header,
                                             const ExportDescription& description,
                                             const NegotiatedFeatures& features);

/// For a read, the data follows the returned bytes. Not for a block status.
Encoder encode_success_reply(uint64_t cookie, const frontend::Request& request,
                             const NegotiatedFeatures& features);
/// `is_final` is false if another chunk of the same reply follows.
Encoder encode_error_reply(uint64_t cookie, const RequestError& error,
                           const NegotiatedFeatures& features, bool is_final = true);

struct Extent {
  uint32_t length = 0;
  /// Or dirty, for `frontend::Request::lists_changes`.
  bool is_allocated = false;
};

/// Returns the alternating extents of a non-empty prefix of `request.range`. `allocated_ranges` are
/// ascending by offset, and may overlap.
std::vector<Extent> list_extents(const frontend::Request& request,
                                 std::span<const ByteRange> allocated_ranges);
Encoder encode_block_status_reply(uint64_t cookie, const frontend::Request& request,
                                  std::span<const Extent> extents, bool is_final);

}  // namespace flowdisk::nbd
