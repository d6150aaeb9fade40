// Formats the API's `LatencySummary`.
#pragma once

#include "cli/output.h"

namespace flowdisk {

/// Returns `columns` with the p99 of reads and of writes, and the split of the mean, before the
/// column of `key`.
Columns insert_latency_columns(Columns columns, std::string_view key);
/// Returns the subcommand "diagnose NAME" of "disk".
Command create_diagnose_command();

}  // namespace flowdisk
