#include "linux/network/retained_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>

#include "linux/network/socket_transport.h"

namespace flowdisk {
namespace {

/// The bytes "fdstrm" and the 16-bit version 1.
constexpr uint64_t kFormat = 0x0001'6d72'7473'6466;
/// The largest page size.
constexpr size_t kHeaderBytes = 64 * kKiB;
constexpr size_t kInputBytes = 256 * kKiB;
static_assert(kInputBytes == TransferBuffers::kBatchBytes);
/// With these, no access to the mapping can raise SIGBUS.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

/// One direction of the socket. The two records alternate, so that one store starts a transfer.
struct alignas(64) TransferLog {
  struct Record {
    /// In the stream.
    uint64_t offset;
    /// The kernel sets `msg_len` unless it transfers nothing.
    mmsghdr message;
  };

  const Record& get_latest() const { return records[count % 2]; }
  uint64_t get_end() const { return get_latest().offset + get_latest().message.msg_len; }

  mmsghdr& start_transfer(std::span<iovec> vectors) {
    Record& record = records[(count + 1) % 2];
    record = {get_end(), {.msg_hdr = {.msg_iov = vectors.data(), .msg_iovlen = vectors.size()}}};
    std::atomic_ref(count).store(count + 1, std::memory_order_release);
    return record.message;
  }

  uint64_t count;
  std::array<Record, 2> records;
};

}  // namespace

struct RetainedFile::Header {
  /// Every version keeps these two, because the holder of any release reads `owner`.
  uint64_t format;
  uint64_t owner;
  TransferLog receives;
  TransferLog sends;
};

Result<FileDescriptor> RetainedFile::create_file(uint64_t memory_bytes) {
  FileDescriptor file(memfd_create("flowdisk-connection", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() ||
      ftruncate(file.get(), static_cast<off_t>(kHeaderBytes + kInputBytes + memory_bytes)) != 0 ||
      pwrite(file.get(), &kFormat, sizeof(kFormat), 0) != sizeof(kFormat) ||
      fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    return make_system_error(errno, "cannot create", "memfd");
  }
  return file;
}

Result<std::shared_ptr<RetainedFile>> RetainedFile::map_file(int descriptor,
                                                             Counter cached_byte_count) {
  const int seals = fcntl(descriptor, F_GET_SEALS);
  struct stat status{};
  uint64_t format = 0;
  if (seals < 0 || (seals & kSeals) != kSeals || fstat(descriptor, &status) != 0 ||
      std::cmp_less(status.st_size, kHeaderBytes + kInputBytes) ||
      pread(descriptor, &format, sizeof(format), 0) != sizeof(format) || format != kFormat) {
    return make_error(ErrorCode::kCorrupt, "the file is no sealed memfd of format {:#x}", kFormat);
  }
  const auto size = static_cast<size_t>(status.st_size);
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "cannot map", "memfd");
  }
  madvise(address, size, MADV_DONTDUMP);
  return std::shared_ptr<RetainedFile>(
      new RetainedFile({static_cast<std::byte*>(address), size}, std::move(cached_byte_count)));
}

uint64_t RetainedFile::read_owner(int descriptor) {
  uint64_t owner = 0;
  return pread(descriptor, &owner, sizeof(owner), offsetof(Header, owner)) > 0 ? owner : 0;
}

RetainedFile::~RetainedFile() { munmap(mapping_.data(), mapping_.size()); }

bool RetainedFile::replace_owner(uint64_t expected_owner, uint64_t owner) {
  return std::atomic_ref(get_header().owner).compare_exchange_strong(expected_owner, owner);
}

ssize_t RetainedFile::receive_bytes(int socket) {
  iovec vector{get_input_buffer().data(), kInputBytes};
  mmsghdr& message = get_header().receives.start_transfer({&vector, 1});
  int message_count = recvmmsg(socket, &message, 1, MSG_DONTWAIT, nullptr);
  // A peer that closes with unread replies sets this error once. Unlike `recv`, this call returns
  // it before the peer's last bytes.
  if (message_count < 0 && errno == ECONNRESET) {
    message_count = recvmmsg(socket, &message, 1, MSG_DONTWAIT, nullptr);
  }
  return message_count < 0 ? ssize_t{-1} : message.msg_len;
}

ssize_t RetainedFile::send_vectors(int socket, std::span<iovec> vectors) {
  mmsghdr& message = get_header().sends.start_transfer(vectors);
  return sendmmsg(socket, &message, 1, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 ? ssize_t{-1}
                                                                        : message.msg_len;
}

std::span<std::byte> RetainedFile::get_bytes() const {
  return mapping_.subspan(kHeaderBytes + kInputBytes);
}

void RetainedFile::discard_bytes(ByteSpan bytes) {
  const auto page_bytes = static_cast<size_t>(getpagesize());
  const size_t offset = bytes.data() - mapping_.data();
  const size_t start = (offset + page_bytes - 1) / page_bytes * page_bytes;
  const size_t end = (offset + bytes.size()) / page_bytes * page_bytes;
  if (start < end) {
    madvise(&mapping_[start], end - start, MADV_REMOVE);
  }
}

RetainedMemory::Input RetainedFile::get_latest_input() const {
  const TransferLog::Record& record = get_header().receives.get_latest();
  const ByteSpan buffer = get_input_buffer();
  return {record.offset, buffer.first(record.message.msg_len), buffer};
}

uint64_t RetainedFile::get_sent_bytes() const { return get_header().sends.get_end(); }

RetainedFile::Header& RetainedFile::get_header() const {
  return *reinterpret_cast<Header*>(mapping_.data());
}

std::span<std::byte> RetainedFile::get_input_buffer() const {
  return mapping_.subspan(kHeaderBytes, kInputBytes);
}

}  // namespace flowdisk
