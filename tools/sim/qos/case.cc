#include "sim/qos/case.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <fnmatch.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace flowdisk::sim {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineModel, cpu_speed, system_call_us, send_call_us,
                                   link_units, is_half_duplex, honors_dscp, congestion_window_kib,
                                   jitter_ms, steal_fraction, steal_pause_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskGroup, count, first_host, host_count, shares_reservation,
                                   reservation, limit, weight, depth, demand, write_share, sizes,
                                   alignment, is_sequential, working_set_mib, hot_range_kib, start,
                                   idle_latency_ms, light_rate, on_seconds, off_seconds,
                                   zipf_exponent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Slowdown, resource, speed, time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Pause, node, time, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Turnover, interval, speed_spread)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QosCase, server_count, host_count, coordinator_count,
                                   group_count, device_units, server, special_server,
                                   special_server_count, turnover, coordinator, host, special_host,
                                   special_host_count, redirected_host_count, are_managers_dead,
                                   slowdown, pause, groups, reserved_share, idle_end, storm_start,
                                   duration, bottleneck, verifies_data)

namespace {

using Json = nlohmann::json;
using Parameters = std::map<std::string, Json*>;

void collect_parameters(Json& object, const std::string& prefix, Parameters& parameters) {
  for (const auto& [key, value] : object.items()) {
    if (value.is_object()) {
      collect_parameters(value, prefix + key + ".", parameters);
    } else {
      parameters[prefix + key] = &value;
    }
  }
}

bool is_assignable(const Json& parameter, const Json& value) {
  return parameter.is_number_float() ? value.is_number() && value >= 0
                                     : parameter.type() == value.type();
}

}  // namespace

void apply_override(QosCase& qos_case, const std::string& assignment) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(assignment, absl::MaxSplits('=', 1));
  const auto& [pattern, text] = parts;
  Json document = qos_case;
  Parameters parameters;
  collect_parameters(document, "", parameters);
  std::erase_if(parameters, [&](const auto& parameter) {
    return fnmatch(pattern.c_str(), parameter.first.c_str(), 0) != 0;
  });
  if (parameters.empty()) {
    throw std::invalid_argument(fmt::format("'{}': the case has no such parameter", pattern));
  }
  for (const auto& [path, parameter] : parameters) {
    const Json value = parameter->is_string() ? Json(text) : Json::parse(text, nullptr, false);
    if (!is_assignable(*parameter, value)) {
      throw std::invalid_argument(
          fmt::format("{}: expected a value like {}, got '{}'", path, parameter->dump(), text));
    }
    *parameter = value;
  }
  try {
    qos_case = document;
  } catch (const Json::exception&) {
    throw std::invalid_argument(
        fmt::format("{}: expected [[BYTES,WEIGHT],...], got '{}'", pattern, text));
  }
}

std::string describe_case(const QosCase& qos_case) {
  Json document = qos_case;
  Parameters parameters;
  collect_parameters(document, "", parameters);
  std::string text;
  for (const auto& [path, value] : parameters) {
    text += fmt::format("{}={}\n", path,
                        value->is_string() ? value->get<std::string>() : value->dump());
  }
  return text;
}

}  // namespace flowdisk::sim
