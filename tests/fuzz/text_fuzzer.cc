// The parsers of text: the cluster file, its values, HTTP request targets and etcd's responses.
// Each must return a result or an error; only the cluster file's parser may throw, and only
// `Failure`.
#include <array>

#include "api/request_target.h"
#include "config/cluster_config.h"
#include "config/failure.h"
#include "fuzz/fuzz_input.h"
#include "metadata/etcd_json.h"

namespace flowdisk {
namespace {

constexpr const char* kClusterFile = R"(io_threads = 2
pool = {group_count = 64, stripe_size = "256K"}
etcd = [{name = "etcd-{1..3}", address = "control{1..3}.example.com"}]
managers = [{name = "manager-{01..02}", address = "[fd00::{1,2}]:7000"}]
hosts = [{name = "host-{a,b}", state_directory = "/state/{name}"}]
[[servers]]
name = "server-{1..3}"
address = ["10.1.0.{1..3}", "10.2.0.{1..3}"]
device = "device"
size = "1.5G"
device_model = {iops = 1000, write_cost_factor = 1.5}
)";

std::string edit_text(std::string text, FuzzInput& input) {
  for (uint64_t count = 1 + input.read_below(3); count > 0; --count) {
    const size_t offset = input.read_below(text.size() + 1);
    const size_t length = input.read_below(4);
    if (input.choose_one_in(3)) {
      text.replace(offset, length, std::to_string(static_cast<int64_t>(input.read_number())));
    } else if (input.choose_one_in(3)) {
      text.replace(offset, length, input.read_text(8));
    } else {
      text.replace(offset, length,
                   input.choose_value({"", "{", "}", "..", ",", "[", "]", ":", "\"", "%", "=", "-",
                                       "0", "e99", "nan", "{1..99}", "\\u0000", "\r\n"}));
    }
  }
  return text;
}

void run_input(FuzzInput input) {
  [[maybe_unused]] static const ClusterConfig kValidConfig =
      parse_cluster_config(kClusterFile, "cluster.toml");
  try {
    parse_cluster_config(edit_text(kClusterFile, input), "cluster.toml");
  } catch (const Failure& failure) {
    FLOWDISK_CHECK(std::string_view(failure.what()).contains("cluster.toml"));
  }
  if (const Result<uint64_t> size = parse_size(edit_text("1.5GiB", input), kKiB, kTiB)) {
    FLOWDISK_CHECK(*size >= kKiB && *size <= kTiB);
  }
  if (const auto values = expand_pattern(edit_text("a{01..12}-{x,y}", input))) {
    FLOWDISK_CHECK(!values->empty() && values->size() <= kMaxPatternValueCount);
  }
  if (const auto endpoint = parse_endpoint(
          edit_text(input.choose_value({"[fd00::1]:70", "a.example:70"}), input), 1)) {
    FLOWDISK_CHECK(parse_endpoint(endpoint->to_string(), 2).value().to_string() ==
                   endpoint->to_string());
  }
  std::ignore = parse_request_target(edit_text("/v1/disks/a%2Db?limit=10&search=a+b", input));
  std::ignore = decode_range_response(edit_text(
      R"({"header":{"revision":"7"},"kvs":[{"key":"YQ==","value":"Yg==","mod_revision":"5"}],"more":true})",
      input));
  std::ignore = decode_transaction_response(
      edit_text(R"({"header":{"revision":"7"},"succeeded":true})", input));
  std::ignore = decode_error_response(
      503, edit_text(R"({"error":"no leader","message":"no leader","code":14})", input));
}

}  // namespace
}  // namespace flowdisk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flowdisk::run_input({data, size});
  return 0;
}
