// libvirt calls no hook on the source of a migration, and only root can read a domain's status.
#pragma once

#include <absl/functional/function_ref.h>

#include "libvirt/domain.h"

namespace flowdisk::libvirt {

/// Forks a process that lasts as long as this run of `domain`, and calls `on_migration` repeatedly
/// while the domain migrates away. It ignores exceptions. The caller has only one thread.
void start_migration_watcher(const Domain& domain, absl::FunctionRef<void()> on_migration);

}  // namespace flowdisk::libvirt
