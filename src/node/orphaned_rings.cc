#include "node/orphaned_rings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "node/device_setup.h"
#include "vhost/ring_state.h"

namespace flowdisk {
namespace {

/// hugetlbfs has no `pwrite`, and a store to a truncated file would end this process. The kernel
/// therefore copies `flags` from a pipe to the mapping.
void store_flags(FilePosition position, uint16_t flags) {
  struct stat status{};
  std::array<int, 2> ends{};
  if (fstat(position.descriptor, &status) != 0 || pipe2(ends.data(), O_CLOEXEC) != 0) {
    return;
  }
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  const uint64_t page_offset = position.offset % status.st_blksize;
  void* page = mmap(nullptr, status.st_blksize, PROT_READ | PROT_WRITE, MAP_SHARED,
                    position.descriptor, static_cast<off_t>(position.offset - page_offset));
  if (page == MAP_FAILED) {
    return;
  }
  if (page_offset % sizeof(flags) == 0 && write(writer.get(), &flags, sizeof(flags)) > 0) {
    std::ignore = read(reader.get(), static_cast<std::byte*>(page) + page_offset, sizeof(flags));
  }
  munmap(page, status.st_blksize);
}

void mark_page(FilePosition log, uint64_t guest_address) {
  const uint64_t page = guest_address / vhost::kLogPageBytes;
  const auto offset = static_cast<off_t>(log.offset + page / 8);
  // QEMU only clears bits, so a race with it can only repeat a page.
  if (uint8_t bits = 0; pread(log.descriptor, &bits, 1, offset) == 1) {
    bits |= 1 << page % 8;
    std::ignore = pwrite(log.descriptor, &bits, 1, offset);
  }
}

}  // namespace

void clear_unread_log_flags(const SocketMessageList& setup) {
  for (const LoggedRing& ring : list_logged_rings(setup)) {
    vring_used header{};
    if (pread(ring.position.descriptor, &header, sizeof(header),
              static_cast<off_t>(ring.position.offset)) != sizeof(header)) {
      continue;
    }
    if (const uint16_t state = vhost::decode_ring_state(header.flags, header.idx);
        (state & vhost::kUnreadLogFlag) != 0) {
      store_flags(ring.position,
                  vhost::encode_ring_state(state & ~vhost::kUnreadLogFlag, header.idx));
    }
    // The agent may have ended between a store and its mark.
    mark_page(find_dirty_log(setup), ring.guest_address);
  }
}

}  // namespace flowdisk
