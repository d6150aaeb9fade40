// An NBD client for disks that hold one character in each block.
#pragma once

#include "sim/cluster/cluster.h"

namespace flowdisk::sim {

inline constexpr uint64_t kCharacterBytes = 64 * kKiB;

/// Its requests run the simulation until their replies.
class BlockClient : private NbdConnection::Observer {
 public:
  /// Runs the simulation until `is_connected`, or a timeout.
  BlockClient(SimCluster& cluster, const std::string& socket_path);

  bool is_connected() const { return connection_.is_negotiated(); }
  /// Returns false after an error or a timeout.
  bool write_block(size_t index, char character);
  /// A block of zeros reads as '.', an error as '!' and mixed contents as '?'.
  std::string read_characters(size_t block_count);
  /// Returns an empty string after an error or a timeout.
  std::string read_block(size_t index);
  /// These two return at once, and run `on_done` after the reply.
  void start_read(size_t index, Task on_done);
  void start_write(size_t index, char character, Task on_done);

 private:
  void handle_negotiated() final {}
  void handle_reply(uint64_t cookie, uint32_t error_number, ByteSpan data) final;
  void handle_disconnected() final {}
  bool wait_for_reply();

  SimCluster& cluster_;
  NbdConnection connection_;
  std::optional<char> reply_;
  std::string data_;
  Task on_reply_;
};

}  // namespace flowdisk::sim
