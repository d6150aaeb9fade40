// A request with "expected_id" reaches no other disk or snapshot that has taken the name.
#include "simulation/snapshot_pool.h"

namespace flowdisk::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(ExpectedId, ProtectsALaterDiskOfTheSameName) {
  SnapshotPool pool;
  pool.create_disk("vm", "aaaa");
  const std::string former_id = pool.get_json("disks/vm").at("id");
  pool.send_request("DELETE", "disks/vm");
  pool.create_disk("vm", "bbbb");
  const std::string id = pool.get_json("disks/vm").at("id");
  const auto is_refused = HasSubstr("has the id " + id);

  EXPECT_THAT(
      pool.get_refusal("POST", "disks/vm/attach", {{"host", "host-0"}, {"expected_id", former_id}}),
      is_refused);
  EXPECT_THAT(pool.get_refusal("DELETE", "disks/vm", {{"purge", true}, {"expected_id", former_id}}),
              is_refused);
  pool.send_request("POST", "disks/vm/attach", {{"host", "host-0"}, {"expected_id", id}});
  CharacterClient client(pool, pool.attach_export("vm"));
  EXPECT_THAT(
      pool.get_refusal("POST", "disks/vm/detach", {{"force", true}, {"expected_id", former_id}}),
      is_refused);
  EXPECT_EQ(client.read_text(), "bbbb");

  pool.send_request("POST", "disks/vm/detach", {{"force", true}, {"expected_id", id}});
  pool.send_request("DELETE", "disks/vm", {{"expected_id", id}});
  EXPECT_THAT(pool.list_values("disks", "name"), IsEmpty());
}

TEST(ExpectedId, ProtectsTheReaderOfALaterSnapshotOfTheSameName) {
  SnapshotPool pool;
  pool.create_disk("vm", "aaaa");
  pool.take_snapshot("vm@a");
  const std::string former_id = pool.get_json("snapshots/vm@a").at("id");
  pool.send_request("DELETE", "snapshots/vm@a");
  pool.take_snapshot("vm@a");
  const std::string id = pool.get_json("snapshots/vm@a").at("id");
  pool.attach_export("vm@a");

  EXPECT_THAT(pool.get_refusal("POST", "snapshots/vm@a/detach",
                               {{"host", "host-0"}, {"force", true}, {"expected_id", former_id}}),
              HasSubstr("has the id " + id));
  EXPECT_THAT(pool.get_json("snapshots/vm@a").at("hosts"), ElementsAre("host-0"));
  pool.send_request("POST", "snapshots/vm@a/detach", {{"host", "host-0"}, {"expected_id", id}});
  EXPECT_THAT(pool.get_json("snapshots/vm@a").at("hosts"), IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
