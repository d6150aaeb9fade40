#include "metadata/etcd_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <map>

#include "base/lifetime.h"
#include "linux/tls/credentials.h"
#include "metadata/etcd_json.h"
#include "metadata/https_client.h"
#include "runtime/range_pager.h"

namespace flowdisk {
namespace {

/// Keeps each request of a large range well inside the request timeout.
constexpr size_t kPageEntryCount = 1000;
constexpr size_t kMaxPendingCalls = 1024;
constexpr uint32_t kMaxTimeoutDoublings = 3;
constexpr Duration kRefusalLogInterval = 60s;

/// One kind of request.
struct Method {
  const char* path;
  bool is_idempotent;
  /// Requests that timed out since the last fast response. Each full rotation through the endpoints
  /// doubles the timeout, so that a slow etcd still makes progress.
  uint32_t timeout_count = 0;
};

template <typename Value>
struct Call {
  Method& method;
  std::string body;
  /// Runs on the HTTPS client's thread.
  Result<Value> (*decode)(const std::string&);
  Callback<void(Result<Value>)> on_done;
  /// Optional.
  Callback<Result<>(const Value&)> check;
  size_t attempt_count = 0;
};

struct RangeRead {
  RangePager pager;
  /// The revision of the first page, at which the later pages are read.
  int64_t revision = 0;
  std::vector<MetadataEntry> entries;
  Callback<void(Result<std::vector<MetadataEntry>>)> on_done;
};

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(LinuxLoop& loop, EtcdConfig config)
      : loop_(loop),
        config_(std::move(config)),
        endpoint_index_(loop.generate_random() % config_.endpoints.size()),
        // With "Hasleader", a member that has no leader fails at once instead of waiting.
        client_(config_.tls, {"Content-Type: application/json", "Grpc-Metadata-Hasleader: true"}) {}

  void read(MetadataRange range,
            Callback<void(Result<std::vector<MetadataEntry>>)> on_done) override {
    read_page({.pager = RangePager(std::move(range)), .on_done = std::move(on_done)});
  }

  void commit(MetadataTransaction transaction, Callback<void(Result<int64_t>)> on_done) override {
    send<int64_t>({transaction_method_, encode_transaction_request(transaction),
                   decode_transaction_response, std::move(on_done)});
  }

 private:
  void read_page(RangeRead state) {
    MetadataRange range = state.pager.get_page();
    range.limit = range.limit == 0 ? kPageEntryCount
                                   : std::min(kPageEntryCount, range.limit - state.entries.size());
    const int64_t revision = state.revision;
    auto on_page = [this, state = std::move(state)](Result<RangePage> page) mutable {
      handle_page(std::move(state), std::move(page));
    };
    if (!range.check_response) {
      send<RangePage>({range_method_, encode_range_request(range, revision), decode_range_response,
                       std::move(on_page)});
      return;
    }
    send<RangePage>({checked_range_method_, encode_checked_range_request(range, revision),
                     decode_checked_range_response, std::move(on_page),
                     [check = range.check_response](const RangePage& page) {
                       return check(page.checked_entry, page.entries);
                     }});
  }

  void handle_page(RangeRead state, Result<RangePage> page) {
    if (!page) {
      state.on_done(std::unexpected(std::move(page.error())));
      return;
    }
    const bool has_next_page = state.pager.advance_page(page->entries, page->has_more);
    std::ranges::move(page->entries, std::back_inserter(state.entries));
    if (!has_next_page || state.entries.size() == state.pager.get_page().limit) {
      state.on_done(std::move(state.entries));
      return;
    }
    if (state.revision == 0) {
      state.revision = page->revision;
    }
    read_page(std::move(state));
  }

  template <typename Value>
  void send(Call<Value> call) {
    if (pending_call_count_ == kMaxPendingCalls) {
      loop_.post(lifetime_.guard([on_done = std::move(call.on_done)]() mutable {
        on_done(make_error(ErrorCode::kUnavailable, "{} etcd requests are already pending",
                           kMaxPendingCalls));
      }));
      return;
    }
    ++pending_call_count_;
    const uint32_t doublings = std::min<uint32_t>(
        call.method.timeout_count / config_.endpoints.size(), kMaxTimeoutDoublings);
    HttpsRequest request{config_.endpoints[endpoint_index_] + call.method.path, call.body,
                         config_.request_timeout * (1 << doublings)};
    request.is_idempotent = call.method.is_idempotent;
    const auto decode = call.decode;
    auto on_result = lifetime_.guard(
        [this, call = std::move(call), endpoint_index = endpoint_index_, start = loop_.now()](
            const HttpsResponse& response, Result<Value> result) mutable {
          --pending_call_count_;
          update_timeout(call.method, response, loop_.now() - start);
          if (response.status != 0 && !result) {
            log_refusal(call.method, endpoint_index, result.error());
          }
          handle_result(std::move(call), endpoint_index, response.was_sent, std::move(result));
        });
    request.on_done = [&loop = loop_, decode,
                       on_result = std::move(on_result)](HttpsResponse response) mutable {
      Result<Value> result = decode_response(response, decode);
      loop.post([on_result = std::move(on_result), response = std::move(response),
                 result = std::move(result)]() mutable { on_result(response, std::move(result)); });
    };
    client_.post(std::move(request));
  }

  template <typename Value>
  static Result<Value> decode_response(const HttpsResponse& response,
                                       Result<Value> (*decode)(const std::string&)) {
    if (response.status == 200) {
      return decode(response.body);
    }
    return std::unexpected(response.status == 0
                               ? Error{ErrorCode::kUnavailable, response.body}
                               : decode_error_response(response.status, response.body));
  }

  void update_timeout(Method& method, const HttpsResponse& response, Duration elapsed) const {
    if (response.has_timed_out) {
      ++method.timeout_count;
    } else if (response.status == 200 && elapsed < config_.request_timeout) {
      method.timeout_count = 0;
    }
  }

  /// Most callers only retry, so the reason of a lasting refusal would be lost.
  void log_refusal(const Method& method, size_t endpoint_index, const Error& error) {
    if (error.code == ErrorCode::kConflict) {
      return;
    }
    std::erase_if(log_times_, [now = loop_.now()](const auto& entry) {
      return now - entry.second >= kRefusalLogInterval;
    });
    if (log_times_.emplace(error.message, loop_.now()).second) {
      spdlog::warn("etcd '{}' refuses {}: {}", config_.endpoints[endpoint_index], method.path,
                   error.message);
    }
  }

  template <typename Value>
  void handle_result(Call<Value> call, size_t endpoint_index, bool was_sent, Result<Value> result) {
    if (Result<> checked = result && call.check ? call.check(*result) : Result<>(); !checked) {
      result = std::unexpected(std::move(checked.error()));
    }
    if (!result && result.error().code == ErrorCode::kUnavailable) {
      if (endpoint_index_ == endpoint_index) {
        endpoint_index_ = (endpoint_index + 1) % config_.endpoints.size();
      }
      if ((call.method.is_idempotent || !was_sent) &&
          ++call.attempt_count < config_.endpoints.size()) {
        send(std::move(call));
        return;
      }
    }
    if (!result) {
      result.error().message =
          fmt::format("etcd '{}': {}", config_.endpoints[endpoint_index], result.error().message);
    }
    call.on_done(std::move(result));
  }

  LinuxLoop& loop_;
  const EtcdConfig config_;
  size_t endpoint_index_;
  size_t pending_call_count_ = 0;
  Method range_method_{"/v3/kv/range", true};
  Method checked_range_method_{"/v3/kv/txn", true};
  Method transaction_method_{"/v3/kv/txn", false};
  /// By error message.
  std::map<std::string, Time> log_times_;
  HttpsClient client_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> create_etcd_store(LinuxLoop& loop, EtcdConfig config) {
  if (config.endpoints.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the list of etcd endpoints is empty");
  }
  for (std::string& endpoint : config.endpoints) {
    if (!endpoint.starts_with("https://")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "etcd endpoint '{}' does not start with https://", endpoint);
    }
    endpoint.erase(endpoint.find_last_not_of('/') + 1);
  }
  // libcurl would report an unusable file only at the first request.
  const SslContextPointer context(SSL_CTX_new(TLS_method()));
  if (const Result<> loaded = configure_mutual_tls(*context, config.tls); !loaded) {
    return std::unexpected(loaded.error());
  }
  return std::make_unique<EtcdStore>(loop, std::move(config));
}

}  // namespace flowdisk
