// What the key of a host's libvirt hook may do and learn.
#include <gmock/gmock.h>

#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;

class HookKey : public testing::Test {
 protected:
  HookKey() {
    pool.create_disk("vm", "abcd");
    pool.take_snapshot("vm@a");
    pool.attach_export("vm");
  }

  ApiResponse send_as_hook(const std::string& host, const std::string& operation, Json body = {}) {
    body["host"] = host;
    std::optional<ApiResponse> response;
    pool.find_leader()->get_role().handle_request(
        {.method = "POST",
         .path = "/v1/disks/vm/" + operation,
         .body = body.dump(),
         .role = Role::kHook,
         .client_name = host},
        [&](ApiResponse result) { response = std::move(result); });
    EXPECT_TRUE(pool.wait_until([&] { return response.has_value(); }));
    return response.value();
  }

  SnapshotPool pool;
};

TEST_F(HookKey, TakesBackNoDiskThatWasDetachedByForce) {
  pool.send_request("POST", "disks/vm/detach", {{"force", true}});
  EXPECT_EQ(send_as_hook("host-0", "detach").status, 200);
  EXPECT_EQ(send_as_hook("host-0", "attach").status, 403);
  pool.send_request("POST", "disks/vm/detach", {{"host", "host-0"}});
  pool.send_request("POST", "snapshots/vm@a/rollback");
  EXPECT_EQ(send_as_hook("host-0", "attach").status, 403);

  pool.attach_export("vm");
  pool.detach_export("vm");
  EXPECT_EQ(send_as_hook("host-0", "attach").status, 200);
}

TEST_F(HookKey, ReadsNoRecordOfAnotherHostsDisk) {
  EXPECT_EQ(Json::parse(send_as_hook("host-1", "detach", {{"if_attached", true}}).body),
            Json({{"name", "vm"}, {"ended_vhost_user_socket", nullptr}}));
  EXPECT_EQ(Json::parse(send_as_hook("host-1", "check-restore").body).at("disk_id"), nullptr);
}

TEST_F(HookKey, OnlyAnAdminConfirmsThatAFencedVmHasNoImage) {
  pool.send_request("POST", "disks/vm/detach", {{"force", true}});
  EXPECT_EQ(send_as_hook("host-0", "detach", {{"has_saved_vm", true}}).status, 200);
  // The failed start of another domain with the disk sends this.
  EXPECT_EQ(send_as_hook("host-0", "detach").status, 200);
  EXPECT_EQ(send_as_hook("host-0", "check-restore", {{"has_saved_vm", true}}).status, 409);
  pool.send_request("POST", "disks/vm/detach", {{"host", "host-0"}});
  EXPECT_EQ(send_as_hook("host-0", "check-restore").status, 200);
}

}  // namespace
}  // namespace flowdisk::sim
