// Drops the data of the groups that have moved away from this server.
#pragma once

#include <vector>

#include "server/server_context.h"

namespace flowdisk {

class GroupCollector {
 public:
  explicit GroupCollector(const ServerContext& context);

 private:
  void drop_unneeded_groups();
  bool is_unneeded(GroupId group) const;

  const ServerContext context_;
  /// For each group, the latest time at which it was needed or empty.
  std::vector<Time> needed_times_;
  /// The latest time at which this server was not up.
  Time down_time_ = context_.loop.now();
  Timer timer_{context_.loop, [this] { drop_unneeded_groups(); }};
};

}  // namespace flowdisk
