#include "nbd/handshake.h"

#include <array>

#include "base/byte_prefix.h"

namespace flowdisk::nbd {
namespace {

constexpr uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
/// Bounds the replies that queue up for a client that never reads.
constexpr uint32_t kMaxOptionCount = 256;
constexpr uint32_t kPreferredBlockBytes = 4096;

/// In a listing, a query that ends with a colon matches every context that starts with it.
bool matches_context(std::string_view query, std::string_view context, bool is_selection) {
  return query == context || (!is_selection && query.ends_with(':') && context.starts_with(query));
}

}  // namespace

void Handshake::send_greeting() {
  send_bytes_(Encoder(kGreetingMagic, kOptionMagic, kHandshakeFlags).get_bytes());
}

Result<Handshake::State> Handshake::consume(ByteSpan& bytes) {
  while (true) {
    const ByteSpan part = take_prefix(bytes, progress_.field_size - field_bytes_.size());
    field_bytes_.insert(field_bytes_.end(), part.begin(), part.end());
    if (field_bytes_.size() < progress_.field_size) {
      return State::kInProgress;
    }
    Result<State> state = handle_field(std::exchange(field_bytes_, {}));
    if (!state || *state != State::kInProgress) {
      return state;
    }
  }
}

Result<Handshake::State> Handshake::handle_field(ByteSpan bytes) {
  Decoder decoder(bytes);
  if (progress_.field == Field::kOptionHeader) {
    if (const auto magic = decoder.read<uint64_t>(); magic != kOptionMagic) {
      return make_error(ErrorCode::kCorrupt, "option magic {:#x} is not IHAVEOPT", magic);
    }
    progress_.option = Option{decoder.read<uint32_t>()};
    progress_.field = Field::kOptionData;
    progress_.field_size = decoder.read<uint32_t>();
    if (progress_.field_size > kMaxOptionBytes) {
      return make_error(ErrorCode::kInvalidArgument, "option length {} exceeds {}",
                        progress_.field_size, kMaxOptionBytes);
    }
    if (++progress_.option_count > kMaxOptionCount) {
      return make_error(ErrorCode::kInvalidArgument, "option count exceeds {}", kMaxOptionCount);
    }
    return State::kInProgress;
  }
  progress_.field_size = kOptionHeaderBytes;
  if (std::exchange(progress_.field, Field::kOptionHeader) == Field::kOptionData) {
    return handle_option(bytes);
  }
  progress_.client_flags = decoder.read<uint32_t>();
  if ((progress_.client_flags & ~uint32_t{kHandshakeFlags}) != 0) {
    return make_error(ErrorCode::kCorrupt, "client flags {:#x} have unknown bits",
                      progress_.client_flags);
  }
  return State::kInProgress;
}

Result<Handshake::State> Handshake::handle_option(ByteSpan data) {
  if ((progress_.option == Option::kList || progress_.option == Option::kStructuredReply) &&
      !data.empty()) {
    send_error(OptionReply::kErrorInvalid, fmt::format("option length {} is not 0", data.size()));
    return State::kInProgress;
  }
  switch (progress_.option) {
    case Option::kExportName:
      return handle_export_name(data);
    case Option::kAbort:
      send_reply(OptionReply::kAck);
      return State::kAborted;
    case Option::kList:
      send_reply(OptionReply::kServer, Encoder(static_cast<uint32_t>(description_.name.size()),
                                               std::string_view(description_.name)));
      send_reply(OptionReply::kAck);
      break;
    case Option::kInfo:
    case Option::kGo:
      return handle_info(data);
    case Option::kStructuredReply:
      progress_.features.has_structured_replies = true;
      send_reply(OptionReply::kAck);
      break;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      handle_meta_context(data);
      break;
    default:
      send_error(OptionReply::kErrorUnsupported,
                 fmt::format("option {} is not supported", std::to_underlying(progress_.option)));
  }
  return State::kInProgress;
}

Result<Handshake::State> Handshake::handle_export_name(ByteSpan data) {
  if (!is_export_name({reinterpret_cast<const char*>(data.data()), data.size()})) {
    return make_error(ErrorCode::kNotFound, "the requested export name is not '{}'",
                      description_.name);
  }
  Encoder reply(description_.size_bytes, get_export_flags());
  if ((progress_.client_flags & kHandshakeNoZeroes) == 0) {
    constexpr std::array<std::byte, 124> kPadding{};
    reply.append(ByteSpan(kPadding));
  }
  send_bytes_(reply.get_bytes());
  return State::kComplete;
}

Handshake::State Handshake::handle_info(ByteSpan data) {
  Decoder decoder(data);
  const std::string_view name = decoder.read_string();
  bool is_name_requested = false;
  for (auto count = decoder.read<uint16_t>(); count > 0 && !decoder.has_failed(); --count) {
    is_name_requested |= InfoType{decoder.read<uint16_t>()} == InfoType::kName;
  }
  if (!validate_option(decoder, name)) {
    return State::kInProgress;
  }
  if (is_name_requested) {
    send_reply(OptionReply::kInfo, Encoder(InfoType::kName, std::string_view(description_.name)));
  }
  send_reply(OptionReply::kInfo, Encoder(InfoType::kBlockSize, uint32_t{kSectorBytes},
                                         kPreferredBlockBytes, uint32_t{kMaxRequestBytes}));
  send_reply(OptionReply::kInfo,
             Encoder(InfoType::kExport, description_.size_bytes, get_export_flags()));
  send_reply(OptionReply::kAck);
  return progress_.option == Option::kGo ? State::kComplete : State::kInProgress;
}

void Handshake::handle_meta_context(ByteSpan data) {
  const bool is_selection = progress_.option == Option::kSetMetaContext;
  if (is_selection) {
    // A selection replaces the previous one even if it fails.
    progress_.features.has_allocation_context = progress_.features.has_bitmap_context = false;
    if (!progress_.features.has_structured_replies) {
      send_error(OptionReply::kErrorInvalid, "metadata contexts require structured replies");
      return;
    }
  }
  Decoder decoder(data);
  const std::string_view name = decoder.read_string();
  auto query_count = decoder.read<uint32_t>();
  const std::string bitmap_context = std::string(kDirtyBitmapPrefix) + description_.bitmap_name;
  bool matches_allocation = !is_selection && query_count == 0;
  bool matches_bitmap = matches_allocation;
  for (; query_count > 0 && !decoder.has_failed(); --query_count) {
    const std::string_view query = decoder.read_string();
    matches_allocation |= matches_context(query, kAllocationContext, is_selection);
    matches_bitmap |= matches_context(query, bitmap_context, is_selection);
  }
  if (!validate_option(decoder, name)) {
    return;
  }
  if (matches_allocation) {
    progress_.features.has_allocation_context |= is_selection;
    send_reply(OptionReply::kMetaContext,
               Encoder(is_selection ? kAllocationContextId : 0U, kAllocationContext));
  }
  if (matches_bitmap && !description_.bitmap_name.empty()) {
    progress_.features.has_bitmap_context |= is_selection;
    send_reply(OptionReply::kMetaContext, Encoder(is_selection ? kDirtyBitmapContextId : 0U,
                                                  std::string_view(bitmap_context)));
  }
  send_reply(OptionReply::kAck);
}

bool Handshake::validate_option(const Decoder& decoder, std::string_view export_name) {
  if (!decoder.is_complete()) {
    send_error(OptionReply::kErrorInvalid, "the option's fields do not match its length");
    return false;
  }
  if (!is_export_name(export_name)) {
    send_error(OptionReply::kErrorUnknown,
               fmt::format("this socket serves only the export '{}'", description_.name));
    return false;
  }
  return true;
}

bool Handshake::is_export_name(std::string_view name) const {
  return name.empty() || name == description_.name;
}

uint16_t Handshake::get_export_flags() const {
  // A writable export lacks NBD_FLAG_CAN_MULTI_CONN, because only one connection at a time may
  // write.
  return kExportHasFlags | kExportSendFlush | kExportSendFua |
         (description_.is_read_only
              ? kExportReadOnly | kExportCanMultiConn
              : kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero) |
         (progress_.features.has_structured_replies ? kExportSendDf : 0);
}

void Handshake::send_reply(OptionReply type, const Encoder& data) {
  const ByteSpan bytes = data.get_bytes();
  send_bytes_(
      Encoder(kOptionReplyMagic, progress_.option, type, static_cast<uint32_t>(bytes.size()), bytes)
          .get_bytes());
}

void Handshake::send_error(OptionReply type, std::string_view message) {
  send_reply(type, Encoder(message));
}

}  // namespace flowdisk::nbd
