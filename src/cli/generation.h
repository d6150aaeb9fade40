// Generates a cluster's files, and makes its running pool refuse the keys that they replace.
#pragma once

#include "config/generator.h"

namespace flowdisk {

struct GenerationOptions {
  /// The nodes and clients that get a new key.
  std::vector<std::string> reissued_names;
  /// Revokes a removed node's key although the node is in use, or no manager says whether it is.
  bool is_forced = false;
};

/// Contacts the pool only if there is a key to revoke. Throws `Failure`.
ClusterConfig generate_and_revoke(const Path& cluster_file, const ClusterDirectory& output,
                                  const GenerationOptions& options = {});

}  // namespace flowdisk
