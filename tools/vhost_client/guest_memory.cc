#include "vhost_client/guest_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "vhost_client/system_call.h"

namespace flowdisk::vhost_client {

GuestMemory::GuestMemory(size_t byte_count)
    : file_(check_system_call(memfd_create("guest-memory", MFD_CLOEXEC | MFD_ALLOW_SEALING),
                              "memfd_create")) {
  check_system_call(ftruncate(file_.get(), static_cast<off_t>(byte_count)), "ftruncate");
  // The seals of QEMU's memory-backend-memfd.
  check_system_call(fcntl(file_.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL),
                    "F_ADD_SEALS");
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  bytes_ = {static_cast<uint8_t*>(address), byte_count};
}

GuestMemory::~GuestMemory() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace flowdisk::vhost_client
