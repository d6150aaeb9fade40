#include "simulation/single_group_cluster.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cerrno>

#include "sim/cluster/stored_data.h"

namespace flowdisk::sim {

SingleGroupCluster::SingleGroupCluster(uint64_t disk_bytes, uint32_t store_format)
    : SimCluster(select_store_format(store_format, {.layout = {.group_count = 1}})),
      disk(add_disk({.size_bytes = disk_bytes})) {
  EXPECT_TRUE(write_block());
  get_network().block_both_ways({"host-0", "manager-0"});
  run_for(3s);
}

SingleGroupCluster::~SingleGroupCluster() {
  if (clone_) {
    clone_->crash();
  }
}

void SingleGroupCluster::start_write(ByteRange range) {
  disk.get_client().submit_request(check::RequestType::kWrite, range);
  run_for(20ms);
}

void SingleGroupCluster::start_partial_write(ServerId server) {
  delay_messages(get_server(1 - server), [](const Message& message) {
    return message.is_write && message.sender == "host-0";
  });
  start_write();
}

void SingleGroupCluster::crash_owner() {
  get_host(0).crash();
  disk.close_clients(get_host(0).config.socket_directory);
}

void SingleGroupCluster::leave_write_in_doubt(ServerId server) {
  start_partial_write(server);
  crash_owner();
}

DiskClient& SingleGroupCluster::move_disk() {
  DiskClient& old_client = disk.get_client();
  EXPECT_TRUE(attach_disk(disk, 1));
  return old_client;
}

HostNode& SingleGroupCluster::clone_owner() {
  HostConfig config = get_host(0).config;
  const std::string directory = std::exchange(config.socket_directory, "/run/clone");
  clone_.emplace(Environment{get_simulation(), get_network(), get_metadata()},
                 Identity{Role::kHost, config.name}, config);
  clone_->state_file = get_host(0).state_file;
  clone_->start();
  disk.connect_client(config.name, absl::StrReplaceAll(disk.get_client().get_socket_path(),
                                                       {{directory, config.socket_directory}}));
  return *clone_;
}

void SingleGroupCluster::crash_and_evict(ServerId server) {
  get_server(server).crash();
  wait_until_up(server, false);
  run_for(100ms);
}

void SingleGroupCluster::crash_all_servers() {
  for (ServerNode* server : get_servers()) {
    server->crash(CrashKind::kPowerLoss);
  }
}

void SingleGroupCluster::corrupt_last_write(ServerId server) {
  // Damage to a commit without a seal looks like a torn write.
  run_for(200ms);
  SimDevice& device = get_server(server).device;
  corrupt_sector(device, list_stored_sectors(device).back());
  counts_unreadable_data_ = true;
}

void SingleGroupCluster::leave_intact_copy_on_down_substitute() {
  crash_and_evict(1);
  ASSERT_TRUE(wait_until_replicated());
  SimDevice& device = get_server(0).device;
  corrupt_sector(device, list_stored_sectors(device).front());
  crash_and_evict(2);
  ASSERT_TRUE(wait_until_replicated());
}

void SingleGroupCluster::wait_until_up(ServerId server, bool is_up) {
  EXPECT_TRUE(wait_until([&] { return get_map().servers(server).is_up() == is_up; }));
}

void SingleGroupCluster::delay_messages(Node& node, Callback<bool(const Message&)> matches,
                                        Duration delay) {
  node.frame_filter = [matches = std::move(matches), delay](const Identity& peer,
                                                            const Frame& frame) mutable {
    Message message{.sender = peer.name};
    if (frame.type == MessageType::kIoRequest) {
      message.is_write = frame.decode<IoRequest>()->operation == Operation::kWrite;
    } else if (frame.type == MessageType::kClient) {
      frame.parse(message.client);
    } else if (frame.type == MessageType::kPeer) {
      frame.parse(message.peer);
    }
    if (message.client.has_audit()) {
      return kDropFrame;
    }
    return matches(message) ? delay : kDeliverFrame;
  };
}

void SingleGroupCluster::block_backfill(ServerId server) {
  delay_messages(get_server(server),
                 [](const Message& message) { return message.peer.sync_reply().has_end(); });
}

void SingleGroupCluster::drop_fetch_replies(Node& node) {
  delay_messages(node, [](const Message& message) {
    return !message.peer.sync_reply().extents().empty() && !message.peer.sync_reply().has_end();
  });
}

std::vector<std::string> SingleGroupCluster::heal_and_list_violations() {
  get_network().heal_all();
  for (const auto& node : get_nodes()) {
    node->frame_filter = nullptr;
  }
  for (ServerNode* server : get_servers()) {
    server->device.set_stuck(false);
    server->set_paused(false);
    server->start();
  }
  run_for(5s);
  // Ends the waits for messages that a filter has dropped.
  get_network().reset_connections({});
  run_for(15s);
  const bool is_readable = read_block() && is_fully_replicated();
  // Twice, so that two different copies conflict in whichever order they are read.
  read_every_copy(*this, disk);
  read_every_copy(*this, disk);
  std::vector<std::string> violations = list_safety_violations();
  if (std::ranges::count(disk.get_record().requests, EIO, &check::Request::error_number) > 0 &&
      counts_unreadable_data_) {
    violations.emplace_back("a read of acknowledged data failed with EIO");
  }
  EXPECT_TRUE(is_readable || !violations.empty());
  return violations;
}

void count_copied_bytes(SimCluster& cluster, uint64_t& byte_count) {
  for (ServerNode* server : cluster.get_servers()) {
    SingleGroupCluster::delay_messages(*server, [&byte_count](const Message& message) {
      byte_count += message.peer.sync_request().fetch().length();
      return false;
    });
  }
}

}  // namespace flowdisk::sim
