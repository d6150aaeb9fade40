#include "host/export_address.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

namespace flowdisk::host {
namespace {

constexpr size_t kMaxSocketPathBytes = 107;

/// RFC 3986, section 2.3.
bool is_unreserved(unsigned char character) {
  return std::isalnum(character) != 0 || std::string_view("-._~").contains(character);
}

std::string encode_path(std::string_view path) {
  std::string encoded;
  for (const unsigned char character : path) {
    if (is_unreserved(character) || character == '/') {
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
  std::string path = fmt::format("{}/{}{}.sock", socket_directory, name, suffix);
  if (path.size() > kMaxSocketPathBytes || !std::ranges::all_of(name, is_unreserved)) {
    path = fmt::format("{}/_{:016x}.sock", socket_directory, disk ^ generation);
  }
  return {path, fmt::format("nbd+unix:///{}?socket={}", encode_path(name), encode_path(path))};
}

}  // namespace flowdisk::host
