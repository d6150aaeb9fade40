#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

constexpr uint32_t kServerCount = 4;

}  // namespace

void SyntheticHostNode::start_role(SimProcess& process, Network& network, MetadataStore&) {
  service = std::make_unique<SyntheticHost>(process, network, config, kServerCount);
}

ControlPlaneTest::ControlPlaneTest(uint64_t seed, PoolVersion pool_version)
    : cluster({.seed = seed,
               .server_count = kServerCount,
               .host_count = 0,
               .coordinator_count = 1,
               .manager_count = 3,
               .pool_version = pool_version}) {
  const Environment environment{cluster.get_simulation(), cluster.get_network(),
                                cluster.get_metadata()};
  for (const std::string name : {"a", "b", "c"}) {
    hosts_[name] = std::make_unique<SyntheticHostNode>(environment, Identity{Role::kHost, name},
                                                       cluster.get_server(0).config.managers);
    hosts_[name]->start();
    get_host(name).compute_demand = [this](const pb::Attachment& attachment) {
      return demands[attachment.name()];
    };
  }
  cluster.run_for(1s);
}

Json ControlPlaneTest::send_request(const std::string& method, const std::string& target,
                                    const Json& body) {
  ApiResult result = cluster.call_api(method, target, body);
  EXPECT_EQ(result.status / 100, 2) << method << " " << target << ": " << result.body;
  return std::move(result.body);
}

void ControlPlaneTest::expect_refusal(const std::string& method, const std::string& target,
                                      const Json& body, int status, const std::string& text) {
  const auto list_catalog = [&] { return Json{get_json("/v1/disks"), get_json("/v1/policies")}; };
  const Json catalog = list_catalog();
  ApiResult result = cluster.call_api(method, target, body);
  EXPECT_EQ(result.status, status) << method << " " << target << ": " << result.body;
  EXPECT_THAT(result.body.value("/error/message"_json_pointer, ""), testing::HasSubstr(text));
  EXPECT_EQ(list_catalog(), catalog);
}

Json ControlPlaneTest::make_disk(const std::string& name, Json fields) {
  fields.emplace("name", name);
  fields.emplace("size_bytes", kGiB);
  return fields;
}

void ControlPlaneTest::create_attached_disk(const std::string& name, const std::string& host,
                                            const Json& fields) {
  send_request("POST", "/v1/disks", make_disk(name, fields));
  send_request("POST", "/v1/disks/" + name + "/attach", {{"host", host}});
}

void ControlPlaneTest::replace_leader() {
  cluster.find_leader()->crash();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader() != nullptr; }));
  cluster.run_for(1500ms);
}

}  // namespace flowdisk::sim
