// Moves the bytes of 1 MiB requests through every unavoidable step, with no logic and no request
// messages. Each of 8 disks has a thread for each process that its bytes pass, and stores in
// memory.
#include <benchmark/benchmark.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "base/byte_prefix.h"
#include "base/checksum.h"
#include "linux/tls/tls_stream.h"
#include "socket_pairs.h"

namespace flowdisk {
namespace {

constexpr int kDiskCount = 8;
constexpr size_t kDiskBytes = 128 * kMiB;
/// A client has 8 requests in flight.
constexpr size_t kClientBytes = 8 * kMiB;
constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kRequestCount = 1000;
constexpr size_t kStreamBytes = kRequestCount * kMiB;

using Batch = std::span<std::byte, kBatchBytes>;

/// Has room for the overhead of a batch's records.
Buffer allocate_batch() { return Buffer::allocate_zeroed(kBatchBytes + 32 * kKiB, 4 * kKiB); }

Batch get_batch(const Buffer& memory, size_t offset = 0) {
  return Batch(memory.data() + offset % memory.size(), kBatchBytes);
}

void checksum_batch(Batch batch) { benchmark::DoNotOptimize(compute_crc32c(batch)); }

/// One thread sends, and another receives.
class Link {
 public:
  Link(SocketPair sockets, bool is_encrypted)
      : sockets_(std::move(sockets)), is_encrypted_(is_encrypted) {}

  void send_batch(ByteSpan bytes) {
    if (is_encrypted_) {
      const std::span output(sent_records_.data(), sent_records_.size());
      size_t size = 0;
      while (!bytes.empty()) {
        size +=
            tls_.encrypt({{take_prefix(bytes, TlsStream::kMaxRecordBytes)}}, output.subspan(size));
      }
      bytes = output.first(size);
    }
    FLOWDISK_CHECK(
        std::cmp_equal(send(sockets_[0].get(), bytes.data(), bytes.size(), 0), bytes.size()));
  }

  /// On an encrypted link, `batch` is the start of a buffer from `allocate_batch`.
  void receive_batch(Batch batch) {
    constexpr size_t kRecordCount = kBatchBytes / TlsStream::kMaxRecordBytes;
    constexpr size_t kOverhead = kRecordCount * (SSL3_RT_HEADER_LENGTH + 1 + AesGcm::kTagBytes);
    const std::span<std::byte> input =
        is_encrypted_ ? std::span(received_records_.data(), kBatchBytes + kOverhead)
                      : std::span<std::byte>(batch);
    FLOWDISK_CHECK(std::cmp_equal(recv(sockets_[1].get(), input.data(), input.size(), MSG_WAITALL),
                                  input.size()));
    if (is_encrypted_) {
      FLOWDISK_CHECK(tls_.decrypt(input, {batch.data(), received_records_.size()}) == kBatchBytes);
    }
  }

 private:
  const SocketPair sockets_;
  const bool is_encrypted_;
  TlsStream tls_{TrafficSecrets{}};
  const Buffer sent_records_ = allocate_batch();
  const Buffer received_records_ = allocate_batch();
};

/// Calls `step` with the stream offset of each batch, on a new thread.
std::jthread start_stage(auto step) {
  return std::jthread([step] {
    for (size_t offset = 0; offset < kStreamBytes; offset += kBatchBytes) {
      step(offset);
    }
  });
}

struct Server {
  explicit Server(bool is_encrypted) : link(create_tcp_pair(), is_encrypted) {
    for (size_t offset = 0; offset < kDiskBytes; offset += kBatchBytes) {
      store_batch(offset);
    }
  }

  void store_batch(size_t offset) const {
    FLOWDISK_CHECK(pwrite(store.get(), buffer.data(), kBatchBytes, offset % kDiskBytes) ==
                   kBatchBytes);
  }

  void serve_read(size_t offset) {
    FLOWDISK_CHECK(pread(store.get(), buffer.data(), kBatchBytes, offset % kDiskBytes) ==
                   kBatchBytes);
    checksum_batch(get_batch(buffer));
    link.send_batch(get_batch(buffer));
  }

  void serve_write(size_t offset) {
    link.receive_batch(get_batch(buffer));
    checksum_batch(get_batch(buffer));
    store_batch(offset);
  }

  Link link;
  const FileDescriptor store{memfd_create("store", 0)};
  const Buffer buffer = allocate_batch();
};

/// Without NBD, the agent copies from and to the client's memory, as with vhost-user-blk.
struct Disk {
  explicit Disk(const benchmark::State& state)
      : servers{Server(state.range(0) != 0), Server(state.range(0) != 0)},
        has_nbd(state.range(1) != 0) {
    constexpr int kSocketBytes = 1 * kMiB;
    SocketPair sockets = create_unix_pair();
    setsockopt(sockets[0].get(), SOL_SOCKET, SO_SNDBUF, &kSocketBytes, sizeof(kSocketBytes));
    nbd.emplace(std::move(sockets), /*is_encrypted=*/false);
  }

  void read_stream() {
    const std::jthread server =
        start_stage([this](size_t offset) { servers[0].serve_read(offset); });
    const std::jthread agent = start_stage([this](size_t offset) {
      servers[0].link.receive_batch(batch);
      checksum_batch(batch);
      if (has_nbd) {
        nbd->send_batch(batch);
      } else {
        std::memcpy(get_batch(client_memory, offset).data(), batch.data(), kBatchBytes);
      }
    });
    if (has_nbd) {
      start_stage([this](size_t offset) { nbd->receive_batch(get_batch(client_memory, offset)); });
    }
  }

  void write_stream() {
    const std::jthread first =
        start_stage([this](size_t offset) { servers[0].serve_write(offset); });
    const std::jthread second =
        start_stage([this](size_t offset) { servers[1].serve_write(offset); });
    const std::jthread agent = start_stage([this](size_t offset) {
      if (has_nbd) {
        nbd->receive_batch(batch);
      } else {
        std::memcpy(batch.data(), get_batch(client_memory, offset).data(), kBatchBytes);
      }
      checksum_batch(batch);
      for (Server& server : servers) {
        server.link.send_batch(batch);
      }
    });
    if (has_nbd) {
      start_stage([this](size_t offset) { nbd->send_batch(get_batch(client_memory, offset)); });
    }
  }

  std::array<Server, 2> servers;
  const bool has_nbd;
  std::optional<Link> nbd;
  const Buffer client_memory = Buffer::allocate_zeroed(kClientBytes, 4 * kKiB);
  const Buffer agent_buffer = allocate_batch();
  const Batch batch = get_batch(agent_buffer);
};

void measure_stream(benchmark::State& state, void (Disk::*run_stream)()) {
  Disk disk(state);
  while (state.KeepRunningBatch(kRequestCount)) {
    (disk.*run_stream)();
  }
  state.SetItemsProcessed(state.iterations());
}

void add_variants(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"tls", "nbd"})->Args({1, 1})->Args({1, 0})->Args({0, 0});
  benchmark->Threads(kDiskCount)->Iterations(kRequestCount)->Unit(benchmark::kMicrosecond);
  benchmark->MeasureProcessCPUTime()->UseRealTime();
}

BENCHMARK_CAPTURE(measure_stream, read, &Disk::read_stream)->Apply(add_variants);
BENCHMARK_CAPTURE(measure_stream, write, &Disk::write_stream)->Apply(add_variants);

}  // namespace
}  // namespace flowdisk
