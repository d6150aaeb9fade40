#include "sim/runtime/ipc.h"

#include <cstdlib>

#include "base/byte_prefix.h"

namespace flowdisk::sim {
namespace {

void start_watcher(Timer* watcher) {
  if (watcher != nullptr) {
    watcher->start_soon();
  }
}

class SimMapping final : public SharedMemory {
 public:
  SimMapping(std::shared_ptr<IpcChannel> channel, std::shared_ptr<MemoryFile> file, ByteRange range)
      : channel_(std::move(channel)), file_(std::move(file)), range_(range) {
    ++channel_->mapping_count;
  }
  ~SimMapping() override { --channel_->mapping_count; }

  std::span<std::byte> get_bytes() const override {
    return file_->get_bytes().subspan(range_.offset, range_.length);
  }

 private:
  const std::shared_ptr<IpcChannel> channel_;
  const std::shared_ptr<MemoryFile> file_;
  const ByteRange range_;
};

class SimEvent final : public Event {
 public:
  SimEvent(EventLoop& loop, std::shared_ptr<EventFile> file)
      : loop_(loop), file_(std::move(file)) {}

  ~SimEvent() override {
    if (watcher_ && file_->watcher == &*watcher_) {
      file_->watcher = nullptr;
    }
  }

  void send_signal() override { file_->send_signal(); }

  void watch_signals(Task on_signal) override {
    file_->watcher = &watcher_.emplace(loop_, std::move(on_signal));
  }

 private:
  EventLoop& loop_;
  const std::shared_ptr<EventFile> file_;
  std::optional<Timer> watcher_;
};

class SimDescriptor final : public Descriptor {
 public:
  SimDescriptor(EventLoop& loop, std::shared_ptr<IpcChannel> channel, IpcFile file)
      : loop_(loop), channel_(std::move(channel)), file_(std::move(file)) {}

  const IpcFile& get_file() const { return file_; }

  Result<std::unique_ptr<SharedMemory>> map_memory(uint64_t offset, uint64_t size) override {
    const auto* file = std::get_if<std::shared_ptr<MemoryFile>>(&file_);
    const size_t file_size = file != nullptr ? (*file)->get_bytes().size() : 0;
    if (size == 0 || offset > file_size || size > file_size - offset) {
      return make_error(ErrorCode::kInvalidArgument,
                        "offset {} and size {} are not a range of a memory file", offset, size);
    }
    return std::make_unique<SimMapping>(channel_, *file, ByteRange{offset, size});
  }

  Result<std::unique_ptr<Event>> open_event() override {
    if (const auto* file = std::get_if<std::shared_ptr<EventFile>>(&file_)) {
      return std::make_unique<SimEvent>(loop_, *file);
    }
    return make_error(ErrorCode::kInvalidArgument, "the file descriptor is not an eventfd");
  }

  Result<> send(ByteSpan bytes) override {
    if (const auto* file = std::get_if<std::shared_ptr<SocketFile>>(&file_)) {
      (*file)->received.insert((*file)->received.end(), bytes.begin(), bytes.end());
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument, "the file descriptor is not a socket");
  }

 private:
  EventLoop& loop_;
  const std::shared_ptr<IpcChannel> channel_;
  const IpcFile file_;
};

class SimIpcConnection final : public IpcConnection {
 public:
  SimIpcConnection(EventLoop& loop, std::shared_ptr<IpcChannel> channel)
      : loop_(loop), channel_(std::move(channel)) {
    channel_->peer_watcher = &receive_timer_;
    receive_timer_.start_soon();
  }

  ~SimIpcConnection() override {
    channel_->peer_watcher = nullptr;
    channel_->is_closed = true;
    start_watcher(channel_->watcher);
  }

  void set_handler(IpcHandler& handler) override { handler_ = &handler; }
  void set_traffic_class(TrafficClass value) override { channel_->traffic_class = value; }
  void schedule_receive_turn() override { receive_timer_.start_soon(); }
  void schedule_send_turn() override { send_timer_.start_soon(); }
  bool has_memory_fault() const override { return channel_->has_memory_fault; }
  std::string identify_peer() const override { return channel_->process; }

  Result<size_t> receive(std::span<std::byte> bytes, DescriptorList& descriptors) override {
    if (channel_->sent.empty()) {
      return 0;
    }
    IpcPacket& packet = channel_->sent.front();
    for (IpcFile& file : std::exchange(packet.files, {})) {
      descriptors.push_back(std::make_unique<SimDescriptor>(loop_, channel_, std::move(file)));
    }
    ByteSpan source = packet.bytes;
    const size_t size = copy_prefix(source, bytes);
    packet.bytes.erase(packet.bytes.begin(), packet.bytes.begin() + size);
    if (packet.bytes.empty()) {
      channel_->sent.pop_front();
    }
    return size;
  }

  Result<> send(ByteSpan bytes, const Descriptor* descriptor) override {
    IpcPacket& packet = channel_->received.emplace_back(std::vector(bytes.begin(), bytes.end()));
    if (descriptor != nullptr) {
      packet.files.push_back(static_cast<const SimDescriptor*>(descriptor)->get_file());
    }
    start_watcher(channel_->watcher);
    return {};
  }

  Result<std::unique_ptr<Descriptor>> create_memory(uint64_t size) override {
    return std::make_unique<SimDescriptor>(loop_, channel_, std::make_shared<MemoryFile>(size));
  }

 private:
  void run_turn(void (IpcHandler::*function)()) {
    ++channel_->turn_count;
    (handler_->*(channel_->is_closed ? &IpcHandler::handle_hangup : function))();
  }

  EventLoop& loop_;
  const std::shared_ptr<IpcChannel> channel_;
  IpcHandler* handler_ = nullptr;
  Timer receive_timer_{loop_, [this] { run_turn(&IpcHandler::handle_receive_turn); }};
  Timer send_timer_{loop_, [this] { run_turn(&IpcHandler::handle_send_turn); }};
};

}  // namespace

MemoryFile::MemoryFile(size_t size)
    : data_(static_cast<std::byte*>(std::calloc(size, 1)), std::free), size_(size) {}

void EventFile::send_signal() {
  ++signal_count;
  start_watcher(watcher);
}

void IpcChannel::send_packet(IpcPacket packet) {
  if (!packet.bytes.empty()) {
    sent.push_back(std::move(packet));
    start_watcher(peer_watcher);
  }
}

void IpcChannel::close() {
  is_closed = true;
  watcher = nullptr;
  start_watcher(peer_watcher);
}

class IpcNamespace::SimListener final : public Listener {
 public:
  SimListener(IpcNamespace& paths, EventLoop& loop, std::string path, Ipc::AcceptCallback on_accept)
      : paths_(paths), loop_(loop), path_(std::move(path)), on_accept_(std::move(on_accept)) {
    paths_.listeners_[path_] = this;
  }

  ~SimListener() override {
    paths_.listeners_.erase(path_);
    for (const auto& channel : backlog_) {
      channel->is_closed = true;
      start_watcher(channel->watcher);
    }
  }

  void add_channel(std::shared_ptr<IpcChannel> channel) {
    backlog_.push_back(std::move(channel));
    accept_timer_.start_soon();
  }

 private:
  void accept_channel() {
    auto connection = std::make_unique<SimIpcConnection>(loop_, std::move(backlog_.front()));
    backlog_.pop_front();
    if (!backlog_.empty()) {
      accept_timer_.start_soon();
    }
    on_accept_(std::move(connection));
  }

  IpcNamespace& paths_;
  EventLoop& loop_;
  const std::string path_;
  Ipc::AcceptCallback on_accept_;
  std::deque<std::shared_ptr<IpcChannel>> backlog_;
  Timer accept_timer_{loop_, [this] { accept_channel(); }};
};

std::shared_ptr<IpcChannel> IpcNamespace::connect(const std::string& path) {
  auto channel = std::make_shared<IpcChannel>();
  if (const auto listener = listeners_.find(path); listener != listeners_.end()) {
    listener->second->add_channel(channel);
  } else {
    channel->is_closed = true;
  }
  return channel;
}

Result<std::unique_ptr<Listener>> SimIpc::listen(const std::string& path,
                                                 AcceptCallback on_accept) {
  if (paths_.listeners_.contains(path)) {
    return make_error(ErrorCode::kConflict, "cannot listen on '{}': Address already in use", path);
  }
  return std::make_unique<IpcNamespace::SimListener>(paths_, loop_, path, std::move(on_accept));
}

}  // namespace flowdisk::sim
