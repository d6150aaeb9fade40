#include "config/cluster_edits.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/failure.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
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

std::vector<std::string> list_steps(const Edits& edits) {
  EXPECT_TRUE(check_edits(parse_edited({}), parse_edited(edits)));
  return list_edit_steps(parse_edited({}), parse_edited(edits));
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
      ElementsAre(HasSubstr("empty state_directory"), EndsWith(": etcd-2"), EndsWith(": manager"),
                  EndsWith("start, one at a time: server-2"), EndsWith(": server-0, server-1"),
                  EndsWith("server update server-1"), EndsWith("server add server-2"),
                  EndsWith(": coordinator")));
}

TEST(ClusterEdits, AreRefusedIfNoPoolCanApplyThem) {
  EXPECT_THAT(get_refusal({{"= 48", "= 96"}}), HasSubstr("group_count = 96"));
  EXPECT_THAT(get_refusal({{"= 48", R"(= 48, stripe_size = "128K")"}}), HasSubstr("stripe_size"));
  EXPECT_THAT(get_refusal({{"{a,b,c}", "{a,d,e}"}}), HasSubstr("only 1 of 3 members"));
  EXPECT_THAT(get_refusal({{"s{0,1}", "s{1,0}"}}), HasSubstr("address s1:7400 of 'server-1'"));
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
