// Settles the writes whose data failed its checksum in this store's last commit before a crash.
// Each is copied from a server that has it, or undone once every server that could have it has
// answered.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "server/repair/lost_write_resolver.h"

namespace flowdisk {

class TornWriteRecovery {
 public:
  TornWriteRecovery(const ServerContext& context, PeerLinks& links);

 private:
  struct Group {
    std::vector<StoredRange> ranges;
    /// Not null during an attempt.
    std::unique_ptr<LostWriteResolver> resolver;
  };

  void log_waiting_groups() const;
  void start_attempts();
  /// Returns false if the group has no torn extent left.
  bool start_attempt(GroupId index, Group& group);

  const ServerContext context_;
  PeerLinks& links_;
  std::map<GroupId, Group> groups_;
  /// Of the running attempts.
  Epoch map_epoch_ = 0;
  Timer warning_timer_{context_.loop, [this] { log_waiting_groups(); }};
  Timer attempt_timer_{context_.loop, [this] { start_attempts(); }};
};

}  // namespace flowdisk
