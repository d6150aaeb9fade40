#include "linux/tls/tls_handshake.h"

#include <openssl/err.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>

#include "linux/network/socket_address.h"
#include "linux/tls/credentials.h"

namespace flowdisk {
namespace {

constexpr char kEncryptedMode = 'E';
constexpr char kPlaintextMode = 'P';

std::string_view describe_mode(char mode) {
  return mode == kEncryptedMode ? "encryption" : "plaintext";
}

}  // namespace

class TlsHandshake::Session {
 public:
  Session(const HandshakeContext& context, HandshakeRequest request)
      : revocations_(context.revocations),
        request_(std::move(request)),
        tls_(SSL_new(&context.tls)) {
    FLOWDISK_CHECK(tls_ != nullptr);
    recorder_.emplace(*tls_);
    // Without read-ahead, OpenSSL leaves the bytes after the mode byte in the socket.
    SSL_set_fd(tls_.get(), get_descriptor());
    if (request_.expected_peer) {
      SSL_set_connect_state(tls_.get());
    } else {
      SSL_set_accept_state(tls_.get());
    }
  }

  int get_descriptor() const { return request_.descriptor.get(); }
  const std::string& get_address() const { return request_.address; }

  bool is_newly_accepted() const {
    return !request_.expected_peer && SSL_get_state(tls_.get()) == TLS_ST_BEFORE;
  }

  /// Returns the poll events to wait for, or 0 when the socket is established.
  Result<uint32_t> advance() {
    errno = 0;
    // In a burst, the peer may have timed out while the connection was queued.
    if (pollfd state{get_descriptor(), POLLRDHUP}; is_newly_accepted() && poll(&state, 1, 0) > 0) {
      return std::unexpected(
          make_socket_error(ECONNRESET, "TLS handshake failed with", request_.address));
    }
    if (!peer_) {
      if (const int result = SSL_do_handshake(tls_.get()); result <= 0) {
        return classify_result(result);
      }
      if (const Result<> verified = verify_peer(); !verified) {
        return std::unexpected(verified.error());
      }
    }
    const char mode = request_.is_encrypted ? kEncryptedMode : kPlaintextMode;
    if (!is_mode_sent_) {
      // After a failed write, the read below finds the peer's alert.
      const int result = SSL_write(tls_.get(), &mode, 1);
      if (result <= 0 && SSL_get_error(tls_.get(), result) == SSL_ERROR_WANT_WRITE) {
        return POLLOUT;
      }
      ERR_clear_error();
      is_mode_sent_ = true;
    }
    char peer_mode = 0;
    if (const int result = SSL_read(tls_.get(), &peer_mode, 1); result <= 0) {
      return classify_result(result);
    }
    if (peer_mode != mode) {
      return make_error(ErrorCode::kPermissionDenied,
                        "{} '{}' at '{}' uses {} on this link and this node uses {}; configure "
                        "data encryption identically on all nodes",
                        get_role_name(peer_->role), peer_->name, request_.address,
                        describe_mode(peer_mode), describe_mode(mode));
    }
    if (SSL_has_pending(tls_.get()) != 0) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the TLS record with the mode byte of '{}' has further bytes",
                        request_.address);
    }
    if (request_.is_encrypted) {
      stream_ = std::make_unique<TlsStream>(recorder_->get_secrets());
    }
    tls_.reset();
    return 0;
  }

  EstablishedSocket take_socket() {
    // The connection then sees the end of the stream, and the kernel refuses further bytes.
    RevocationList::Watch watch = revocations_.watch_key(
        std::move(peer_key_), [descriptor = get_descriptor()] { shutdown(descriptor, SHUT_RDWR); });
    return {std::move(request_.descriptor), std::move(stream_), std::move(*peer_),
            std::move(request_.address), std::move(watch)};
  }

 private:
  Result<> verify_peer() {
    const X509& certificate = *SSL_get0_peer_certificate(tls_.get());
    Result<Identity> peer = read_identity(certificate);
    if (!peer) {
      return std::unexpected(peer.error());
    }
    if (const auto& expected = request_.expected_peer; expected && *peer != *expected) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the peer at '{}' is {} '{}', expected {} '{}'", request_.address,
                        get_role_name(peer->role), peer->name, get_role_name(expected->role),
                        expected->name);
    }
    peer_key_ = read_key_identity(certificate).value();
    FLOWDISK_RETURN_IF_ERROR(revocations_.admit_key(peer_key_));
    peer_ = std::move(*peer);
    return {};
  }

  Result<uint32_t> classify_result(int result) {
    const int error_number = errno;
    const int error = SSL_get_error(tls_.get(), result);
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) {
      return error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    }
    if (error != SSL_ERROR_SSL ||
        ERR_GET_REASON(ERR_peek_error()) == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
      ERR_clear_error();
      return std::unexpected(
          make_socket_error(error == SSL_ERROR_SYSCALL ? error_number : ECONNRESET,
                            "TLS handshake failed with", request_.address));
    }
    std::string reason = take_tls_error();
    if (const long verification = SSL_get_verify_result(tls_.get()); verification != X509_V_OK) {
      reason += fmt::format(" ({})", X509_verify_cert_error_string(verification));
    }
    return make_error(ErrorCode::kPermissionDenied, "TLS handshake failed with '{}': {}",
                      request_.address, reason);
  }

  RevocationList& revocations_;
  HandshakeRequest request_;
  std::optional<TrafficSecretRecorder> recorder_;
  /// Null after the handshake.
  SslPointer tls_;
  std::unique_ptr<TlsStream> stream_;
  std::optional<Identity> peer_;
  KeyIdentity peer_key_;
  bool is_mode_sent_ = false;
};

TlsHandshake::TlsHandshake(const HandshakeContext& context, HandshakeRequest request,
                           Callback<void(Result<EstablishedSocket>)> on_done)
    : loop_(context.loop),
      thread_(context.thread),
      remaining_time_(context.timeout),
      session_(std::make_shared<Session>(context, std::move(request))),
      on_done_(std::move(on_done)),
      watch_(context.loop.get_ring(),
             [this](uint32_t) {
               timeout_timer_.cancel();
               remaining_time_ -= loop_.now() - wait_start_time_;
               start_step();
             }),
      timeout_timer_(context.loop, [this, timeout = context.timeout] {
        finish(make_error(ErrorCode::kUnavailable, "TLS handshake with '{}' timed out after {} s",
                          session_->get_address(), to_seconds(timeout)));
      }) {
  start_step();
}

void TlsHandshake::start_step() {
  // New connections wait for the started and outgoing ones. In arrival order, a burst would make
  // every handshake time out halfway, and its retries would sustain the burst.
  const bool is_urgent = !session_->is_newly_accepted();
  thread_.run(
      lifetime_, [session = session_] { return session->advance(); },
      [this](Result<uint32_t> events) {
        if (!events) {
          finish(std::unexpected(std::move(events.error())));
        } else if (*events != 0) {
          wait_start_time_ = loop_.now();
          timeout_timer_.start_after(remaining_time_);
          watch_.start_once(session_->get_descriptor(), *events);
        } else {
          finish(session_->take_socket());
        }
      },
      is_urgent);
}

void TlsHandshake::finish(Result<EstablishedSocket> result) {
  watch_.cancel();
  timeout_timer_.cancel();
  session_.reset();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace flowdisk
