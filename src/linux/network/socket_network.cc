#include "linux/network/socket_network.h"

#include <sched.h>

#include "linux/network/network_context.h"
#include "linux/network/outgoing_connection.h"
#include "linux/network/socket_ipc.h"
#include "linux/network/socket_listener.h"

namespace flowdisk {
namespace {

/// The loop's thread cannot keep more I/O threads busy.
constexpr int kMaxDefaultIoThreadCount = 7;

class SocketNetwork final : public Network {
 public:
  SocketNetwork(LinuxLoop& loop, NetworkConfig config, SslContextPointer tls)
      : config_(std::move(config)),
        tls_(std::move(tls)),
        executor_(loop, config_.io_thread_count, config_.offload_threshold),
        handshake_thread_(loop, "tls-handshake", 1 + config_.io_thread_count / 2),
        context_{loop,
                 {loop, *tls_, handshake_thread_, config_.handshake_timeout, *config_.revocations},
                 [this](EstablishedSocket socket) {
                   return create_socket_connection(context_.loop, executor_, std::move(socket),
                                                   config_.priority_dscp);
                 }} {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, LinkKind kind,
                                           AcceptCallback on_accept) override {
    return create_tcp_listener(context_, address, is_encrypted(kind), std::move(on_accept));
  }

  Result<std::unique_ptr<Listener>> listen_unix(const std::string& path,
                                                AcceptCallback on_accept) override {
    return create_unix_listener(
        context_.loop, path, config_.unix_socket_mode,
        [this, path, on_accept = std::move(on_accept)](FileDescriptor socket) mutable {
          if (config_.admit_unix_client && !config_.admit_unix_client(path, socket.get())) {
            return;
          }
          on_accept(context_.create_connection(prepare_unix_socket(std::move(socket), path)));
        });
  }

  Ipc* get_ipc() override { return ipc_.get(); }
  int64_t get_certificate_expiry() const override {
    return config_.certificate != nullptr ? config_.certificate->get_expiry() : 0;
  }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      const ConnectOptions& options) override {
    return create_outgoing_connection(context_, address, options.peer, is_encrypted(options.kind));
  }

 private:
  bool is_encrypted(LinkKind kind) const {
    return kind == LinkKind::kControl || config_.is_data_encrypted;
  }

  const NetworkConfig config_;
  SslContextPointer tls_;
  TransferExecutor executor_;
  BackgroundThread handshake_thread_;
  NetworkContext context_;
  const std::unique_ptr<Ipc> ipc_ = create_socket_ipc(context_.loop, executor_, config_);
};

}  // namespace

uint32_t get_default_io_thread_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp(CPU_COUNT(&cores) - 1, 0, kMaxDefaultIoThreadCount);
}

Result<std::unique_ptr<Network>> create_socket_network(LinuxLoop& loop,
                                                       const NetworkConfig& config) {
  SslContextPointer tls(SSL_CTX_new(TLS_method()));
  FLOWDISK_CHECK(tls != nullptr);
  if (const Result<> configured = configure_mutual_tls(*tls, config.tls); !configured) {
    return std::unexpected(configured.error());
  }
  if (config.certificate != nullptr) {
    config.certificate->install(*tls);
  }
  configure_traffic_secrets(*tls);
  // The first matches the strength of the keys and the cipher. A system default that prefers P-384
  // makes a handshake three times as expensive (journal/connection-cost.md).
  SSL_CTX_set1_groups_list(tls.get(), "X25519:P-256:P-384:P-521");
  // A handshake that waits then holds no record buffers, which take 34 KiB.
  SSL_CTX_set_mode(tls.get(), SSL_MODE_RELEASE_BUFFERS);
  return std::make_unique<SocketNetwork>(loop, config, std::move(tls));
}

}  // namespace flowdisk
