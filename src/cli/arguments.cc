#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/command.h"
#include "config/failure.h"
#include "config/values.h"

namespace flowdisk {

void Arguments::set_values(const std::string& name, std::vector<std::string> values) {
  values_[name] = std::move(values);
}

void Arguments::fail(const std::string& name, std::string_view problem) const {
  throw Failure("{} '{}': {}", name, fmt::join(get_strings(name), " "), problem);
}

const std::string& Arguments::get_string(const std::string& name) const {
  if (!contains(name)) {
    throw Failure("{} is required", name);
  }
  const std::string& value = values_.at(name).front();
  if (value.empty()) {
    fail(name, "expected a non-empty value");
  }
  return value;
}

std::vector<std::string> Arguments::get_strings(const std::string& name) const {
  return contains(name) ? values_.at(name) : std::vector<std::string>();
}

uint64_t Arguments::get_integer(const std::string& name, uint64_t minimum, uint64_t maximum) const {
  uint64_t value = 0;
  if (!absl::SimpleAtoi(get_string(name), &value) || value < minimum || value > maximum) {
    fail(name, maximum == kMaxIntegerArgument
                   ? "expected a non-negative integer below 2^63, in digits only"
                   : fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  return value;
}

double Arguments::get_number(const std::string& name, double minimum, double maximum) const {
  double value = 0;
  if (!absl::SimpleAtod(get_string(name), &value) || !(value >= minimum && value <= maximum)) {
    fail(name, fmt::format("expected a number from {} to {}", minimum, maximum));
  }
  return value;
}

uint64_t Arguments::get_size(const std::string& name, uint64_t minimum, uint64_t maximum) const {
  const auto size = parse_size(get_string(name), minimum, maximum);
  if (!size) {
    fail(name, size.error().message);
  }
  return *size;
}

uint64_t Arguments::get_parsed(const std::string& name,
                               Result<uint64_t> (*parse)(std::string_view)) const {
  const Result<uint64_t> value = parse(get_string(name));
  if (!value) {
    fail(name, value.error().message);
  }
  return *value;
}

const std::string& Arguments::get_name(const std::string& name) const {
  if (const auto valid = validate_name(get_string(name)); !valid) {
    fail(name, valid.error().message);
  }
  return get_string(name);
}

const std::string& Arguments::get_snapshot_name(const std::string& name) const {
  const std::string& text = get_string(name);
  const size_t separator = text.find('@');
  if (separator == std::string::npos) {
    fail(name, "expected a disk's name, '@' and a snapshot's name");
  }
  for (const std::string& part : {text.substr(0, separator), text.substr(separator + 1)}) {
    if (const auto valid = validate_name(part); !valid) {
      fail(name, valid.error().message + ", on each side of '@'");
    }
  }
  return text;
}

const std::string& Arguments::get_choice(const std::string& name,
                                         const std::vector<std::string>& choices) const {
  if (std::ranges::count(choices, get_string(name)) == 0) {
    fail(name, fmt::format("expected one of {}", fmt::join(choices, ", ")));
  }
  return get_string(name);
}

}  // namespace flowdisk
