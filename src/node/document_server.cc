#include "node/document_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <cstring>
#include <thread>

#include "config/failure.h"
#include "linux/network/socket_address.h"

namespace flowdisk {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kExchangeTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;

/// One request and its response. The connection closes with the last reference.
struct Exchange {
  Exchange(tcp::socket socket, asio::ssl::context& tls) : stream(std::move(socket), tls) {}

  beast::ssl_stream<beast::tcp_stream> stream;
  beast::flat_buffer buffer;
  http::request<http::string_body> request;
  http::response<http::string_body> response;
};

}  // namespace

class DocumentServer::Implementation {
 public:
  Implementation(const std::string& listen_address, const TlsFiles& tls, std::string target,
                 std::string document)
      : target_(std::move(target)), document_(std::move(document)) {
    get_or_throw(configure_mutual_tls(*tls_.native_handle(), tls));
    const SocketAddress address =
        get_or_throw(resolve_address(listen_address, NameLookup::kBlocking)).front();
    tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), address.get(), address.size);
    try {
      acceptor_ = tcp::acceptor(context_, endpoint);
    } catch (const boost::system::system_error& error) {
      throw Failure("cannot listen on {}: {}", listen_address, error.code().message());
    }
    accept_connection();
    thread_ = std::jthread([this] { context_.run(); });
  }

  ~Implementation() { context_.stop(); }

  void set_document(std::string document) {
    asio::post(context_, [this, document = std::move(document)] { document_ = document; });
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) {
        start_handshake(std::make_shared<Exchange>(std::move(socket), tls_));
      }
      accept_timer_.expires_after(error ? kAcceptRetryDelay : Duration::zero());
      accept_timer_.async_wait([this](error_code) { accept_connection(); });
    });
  }

  void start_handshake(const std::shared_ptr<Exchange>& exchange) {
    beast::get_lowest_layer(exchange->stream).expires_after(kExchangeTimeout);
    exchange->stream.async_handshake(asio::ssl::stream_base::server,
                                     [this, exchange](error_code error) {
                                       if (!error) {
                                         read_request(exchange);
                                       }
                                     });
  }

  void read_request(const std::shared_ptr<Exchange>& exchange) {
    http::async_read(exchange->stream, exchange->buffer, exchange->request,
                     [this, exchange](error_code error, size_t) {
                       if (!error) {
                         send_response(exchange);
                       }
                     });
  }

  void send_response(const std::shared_ptr<Exchange>& exchange) const {
    const bool is_found = exchange->request.target() == target_;
    exchange->response.result(is_found ? http::status::ok : http::status::service_unavailable);
    exchange->response.body() = is_found ? document_ : "the service has not started yet";
    exchange->response.keep_alive(false);
    exchange->response.prepare_payload();
    http::async_write(exchange->stream, exchange->response, [exchange](error_code, size_t) {});
  }

  const std::string target_;
  std::string document_;
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  asio::steady_timer accept_timer_{context_};
  std::jthread thread_;
};

DocumentServer::DocumentServer(const std::string& listen_address, const TlsFiles& tls,
                               std::string target, std::string document)
    : implementation_(std::make_unique<Implementation>(listen_address, tls, std::move(target),
                                                       std::move(document))) {}

DocumentServer::~DocumentServer() = default;

void DocumentServer::set_document(std::string document) {
  implementation_->set_document(std::move(document));
}

}  // namespace flowdisk
