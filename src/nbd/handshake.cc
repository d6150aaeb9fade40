#include "nbd/handshake.h"

#include <array>

#include "base/byte_prefix.h"

namespace flowdisk::nbd {
namespace {

constexpr uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
constexpr uint32_t kMaxOptionBytes = 64 * kKiB;
/// Bounds the replies that queue up for a client that never reads.
constexpr uint32_t kMaxOptionCount = 256;
constexpr uint32_t kPreferredBlockBytes = 4096;

/// In a listing, a query that ends with a colon matches every context that starts with it.
bool matches_context(std::string_view query, std::string_view context, bool is_selection) {
  return query == context || (!is_selection && query.ends_with(':') && context.starts_with(query));
}

}  // namespace

Handshake::Handshake(Connection& connection, const ExportDescription& description)
    : connection_(connection), description_(description) {
  connection_.send(Encoder(kGreetingMagic, kOptionMagic, kHandshakeFlags).get_bytes());
}

Result<Handshake::State> Handshake::consume(ByteSpan& bytes) {
  while (true) {
    const ByteSpan part = take_prefix(bytes, field_size_ - field_bytes_.size());
    field_bytes_.insert(field_bytes_.end(), part.begin(), part.end());
    if (field_bytes_.size() < field_size_) {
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
  if (field_ == Field::kOptionHeader) {
    if (const auto magic = decoder.read<uint64_t>(); magic != kOptionMagic) {
      return make_error(ErrorCode::kCorrupt, "option magic {:#x} is not IHAVEOPT", magic);
    }
    option_ = Option{decoder.read<uint32_t>()};
    field_ = Field::kOptionData;
    field_size_ = decoder.read<uint32_t>();
    if (field_size_ > kMaxOptionBytes) {
      return make_error(ErrorCode::kInvalidArgument, "option length {} exceeds {}", field_size_,
                        kMaxOptionBytes);
    }
    if (++option_count_ > kMaxOptionCount) {
      return make_error(ErrorCode::kInvalidArgument, "option count exceeds {}", kMaxOptionCount);
    }
    return State::kInProgress;
  }
  field_size_ = kOptionHeaderBytes;
  if (std::exchange(field_, Field::kOptionHeader) == Field::kOptionData) {
    return handle_option(bytes);
  }
  client_flags_ = decoder.read<uint32_t>();
  if ((client_flags_ & ~uint32_t{kHandshakeFlags}) != 0) {
    return make_error(ErrorCode::kCorrupt, "client flags {:#x} have unknown bits", client_flags_);
  }
  return State::kInProgress;
}

Result<Handshake::State> Handshake::handle_option(ByteSpan data) {
  if ((option_ == Option::kList || option_ == Option::kStructuredReply) && !data.empty()) {
    send_error(OptionReply::kErrorInvalid, fmt::format("option length {} is not 0", data.size()));
    return State::kInProgress;
  }
  switch (option_) {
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
      features_.has_structured_replies = true;
      send_reply(OptionReply::kAck);
      break;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      handle_meta_context(data);
      break;
    default:
      send_error(OptionReply::kErrorUnsupported,
                 fmt::format("option {} is not supported", std::to_underlying(option_)));
  }
  return State::kInProgress;
}

Result<Handshake::State> Handshake::handle_export_name(ByteSpan data) {
  if (!is_export_name({reinterpret_cast<const char*>(data.data()), data.size()})) {
    return make_error(ErrorCode::kNotFound, "the requested export name is not '{}'",
                      description_.name);
  }
  Encoder reply(description_.size_bytes, get_export_flags());
  if ((client_flags_ & kHandshakeNoZeroes) == 0) {
    constexpr std::array<std::byte, 124> kPadding{};
    reply.append(ByteSpan(kPadding));
  }
  connection_.send(reply.get_bytes());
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
  return option_ == Option::kGo ? State::kComplete : State::kInProgress;
}

void Handshake::handle_meta_context(ByteSpan data) {
  const bool is_selection = option_ == Option::kSetMetaContext;
  if (is_selection) {
    // A selection replaces the previous one even if it fails.
    features_.has_allocation_context = features_.has_bitmap_context = false;
    if (!features_.has_structured_replies) {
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
    features_.has_allocation_context |= is_selection;
    send_reply(OptionReply::kMetaContext,
               Encoder(is_selection ? kAllocationContextId : 0U, kAllocationContext));
  }
  if (matches_bitmap && !description_.bitmap_name.empty()) {
    features_.has_bitmap_context |= is_selection;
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
         (features_.has_structured_replies ? kExportSendDf : 0);
}

void Handshake::send_reply(OptionReply type, const Encoder& data) {
  const ByteSpan bytes = data.get_bytes();
  connection_.send(
      Encoder(kOptionReplyMagic, option_, type, static_cast<uint32_t>(bytes.size()), bytes)
          .get_bytes());
}

void Handshake::send_error(OptionReply type, std::string_view message) {
  send_reply(type, Encoder(message));
}

}  // namespace flowdisk::nbd
