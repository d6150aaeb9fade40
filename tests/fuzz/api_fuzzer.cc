// REST requests into the manager of a running simulated cluster.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_input.h"

namespace flowdisk {
namespace {

using nlohmann::json;

/// A valid request. "*" in `path` stands for a name.
struct RequestTemplate {
  const char* method;
  const char* path;
  const char* body = "null";
};

const std::initializer_list<RequestTemplate> kTemplates = {
    {"POST", "/v1/disks",
     R"({"name":"a","size_bytes":1048576,"reservation":10,"limit":100,"bandwidth":0,"weight":100,"allow_overcommit":true})"},
    {"POST", "/v1/bulk/create", R"({"disks":[{"name":"b","size_bytes":1048576,"policy":"a"}]})"},
    {"POST", "/v1/bulk/attach", R"({"attachments":[{"disk":"b","host":"host-1"}]})"},
    {"POST", "/v1/disks/*/attach", R"({"host":"host-1","force":false,"migrate":false})"},
    {"POST", "/v1/disks/*/detach"},
    {"POST", "/v1/disks/*/resize", R"({"size_bytes":2097152})"},
    {"PUT", "/v1/disks/*/space", R"({"reserve_space":true})"},
    {"PUT", "/v1/disks/*/policy",
     R"({"reservation":10,"limit":100,"bandwidth":1048576,"weight":1})"},
    {"DELETE", "/v1/disks/*"},
    {"POST", "/v1/deleted-disks/*/recover"},
    {"DELETE", "/v1/deleted-disks/*"},
    {"POST", "/v1/policies", R"({"name":"a","type":"aggregated","reservation":10,"limit":100})"},
    {"PUT", "/v1/policies/*", R"({"reservation":20,"limit":0,"bandwidth":1048576})"},
    {"DELETE", "/v1/policies/*"},
    {"POST", "/v1/servers", R"({"name":"a","addresses":["a:7000"],"failure_domain":"a"})"},
    {"POST", "/v1/servers/*/drain"},
    {"DELETE", "/v1/servers/*"},
    {"GET", "/v1/disks"},
    {"GET", "/v1/events"},
    {"GET", "/v1/flows"},
    {"GET", "/v1/flows/*/history"},
};

std::string generate_name(FuzzInput& input) {
  return input.choose_one_in(8) ? input.read_text(80)
                                : input.choose_value({"a", "a", "b", "server-0", "host-0"});
}

json generate_value(FuzzInput& input) {
  return input.choose_value<json>({input.read_number(), static_cast<int64_t>(input.read_number()),
                                   generate_name(input), true, 1e30, nullptr,
                                   json::array({json::object()}), json::object()});
}

void perturb_json(json& value, FuzzInput& input) {
  if (input.choose_one_in(10)) {
    value = generate_value(input);
  } else if (value.is_structured()) {
    for (json& element : value) {
      perturb_json(element, input);
    }
  }
}

ApiRequest generate_request(FuzzInput& input) {
  const RequestTemplate selected = input.choose_value(kTemplates);
  ApiRequest request{selected.method, selected.path};
  if (const size_t offset = request.path.find('*'); offset != std::string::npos) {
    request.path.replace(offset, 1, generate_name(input));
  }
  json body = json::parse(selected.body);
  perturb_json(body, input);
  request.body = body.is_null() ? "" : body.dump(-1, ' ', false, json::error_handler_t::ignore);
  if (input.choose_one_in(16)) {
    const size_t offset = input.read_below(request.body.size() + 1);
    request.body.insert(offset, input.read_text(4));
  }
  while (request.method == "GET" && input.choose_one_in(2)) {
    request.query[input.choose_value(
        {"limit", "after", "search", "order", "status", "disk", "host", "type"})] =
        input.choose_one_in(2) ? std::to_string(input.read_number()) : generate_name(input);
  }
  return request;
}

void run_input(FuzzInput input) {
  int pending_count = 0;
  FuzzCluster cluster;
  for (int step = 0; step < 64; ++step) {
    ++pending_count;
    cluster.get_manager(0).get_role().handle_request(
        generate_request(input), [&](const ApiResponse& response) {
          --pending_count;
          FLOWDISK_CHECK(
              response.status < 400 ||
              !json::parse(response.body).at("error").at("message").get<std::string>().empty());
        });
    cluster.run_for(input.choose_value<Duration>({0ms, 1ms, 20ms}));
  }
  FLOWDISK_CHECK(cluster.wait_until([&] { return pending_count == 0; }, 300s));
  cluster.check_listings();
  cluster.check_other_disk();
}

}  // namespace
}  // namespace flowdisk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flowdisk::run_input({data, size});
  return 0;
}
