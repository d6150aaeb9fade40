#include "server/requests/session_history.h"

#include <algorithm>

#include "protocol/session_codec.h"
#include "server/requests/revocation_table.h"

namespace flowdisk {
namespace {

/// The fences of 120,000 disks then still fit into one frame.
constexpr size_t kMaxWatermarkCount = 3;
/// Further fences omit the layer table. Etcd supplies it too, so the copy matters only to a
/// metadata restore.
constexpr size_t kMaxLayerTableBytes = kMiB;

/// The state of the nearest ancestor has the others.
void encode_layers(const pb::LayerState& state, bool has_room, pb::LayerState& message) {
  message.set_top_layer(state.top_layer());
  message.set_sealed_layer(state.sealed_layer());
  if (!state.ancestors().empty()) {
    *message.add_ancestors() = state.ancestors(0);
  }
  if (has_room && state.has_table()) {
    *message.mutable_table() = state.table();
  }
}

}  // namespace

void SessionHistory::raise_fence(DiskId disk, Session session, Session predecessor) {
  const Session fence = store_.get_fence(disk);
  if (session > fence) {
    predecessor = std::max(predecessor, fence);
  } else {
    predecessor = std::max(session == fence ? predecessor : session, get_predecessor(disk));
  }
  store_.raise_fence(disk, session);
  layers_.save_state(disk);
  Disk& entry = disks_[disk];
  entry.fence = std::max(fence, session);
  entry.predecessor = predecessor;
}

Session SessionHistory::get_predecessor(DiskId disk) const {
  const Session fence = store_.get_fence(disk);
  const auto entry = disks_.find(disk);
  return entry != disks_.end() && entry->second.fence == fence ? entry->second.predecessor : fence;
}

void SessionHistory::advance_watermark(DiskId disk, Version watermark) {
  store_.advance_watermark(disk, watermark);
  auto& watermarks = disks_[disk].watermarks;
  auto* position = std::ranges::lower_bound(watermarks, watermark.session, {}, &Version::session);
  if (position != watermarks.end() && position->session == watermark.session) {
    *position = std::max(*position, watermark);
    return;
  }
  watermarks.insert(position, watermark);
  if (watermarks.size() > kMaxWatermarkCount) {
    watermarks.erase(watermarks.begin());
  }
}

bool SessionHistory::is_acknowledged(DiskId disk, Version version) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() &&
         std::ranges::any_of(entry->second.watermarks, [&](Version watermark) {
           return watermark.session == version.session && version < watermark;
         });
}

bool SessionHistory::has_watermark(DiskId disk) const {
  const auto entry = disks_.find(disk);
  return entry != disks_.end() && !entry->second.watermarks.empty();
}

absl::flat_hash_map<DiskId, Version> SessionHistory::list_latest_watermarks() const {
  absl::flat_hash_map<DiskId, Version> watermarks;
  for (const auto& [disk, entry] : disks_) {
    if (!entry.watermarks.empty()) {
      watermarks.emplace(disk, entry.watermarks.back());
    }
  }
  return watermarks;
}

void SessionHistory::drop_disk(DiskId disk) {
  disks_.erase(disk);
  layers_.drop_disk(disk);
}

void SessionHistory::encode_fences(pb::SyncReply& reply) const {
  size_t table_bytes = 0;
  store_.visit_fences([&](DiskId disk, Session session) {
    if (is_saved_revocation(session)) {
      return;
    }
    pb::Fence& fence = *reply.add_fences();
    fence.set_disk(disk);
    encode_session(session, fence.mutable_session());
    if (const pb::LayerState& state = layers_.get_state(disk); state.ByteSizeLong() > 0) {
      table_bytes += state.table().ByteSizeLong();
      encode_layers(state, table_bytes <= kMaxLayerTableBytes, *fence.mutable_layers());
    }
    const auto entry = disks_.find(disk);
    if (entry == disks_.end()) {
      return;
    }
    encode_session(get_predecessor(disk), fence.mutable_predecessor());
    for (const Version watermark : entry->second.watermarks) {
      pb::Watermark& message = *fence.add_watermarks();
      encode_session(watermark.session, message.mutable_session());
      message.set_sequence(watermark.sequence);
    }
  });
}

void SessionHistory::adopt_fence(const pb::Fence& fence) {
  raise_fence(fence.disk(), decode_session(fence.session()),
              decode_session(fence.has_predecessor() ? fence.predecessor() : fence.session()));
  layers_.merge_state(fence.disk(), fence.layers());
  for (const pb::Watermark& watermark : fence.watermarks()) {
    if (watermark.sequence() <= kMaxSequence) {
      advance_watermark(fence.disk(), {decode_session(watermark.session()), watermark.sequence()});
    }
  }
}

void SessionHistory::record_join(GroupId group, Epoch join_epoch,
                                 std::shared_ptr<const FenceSnapshot> fences) {
  if (Join& join = joins_[group]; join.epoch != join_epoch) {
    join = {join_epoch, std::move(fences)};
  }
}

bool SessionHistory::is_listed_to_later_sessions(GroupId group, Epoch join_epoch,
                                                 const Extent& extent) const {
  const auto join = joins_.find(group);
  return join != joins_.end() && join->second.epoch == join_epoch &&
         !is_superseded(*join->second.fences, extent);
}

}  // namespace flowdisk
