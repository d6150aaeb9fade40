#include "protocol/metadata_keys.h"
#include "protocol/revocation_store.h"
#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

class Revocations : public ControlPlaneTest {
 protected:
  static Json make_body(const std::string& role, const std::string& name, int minimum) {
    return {{"revocations", {{{"role", role}, {"name", name}, {"minimum_generation", minimum}}}}};
  }

  Result<> synchronize_list(RevocationList& list) {
    const auto metadata = cluster.get_metadata().open(process);
    RevocationStore store(*metadata, list);
    std::optional<Result<>> result;
    store.synchronize_list([&](const Result<>& value) { result = value; });
    cluster.wait_until([&] { return result.has_value(); });
    return result.value();
  }

  SimProcess process{cluster.get_simulation(), "node"};
  const std::string key{kRevokedKeysPrefix};
};

TEST_F(Revocations, AreStoredBeforeTheReplyAndNeverLowered) {
  send_request("POST", "/v1/revocations", make_body("host", "x", 4));
  send_request("POST", "/v1/revocations", make_body("host", "x", 2));
  RevocationList list;
  ASSERT_TRUE(synchronize_list(list));
  EXPECT_FALSE(list.check_key({{"host", "x"}, 2}));
  EXPECT_TRUE(list.check_key({{"host", "x"}, 4}));

  RevocationList other_authority("other");
  ASSERT_TRUE(synchronize_list(other_authority));
  EXPECT_TRUE(other_authority.check_key({{"host", "x"}, 0}));
}

TEST_F(Revocations, AreStoredAlthoughOneEtcdRequestTimesOut) {
  const Json owners = {{"owners", {{{"role", "host"}, {"name", "y"}}}}};
  for (const auto& [path, body] :
       {std::pair("/v1/revocations", make_body("host", "x", 2)), {"/v1/key-owners", owners}}) {
    SimMetadata& metadata = cluster.get_metadata();
    metadata.set_available(false);
    process.schedule_after(metadata.get_options().timeout / 2,
                           [&] { metadata.set_available(true); });
    send_request("POST", path, body);
  }
  RevocationList list;
  ASSERT_TRUE(synchronize_list(list));
  EXPECT_FALSE(list.check_key({{"host", "x"}, 0}));
  EXPECT_TRUE(list.get_known_owners().contains({"host", "y"}));
}

TEST_F(Revocations, BadInputChangesNothing) {
  Json body = make_body("host", "x", 1);
  body["revocations"].push_back(make_body("hosts", "y", 1)["revocations"][0]);
  expect_refusal("POST", "/v1/revocations", body, 400, "revocations[1]");
  expect_refusal("POST", "/v1/revocations", make_body("host", "a/b", 1), 400, "name");
  expect_refusal("POST", "/v1/revocations", make_body("host", "x", 0), 400, "minimum_generation");
  expect_refusal("POST", "/v1/revocations", {{"revocations", {1}}}, 400, "revocations[0]");
  EXPECT_TRUE(get_json("/v1/revocations")["items"].empty());
}

TEST_F(Revocations, ReturnToARestoredStoreButNotToAnEmptyOne) {
  RevocationList list;
  ASSERT_TRUE(list.admit_key({{"host", "x"}, 2}));
  for (ManagerNode* manager : cluster.get_managers()) {
    manager->crash();
  }
  SimMetadata& metadata = cluster.get_metadata();
  const std::string map_key(kMapKey);
  const std::string map = metadata.find_entry(map_key)->value;
  ASSERT_TRUE(metadata.commit_now({.mutations = {{map_key, std::nullopt}}}));
  EXPECT_FALSE(synchronize_list(list));
  EXPECT_FALSE(metadata.find_entry(key));

  ASSERT_TRUE(metadata.commit_now(
      {.mutations = {{key, encode_revocations({{{"admin", "y"}, 1}})}, {map_key, map}}}));
  ASSERT_TRUE(synchronize_list(list));
  EXPECT_EQ(decode_revocations(metadata.find_entry(key)->value).value(),
            MinimumGenerations({{{"admin", "y"}, 1}, {{"host", "x"}, 2}}));
}

TEST_F(Revocations, AnUnreadableListIsNotOverwritten) {
  ASSERT_TRUE(cluster.get_metadata().commit_now({.mutations = {{key, "\x08\x02"}}}));
  RevocationList list;
  list.merge_minimums({{{"host", "x"}, 1}});
  EXPECT_THAT(synchronize_list(list).error().message, testing::HasSubstr("format_version 2"));
  EXPECT_EQ(cluster.get_metadata().find_entry(key)->value, "\x08\x02");
}

}  // namespace
}  // namespace flowdisk::sim
