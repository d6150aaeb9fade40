#include "cli/api_client.h"

#include <cstdlib>

#include "config/certificate_authority.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kReadTimeout = 10s;
constexpr Duration kChangeTimeout = 180s;
/// Leaves time for another manager while a destination waits for `allow-migration`.
constexpr Duration kHeartbeatTimeout = 3s;
/// Applies while every manager refuses the connection, so that no election is in progress.
constexpr Duration kRefusalTimeout = 2s;
constexpr Duration kRetryInterval = 100ms;

/// Returns the member "error" of a refusal, or an equivalent for any other failure.
Document parse_error(const HttpsResponse& response) {
  const Document body = Document::parse(response.body, nullptr, false);
  if (response.status != 0 && body.contains("error")) {
    return body.at("error");
  }
  return {{"code", ""},
          {"message",
           response.status == 0 ? response.body : fmt::format("HTTP status {}", response.status)}};
}

std::string encode_query(const Query& query) {
  std::string text;
  for (const auto& [key, value] : query) {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(
        curl_easy_escape(nullptr, value.c_str(), 0), curl_free);
    text += fmt::format("{}{}={}", text.empty() ? '?' : '&', key, escaped.get());
  }
  return text;
}

TlsFiles get_readable_tls_files(const ClientConfig& config) {
  TlsFiles files = CredentialPaths(config.credentials_directory).get_cluster_files();
  for (const std::string& path : {files.ca_file, files.certificate_file, files.key_file}) {
    read_file(path);
  }
  return files;
}

}  // namespace

Path get_client_config_path(const Arguments& arguments) {
  if (arguments.contains("--config")) {
    return arguments.get_string("--config");
  }
  const char* path = std::getenv("FLOWDISK_CONFIG");
  if (path == nullptr || *path == '\0') {
    throw Failure("--config or FLOWDISK_CONFIG is required: the path of a client.toml");
  }
  return path;
}

ApiClient::ApiClient(const ClientConfig& config, Duration leader_timeout)
    : client_(get_readable_tls_files(config), {"Content-Type: application/json"}),
      urls_(config.manager_urls),
      leader_timeout_(leader_timeout) {}

ApiClient::ApiClient(const Arguments& arguments)
    : ApiClient(load_client_config(get_client_config_path(arguments))) {}

HttpsResponse ApiClient::send_once(const std::string& method, const std::string& url,
                                   const std::string& body, bool is_heartbeat) {
  const Duration change_timeout = is_heartbeat ? kHeartbeatTimeout : kChangeTimeout;
  return client_.send_and_wait({.url = url,
                                .body = body,
                                .timeout = method == "GET" ? kReadTimeout : change_timeout,
                                .method = method,
                                .connect_timeout = kConnectTimeout});
}

Result<std::string> ApiClient::try_request(const std::string& method, const std::string& target,
                                           const std::string& body, bool is_heartbeat) {
  Time start = std::chrono::steady_clock::now();
  size_t loaded_record_count = 0;
  Duration timeout = std::min(kRefusalTimeout, leader_timeout_);
  // A manager's reason says more than a failed connection to another one.
  std::string refusal;
  for (size_t attempt = 1;; ++attempt) {
    const std::string& url = urls_[url_index_];
    HttpsResponse response = send_once(method, url + target, body, is_heartbeat);
    if (response.status / 100 == 2) {
      return std::move(response.body);
    }
    const Document error = parse_error(response);
    const std::string message = error.at("message");
    const bool has_no_response = response.status == 0;
    if (has_no_response && response.was_sent && method != "GET" && !is_heartbeat) {
      return make_error(ErrorCode::kIo, "{} {}{} may or may not have been applied: {}", method, url,
                        target, message);
    }
    if (!has_no_response && error.at("code") != "not_leader" && error.at("code") != "overloaded") {
      return make_error(ErrorCode::kInvalidArgument, "{}", message);
    }
    if (!has_no_response || response.has_timed_out) {
      timeout = leader_timeout_;
    }
    if (const size_t count = error.value("loaded_record_count", size_t{0});
        count > loaded_record_count) {
      loaded_record_count = count;
      start = std::chrono::steady_clock::now();
    }
    if (!has_no_response) {
      refusal = fmt::format("{}: {}", url, message);
    }
    url_index_ = (url_index_ + 1) % urls_.size();
    if (attempt % urls_.size() == 0) {
      if (std::chrono::steady_clock::now() - start >= timeout) {
        return make_error(ErrorCode::kUnavailable, "no leading manager answered; {}",
                          refusal.empty() ? fmt::format("{}: {}", url, message) : refusal);
      }
      refusal.clear();
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

Document ApiClient::send_request(const std::string& method, const std::string& path,
                                 const Document& body) {
  return Document::parse(
      get_or_throw(try_request(method, path, method == "DELETE" ? "" : body.dump())));
}

Document ApiClient::get_resource(const std::string& path, const Query& query) {
  return Document::parse(get_or_throw(try_request("GET", path + encode_query(query))));
}

Document ApiClient::list_items(const std::string& path, Query query) {
  Document items = Document::array();
  query["limit"] = "5000";
  while (true) {
    Document page = get_resource(path, query);
    for (Document& item : page.at("items")) {
      items.push_back(std::move(item));
    }
    if (page.at("next").is_null()) {
      return items;
    }
    query["after"] = page.at("next");
  }
}

bool ApiClient::is_leader(const std::string& url) {
  const HttpsResponse response = send_once("GET", url + "/v1/manager", "");
  return response.status == 200 && Document::parse(response.body).at("is_leader") == true;
}

}  // namespace flowdisk
