// Measures each unavoidable step of an 8 KiB request alone. The CPU column covers all threads.
// The storage benchmarks create an unnamed 512 MiB file in the working directory.
#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <random>
#include <thread>

#include "base/checksum.h"
#include "linux/loop/ring.h"
#include "linux/tls/aes_gcm.h"
#include "runtime/storage.h"
#include "socket_pairs.h"

namespace flowdisk {
namespace {

constexpr size_t kHeaderBytes = 64;
constexpr size_t kFileBytes = 512 * kMiB;

int get_prefilled_file() {
  static const FileDescriptor file = [] {
    FileDescriptor created(open(".", O_TMPFILE | O_RDWR | O_DIRECT, 0600));
    const Buffer data = Buffer::allocate(kFileBytes, kStorageAlignment);
    std::memset(data.data(), 1, data.size());
    FLOWDISK_CHECK(write(created.get(), data.data(), data.size()) == kFileBytes);
    FLOWDISK_CHECK(fsync(created.get()) == 0);
    return created;
  }();
  return file.get();
}

void measure_system_call(benchmark::State& state) {
  for (auto _ : state) {
    benchmark::DoNotOptimize(getppid());
  }
}

/// The argument is the size of the source in MiB.
void measure_copy(benchmark::State& state) {
  const Buffer source = Buffer::allocate_zeroed(state.range(0) * kMiB);
  const Buffer destination = Buffer::allocate(kUnitBytes);
  std::minstd_rand random;
  for (auto _ : state) {
    std::memcpy(destination.data(), source.data() + random() * kUnitBytes % source.size(),
                kUnitBytes);
    benchmark::ClobberMemory();
  }
}

void measure_checksum(benchmark::State& state) {
  const Buffer data = Buffer::allocate_zeroed(kUnitBytes);
  for (auto _ : state) {
    benchmark::DoNotOptimize(compute_crc32c(data.span()));
  }
}

void measure_encryption(benchmark::State& state, decltype(&create_aes_gcm) create_cipher) {
  const std::unique_ptr<AesGcm> cipher = create_cipher({});
  const Buffer data = Buffer::allocate_zeroed(kUnitBytes);
  const Buffer output = Buffer::allocate(kUnitBytes + AesGcm::kTagBytes);
  for (auto _ : state) {
    cipher->encrypt({}, {}, {{data.span()}}, output.data());
  }
}

/// Exchanges requests for 8 KiB replies with another thread. The argument is the number of requests
/// per system call.
void measure_socket(benchmark::State& state, SocketPair (*create_pair)()) {
  const SocketPair pair = create_pair();
  const ssize_t request_bytes = state.range(0) * kHeaderBytes;
  const ssize_t reply_bytes = state.range(0) * (kHeaderBytes + kUnitBytes);
  const std::jthread responder([&] {
    const Buffer data = Buffer::allocate_zeroed(reply_bytes);
    while (recv(pair[1].get(), data.data(), request_bytes, MSG_WAITALL) == request_bytes) {
      FLOWDISK_CHECK(send(pair[1].get(), data.data(), reply_bytes, 0) == reply_bytes);
    }
  });
  const Buffer data = Buffer::allocate_zeroed(reply_bytes);
  while (state.KeepRunningBatch(state.range(0))) {
    FLOWDISK_CHECK(send(pair[0].get(), data.data(), request_bytes, 0) == request_bytes);
    FLOWDISK_CHECK(recv(pair[0].get(), data.data(), reply_bytes, MSG_WAITALL) == reply_bytes);
  }
  shutdown(pair[0].get(), SHUT_WR);
}

/// The argument is the number of random reads per system call.
void measure_storage_read(benchmark::State& state) {
  const int file = get_prefilled_file();
  const std::unique_ptr<Ring> ring = Ring::create().value();
  const Buffer data = Buffer::allocate(state.range(0) * kUnitBytes, kStorageAlignment);
  std::minstd_rand random;
  while (state.KeepRunningBatch(state.range(0))) {
    int pending_count = 0;
    for (; pending_count < state.range(0); ++pending_count) {
      ring->start(
          [&](io_uring_sqe* submission) {
            io_uring_prep_read(submission, file, data.data() + pending_count * kUnitBytes,
                               kUnitBytes, random() * kUnitBytes % kFileBytes);
          },
          [&pending_count](int result, bool) {
            FLOWDISK_CHECK(result == kUnitBytes);
            --pending_count;
          });
    }
    while (pending_count > 0) {
      ring->wait();
      ring->run_completions();
    }
  }
}

/// The argument is the number of units per sequential, durable write.
void measure_durable_write(benchmark::State& state) {
  const int file = get_prefilled_file();
  const Buffer data = Buffer::allocate_zeroed(state.range(0) * kUnitBytes, kStorageAlignment);
  const iovec vector{data.data(), data.size()};
  for (uint64_t offset = 0; state.KeepRunningBatch(state.range(0)); offset += data.size()) {
    FLOWDISK_CHECK(
        std::cmp_equal(pwritev2(file, &vector, 1, offset % kFileBytes, RWF_DSYNC), data.size()));
  }
}

void add_batch_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(4)->Arg(16)->Arg(64)->MeasureProcessCPUTime()->UseRealTime();
}

BENCHMARK(measure_system_call);
BENCHMARK(measure_copy)->Arg(1)->Arg(1024);
BENCHMARK(measure_checksum);
BENCHMARK_CAPTURE(measure_encryption, product, create_aes_gcm);
BENCHMARK_CAPTURE(measure_encryption, openssl, create_portable_aes_gcm);
BENCHMARK_CAPTURE(measure_socket, unix_socket, create_unix_pair)->Apply(add_batch_sizes);
BENCHMARK_CAPTURE(measure_socket, tcp, create_tcp_pair)->Apply(add_batch_sizes);
BENCHMARK(measure_storage_read)->Apply(add_batch_sizes);
BENCHMARK(measure_durable_write)->Apply(add_batch_sizes);

}  // namespace
}  // namespace flowdisk
