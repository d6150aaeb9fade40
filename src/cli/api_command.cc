#include <absl/strings/ascii.h>

#include "cli/api_client.h"
#include "cli/commands.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

void call_api(const Arguments& arguments) {
  const std::string& method = arguments.get_choice("METHOD", {"GET", "POST", "PUT", "DELETE"});
  const std::string& target = arguments.get_string("PATH");
  if (!target.starts_with('/') || !std::ranges::all_of(target, absl::ascii_isgraph)) {
    arguments.fail("PATH", "expected a percent-encoded path that starts with '/'");
  }
  std::string body;
  if (arguments.contains("--data")) {
    const std::string& path = arguments.get_string("--data");
    body = read_file(path == "-" ? "/dev/stdin" : path);
    if (body.contains('\0')) {
      arguments.fail("--data", "expected UTF-8 JSON, found a NUL byte");
    }
  }
  fmt::print("{}\n", get_or_throw(ApiClient(arguments).try_request(method, target, body)));
}

}  // namespace

Command create_api_command() {
  return {"api",
          "Send a request to the leading manager's REST API and print the response",
          {{"METHOD", "GET, POST, PUT or DELETE", Parameter::Kind::kRequired},
           {"PATH", "Such as /v1/bulk/create", Parameter::Kind::kRequired},
           {"--data", "File with the JSON body; - for standard input"}},
          call_api};
}

}  // namespace flowdisk
