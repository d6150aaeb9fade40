// Authenticates a TCP socket. After the TLS handshake, each end sends one encrypted byte: 'E' if it
// encrypts the rest of the stream, or 'P' if it continues in plaintext. The bytes must be equal.
// The accepting end's byte also tells the connecting end that its certificate was accepted.
#pragma once

#include <memory>
#include <optional>

#include "linux/loop/background_thread.h"
#include "linux/loop/ring.h"
#include "linux/network/socket_transport.h"

namespace flowdisk {

struct HandshakeContext {
  LinuxLoop& loop;
  SSL_CTX& tls;
  /// Runs the public-key operations, so that a burst of connections does not delay I/O.
  BackgroundThread& thread;
  /// Bounds the sum of the waits for the peer. The wait for `thread` does not count.
  Duration timeout;
  RevocationList& revocations;
};

struct HandshakeRequest {
  FileDescriptor descriptor;
  std::string address;
  /// Set on the connecting end only.
  std::optional<Identity> expected_peer;
  bool is_encrypted = true;
};

class TlsHandshake {
 public:
  /// `on_done` may destroy the handshake.
  TlsHandshake(const HandshakeContext& context, HandshakeRequest request,
               Callback<void(Result<EstablishedSocket>)> on_done);

  /// Returns false while a step is queued or runs.
  bool is_waiting_for_peer() const { return watch_.is_pending(); }

 private:
  class Session;

  void start_step();
  void finish(Result<EstablishedSocket> result);

  EventLoop& loop_;
  BackgroundThread& thread_;
  Duration remaining_time_;
  Time wait_start_time_;
  /// Shared with the background thread during a step.
  std::shared_ptr<Session> session_;
  Callback<void(Result<EstablishedSocket>)> on_done_;
  ReadinessWatch watch_;
  Timer timeout_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
