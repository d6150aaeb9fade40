#include "linux/network/socket_retention.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <list>

#include "linux/loop/ring.h"
#include "linux/network/descriptor_passing.h"
#include "linux/network/orphaned_stream.h"
#include "linux/network/retained_file.h"
#include "linux/network/socket_connection.h"
#include "linux/network/socket_listener.h"

namespace flowdisk {
namespace {

constexpr Duration kWarningInterval = 1s;

struct RetentionContext {
  LinuxLoop& loop;
  TransferExecutor& executor;
  const NetworkConfig& config;
  const RetainedFile::Counter cached_byte_count = std::make_shared<std::atomic<uint64_t>>();
  Time next_warning_time;
};

class RetainedSocket final : public TransferRecorder {
 public:
  RetainedSocket(SocketHolder& holder, int socket, int memory, std::shared_ptr<RetainedFile> file)
      : holder_(holder),
        socket_(socket),
        file_(std::move(file)),
        registration_(&holder, socket, IpcState::kRetained, memory) {}

  ~RetainedSocket() override {
    // The peer must see the close even while a holder has a copy.
    if (is_owned_ && !holder_.is_exiting()) {
      shutdown(socket_, SHUT_RDWR);
    }
  }

  /// This process's holder has its copy already, so exactly one holder has a valid one at any time.
  bool acquire_ownership(uint64_t previous_owner) {
    return is_owned_ = file_->replace_owner(previous_owner, holder_.get_id());
  }

  ssize_t receive_bytes() override { return file_->receive_bytes(socket_); }
  ByteSpan get_received_bytes() const override { return file_->get_latest_input().bytes; }

  ssize_t send_vectors(std::span<iovec> vectors) override {
    return file_->send_vectors(socket_, vectors);
  }

 private:
  SocketHolder& holder_;
  const int socket_;
  const std::shared_ptr<RetainedFile> file_;
  const SocketHolder::Registration registration_;
  bool is_owned_ = false;
};

class RetainingListener final : public Listener {
 public:
  RetainingListener(RetentionContext& context, std::string path, uint64_t memory_bytes,
                    StreamRetention::AcceptCallback on_accept)
      : context_(context),
        path_(std::move(path)),
        memory_bytes_(memory_bytes),
        on_accept_(std::make_shared<StreamRetention::AcceptCallback>(std::move(on_accept))) {}

  Result<> start_listening() {
    auto listener = create_unix_listener(context_.loop, path_, context_.config.unix_socket_mode,
                                         std::bind_front(&RetainingListener::handle_socket, this));
    FLOWDISK_RETURN_IF_ERROR(listener);
    listener_ = std::move(*listener);
    return {};
  }

  bool is_reachable() const override { return listener_->is_reachable(); }

 private:
  /// A connection on which a holder is about to pass a socket.
  struct Channel {
    FileDescriptor socket;
    std::optional<ReadinessWatch> watch;
  };

  void handle_socket(FileDescriptor socket) {
    if (is_transfer_channel(socket.get())) {
      const auto channel = channels_.emplace(channels_.end(), std::move(socket));
      channel->watch.emplace(context_.loop.get_ring(),
                             [this, channel](uint32_t /*events*/) { receive_transfer(channel); });
      channel->watch->start_once(channel->socket.get(), POLLIN);
    } else if (admit_client(socket)) {
      add_new_connection(std::move(socket));
    }
  }

  void add_new_connection(FileDescriptor socket) {
    const Result<FileDescriptor> memory = RetainedFile::create_file(memory_bytes_);
    const Result<> result = memory ? retain_connection(socket, *memory, /*previous_owner=*/0)
                                   : std::unexpected(memory.error());
    if (!result) {
      log_warning("a restart of the agent will close", result.error());
      accept_connection(std::move(socket), nullptr, nullptr);
    }
  }

  void receive_transfer(std::list<Channel>::iterator entry) {
    const FileDescriptor channel = std::move(entry->socket);
    channels_.erase(entry);
    TransferMessage transfer;
    ReceivedMessage message =
        receive_with_descriptors(channel.get(), std::as_writable_bytes(std::span(&transfer, 1)));
    // The holder tries again after the close of the channel.
    if (message.size != sizeof(transfer) || message.descriptors.size() != 2) {
      return;
    }
    // The writes of a client that has ended must not take effect after a later read.
    FileDescriptor& socket = message.descriptors[0];
    if (has_hung_up(socket.get()) || !admit_client(socket)) {
      shutdown(socket.get(), SHUT_RDWR);
    } else if (const Result<> result =
                   retain_connection(socket, message.descriptors[1], transfer.owner);
               !result) {
      log_warning("closing", result.error());
      shutdown(socket.get(), SHUT_RDWR);
    }
  }

  bool admit_client(const FileDescriptor& socket) const {
    const auto& admit = context_.config.admit_unix_client;
    return !admit || admit(path_, socket.get());
  }

  /// Takes `socket` unless it fails.
  Result<> retain_connection(FileDescriptor& socket, const FileDescriptor& memory,
                             uint64_t previous_owner) {
    auto file = RetainedFile::map_file(memory.get(), context_.cached_byte_count);
    FLOWDISK_RETURN_IF_ERROR(file);
    auto recorder = std::make_unique<RetainedSocket>(*context_.config.socket_holder, socket.get(),
                                                     memory.get(), *file);
    if (recorder->acquire_ownership(previous_owner)) {
      accept_connection(std::move(socket), std::move(recorder), std::move(*file));
    }
    return {};
  }

  void accept_connection(FileDescriptor socket, std::unique_ptr<TransferRecorder> recorder,
                         std::shared_ptr<RetainedMemory> memory) {
    EstablishedSocket established = prepare_unix_socket(std::move(socket), path_);
    established.recorder = std::move(recorder);
    const auto on_accept = on_accept_;
    (*on_accept)(create_socket_connection(context_.loop, context_.executor, std::move(established),
                                          context_.config.priority_dscp),
                 std::move(memory));
  }

  void log_warning(std::string_view action, const Error& error) {
    if (context_.loop.now() >= context_.next_warning_time) {
      context_.next_warning_time = context_.loop.now() + kWarningInterval;
      spdlog::warn("{} a connection to '{}': {}", action, path_, error.message);
    }
  }

  RetentionContext& context_;
  const std::string path_;
  const uint64_t memory_bytes_;
  /// Shared with a running call, which may destroy the listener.
  const std::shared_ptr<StreamRetention::AcceptCallback> on_accept_;
  std::list<Channel> channels_;
  std::unique_ptr<Listener> listener_;
};

class SocketRetention final : public StreamRetention {
 public:
  explicit SocketRetention(RetentionContext context) : context_(std::move(context)) {}

  Result<std::unique_ptr<Listener>> listen_retained(const std::string& path, uint64_t memory_bytes,
                                                    AcceptCallback on_accept) override {
    auto listener =
        std::make_unique<RetainingListener>(context_, path, memory_bytes, std::move(on_accept));
    FLOWDISK_RETURN_IF_ERROR(listener->start_listening());
    return listener;
  }

 private:
  RetentionContext context_;
};

}  // namespace

std::unique_ptr<StreamRetention> create_socket_retention(LinuxLoop& loop,
                                                         TransferExecutor& executor,
                                                         const NetworkConfig& config) {
  return std::make_unique<SocketRetention>(RetentionContext{loop, executor, config});
}

}  // namespace flowdisk
