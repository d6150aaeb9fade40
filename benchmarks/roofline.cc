// Measures each unavoidable step of an 8 KiB request alone. The CPU column covers all threads.
// The storage benchmarks create an unnamed 512 MiB file in the working directory.
#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <random>
#include <thread>

#include "base/checksum.h"
#include "linux/file_descriptor.h"
#include "linux/loop/ring.h"
#include "runtime/storage.h"

namespace flowdisk {
namespace {

constexpr size_t kHeaderBytes = 64;
constexpr size_t kFileBytes = 512 * kMiB;

using SocketPair = std::array<FileDescriptor, 2>;

SocketPair create_unix_pair() {
  std::array<int, 2> descriptors{};
  FLOWDISK_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0);
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

SocketPair create_tcp_pair() {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const pointer = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  SocketPair pair{FileDescriptor(socket(AF_INET, SOCK_STREAM, 0))};
  FLOWDISK_CHECK(bind(listener.get(), pointer, size) == 0 && listen(listener.get(), 1) == 0 &&
                 getsockname(listener.get(), pointer, &size) == 0 &&
                 connect(pair[0].get(), pointer, size) == 0);
  pair[1] = FileDescriptor(accept(listener.get(), nullptr, nullptr));
  for (const FileDescriptor& end : pair) {
    const int is_enabled = 1;
    setsockopt(end.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  }
  return pair;
}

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

void measure_encryption(benchmark::State& state) {
  std::array<unsigned char, kUnitBytes> data{};
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit(context, EVP_aes_128_gcm(), data.data(), nullptr);
  for (auto _ : state) {
    int size = 0;
    EVP_EncryptInit(context, nullptr, nullptr, data.data());
    FLOWDISK_CHECK(EVP_EncryptUpdate(context, data.data(), &size, data.data(), data.size()) == 1);
    EVP_EncryptFinal(context, data.data(), &size);
  }
  EVP_CIPHER_CTX_free(context);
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
BENCHMARK(measure_encryption);
BENCHMARK_CAPTURE(measure_socket, unix_socket, create_unix_pair)->Apply(add_batch_sizes);
BENCHMARK_CAPTURE(measure_socket, tcp, create_tcp_pair)->Apply(add_batch_sizes);
BENCHMARK(measure_storage_read)->Apply(add_batch_sizes);
BENCHMARK(measure_durable_write)->Apply(add_batch_sizes);

}  // namespace
}  // namespace flowdisk
