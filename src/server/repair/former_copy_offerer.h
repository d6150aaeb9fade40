// Offers this server's writes to the groups in which it is uncompared (placement/unchecked_store.h)
// and not a member. A member offers them in its synchronization.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "server/sync/group_sync.h"

namespace flowdisk {

class FormerCopyOfferer {
 public:
  FormerCopyOfferer(const ServerContext& context, PeerLinks& links)
      : context_(context), links_(links) {}

  void handle_map();

 private:
  /// Valid for one group epoch.
  struct Offer {
    CopySource source;
    std::unique_ptr<GroupSync> sync;
    Time retry_time;
    bool is_done = false;
  };

  /// Returns a complete member of `group`, if this server owes that group an offer.
  std::optional<CopySource> find_source(GroupId group) const;
  void run_step();
  void start_sync(Offer& offer);
  std::optional<pb::ClusterMap> compute_next_map() const;

  const ServerContext context_;
  PeerLinks& links_;
  std::map<GroupId, Offer> offers_;
  /// The earliest time of the next proposal. `Time::max()` during one.
  Time proposal_time_;
  Timer timer_{context_.loop, [this] { run_step(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
