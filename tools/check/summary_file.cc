#include "check/summary_file.h"

#include <zlib.h>

#include <array>
#include <cstring>
#include <nlohmann/json.hpp>

#include "check/goals.h"

namespace flowdisk::check {

using Json = nlohmann::json;

NLOHMANN_JSON_SERIALIZE_ENUM(Status, {{Status::kHeld, "held"},
                                      {Status::kBroken, "broken"},
                                      {Status::kNotTested, "untested"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finding, name, status, description, details)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, time, description, is_failover)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Period, start, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencyHistogram, counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckPlan, name, duration, capacity, idle, storm,
                                   reservation_scale)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskInfo, name, group, host, reservation, limit, bandwidth,
                                   weight, is_paced)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ConsistencyResult, verified_sector_count, lost_sector_count,
                                   nonlinearizable_sector_count, unfenced_write_count, examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LimitResult, window_count, exceeded_count, peak_ratio, peak_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StallHistory, error_count, first_error_number, first_error_time,
                                   unanswered_count, periods, completion_gaps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskSummary, info, request_count, reconnect_count,
                                   refused_deposed_count, consistency, limits, stall_history,
                                   window_scores, storm_latency_slices, idle_p99, storm_units,
                                   storm_device_units, storm_split_units, storm_bytes,
                                   storm_arrived_units, is_greedy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupSummary, units, device_units, max_latency_microseconds,
                                   idle_latency, storm_latency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, plan, start_unix_time, generator_lag,
                                   expected_disk_count, incomplete_prefill_count, disks, groups)

namespace {

constexpr int kFormatVersion = 1;
constexpr size_t kMaxSummaryBytes = kGiB;

}  // namespace

Result<> write_summary(const std::string& path, const Summary& summary) {
  const std::string text = Json{{"version", kFormatVersion}, {"summary", summary}}.dump();
  gzFile file = gzopen(path.c_str(), "wb9");
  const bool is_written = file != nullptr && gzfwrite(text.data(), text.size(), 1, file) == 1;
  if (gzclose(file) != Z_OK || !is_written) {
    return make_error(ErrorCode::kIo, "summary '{}': {}", path, std::strerror(errno));
  }
  return {};
}

Result<Summary> read_summary(const std::string& path) {
  gzFile file = gzopen(path.c_str(), "rb");
  if (file == nullptr) {
    return make_error(ErrorCode::kIo, "summary '{}': {}", path, std::strerror(errno));
  }
  std::string text;
  std::array<char, 64 * kKiB> chunk;
  for (int count = 0;
       text.size() < kMaxSummaryBytes && (count = gzread(file, chunk.data(), chunk.size())) > 0;) {
    text.append(chunk.data(), count);
  }
  int read_status = Z_OK;
  gzerror(file, &read_status);
  if (gzclose(file) != Z_OK || read_status != Z_OK || text.size() >= kMaxSummaryBytes) {
    return make_error(ErrorCode::kCorrupt, "summary '{}': truncated, corrupt or over 1 GiB", path);
  }
  try {
    const Json document = Json::parse(text);
    if (document.at("version") != kFormatVersion) {
      return make_error(ErrorCode::kCorrupt, "summary '{}': version {}: expected {}", path,
                        document.at("version").dump(), kFormatVersion);
    }
    return document.at("summary").get<Summary>();
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kCorrupt, "summary '{}': {}", path, error.what());
  }
}

std::string format_result_json(const Summary& summary, const Verdict& verdict) {
  const double interval = get_series_interval(summary.plan);
  std::vector<double> capacity(static_cast<size_t>(summary.plan.duration / interval));
  for (size_t point = 0; point < capacity.size(); ++point) {
    capacity[point] =
        get_live_capacity(summary.plan, interval * (static_cast<double>(point) + 0.5));
  }
  Json groups = summary.groups;
  for (const DiskSummary& disk : summary.disks) {
    Json& group = groups[disk.info.group];
    group["reservation"] = group.value("reservation", uint64_t{0}) + disk.info.reservation;
  }
  return Json{{"version", kFormatVersion},
              {"name", summary.plan.name},
              {"start_unix_time", summary.start_unix_time},
              {"promises", verdict.promises},
              {"goals", verdict.goals},
              {"figures", verdict.figures},
              {"faults", summary.plan.faults},
              {"interval_seconds", interval},
              {"capacity", capacity},
              {"groups", groups}}
      .dump();
}

}  // namespace flowdisk::check
