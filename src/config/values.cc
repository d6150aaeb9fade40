#include "config/values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "base/types.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxPatternBytes = 8192;
constexpr std::string_view kSizeSuffixes = "KMGTP";

template <typename... Arguments>
auto make_invalid(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

/// Returns the alternatives of the text between one pair of braces.
Result<std::vector<std::string>> expand_braces(const std::string& body) {
  if (body == "name" || body == "drive") {
    return std::vector{"{" + body + "}"};
  }
  std::vector<std::string> values;
  if (body.contains(',')) {
    for (const auto& value : absl::StrSplit(body, ',')) {
      values.emplace_back(absl::StripAsciiWhitespace(value));
    }
    return values;
  }
  static const std::regex range(R"((\d{1,9})\.\.(\d{1,9}))");
  std::smatch match;
  if (body.size() > 20 || !std::regex_match(body, match, range)) {
    return make_invalid("expected {{FIRST..LAST}}, {{A,B}} or {{name}} between braces");
  }
  const size_t first = std::stoul(match[1]);
  const size_t last = std::stoul(match[2]);
  if (last < first || last - first >= kMaxPatternValueCount) {
    return make_invalid("expected an ascending range of at most {} values", kMaxPatternValueCount);
  }
  for (size_t number = first; number <= last; ++number) {
    values.push_back(fmt::format("{:0{}}", number, match.length(1)));
  }
  return values;
}

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '-' || character == '.' || character == '_';
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text, uint64_t minimum, uint64_t maximum) {
  static const std::regex size(R"((\d+(?:\.\d+)?) ?(?:([KMGTP])(?:I?B|I)?|B)?)");
  const std::string normalized = absl::AsciiStrToUpper(std::string(text));
  std::smatch match;
  if (normalized.size() > 40 || !std::regex_match(normalized, match, size)) {
    return make_invalid("expected a number with an optional suffix K, M, G or T, such as 100G");
  }
  const int shift = match[2].matched ? 10 * (kSizeSuffixes.find(match.str(2)) + 1) : 0;
  const long double byte_count = std::ldexp(std::stold(match[1]), shift);
  if (byte_count < minimum || byte_count > maximum) {
    return make_invalid("expected a size from {} to {}", format_size(minimum),
                        format_size(maximum));
  }
  if (byte_count != std::floor(byte_count) && shift == 0) {
    return make_invalid("expected a whole number of bytes");
  }
  // A fraction such as 0.1G is rounded up to whole sectors.
  const bool is_fraction = match.str(1).contains('.') && shift > 0;
  const uint64_t granularity = is_fraction ? kSectorBytes : 1;
  return static_cast<uint64_t>(std::ceil(byte_count / granularity)) * granularity;
}

Result<uint64_t> parse_bandwidth(std::string_view text) {
  text.remove_suffix(text.ends_with("/s") ? 2 : 0);
  if (text.ends_with('b') || text.ends_with("bps") || text.ends_with("bit")) {
    return make_invalid(
        "expected bytes per second, such as 200M or 200MB/s, but a small 'b' means bits");
  }
  return parse_size(text);
}

Result<uint64_t> parse_rate(std::string_view text) {
  static const std::regex rate(R"((\d{1,12})(?:(?:\.(\d{1,6}))? ?([kKM]))?)");
  std::match_results<std::string_view::const_iterator> match;
  const bool is_match =
      text.size() <= 40 && std::regex_match(text.begin(), text.end(), match, rate);
  const size_t exponent = !match[3].matched ? 0 : match[3] == "M" ? 6 : 3;
  if (!is_match || match.str(2).size() > exponent) {
    return make_invalid("expected a whole number, such as 2500 or 2.5k");
  }
  return std::stoull(fmt::format("{}{:0<{}}", match.str(1), match.str(2), exponent));
}

std::string format_size(uint64_t byte_count) {
  double value = static_cast<double>(byte_count);
  std::string suffix;
  for (size_t index = 0; value >= 1024 && index < kSizeSuffixes.size(); ++index) {
    value /= 1024;
    suffix = kSizeSuffixes[index];
  }
  return fmt::format("{:.4g}{}", value, suffix);
}

Result<std::vector<std::string>> expand_pattern(std::string_view pattern) {
  if (pattern.size() > kMaxPatternBytes) {
    return make_invalid("expected at most {} bytes", kMaxPatternBytes);
  }
  std::vector<std::string> results{""};
  while (!pattern.empty()) {
    std::vector<std::string> alternatives;
    size_t length = std::min(pattern.find('{'), pattern.size());
    if (length > 0) {
      alternatives.emplace_back(pattern.substr(0, length));
    } else {
      length = pattern.find('}') + 1;
      if (length == 0) {
        return make_invalid("expected '}}' after '{{'");
      }
      auto expanded = expand_braces(std::string(pattern.substr(1, length - 2)));
      if (!expanded) {
        return expanded;
      }
      alternatives = std::move(*expanded);
    }
    pattern.remove_prefix(length);
    if (results.size() * alternatives.size() > kMaxPatternValueCount) {
      return make_invalid("expected a pattern with at most {} values", kMaxPatternValueCount);
    }
    std::vector<std::string> extended;
    for (const std::string& prefix : results) {
      for (const std::string& alternative : alternatives) {
        extended.push_back(prefix + alternative);
      }
    }
    results = std::move(extended);
  }
  return results;
}

Result<> validate_name(std::string_view name) {
  if (name.empty() || name.size() > 63 || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_name_character)) {
    return make_invalid(
        "expected 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit");
  }
  return {};
}

std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  return text;
}

bool Endpoint::has_ip_address() const {
  in6_addr address;
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

std::string Endpoint::to_string() const {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

std::string Endpoint::get_listen_address() const {
  if (has_ip_address()) {
    return to_string();
  }
  return Endpoint{host == "localhost" ? "127.0.0.1" : "0.0.0.0", port}.to_string();
}

Result<Endpoint> parse_endpoint(std::string_view text, uint16_t default_port) {
  static const std::regex endpoint(R"((?:\[([0-9a-fA-F:.]+)\]|([\w.-]+))(?::(\d{1,5}))?)");
  std::match_results<std::string_view::const_iterator> match;
  if (text.size() > 260 || !std::regex_match(text.begin(), text.end(), match, endpoint)) {
    return make_invalid("expected HOST, HOST:PORT or [IPV6]:PORT");
  }
  const int port = match[3].matched ? std::stoi(match[3]) : default_port;
  if (port < 1 || port > 65535) {
    return make_invalid("expected a port from 1 to 65535");
  }
  Endpoint result{match.str(match[1].matched ? 1 : 2), static_cast<uint16_t>(port)};
  const bool is_numeric = result.host.find_first_not_of("0123456789.") == std::string::npos;
  if ((match[1].matched || is_numeric) && !result.has_ip_address()) {
    return make_invalid("expected a valid IP address");
  }
  if (result.host == "0.0.0.0" || result.host == "::") {
    return make_invalid("expected an address that other nodes can connect to");
  }
  return result;
}

}  // namespace flowdisk
