#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/latency_output.h"
#include "config/values.h"

namespace flowdisk {
namespace {

std::string format_optional_seconds(const Document& value) {
  return value < 0.05 ? "-" : fmt::format("{:.1f}s", value.get<double>());
}

}  // namespace

const Columns kFlowColumns =
    insert_latency_columns({{"DISK", "disk"},
                            {"HOST", "host"},
                            {"STATUS", "status"},
                            {"IOPS", "iops"},
                            {"RESERVATION", "reservation", format_optional_rate},
                            {"LIMIT", "limit", format_optional_rate},
                            {"THROUGHPUT", "bytes_per_second", format_optional_bandwidth},
                            {"BANDWIDTH", "bandwidth", format_optional_bandwidth},
                            {"WAIT", "wait_seconds", format_optional_seconds},
                            {"PATH", "path"},
                            {"NODE", "cause_node"},
                            {"REASON", "reason"}},
                           "wait_seconds");

const std::vector<Parameter> kFlowFilters{
    {"--status", "Only ok, idle, unmet, failing or unknown flows"},
    {"--host", "Only this host's flows"},
    {"--search", "Only disks whose name contains this text, in any case"}};

std::string format_value(const Document& value) {
  if (value.is_number_float()) {
    return fmt::format("{:.0f}", value.get<double>());
  }
  if (value.is_boolean()) {
    return value.get<bool>() ? "yes" : "no";
  }
  if (value.empty() || (value.is_string() && value.get<std::string>().empty())) {
    return "-";
  }
  if (value.is_array()) {
    std::vector<std::string> elements;
    std::ranges::transform(value, std::back_inserter(elements), format_value);
    return fmt::format("{}", fmt::join(elements, ","));
  }
  return value.is_string() ? replace_control_characters(value) : value.dump();
}

std::string format_bytes(const Document& value) {
  return value.is_null() ? "-" : format_size(value);
}

std::string format_optional_rate(const Document& value) {
  return value == 0 ? "-" : format_value(value);
}

std::string format_optional_bandwidth(const Document& value) {
  return value == 0 ? "-" : format_bytes(value) + "/s";
}

std::string format_rebuild(const Document& rebuild) {
  if (rebuild.is_null()) {
    return "-";
  }
  const Document& seconds_left = rebuild.at("seconds_left");
  return fmt::format("{:.0f}% done, {} left at {}/s{}", 100 * rebuild.at("progress").get<double>(),
                     format_bytes(rebuild.at("remaining_bytes")),
                     format_bytes(rebuild.at("bytes_per_second")),
                     seconds_left.is_null() ? "" : ", about " + format_value(seconds_left) + " s");
}

std::string format_table(const Document& items, const Columns& columns) {
  std::vector<std::string> lines(items.size() + 1);
  for (const Column& column : columns) {
    std::vector<std::string> cells{column.heading};
    for (const Document& item : items) {
      cells.push_back(column.format(item.value(column.key, Document())));
    }
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    const bool is_numeric =
        !items.empty() && items.front().value(column.key, Document()).is_number();
    for (size_t row = 0; row < lines.size(); ++row) {
      lines[row] += is_numeric ? fmt::format("{:>{}}  ", cells[row], width)
                               : fmt::format("{:<{}}  ", cells[row], width);
    }
  }
  for (std::string& line : lines) {
    absl::StripTrailingAsciiWhitespace(&line);
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

std::string format_status(const Document& status) {
  const auto get = [&](const char* key) { return format_value(status.at(key)); };
  const auto count_flows = [&](const char* key) {
    return format_value(status.at("flows").at(key));
  };
  const double capacity = status.at("capacity_iops");
  const double reserved = status.at("reserved_iops");
  std::string text = fmt::format("health    {} (leader {})\n", get("health"), get("leader"));
  for (const Document& problem : status.at("problems")) {
    text += fmt::format("problem   {}\n", format_value(problem));
  }
  text += fmt::format("dashboard {}\n", get("dashboard_url"));
  text += fmt::format("nodes     {}/{} servers, {}/{} coordinators, {}/{} hosts ({} redirected)\n",
                      get("servers_up"), get("server_count"), get("coordinators_connected"),
                      get("coordinator_count"), get("hosts_connected"), get("host_count"),
                      get("hosts_redirected"));
  std::vector<std::string> counts;
  for (const auto& [version, count] : status.at("versions").items()) {
    counts.push_back(fmt::format("{} on {} nodes", version, format_value(count)));
  }
  text += fmt::format(
      "version   {}{}\n", fmt::join(counts, ", "),
      status.at("upgrade_finalized") == true ? "" : "; not finalized, so nodes can be rolled back");
  const double background = status.at("background_device_iops");
  text += fmt::format("load      {:.0f} of {} device units/s, {:.0f} of them in the background\n",
                      status.at("device_iops").get<double>() + background,
                      get("capacity_device_iops"), background);
  text += fmt::format("reserved  {} of {} IOPS ({:.0f}%); fits after the loss of a machine: {}\n",
                      get("reserved_iops"), get("capacity_iops"),
                      capacity > 0 ? 100 * reserved / capacity : 0, get("survives_server_loss"));
  text +=
      fmt::format("space     {} of {}, both copies counted", format_bytes(status.at("used_bytes")),
                  format_bytes(status.at("capacity_bytes")));
  if (status.value("reserved_bytes", uint64_t{0}) > 0) {
    text += fmt::format("; {} reserved", format_bytes(status.at("reserved_bytes")));
  }
  text += fmt::format("; {} free; rebuilds after the loss of a machine: {}\n",
                      format_bytes(status.at("free_bytes")), get("has_rebuild_space"));
  text += fmt::format("groups    {}: {} degraded, {} unavailable, {} moving\n", get("group_count"),
                      get("degraded_groups"), get("unavailable_groups"), get("moving_groups"));
  if (const int count = status.value("colocated_groups", 0); count > 0) {
    text += fmt::format(
        "copies    {} groups have both copies on one machine or in one failure domain\n", count);
  }
  if (!status.at("rebuild").is_null()) {
    text += fmt::format("rebuild   {}\n", format_rebuild(status.at("rebuild")));
  }
  // A manager of release 0.2.1 omits it.
  const size_t failing_count = status.at("flows").value("failing", size_t{0});
  return text + fmt::format("disks     {}: {} ok, {} idle, {} unmet, {} unknown{}\n",
                            get("disk_count"), count_flows("ok"), count_flows("idle"),
                            count_flows("unmet"), count_flows("unknown"),
                            failing_count > 0 ? fmt::format(", {} failing", failing_count) : "");
}

void print_result(const Arguments& arguments, const Document& document, const std::string& text) {
  fmt::print("{}", arguments.contains(kJsonFlag.name) ? document.dump(2) + "\n" : text);
}

Query build_query(const Arguments& arguments, const std::vector<Parameter>& filters) {
  Query query;
  for (const Parameter& filter : filters) {
    if (arguments.contains(filter.name)) {
      query[filter.name.substr(2)] = arguments.get_string(filter.name);
    }
  }
  return query;
}

Command create_list_command(const std::string& path, const Columns& columns,
                            std::vector<Parameter> filters) {
  const auto list_items = [=](const Arguments& arguments) {
    const Document items = ApiClient(arguments).list_items(path, build_query(arguments, filters));
    print_result(arguments, items, format_table(items, columns));
  };
  filters.push_back(kJsonFlag);
  return {"list", "List the " + Path(path).filename().string(), filters, list_items};
}

std::string format_details(const Document& item, const Columns& columns) {
  size_t width = 0;
  for (const Column& column : columns) {
    width = std::max(width, column.heading.size());
  }
  std::string text;
  for (const Column& column : columns) {
    text += fmt::format("{:<{}} {}\n", absl::AsciiStrToLower(column.heading), width,
                        column.format(item.value(column.key, Document())));
  }
  return text;
}

Command create_show_command(const std::string& path, const Columns& columns) {
  const auto show_item = [=](const Arguments& arguments) {
    const Document item = ApiClient(arguments).get_resource(path + "/" + arguments.get_name());
    print_result(arguments, item, format_details(item, columns));
  };
  return {"show", "Show one by name", {kNameParameter, kJsonFlag}, show_item};
}

Command create_delete_command(std::string name, std::string description, const std::string& path) {
  const auto delete_item = [=](const Arguments& arguments) {
    ApiClient(arguments).send_request("DELETE", path + "/" + arguments.get_name());
  };
  return {std::move(name), std::move(description), {kNameParameter}, delete_item};
}

}  // namespace flowdisk
