#include "node/socket_guard.h"

#include <gtest/gtest.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <optional>

#include "libvirt/link_directory.h"
#include "linux/file_descriptor.h"
#include "linux/network/peer_process.h"

namespace flowdisk {
namespace {

constexpr uid_t kAgentUser = 100;
constexpr uid_t kQemuUser = 200;

/// Returns the pattern that an agent of 0.2.1 stores if it starts after all processes of the test.
std::string make_earlier_process_pattern() { return "any:before:999999999999:" + get_boot_id(); }

class SocketGuardTest : public testing::Test {
 protected:
  SocketGuardTest() {
    create_directory_tree(directory);
    write_private_file(grant_path, std::to_string(kQemuUser));
  }
  ~SocketGuardTest() override {
    std::filesystem::remove_all(directory);
    std::filesystem::remove(grant_path);
  }

  bool try_connection(const char* path, pid_t process, uid_t user = kQemuUser) {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    agent_sockets.emplace_back(ends[0]);
    client_sockets.emplace_back(ends[1]);
    return guard
        ->admit_client(path, ends[0], {.pid = process, .uid = user},
                       {pid_link, grant_path, has_guest, previous_writer_process, exempt_processes,
                        is_linked_by_hook})
        .has_value();
  }

  void restart_agent() {
    agent_sockets.clear();
    guard.emplace(kAgentUser, directory);
  }

  const Path directory = Path(testing::TempDir()) / ("socket-guard-" + std::to_string(getpid()));
  const Path pid_link = directory / "disk.pid";
  const Path grant_path = directory.native() + ".grant";
  bool has_guest = false;
  std::string previous_writer_process;
  std::string exempt_processes;
  bool is_linked_by_hook = false;
  std::optional<SocketGuard> guard{std::in_place, kAgentUser, directory};
  std::deque<FileDescriptor> agent_sockets;
  std::deque<FileDescriptor> client_sockets;
};

TEST_F(SocketGuardTest, KeepsADiskForItsConnectedProcess) {
  EXPECT_TRUE(try_connection("a.1-1.vblk", 1));
  EXPECT_TRUE(try_connection("a.1-1.sock", 1));
  EXPECT_FALSE(try_connection("a.1-1.vblk", 2));
  EXPECT_FALSE(try_connection("a.1-1.sock", 2));
  EXPECT_TRUE(try_connection("b.2-1.sock", 2));
  EXPECT_TRUE(try_connection("a.1-1.sock", 3, kAgentUser));
  EXPECT_TRUE(try_connection("a.1-1.sock", 4, 0));

  client_sockets.clear();
  EXPECT_TRUE(try_connection("a.1-1.sock", 2));
  // The next socket reuses a descriptor.
  agent_sockets.clear();
  EXPECT_TRUE(try_connection("b.2-1.sock", 5));
  EXPECT_TRUE(try_connection("a.1-1.sock", 6));
}

TEST_F(SocketGuardTest, CountsATrustedClientOnlyAsAGuest) {
  EXPECT_TRUE(try_connection("a.sock", 1, 0));
  has_guest = true;
  EXPECT_FALSE(try_connection("a.vblk", 2));
  has_guest = false;
  EXPECT_TRUE(try_connection("a.vblk", 2));
  has_guest = true;
  EXPECT_TRUE(try_connection("a.sock", 2));
  EXPECT_FALSE(try_connection("a.sock", 3));
}

TEST_F(SocketGuardTest, KeepsADiskForItsProcessAcrossRestarts) {
  EXPECT_TRUE(try_connection("a.1-1.vblk", getpid()));
  restart_agent();
  EXPECT_FALSE(try_connection("a.1-1.sock", getpid() + 1));
  EXPECT_TRUE(try_connection("a.1-1.sock", getpid() + 2, 0));
  guard->remove_closed_clients();
  restart_agent();
  EXPECT_FALSE(try_connection("a.1-1.sock", getpid() + 1));
  EXPECT_TRUE(try_connection("a.1-1.vblk", getpid()));

  client_sockets.clear();
  guard->remove_closed_clients();
  EXPECT_TRUE(std::filesystem::is_empty(directory));
  restart_agent();
  EXPECT_TRUE(try_connection("a.1-1.sock", getpid() + 1));
}

TEST_F(SocketGuardTest, KeepsADiskForThePreviousWriter) {
  has_guest = true;
  previous_writer_process = "1:0";
  EXPECT_FALSE(try_connection("a.sock", getpid()));
  previous_writer_process = identify_peer_process(agent_sockets.back().get());
  EXPECT_TRUE(try_connection("a.sock", getpid()));
}

TEST_F(SocketGuardTest, PreviousWriterDoesNotLockOutTheHolder) {
  EXPECT_TRUE(try_connection("a.vblk", getpid()));
  restart_agent();
  has_guest = true;
  previous_writer_process = "1:0";
  EXPECT_TRUE(try_connection("a.vblk", getpid()));
}

TEST_F(SocketGuardTest, AdmitsOnlyAProcessThatMayBeTheUnidentifiedGuest) {
  has_guest = true;
  previous_writer_process = "any:before:0:" + get_boot_id();
  EXPECT_FALSE(try_connection("a.sock", 1));
  previous_writer_process = "any:user:0:" + get_boot_id();
  EXPECT_FALSE(try_connection("a.sock", 1));
  // The first one may be a backup.
  previous_writer_process = make_earlier_process_pattern();
  EXPECT_TRUE(try_connection("a.sock", 1));
  EXPECT_TRUE(try_connection("a.vblk", 2));
}

TEST_F(SocketGuardTest, AdmitsOnlyTheGrantedUserToAnUnusedDisk) {
  EXPECT_FALSE(try_connection("a.sock", 1, kQemuUser + 1));
  EXPECT_TRUE(try_connection("a.sock", 2));
  std::filesystem::remove(grant_path);
  EXPECT_TRUE(try_connection("a.vblk", 2));
  EXPECT_FALSE(try_connection("b.sock", 3));
  EXPECT_TRUE(try_connection("b.sock", 4, 0));
}

TEST_F(SocketGuardTest, AdmitsOnlyTheProcessOfAGrantedPidFile) {
  std::filesystem::remove(grant_path);
  std::filesystem::create_symlink(directory / "vm.pid", grant_path);
  EXPECT_FALSE(try_connection("a.sock", 2));
  write_private_file(directory / "vm.pid", "2\n");
  EXPECT_FALSE(try_connection("a.sock", 1));
  EXPECT_TRUE(try_connection("a.sock", 2));
}

TEST_F(SocketGuardTest, ProcessThatPrecedesTheUpgradeNeedsNoGrant) {
  exempt_processes = make_earlier_process_pattern();
  EXPECT_FALSE(try_connection("a.sock", 1, kQemuUser + 1));
  std::filesystem::remove(grant_path);
  EXPECT_TRUE(try_connection("a.sock", 1, kQemuUser + 1));
  exempt_processes = "any:before:0:" + get_boot_id();
  EXPECT_FALSE(try_connection("b.sock", 2));
}

TEST(PeerProcess, PatternEndsWithItsBoot) {
  EXPECT_TRUE(is_process_running(make_earlier_process_pattern()));
  EXPECT_FALSE(is_process_running("any:user:0:other-boot"));
}

TEST_F(SocketGuardTest, IgnoresAProcessThatHasExitedDuringARestart) {
  // This process has the same id and a later start time.
  std::filesystem::create_symlink(std::to_string(getpid()) + ":0", directory / "a.holder");
  restart_agent();
  EXPECT_TRUE(try_connection("a.sock", getpid() + 1));
}

TEST_F(SocketGuardTest, TellsNoTwoProcessesOfOtherNamespacesApart) {
  EXPECT_TRUE(try_connection("a.sock", 0));
  EXPECT_FALSE(try_connection("a.sock", 0));
}

TEST_F(SocketGuardTest, KeepsADomainsDiskForItsQemuWhileThatIsNotConnected) {
  std::filesystem::create_symlink(directory / "domain.pid", pid_link);
  EXPECT_FALSE(try_connection("a.vblk", 1));
  EXPECT_FALSE(try_connection("a.vblk", 0));
  write_private_file(directory / "domain.pid", "2");
  EXPECT_FALSE(try_connection("a.sock", 1));
  EXPECT_TRUE(try_connection("a.sock", 3, 0));
  EXPECT_TRUE(try_connection("a.vblk", 2));
}

TEST_F(SocketGuardTest, AdmitsOneProcessToADomainsSocketWithoutAPidLink) {
  is_linked_by_hook = true;
  EXPECT_FALSE(try_connection("a.vblk", 1, kQemuUser + 1));
  std::filesystem::remove(grant_path);
  EXPECT_TRUE(try_connection("a.vblk", 2));
  EXPECT_FALSE(try_connection("a.vblk", 3));
  std::filesystem::create_symlink(directory / "domain.pid", pid_link);
  EXPECT_FALSE(try_connection("b.vblk", 4));
}

TEST_F(SocketGuardTest, PidLinkEndsWithItsClaim) {
  const Path claim = directory / "disk.domain";
  std::filesystem::create_symlink("uuid", claim);
  std::filesystem::create_symlink("domain.pid", pid_link);
  EXPECT_TRUE(libvirt::is_pid_link_current(pid_link));
  std::filesystem::remove(claim);
  EXPECT_FALSE(libvirt::is_pid_link_current(pid_link));

  const std::array<timeval, 2> earlier_times{};
  ASSERT_EQ(lutimes(pid_link.c_str(), earlier_times.data()), 0);
  std::filesystem::create_symlink("uuid", claim);
  EXPECT_FALSE(libvirt::is_pid_link_current(pid_link));
}

}  // namespace
}  // namespace flowdisk
