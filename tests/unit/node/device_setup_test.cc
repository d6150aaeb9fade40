#include "node/device_setup.h"

#include <gmock/gmock.h>

namespace flowdisk {
namespace {

using enum vhost::MessageType;

TEST(DeviceSetup, NewOwnerDropsTheSharedMemoryOfAStoppedDevice) {
  SocketMessageList setup;
  for (const vhost::MessageType type :
       {kSetFeatures, kAddMemoryRegion, kSetInflightRegion, kSetLogBase, kSetRingKick, kSetOwner}) {
    update_device_setup(setup, encode_request(type));
  }
  EXPECT_THAT(setup, testing::SizeIs(5));
  for (const vhost::MessageType type : {kGetRingBase, kSetOwner}) {
    update_device_setup(setup, encode_request(type));
  }
  ASSERT_THAT(setup, testing::SizeIs(1));
  EXPECT_EQ(setup.front().bytes, encode_request(kSetFeatures).bytes);
}

}  // namespace
}  // namespace flowdisk
