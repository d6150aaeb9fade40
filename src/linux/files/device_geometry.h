// The properties of a device that decide whether a store can use it.
#pragma once

#include <string>

#include "linux/files/file_operations.h"

namespace flowdisk {

struct DeviceGeometry {
  bool is_block_device = false;
  uint64_t size_bytes = 0;
  /// The alignment of the offset and length of direct I/O. 0 if the kernel does not report it.
  uint32_t logical_block_bytes = 0;
  /// 0 unless the device is zoned.
  uint64_t zone_bytes = 0;
  bool is_read_only = false;
};

Result<DeviceGeometry> read_device_geometry(const FileDescriptor& file, const std::string& path);
/// The error names the property and its value.
Result<> check_device_geometry(const DeviceGeometry& geometry, const std::string& path);

}  // namespace flowdisk
