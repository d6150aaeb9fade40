#include "host/export_address.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

namespace flowdisk::host {
namespace {

constexpr size_t kMaxSocketPathBytes = 107;
constexpr std::string_view kNbdExtension = ".sock";
constexpr std::string_view kVhostUserExtension = ".vblk";
static_assert(kVhostUserExtension.size() <= kNbdExtension.size());

/// RFC 3986: the unreserved characters, and the one of a snapshot's name, which a path and a query
/// allow.
bool is_plain(unsigned char character) {
  return std::isalnum(character) != 0 || std::string_view("-._~@").contains(character);
}

std::string encode_path(std::string_view path) {
  std::string encoded;
  for (const unsigned char character : path) {
    if (is_plain(character) || character == '/') {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", character);
    }
  }
  return encoded;
}

}  // namespace

ExportAddress make_export_address(std::string_view socket_directory, std::string_view name,
                                  DiskId disk, uint64_t generation) {
  const std::string suffix = generation == 0 ? "" : fmt::format(".{:016x}-{:x}", disk, generation);
  std::string stem = fmt::format("{}/{}{}", socket_directory, name, suffix);
  if (stem.size() + kNbdExtension.size() > kMaxSocketPathBytes ||
      !std::ranges::all_of(name, is_plain)) {
    stem = fmt::format("{}/_{:016x}", socket_directory, disk ^ generation);
  }
  const std::string path = stem + std::string(kNbdExtension);
  return {path, fmt::format("nbd+unix:///{}?socket={}", encode_path(name), encode_path(path)),
          stem + std::string(kVhostUserExtension)};
}

}  // namespace flowdisk::host
