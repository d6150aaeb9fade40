#include "protocol/attachment_token.h"
#include "protocol/metadata_keys.h"
#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

class Attachments : public ControlPlaneTest {
 protected:
  Attachments() { create_attached_disk("d", "a"); }

  const pb::Attachment* find_export(const std::string& host) {
    return get_host(host).find_attachment("d");
  }

  pb::Revocation get_only_revocation() {
    const auto entries =
        cluster.get_metadata().read_now(make_prefix_range(kRevocationPrefix, /*limit=*/0));
    pb::Revocation revocation;
    EXPECT_TRUE(entries.size() == 1 && revocation.ParseFromString(entries[0].value));
    return revocation;
  }

  void request_ownership(const std::string& host) {
    pb::ControlMessage message;
    message.mutable_ownership_request()->set_disk(find_export("a")->disk());
    get_host(host).send_message(message);
    cluster.run_for(500ms);
  }
};

TEST_F(Attachments, GivesATokenThatIsValidForOneHostOnly) {
  const std::string secret = cluster.get_metadata().find_entry(std::string(kSecretKey))->value;
  const pb::Attachment& attachment = *find_export("a");
  EXPECT_TRUE(verify_attachment_token(attachment.token(), secret, attachment.disk(), 1, "a"));
  EXPECT_FALSE(verify_attachment_token(attachment.token(), secret, attachment.disk(), 1, "b"));
}

TEST_F(Attachments, IgnoresARepeatedRequestAndRefusesConflicts) {
  send_request("POST", "/v1/disks/d/attach", {{"host", "a"}});
  EXPECT_EQ(get_json("/v1/disks/d")["attach_epoch"], 1);
  send_request("POST", "/v1/disks", make_disk("e"));
  get_host_node("c").crash();
  cluster.run_for(100ms);
  expect_refusal("POST", "/v1/disks/d/attach", {{"host", "b"}}, 409, "attached to host \"a\"");
  expect_refusal("POST", "/v1/disks/e/attach", {{"host", "z"}}, 404, "host \"z\" does not exist");
  expect_refusal("POST", "/v1/disks/e/attach", {{"host", "c"}}, 409, "not connected");
  expect_refusal("POST", "/v1/disks/d/detach", {{"host", "b"}}, 409, "not to host \"b\"");
  expect_refusal("DELETE", "/v1/disks/d", {}, 409, "detach it first");
  const Json valid = {{"disk", "e"}, {"host", "a"}};
  expect_refusal("POST", "/v1/bulk/attach", {{"attachments", {valid, valid}}}, 400, "twice");
  expect_refusal("POST", "/v1/bulk/attach",
                 {{"attachments", {valid, {{"disk", "f"}, {"host", "a"}}}}}, 404, "disk \"f\"");
}

TEST_F(Attachments, RevokesTheTokenOnDetachAndDropsTheDataOnPurge) {
  send_request("POST", "/v1/disks/d/detach");
  EXPECT_EQ(find_export("a"), nullptr);
  EXPECT_EQ(get_only_revocation().minimum_attach_epoch(), 2U);
  EXPECT_FALSE(get_only_revocation().is_deleted());
  send_request("POST", "/v1/disks/d/attach", {{"host", "b"}});
  EXPECT_TRUE(find_export("b")->is_predecessor_released());
  send_request("POST", "/v1/disks/d/detach");
  send_request("DELETE", "/v1/disks/d");
  EXPECT_FALSE(get_only_revocation().is_deleted());
  send_request("DELETE", "/v1/deleted-disks/d");
  EXPECT_TRUE(get_only_revocation().is_deleted());
}

TEST_F(Attachments, ForcesTheDiskOffASilentHostWithoutClaimingARelease) {
  get_host_node("a").set_paused(true);
  send_request("POST", "/v1/disks/d/attach", {{"host", "b"}, {"force", true}});
  EXPECT_EQ(find_export("b")->attach_epoch(), 2U);
  EXPECT_FALSE(find_export("b")->is_predecessor_released());
  EXPECT_EQ(get_only_revocation().minimum_attach_epoch(), 2U);
  get_host_node("a").set_paused(false);
  cluster.run_for(2s);
  EXPECT_EQ(find_export("a"), nullptr);
  EXPECT_EQ(get_json("/v1/events?type=disk_force_attached")["items"].size(), 1U);
}

TEST_F(Attachments, MovesTheOwnershipOnlyAfterTheSourceHasReleasedIt) {
  send_request("POST", "/v1/disks/d/attach", {{"host", "b"}, {"migrate", true}});
  EXPECT_TRUE(find_export("b")->token().empty());
  request_ownership("c");
  EXPECT_EQ(get_json("/v1/disks/d")["host"], "a");

  get_host("a").set_updates_held(true);
  request_ownership("b");
  EXPECT_TRUE(find_export("b")->is_standby());
  get_host("a").set_updates_held(false);
  cluster.run_for(10ms);
  EXPECT_TRUE(find_export("a")->is_standby());
  EXPECT_FALSE(find_export("b")->is_standby());
  EXPECT_TRUE(find_export("b")->is_predecessor_released());

  send_request("POST", "/v1/disks/d/detach", {{"host", "a"}});
  cluster.run_for(10ms);
  EXPECT_EQ(find_export("a"), nullptr);
  EXPECT_EQ(get_only_revocation().minimum_attach_epoch(), find_export("b")->attach_epoch());
}

TEST_F(Attachments, ReturnsTheDiskToTheSourceOfACancelledMigration) {
  send_request("POST", "/v1/disks/d/attach", {{"host", "b"}, {"migrate", true}});
  request_ownership("b");
  replace_leader();
  send_request("POST", "/v1/disks/d/detach", {{"host", "b"}});
  cluster.run_for(10ms);
  EXPECT_EQ(find_export("b"), nullptr);
  EXPECT_FALSE(find_export("a")->is_standby());
  EXPECT_EQ(find_export("a")->attach_epoch(), 3U);
}

}  // namespace
}  // namespace flowdisk::sim
