// Parsing and formatting of the values that options and configuration files share. An error
// message says what is expected; the caller adds the parameter and the value.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/size_format.h"

namespace flowdisk {

inline constexpr size_t kMaxPatternValueCount = 10'000;

/// Accepts "4096", "8G", "1.5TiB" or "200 MB". Every suffix is a power of 1,024.
Result<uint64_t> parse_size(std::string_view text, uint64_t minimum = 0,
                            uint64_t maximum = INT64_MAX);
/// Like `parse_size`, with an optional "/s". Refuses a unit that may mean bits, such as "Mb".
Result<uint64_t> parse_bandwidth(std::string_view text);
/// Accepts a whole number, also in thousands or millions: "2500", "2.5k", "1M".
Result<uint64_t> parse_rate(std::string_view text);

/// Expands "{1..3}", "{01..12}" and "{a,b}" as a shell does, and keeps "{name}".
Result<std::vector<std::string>> expand_pattern(std::string_view pattern);

/// Names become certificate subjects, directory names and parts of URLs.
Result<> validate_name(std::string_view name);

/// Makes `text` safe to print as part of one line.
std::string replace_control_characters(std::string text);

struct Endpoint {
  /// A DNS name or an IP address without brackets.
  std::string host;
  uint16_t port = 0;

  bool has_ip_address() const;
  /// Returns "host:port" or "[host]:port".
  std::string to_string() const;
  std::string to_url() const { return "https://" + to_string(); }
  /// Returns the address to bind. A DNS name gives the wildcard address, because on the named
  /// machine itself the name often resolves to a loopback address.
  std::string get_listen_address() const;
};

/// Accepts "host", "host:port" and "[IPv6 address]:port".
Result<Endpoint> parse_endpoint(std::string_view text, uint16_t default_port);

}  // namespace flowdisk
