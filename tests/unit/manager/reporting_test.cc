#include "manager/catalog/catalog_keys.h"
#include "manager/catalog/event_log.h"
#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

class Reporting : public ControlPlaneTest {
 protected:
  Reporting() { create_attached_disk("d", "a", {{"reservation", 500}, {"limit", 800}}); }

  Json get_flow() { return get_json("/v1/flows/d/history")["flow"]; }

  void send_events(const std::string& host, uint64_t first_id, uint64_t count) {
    pb::ControlMessage message;
    for (uint64_t id = first_id; id < first_id + count; ++id) {
      pb::UnmetEvent& event = *message.mutable_event_report()->add_events();
      event.set_id(id);
      const pb::Attachment& attachment = *get_host("a").find_attachment("d");
      event.set_disk(attachment.disk());
      event.set_disk_name(attachment.name());
      event.set_event_token(attachment.event_token());
      event.set_time_ms(86'400'250);
      event.set_delivered_units(static_cast<double>(id));
      event.set_reservation(500);
      event.set_cause(pb::CAUSE_FAILOVER);
    }
    get_host(host).send_message(message);
    cluster.run_for(200ms);
  }
};

TEST_F(Reporting, ShowsEachStateOfAFlowWithItsReason) {
  const std::tuple<SyntheticDemand, std::string, std::string, double> cases[] = {
      {{.iops = 400}, "ok", "none", 400},
      {{.iops = 5000}, "ok", "limit", 800},
      {{.iops = 100, .unmet_cause = pb::CAUSE_SLOW_SERVER}, "unmet", "slow_server", 100},
      {{}, "idle", "none", 0},
  };
  for (const auto& [demand, status, reason, iops] : cases) {
    demands["d"] = demand;
    cluster.run_for(300ms);
    EXPECT_EQ(get_flow()["status"], status);
    cluster.run_for(6s);
    EXPECT_EQ(get_flow()["reason"], reason);
    EXPECT_NEAR(get_flow()["iops"], iops, 5);
    EXPECT_NEAR(get_json("/v1/flows/d/history")["iops"].back(), iops, 5);
    EXPECT_EQ(get_json("/v1/status")["flows"][status], 1);
  }
}

TEST_F(Reporting, ShowsTheFlowsOfASilentHostAsUnknown) {
  for (const double iops : {0, 400}) {
    demands["d"] = {iops};
    cluster.run_for(2s);
    EXPECT_EQ(get_json("/v1/status")["health"], "ok");
    get_host_node("a").set_paused(true);
    cluster.run_for(iops > 0 ? 1600ms : 2600ms);
    EXPECT_EQ(get_flow()["status"], "unknown");
    EXPECT_EQ(get_flow()["reason"], "host_silent");
    EXPECT_EQ(get_json("/v1/status")["health"], "degraded");
    get_host_node("a").set_paused(false);
  }
}

TEST_F(Reporting, OrdersFlowsByTheirNeedForAttention) {
  for (const std::string name : {"busy", "idle", "quiet", "unmet"}) {
    create_attached_disk(name, "b", {{"reservation", 100}});
  }
  demands = {{"busy", {90}}, {"quiet", {20}}, {"unmet", {8, 0, pb::CAUSE_FAILOVER}}};
  get_host_node("a").crash();
  cluster.run_for(2s);
  std::vector<std::string> names;
  for (const Json page = get_json("/v1/flows?order=attention&limit=4");
       const Json& flow : page["items"]) {
    names.push_back(flow["disk"]);
  }
  EXPECT_THAT(names, testing::ElementsAre("unmet", "d", "busy", "quiet"));
}

TEST_F(Reporting, StoresAnEventOnceAcrossLeadersAndOnlyFromTheDisksHost) {
  send_events("b", 6, 1);
  send_events("a", 7, 1);
  replace_leader();
  send_events("a", 7, 1);
  EXPECT_THAT(get_host("a").get_acknowledged_event_ids(), testing::ElementsAre(7, 7));
  const Json events = get_json("/v1/events?disk=d&type=reservation_unmet")["items"];
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0]["type"], "reservation_unmet");
  EXPECT_EQ(events[0]["time"], "1970-01-02T00:00:00.250Z");
  EXPECT_EQ(events[0]["cause"], "failover");
  EXPECT_EQ(events[0]["delivered_iops"], 7);
}

TEST_F(Reporting, AcknowledgesAnEventOnlyOnceItIsDurable) {
  cluster.get_metadata().set_available(false);
  send_events("a", 1, 1);
  cluster.run_for(1s);
  EXPECT_THAT(get_host("a").get_acknowledged_event_ids(), testing::IsEmpty());
  cluster.get_metadata().set_available(true);
  cluster.run_for(2s);
  EXPECT_THAT(get_host("a").get_acknowledged_event_ids(), testing::ElementsAre(1));
}

TEST_F(Reporting, KeepsOnlyTheLatestEvents) {
  cluster.run_for(1s);
  const Json earlier = get_json("/v1/events")["items"];
  for (uint64_t batch = 0; batch < 31; ++batch) {
    send_events("a", 1 + batch * 1000, 1000);
  }
  const std::string prefix(kEventPrefix);
  EXPECT_EQ(cluster.get_metadata().read_now({prefix, prefix + "~"}).size(),
            kMaxMissEventCount + earlier.size());
  // The servers' joins, and the creation and the attachment of the disk, are not displaced.
  EXPECT_EQ(get_json(fmt::format("/v1/events?limit={}", earlier.size()))["items"], earlier);
  EXPECT_EQ(get_json("/v1/events?type=reservation_unmet&limit=1")["items"][0]["delivered_iops"],
            1001);
  const std::string next = get_json("/v1/events?order=newest&limit=2")["next"];
  EXPECT_EQ(get_json("/v1/events?order=newest&limit=1&after=" + next)["items"][0]["delivered_iops"],
            30'998);
}

TEST_F(Reporting, ReservationScaleIsBelowOneOnlyWhileTheServersLeaveAFlowUnmet) {
  create_attached_disk("large", "b", {{"reservation", 16'000}, {"allow_overcommit", true}});
  const std::pair<SyntheticDemand, double> cases[] = {
      {{.iops = 1000}, 1},
      {{.iops = 7520, .unmet_cause = pb::CAUSE_OVERCOMMITTED}, 0.47},
      {{.iops = 7520, .unmet_cause = pb::CAUSE_HOST_NETWORK}, 1},
      {{}, 1}};
  for (const auto& [demand, scale] : cases) {
    demands["large"] = demand;
    cluster.run_for(2s);
    EXPECT_NEAR(get_json("/v1/status")["reservation_scale"], scale, 0.03);
  }
}

}  // namespace
}  // namespace flowdisk::sim
