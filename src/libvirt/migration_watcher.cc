#include "libvirt/migration_watcher.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "base/polling.h"
#include "config/failure.h"
#include "config/files.h"

namespace flowdisk::libvirt {
namespace {

constexpr Duration kCheckInterval = 250ms;
/// A start that fails early writes no status.
constexpr Duration kStatusTimeout = 120s;

void watch_status(const Path& status_path, absl::FunctionRef<void()> on_migration) {
  const auto has_status = [&] {
    std::error_code error;
    return std::filesystem::exists(status_path, error);
  };
  poll_until(has_status, kStatusTimeout, kCheckInterval);
  std::string run_id;
  while (has_status()) {
    try {
      const Domain status(read_file(status_path));
      if (run_id.empty()) {
        run_id = status.get_run_id();
      } else if (run_id != status.get_run_id()) {
        return;
      }
      if (status.get_async_job() == "migration out") {
        on_migration();
      }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next check retries.
    }
    std::this_thread::sleep_for(kCheckInterval);
  }
}

}  // namespace

void start_migration_watcher(const Domain& domain, absl::FunctionRef<void()> on_migration) {
  const Path status_path = domain.get_status_file();
  if (!std::filesystem::exists(status_path.parent_path())) {
    return;  // No libvirtd runs.
  }
  const pid_t child = fork();
  if (child < 0) {
    throw Failure("cannot start the process flowdisk-watch: {}", describe_errno());
  }
  if (child > 0) {
    return;
  }
  setsid();
  prctl(PR_SET_NAME, "flowdisk-watch");
  // libvirt waits for the end of the hook's output.
  const int null_device = open("/dev/null", O_RDWR);
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device, number);
  }
  close_range(STDERR_FILENO + 1, ~0U, 0);
  watch_status(status_path, on_migration);
  _exit(0);
}

}  // namespace flowdisk::libvirt
