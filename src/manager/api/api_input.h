// Parsing and validation of the bodies and queries of API requests.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"

namespace flowdisk {

using Json = nlohmann::json;

/// Refuses deep nesting and repeated keys. An empty body is an empty object.
Result<Json> parse_body(const std::string& body);

/// Returns `text` quoted, escaped and shortened, for an error message.
std::string quote_text(std::string_view text);

/// Returns true if `name` contains `search`, ignoring the case of ASCII letters.
bool matches_search(std::string_view name, std::string_view search);

/// Names become parts of etcd keys, socket paths and metric labels.
Result<> validate_name(std::string_view parameter, std::string_view name);
/// A serial number is a name that fits into virtio-blk's field.
Result<> validate_serial(std::string_view serial);

/// Reads the fields of a JSON object. After an error it returns defaults; `finish` reports it.
class FieldReader {
 public:
  explicit FieldReader(const Json& object);

  /// Each returns nothing, false or an empty value if the field is absent or null.
  std::optional<uint64_t> read_integer(std::string_view key, uint64_t minimum, uint64_t maximum);
  bool read_flag(std::string_view key);
  std::string read_text(std::string_view key);
  std::string read_name(std::string_view key);
  std::string read_choice(std::string_view key, std::span<const std::string_view> choices);
  std::span<const Json> read_array(std::string_view key, size_t max_count);

  void require_fields(std::initializer_list<std::string_view> keys);
  /// Records the error of `result`, unless there is an earlier one.
  void add_result(Result<> result);
  /// Fails for a field that was not read, which may be a misspelled one, or with the first error.
  Result<> finish();

 private:
  /// Returns null if the field is absent, or records an error if `has_type` is false for it.
  const Json* find_field(std::string_view key, bool (Json::*has_type)() const noexcept,
                         std::string_view type_name);

  const Json& object_;
  std::vector<std::string_view> known_keys_;
  Result<> result_;
};

/// Converts a query for a `FieldReader`. The parameter "limit" becomes a number.
Json convert_query(const std::map<std::string, std::string>& query);

}  // namespace flowdisk
