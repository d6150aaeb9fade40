// Makes the layers below a session's new top layer final. The first round of opens raises the top
// layer in every group, so that no later session writes beneath it. The second one follows the last
// write to those layers, and tells later sessions that they need no repair.
#pragma once

#include <optional>

#include "replication/replicator.h"
#include "replication/session_opener.h"

namespace flowdisk {

class LayerSealer {
 public:
  struct Callbacks {
    /// Returns true while the in-doubt repair may write to a lower layer, and once the session has
    /// abandoned writes.
    Callback<bool()> has_unsettled_writes;
    Task on_refused;
    /// May destroy the sealer.
    Task on_sealed;
  };

  /// `request` opens the session, and has the new top layer.
  LayerSealer(PoolView& pool, const Replicator& replicator, pb::OpenRequest request,
              Callbacks callbacks);

  void handle_map();
  /// The last write to a lower layer, or a repair, has completed.
  void handle_progress() { step_timer_.start_soon(); }

 private:
  void start_round();
  void finish_round();

  PoolView& pool_;
  const Replicator& replicator_;
  pb::OpenRequest request_;
  Callbacks callbacks_;
  std::optional<SessionOpener> opener_;
  Timer step_timer_{pool_.loop, [this] { finish_round(); }};
};

}  // namespace flowdisk
