#pragma once

#include <string>

#include "replication/replay_record.h"

namespace flowdisk {

/// Maps the file `path`, which it creates when it first grows, and again after its deletion.
/// It never syncs the file.
PersistentMemory map_persistent_memory(std::string path);

}  // namespace flowdisk
