#include "config/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "config/failure.h"
#include "config/values.h"

namespace flowdisk {
namespace {

std::string format_node(const toml::node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

/// toml++ limits the nesting of values, but recurses without a limit on a dotted key.
void check_key_depth(std::string_view text, const Path& source_path) {
  constexpr size_t kMaxDotsPerLine = 1024;
  size_t line_number = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxDotsPerLine) {
      throw Failure("{}:{}: expected at most {} dots in a line", source_path.string(), line_number,
                    kMaxDotsPerLine);
    }
  }
}

}  // namespace

toml::table parse_toml(std::string_view text, const Path& source_path) {
  check_key_depth(text, source_path);
  try {
    return toml::parse(text, source_path.string());
  } catch (const toml::parse_error& error) {
    throw Failure("{}:{}:{}: not valid UTF-8 TOML: {}", source_path.string(),
                  error.source().begin.line, error.source().begin.column, error.description());
  }
}

std::string quote_toml(std::string_view text) {
  return format_node(toml::value<std::string>(std::string(text)));
}

TableReader::TableReader(const toml::table& table, std::string prefix)
    : table_(&table), prefix_(std::move(prefix)) {}

const toml::node* TableReader::find_node(const std::string& key) {
  known_keys_.insert(key);
  return table_->get(key);
}

void TableReader::fail(const std::string& key, std::string_view problem) const {
  const toml::node* node = table_->get(key);
  const bool has_value = node != nullptr && !node->is_table() && !node->is_array_of_tables();
  const toml::source_region& source = (node != nullptr ? node : table_)->source();
  throw Failure("{}: {}{}{}: {}",
                source.path ? fmt::format("{}:{}", *source.path, source.begin.line) : "override",
                prefix_, key, has_value ? " = " + format_node(*node) : "", problem);
}

std::optional<std::string> TableReader::find_string(const std::string& key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  auto value = node->value_exact<std::string>();
  if (!value || value->empty() || value->contains('\0')) {
    fail(key, "expected a non-empty string");
  }
  return value;
}

std::string TableReader::get_string(const std::string& key) {
  auto value = find_string(key);
  if (!value) {
    fail(key, "required key is missing");
  }
  return *value;
}

std::optional<std::string> TableReader::find_choice(const std::string& key,
                                                    const std::vector<std::string>& choices) {
  const toml::node* node = find_node(key);
  if (node != nullptr && std::ranges::count(choices, node->value_exact<std::string>()) == 0) {
    fail(key, fmt::format(R"(expected one of "{}")", fmt::join(choices, R"(", ")")));
  }
  return find_string(key);
}

std::vector<std::string> TableReader::get_strings(const std::string& key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return {};
  }
  if (!node->is_array()) {
    return {get_string(key)};
  }
  std::vector<std::string> values;
  for (const toml::node& element : *node->as_array()) {
    if (!element.is_string()) {
      fail(key, "expected an array of strings");
    }
    values.push_back(element.as_string()->get());
  }
  return values;
}

bool TableReader::get_boolean(const std::string& key, bool default_value) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_boolean()) {
    fail(key, "expected true or false, without quotes");
  }
  return node != nullptr ? node->as_boolean()->get() : default_value;
}

int64_t TableReader::get_integer(const std::string& key, int64_t default_value, int64_t minimum,
                                 int64_t maximum) {
  return find_integer(key, minimum, maximum).value_or(default_value);
}

std::optional<int64_t> TableReader::find_integer(const std::string& key, int64_t minimum,
                                                 int64_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const auto value = node->value_exact<int64_t>();
  if (!value || *value < minimum || *value > maximum) {
    fail(key, fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  return value;
}

double TableReader::get_number(const std::string& key, double default_value, double minimum,
                               double maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return default_value;
  }
  const auto value = node->value<double>();
  if (!value || !(*value >= minimum && *value <= maximum)) {
    fail(key, fmt::format("expected a number from {} to {}", minimum, maximum));
  }
  return *value;
}

std::optional<uint64_t> TableReader::find_size(const std::string& key, uint64_t minimum,
                                               uint64_t maximum) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const auto size = parse_size(node->is_string() ? node->as_string()->get() : format_node(*node),
                               minimum, maximum);
  if (!size) {
    fail(key, size.error().message);
  }
  return *size;
}

std::optional<TableReader> TableReader::find_table(const std::string& key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_table()) {
    fail(key, "expected a table");
  }
  return TableReader(*node->as_table(), prefix_ + key + ".");
}

std::vector<TableReader> TableReader::get_tables(const std::string& key) {
  const toml::node* node = find_node(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) {
    return {};
  }
  if (node->is_table()) {
    return {*find_table(key)};
  }
  if (!node->is_array_of_tables()) {
    fail(key, fmt::format("expected [[{}]] sections", key));
  }
  std::vector<TableReader> readers;
  for (const toml::node& element : *node->as_array()) {
    readers.emplace_back(*element.as_table(), prefix_ + key + ".");
  }
  return readers;
}

void TableReader::reject_unknown_keys() const {
  for (const auto& [key, value] : *table_) {
    if (!known_keys_.contains(std::string(key.str()))) {
      fail(std::string(key.str()),
           fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
    }
  }
}

}  // namespace flowdisk
