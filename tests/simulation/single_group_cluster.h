#pragma once

#include "protocol/client.pb.h"
#include "protocol/peer.pb.h"
#include "sim/cluster/cluster.h"
#include "store/format.h"

namespace flowdisk::sim {

inline ClusterOptions select_store_format(uint32_t store_format, ClusterOptions options = {}) {
  options.server.migrates_store = store_format == store::kSecondFormat;
  return options;
}

/// A received frame. The messages that it does not carry are empty.
struct Message {
  std::string sender;
  bool is_write = false;
  pb::ClientMessage client;
  pb::PeerMessage peer;
};

/// The steps of scripted protocol tests. The only group has home servers 0 and 1, and server 2 is
/// its first substitute. The disk is attached to host 0, which cannot reach the manager, and
/// `kBlock` has been written once.
class SingleGroupCluster : public SimCluster {
 public:
  static constexpr ByteRange kBlock{0, kUnitBytes};

  explicit SingleGroupCluster(uint64_t disk_bytes = 64 * kKiB,
                              uint32_t store_format = store::kSecondFormat);
  ~SingleGroupCluster();

  /// A request that has no reply after 5 seconds stays pending.
  bool write_block() { return disk.write_range(kBlock, 5s); }
  bool read_block() { return disk.read_range(kBlock, 5s); }
  /// Submits a write and runs until it has reached the servers.
  void start_write(ByteRange range = kBlock);
  /// Starts a write that only the home server `server` receives.
  void start_partial_write(ServerId server);
  /// Crashes host 0 and its VM.
  void crash_owner();
  void leave_write_in_doubt(ServerId server);

  /// Attaches the disk to host 1 without the knowledge of host 0. Returns the old client.
  DiskClient& move_disk();
  /// Starts a second agent with the identity and state file of host 0, as on a cloned machine, and
  /// connects a new client to it. No revocation separates the two agents.
  HostNode& clone_owner();

  void crash_and_evict(ServerId server);
  void crash_all_servers();
  /// Flips a bit in the last sector that `server` has stored. A later `EIO` is a violation.
  void corrupt_last_write(ServerId server);
  /// Afterwards, servers 0 and 3 are the members and have lost `kBlock`. Servers 1 and 2 are down.
  void leave_intact_copy_on_down_substitute();
  void wait_until_up(ServerId server, bool is_up = true);
  /// Replaces the node's filter. It also drops audits, so that hosts do not resend.
  static void delay_messages(Node& node, Callback<bool(const Message&)> matches,
                             Duration delay = kDropFrame);
  /// Lets `server` copy fences, but no data.
  void block_backfill(ServerId server);
  /// Lets `node` list the extents of its peers, but copy no data.
  static void drop_fetch_replies(Node& node);

  /// Ends all server and network faults, reads through the client and from both copies, and returns
  /// the violations of P1 and P2.
  std::vector<std::string> heal_and_list_violations();

  SimDisk& disk;

 private:
  std::optional<HostNode> clone_;
  bool counts_unreadable_data_ = false;
};

/// Replaces the servers' filters, and adds to `byte_count` what they fetch from each other.
void count_copied_bytes(SimCluster& cluster, uint64_t& byte_count);

}  // namespace flowdisk::sim
