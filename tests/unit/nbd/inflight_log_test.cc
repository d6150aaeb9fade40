// A connection continues from its retained memory, after whichever instruction the agent ends.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>

#include "nbd/export.h"
#include "sim/runtime/process.h"
#include "sim/runtime/stream_retention.h"
#include "sim/runtime/write_access_store.h"

namespace flowdisk::nbd {
namespace {

using Bytes = std::vector<std::byte>;

constexpr uint64_t kExportBytes = 1 * kGiB;
/// These split a part of the handshake's fields, the headers, the payloads and the replies.
constexpr std::array<size_t, 4> kReceiveSizes{3, 21, 11, 700};
constexpr size_t kSendBytes = 300;

Bytes create_pattern(ByteRange range) {
  return Bytes(range.length, static_cast<std::byte>(1 + range.offset / kMiB));
}

Bytes encode_input() {
  Encoder input(uint32_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes});
  input.append(kOptionMagic, Option::kStructuredReply, uint32_t{0});
  input.append(kOptionMagic, Option::kExportName, uint32_t{4}, std::string_view("disk"));
  uint64_t cookie = 0;
  using enum Command;
  for (const Command command : {kWrite, kRead, kWrite, kFlush, kWrite, kTrim, kRead, kWrite}) {
    // The fifth request is beyond the end.
    const uint64_t offset = ++cookie == 5 ? kExportBytes : cookie * kMiB;
    const ByteRange range = command == kFlush ? ByteRange{} : ByteRange{offset, kSectorBytes};
    input.append(kRequestMagic, uint16_t{0}, command, cookie, range.offset,
                 static_cast<uint32_t>(range.length));
    if (command == kWrite) {
      input.append(ByteSpan(create_pattern(range)));
    }
  }
  return {input.get_bytes().begin(), input.get_bytes().end()};
}

/// What the kernel and the peer have. Each transfer takes effect with one store.
struct SocketState {
  std::atomic<size_t> receive_count;
  std::atomic<size_t> sent_bytes;
  std::array<std::byte, 4 * kKiB> output;
};

class MemoryView final : public RetainedMemory {
 public:
  /// With `MAP_PRIVATE`, it is a copy of `file` for as long as that does not change.
  MemoryView(int file, int flags)
      : mapping_(static_cast<std::byte*>(
                     mmap(nullptr, get_file_bytes(), PROT_READ | PROT_WRITE, flags, file, 0)),
                 get_file_bytes()) {}
  ~MemoryView() override { munmap(mapping_.data(), mapping_.size()); }

  static size_t get_file_bytes() { return kStateBytes + InflightLog::get_memory_bytes(); }
  SocketState& get_socket() const { return *reinterpret_cast<SocketState*>(mapping_.data()); }

  /// Covers the log's checkpoints and its first slots.
  Bytes copy_control_words() const {
    const ByteSpan words = get_bytes().first(kKiB);
    Bytes bytes(words.begin(), words.end());
    bytes.insert(bytes.end(), mapping_.begin(), mapping_.begin() + offsetof(SocketState, output));
    return bytes;
  }

  std::span<std::byte> get_bytes() const override { return mapping_.subspan(kStateBytes); }
  void discard_bytes(ByteSpan bytes) override {
    std::memset(const_cast<std::byte*>(bytes.data()), 0, std::min<size_t>(bytes.size(), 4 * kKiB));
  }
  std::atomic<uint64_t>& get_cached_byte_count() override { return cached_byte_count_; }
  uint64_t get_sent_bytes() const override { return get_socket().sent_bytes; }

  Input get_latest_input() const override {
    Input latest;
    for (size_t index = 0; index < get_socket().receive_count; ++index) {
      latest.offset += latest.bytes.size();
      const ByteSpan rest = ByteSpan(input_).subspan(latest.offset);
      latest.bytes = rest.first(std::min(rest.size(), kReceiveSizes[index % kReceiveSizes.size()]));
    }
    return latest;
  }

 private:
  static constexpr size_t kStateBytes = 64 * kKiB;

  const std::span<std::byte> mapping_;
  const Bytes input_ = encode_input();
  std::atomic<uint64_t> cached_byte_count_ = 0;
};

struct QueueingConnection final : Connection {
  void set_handler(ConnectionHandler& value) override { handler = &value; }
  void send(ByteSpan bytes) override { queue.insert(queue.end(), bytes.begin(), bytes.end()); }
  void send(Buffer buffer) override { send(buffer.span()); }
  size_t get_queued_bytes() const override { return queue.size(); }
  void set_reading(bool is_enabled) override { FLOWDISK_CHECK(is_enabled); }
  const Identity& get_peer() const override { return peer; }

  ConnectionHandler* handler = nullptr;
  Bytes queue;
  Identity peer;
};

/// Its replies depend only on the input, because it always answers all but the last two requests.
class Agent final : frontend::Backend {
 public:
  explicit Agent(std::shared_ptr<MemoryView> memory) : memory_(std::move(memory)) {}

  void serve_connection() {
    auto connection = std::make_unique<QueueingConnection>();
    connection_ = connection.get();
    server_.add_connection(std::move(connection), memory_);
    FLOWDISK_CHECK(server_.get_connection_count() == 1);
    for (ByteSpan bytes; ++memory_->get_socket().receive_count,
                         !(bytes = memory_->get_latest_input().bytes).empty();) {
      connection_->handler->handle_data(bytes);
      send_output();
    }
    while (!requests_.empty()) {
      complete_oldest_request();
    }
    while (!connection_->queue.empty()) {
      send_output();
    }
  }

 private:
  void discard_requests(uint64_t /*client_id*/, bool /*only_writes*/) override {}

  void submit(frontend::Request request) override {
    requests_.push_back(std::move(request));
    if (requests_.size() > 2) {
      complete_oldest_request();
    }
  }

  void complete_oldest_request() {
    const frontend::Request request = std::move(requests_.front());
    requests_.pop_front();
    Buffer data = Buffer::copy_from(create_pattern(request.range));
    if (request.operation == Operation::kWrite &&
        (request.data.size() != data.size() ||
         std::memcmp(request.data.data(), data.data(), data.size()) != 0)) {
      request.client->send_error(request, {ErrorCode::kIo, "wrong payload"});
    } else {
      request.client->send_success(request,
                                   {&data, request.operation == Operation::kRead ? 1U : 0U});
    }
  }

  void send_output() {
    SocketState& socket = memory_->get_socket();
    Bytes& queue = connection_->queue;
    const size_t size = std::min(queue.size(), kSendBytes);
    std::copy_n(queue.data(), size, &socket.output.at(socket.sent_bytes));
    socket.sent_bytes += size;
    queue.erase(queue.begin(), queue.begin() + size);
  }

  const std::shared_ptr<MemoryView> memory_;
  sim::Simulation simulation_;
  sim::SimProcess process_{simulation_};
  sim::MemoryWriteAccessStore store_;
  frontend::ClientRegistry registry_{process_, *this, store_};
  frontend::MemoryBudget budget_{frontend::kMaxBorrowedProcessBytes};
  Export server_{process_, registry_, {"disk", kExportBytes}, budget_};
  QueueingConnection* connection_ = nullptr;
  std::deque<frontend::Request> requests_;
};

/// Returns all bytes that the peer gets if the next agent starts from the present `file`.
std::string finish_connection(int file) {
  const auto memory = std::make_shared<MemoryView>(file, MAP_PRIVATE);
  Agent(memory).serve_connection();
  const SocketState& socket = memory->get_socket();
  return {reinterpret_cast<const char*>(socket.output.data()), socket.sent_bytes};
}

TEST(InflightLog, AStalledReadIsRepeatedAfterTheWritesThatMayHaveOvertakenIt) {
  sim::Simulation simulation;
  sim::SimProcess process(simulation);
  const auto memory = std::make_shared<sim::SimRetainedMemory>(InflightLog::get_memory_bytes());
  memory->record_receive(Buffer::allocate_zeroed(4 * kRequestHeaderBytes + kSectorBytes));
  InheritedState inherited;
  auto log = *InflightLog::open_log(process, memory, inherited);
  log->record_handshake(0, {}, Phase::kTransmission);
  const ByteRange range{0, kSectorBytes};
  log->record_stall(log->add_request({Command::kRead, 0, 1, range}, 0)->slot);
  log->add_request({Command::kWrite, 0, 2, range}, kSectorBytes);
  log->record_payload(kSectorBytes);
  log->add_request({Command::kRead, 0, 3, range}, 0);
  // Its payload has not arrived.
  log->add_request({Command::kWrite, 0, 4, range}, kSectorBytes);
  log.reset();
  ASSERT_TRUE(InflightLog::open_log(process, memory, inherited));
  std::vector<uint64_t> cookies;
  cookies.reserve(inherited.requests.size());
  for (const LoggedRequest& request : inherited.requests) {
    cookies.push_back(request.header.cookie);
  }
  EXPECT_THAT(cookies, testing::ElementsAre(2, 3, 1, 4));
}

TEST(InflightLog, ThePeerGetsTheSameBytesAfterACrashAtAnyInstruction) {
  const int file = memfd_create("test", 0);
  ASSERT_EQ(ftruncate(file, MemoryView::get_file_bytes()), 0);
  const std::string expected = finish_connection(file);
  ASSERT_GT(expected.size(), 2 * kSectorBytes);
  ASSERT_THAT(expected, testing::Not(testing::HasSubstr("wrong payload")));
  const auto memory = std::make_shared<MemoryView>(file, MAP_SHARED);
  const pid_t child = fork();
  if (child == 0) {
    Agent agent(memory);
    FLOWDISK_CHECK(ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0);
    std::raise(SIGSTOP);
    agent.serve_connection();
    _exit(0);
  }
  size_t step_count = 0;
  size_t crash_count = 0;
  int status = 0;
  for (Bytes previous; waitpid(child, &status, 0) == child && WIFSTOPPED(status);) {
    // The interval covers the stores of payloads, replies and partial messages.
    if (Bytes words = memory->copy_control_words(); ++step_count % 32 == 0 || words != previous) {
      previous = std::move(words);
      ++crash_count;
      if (finish_connection(file) != expected) {
        ADD_FAILURE() << "the output differs after instruction " << step_count;
        kill(child, SIGKILL);
      }
    }
    ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr);
  }
  EXPECT_EQ(status, 0);
  EXPECT_GT(crash_count, 100);
  close(file);
}

}  // namespace
}  // namespace flowdisk::nbd
