#include "protocol/parse_budget.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace flowdisk {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

/// No message type is large enough for a body of this size to exceed the budget.
constexpr size_t kMaxUnscannedBodyBytes = 64 * kKiB;
/// An element of a repeated field, or an entry of the unknown fields.
constexpr uint64_t kFieldBytes = 16;

/// Walks an encoded message, and stops once its objects would exceed the budget.
class SizeScanner {
 public:
  explicit SizeScanner(ByteSpan body)
      : input_(reinterpret_cast<const uint8_t*>(body.data()), static_cast<int>(body.size())) {}

  bool scan_message(const Descriptor& type) {
    parsed_bytes_ += get_object_bytes(type);
    while (const uint32_t tag = input_.ReadTag()) {
      if (!scan_field(tag, type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag))) ||
          parsed_bytes_ > kMaxParsedHostMessageBytes) {
        return false;
      }
    }
    return true;
  }

 private:
  /// `field` is null if it is unknown.
  bool scan_field(uint32_t tag, const FieldDescriptor* field) {
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    if (field == nullptr || field->is_repeated() ||
        wire_type != WireFormatLite::WireTypeForFieldType(
                         static_cast<WireFormatLite::FieldType>(field->type()))) {
      parsed_bytes_ += kFieldBytes;
    }
    if (wire_type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      // No schema has groups, whose fields this scan would not count.
      return wire_type != WireFormatLite::WIRETYPE_START_GROUP &&
             WireFormatLite::SkipField(&input_, tag);
    }
    int length = 0;
    if (!input_.ReadVarintSizeAsInt(&length)) {
      return false;
    }
    if (field != nullptr && field->message_type() != nullptr) {
      const auto [limit, remaining_depth] = input_.IncrementRecursionDepthAndPushLimit(length);
      return remaining_depth >= 0 && scan_message(*field->message_type()) &&
             input_.DecrementRecursionDepthAndPopLimit(limit);
    }
    // Each byte of a packed field can be an element.
    const bool is_packed = field != nullptr && field->is_packable();
    parsed_bytes_ += sizeof(std::string) + length * (is_packed ? sizeof(uint64_t) : 1);
    return input_.Skip(length);
  }

  uint64_t get_object_bytes(const Descriptor& type) {
    uint64_t& byte_count = object_bytes_[&type];
    if (byte_count == 0) {
      byte_count = google::protobuf::MessageFactory::generated_factory()
                       ->GetPrototype(&type)
                       ->SpaceUsedLong();
    }
    return byte_count;
  }

  CodedInputStream input_;
  absl::flat_hash_map<const Descriptor*, uint64_t> object_bytes_;
  uint64_t parsed_bytes_ = 0;
};

}  // namespace

bool parse_within_budget(ByteSpan body, google::protobuf::Message& message) {
  return (body.size() <= kMaxUnscannedBodyBytes ||
          SizeScanner(body).scan_message(*message.GetDescriptor())) &&
         message.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

}  // namespace flowdisk
