#pragma once

#include <gmock/gmock.h>

#include "sim/runtime/process.h"
#include "sim/runtime/write_access_store.h"
#include "sim/vhost/front_end.h"
#include "vhost/export.h"

namespace flowdisk::vhost {

inline constexpr uint64_t kDiskBytes = 8 * kGiB;
inline constexpr const char* kSocketPath = "/disk.vblk";

/// Byte `n` of the disk is `n` modulo 251.
inline Buffer create_disk_data(ByteRange range) {
  Buffer data = Buffer::allocate(range.length);
  for (uint64_t index = 0; index < range.length; ++index) {
    data.data()[index] = static_cast<std::byte>((range.offset + index) % 251);
  }
  return data;
}

struct RecordingBackend final : frontend::Backend {
  void submit(frontend::Request request) override { requests.push_back(std::move(request)); }
  void discard_requests(uint64_t client_id, bool only_writes) override {
    discards.emplace_back(client_id, only_writes);
  }
  bool accepts_write_runs() const override { return has_write_runs; }
  void set_connection_count(size_t count) override { connection_count = count; }

  frontend::Request take_request(size_t index) {
    frontend::Request request = std::move(requests.at(index));
    requests.erase(requests.begin() + index);
    return request;
  }

  /// A read gets its data in two pieces.
  void complete_request(size_t index = 0) {
    const frontend::Request request = take_request(index);
    std::vector<Buffer> pieces;
    if (request.operation == Operation::kRead) {
      const Buffer data = create_disk_data(request.range);
      pieces = {data.slice(0, 100), data.slice(100, data.size() - 100)};
    }
    request.client->send_success(request, pieces);
  }

  void fail_request(ErrorCode code) {
    const frontend::Request request = take_request(0);
    request.client->send_error(request, {code, "injected error"});
  }

  std::vector<uint64_t> list_offsets() const {
    std::vector<uint64_t> offsets;
    std::ranges::transform(requests, std::back_inserter(offsets),
                           [](const auto& request) { return request.range.offset; });
    return offsets;
  }

  std::vector<frontend::Request> requests;
  std::vector<std::pair<uint64_t, bool>> discards;
  size_t connection_count = 0;
  bool has_write_runs = false;
};

/// What an agent process has for one disk.
struct Agent {
  Agent(EventLoop& loop, sim::IpcNamespace& paths)
      : ipc(paths, loop),
        registry(loop, backend, store),
        server(loop, registry, "disk", kDiskBytes, memory, stop_deadlines) {
    FLOWDISK_CHECK(server.listen(ipc, kSocketPath));
  }

  sim::SimIpc ipc;
  RecordingBackend backend;
  sim::MemoryWriteAccessStore store;
  frontend::ClientRegistry registry;
  frontend::MemoryBudget memory{frontend::kMaxBorrowedProcessBytes};
  StopDeadlines stop_deadlines;
  Export server;
};

struct Guest {
  Guest(EventLoop& loop, sim::IpcNamespace& paths, const sim::DriverOptions& options)
      : driver(loop, options,
               [this](uint64_t tag, uint8_t status, ByteSpan data) {
                 statuses.emplace_back(tag, status);
                 read_data.assign(data.begin(), data.end());
               }),
        front_end(loop, paths, kSocketPath, driver) {}

  std::span<vring_desc> submit_read(uint64_t tag, ByteRange range = {0, kUnitBytes},
                                    uint16_t queue_index = 0) {
    return driver.submit_request({.tag = tag, .range = range, .queue_index = queue_index});
  }

  std::span<vring_desc> submit_write(uint64_t tag, ByteRange range, uint16_t queue_index = 0) {
    return driver.submit_request(
        {VIRTIO_BLK_T_OUT, tag, range, create_disk_data(range).span(), 0, queue_index});
  }

  sim::IpcChannel& get_channel() const { return *front_end.get_channel(); }

  sim::GuestDriver driver;
  sim::VhostFrontEnd front_end;
  /// The tag and the status of each completion.
  std::vector<std::pair<uint64_t, int>> statuses;
  /// Of the latest completion.
  std::vector<std::byte> read_data;
};

class ExportFixture : public testing::Test {
 protected:
  ExportFixture() { run_turns(); }

  void run_turns() { simulation.run_for(1ms); }
  RecordingBackend& get_backend() { return agent->backend; }

  /// Also completes the requests that these completions admit.
  void complete_requests() {
    for (run_turns(); !get_backend().requests.empty(); run_turns()) {
      while (!get_backend().requests.empty()) {
        get_backend().complete_request();
      }
    }
  }

  /// As in another QEMU process, after a migration or a restore.
  void lose_inflight_region() {
    guest.front_end.filter_packet = [](sim::IpcPacket& packet) {
      if (MessageType{std::to_integer<uint32_t>(packet.bytes[0])} ==
          MessageType::kSetInflightRegion) {
        packet.files = {std::make_shared<sim::MemoryFile>(kMiB)};
      }
    };
  }

  /// Returns once the guest has reconnected.
  void restart_agent(bool has_write_runs = false) {
    agent.emplace(process, paths).backend.has_write_runs = has_write_runs;
    simulation.run_for(1100ms);
  }

  sim::Simulation simulation;
  sim::SimProcess process{simulation};
  sim::IpcNamespace paths;
  std::optional<Agent> agent{std::in_place, process, paths};
  Guest guest{process, paths, {}};
};

}  // namespace flowdisk::vhost
