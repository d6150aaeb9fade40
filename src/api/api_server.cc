#include "api/api_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <cstring>
#include <mutex>
#include <thread>

#include "api/request_target.h"
#include "api/web_assets.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using boost::system::error_code;

/// Beyond this a new connection replaces the oldest handshake, so that connections without a
/// certificate cannot lock clients out.
constexpr size_t kMaxHandshakeCount = 512;
constexpr size_t kMaxClientCount = 512;
/// Of all requests that are being read or handled.
constexpr size_t kMaxBufferedBodyBytes = 16 * kMaxApiBodyBytes;
/// Beyond this a new response closes the sessions with the oldest responses that are not yet sent.
constexpr size_t kMaxUnsentResponseBytes = 64 * kMiB;
constexpr uint32_t kMaxHeaderBytes = 16 * kKiB;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kTransferTimeout = 60s;
constexpr Duration kLingerTimeout = 2s;
constexpr Duration kAcceptRetryDelay = 100ms;

using SessionId = uint64_t;

struct HttpSession {
  HttpSession(SessionId session_id, tcp::socket socket, asio::ssl::context& tls)
      : id(session_id), stream(std::move(socket), tls) {}

  void set_timeout(Duration timeout) { stream.next_layer().expires_after(timeout); }

  const SessionId id;
  beast::ssl_stream<beast::tcp_stream> stream;
  Identity client;
  KeyIdentity client_key;
  int64_t certificate_expiry = 0;
  beast::flat_buffer buffer{4 * kMaxHeaderBytes};
  std::optional<http::request_parser<http::string_body>> parser;
  http::response<http::string_body> response;
  /// This session's part of `kMaxBufferedBodyBytes`.
  size_t reserved_bytes = 0;
  /// The key of the response that is being sent, or 0.
  uint64_t response_number = 0;
};

using SessionPointer = std::shared_ptr<HttpSession>;

/// Returns the response to a request that could not be parsed, or nothing if the client is gone.
std::optional<ApiResponse> describe_read_error(error_code error) {
  if (error == http::error::body_limit) {
    return make_error_response(413, "too_large",
                               fmt::format("the request body exceeds {} bytes", kMaxApiBodyBytes));
  }
  if (error == http::error::header_limit) {
    return make_error_response(431, "too_large",
                               fmt::format("the request header exceeds {} bytes", kMaxHeaderBytes));
  }
  if (error.category() != make_error_code(http::error::bad_method).category() ||
      error == http::error::end_of_stream) {
    return std::nullopt;
  }
  return make_error_response(400, "invalid_argument", "malformed HTTP request: " + error.message());
}

class HttpsApiServer final : public ApiServer {
 public:
  HttpsApiServer(Manager& manager, std::function<void(Task)> post)
      : manager_(manager), post_(std::move(post)) {
    reply_route_->server = this;
  }

  ~HttpsApiServer() override {
    {
      const std::lock_guard lock(reply_route_->mutex);
      reply_route_->server = nullptr;
    }
    context_.stop();
  }

  Result<> start(const ApiServerConfig& config) {
    FLOWDISK_RETURN_IF_ERROR(configure_mutual_tls(*tls_.native_handle(), config.tls));
    if (config.certificate != nullptr) {
      config.certificate->install(*tls_.native_handle());
    }
    revocations_ = config.revocations;
    for (const NodeAddress& manager : config.managers) {
      content_security_policy_ += " " + manager.address;
    }
    const std::string& address = config.listen_address;
    const auto resolved = resolve_address(address, NameLookup::kBlocking);
    FLOWDISK_RETURN_IF_ERROR(resolved);
    tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), resolved->front().get(), resolved->front().size);
    try {
      acceptor_ = tcp::acceptor(context_, endpoint);
    } catch (const boost::system::system_error& error) {
      return make_error(ErrorCode::kIo, "cannot listen on {}: {}", address, error.code().message());
    }
    accept_next();
    thread_ = std::jthread([this] { context_.run(); });
    return {};
  }

 private:
  /// Lets the manager's thread reply to a server that may have been destroyed.
  struct ReplyRoute {
    std::mutex mutex;
    HttpsApiServer* server = nullptr;
  };

  /// Returns a completion handler that calls `next`, or closes the session after an error.
  auto continue_with(const SessionPointer& session,
                     void (HttpsApiServer::*next)(const SessionPointer&)) {
    return [this, session, next](error_code error, size_t = 0) {
      std::invoke(error ? &HttpsApiServer::close_session : next, this, session);
    };
  }

  /// Like `continue_with`, but answers a malformed request first.
  auto continue_after_read(const SessionPointer& session,
                           void (HttpsApiServer::*next)(const SessionPointer&)) {
    return [this, session, next](error_code error, size_t) {
      if (std::optional<ApiResponse> refusal = describe_read_error(error)) {
        send_response(session, std::move(*refusal));
      } else {
        continue_with(session, next)(error);
      }
    };
  }

  void accept_next() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) {
        accept_timer_.expires_after(kAcceptRetryDelay);
        accept_timer_.async_wait([this](error_code) { accept_next(); });
        return;
      }
      if (handshakes_.size() >= kMaxHandshakeCount) {
        close_session(SessionPointer(handshakes_.begin()->second));
      }
      std::ignore = socket.set_option(tcp::no_delay(true), error);
      const auto session = std::make_shared<HttpSession>(++session_count_, std::move(socket), tls_);
      handshakes_[session->id] = session;
      session->set_timeout(kHandshakeTimeout);
      session->stream.async_handshake(asio::ssl::stream_base::server,
                                      continue_with(session, &HttpsApiServer::admit_client));
      accept_next();
    });
  }

  void admit_client(const SessionPointer& session) {
    const X509* certificate = SSL_get0_peer_certificate(session->stream.native_handle());
    FLOWDISK_CHECK(certificate != nullptr);
    // A certificate without a valid identity gets the role that may call nothing.
    session->client = read_identity(*certificate).value_or(Identity{});
    session->client_key = read_key_identity(*certificate).value_or(KeyIdentity{});
    session->certificate_expiry = read_expiry(*certificate);
    handshakes_.erase(session->id);
    if (clients_.size() >= kMaxClientCount) {
      return close_session(session);
    }
    clients_[session->id] = session;
    read_header(session);
  }

  void read_header(const SessionPointer& session) {
    release_response(*session);
    session->response = {};
    // An assignment keeps the capacity of a string.
    session->response.body().shrink_to_fit();
    session->parser.emplace();
    session->parser->header_limit(kMaxHeaderBytes);
    session->parser->body_limit(kMaxApiBodyBytes);
    session->set_timeout(kTransferTimeout);
    http::async_read_header(session->stream, session->buffer, *session->parser,
                            continue_after_read(session, &HttpsApiServer::handle_header));
  }

  void handle_header(const SessionPointer& session) {
    if (session->parser->is_done()) {
      return handle_request(session);
    }
    const size_t body_bytes = session->parser->content_length().value_or(kMaxApiBodyBytes);
    if (buffered_body_bytes_ + body_bytes > kMaxBufferedBodyBytes) {
      return send_response(session,
                           make_error_response(503, "overloaded",
                                               fmt::format("requests with {} bytes are in progress",
                                                           buffered_body_bytes_)));
    }
    session->reserved_bytes = body_bytes;
    buffered_body_bytes_ += body_bytes;
    if (!beast::iequals(session->parser->get()[http::field::expect], "100-continue")) {
      return read_body(session);
    }
    session->response.result(http::status::continue_);
    http::async_write(session->stream, session->response,
                      continue_with(session, &HttpsApiServer::read_body));
  }

  void read_body(const SessionPointer& session) {
    // Beast sizes each read by the buffer's capacity.
    session->buffer.reserve(kMaxHeaderBytes);
    http::async_read(session->stream, session->buffer, *session->parser,
                     continue_after_read(session, &HttpsApiServer::handle_request));
  }

  void handle_request(const SessionPointer& session) {
    http::request<http::string_body>& message = session->parser->get();
    if (const Result<> admitted = revocations_->admit_key(session->client_key); !admitted) {
      message.keep_alive(false);
      return send_response(session,
                           make_error_response(403, "permission_denied", admitted.error().message));
    }
    if (!session->client.name.empty()) {
      revocations_->merge_known_owners({session->client_key.owner});
    }
    Result<ApiRequest> request = parse_request_target(message.target());
    if (!request) {
      return send_response(session,
                           make_error_response(400, "invalid_argument", request.error().message));
    }
    if (message.method() == http::verb::get) {
      if (std::optional<ApiResponse> asset = find_web_asset(request->path)) {
        return send_response(session, std::move(*asset));
      }
    } else if (message.count(http::field::origin) > 0) {
      // A browser presents its certificate for any site's requests. The dashboard only reads.
      return send_response(session,
                           make_error_response(403, "permission_denied",
                                               "a request with an Origin header must use GET"));
    }
    request->method = message.method_string();
    request->body = std::move(message.body());
    request->role = session->client.role;
    request->client_name = session->client.name;
    request->certificate_expiry = session->certificate_expiry;
    post_([&manager = manager_, request = std::move(*request),
           on_done = make_reply_callback(session->id)]() mutable {
      manager.handle_request(std::move(request), std::move(on_done));
    });
  }

  /// The result runs on the manager's thread.
  ApiCallback make_reply_callback(SessionId id) {
    return [route = reply_route_, id](ApiResponse response) {
      const std::lock_guard lock(route->mutex);
      if (HttpsApiServer* server = route->server) {
        asio::post(server->context_, [server, id, response = std::move(response)]() mutable {
          // A session that was closed can still have parsed a request from its buffer.
          if (const auto client = server->clients_.find(id); client != server->clients_.end()) {
            server->send_response(SessionPointer(client->second), std::move(response));
          }
        });
      }
    };
  }

  void send_response(const SessionPointer& session, ApiResponse content) {
    const auto& request = session->parser->get();
    if (session->parser->is_done() && request.method() != http::verb::get) {
      spdlog::info("API: {} {} by {}: {}", std::string_view(request.method_string()),
                   std::string_view(request.target()), session->client.name, content.status);
    }
    buffered_body_bytes_ -= std::exchange(session->reserved_bytes, 0);
    http::response<http::string_body>& response = session->response;
    response.result(content.status);
    response.set(http::field::content_type, content.content_type);
    response.set(http::field::cache_control, "no-store");
    response.set("Content-Security-Policy", content_security_policy_);
    response.set("X-Content-Type-Options", "nosniff");
    response.keep_alive(session->parser->is_done() && request.keep_alive());
    response.body() = std::move(content.body);
    response.prepare_payload();
    if (request.method() == http::verb::head) {
      response.body().clear();
    }
    track_response(session);
    session->set_timeout(kTransferTimeout);
    http::async_write(session->stream, response,
                      continue_with(session, response.keep_alive() ? &HttpsApiServer::read_header
                                                                   : &HttpsApiServer::end_session));
  }

  void track_response(const SessionPointer& session) {
    unsent_response_bytes_ += session->response.body().size();
    while (unsent_response_bytes_ > kMaxUnsentResponseBytes && !responding_sessions_.empty()) {
      const SessionPointer oldest = responding_sessions_.begin()->second;
      spdlog::warn("API: closing a connection of {}: unsent responses exceed {} bytes",
                   oldest->client.name, kMaxUnsentResponseBytes);
      close_session(oldest);
    }
    session->response_number = ++response_count_;
    responding_sessions_[session->response_number] = session;
  }

  void release_response(HttpSession& session) {
    if (responding_sessions_.erase(std::exchange(session.response_number, 0)) > 0) {
      unsent_response_bytes_ -= session.response.body().size();
    }
  }

  void end_session(const SessionPointer& session) {
    session->set_timeout(kLingerTimeout);
    if (session->parser->is_done()) {
      session->stream.async_shutdown(continue_with(session, &HttpsApiServer::close_session));
    } else {
      discard_input(session);
    }
  }

  /// Closing a socket with unread input resets it, and the client would lose the refusal.
  void discard_input(const SessionPointer& session) {
    session->buffer.clear();
    session->stream.next_layer().async_read_some(
        session->buffer.prepare(kMaxHeaderBytes),
        continue_with(session, &HttpsApiServer::discard_input));
  }

  void close_session(const SessionPointer& session) {
    buffered_body_bytes_ -= std::exchange(session->reserved_bytes, 0);
    release_response(*session);
    session->stream.next_layer().close();
    handshakes_.erase(session->id);
    clients_.erase(session->id);
  }

  Manager& manager_;
  const std::function<void(Task)> post_;
  const std::shared_ptr<ReplyRoute> reply_route_ = std::make_shared<ReplyRoute>();
  std::shared_ptr<RevocationList> revocations_;
  std::string content_security_policy_ =
      "default-src 'self'; frame-ancestors 'none'; connect-src 'self'";
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  asio::io_context context_{1};
  tcp::acceptor acceptor_{context_};
  asio::steady_timer accept_timer_{context_};
  SessionId session_count_ = 0;
  std::map<SessionId, SessionPointer> handshakes_;
  std::map<SessionId, SessionPointer> clients_;
  size_t buffered_body_bytes_ = 0;
  uint64_t response_count_ = 0;
  std::map<uint64_t, SessionPointer> responding_sessions_;
  size_t unsent_response_bytes_ = 0;
  /// Last, so that it is joined before the other members are destroyed.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<ApiServer>> start_api_server(const ApiServerConfig& config, Manager& manager,
                                                    std::function<void(Task)> post) {
  auto server = std::make_unique<HttpsApiServer>(manager, std::move(post));
  FLOWDISK_RETURN_IF_ERROR(server->start(config));
  return server;
}

}  // namespace flowdisk
