#include "linux/network/socket_ipc.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cerrno>
#include <filesystem>

#include "linux/files/shared_mapping.h"
#include "linux/loop/ring.h"
#include "linux/network/descriptor_passing.h"
#include "linux/network/peer_process.h"
#include "linux/network/socket_listener.h"
#include "linux/network/socket_retention.h"

namespace flowdisk {
namespace {

/// An event waits for the completion of one write in this many, which bounds the writes that can
/// wait for a full counter.
constexpr uint64_t kObservedWriteInterval = 16;

/// Enough for the sockets of 4,000 disks, in 128 KiB. A lower limit of open files reserves nothing.
constexpr int kReservedDescriptorCount = 16 * 1024;

class LinuxEvent final : public Event {
 public:
  LinuxEvent(Ring& ring, FileDescriptor descriptor)
      : ring_(ring), descriptor_(std::move(descriptor)) {}

  ~LinuxEvent() override {
    watch_.reset();
    if (write_id_) {
      ring_.cancel(*write_id_);
    }
    if (write_count_ > 0) {
      ring_.start_unobserved([this](io_uring_sqe* submission) {
        io_uring_prep_cancel_fd(submission, descriptor_.get(), IORING_ASYNC_CANCEL_ALL);
      });
    }
    // A queued operation must find the descriptor open, or it would use the next file of its
    // number.
    ring_.submit();
  }

  // write(2) would block on a full counter if the peer cleared O_NONBLOCK. Through the ring, the
  // write also shares the system call with which the loop waits.
  void send_signal() override {
    static constexpr uint64_t kIncrement = 1;
    is_signal_due_ = write_id_.has_value();
    if (is_signal_due_) {
      return;
    }
    const auto prepare = [this](io_uring_sqe* submission) {
      io_uring_prep_write(submission, descriptor_.get(), &kIncrement, sizeof(kIncrement), 0);
    };
    if (++write_count_ % kObservedWriteInterval != 0) {
      ring_.start_unobserved(prepare);
      return;
    }
    write_id_ = ring_.start(prepare, [this](int /*result*/, bool /*has_more*/) {
      write_id_.reset();
      if (is_signal_due_) {
        send_signal();
      }
    });
  }

  void watch_signals(Task on_signal) override {
    // The watch is edge-triggered, so the counter is never read.
    watch_.emplace(ring_, [on_signal = std::move(on_signal)](uint32_t) mutable { on_signal(); });
    watch_->start_repeating(descriptor_.get(), POLLIN);
  }

 private:
  Ring& ring_;
  const FileDescriptor descriptor_;
  std::optional<ReadinessWatch> watch_;
  std::optional<Ring::OperationId> write_id_;
  uint64_t write_count_ = 0;
  bool is_signal_due_ = false;
};

struct IpcContext {
  bool admit_client(const std::string& path, int socket) const {
    return !config.admit_unix_client || config.admit_unix_client(path, socket);
  }

  LinuxLoop& loop;
  TransferExecutor& executor;
  const NetworkConfig& config;
  SharedMapper mapper{loop};
};

class LinuxDescriptor final : public Descriptor {
 public:
  LinuxDescriptor(IpcContext& context, FileDescriptor descriptor, FaultFlag has_fault)
      : context_(context), descriptor_(std::move(descriptor)), has_fault_(std::move(has_fault)) {}

  int get_number() const { return descriptor_.get(); }
  FileDescriptor take_file() { return std::move(descriptor_); }

  Result<std::unique_ptr<SharedMemory>> map_memory(uint64_t offset, uint64_t size) override {
    return context_.mapper.map_memory(descriptor_.get(), offset, size, has_fault_);
  }

  Result<std::unique_ptr<Event>> open_event() override {
    // Another kind of file could be ready forever, and keep the loop busy.
    std::error_code error;
    if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor_.get()), error) !=
        "anon_inode:[eventfd]") {
      return make_error(ErrorCode::kInvalidArgument, "the file descriptor is not an eventfd");
    }
    return std::make_unique<LinuxEvent>(context_.loop.get_ring(), std::move(descriptor_));
  }

  Result<> send(ByteSpan bytes) override {
    return send_with_descriptor(descriptor_.get(), bytes, -1);
  }

 private:
  IpcContext& context_;
  FileDescriptor descriptor_;
  const FaultFlag has_fault_;
};

/// Runs a handler's turn where the executor would run a socket transfer.
struct Turn final : Transfer {
  explicit Turn(void (IpcHandler::*function)()) : function(function) {}

  bool prepare() override {
    is_scheduled = false;
    if (handler != nullptr) {
      (handler->*function)();
    }
    return false;
  }
  bool choose_offload(bool /*is_loop_overloaded*/) override { return false; }
  void run(TransferBuffers& /*buffers*/, bool /*is_offloaded*/) override {}
  void finish() override {}

  void (IpcHandler::* const function)();
  /// Null after the close.
  IpcHandler* handler = nullptr;
  bool is_scheduled = false;
};

class LinuxIpcConnection final : public IpcConnection {
 public:
  LinuxIpcConnection(IpcContext& context, std::string path, FileDescriptor socket, IpcState state)
      : context_(context), path_(std::move(path)), socket_(std::move(socket)), state_(state) {
    watch_.start_repeating(socket_.get(), POLLIN | POLLRDHUP);
  }

  ~LinuxIpcConnection() override { receive_turn_->handler = send_turn_->handler = nullptr; }

  void set_handler(IpcHandler& handler) override {
    receive_turn_->handler = send_turn_->handler = &handler;
  }

  void set_traffic_class(TrafficClass traffic_class) override {
    is_surplus_ = traffic_class == TrafficClass::kSurplus;
  }

  std::string identify_peer() const override { return identify_peer_instance(socket_.get()); }

  void set_state(IpcState state) override { registration_.set_state(state_ = state); }

  void record_message(ByteSpan bytes, const DescriptorList& descriptors) override {
    std::vector<int> numbers;
    for (const std::unique_ptr<Descriptor>& descriptor : descriptors) {
      numbers.push_back(static_cast<const LinuxDescriptor&>(*descriptor).get_number());
    }
    registration_.record_message(bytes, numbers);
  }

  Result<std::unique_ptr<IpcConnection>> accept_connection(Descriptor& descriptor) override {
    if (find_peer_user(socket_.get()) != geteuid()) {
      return make_error(ErrorCode::kPermissionDenied, "the peer does not have user id {}",
                        geteuid());
    }
    FileDescriptor socket = static_cast<LinuxDescriptor&>(descriptor).take_file();
    if (!find_peer_user(socket.get()) || !context_.admit_client(path_, socket.get())) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the file descriptor is no socket of a client that may use '{}'", path_);
    }
    return std::make_unique<LinuxIpcConnection>(context_, path_, std::move(socket),
                                                IpcState::kUnknown);
  }

  void schedule_receive_turn() override {
    if (!std::exchange(receive_turn_->is_scheduled, true)) {
      context_.executor.schedule_receive(receive_turn_, is_surplus_);
    }
  }

  void schedule_send_turn() override {
    if (!std::exchange(send_turn_->is_scheduled, true)) {
      context_.executor.schedule_send(send_turn_, is_surplus_);
    }
  }

  Result<size_t> receive(std::span<std::byte> bytes, DescriptorList& descriptors) override {
    if (!is_readable_) {
      return 0;
    }
    // The process may end between the system call and any later store.
    registration_.set_state(IpcState::kUnknown);
    ReceivedMessage received = receive_with_descriptors(socket_.get(), bytes);
    if (received.size <= 0) {
      registration_.set_state(state_);
      // The watch reports the end of the stream and errors.
      is_readable_ = false;
      return 0;
    }
    state_ = IpcState::kUnknown;
    for (FileDescriptor& descriptor : received.descriptors) {
      descriptors.push_back(wrap_descriptor(std::move(descriptor)));
    }
    if (received.has_lost_descriptors) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a message has more than {} file descriptors, or the agent has none left",
                        kMaxReceivedDescriptorCount);
    }
    return received.size;
  }

  Result<> send(ByteSpan bytes, const Descriptor* descriptor) override {
    return send_with_descriptor(
        socket_.get(), bytes,
        descriptor != nullptr ? static_cast<const LinuxDescriptor*>(descriptor)->get_number() : -1);
  }

  Result<std::unique_ptr<Descriptor>> create_memory(uint64_t size) override {
    FileDescriptor file(memfd_create("flowdisk", MFD_CLOEXEC));
    if (!file.is_open() || ftruncate(file.get(), static_cast<off_t>(size)) != 0) {
      return make_system_error(errno, "cannot create", "memfd");
    }
    return wrap_descriptor(std::move(file));
  }

  bool has_memory_fault() const override { return *has_fault_; }

 private:
  std::unique_ptr<Descriptor> wrap_descriptor(FileDescriptor descriptor) {
    return std::make_unique<LinuxDescriptor>(context_, std::move(descriptor), has_fault_);
  }

  void handle_events(uint32_t events) {
    if ((events & (POLLRDHUP | POLLHUP | POLLERR)) != 0) {
      watch_.cancel();
      receive_turn_->handler->handle_hangup();
      return;
    }
    is_readable_ = true;
    schedule_receive_turn();
  }

  IpcContext& context_;
  /// Of the listener.
  const std::string path_;
  const FileDescriptor socket_;
  IpcState state_;
  SocketHolder::Registration registration_{context_.config.socket_holder, socket_.get(), state_};
  const FaultFlag has_fault_ = std::make_shared<std::atomic<bool>>();
  const std::shared_ptr<Turn> receive_turn_ =
      std::make_shared<Turn>(&IpcHandler::handle_receive_turn);
  const std::shared_ptr<Turn> send_turn_ = std::make_shared<Turn>(&IpcHandler::handle_send_turn);
  ReadinessWatch watch_{context_.loop.get_ring(),
                        [this](uint32_t events) { handle_events(events); }};
  bool is_surplus_ = false;
  bool is_readable_ = false;
};

/// Each time that the kernel doubles the table of a process with threads, the caller waits for an
/// RCU grace period of tens of milliseconds. Before the first socket, no request waits with it.
void reserve_descriptor_table() {
  const FileDescriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kReservedDescriptorCount - 1));
}

class SocketIpc final : public Ipc {
 public:
  SocketIpc(LinuxLoop& loop, TransferExecutor& executor, const NetworkConfig& config)
      : context_{loop, executor, config},
        retention_(config.socket_holder != nullptr ? create_socket_retention(loop, executor, config)
                                                   : nullptr) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& path,
                                           AcceptCallback on_accept) override {
    if (!std::exchange(has_listened_, true)) {
      reserve_descriptor_table();
    }
    return create_unix_listener(
        context_.loop, path, context_.config.unix_socket_mode,
        [this, path, on_accept = std::move(on_accept)](FileDescriptor socket) mutable {
          if (context_.admit_client(path, socket.get())) {
            on_accept(std::make_unique<LinuxIpcConnection>(context_, path, std::move(socket),
                                                           IpcState::kNew));
          }
        },
        context_.config.socket_holder);
  }

  StreamRetention* get_stream_retention() override { return retention_.get(); }

 private:
  IpcContext context_;
  const std::unique_ptr<StreamRetention> retention_;
  bool has_listened_ = false;
};

}  // namespace

std::unique_ptr<Ipc> create_socket_ipc(LinuxLoop& loop, TransferExecutor& executor,
                                       const NetworkConfig& config) {
  return std::make_unique<SocketIpc>(loop, executor, config);
}

}  // namespace flowdisk
