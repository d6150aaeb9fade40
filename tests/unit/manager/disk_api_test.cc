#include "manager/api/api_input.h"
#include "unit/manager/control_plane.h"

namespace flowdisk::sim {
namespace {

using DiskApi = ControlPlaneTest;
using Admission = ControlPlaneTest;
using testing::HasSubstr;

TEST_F(DiskApi, RefusesInvalidDisksAndNamesTheCause) {
  send_request("POST", "/v1/disks", make_disk("taken"));
  const std::tuple<Json, int, std::string> cases[] = {
      {make_disk("taken"), 409, "\"taken\" already exists"},
      {make_disk("../a"), 400, "name must be"},
      {make_disk("line\nbreak"), 400, "got \"line\\nbreak\""},
      {make_disk(std::string(64, 'a')), 400, "1 to 63"},
      {{{"name", "d"}}, 400, "size_bytes is required"},
      {make_disk("d", {{"size_bytes", 1000}}), 400, "multiple of 512, got 1000"},
      {make_disk("d", {{"size_bytes", 257 * kTiB}}), 400, "size_bytes must be from"},
      {make_disk("d", {{"limit", -1}}), 400, "limit must be a non-negative integer, got -1"},
      {make_disk("d", {{"limit", "9"}}), 400, "got \"9\""},
      {make_disk("d", {{"weight", 0}}), 400, "weight must be from 1"},
      {make_disk("d", {{"reservaton", 5}}), 400, "unknown parameter \"reservaton\""},
      {make_disk("d", {{"reservation", 9}, {"limit", 8}}), 400, "reservation 9 exceeds limit 8"},
      {make_disk("d", {{"bandwidth", 200}}), 400, "bandwidth must be 0 or at least 512"},
      {make_disk("d", {{"policy", "gold"}}), 404, "policy \"gold\" does not exist"},
      {make_disk("d", {{"policy", "gold"}, {"limit", 1}}), 400, "excludes"},
      {Json::array({1}), 400, "expected a JSON object"},
  };
  for (const auto& [body, status, text] : cases) {
    expect_refusal("POST", "/v1/disks", body, status, text);
  }
  expect_refusal("POST", "/v1/disks/taken/resize", {{"size_bytes", kMiB}}, 400, "cannot shrink");
  expect_refusal("GET", "/v1/disks?limit=0", {}, 400, "limit must be from 1");
  expect_refusal("GET", "/v1/flows?status=bad", {}, 400, "status must be one of");
  expect_refusal("PUT", "/v1/disks", {}, 405, "no operation");
  expect_refusal("GET", "/v1/disks/taken/x", {}, 404, "no operation");
}

TEST(RequestBody, BoundsTheStructure) {
  EXPECT_THAT(parse_body(std::string(1'000'000, '[')).error().message, HasSubstr("nested deeper"));
  EXPECT_THAT(parse_body(R"({"limit": 1, "limit": 2})").error().message, HasSubstr("repeats"));
  EXPECT_THAT(parse_body("{\"a\": \"\xff\"}").error().message, HasSubstr("UTF-8 JSON at byte 8"));
  EXPECT_THAT(parse_body(Json(std::vector(500'000, 0)).dump()).error().message,
              HasSubstr("values"));
  EXPECT_EQ(parse_body("\xEF\xBB\xBF{\r\n\"a\": 1\r\n}\r\n").value(), (Json{{"a", 1}}));
}

TEST_F(DiskApi, AuthorizesByRole) {
  const auto get_status_code = [&](Role role, const std::string& method) {
    int status = 0;
    cluster.find_leader()->get_role().handle_request(
        {.method = method, .path = "/v1/disks", .body = make_disk("d").dump(), .role = role},
        [&](const ApiResponse& response) { status = response.status; });
    cluster.run_for(1s);
    return status;
  };
  EXPECT_EQ(get_status_code(Role::kViewer, "GET"), 200);
  EXPECT_EQ(get_status_code(Role::kViewer, "POST"), 403);
  EXPECT_EQ(get_status_code(Role::kHost, "GET"), 403);
  EXPECT_EQ(get_status_code(Role::kAdmin, "POST"), 201);
}

TEST_F(DiskApi, CreatesInBulkOrNotAtAllAndListsInPages) {
  Json disks;
  for (int index = 0; index < 700; ++index) {
    disks.push_back(make_disk(fmt::format("disk-{:03}", index)));
  }
  Json repeated = disks;
  repeated.push_back(disks[3]);
  expect_refusal("POST", "/v1/bulk/create", {{"disks", repeated}}, 409, "disks[700]: disk");
  EXPECT_EQ(send_request("POST", "/v1/bulk/create", {{"disks", disks}})["created_count"], 700);

  size_t listed_count = 0;
  for (Json next = ""; !next.is_null();) {
    Json page = get_json("/v1/disks?limit=350&after=" + next.get<std::string>());
    ASSERT_EQ(page["items"].size(), 350U);
    for (const Json& disk : page["items"]) {
      EXPECT_EQ(disk["name"], disks[listed_count++]["name"]);
    }
    next = page["next"];
  }
  EXPECT_EQ(listed_count, 700U);
}

TEST_F(DiskApi, ShowsAPolicyAsPendingUntilTheHostEnforcesIt) {
  send_request("POST", "/v1/policies", {{"name", "gold"}, {"limit", 500}});
  create_attached_disk("named", "a", {{"policy", "gold"}});
  create_attached_disk("own", "a", {{"reservation", 50}});
  get_host("a").set_updates_held(true);
  send_request("PUT", "/v1/policies/gold", {{"limit", 300}});
  send_request("PUT", "/v1/disks/own/policy", {{"limit", 200}});
  for (const std::string expected : {"pending", "enforced"}) {
    cluster.run_for(100ms);
    for (const std::string target : {"policies/gold", "disks/named", "disks/own"}) {
      EXPECT_EQ(get_json("/v1/" + target)["policy_state"], expected) << target;
    }
    get_host("a").set_updates_held(false);
  }
  EXPECT_EQ(get_host("a").find_attachment("named")->policy().limit(), 300U);
  EXPECT_EQ(get_host("a").find_attachment("own")->policy().reservation(), 50U);
  expect_refusal("DELETE", "/v1/policies/gold", {}, 409, "is used by 1 disks");
}

TEST_F(Admission, RefusesReservationsPast90PercentOfTheMeasuredCapacity) {
  const double capacity = get_json("/v1/status")["capacity_iops"];
  EXPECT_NEAR(capacity, 8000, 400);
  const auto maximum = static_cast<uint64_t>(0.9 * capacity);
  expect_refusal("POST", "/v1/disks", make_disk("d", {{"reservation", maximum + 2}}), 409, "90%");
  const Json half = {{"reservation", maximum / 2 + 2}};
  expect_refusal("POST", "/v1/bulk/create",
                 {{"disks", {make_disk("d", half), make_disk("e", half)}}}, 409, "disks[1]");
  send_request("POST", "/v1/disks", make_disk("d", {{"reservation", maximum - 1}}));
  send_request("PUT", "/v1/disks/d/policy", {{"reservation", 20'000}, {"allow_overcommit", true}});
  EXPECT_THAT(get_json("/v1/status")["problems"].dump(), HasSubstr("overcommitted"));
  send_request("PUT", "/v1/disks/d/policy", {{"reservation", 19'000}});
}

TEST_F(Admission, CountsADedicatedPolicyPerDiskAndAnAggregatedOneOnce) {
  for (const std::string type : {"dedicated", "aggregated"}) {
    send_request("POST", "/v1/policies", {{"name", type}, {"type", type}, {"reservation", 1000}});
    for (const std::string suffix : {"-0", "-1", "-2"}) {
      send_request("POST", "/v1/disks", make_disk(type + suffix, {{"policy", type}}));
    }
  }
  EXPECT_EQ(get_json("/v1/status")["reserved_iops"], 4000);
  expect_refusal("PUT", "/v1/policies/dedicated", {{"reservation", 2500}}, 409, "of 4500 IOPS");
  send_request("PUT", "/v1/policies/aggregated", {{"reservation", 2500}});
}

TEST_F(Admission, FollowsTheWriteShareOfTheReservedFlows) {
  create_attached_disk("d", "a", {{"reservation", 3000}});
  EXPECT_EQ(get_json("/v1/status")["survives_server_loss"], true);
  demands["d"] = {.iops = 3000, .write_share = 1};
  cluster.run_for(3s);
  const Json status = get_json("/v1/status");
  EXPECT_NEAR(status["capacity_iops"], status["capacity_device_iops"].get<double>() / 2, 10);
  EXPECT_EQ(status["survives_server_loss"], false);
  expect_refusal("POST", "/v1/disks", make_disk("e", {{"reservation", 1000}}), 409, "90%");
  expect_refusal("POST", "/v1/servers/server-0/drain", {}, 409, "90%");
}

TEST_F(Admission, WarnsOfAReservationThatDoesNotFitAfterTheLossOfAMachine) {
  // Three of the four servers carry 90% of 6,000 IOPS.
  EXPECT_FALSE(send_request("POST", "/v1/disks", make_disk("d", {{"reservation", 5000}}))
                   .contains("warning"));
  const auto get_warning = [&](const std::string& method, const std::string& path,
                               const Json& body) {
    return send_request(method, path, body).value("warning", "");
  };
  EXPECT_THAT(get_warning("POST", "/v1/disks", make_disk("e", {{"reservation", 1000}})),
              testing::AllOf(HasSubstr("6000 IOPS"), HasSubstr("loss of the machine of server-")));
  EXPECT_EQ(get_warning("POST", "/v1/disks", make_disk("unreserved", {{"limit", 10}})), "");
  EXPECT_NE(get_warning("PUT", "/v1/disks/e/policy", {{"reservation", 1100}}), "");
  EXPECT_NE(
      get_warning("POST", "/v1/bulk/create", {{"disks", {make_disk("f", {{"reservation", 10}})}}}),
      "");
  EXPECT_NE(get_warning("POST", "/v1/policies",
                        {{"name", "gold"}, {"type", "aggregated"}, {"reservation", 10}}),
            "");
  EXPECT_NE(get_warning("PUT", "/v1/policies/gold", {{"reservation", 20}}), "");
  send_request("DELETE", "/v1/disks/e");
  EXPECT_NE(get_warning("POST", "/v1/deleted-disks/e/recover", Json::object()), "");
}

TEST_F(Admission, StoresAnEventForTheDeletionOfAPolicy) {
  send_request("POST", "/v1/policies", {{"name", "gold"}});
  send_request("DELETE", "/v1/policies/gold");
  EXPECT_THAT(send_request("GET", "/v1/events").dump(), HasSubstr("deleted policy gold"));
}

TEST_F(Admission, KeepsTheMixThroughAResetOfTheCapacity) {
  create_attached_disk("d", "a", {{"reservation", 3000}});
  demands["d"] = {.iops = 3000, .write_share = 1};
  cluster.run_for(8s);
  demands.erase("d");
  cluster.run_for(2s);
  send_request("POST", "/v1/capacity/reset");
  cluster.run_for(8s);
  expect_refusal("POST", "/v1/disks", make_disk("e", {{"reservation", 1000}}), 409, "90%");
}

TEST_F(Admission, GivesLittleWeightToTheMixOfATinyReservation) {
  create_attached_disk("tiny", "a", {{"reservation", 1}});
  demands["tiny"] = {.iops = 100, .write_share = 1};
  cluster.run_for(8s);
  EXPECT_NEAR(get_json("/v1/status")["capacity_iops"], 8000, 400);
}

TEST_F(Admission, MeasuresTheMixAgainWhenMostReservationsHaveChanged) {
  const auto get_capacity = [&] { return get_json("/v1/status")["capacity_iops"].get<double>(); };
  create_attached_disk("writer", "a", {{"reservation", 100}});
  demands["writer"] = {.iops = 100, .write_share = 1};
  cluster.run_for(8s);
  EXPECT_NEAR(get_capacity(), 4000, 200);
  create_attached_disk("reader", "a", {{"reservation", 1900}});
  demands["reader"] = {.iops = 1000, .write_share = 0};
  cluster.run_for(8s);
  EXPECT_NEAR(get_capacity(), 8000 / 1.05, 400);
  send_request("PUT", "/v1/disks/reader/policy", {{"reservation", 0}});
  cluster.run_for(8s);
  EXPECT_NEAR(get_capacity(), 4000, 200);
}

TEST_F(Admission, IsAsStrictRightAfterAChangeOfLeader) {
  create_attached_disk("d", "a", {{"reservation", 3000}});
  demands["d"] = {.iops = 3000, .write_share = 1};
  cluster.run_for(3s);
  cluster.find_leader()->crash();
  const auto create_disk = [&](uint64_t reservation) {
    return cluster.call_api("POST", "/v1/disks", make_disk("e", {{"reservation", reservation}}));
  };
  EXPECT_EQ(create_disk(1000).status, 409);
  EXPECT_EQ(create_disk(100).status, 201);
}

}  // namespace
}  // namespace flowdisk::sim
