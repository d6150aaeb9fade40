// A site that a restore has declared lost may go on with its own etcd, and attach disks with valid
// tokens. Each owner that the remaining servers confirm therefore gets an attach epoch above those.
#pragma once

#include "runtime/event_loop.h"

namespace flowdisk {

class CatalogChange;
struct LeaderState;

class RestoredOwnerRenewer {
 public:
  explicit RestoredOwnerRenewer(LeaderState& state);

 private:
  void review_owners();
  void plan_renewals(CatalogChange& change) const;

  LeaderState& state_;
  Timer review_timer_;
};

}  // namespace flowdisk
