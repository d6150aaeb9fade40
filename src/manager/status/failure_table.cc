#include "manager/status/failure_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace flowdisk {
namespace {

constexpr size_t kMaxDetailBytes = 256;
/// Keeps a host's value from overflowing a `Time`.
constexpr uint64_t kMaxAgeMs = 10 * 365 * 24h / 1ms;

std::string sanitize_detail(const std::string& detail) {
  std::string text = detail.substr(0, kMaxDetailBytes);
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), '?');
  return text;
}

}  // namespace

std::string_view get_failure_name(pb::FailureReport::Cause cause) {
  switch (cause) {
    case pb::FailureReport::WRITE_ACCESS_LOST:
      return "write_access_lost";
    case pb::FailureReport::MIGRATED:
      return "migrated";
    case pb::FailureReport::POOL_FULL:
      return "pool_full";
    case pb::FailureReport::INVALID_REQUEST:
      return "invalid_request";
    default:
      return "io_error";
  }
}

std::string_view get_failure_remedy(pb::FailureReport::Cause cause) {
  switch (cause) {
    case pb::FailureReport::WRITE_ACCESS_LOST:
      return "end that process, then restart the VM or replug its disk, and check its file systems";
    case pb::FailureReport::MIGRATED:
      return "end the client on the migration's source";
    case pb::FailureReport::POOL_FULL:
      return "trim or purge disks, or add servers";
    case pb::FailureReport::INVALID_REQUEST:
      return "check the client's sector size and its size of the disk";
    default:
      return "look for unreadable data in 'flowdisk status', and for a forced attachment in "
             "'flowdisk event list'";
  }
}

FailureTable::FailureTable(EventLoop& loop, const FlowTable& flows, EventLog& events)
    : loop_(loop), flows_(flows), events_(events) {
  for (const auto& [sequence, event] : events.get_events()) {
    if (event.type() == pb::EventRecord::REQUESTS_FAILED) {
      event_times_ms_[event.disk_name()] = event.time_ms();
    }
  }
}

void FailureTable::handle_report(const std::string& host, const pb::ClientReport& report) {
  hosts_.erase(host);
  for (const pb::FailureReport& failure : report.failures()) {
    const FlowActivity* flow = flows_.find_flow(failure.disk());
    if (flow == nullptr || (flow->disk->host() != host && flow->disk->standby_host() != host)) {
      continue;
    }
    const auto age = std::chrono::milliseconds(std::min(failure.age_ms(), kMaxAgeMs));
    const DiskFailures& failures =
        hosts_[host][failure.disk()] = {.host = host,
                                        .request_count = failure.failed_count(),
                                        .latest_time = loop_.now() - age,
                                        .is_lasting = failure.is_lasting(),
                                        .cause = failure.cause(),
                                        .detail = sanitize_detail(failure.detail())};
    add_event(*flow->disk, failures);
  }
}

void FailureTable::add_event(const pb::DiskRecord& disk, const DiskFailures& failures) {
  const int64_t now_ms = loop_.get_wall_time().time_since_epoch() / 1ms;
  const int64_t failure_time_ms = now_ms - (loop_.now() - failures.latest_time) / 1ms;
  const int64_t* event_time_ms = find_value(event_times_ms_, disk.name());
  if (event_time_ms == nullptr || failure_time_ms > *event_time_ms + kFailureEventInterval / 1ms) {
    event_times_ms_[disk.name()] = now_ms;
    events_.add_event(pb::EventRecord::REQUESTS_FAILED, failures.host,
                      fmt::format("requests of disk {} fail ({} so far): {}", disk.name(),
                                  failures.request_count, failures.detail),
                      disk.name());
  }
}

const DiskFailures* FailureTable::find_failures(const pb::DiskRecord& disk) const {
  // A scan of all flows reads no disk's record while nothing has failed.
  if (hosts_.empty()) {
    return nullptr;
  }
  const DiskFailures* result = nullptr;
  for (const std::string* host : {&disk.host(), &disk.standby_host()}) {
    const auto* disks = find_value(hosts_, *host);
    const DiskFailures* failures = disks != nullptr ? find_value(*disks, disk.id()) : nullptr;
    if (failures != nullptr &&
        (result == nullptr || std::tie(failures->is_lasting, failures->latest_time) >
                                  std::tie(result->is_lasting, result->latest_time))) {
      result = failures;
    }
  }
  return result;
}

}  // namespace flowdisk
