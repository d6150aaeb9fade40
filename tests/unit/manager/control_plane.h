#pragma once

#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"
#include "synthetic_hosts/synthetic_host.h"

namespace flowdisk::sim {

using Json = nlohmann::json;

class SyntheticHostNode final : public RoleNode<SyntheticHost, std::vector<NodeAddress>> {
 public:
  using RoleNode::RoleNode;
  ~SyntheticHostNode() override { crash(); }

 private:
  void start_role(SimProcess& process, Network& network, MetadataStore& metadata) override;
};

/// Three managers, four idle servers of 2,000 units/s, and the synthetic hosts "a", "b" and "c".
class ControlPlaneTest : public testing::Test {
 protected:
  explicit ControlPlaneTest(uint64_t seed = 1, PoolVersion pool_version = kCurrentPoolVersion);

  /// These expect a success and return its body.
  Json send_request(const std::string& method, const std::string& target, const Json& body = {});
  Json get_json(const std::string& target) { return send_request("GET", target); }
  /// Expects `status`, a message that contains `text`, and unchanged disks and policies.
  void expect_refusal(const std::string& method, const std::string& target, const Json& body,
                      int status, const std::string& text);

  /// Returns the body that creates a disk with `fields`.
  static Json make_disk(const std::string& name, Json fields = Json::object());
  void create_attached_disk(const std::string& name, const std::string& host,
                            const Json& fields = Json::object());
  SyntheticHostNode& get_host_node(const std::string& name) { return *hosts_.at(name); }
  SyntheticHost& get_host(const std::string& name) { return get_host_node(name).get_role(); }
  /// Crashes the leader, and returns once the hosts have reported to the next one.
  void replace_leader();

  SimCluster cluster;
  /// By disk name. A disk without an entry is idle.
  std::map<std::string, SyntheticDemand> demands;

 private:
  std::map<std::string, std::unique_ptr<SyntheticHostNode>> hosts_;
};

}  // namespace flowdisk::sim
