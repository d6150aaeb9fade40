#include "linux/files/device_geometry.h"

#include <fcntl.h>
#include <linux/blkzoned.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cerrno>

#include "runtime/storage.h"

namespace flowdisk {

Result<DeviceGeometry> read_device_geometry(const FileDescriptor& file, const std::string& path) {
  struct statx status{};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_TYPE | STATX_SIZE | STATX_DIOALIGN, &status) !=
      0) {
    return make_system_error(errno, "cannot read the status of", path);
  }
  if (!S_ISBLK(status.stx_mode)) {
    return DeviceGeometry{.size_bytes = status.stx_size,
                          .logical_block_bytes = status.stx_dio_offset_align};
  }
  DeviceGeometry geometry{.is_block_device = true};
  uint32_t zone_sector_count = 0;
  int read_only_flag = 0;
  if (ioctl(file.get(), BLKGETSIZE64, &geometry.size_bytes) != 0 ||
      ioctl(file.get(), BLKSSZGET, &geometry.logical_block_bytes) != 0 ||
      ioctl(file.get(), BLKGETZONESZ, &zone_sector_count) != 0 ||
      ioctl(file.get(), BLKROGET, &read_only_flag) != 0) {
    return make_system_error(errno, "cannot read the geometry of", path);
  }
  geometry.zone_bytes = uint64_t{zone_sector_count} * kSectorBytes;
  geometry.is_read_only = read_only_flag != 0;
  return geometry;
}

Result<> check_device_geometry(const DeviceGeometry& geometry, const std::string& path) {
  if (geometry.logical_block_bytes > kStorageAlignment) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has a logical block size of {} bytes, and a store needs at most {}",
                      path, geometry.logical_block_bytes, kStorageAlignment);
  }
  if (geometry.zone_bytes > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has a zone size of {} bytes, and a store needs a device without zones",
                      path, geometry.zone_bytes);
  }
  if (geometry.is_block_device && geometry.size_bytes == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the block device '{}' has a size of 0 bytes",
                      path);
  }
  if (geometry.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the block device '{}' is read-only: `blockdev --getro` reports 1", path);
  }
  return {};
}

}  // namespace flowdisk
