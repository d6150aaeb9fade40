// Makes the layers below a session's new top layer final. The first round of opens raises the top
// layer in every group, so that no later session writes beneath it. The second one follows the last
// write to those layers, and tells later sessions that they need no repair. A server answers it
// once its position is in etcd, so that the readers of a snapshot need no replay log.
#pragma once

#include <optional>

#include "replication/replicator.h"
#include "replication/session_opener.h"

namespace flowdisk {

class LayerSealer {
 public:
  struct Callbacks {
    Task on_refused;
    /// May destroy the sealer.
    Task on_sealed;
  };

  /// `request` opens the session, and has the new top layer.
  LayerSealer(PoolView& pool, const Replicator& replicator, pb::OpenRequest request,
              Callbacks callbacks);

  void handle_map() { opener_->handle_map(); }
  /// A write to a lower layer, or a replay, has completed.
  void handle_progress() { step_timer_.start_soon(); }

 private:
  void start_round();
  void finish_round();

  PoolView& pool_;
  const Replicator& replicator_;
  pb::OpenRequest request_;
  Callbacks callbacks_;
  std::optional<SessionOpener> opener_;
  /// `Replicator::get_replay_count` at the start of the round.
  uint64_t replay_count_ = 0;
  Timer step_timer_{pool_.loop, [this] { finish_round(); }};
};

}  // namespace flowdisk
