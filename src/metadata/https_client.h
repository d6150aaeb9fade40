// Concurrent HTTPS requests on a thread of their own.
#pragma once

#include <curl/curl.h>

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/types.h"
#include "linux/tls/certificate_files.h"

namespace flowdisk {

struct HttpsResponse {
  /// 0 if no complete response arrived.
  long status = 0;
  /// With `status` 0, the description of the failure.
  std::string body;
  /// False if the server certainly did not receive the request.
  bool was_sent = false;
  bool has_timed_out = false;
  /// With `HttpsRequest::is_probe`: the Unix time in seconds at which the server's certificate
  /// expires.
  int64_t certificate_expiry = 0;
};

struct HttpsRequest {
  std::string url;
  std::string body;
  Duration timeout;
  /// Runs on the client's thread, unless the client is destroyed first.
  Callback<void(HttpsResponse)> on_done;
  std::string method = "POST";
  /// Bounds the TCP and TLS handshakes. With 0, only `timeout` does.
  Duration connect_timeout{};
  /// Uses a connection of its own, which shows the server's present certificate.
  bool is_probe = false;
  /// The server may get the request even after `on_done` has reported a timeout.
  bool is_idempotent = false;
};

/// Sends each request at most once. A request that has timed out keeps its connection for a while:
/// closing it would add a handshake to the work of a busy server. See journal/pool-restart.md.
class HttpsClient {
 public:
  HttpsClient(TlsFiles tls, const std::vector<std::string>& headers);
  ~HttpsClient();

  /// Thread-safe.
  void post(HttpsRequest request);
  /// Blocks until the response arrives. Ignores `request.on_done`.
  HttpsResponse send_and_wait(HttpsRequest request);

 private:
  struct Transfer;

  void run();
  /// Takes `request` unless it has to wait for the first lookup of its host name.
  bool try_start_transfer(HttpsRequest& request, Duration wait_time);
  /// `resolve_entry` is empty, or an element of `CURLOPT_RESOLVE`.
  void start_transfer(HttpsRequest request, const std::string& resolve_entry);
  void set_credentials(CURL* handle);
  void finish_transfer(CURL* handle, CURLcode result);
  /// Reports the transfers that have timed out. Returns the time until the next timeout.
  Duration report_timeouts();

  CertificateFiles credentials_;
  Time next_reload_time_;
  CURLM* multi_ = nullptr;
  curl_slist* headers_ = nullptr;
  std::map<CURL*, std::unique_ptr<Transfer>> transfers_;
  std::mutex mutex_;
  std::vector<HttpsRequest> new_requests_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace flowdisk
