#include "replication/layer_sealer.h"

namespace flowdisk {

LayerSealer::LayerSealer(PoolView& pool, const Replicator& replicator, pb::OpenRequest request,
                         Callbacks callbacks)
    : pool_(pool),
      replicator_(replicator),
      request_(std::move(request)),
      callbacks_(std::move(callbacks)) {
  start_round();
}

void LayerSealer::start_round() {
  replay_count_ = replicator_.get_replay_count();
  opener_.emplace(
      pool_, request_,
      SessionOpener::Callbacks{.on_group_fenced = [this](auto&&...) { handle_progress(); },
                               .on_refused = [this](Session) { callbacks_.on_refused(); },
                               .on_opened = [](auto&&...) {}});
}

void LayerSealer::finish_round() {
  if (!opener_->are_all_groups_fenced() || replicator_.has_lower_layer_write() ||
      replicator_.is_replaying()) {
    return;
  }
  // The recorded positions must also cover the lost markers of a replay during the round.
  if (request_.sealed_layer() == request_.top_layer() &&
      replay_count_ == replicator_.get_replay_count()) {
    std::exchange(callbacks_.on_sealed, nullptr)();
  } else {
    request_.set_sealed_layer(request_.top_layer());
    request_.set_watermark(replicator_.get_watermark());
    start_round();
  }
}

}  // namespace flowdisk
