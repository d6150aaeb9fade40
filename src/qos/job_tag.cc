#include "qos/job_tag.h"

namespace flowdisk {

JobTag create_job_tag(const IoRequest& request, bool has_payload, Time arrival_time) {
  const bool is_catch_up = (request.flags & (kIoFlagCatchUp | kIoFlagOverdue)) == kIoFlagCatchUp;
  JobTag tag{.job_class = is_catch_up ? JobClass::kCatchUp : JobClass::kClient,
             .flow = request.disk,
             .group = request.group,
             .weight = request.weight,
             .units = count_device_units(request.operation, request.length),
             .is_write = changes_data(request.operation),
             .is_overdue = (request.flags & kIoFlagOverdue) != 0,
             .is_ahead = (request.flags & kIoFlagAhead) != 0,
             .is_light = (request.flags & kIoFlagLight) != 0,
             .headroom = request.headroom,
             .hints = request.hints};
  if (request.operation == Operation::kWrite && (request.flags & kIoFlagCredit) != 0) {
    tag.credit_step = has_payload ? CreditStep::kGranted : CreditStep::kRequest;
  }
  if (request.deadline_delay_us != kNoDeadline) {
    tag.deadline = arrival_time + std::chrono::microseconds(request.deadline_delay_us);
  }
  if (request.transit_delay_us != kNoTransitDelay) {
    tag.transit_delay = std::chrono::microseconds(request.transit_delay_us);
  }
  return tag;
}

}  // namespace flowdisk
