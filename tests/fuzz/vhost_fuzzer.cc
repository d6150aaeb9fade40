// vhost-user messages, virtqueues and the inflight region, which also change while requests are in
// progress. Only valid requests may reach the backend, overlapping writes never do so together, and
// closed connections must release all their memory.
#include <spdlog/spdlog.h>

#include "fuzz/fuzz_input.h"
#include "sim/runtime/process.h"
#include "sim/runtime/write_access_store.h"
#include "sim/vhost/front_end.h"
#include "vhost/export.h"

namespace flowdisk::vhost {
namespace {

using enum MessageType;
using frontend::Request;

constexpr uint64_t kDiskBytes = 8 * kGiB;
constexpr const char* kSocketPath = "/disk.vblk";
constexpr sim::DriverOptions kOptions{
    .queue_count = 2, .queue_size = 16, .memory_bytes = 64 * kKiB};
/// Covers the rings, and the tables and headers of the first requests.
constexpr uint64_t kStructureBytes = 2 * kKiB;

class VhostFuzzer final : frontend::Backend {
 public:
  explicit VhostFuzzer(FuzzInput input) : input_(input) {
    FLOWDISK_CHECK(export_.listen(ipc_, kSocketPath));
  }

  void run() {
    for (int step = 0; step < 64; ++step) {
      if (!driver_ || input_.choose_one_in(32)) {
        start_guest();
      }
      run_step();
      simulation_.run_for(input_.choose_value<Duration>({0us, 1ms, 1ms, 1s}));
      while (!requests_.empty() && input_.choose_one_in(2)) {
        complete_request(input_.read_below(requests_.size()));
      }
    }
    const std::shared_ptr<sim::IpcChannel> channel = front_end_->get_channel();
    front_end_.reset();
    simulation_.run_for(1ms);
    while (!requests_.empty()) {
      complete_request(0);
    }
    simulation_.run_for(1ms);
    FLOWDISK_CHECK(export_.get_connection_count() == 0 && memory_.get_usage() == 0 &&
                   channel->mapping_count == 0);
  }

 private:
  void discard_requests(uint64_t, bool) override {}

  void submit(Request request) override {
    const ByteRange range = request.range;
    FLOWDISK_CHECK(range.length > 0 && range.length <= kDiskBytes &&
                   range.offset <= kDiskBytes - range.length);
    FLOWDISK_CHECK((range.offset | range.length) % kSectorBytes == 0);
    FLOWDISK_CHECK(request.data.size() ==
                   (request.operation == Operation::kWrite ? range.length : 0));
    FLOWDISK_CHECK(request.operation == Operation::kZero || range.length <= kMaxRequestBytes);
    FLOWDISK_CHECK(std::ranges::none_of(requests_, [&](const Request& other) {
      return other.client == request.client && changes_data(other.operation) &&
             changes_data(request.operation) && other.range.overlaps(range);
    }));
    requests_.push_back(std::move(request));
  }

  void complete_request(size_t index) {
    static const Buffer kZeros = Buffer::allocate_zeroed(kMaxRequestBytes);
    const Request request = std::move(requests_[index]);
    requests_.erase(requests_.begin() + index);
    if (input_.choose_one_in(4)) {
      const ErrorCode code = input_.choose_value({ErrorCode::kIo, ErrorCode::kNoSpace});
      request.client->send_error(request, {code, "injected error"});
      return;
    }
    Buffer data = kZeros.slice(0, request.operation == Operation::kRead ? request.range.length : 0);
    request.client->send_success(request, {&data, data.empty() ? 0U : 1U});
  }

  void start_guest() {
    front_end_.reset();
    inflight_file_.reset();
    // A driver that read its completions would check them against the requests that it knows.
    driver_.emplace(process_, kOptions, nullptr).set_paused(true);
    front_end_.emplace(process_, paths_, kSocketPath, *driver_, 600ms);
    front_end_->filter_packet = [this](sim::IpcPacket& packet) { mutate_packet(packet); };
    mutation_count_ = input_.read_below(4);
  }

  void run_step() {
    const uint64_t choice = input_.read_below(16);
    if (choice < 7) {
      submit_request();
    } else if (choice < 10) {
      mutate_bytes(driver_->get_memory()->get_bytes().first(kStructureBytes));
      driver_->get_queues()[input_.read_below(kOptions.queue_count)].kick->send_signal();
    } else if (choice == 10 && inflight_file_) {
      mutate_bytes(inflight_file_->get_bytes());
    } else if (choice == 11) {
      front_end_->reconnect();
    } else if (choice == 12 && inflight_file_) {
      front_end_->stop_queues();
      if (!input_.choose_one_in(4)) {
        front_end_->start_queues();
      }
    } else if (choice == 13) {
      front_end_->start_log();
    } else {
      send_single_message();
    }
    for (const Request& request : requests_) {
      request.client->set_backpressure(request.client->has_unread_replies());
    }
  }

  void submit_request() {
    const uint32_t type = input_.perturb_value(input_.choose_value<uint32_t>(
        {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_FLUSH, VIRTIO_BLK_T_GET_ID,
         VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES}));
    const uint64_t offset = input_.choose_one_in(3) ? input_.read_number() : 0;
    const uint64_t length = input_.choose_value({0, 20, 512, 512, 1024});
    if (!driver_->can_submit(length)) {
      return;
    }
    for (vring_desc& descriptor : driver_->submit_request({type, 0, {offset, length}})) {
      if (input_.choose_one_in(8)) {
        mutate_bytes(std::as_writable_bytes(std::span(&descriptor, 1)));
      }
    }
  }

  void send_single_message() {
    const uint64_t start = input_.choose_value<uint64_t>({0, 0, 8, 1024, kOptions.memory_bytes});
    const RegionDescription region{start, input_.choose_value<uint64_t>({1024, 64 * kKiB - start}),
                                   sim::VhostFrontEnd::kUserAddress + start,
                                   start % kOptions.memory_bytes};
    if (input_.choose_one_in(4)) {
      front_end_->send_message(MessageType{static_cast<uint32_t>(input_.read_below(40))}, {},
                               static_cast<uint32_t>(input_.read_below(3)),
                               static_cast<uint32_t>(input_.read_number()), input_.read_number());
    } else {
      front_end_->send_message(
          input_.choose_value({kSetMemoryTable, kAddMemoryRegion, kRemoveMemoryRegion}),
          {driver_->get_memory()}, RegionListHeader{1}, region);
    }
  }

  void mutate_packet(sim::IpcPacket& packet) {
    if (packet.bytes[0] == static_cast<std::byte>(kSetInflightRegion) && !packet.files.empty()) {
      inflight_file_ = std::get<std::shared_ptr<sim::MemoryFile>>(packet.files.at(0));
    }
    if (mutation_count_ == 0 || !input_.choose_one_in(16)) {
      return;
    }
    --mutation_count_;
    if (input_.choose_one_in(8)) {
      packet.bytes.resize(input_.choose_one_in(2) ? 0 : input_.read_below(64));
    } else if (input_.choose_one_in(8)) {
      packet.files.assign(input_.read_below(10),
                          input_.choose_value<sim::IpcFile>(
                              {driver_->get_memory(), std::make_shared<sim::EventFile>()}));
    } else {
      mutate_bytes(packet.bytes);
    }
  }

  /// Replaces one aligned field.
  void mutate_bytes(std::span<std::byte> bytes) {
    const size_t size = input_.choose_value({2, 4, 8});
    const uint64_t value = input_.read_number();
    std::memcpy(&bytes[input_.read_below(bytes.size() / size) * size], &value, size);
  }

  FuzzInput input_;
  sim::Simulation simulation_;
  sim::SimProcess process_{simulation_};
  sim::IpcNamespace paths_;
  sim::SimIpc ipc_{paths_, process_};
  sim::MemoryWriteAccessStore store_;
  frontend::ClientRegistry registry_{process_, *this, store_};
  frontend::MemoryBudget memory_{frontend::kMaxBorrowedProcessBytes};
  StopDeadlines stop_deadlines_;
  Export export_{process_, registry_, "disk", kDiskBytes, memory_, stop_deadlines_};
  std::vector<Request> requests_;
  std::optional<sim::GuestDriver> driver_;
  std::optional<sim::VhostFrontEnd> front_end_;
  std::shared_ptr<sim::MemoryFile> inflight_file_;
  /// The messages of this guest that may still be changed.
  uint64_t mutation_count_ = 0;
};

}  // namespace
}  // namespace flowdisk::vhost

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  flowdisk::vhost::VhostFuzzer({data, size}).run();
  return 0;
}
