#include "config/cluster_edits.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/failure.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using Edits = std::vector<std::pair<std::string, std::string>>;

constexpr const char* kClusterText = R"(
priority_dscp = 0
pool = { group_count = 48, scrub_period_hours = 1 }
etcd = { name = "etcd-{0..2}", address = "{a,b,c}" }
managers = { name = "manager", address = "m" }
servers = { name = "server-{0..1}", address = "s{0,1}", device = "/dev/data" }
coordinators = { name = "coordinator", address = "k" }
hosts = { name = "host" }
)";

ClusterConfig parse_edited(const Edits& edits) {
  return parse_cluster_config(absl::StrReplaceAll(kClusterText, edits), "cluster.toml");
}

std::vector<std::string> list_steps(const Edits& edits, const NodeStates& states = {}) {
  EXPECT_TRUE(check_edits(parse_edited({}), parse_edited(edits)));
  return list_edit_steps(parse_edited({}), parse_edited(edits), {}, states);
}

std::string get_refusal(const Edits& edits) {
  const Result<> result = check_edits(parse_edited({}), parse_edited(edits));
  return result ? "" : result.error().message;
}

TEST(ClusterEdits, NameOnlyTheNodesThatUseAKey) {
  EXPECT_THAT(list_steps({}), ElementsAre());
  EXPECT_THAT(list_steps({{"hours = 1", "hours = 2"}}),
              ElementsAre(EndsWith(": server-0, server-1")));
  EXPECT_THAT(list_steps({{R"("k")", R"("k2")"}}),
              ElementsAre(EndsWith(": coordinator"), EndsWith(": host")));
  EXPECT_EQ(list_steps({{"dscp = 0", "dscp = 46"}}).size(), 4U);
}

TEST(ClusterEdits, SeveralAtOnceGiveAllStepsInOrder) {
  EXPECT_THAT(
      list_steps(
          {{"{a,b,c}", "{a,b,d}"}, {"server-{0..1}", "server-{0..2}"}, {"s{0,1}", "s{0,5,2}"}}),
      ElementsAre(HasSubstr("Stop etcd-2, install its files"), EndsWith("wait': manager"),
                  EndsWith(": etcd-0, etcd-1"), EndsWith("start, one at a time: server-2"),
                  EndsWith("flowdisk wait"), EndsWith("server update server-1"),
                  EndsWith("start, one at a time: server-1"), EndsWith(": server-0"),
                  EndsWith("server add server-2"), EndsWith(": coordinator"),
                  EndsWith("next start: coordinator, host"), EndsWith(": clients/admin")));
}

TEST(ClusterEdits, RemoveAnEtcdMemberFirstAndRenewTheFilesOfTheOthers) {
  EXPECT_THAT(list_steps({{"etcd-{0..2}", "etcd-{0,1,3}"}, {"{a,b,c}", "{a,b,d}"}}),
              ElementsAre("Stop etcd-2", EndsWith("start, one at a time: etcd-3"),
                          EndsWith("wait': manager"), EndsWith(": etcd-0, etcd-1"),
                          EndsWith(": server-0, server-1"), EndsWith(": coordinator"),
                          EndsWith(": clients/admin")));
  EXPECT_EQ(list_steps({{"etcd-{0..2}", "etcd-{0,1,3}"}}).front(), "Stop etcd-2");
}

TEST(ClusterEdits, NameTheHooksAndClientsWhoseFilesChange) {
  const auto list_steps_with_hook = [](const std::string& old_text, const std::string& new_text) {
    const std::string text = absl::StrReplaceAll(
        kClusterText,
        {{"priority_dscp = 0", "libvirt_hook = true"},
         {R"(managers = { name = "manager", address = "m" })",
          R"(managers = [{ name = "m0", address = "m" }, { name = "m1", address = "n" }])"}});
    return list_edit_steps(
        parse_cluster_config(text, "cluster.toml"),
        parse_cluster_config(absl::StrReplaceAll(text, {{old_text, new_text}}), "cluster.toml"));
  };
  EXPECT_THAT(
      list_steps_with_hook(R"("n")", R"("n", api_address = "n:8443")"),
      ElementsAre(EndsWith(": m0, m1"), EndsWith(": hooks/host, clients/admin, clients/viewer")));
  EXPECT_THAT(list_steps_with_hook(R"("host")", R"("host", socket_directory = "/run/a")").back(),
              EndsWith(": hooks/host"));
  EXPECT_THAT(
      list_steps_with_hook(R"("host")", R"("{host,added}")"),
      ElementsAre(EndsWith(": added"), EndsWith("next start: m0, m1"), EndsWith(": hooks/added")));
}

TEST(ClusterEdits, StartEveryAwaitedNodeBeforeTheFirstWaitAndAMovedManagerAsAFollower) {
  const auto parse_managers = [](const std::string& addresses, const std::string& hosts) {
    return parse_edited(
        {{R"("manager")", R"("m{0,1}")"}, {R"("m")", addresses}, {R"("host")", hosts}});
  };
  std::vector<std::string> steps = list_edit_steps(
      parse_managers(R"("{m,n}")", R"("host")"), parse_managers(R"("{o,n}")", R"("{host,added}")"));
  steps.resize(5);
  EXPECT_THAT(steps,
              ElementsAre("Stop m0, and run: flowdisk status", EndsWith("wait': m1"),
                          EndsWith(": m0"), EndsWith(": added"), EndsWith(": server-0, server-1")));
}

TEST(ClusterEdits, StartAMovedCoordinatorBeforeTheFirstWait) {
  EXPECT_THAT(list_steps({{"{a,b,c}", "{a,b,d}"}, {R"("k")", R"("d")"}}),
              ElementsAre(format_etcd_rejoin_step("etcd-2"), EndsWith("wait': manager"),
                          EndsWith("wait': coordinator"), EndsWith("time: etcd-0, etcd-1"),
                          EndsWith("time: server-0, server-1"), EndsWith("time: host"),
                          EndsWith(": clients/admin")));
}

TEST(ClusterEdits, OmitWaitsWhileNodesDifferInPlaintextData) {
  EXPECT_THAT(list_steps({{"priority_dscp = 0", "plaintext_data = true"}, {"s{0,1}", "s{0,5}"}}),
              ElementsAre(EndsWith("wait': manager"), EndsWith("flowdisk wait"),
                          EndsWith("server update server-1"), EndsWith("time: server-1"),
                          EndsWith("wait': server-0"), EndsWith("wait': coordinator"),
                          EndsWith("wait': host"), EndsWith("next start: coordinator, host"),
                          EndsWith(": clients/admin"), HasSubstr("I/O waits")));
}

TEST(ClusterEdits, ReplaceTheDeviceOfAMovedServerAfterItsUpdate) {
  EXPECT_THAT(list_steps({{"s{0,1}", "s{0,5}"}, {"/dev/data", "/dev/new"}}),
              ElementsAre(HasSubstr("device of server-0: after 'flowdisk wait'"),
                          EndsWith("flowdisk wait"), EndsWith("server update server-1"),
                          StartsWith("Start server-1 with its new files and a blank device"),
                          EndsWith("next start: coordinator, host")));
}

TEST(ClusterEdits, RefuseNewDevicesForSeveralReissuedServers) {
  const ClusterConfig previous = parse_edited({});
  const ClusterConfig current = parse_edited({{"/dev/data", "/dev/new"}});
  EXPECT_TRUE(check_edits(previous, previous, {"server-0", "server-1"}));
  EXPECT_TRUE(check_edits(previous, current, {"server-0", "host"}));
  const Result<> result = check_edits(previous, current, {"server-0", "server-1"});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("server-0, server-1"));
}

TEST(ClusterEdits, RestartReissuedNodesBeforeTheFirstWait) {
  EXPECT_THAT(list_steps({{"{a,b,c}", "{a,b,d}"}},
                         {.reissued_names = {"server-1", "coordinator", "host", "viewer"}}),
              ElementsAre(format_etcd_rejoin_step("etcd-2"), EndsWith("wait': manager"),
                          EndsWith("wait': server-1"), EndsWith("wait': coordinator"),
                          EndsWith("wait': host"), EndsWith("time: etcd-0, etcd-1"),
                          EndsWith("time: server-0"), EndsWith(": clients/admin, clients/viewer")));
}

TEST(ClusterEdits, RestartAReissuedManagerBeforeAMovedOneStops) {
  const auto parse_managers = [](const std::string& addresses) {
    return parse_edited({{R"("manager")", R"("m{0,1}")"}, {R"("m")", addresses}});
  };
  std::vector<std::string> steps = list_edit_steps(
      parse_managers(R"("{m,n}")"), parse_managers(R"("{o,n}")"), {}, {.reissued_names = {"m1"}});
  steps.resize(3);
  EXPECT_THAT(steps, ElementsAre(EndsWith("wait': m1"), "Stop m0, and run: flowdisk status",
                                 EndsWith("time: m0")));
}

TEST(ClusterEdits, MoveADownServerBeforeTheFirstWait) {
  EXPECT_THAT(list_steps({{"s{0,1}", "s{4,5}"}}, {.down_names = {"server-1"}}),
              ElementsAre(EndsWith("server update server-1"), EndsWith("time: server-1"),
                          EndsWith("flowdisk wait"), EndsWith("server update server-0"),
                          EndsWith("time: server-0"), EndsWith("next start: coordinator, host")));
}

TEST(ClusterEdits, ReplaceTheDeviceOfADownServerAfterTheOthersHaveStarted) {
  EXPECT_THAT(list_steps({{"/dev/data", "/dev/{new,data}"}},
                         {.reissued_names = {"server-1"}, .down_names = {"server-0"}}),
              ElementsAre(EndsWith("wait': server-1"),
                          HasSubstr("server-0: stop it, wait until 'flowdisk status' shows no")));
}

TEST(ClusterEdits, DeferWaitsOnceADownServerHasChangedPlaintextData) {
  EXPECT_THAT(list_steps({{"priority_dscp = 0", "plaintext_data = true"}, {"{a,b,c}", "{a,b,d}"}},
                         {.reissued_names = {"server-1"}}),
              ElementsAre(format_etcd_rejoin_step("etcd-2"), EndsWith("wait': manager"),
                          EndsWith("wait': server-1"), EndsWith("wait': server-0"),
                          EndsWith("wait': coordinator"), EndsWith("wait': host"),
                          EndsWith("time: etcd-0, etcd-1"), EndsWith(": clients/admin"),
                          HasSubstr("I/O waits")));
}

TEST(ClusterEdits, EraseAReturningServerOnlyIfThePoolHasRemovedIt) {
  const Edits edits{{"server-{0..1}", "server-{0..2}"}, {"s{0,1}", "s{0,1,2}"}};
  EXPECT_THAT(list_steps(edits, {.removed_server_names = {"server-2"}}),
              ElementsAre(StartsWith("Stop server-2, and erase"), EndsWith("time: server-2"),
                          EndsWith("server add server-2"), HasSubstr("next start")));
  EXPECT_THAT(list_steps(edits, {.down_names = {"server-2"}}),
              ElementsAre(EndsWith("server update server-2"), EndsWith("time: server-2"),
                          HasSubstr("next start")));
}

TEST(ClusterEdits, AreRefusedIfNoPoolCanApplyThem) {
  EXPECT_THAT(
      get_refusal({{"priority_dscp = 0", "plaintext_data = true"}, {"/dev/data", "/dev/new"}}),
      HasSubstr("'server-0' cannot rebuild a new device"));
  EXPECT_THAT(get_refusal({{"= 48", "= 96"}}), HasSubstr("group_count = 96"));
  EXPECT_THAT(get_refusal({{"= 48", R"(= 48, stripe_size = "128K")"}}), HasSubstr("stripe_size"));
  EXPECT_THAT(get_refusal({{"{a,b,c}", "{a,d,e}"}}), HasSubstr("only 1 of 3 members"));
  EXPECT_THAT(get_refusal({{"{a,b,c}", "{a,b:2379,c:2379}"}}), HasSubstr("etcd: 1 of 3 nodes"));
  EXPECT_THAT(get_refusal({{R"("m")", R"("m2")"}}), HasSubstr("manager: 0 of 1 nodes"));
  EXPECT_THAT(get_refusal({{"s{0,1}", "s{1,0}"}}), HasSubstr("address s1:7400 of 'server-1'"));
}

TEST(ClusterFile, RefusesADeviceInTheStateDirectoryOfAnEtcdMember) {
  const auto is_accepted = [](const char* addresses, const char* device) {
    return check_device_locations(
               parse_edited({{R"("{a,b,c}")", R"("{a,b,c}", state_directory = "/srv/state")"},
                             {"s{0,1}", addresses},
                             {"/dev/data", device}}))
        .has_value();
  };
  EXPECT_FALSE(is_accepted("{A,s}", "/srv/state/device"));
  EXPECT_FALSE(is_accepted("{s,c}", "/srv/other/../state/server/device"));
  EXPECT_TRUE(is_accepted("{a,b}", "/srv/state2/device"));
  EXPECT_TRUE(is_accepted("{s,t}", "/srv/state/device"));
}

TEST(ClusterFile, RefusesTwoServersOnOneDevice) {
  for (const char* addresses : {"s:{7400,7401}", "{s:7400,S:7401}"}) {
    EXPECT_THAT([&] { parse_edited({{"s{0,1}", addresses}}); },
                testing::ThrowsMessage<Failure>(HasSubstr("both use the device '/dev/data' on s")));
  }
  EXPECT_NO_THROW(parse_edited({{"s{0,1}", "s:{7400,7401}"}, {"/dev/data", "/dev/data{0,1}"}}));
}

}  // namespace
}  // namespace flowdisk
