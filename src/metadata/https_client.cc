#include "metadata/https_client.h"

#include <openssl/ssl.h>
#include <pthread.h>

#include <array>
#include <future>
#include <list>

#include "linux/network/name_cache.h"

namespace flowdisk {
namespace {

constexpr Duration kIdlePollInterval = 60s;
/// For how long a transfer continues after its timeout.
constexpr Duration kLingerTime = 8s;
constexpr long kMaxConnectionsPerServer = 16;
constexpr long kMaxCachedConnections = 32;

size_t append_body(char* data, size_t, size_t size, void* response) {
  static_cast<HttpsResponse*>(response)->body.append(data, size);
  return size;
}

/// `handle` has completed its TLS handshake.
int64_t read_server_expiry(CURL* handle) {
  const curl_tlssessioninfo* session = nullptr;
  curl_easy_getinfo(handle, CURLINFO_TLS_SSL_PTR, &session);
  return read_expiry(*SSL_get0_peer_certificate(static_cast<SSL*>(session->internals)));
}

/// Returns "host:port", or an empty string if `url` is malformed or has an IPv6 address.
std::string parse_url_address(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* host = nullptr;
  char* port = nullptr;
  curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
  curl_url_get(parsed.get(), CURLUPART_HOST, &host, 0);
  curl_url_get(parsed.get(), CURLUPART_PORT, &port, CURLU_DEFAULT_PORT);
  std::string address =
      host != nullptr && port != nullptr && host[0] != '[' ? fmt::format("{}:{}", host, port) : "";
  curl_free(host);
  curl_free(port);
  return address;
}

}  // namespace

struct HttpsClient::Transfer {
  /// libcurl resends a request when a reused connection closes without a response, although the
  /// server may have executed it. This aborts the second attempt.
  static int handle_connected(void* self, char*, char*, int, int) {
    Transfer& transfer = *static_cast<Transfer*>(self);
    if (transfer.request.is_probe) {
      transfer.response.certificate_expiry = read_server_expiry(transfer.handle);
    }
    return std::exchange(transfer.response.was_sent, true) ? CURL_PREREQFUNC_ABORT
                                                           : CURL_PREREQFUNC_OK;
  }

  static int handle_socket(void* self, curl_socket_t, curlsocktype) {
    static_cast<Transfer*>(self)->has_opened_socket = true;
    return CURL_SOCKOPT_OK;
  }

  CURL* handle = nullptr;
  bool has_opened_socket = false;
  HttpsRequest request;
  HttpsResponse response;
  /// Empty once the timeout has been reported.
  std::optional<Time> deadline;
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> resolve_entries{nullptr,
                                                                              curl_slist_free_all};
  std::array<char, CURL_ERROR_SIZE> error{};
};

HttpsClient::HttpsClient(TlsFiles tls, const std::vector<std::string>& headers)
    : credentials_(std::move(tls)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_ = curl_multi_init();
  FLOWDISK_CHECK(multi_ != nullptr);
  curl_multi_setopt(multi_, CURLMOPT_MAX_HOST_CONNECTIONS, kMaxConnectionsPerServer);
  curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxCachedConnections);
  // An empty Expect header saves the "100 Continue" round trip of a large request.
  headers_ = curl_slist_append(nullptr, "Expect:");
  for (const std::string& header : headers) {
    headers_ = curl_slist_append(headers_, header.c_str());
  }
  thread_ = std::thread([this] { run(); });
  pthread_setname_np(thread_.native_handle(), "etcd-client");
}

HttpsClient::~HttpsClient() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  curl_multi_wakeup(multi_);
  thread_.join();
  for (const auto& [handle, transfer] : transfers_) {
    curl_multi_remove_handle(multi_, handle);
    curl_easy_cleanup(handle);
  }
  curl_multi_cleanup(multi_);
  curl_slist_free_all(headers_);
  curl_global_cleanup();
}

void HttpsClient::post(HttpsRequest request) {
  const std::lock_guard lock(mutex_);
  new_requests_.push_back(std::move(request));
  curl_multi_wakeup(multi_);
}

HttpsResponse HttpsClient::send_and_wait(HttpsRequest request) {
  std::promise<HttpsResponse> promise;
  std::future<HttpsResponse> future = promise.get_future();
  request.on_done = [promise = std::move(promise)](HttpsResponse response) mutable {
    promise.set_value(std::move(response));
  };
  post(std::move(request));
  return future.get();
}

void HttpsClient::run() {
  std::list<std::pair<HttpsRequest, std::chrono::steady_clock::time_point>> waiting_requests;
  while (true) {
    std::vector<HttpsRequest> requests;
    {
      const std::lock_guard lock(mutex_);
      if (is_stopping_) {
        return;
      }
      requests.swap(new_requests_);
    }
    const auto now = std::chrono::steady_clock::now();
    for (HttpsRequest& request : requests) {
      waiting_requests.emplace_back(std::move(request), now);
    }
    waiting_requests.remove_if(
        [&](auto& waiting) { return try_start_transfer(waiting.first, now - waiting.second); });
    int count = 0;
    curl_multi_perform(multi_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
      finish_transfer(message->easy_handle, message->data.result);
    }
    const Duration delay = std::min(
        report_timeouts(), waiting_requests.empty() ? kIdlePollInterval : kNamePollInterval);
    curl_multi_poll(multi_, nullptr, 0, static_cast<int>(delay / 1ms) + 1, nullptr);
  }
}

bool HttpsClient::try_start_transfer(HttpsRequest& request, Duration wait_time) {
  const std::string address = parse_url_address(request.url);
  if (address.empty()) {
    start_transfer(std::move(request), "");
    return true;
  }
  const auto answer = find_cached_addresses(address);
  if (!answer && wait_time < request.timeout) {
    return false;
  }
  if (!answer) {
    request.on_done(
        {.body = fmt::format("the lookup of '{}' timed out", address), .has_timed_out = true});
  } else if (!*answer) {
    request.on_done({.body = answer->error().message});
  } else {
    std::string entry = address;
    for (const SocketAddress& resolved : **answer) {
      const std::string text = format_address(resolved);
      entry += (entry == address ? ":" : ",") + text.substr(0, text.rfind(':'));
    }
    request.timeout = std::max<Duration>(request.timeout - wait_time, 1ms);
    start_transfer(std::move(request), entry);
  }
  return true;
}

void HttpsClient::start_transfer(HttpsRequest request, const std::string& resolve_entry) {
  CURL* handle = curl_easy_init();
  FLOWDISK_CHECK(handle != nullptr);
  Transfer& transfer = *(transfers_[handle] = std::make_unique<Transfer>());
  transfer.handle = handle;
  transfer.request = std::move(request);
  transfer.deadline = std::chrono::steady_clock::now() + transfer.request.timeout;
  curl_easy_setopt(handle, CURLOPT_URL, transfer.request.url.c_str());
  if (!resolve_entry.empty()) {
    transfer.resolve_entries.reset(curl_slist_append(nullptr, resolve_entry.c_str()));
    curl_easy_setopt(handle, CURLOPT_RESOLVE, transfer.resolve_entries.get());
  }
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  // With HTTP/2, a timeout would leave the unresponsive connection in use.
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_);
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, transfer.request.body.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, transfer.request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, long{transfer.request.connect_timeout / 1ms});
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, long{(transfer.request.timeout + kLingerTime) / 1ms});
  curl_easy_setopt(handle, CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_3});
  set_credentials(handle);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer.error.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &transfer.response);
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, Transfer::handle_connected);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, &transfer);
  curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, Transfer::handle_socket);
  curl_easy_setopt(handle, CURLOPT_SOCKOPTDATA, &transfer);
  if (transfer.request.is_probe) {
    curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, 1L);
    curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, 1L);
    curl_easy_setopt(handle, CURLOPT_SSL_SESSIONID_CACHE, 0L);
  }
  curl_multi_add_handle(multi_, handle);
}

void HttpsClient::set_credentials(CURL* handle) {
  if (const Time now = std::chrono::steady_clock::now(); now >= next_reload_time_) {
    next_reload_time_ = now + kCertificateReadInterval;
    credentials_.reload_certificate();
  }
  const auto set_file = [handle](CURLoption path_option, const std::string& path,
                                 CURLoption blob_option, const std::string& text) {
    // For a file that was unusable at the start, libcurl names the path and the cause.
    curl_easy_setopt(handle, path_option, text.empty() ? path.c_str() : nullptr);
    curl_blob blob{const_cast<char*>(text.data()), text.size(), CURL_BLOB_COPY};
    curl_easy_setopt(handle, blob_option, text.empty() ? nullptr : &blob);
  };
  const TlsFiles& paths = credentials_.get_paths();
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  set_file(CURLOPT_CAINFO, paths.ca_file, CURLOPT_CAINFO_BLOB, credentials_.get_authority().text);
  set_file(CURLOPT_SSLCERT, paths.certificate_file, CURLOPT_SSLCERT_BLOB,
           credentials_.get_certificate().text);
  set_file(CURLOPT_SSLKEY, paths.key_file, CURLOPT_SSLKEY_BLOB, credentials_.get_key_text());
}

void HttpsClient::finish_transfer(CURL* handle, CURLcode result) {
  const std::unique_ptr<Transfer> transfer = std::move(transfers_.extract(handle).mapped());
  HttpsResponse& response = transfer->response;
  if (result == CURLE_OK) {
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  } else if (result == CURLE_ABORTED_BY_CALLBACK) {
    response.body = "the connection closed without a response";
  } else {
    response.body = transfer->error[0] != 0 ? transfer->error.data() : curl_easy_strerror(result);
    response.has_timed_out = result == CURLE_OPERATION_TIMEDOUT;
  }
  curl_multi_remove_handle(multi_, handle);
  curl_easy_cleanup(handle);
  if (transfer->deadline) {
    transfer->request.on_done(std::move(response));
  }
}

Duration HttpsClient::report_timeouts() {
  const Time now = std::chrono::steady_clock::now();
  Duration delay = Duration::max();
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    Transfer& transfer = *next++->second;
    if (transfer.deadline.value_or(Time::max()) > now) {
      delay = std::min(delay, transfer.deadline.value_or(Time::max()) - now);
      continue;
    }
    transfer.deadline.reset();
    HttpsResponse response{
        .body = fmt::format("the request timed out after {} ms", transfer.request.timeout / 1ms),
        .was_sent = transfer.response.was_sent,
        .has_timed_out = true,
        .certificate_expiry = transfer.response.certificate_expiry};
    auto on_done = std::move(transfer.request.on_done);
    if (!response.was_sent && !(transfer.has_opened_socket && transfer.request.is_idempotent)) {
      finish_transfer(transfer.handle, CURLE_OPERATION_TIMEDOUT);
    }
    on_done(std::move(response));
  }
  return delay;
}

}  // namespace flowdisk
