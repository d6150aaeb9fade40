#include "host/failure_report.h"

namespace flowdisk::host {
namespace {

pb::FailureReport::Cause get_cause(ErrorCode code) {
  switch (code) {
    case ErrorCode::kPermissionDenied:
      return pb::FailureReport::MIGRATED;
    case ErrorCode::kNoSpace:
      return pb::FailureReport::POOL_FULL;
    case ErrorCode::kInvalidArgument:
      return pb::FailureReport::INVALID_REQUEST;
    default:
      return pb::FailureReport::IO_ERROR;
  }
}

}  // namespace

pb::FailureReport create_failure_report(DiskId disk, const frontend::ClientRegistry& clients,
                                        Time now) {
  const frontend::RequestFailures& failures = clients.get_failures();
  pb::FailureReport report;
  report.set_disk(disk);
  report.set_failed_count(failures.request_count);
  report.set_age_ms((now - failures.latest_time) / 1ms);
  report.set_is_lasting(failures.refused_connection_count > 0);
  if (failures.is_latest_refusal || report.is_lasting()) {
    const frontend::WriteAccessTable& write_access = clients.get_write_access();
    const bool is_nbd = write_access.get_writer().protocol == frontend::Protocol::kNbd;
    report.set_cause(pb::FailureReport::WRITE_ACCESS_LOST);
    report.set_detail(fmt::format("{} took the write access through a newer {} connection",
                                  write_access.get_writer_description(),
                                  is_nbd ? "NBD" : "vhost-user"));
  } else {
    report.set_cause(get_cause(failures.latest_error.code));
    report.set_detail(failures.latest_error.message);
  }
  return report;
}

}  // namespace flowdisk::host
