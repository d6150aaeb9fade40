#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/files.h"

namespace flowdisk {

toml::table parse_toml(std::string_view text, const Path& source_path);
/// Returns `text` as a TOML string literal.
std::string quote_toml(std::string_view text);

/// Typed access to one TOML table. Every `Failure` names the file, line, key and value. A value
/// that `parse_toml` did not produce has the location "override".
class TableReader {
 public:
  /// `table` outlives the reader. `prefix` is the table's dotted name; empty for the root.
  explicit TableReader(const toml::table& table, std::string prefix = "");

  std::optional<std::string> find_string(const std::string& key);
  std::string get_string(const std::string& key);
  std::optional<std::string> find_choice(const std::string& key,
                                         const std::vector<std::string>& choices);
  /// Accepts one string in place of an array. A missing key gives no elements.
  std::vector<std::string> get_strings(const std::string& key);
  bool get_boolean(const std::string& key, bool default_value);
  std::optional<int64_t> find_integer(const std::string& key, int64_t minimum, int64_t maximum);
  int64_t get_integer(const std::string& key, int64_t default_value, int64_t minimum,
                      int64_t maximum);
  double get_number(const std::string& key, double default_value, double minimum, double maximum);
  std::optional<uint64_t> find_size(const std::string& key, uint64_t minimum, uint64_t maximum);
  std::optional<TableReader> find_table(const std::string& key);
  std::vector<TableReader> get_tables(const std::string& key);

  /// Throws if the table has a key that no call has asked for.
  void reject_unknown_keys() const;
  [[noreturn]] void fail(const std::string& key, std::string_view problem) const;

 private:
  const toml::node* find_node(const std::string& key);

  const toml::table* table_;
  std::string prefix_;
  std::set<std::string> known_keys_;
};

}  // namespace flowdisk
