#include "config/cluster_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/cluster_edits.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kClusterText = R"(io_threads = 1
[[etcd]]
name = "etcd"
address = "control"
[[managers]]
name = "manager"
address = "control"
[[hosts]]
name = "host-{1..2}"
[[servers]]
name = "server-{1..3}"
address = ["a{1..3}", "b{4..6}:9000"]
failure_domain = "rack-{x,y,z}"
size = "1G"
io_threads = 2
)";

std::string get_failure_after_edit(const char* original, const std::string& replacement) {
  try {
    parse_cluster_config(absl::StrReplaceAll(kClusterText, {{original, replacement}}), "c.toml");
  } catch (const Failure& failure) {
    return failure.what();
  }
  return "no failure";
}

TEST(ClusterConfig, PairsEachNameWithItsValues) {
  const ClusterConfig config = parse_cluster_config(kClusterText, "c.toml");
  const NodeEntry& server = *config.find_node("server-2");
  EXPECT_THAT(server.describe_server().addresses, ElementsAre("a2:7400", "b5:9000"));
  EXPECT_EQ(server.failure_domain, "rack-y");
  EXPECT_EQ(server.device, "/var/lib/flowdisk/server-2/device");
  EXPECT_EQ(server.io_thread_count, 2);
  EXPECT_EQ(config.find_node("host-2")->io_thread_count, 1);
}

TEST(ClusterConfig, DrivesGiveEachMachineSeveralServers) {
  const std::string text = std::string(kClusterText) + R"(
[[servers]]
name = "store-{01..16}"
address = ["10.1.0.{1..16}", "10.2.0.{1..16}:8000"]
failure_domain = "rack-{1..16}"
drives = ["{0..4}", "{6..12}"]
device = "/dev/flowdisk/{drive}"
)";
  const ClusterConfig config = parse_cluster_config(text, "c.toml");
  EXPECT_EQ(config.list_servers().size(), 3 + 192);
  const NodeEntry& server = *config.find_node("store-02-11");
  EXPECT_THAT(server.describe_server().addresses, ElementsAre("10.1.0.2:7511", "10.2.0.2:8011"));
  EXPECT_EQ(server.failure_domain, "rack-2");
  EXPECT_EQ(server.device, "/dev/flowdisk/11");
  EXPECT_EQ(server.state_directory, "/var/lib/flowdisk/store-02-11");
  EXPECT_EQ(config.find_node("store-02-5"), nullptr);
}

TEST(ClusterConfig, RejectsInvalidDrives) {
  const auto get_failure = [](const std::string& lines) {
    return get_failure_after_edit("io_threads = 2", lines);
  };
  for (const char* drives :
       {R"("{0,00}")", "'{a,b}'", "'{99..100}'", "'{+1,2}'", "'12'", "12", "[0, 1]"}) {
    EXPECT_THAT(get_failure(fmt::format("drives = {}", drives)), HasSubstr("servers.drives = "));
  }
  EXPECT_THAT(get_failure("device = '/srv/{drive}'"), HasSubstr("requires the key drives"));
  EXPECT_THAT(get_failure("drives = '{0,1}'\ndevice = '/srv/x'"), HasSubstr("both use the device"));
  EXPECT_THAT(get_failure("drives = '{0,1}'\ndevice = '/srv/{0,1}'"), HasSubstr("{drive} is"));
}

TEST(ClusterConfig, DefaultGroupCountSpreadsTheRebuildOfADrive) {
  const ClusterConfig small = parse_cluster_config(std::string(kClusterText), "c.toml");
  const ClusterConfig large = parse_cluster_config(R"(
etcd = [{ name = "etcd", address = "10.0.0.1" }]
managers = [{ name = "manager", address = "10.0.0.1" }]
servers = [{ name = "store-{1..16}", address = "10.1.0.{1..16}", drives = "{0..11}", size = "1G" }]
)",
                                                   "c.toml");
  EXPECT_EQ(small.layout.group_count, 480U);
  const pb::ClusterMap map = *create_cluster_map(1, large.layout, large.list_servers());
  std::vector<std::set<ServerId>> partners(map.servers_size());
  for (const pb::Group& group : map.groups()) {
    partners[group.members(0).server()].insert(group.members(1).server());
    partners[group.members(1).server()].insert(group.members(0).server());
  }
  EXPECT_THAT(partners, testing::Each(testing::SizeIs(testing::Ge(30U))));
  ClusterConfig grown = large;
  grown.layout.group_count += 16;
  EXPECT_TRUE(check_edits(large, grown, {}));
}

TEST(ClusterConfig, DefaultsAreSafe) {
  const ClusterConfig config = parse_cluster_config(kClusterText, "c.toml");
  EXPECT_FALSE(config.is_data_plaintext);
  EXPECT_FALSE(config.is_test_cluster);
  EXPECT_FALSE(config.find_node("host-1")->has_group_access);
  EXPECT_FALSE(config.find_node("server-1")->device_model);
}

TEST(ClusterConfig, AcceptsAByteOrderMarkAndCrLf) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(kClusterText, {{"\n", "\r\n"}});
  EXPECT_EQ(parse_cluster_config(text, "c.toml").nodes.size(), 7U);
}

TEST(ClusterConfig, ErrorsNameTheLineKeyAndValue) {
  EXPECT_THAT(get_failure_after_edit("1G", "1X"), HasSubstr(R"(c.toml:14: servers.size = "1X")"));
  EXPECT_THAT(get_failure_after_edit("size", "sise"),
              HasSubstr(R"(servers.sise = "1G": unknown key)"));
  EXPECT_THAT(get_failure_after_edit("= 2", "= -2"),
              HasSubstr("c.toml:15: servers.io_threads = -2"));
  EXPECT_THAT(get_failure_after_edit("[[hosts]]", "[[host]]"), HasSubstr("host: unknown key"));
  EXPECT_THAT(get_failure_after_edit("\"1G\"", "1G"), HasSubstr("c.toml:14:"));
}

TEST(ClusterConfig, AcceptsASixBitDscpValue) {
  const auto parse = [](int value) {
    return parse_cluster_config(fmt::format("priority_dscp = {}\n{}", value, kClusterText),
                                "c.toml");
  };
  EXPECT_EQ(parse_cluster_config(kClusterText, "c.toml").priority_dscp, 0);
  EXPECT_EQ(parse(63).priority_dscp, 63);
  EXPECT_THAT([&] { parse(64); },
              testing::ThrowsMessage<Failure>(HasSubstr("c.toml:1: priority_dscp = 64")));
}

TEST(ClusterConfig, RejectsInconsistentNodes) {
  EXPECT_THAT(get_failure_after_edit("b{4..6}", "b{4..5}"), HasSubstr("expands to 2 values"));
  EXPECT_THAT(get_failure_after_edit("b{4..6}", "b"), HasSubstr("which 'server-1' already uses"));
  EXPECT_THAT(get_failure_after_edit("host-{1..2}", "manager"), HasSubstr("two nodes are named"));
  EXPECT_THAT(get_failure_after_edit("host-{1..2}", "../x"), HasSubstr(R"(hosts.name = "../x")"));
}

TEST(ClusterConfig, RejectsASizeForABlockDevice) {
  EXPECT_THAT(get_failure_after_edit("io_threads = 2", R"(device = "/dev/missing")"),
              HasSubstr("expected no size"));
}

TEST(ClusterConfig, RejectsDeepNesting) {
  EXPECT_THAT(get_failure_after_edit("\"1G\"", std::string(kMiB, '[')), HasSubstr("c.toml:14:"));
  const std::string dotted_key = absl::StrReplaceAll(std::string(kMiB, 'a'), {{"a", "a."}}) + "a";
  EXPECT_THAT(get_failure_after_edit("size", dotted_key), HasSubstr("c.toml:14:"));
}

}  // namespace
}  // namespace flowdisk
