#include "linux/loop/time_slice.h"

// These conflict with glibc's <sched.h>, which most of the standard library includes.
#include <linux/sched.h>
#include <linux/sched/types.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace flowdisk {

void request_short_time_slice() {
  constexpr int kMinSliceNanoseconds = 100'000;
  // Reading the attributes first keeps the nice value and the policy that the operator has set.
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.sched_policy == SCHED_NORMAL) {
    attributes.sched_runtime = kMinSliceNanoseconds;
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace flowdisk
