#include "linux/files/shared_mapping.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cerrno>
#include <csignal>
#include <list>

#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

/// Half of the default vm.max_map_count and of the address space. The heap needs the rest.
constexpr size_t kMaxMappingCount = 32 * 1024;
constexpr uint64_t kMaxMappedBytes = 64 * kTiB;

struct GuardedRange {
  std::span<std::byte> pages;
  size_t page_size = 0;
  FaultFlag has_fault;
};

/// The kernel delivers SIGBUS to the accessing thread, which is then not changing its list.
thread_local std::list<GuardedRange> guarded_ranges;

void handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  const int saved_errno = errno;
  const auto address = reinterpret_cast<uintptr_t>(information->si_addr);
  for (const GuardedRange& range : guarded_ranges) {
    const uintptr_t offset = address - reinterpret_cast<uintptr_t>(range.pages.data());
    if (information->si_code > 0 && offset < range.pages.size() &&
        mmap(&range.pages[offset - offset % range.page_size], range.page_size,
             PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1,
             0) != MAP_FAILED) {
      *range.has_fault = true;
      errno = saved_errno;
      return;
    }
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

void install_bus_error_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  FLOWDISK_CHECK(sigaction(SIGBUS, &action, nullptr) == 0);
}

}  // namespace

class SharedMapper::Mapping final : public SharedMemory {
 public:
  Mapping(SharedMapper& mapper, GuardedRange range, std::span<std::byte> bytes)
      : mapper_(mapper),
        range_(guarded_ranges.insert(guarded_ranges.end(), std::move(range))),
        bytes_(bytes) {}

  ~Mapping() override {
    mapper_.unmap_memory(range_->pages);
    guarded_ranges.erase(range_);
  }

  std::span<std::byte> get_bytes() const override { return bytes_; }

 private:
  SharedMapper& mapper_;
  const std::list<GuardedRange>::iterator range_;
  const std::span<std::byte> bytes_;
};

Result<std::unique_ptr<SharedMemory>> SharedMapper::map_memory(int descriptor, uint64_t offset,
                                                               uint64_t size, FaultFlag has_fault) {
  // A page fault on any other file could wait for a device, and stop every disk of the host.
  struct statfs file_system{};
  struct stat file{};
  if (fstatfs(descriptor, &file_system) != 0 ||
      (file_system.f_type != TMPFS_MAGIC && file_system.f_type != HUGETLBFS_MAGIC) ||
      fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shared memory must be a memfd, or a file on tmpfs or hugetlbfs");
  }
  const auto file_size = static_cast<uint64_t>(file.st_size);
  if (size == 0 || offset > file_size || size > file_size - offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset {} and size {} are not a range of a memory file of {} bytes", offset,
                      size, file_size);
  }
  const auto page_size = static_cast<size_t>(file_system.f_bsize);
  const size_t padding = offset % page_size;
  const size_t length = (padding + size + page_size - 1) / page_size * page_size;
  if (mapping_count_ == kMaxMappingCount || length > kMaxMappedBytes - mapped_bytes_) {
    return make_error(ErrorCode::kNoSpace,
                      "mapping {} bytes exceeds the agent's limit of {} mappings or {} bytes", size,
                      kMaxMappingCount, kMaxMappedBytes);
  }
  if (!unmap_thread_) {
    try {
      unmap_thread_.emplace(loop_, "unmap");
    } catch (const std::system_error& error) {
      return make_system_error(error.code().value(), "cannot start a thread for", "shared memory");
    }
    install_bus_error_handler();
  }
  void* address = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                       descriptor, static_cast<off_t>(offset - padding));
  if (address == MAP_FAILED) {
    return make_system_error(errno, "cannot map", "shared memory");
  }
  madvise(address, length, MADV_DONTDUMP);
  ++mapping_count_;
  mapped_bytes_ += length;
  const std::span pages(static_cast<std::byte*>(address), length);
  return std::make_unique<Mapping>(*this, GuardedRange{pages, page_size, std::move(has_fault)},
                                   pages.subspan(padding, size));
}

void SharedMapper::unmap_memory(std::span<std::byte> pages) {
  unmap_thread_->run(
      lifetime_, [pages] { return munmap(pages.data(), pages.size()); },
      [this, size = pages.size()](int /*result*/) {
        --mapping_count_;
        mapped_bytes_ -= size;
      });
}

}  // namespace flowdisk
