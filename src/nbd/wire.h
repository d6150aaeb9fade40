// Constants and big-endian encoding of the NBD protocol (doc/proto.md of the NBD project).
#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/buffer.h"

namespace flowdisk::nbd {

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x0003e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr size_t kOptionHeaderBytes = 16;
inline constexpr size_t kRequestHeaderBytes = 28;
inline constexpr size_t kMaxStringBytes = 4096;

inline constexpr uint16_t kHandshakeFixedNewstyle = 1 << 0;
inline constexpr uint16_t kHandshakeNoZeroes = 1 << 1;

inline constexpr uint16_t kExportHasFlags = 1 << 0;
inline constexpr uint16_t kExportReadOnly = 1 << 1;
inline constexpr uint16_t kExportSendFlush = 1 << 2;
inline constexpr uint16_t kExportSendFua = 1 << 3;
inline constexpr uint16_t kExportSendTrim = 1 << 5;
inline constexpr uint16_t kExportSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kExportSendDf = 1 << 7;
inline constexpr uint16_t kExportCanMultiConn = 1 << 8;
inline constexpr uint16_t kExportSendFastZero = 1 << 11;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorInvalid = 0x80000003,
  kErrorUnknown = 0x80000006,
};

enum class InfoType : uint16_t { kExport = 0, kName = 1, kBlockSize = 3 };

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr uint16_t kCommandFua = 1 << 0;
inline constexpr uint16_t kCommandNoHole = 1 << 1;
inline constexpr uint16_t kCommandDf = 1 << 2;
inline constexpr uint16_t kCommandRequestOne = 1 << 3;
inline constexpr uint16_t kCommandFastZero = 1 << 4;

enum class ChunkType : uint16_t { kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };

inline constexpr uint16_t kChunkDone = 1 << 0;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kStateHole = 1 << 0;
inline constexpr uint32_t kStateZero = 1 << 1;

/// QEMU's extension (docs/interop/nbd.txt of QEMU). The bitmap's name follows the prefix.
inline constexpr std::string_view kDirtyBitmapPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kDirtyBitmapContextId = 2;
inline constexpr uint32_t kStateDirty = 1 << 0;

enum class Errno : uint32_t {
  kPermission = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
};

static_assert(std::endian::native == std::endian::little);

/// Builds a message. The width of each field is that of its argument's type.
class Encoder {
 public:
  template <typename... Fields>
  explicit Encoder(const Fields&... fields) {
    append(fields...);
  }

  template <typename... Fields>
  void append(const Fields&... fields) {
    (append_field(fields), ...);
  }

  ByteSpan get_bytes() const { return bytes_; }

 private:
  void append_field(ByteSpan bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void append_field(std::string_view text) { append_field(std::as_bytes(std::span(text))); }
  void append_field(std::unsigned_integral auto value) {
    append_field(view_bytes(std::byteswap(value)));
  }
  template <typename Enumeration>
    requires std::is_enum_v<Enumeration>
  void append_field(Enumeration value) {
    append_field(std::to_underlying(value));
  }

  absl::InlinedVector<std::byte, 64> bytes_;
};

/// Parses a message. After a read past the end, every read returns an empty value.
class Decoder {
 public:
  explicit Decoder(ByteSpan bytes) : bytes_(bytes) {}

  template <std::unsigned_integral Integer>
  Integer read() {
    Integer value = 0;
    if (const ByteSpan field = read_bytes(sizeof(Integer)); !field.empty()) {
      std::memcpy(&value, field.data(), sizeof(Integer));
    }
    return std::byteswap(value);
  }

  /// Reads a 32-bit length and that many bytes.
  std::string_view read_string() {
    const ByteSpan field = read_bytes(read<uint32_t>());
    has_failed_ |= field.size() > kMaxStringBytes;
    return {reinterpret_cast<const char*>(field.data()), field.size()};
  }

  bool has_failed() const { return has_failed_; }
  /// Returns true if the reads consumed exactly the message.
  bool is_complete() const { return !has_failed_ && bytes_.empty(); }

 private:
  ByteSpan read_bytes(size_t size) {
    has_failed_ |= size > bytes_.size();
    if (has_failed_) {
      return {};
    }
    const ByteSpan field = bytes_.first(size);
    bytes_ = bytes_.subspan(size);
    return field;
  }

  ByteSpan bytes_;
  bool has_failed_ = false;
};

}  // namespace flowdisk::nbd
