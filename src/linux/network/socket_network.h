// The production network: TCP with mutually authenticated TLS 1.3, and Unix sockets.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "linux/loop/linux_loop.h"
#include "linux/tls/credentials.h"
#include "linux/tls/renewable_certificate.h"
#include "runtime/network.h"

namespace flowdisk {

class SocketHolder;

/// Returns the number of cores that this thread may use besides its own, up to 7.
uint32_t get_default_io_thread_count();

/// The receives or the sends of one loop iteration go to the I/O threads when all values are
/// reached. See journal/io-threads.md.
struct OffloadThreshold {
  Duration batch_duration = 100us;
  double utilization = 0.8;
  /// Applies to each receive or send by itself.
  Duration transfer_duration = 0us;
};

struct NetworkConfig {
  TlsFiles tls;
  /// Optional: follows the renewals of the certificate in `tls`. It outlives the network.
  RenewableCertificate* certificate = nullptr;
  /// A peer with a revoked key cannot connect, and loses its open connections.
  std::shared_ptr<RevocationList> revocations = std::make_shared<RevocationList>();
  /// False makes data links continue unencrypted after the TLS handshake, which still
  /// authenticates both ends. A connection whose ends differ in this setting fails.
  bool is_data_encrypted = true;
  /// 0 to 63: marks the packets of `TrafficClass::kPriority`. 0 is the default class of IP.
  uint8_t priority_dscp = 0;
  /// The permissions of Unix socket files.
  mode_t unix_socket_mode = 0600;
  /// Optional: returns false to close a socket that was accepted at a Unix socket's path.
  std::function<bool(const std::string& path, int socket)> admit_unix_client;
  /// Optional: inherits the sockets of `Network::get_ipc`. It outlives the network.
  SocketHolder* socket_holder = nullptr;
  Duration handshake_timeout = kHandshakeTimeout;
  /// Threads for socket system calls and encryption. With 0, the loop's thread does that work.
  uint32_t io_thread_count = get_default_io_thread_count();
  OffloadThreshold offload_threshold;
};

/// Addresses are "host:port" or "[ipv6]:port". The network outlives its connections and listeners.
Result<std::unique_ptr<Network>> create_socket_network(LinuxLoop& loop,
                                                       const NetworkConfig& config);

}  // namespace flowdisk
