#include "metadata/etcd_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

namespace flowdisk {
namespace {

using nlohmann::json;

/// The gRPC status code of a request that etcd rejected before it proposed it.
constexpr int kGrpcInvalidArgument = 3;
/// The message of every write while a member has the alarm NOSPACE.
constexpr std::string_view kNoSpaceMessage = "etcdserver: mvcc: database space exceeded";
constexpr size_t kMaxQuotedBodyBytes = 200;

std::string read_bytes(const json& object, const char* name) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(name, ""), &bytes)) {
    throw std::invalid_argument(fmt::format("field '{}' is not Base64", name));
  }
  return bytes;
}

int64_t read_integer(const json& object, const char* name) {
  return std::stoll(object.at(name).get<std::string>());
}

std::unexpected<Error> make_decode_error(const std::exception& exception) {
  return make_error(ErrorCode::kUnavailable, "malformed response: {}", exception.what());
}

json encode_range(const MetadataRange& range, int64_t revision) {
  return {{"key", absl::Base64Escape(range.start_key)},
          {"range_end", absl::Base64Escape(range.end_key)},
          {"limit", std::to_string(range.limit)},
          {"keys_only", range.omits_values},
          {"revision", std::to_string(revision)}};
}

RangePage decode_range(json& range, const json& header) {
  RangePage page{.revision = read_integer(header, "revision"),
                 .has_more = range.value("more", false)};
  for (const json& entry : range["kvs"]) {
    page.entries.push_back({read_bytes(entry, "key"), read_bytes(entry, "value"),
                            read_integer(entry, "mod_revision")});
  }
  return page;
}

}  // namespace

std::string encode_range_request(const MetadataRange& range, int64_t revision) {
  return encode_range(range, revision).dump();
}

// etcd serves a transaction without mutations as a linearizable read, without a log entry.
std::string encode_checked_range_request(const MetadataRange& range, int64_t revision) {
  json request;
  request["success"][0]["request_range"] = encode_range(range, revision);
  request["success"][1]["request_range"] = encode_range({.start_key = range.checked_key}, 0);
  return request.dump();
}

std::string encode_transaction_request(const MetadataTransaction& transaction) {
  json conditions = json::array();
  for (const auto& condition : transaction.conditions) {
    conditions.push_back({{"key", absl::Base64Escape(condition.key)},
                          {"target", "MOD"},
                          {"result", "EQUAL"},
                          {"mod_revision", std::to_string(condition.revision)}});
    const auto compare_value = [&](std::string_view result, const std::string& value) {
      conditions.push_back({{"key", absl::Base64Escape(condition.key)},
                            {"target", "VALUE"},
                            {"result", result},
                            {"value", absl::Base64Escape(value)}});
    };
    if (condition.value) {
      compare_value("EQUAL", *condition.value);
    }
    if (!condition.value_prefix.empty()) {
      // etcd compares values as byte strings.
      compare_value("GREATER", condition.value_prefix);
      std::string end = condition.value_prefix;
      end.resize(end.find_last_not_of('\xff') + 1);
      if (!end.empty()) {
        end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
        compare_value("LESS", end);
      }
    }
  }
  json operations = json::array();
  for (const auto& mutation : transaction.mutations) {
    json operation = {{"key", absl::Base64Escape(mutation.key)}};
    if (mutation.value) {
      operation["value"] = absl::Base64Escape(*mutation.value);
    }
    operations.push_back(
        {{mutation.value ? "request_put" : "request_delete_range", std::move(operation)}});
  }
  return json{{"compare", std::move(conditions)}, {"success", std::move(operations)}}.dump();
}

Result<RangePage> decode_range_response(const std::string& body) try {
  json response = json::parse(body);
  return decode_range(response, response.at("header"));
} catch (const std::exception& exception) {
  return make_decode_error(exception);
}

Result<RangePage> decode_checked_range_response(const std::string& body) try {
  json response = json::parse(body);
  const auto decode_operation = [&](size_t index) {
    return decode_range(response.at("responses").at(index).at("response_range"),
                        response.at("header"));
  };
  RangePage page = decode_operation(0);
  if (RangePage checked = decode_operation(1); !checked.entries.empty()) {
    page.checked_entry = std::move(checked.entries.front());
  }
  return page;
} catch (const std::exception& exception) {
  return make_decode_error(exception);
}

Result<int64_t> decode_transaction_response(const std::string& body) try {
  const json response = json::parse(body);
  const int64_t revision = read_integer(response.at("header"), "revision");
  if (!response.value("succeeded", false)) {
    return make_error(ErrorCode::kConflict, "a transaction condition is false at revision {}",
                      revision);
  }
  return revision;
} catch (const std::exception& exception) {
  return make_decode_error(exception);
}

Error decode_error_response(long http_status, const std::string& body) {
  json response = json::parse(body, nullptr, false);
  if (!response.is_object() || !response["message"].is_string()) {
    const std::string excerpt = body.substr(0, kMaxQuotedBodyBytes);
    return {ErrorCode::kUnavailable, fmt::format("HTTP status {}: {}", http_status,
                                                 std::string(absl::StripAsciiWhitespace(excerpt)))};
  }
  std::string message = response["message"];
  if (message == kNoSpaceMessage) {
    message += " (alarm NOSPACE); see 'etcd is full' in operations.md";
  }
  return {response["code"] == kGrpcInvalidArgument ? ErrorCode::kInvalidArgument
                                                   : ErrorCode::kUnavailable,
          std::move(message)};
}

}  // namespace flowdisk
