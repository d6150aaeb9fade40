// One counterexample per safety rule: it breaks P1 or P2 without the rule, and not with it.
#include <gmock/gmock.h>

#include "base/safety_rule.h"
#include "sim/cluster/last_commit.h"
#include "simulation/single_group_cluster.h"

namespace flowdisk::sim {
namespace {

using enum check::RequestType;
constexpr ByteRange kBlock = SingleGroupCluster::kBlock;

void drain_server(SingleGroupCluster& cluster, ServerId server) {
  EXPECT_EQ(cluster.call_api("POST", fmt::format("/v1/servers/server-{}/drain", server)).status,
            200);
}

void withhold_maps(SingleGroupCluster& cluster, Node& node) {
  cluster.get_network().block_both_ways({node.get_name(), SimMetadata::kMachine});
  SingleGroupCluster::delay_messages(node, [](const Message& message) {
    return message.client.has_map_reply() || message.peer.has_map() ||
           message.peer.heartbeat_reply().has_map() || message.peer.has_map_difference() ||
           message.peer.heartbeat_reply().has_map_difference();
  });
}

void write_with_old_map_after_scan(SingleGroupCluster& cluster) {
  withhold_maps(cluster, cluster.get_host(0));
  drain_server(cluster, 1);
  const BlockStore& store = *cluster.get_server(2).get_role().get_store();
  cluster.wait_until([&] { return store.get_group_bytes(0) > 0; });
  cluster.write_block();
}

void write_from_deposed_host(SingleGroupCluster& cluster) {
  DiskClient& old_client = cluster.move_disk();
  cluster.write_block();
  old_client.execute_request(kWrite, kBlock);
}

void queue_write_while_fence_passes(SingleGroupCluster& cluster) {
  SimDisk& other_disk = cluster.add_disk({.host = 1, .reservation = 5000});
  cluster.run_for(100ms);
  cluster.get_server(1).device.set_stuck(true);
  // These writes must fill the store's window, including its room for priority jobs. Otherwise the
  // partial write starts before the fence.
  other_disk.get_client().submit_request(kWrite, {0, 4 * kMiB});
  cluster.run_for(250ms);
  cluster.start_partial_write(1);
  cluster.move_disk();
  cluster.run_for(100ms);
  cluster.get_server(1).device.set_stuck(false);
  cluster.read_block();
}

void deliver_old_copy_of_resent_write(SingleGroupCluster& cluster) {
  cluster.cut_direct_paths(0);
  cluster.write_block();
  cluster.write_block();
}

void write_to_stuck_device(SingleGroupCluster& cluster) {
  cluster.get_server(1).device.set_stuck(true);
  cluster.start_write();
}

void resend_write_to_stuck_device(SingleGroupCluster& cluster) {
  write_to_stuck_device(cluster);
  cluster.get_network().reset_connections({"host-0", "server-1"});
  cluster.run_for(500ms);
}

void lose_fence_with_power(SingleGroupCluster& cluster) {
  DiskClient& old_client = cluster.disk.get_client();
  std::vector<DeviceImage> images;
  for (ServerNode* server : cluster.get_servers()) {
    server->device.set_stuck(true);
    images.push_back(server->device.get_durable_image());
  }
  HostNode& clone = cluster.clone_owner();
  cluster.run_for(300ms);
  clone.set_paused(true);
  cluster.crash_all_servers();
  for (ServerId index = 0; index < images.size(); ++index) {
    ServerNode& server = cluster.get_server(index);
    server.device.restore_image(images[index]);
    server.device.set_stuck(false);
    server.start();
  }
  cluster.run_for(3s);
  SingleGroupCluster::delay_messages(cluster.get_server(0), &Message::is_write);
  old_client.execute_request(kWrite, kBlock, 1s);
  cluster.crash_owner();
  clone.set_paused(false);
}

void read_from_isolated_replica(SingleGroupCluster& cluster) {
  cluster.disk.start_workload({.rate = 100, .write_share = 0, .range = kBlock});
  // An idle connection has no lease. With two paths, these reads use each connection to server 1.
  cluster.get_network().block_both_ways({"host-0", "server-0"});
  cluster.run_for(2s);
  cluster.isolate_machines({"host-0", "server-1"});
  cluster.move_disk();
  cluster.write_block();
  cluster.run_for(1s);
  cluster.disk.stop_workloads();
}

void write_with_one_server(SingleGroupCluster& cluster) {
  for (const ServerId server : {3, 2, 1}) {
    cluster.crash_and_evict(server);
  }
  cluster.write_block();
}

void read_from_isolated_last_server(SingleGroupCluster& cluster) {
  for (const ServerId server : {3, 2, 1}) {
    cluster.crash_and_evict(server);
  }
  cluster.isolate_machines({"host-0", "server-0"});
  cluster.get_server(1).start();
  cluster.get_server(2).start();
  cluster.wait_until_up(0, false);
  DiskClient& old_client = cluster.move_disk();
  EXPECT_TRUE(cluster.write_block());
  old_client.submit_request(kRead, kBlock);
  cluster.run_for(1s);
}

void fence_with_last_server(SingleGroupCluster& cluster) {
  cluster.crash_and_evict(3);
  cluster.crash_and_evict(2);
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  cluster.run_for(5s);
  cluster.get_server(0).crash();
  const auto partition = cluster.get_network().block_both_ways({"host-1"});
  cluster.block_backfill(2);
  for (const ServerId server : {2, 1}) {
    cluster.get_server(server).start();
    cluster.wait_until_up(server);
  }
  cluster.wait_until_up(0, false);
  cluster.run_for(2s);
  cluster.get_network().heal(partition);
  cluster.read_block();
  cluster.crash_and_evict(1);
  cluster.get_server(2).frame_filter = nullptr;
  cluster.get_server(0).start();
  cluster.wait_until_up(0);
  cluster.read_block();
}

void change_members_during_write(SingleGroupCluster& cluster) {
  cluster.block_backfill(2);
  cluster.start_partial_write(0);
  cluster.crash_and_evict(1);
}

void read_unacknowledged_write_then_lose_it(SingleGroupCluster& cluster) {
  // A write overtakes only the earlier reads of another connection.
  DiskClient& reader = cluster.disk.connect_reader(cluster.disk.get_client().get_socket_path());
  EXPECT_TRUE(reader.execute_request(kRead, kBlock));
  SingleGroupCluster::delay_messages(
      cluster.get_server(1),
      [](const Message& message) { return message.sender == "host-0" && !message.is_write; }, 10ms);
  for (int index = 0; index < 16; ++index) {
    reader.submit_request(kRead, kBlock);
  }
  cluster.run_for(1ms);
  cluster.start_partial_write(1);
  cluster.run_for(20ms);
  cluster.crash_owner();
  cluster.crash_and_evict(1);
  cluster.move_disk();
  cluster.read_block();
}

void overtake_write_with_trim(SingleGroupCluster& cluster) {
  constexpr ByteRange kUnwrittenBlock{kUnitBytes, kUnitBytes};
  SingleGroupCluster::delay_messages(cluster.get_server(1), &Message::is_write, 100ms);
  cluster.start_write(kUnwrittenBlock);
  // The front end orders the requests of one connection.
  DiskClient& old_client = cluster.disk.get_client();
  old_client.close();
  cluster.disk.connect_client("host-0", old_client.get_socket_path())
      .execute_request(kTrim, kUnwrittenBlock);
}

void attach_without_member_that_holds_write(SingleGroupCluster& cluster) {
  cluster.leave_write_in_doubt(1);
  SingleGroupCluster::delay_messages(
      cluster.get_server(1),
      [](const Message& message) { return message.client.has_open_request(); }, 1s);
  cluster.move_disk();
  cluster.read_block();
}

void read_in_doubt_range_from_each_member(SingleGroupCluster& cluster) {
  cluster.leave_write_in_doubt(1);
  cluster.move_disk();
  cluster.read_block();
  cluster.disk.start_workload({.write_share = 0, .range = kBlock});
  cluster.run_for(20ms);
  cluster.crash_and_evict(1);
  cluster.disk.stop_workloads();
}

void write_from_fenced_agent_after_both_members_were_wiped(SingleGroupCluster& cluster) {
  DiskClient& old_client = cluster.disk.get_client();
  cluster.get_host(0).set_paused(true);
  HostNode& clone = cluster.clone_owner();
  cluster.write_block();
  clone.set_paused(true);
  for (const ServerId server : {0, 1}) {
    cluster.crash_and_evict(server);
    cluster.get_server(server).device.wipe();
    cluster.get_server(server).start();
    cluster.wait_until_up(server);
    cluster.run_for(4s);
  }
  cluster.get_host(0).set_paused(false);
  old_client.execute_request(kWrite, kBlock);
  clone.set_paused(false);
}

void scan_source_that_has_old_map(SingleGroupCluster& cluster) {
  withhold_maps(cluster, cluster.get_host(0));
  withhold_maps(cluster, cluster.get_server(0));
  withhold_maps(cluster, cluster.get_server(1));
  drain_server(cluster, 1);
  cluster.run_for(4s);
  cluster.write_block();
}

void evict_member_with_write_in_doubt(SingleGroupCluster& cluster) {
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  EXPECT_TRUE(cluster.read_block());
}

void move_write_in_doubt_to_new_member(SingleGroupCluster& cluster) {
  cluster.leave_write_in_doubt(0);
  drain_server(cluster, 0);
  cluster.run_for(5s);
  cluster.move_disk();
}

void evict_member_between_scan_and_promotion(SingleGroupCluster& cluster) {
  cluster.crash_and_evict(1);
  cluster.get_server(1).start();
  cluster.wait_until_up(1);
  cluster.run_for(100ms);
  cluster.get_server(1).set_paused(true);
  cluster.wait_until_up(1, false);
  cluster.run_for(100ms);
  cluster.write_block();
}

/// The servers' rules must hold by themselves, because a host may have lost its replay log.
void disable_replays() {
  removed_safety_rules |= uint64_t{1} << std::to_underlying(SafetyRule::kReplayWrites);
}

void restart_with_old_image(SingleGroupCluster& cluster) {
  disable_replays();
  DeviceImage image = cluster.get_server(1).device.get_durable_image();
  cluster.write_block();
  cluster.crash_all_servers();
  cluster.get_server(1).device.restore_image(std::move(image));
}

void restart_empty_while_partner_is_down(SingleGroupCluster& cluster) {
  disable_replays();
  cluster.crash_all_servers();
  cluster.get_server(1).device.wipe();
  for (const ServerId server : {1, 2, 3}) {
    cluster.get_server(server).start();
  }
  cluster.wait_until_up(0, false);
  cluster.read_block();
}

void lose_source_during_rebuild(SingleGroupCluster& cluster) {
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  cluster.crash_and_evict(0);
  cluster.read_block();
}

void merge_former_member_with_write_in_doubt(SingleGroupCluster& cluster) {
  cluster.block_backfill(2);
  evict_member_with_write_in_doubt(cluster);
  cluster.crash_and_evict(0);
  cluster.get_server(1).start();
  cluster.read_block();
}

void merge_successor_with_write_in_doubt(SingleGroupCluster& cluster) {
  evict_member_with_write_in_doubt(cluster);
  cluster.block_backfill(1);
  cluster.get_server(1).start();
  cluster.wait_until_up(1);
  cluster.crash_and_evict(2);
  cluster.crash_and_evict(0);
  cluster.get_server(2).start();
  cluster.read_block();
}

void corrupt_write_in_doubt(SingleGroupCluster& cluster) {
  cluster.leave_write_in_doubt(0);
  cluster.corrupt_last_write(0);
}

void merge_corrupt_write_after_power_loss(SingleGroupCluster& cluster) {
  corrupt_write_in_doubt(cluster);
  cluster.crash_all_servers();
  for (ServerNode* server : cluster.get_servers()) {
    server->start();
  }
  cluster.run_for(10s);
  cluster.move_disk();
}

void verify_against_corrupt_write(SingleGroupCluster& cluster) {
  corrupt_write_in_doubt(cluster);
  cluster.get_metadata().set_available(false);
  cluster.get_server(1).restart();
  cluster.run_for(1s);
  cluster.get_metadata().set_available(true);
  cluster.run_for(10s);
  cluster.move_disk();
}

void rebuild_from_corrupt_write(SingleGroupCluster& cluster) {
  corrupt_write_in_doubt(cluster);
  cluster.crash_and_evict(1);
  cluster.run_for(10s);
  cluster.get_server(1).start();
  cluster.run_for(20s);
  cluster.move_disk();
}

void rebuild_from_corrupt_write_after_substitute_failed(SingleGroupCluster& cluster) {
  cluster.block_backfill(2);
  cluster.crash_and_evict(1);
  cluster.write_block();
  cluster.run_for(1s);
  SingleGroupCluster::delay_messages(cluster.get_server(2), [](const Message& message) {
    return message.is_write || message.peer.sync_reply().has_end();
  });
  cluster.start_write();
  cluster.crash_owner();
  cluster.corrupt_last_write(0);
  cluster.crash_and_evict(2);
  cluster.get_server(1).start();
  cluster.run_for(20s);
  cluster.get_server(2).start();
  cluster.run_for(60s);
  cluster.move_disk();
}

void drain_partner_of_corrupt_write(SingleGroupCluster& cluster) {
  corrupt_write_in_doubt(cluster);
  drain_server(cluster, 1);
  cluster.run_for(60s);
  cluster.move_disk();
}

void damage_last_commit_and_start_partner_late(SingleGroupCluster& cluster) {
  ASSERT_TRUE(cluster.write_block());
  cluster.crash_owner();
  cluster.crash_all_servers();
  clear_sync_mark_flag(cluster.get_server(0).device);
  cluster.corrupt_last_write(0);
  for (const ServerId server : {0, 2, 3}) {
    cluster.get_server(server).start();
  }
  cluster.move_disk();
  cluster.run_for(10s);
  cluster.read_block();
}

void restart_with_recent_image_and_without_partner(SingleGroupCluster& cluster) {
  const DeviceImage image = cluster.get_server(1).device.get_durable_image();
  // Until the partner returns, the map does not name the only copy.
  cluster.get_holder_monitor().excuse_group(0);
  cluster.write_block();
  cluster.crash_all_servers();
  cluster.get_server(1).device.restore_image(image);
  for (const ServerId server : {1, 2, 3}) {
    cluster.get_server(server).start();
  }
  cluster.wait_until_up(0, false);
  cluster.read_block();
}

void merge_recent_image_after_power_loss_of_host(SingleGroupCluster& cluster) {
  const DeviceImage image = cluster.get_server(1).device.get_durable_image();
  cluster.get_holder_monitor().excuse_group(0);
  cluster.block_backfill(2);
  cluster.write_block();
  cluster.crash_and_evict(1);
  cluster.run_for(3s);
  cluster.get_host(0).restart(CrashKind::kPowerLoss);
  cluster.run_for(3s);
  cluster.crash_and_evict(0);
  cluster.get_server(1).device.restore_image(image);
  cluster.get_server(1).start();
  cluster.read_block();
}

void acknowledge_old_write_without_member(SingleGroupCluster& cluster) {
  cluster.start_partial_write(0);
  cluster.run_for(5s);
  cluster.crash_and_evict(1);
  cluster.run_for(3s);
}

void interrupt_catch_up(SingleGroupCluster& cluster) {
  cluster.crash_and_evict(1);
  cluster.write_block();
  cluster.block_backfill(1);
  cluster.get_server(1).start();
  cluster.wait_until_up(1);
  for (int count = 0; count < 3; ++count) {
    cluster.run_for(2s);
    cluster.disk.write_range({4 * kUnitBytes, kUnitBytes});
  }
  cluster.run_for(3s);
}

void catch_up_before_write_in_doubt_is_replaced(SingleGroupCluster& cluster) {
  // The journal then no longer has the first write of the block.
  for (int count = 0; count < 3; ++count) {
    cluster.disk.write_range({4 * kUnitBytes, kUnitBytes});
    cluster.run_for(3s);
  }
  cluster.leave_write_in_doubt(1);
  cluster.crash_and_evict(1);
  cluster.move_disk();
  cluster.read_block();
  SingleGroupCluster::delay_messages(cluster.get_server(1), [](const Message& message) {
    return !message.peer.sync_reply().extents().empty();
  });
  cluster.get_server(1).start();
  cluster.run_for(20s);
}

struct Counterexample {
  SafetyRule rule;
  const char* name;
  void (*run)(SingleGroupCluster&);
};

void PrintTo(const Counterexample& value, std::ostream* stream) { *stream << value.name; }

using enum SafetyRule;
constexpr Counterexample kCounterexamples[] = {
    {kCheckGroupEpoch, "CheckGroupEpoch", write_with_old_map_after_scan},
    {kCheckFence, "CheckFence", write_from_deposed_host},
    {kCheckAtAppend, "CheckAtAppend", queue_write_while_fence_passes},
    {kCompareVersions, "CompareVersions", deliver_old_copy_of_resent_write},
    {kReplyAfterDurable, "ReplyAfterDurable", write_to_stuck_device},
    {kReplyToDuplicateAfterDurable, "ReplyToDuplicateAfterDurable", resend_write_to_stuck_device},
    {kOpenAfterDurable, "OpenAfterDurable", lose_fence_with_power},
    {SafetyRule::kReadLease, "ReadLease", read_from_isolated_replica},
    {kTwoMembers, "TwoMembers", write_with_one_server},
    {kResendInNewEpoch, "ResendInNewEpoch", change_members_during_write},
    {kHoldReads, "HoldReads", read_unacknowledged_write_then_lose_it},
    {kTombstoneOverPendingWrite, "TombstoneOverPendingWrite", overtake_write_with_trim},
    {kFenceAllMembers, "FenceAllMembers", attach_without_member_that_holds_write},
    {kRepairInDoubt, "RepairInDoubt", read_in_doubt_range_from_each_member},
    {kWaitForLeases, "WaitForLeases", read_from_isolated_replica},
    {kCopyFences, "CopyFences", write_from_fenced_agent_after_both_members_were_wiped},
    {kCheckSourceEpoch, "CheckSourceEpoch", scan_source_that_has_old_map},
    {kReplaceSuperseded, "ReplaceSuperseded", evict_member_with_write_in_doubt},
    {kCopyInDoubt, "CopyInDoubt", move_write_in_doubt_to_new_member},
    {kCheckPromotionEpoch, "CheckPromotionEpoch", evict_member_between_scan_and_promotion},
    {kVerifyAfterRestart, "VerifyAfterRestart", restart_with_old_image},
    {kDetectStaleStore, "DetectStaleStore", restart_empty_while_partner_is_down},
    {kKeepLastCopy, "KeepLastCopy", lose_source_during_rebuild},
    {kLeaseFromEtcd, "LeaseFromEtcd", read_from_isolated_last_server},
    {kActivateBeforeFence, "ActivateBeforeFence", fence_with_last_server},
    {kDisputeHiddenWrites, "DisputeHiddenWritesOnFormerMember",
     merge_former_member_with_write_in_doubt},
    {kDisputeHiddenWrites, "DisputeHiddenWritesOnSuccessor", merge_successor_with_write_in_doubt},
    {kKeepIntactVersion, "KeepIntactVersionInMerge", merge_corrupt_write_after_power_loss},
    {kKeepIntactVersion, "KeepIntactVersionInVerification", verify_against_corrupt_write},
    {kKeepIntactVersion, "KeepIntactVersionOfFormerMember", rebuild_from_corrupt_write},
    {kKeepIntactVersion, "KeepIntactVersionOfSubstitute",
     rebuild_from_corrupt_write_after_substitute_failed},
    {kKeepIntactVersion, "KeepIntactVersionInMove", drain_partner_of_corrupt_write},
    {kJournalInDoubt, "JournalInDoubt", acknowledge_old_write_without_member},
    {kStoreCursorWhileComplete, "StoreCursorWhileComplete", interrupt_catch_up},
    {kCompareOwnDoubts, "CompareOwnDoubts", catch_up_before_write_in_doubt_is_replaced},
    {kAskAboutTornWrite, "AskAboutTornWrite", damage_last_commit_and_start_partner_late},
    {kReplayWrites, "ReplayWrites", restart_with_recent_image_and_without_partner},
    {kReplayToSubstitutes, "ReplayToSubstitutes", merge_recent_image_after_power_loss_of_host},
};

class SafetyRules : public testing::TestWithParam<Counterexample> {
 protected:
  void TearDown() override { removed_safety_rules = 0; }

  static std::vector<std::string> run_counterexample() {
    SingleGroupCluster cluster;
    GetParam().run(cluster);
    return cluster.heal_and_list_violations();
  }
};

TEST_P(SafetyRules, APromiseBreaksOnlyWithoutTheRule) {
  EXPECT_THAT(run_counterexample(), testing::IsEmpty());
  removed_safety_rules = uint64_t{1} << std::to_underlying(GetParam().rule);
  EXPECT_THAT(run_counterexample(), testing::Not(testing::IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(, SafetyRules, testing::ValuesIn(kCounterexamples),
                         testing::PrintToStringParamName());

TEST(SafetyRuleCoverage, EveryRuleHasACounterexample) {
  for (unsigned rule = 0; rule < kSafetyRuleCount; ++rule) {
    EXPECT_GT(
        std::ranges::count(kCounterexamples, static_cast<SafetyRule>(rule), &Counterexample::rule),
        0)
        << "rule " << rule;
  }
}

}  // namespace
}  // namespace flowdisk::sim
