#include "manager/api/api_input.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace flowdisk {
namespace {

constexpr size_t kMaxNestingDepth = 8;
/// Twice what the largest bulk request needs. Bounds the memory of the parsed body.
constexpr size_t kMaxValueCount = 400'000;
constexpr size_t kMaxNameBytes = 63;
constexpr size_t kMaxTextBytes = 255;
constexpr size_t kMaxQuotedBytes = 80;

/// A SAX consumer that checks a document before it is built.
class StructureValidator final : public Json::json_sax_t {
 public:
  const std::string& get_problem() const { return problem_; }

  bool null() override { return count_value(); }
  bool boolean(bool) override { return count_value(); }
  bool number_integer(number_integer_t) override { return count_value(); }
  bool number_unsigned(number_unsigned_t) override { return count_value(); }
  bool number_float(number_float_t, const string_t&) override { return count_value(); }
  bool string(string_t&) override { return count_value(); }
  bool binary(binary_t&) override { return count_value(); }
  bool start_object(size_t) override { return open_scope(); }
  bool end_object() override { return close_scope(); }
  bool start_array(size_t) override { return open_scope(); }
  bool end_array() override { return close_scope(); }
  bool key(string_t& name) override {
    return scopes_.back().insert(name).second ||
           set_problem(fmt::format("repeats the field {}", quote_text(name)));
  }
  bool parse_error(size_t offset, const std::string&, const Json::exception&) override {
    return set_problem(fmt::format("is not valid UTF-8 JSON at byte {}", offset));
  }

 private:
  bool set_problem(std::string problem) {
    problem_ = std::move(problem);
    return false;
  }
  bool count_value() {
    return ++value_count_ <= kMaxValueCount ||
           set_problem(fmt::format("has more than {} values", kMaxValueCount));
  }
  bool open_scope() {
    scopes_.emplace_back();
    return count_value() &&
           (scopes_.size() <= kMaxNestingDepth ||
            set_problem(fmt::format("is nested deeper than {} levels", kMaxNestingDepth)));
  }
  bool close_scope() {
    scopes_.pop_back();
    return true;
  }

  /// The keys of each open object or array.
  std::vector<std::set<std::string>> scopes_;
  size_t value_count_ = 0;
  std::string problem_;
};

std::string describe_value(const Json& value) {
  if (value.is_string()) {
    return quote_text(value.get_ref<const std::string&>());
  }
  return value.is_structured() ? fmt::format("an {}", value.type_name()) : value.dump();
}

}  // namespace

Result<Json> parse_body(const std::string& body) {
  if (body.empty()) {
    return Json::object();
  }
  if (StructureValidator validator; !Json::sax_parse(body, &validator)) {
    return make_error(ErrorCode::kInvalidArgument, "the request body {}", validator.get_problem());
  }
  return Json::parse(body);
}

std::string quote_text(std::string_view text) {
  return Json(text.substr(0, kMaxQuotedBytes)).dump(-1, ' ', true, Json::error_handler_t::replace) +
         (text.size() > kMaxQuotedBytes ? "..." : "");
}

bool matches_search(std::string_view name, std::string_view search) {
  return search.empty() ||
         !std::ranges::search(name, search, {}, absl::ascii_tolower, absl::ascii_tolower).empty();
}

Result<> validate_name(std::string_view parameter, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (name.empty() || name.size() > kMaxNameBytes || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must be 1 to {} ASCII letters, digits, '.', '_' or '-' and start with a "
                      "letter or digit, got {}",
                      parameter, kMaxNameBytes, quote_text(name));
  }
  return {};
}

Result<> validate_serial(std::string_view serial) {
  constexpr size_t kMaxSerialBytes = 20;
  if (serial.size() > kMaxSerialBytes) {
    return make_error(ErrorCode::kInvalidArgument, "serial must have at most {} characters, got {}",
                      kMaxSerialBytes, quote_text(serial));
  }
  return validate_name("serial", serial);
}

FieldReader::FieldReader(const Json& object) : object_(object) {
  if (!object.is_object()) {
    add_result(make_error(ErrorCode::kInvalidArgument, "expected a JSON object, got {}",
                          describe_value(object)));
  }
}

const Json* FieldReader::find_field(std::string_view key, bool (Json::*has_type)() const noexcept,
                                    std::string_view type_name) {
  known_keys_.push_back(key);
  const auto field = object_.find(key);
  if (field == object_.end() || field->is_null()) {
    return nullptr;
  }
  if (!std::invoke(has_type, *field)) {
    add_result(make_error(ErrorCode::kInvalidArgument, "{} must be {}, got {}", key, type_name,
                          describe_value(*field)));
    return nullptr;
  }
  return &*field;
}

std::optional<uint64_t> FieldReader::read_integer(std::string_view key, uint64_t minimum,
                                                  uint64_t maximum) {
  const Json* field = find_field(key, &Json::is_number_unsigned, "a non-negative integer");
  if (field == nullptr) {
    return std::nullopt;
  }
  const auto value = field->get<uint64_t>();
  if (value < minimum || value > maximum) {
    add_result(make_error(ErrorCode::kInvalidArgument, "{} must be from {} to {}, got {}", key,
                          minimum, maximum, value));
    return std::nullopt;
  }
  return value;
}

bool FieldReader::read_flag(std::string_view key) {
  const Json* field = find_field(key, &Json::is_boolean, "true or false");
  return field != nullptr && field->get<bool>();
}

std::string FieldReader::read_text(std::string_view key) {
  const Json* field = find_field(key, &Json::is_string, "a string");
  std::string text = field != nullptr ? field->get<std::string>() : "";
  if (text.size() > kMaxTextBytes || std::ranges::any_of(text, absl::ascii_iscntrl)) {
    add_result(make_error(ErrorCode::kInvalidArgument,
                          "{} must have at most {} bytes and no control character, got {}", key,
                          kMaxTextBytes, quote_text(text)));
  }
  return text;
}

std::string FieldReader::read_name(std::string_view key) {
  const Json* field = find_field(key, &Json::is_string, "a string");
  if (field == nullptr) {
    return {};
  }
  auto name = field->get<std::string>();
  add_result(validate_name(key, name));
  return name;
}

std::string FieldReader::read_choice(std::string_view key,
                                     std::span<const std::string_view> choices) {
  std::string text = read_text(key);
  if (!text.empty() && std::ranges::find(choices, text) == choices.end()) {
    add_result(make_error(ErrorCode::kInvalidArgument, "{} must be one of {}, got {}", key,
                          fmt::join(choices, ", "), quote_text(text)));
  }
  return text;
}

std::span<const Json> FieldReader::read_array(std::string_view key, size_t max_count) {
  const Json* field = find_field(key, &Json::is_array, "an array");
  if (field == nullptr) {
    return {};
  }
  if (field->size() > max_count) {
    add_result(make_error(ErrorCode::kInvalidArgument, "{} must have at most {} entries, got {}",
                          key, max_count, field->size()));
    return {};
  }
  return field->get_ref<const Json::array_t&>();
}

void FieldReader::require_fields(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (const auto field = object_.find(key); field == object_.end() || field->is_null()) {
      add_result(make_error(ErrorCode::kInvalidArgument, "{} is required", key));
    }
  }
}

void FieldReader::add_result(Result<> result) {
  if (result_) {
    result_ = std::move(result);
  }
}

Result<> FieldReader::finish() {
  for (auto field = object_.begin(); object_.is_object() && field != object_.end(); ++field) {
    if (std::ranges::find(known_keys_, field.key()) == known_keys_.end()) {
      return make_error(ErrorCode::kInvalidArgument, "unknown parameter {}; expected one of: {}",
                        quote_text(field.key()), fmt::join(known_keys_, ", "));
    }
  }
  return result_;
}

Json convert_query(const std::map<std::string, std::string>& query) {
  Json object = Json::object();
  for (const auto& [key, text] : query) {
    uint64_t number = 0;
    object[key] = key == "limit" && absl::SimpleAtoi(text, &number) ? Json(number) : Json(text);
  }
  return object;
}

}  // namespace flowdisk
