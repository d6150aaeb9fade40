#include "cli/latency_output.h"

#include <fmt/format.h>

#include <algorithm>

namespace flowdisk {
namespace {

constexpr const char* kOperations[] = {"read", "write"};

Document get_operation_summary(const Document& latency, const char* operation) {
  return latency.is_object() ? latency.at(operation) : Document();
}

/// Three significant digits, without a unit.
std::string format_milliseconds(double seconds) {
  const double milliseconds = seconds * 1e3;
  return fmt::format("{:.{}f}", milliseconds, milliseconds < 10 ? 2 : milliseconds < 100 ? 1 : 0);
}

std::string format_p99(const Document& summary) {
  return summary.is_null() ? "-" : format_milliseconds(summary.at("p99_seconds")) + "ms";
}

/// Returns the shares of the host, the network and the device in the time of all requests.
std::string format_split(const Document& latency) {
  std::array<double, 3> sums{};
  for (const char* operation : kOperations) {
    if (const Document summary = get_operation_summary(latency, operation); !summary.is_null()) {
      const double count = summary.at("count");
      sums[0] += count * summary.at("host_seconds").get<double>();
      sums[1] += count * summary.at("network_seconds").get<double>();
      sums[2] += count * summary.at("device_seconds").get<double>();
    }
  }
  const double percent = (sums[0] + sums[1] + sums[2]) / 100;
  return percent > 0 ? fmt::format("{:.0f}/{:.0f}/{:.0f}%", sums[0] / percent, sums[1] / percent,
                                   sums[2] / percent)
                     : "-";
}

std::string format_latency_line(const char* operation, const Document& summary) {
  const auto get = [&](const char* key) { return format_milliseconds(summary.at(key)); };
  return fmt::format("{:<9}p50 {} ms, p99 {} ms; mean {} ms = host {} + network {} + device {}\n",
                     operation, get("p50_seconds"), get("p99_seconds"), get("mean_seconds"),
                     get("host_seconds"), get("network_seconds"), get("device_seconds"));
}

std::string format_flow_lines(const Document& flow, double queue_depth) {
  std::string text = fmt::format(
      "rate     {} IOPS on {}, {:.1f} in flight; reservation {}, limit {}\n",
      format_value(flow.at("iops")), format_value(flow.at("host")), queue_depth,
      format_optional_rate(flow.at("reservation")), format_optional_rate(flow.at("limit")));
  for (const char* operation : kOperations) {
    if (const Document& summary = flow.at("latency").at(operation); !summary.is_null()) {
      text += format_latency_line(operation, summary);
    }
  }
  return text;
}

void diagnose_disk(const Arguments& arguments) {
  const Document diagnosis =
      ApiClient(arguments).get_resource("/v1/disks/" + arguments.get_name() + "/diagnosis");
  const Document& flow = diagnosis.at("flow");
  print_result(
      arguments, diagnosis,
      fmt::format("{}finding  {}\nremedy   {}\n",
                  flow.is_null() ? "" : format_flow_lines(flow, diagnosis.at("mean_queue_depth")),
                  format_value(diagnosis.at("finding")), format_value(diagnosis.at("remedy"))));
}

}  // namespace

Columns insert_latency_columns(Columns columns, std::string_view key) {
  columns.insert(
      std::ranges::find(columns, key, &Column::key),
      {{"READ-P99", "latency",
        [](const Document& latency) { return format_p99(get_operation_summary(latency, "read")); }},
       {"WRITE-P99", "latency",
        [](const Document& latency) {
          return format_p99(get_operation_summary(latency, "write"));
        }},
       {"HOST/NET/DEV", "latency", format_split}});
  return columns;
}

Command create_diagnose_command() {
  return {"diagnose",
          "Say what limits a disk now, and what to do about it",
          {kNameParameter, kJsonFlag},
          diagnose_disk};
}

}  // namespace flowdisk
