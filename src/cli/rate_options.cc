#include "cli/rate_options.h"

#include "config/values.h"

namespace flowdisk {

std::vector<Parameter> append_rate_options(std::vector<Parameter> parameters) {
  parameters.insert(parameters.end(),
                    {{"--reservation", "Guaranteed IOPS, in units of 8 KiB"},
                     {"--limit", "Maximum IOPS, in units of 8 KiB; 0 means none"},
                     {"--bandwidth", "Maximum bytes per second, such as 200M; 0 means none"},
                     {"--weight", "Share of the surplus, from 1 to 10000; 100 by default"},
                     kOvercommitFlag,
                     kJsonFlag});
  return parameters;
}

Document send_with_rates(const Arguments& arguments, const std::string& method,
                         const std::string& path, Document body) {
  for (const std::string key : {"reservation", "limit", "weight"}) {
    if (arguments.contains("--" + key)) {
      body[key] = arguments.get_parsed("--" + key, parse_rate);
    }
  }
  if (arguments.contains("--bandwidth")) {
    body["bandwidth"] = arguments.get_parsed("--bandwidth", parse_bandwidth);
  }
  if (arguments.contains("--policy")) {
    body["policy"] = arguments.get_name("--policy");
  }
  if (body.empty()) {
    arguments.fail("NAME", "expected an option to change, such as --reservation or --limit");
  }
  body["allow_overcommit"] = arguments.contains("--allow-overcommit");
  Document response = ApiClient(arguments).send_request(method, path, body);
  print_warning(response);
  return response;
}

void print_warning(const Document& response) {
  if (response.contains("warning")) {
    fmt::print(stderr, "flowdisk: warning: {}\n", format_value(response.at("warning")));
  }
}

}  // namespace flowdisk
