#include "backup/qcow2_writer.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "config/subprocess.h"

namespace flowdisk::backup {
namespace {

// One refcount block covers 2,048 clusters, of which 8 are metadata here.
TEST(Qcow2Writer, QemuAcceptsTheRefcountsAroundTheEndOfABlock) {
  constexpr uint64_t kClusterBytes = 4 * kKiB;
  const std::string path = testing::TempDir() + std::to_string(getpid()) + ".qcow2";
  const absl::Cleanup remove_file = [&] { std::filesystem::remove(path); };
  for (uint64_t cluster_count = 2038; cluster_count < 2044; ++cluster_count) {
    const std::vector<char> data(cluster_count * kClusterBytes - kSectorBytes, 'x');
    Qcow2Writer writer({path, path, data.size(), kClusterBytes});
    writer.write_data(0, data);
    writer.finish_file();
    EXPECT_NO_THROW(run_program({"qemu-img", "check", path}, "qemu-img check"));
    const std::string command = "read -P 120 0 " + std::to_string(data.size());
    EXPECT_NO_THROW(run_program({"qemu-io", "-r", "-c", command, path}, "qemu-io"));
  }
}

}  // namespace
}  // namespace flowdisk::backup
