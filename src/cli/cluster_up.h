#pragma once

#include "cli/command.h"

namespace flowdisk {

/// Returns the subcommand "up" without the option --dir, which every cluster command has.
Command create_cluster_up_command();

}  // namespace flowdisk
