// P4 across each administrative command that touches a limited disk. The limit is the same before
// and after the command.
#include <gmock/gmock.h>

#include "check/limits.h"
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

constexpr uint64_t kLimit = 200;
/// 90% of a window's budget.
constexpr ByteRange kLargeRange{0, 7 * kMiB};

class CommandPool : public SnapshotPool {
 public:
  /// An empty `policy` selects the disk's own rates.
  explicit CommandPool(const std::string& policy) {
    for (const char* name : {"first", "second"}) {
      send_request("POST", "policies", {{"name", name}, {"type", "aggregated"}, {"limit", kLimit}});
    }
    send_request("POST", "policies", {{"name", "dedicated"}, {"limit", kLimit}});
    rates_ = policy.empty() ? Json{{"limit", kLimit}} : Json{{"policy", policy}};
    Json disk = rates_;
    disk.update({{"name", "vm"}, {"size_bytes", 16 * kMiB}});
    send_request("POST", "disks", disk);
    take_snapshot("vm@base");
  }

  /// `steps` are separated by '_'. Those before "load" are the setup.
  void run_steps(std::string_view steps, absl::FunctionRef<void()> run_load) {
    for (const auto part : std::views::split(steps, '_')) {
      const std::string step(part.begin(), part.end());
      SCOPED_TRACE(step);
      step == "load" ? run_load() : run_step(step);
    }
  }

  void read_large_range() {
    ASSERT_TRUE(client_->execute_request(check::RequestType::kRead, kLargeRange));
  }
  void read_sectors(Duration duration) {
    for (const double end = get_seconds() + to_seconds(duration); get_seconds() < end;) {
      ASSERT_TRUE(client_->execute_request(check::RequestType::kRead, {0, kSectorBytes}));
    }
  }
  check::LimitResult check_limit() const { return check::check_limits(history_.record); }

 private:
  void connect_client(const Json& attached) {
    client_.emplace(get_client_environment(), history_, get_socket_path(attached), owner_count_++);
  }
  void attach_disk(const Json& body) {
    connect_client(send_request("POST", "disks/vm/attach", body));
  }
  void set_policy(const Json& body) { send_request("PUT", "disks/vm/policy", body); }
  void close_client() {
    client_.reset();
    run_for(300ms);
  }

  void run_step(const std::string& step) {
    Json reader = rates_;
    reader["host"] = "host-0";
    const std::map<std::string, std::function<void()>> steps{
        {"attach", [&] { attach_disk({{"host", "host-0"}}); }},
        {"move", [&] { attach_disk({{"host", "host-1"}, {"force", true}}); }},
        {"migrate", [&] { attach_disk({{"host", "host-1"}, {"migrate", true}}); }},
        {"detach",
         [&] {
           close_client();
           detach_export("vm");
         }},
        {"forcedetach", [&] { send_request("POST", "disks/vm/detach", {{"force", true}}); }},
        {"attachreader",
         [&] {
           history_.record.info.name = "vm@base";
           connect_client(send_request("POST", "snapshots/vm@base/attach", reader));
         }},
        {"detachreader",
         [&] {
           close_client();
           detach_export("vm@base");
         }},
        {"snapshot", [&] { take_snapshot("vm@next"); }},
        {"rollback", [&] { send_request("POST", "snapshots/vm@base/rollback"); }},
        {"delete", [&] { send_request("DELETE", "disks/vm"); }},
        {"recover", [&] { send_request("POST", "deleted-disks/vm/recover"); }},
        {"resize", [&] { send_request("POST", "disks/vm/resize", {{"size_bytes", 32 * kMiB}}); }},
        {"reserve", [&] { send_request("PUT", "disks/vm/space", {{"reserve_space", true}}); }},
        {"weight", [&] { send_request("PUT", "policies/first", {{"weight", 50}}); }},
        {"join", [&] { set_policy({{"policy", "second"}}); }},
        {"dedicate", [&] { set_policy({{"policy", "dedicated"}}); }},
        {"leave", [&] { set_policy({{"leave_policy", true}, {"limit", kLimit}}); }},
        {"restart", [&] { get_host(0).restart(); }},
        {"crash", [&] { get_host(0).crash(); }},
        {"failover", [&] { find_leader()->restart(); }}};
    steps.at(step)();
  }

  Json rates_;
  DiskHistory history_{get_simulation(), {.name = "vm", .limit = kLimit}};
  std::optional<DiskClient> client_;
  uint16_t owner_count_ = 0;
};

/// The parameters are the steps, and the policy at the start.
class LimitAcrossCommands : public testing::TestWithParam<std::tuple<std::string, std::string>> {};

INSTANTIATE_TEST_SUITE_P(
    Steps, LimitAcrossCommands,
    testing::Combine(
        testing::Values(
            "attach_load_join", "attach_load_leave", "attach_load_dedicate",
            "attach_load_join_leave", "attach_load_weight", "attach_load_snapshot",
            "attach_load_resize", "attach_load_reserve", "attach_load_move", "attach_load_migrate",
            "attach_load_join_migrate", "attach_load_join_move", "attach_load_migrate_join",
            "attach_load_migrate_leave", "attach_load_join_restart", "attach_load_restart_join",
            "attach_load_restart_leave", "attach_load_detach_attach",
            "attach_load_detach_attach_join", "attach_load_detach_join_attach",
            "attach_load_detach_leave_attach", "attach_load_detach_snapshot_attach",
            "attach_load_detach_delete_recover_attach",
            "attach_load_detach_delete_recover_join_attach", "attach_load_detach_rollback_attach",
            "attach_load_detach_rollback_rollback_attach",
            "attach_load_detach_rollback_snapshot_attach",
            "attach_load_detach_rollback_join_attach",
            "attach_load_detach_rollback_failover_attach",
            "attach_load_detach_failover_rollback_attach",
            "attach_load_detach_failover_join_attach", "attach_load_forcedetach_rollback_attach",
            "attach_load_join_crash_move", "attach_load_join_detach_failover_attach",
            "attach_load_detach_join_failover_attach", "attach_load_join_failover_crash_move",
            "attachreader_load_detachreader_attachreader",
            "attachreader_load_detachreader_failover_attachreader"),
        testing::Values("", "first")),
    [](const auto& info) {
      return std::get<0>(info.param) + (std::get<1>(info.param).empty() ? "_own" : "_aggregated");
    });

TEST_P(LimitAcrossCommands, ExceedsNoWindow) {
  const auto& [steps, policy] = GetParam();
  for (const auto [is_large_before, is_large_after] :
       {std::pair(true, true), std::pair(true, false), std::pair(false, true)}) {
    CommandPool pool(policy);
    pool.run_steps(steps, [&] {
      pool.run_for(8s);
      is_large_before ? pool.read_large_range() : pool.read_sectors(6s);
    });
    if (is_large_after) {
      pool.read_large_range();
    }
    pool.read_sectors(12s);
    const check::LimitResult result = pool.check_limit();
    EXPECT_EQ(result.exceeded_count, 0)
        << "is_large_before " << is_large_before << ", is_large_after " << is_large_after
        << ", peak_ratio " << result.peak_ratio;
    EXPECT_GT(result.peak_ratio, 0.9);
  }
}

}  // namespace
}  // namespace flowdisk::sim
