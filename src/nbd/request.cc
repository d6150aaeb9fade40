#include "nbd/request.h"

#include <algorithm>

namespace flowdisk::nbd {
namespace {

constexpr size_t kMaxExtentCount = 64 * 1024;

/// Returns nothing for an unknown command.
std::optional<uint16_t> get_allowed_flags(Command command, const NegotiatedFeatures& features) {
  // A server that advertises FUA must accept it on every command.
  switch (command) {
    case Command::kRead:
      return kCommandFua | (features.has_structured_replies ? kCommandDf : 0);
    case Command::kWrite:
    case Command::kFlush:
    case Command::kTrim:
      return kCommandFua;
    case Command::kWriteZeroes:
      return kCommandFua | kCommandNoHole | kCommandFastZero;
    case Command::kBlockStatus:
      return kCommandFua | kCommandRequestOne;
    default:
      return std::nullopt;
  }
}

template <typename... Arguments>
RequestError describe_invalid_request(fmt::format_string<Arguments...> format,
                                      Arguments&&... arguments) {
  return {Errno::kInvalid, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

Encoder encode_chunk_header(uint64_t cookie, ChunkType type, uint64_t payload_bytes,
                            bool is_final = true) {
  return Encoder(kStructuredReplyMagic, is_final ? kChunkDone : uint16_t{0}, type, cookie,
                 static_cast<uint32_t>(payload_bytes));
}

}  // namespace

Result<RequestHeader> decode_request_header(ByteSpan bytes) {
  Decoder decoder(bytes);
  if (const auto magic = decoder.read<uint32_t>(); magic != kRequestMagic) {
    return make_error(ErrorCode::kCorrupt, "request magic {:#x} is not {:#x}", magic,
                      kRequestMagic);
  }
  RequestHeader header;
  header.flags = decoder.read<uint16_t>();
  header.command = Command{decoder.read<uint16_t>()};
  header.cookie = decoder.read<uint64_t>();
  header.range.offset = decoder.read<uint64_t>();
  header.range.length = decoder.read<uint32_t>();
  return header;
}

std::optional<RequestError> validate_request(const RequestHeader& header,
                                             const ExportDescription& description,
                                             const NegotiatedFeatures& features) {
  const Command command = header.command;
  const uint64_t export_bytes = description.size_bytes;
  const auto [offset, length] = header.range;
  const std::optional<uint16_t> allowed_flags = get_allowed_flags(command, features);
  if (!allowed_flags) {
    return describe_invalid_request("command {} is not supported", std::to_underlying(command));
  }
  if ((header.flags & ~*allowed_flags) != 0) {
    return describe_invalid_request("flags {:#x} do not apply to command {}", header.flags,
                                    std::to_underlying(command));
  }
  if (command == Command::kFlush) {
    if (offset != 0 || length != 0) {
      return describe_invalid_request("flush offset {} and length {} must be 0", offset, length);
    }
    return std::nullopt;
  }
  if (command == Command::kBlockStatus && !features.has_allocation_context &&
      !features.has_bitmap_context) {
    return describe_invalid_request("block status requires a context, such as {}",
                                    kAllocationContext);
  }
  if (description.is_read_only && command != Command::kRead && command != Command::kBlockStatus) {
    return RequestError{Errno::kPermission,
                        fmt::format("export '{}' is read-only", description.name)};
  }
  if (length == 0 || offset % kSectorBytes != 0 || length % kSectorBytes != 0) {
    return describe_invalid_request("offset {} and length {} must be multiples of {}, length not 0",
                                    offset, length, kSectorBytes);
  }
  if ((command == Command::kRead || command == Command::kWrite) && length > kMaxRequestBytes) {
    return describe_invalid_request("length {} exceeds {}", length, kMaxRequestBytes);
  }
  if (offset > export_bytes || length > export_bytes - offset) {
    const bool is_write = command == Command::kWrite || command == Command::kWriteZeroes;
    return RequestError{is_write ? Errno::kNoSpace : Errno::kInvalid,
                        fmt::format("offset {} plus length {} exceeds the export size {}", offset,
                                    length, export_bytes)};
  }
  return std::nullopt;
}

Encoder encode_success_reply(uint64_t cookie, const frontend::Request& request,
                             const NegotiatedFeatures& features) {
  if (request.operation != Operation::kRead || !features.has_structured_replies) {
    return Encoder(kSimpleReplyMagic, uint32_t{0}, cookie);
  }
  Encoder reply = encode_chunk_header(cookie, ChunkType::kOffsetData,
                                      sizeof(request.range.offset) + request.range.length);
  reply.append(request.range.offset);
  return reply;
}

Encoder encode_error_reply(uint64_t cookie, const RequestError& error,
                           const NegotiatedFeatures& features, bool is_final) {
  if (!features.has_structured_replies) {
    return Encoder(kSimpleReplyMagic, error.code, cookie);
  }
  const Encoder payload(error.code, static_cast<uint16_t>(error.message.size()),
                        std::string_view(error.message));
  Encoder reply =
      encode_chunk_header(cookie, ChunkType::kError, payload.get_bytes().size(), is_final);
  reply.append(payload.get_bytes());
  return reply;
}

std::vector<Extent> list_extents(const frontend::Request& request,
                                 std::span<const ByteRange> allocated_ranges) {
  const size_t max_count = (request.flags & kCommandRequestOne) != 0 ? 1 : kMaxExtentCount;
  std::vector<Extent> extents;
  uint64_t position = request.range.offset;
  // Returns false once the list is full.
  const auto extend_to = [&](uint64_t end, bool is_allocated) {
    end = std::min(end, request.range.end());
    if (end <= position) {
      return true;
    }
    if (extents.empty() || extents.back().is_allocated != is_allocated) {
      if (extents.size() == max_count) {
        return false;
      }
      extents.push_back({.is_allocated = is_allocated});
    }
    extents.back().length += static_cast<uint32_t>(end - position);
    position = end;
    return true;
  };
  for (const ByteRange& range : allocated_ranges) {
    if (!extend_to(range.offset, false) || !extend_to(range.end(), true)) {
      return extents;
    }
  }
  extend_to(request.range.end(), false);
  return extents;
}

Encoder encode_block_status_reply(uint64_t cookie, const frontend::Request& request,
                                  std::span<const Extent> extents, bool is_final) {
  Encoder reply =
      encode_chunk_header(cookie, ChunkType::kBlockStatus, 4 + 8 * extents.size(), is_final);
  reply.append(request.lists_changes ? kDirtyBitmapContextId : kAllocationContextId);
  const uint32_t listed_state = request.lists_changes ? kStateDirty : 0;
  const uint32_t other_state = request.lists_changes ? 0 : kStateHole | kStateZero;
  for (const Extent& extent : extents) {
    reply.append(extent.length, extent.is_allocated ? listed_state : other_state);
  }
  return reply;
}

}  // namespace flowdisk::nbd
