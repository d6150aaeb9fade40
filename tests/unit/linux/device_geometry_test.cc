#include "linux/files/device_geometry.h"

#include <gmock/gmock.h>

#include "base/types.h"

namespace flowdisk {
namespace {

using testing::HasSubstr;

std::string get_refusal(DeviceGeometry geometry) {
  const Result<> result = check_device_geometry(geometry, "/dev/test");
  return result ? "" : result.error().message;
}

TEST(DeviceGeometryTest, AcceptsBlocksOfUpTo4KiBAndAnEmptyFile) {
  EXPECT_EQ(get_refusal({.is_block_device = true, .size_bytes = kGiB, .logical_block_bytes = 4096}),
            "");
  EXPECT_EQ(get_refusal({}), "");
}

TEST(DeviceGeometryTest, ARefusalNamesThePropertyAndItsValue) {
  EXPECT_THAT(get_refusal({.size_bytes = kGiB, .logical_block_bytes = 16384}),
              HasSubstr("'/dev/test' has a logical block size of 16384 bytes"));
  EXPECT_THAT(get_refusal({.size_bytes = kGiB, .zone_bytes = 256 * kMiB}),
              HasSubstr("zone size of 268435456 bytes"));
  EXPECT_THAT(get_refusal({.is_block_device = true}), HasSubstr("size of 0 bytes"));
  EXPECT_THAT(get_refusal({.size_bytes = kGiB, .is_read_only = true}), HasSubstr("read-only"));
}

}  // namespace
}  // namespace flowdisk
