#include "sim/runtime/stream_retention.h"

#include <sys/mman.h>

#include "sim/runtime/socket.h"

namespace flowdisk::sim {
namespace {

/// The largest page size.
constexpr size_t kPageBytes = 64 * kKiB;
/// Long enough for a new connection to read and write first.
constexpr DurationRange kTransferDelay{0ms, 100ms};

}  // namespace

SimRetainedMemory::SimRetainedMemory(size_t size) {
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  FLOWDISK_CHECK(address != MAP_FAILED);
  bytes_ = {static_cast<std::byte*>(address), size};
}

SimRetainedMemory::~SimRetainedMemory() { munmap(bytes_.data(), bytes_.size()); }

void SimRetainedMemory::record_receive(Buffer bytes) {
  input_offset_ += input_.size();
  input_ = std::move(bytes);
}

void SimRetainedMemory::discard_bytes(ByteSpan bytes) {
  if (bytes.data() == input_.data()) {
    input_ = Buffer::allocate_zeroed(input_.size());
    return;
  }
  const size_t offset = bytes.data() - bytes_.data();
  const size_t start = (offset + kPageBytes - 1) / kPageBytes * kPageBytes;
  const size_t end = (offset + bytes.size()) / kPageBytes * kPageBytes;
  if (start < end) {
    madvise(&bytes_[start], end - start, MADV_DONTNEED);
  }
}

Result<std::unique_ptr<Listener>> SimStreamRetention::listen_retained(const std::string& path,
                                                                      uint64_t memory_bytes,
                                                                      AcceptCallback on_accept) {
  const auto callback = std::make_shared<AcceptCallback>(std::move(on_accept));
  for (const std::shared_ptr<Socket>& socket : interface_.list_held_sockets(path)) {
    const Duration delay = process_.get_simulation().get_random().generate_duration(kTransferDelay);
    process_.schedule_after(delay, [this, socket, listener = std::weak_ptr(callback)] {
      if (const auto accept = listener.lock()) {
        socket->transfer_to(interface_, *accept);
      }
    });
  }
  return interface_.listen_unix(path, [=](std::unique_ptr<Connection> connection) {
    auto memory = std::make_shared<SimRetainedMemory>(memory_bytes);
    Socket::retain_connection(*connection, memory);
    (*callback)(std::move(connection), std::move(memory));
  });
}

}  // namespace flowdisk::sim
