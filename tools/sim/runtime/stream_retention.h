// Unix sockets that outlive a simulated process, as if its socket holder kept them.
#pragma once

#include "runtime/stream_retention.h"

namespace flowdisk::sim {

class SimNetworkInterface;
class SimProcess;

class SimRetainedMemory final : public RetainedMemory {
 public:
  explicit SimRetainedMemory(size_t size);
  ~SimRetainedMemory() override;

  void record_receive(Buffer bytes);
  void record_send(size_t byte_count) { sent_bytes_ += byte_count; }

  std::span<std::byte> get_bytes() const override { return bytes_; }
  void discard_bytes(ByteSpan bytes) override;
  std::atomic<uint64_t>& get_cached_byte_count() override { return cached_byte_count_; }
  Input get_latest_input() const override { return {input_offset_, input_.span(), input_.span()}; }
  uint64_t get_sent_bytes() const override { return sent_bytes_; }

 private:
  std::span<std::byte> bytes_;
  /// Unlike a real one, each connection has its own.
  std::atomic<uint64_t> cached_byte_count_ = 0;
  uint64_t input_offset_ = 0;
  Buffer input_;
  uint64_t sent_bytes_ = 0;
};

class SimStreamRetention final : public StreamRetention {
 public:
  SimStreamRetention(SimNetworkInterface& interface, SimProcess& process)
      : interface_(interface), process_(process) {}

  Result<std::unique_ptr<Listener>> listen_retained(const std::string& path, uint64_t memory_bytes,
                                                    AcceptCallback on_accept) override;

 private:
  SimNetworkInterface& interface_;
  SimProcess& process_;
};

}  // namespace flowdisk::sim
