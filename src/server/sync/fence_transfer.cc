#include "server/sync/fence_transfer.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

/// A digest then costs half a byte per disk, and a changed fence about 1 KiB.
constexpr size_t kDisksPerBucket = 16;
/// Further fences omit the layer table. Etcd supplies it too, so the copy matters only to a
/// metadata restore.
constexpr size_t kMaxLayerTableBytes = kMiB;

/// The sessions that `pb::SyncReply::recent_sessions` names by their index: none, the fence and its
/// predecessor.
using KnownSessions = std::array<Session, 3>;

size_t compute_bucket(DiskId disk, size_t bucket_count) { return mix_bits(disk) % bucket_count; }

void encode_layers(const LayerRegistry& layers, DiskId disk, bool has_room,
                   pb::LayerState& message) {
  const pb::LayerState& state = layers.get_state(disk);
  message.set_top_layer(state.top_layer());
  message.set_sealed_layer(state.sealed_layer());
  for (const pb::SnapshotId& ancestor : state.ancestors()) {
    *message.add_ancestors() = ancestor;
    // That state continues the chain. Release 0.3.0 gave none to a clone without a session.
    if (!has_room || !layers.get_state(ancestor.disk()).ancestors().empty()) {
      break;
    }
  }
  message.set_size_bytes(state.size_bytes());
  if (has_room && state.has_table()) {
    *message.mutable_table() = state.table();
  }
  if (has_room) {
    *message.mutable_frozen_sizes() = state.frozen_sizes();
  }
}

std::vector<uint64_t> compute_digests(const FenceSnapshot& fences, const LayerRegistry& layers,
                                      size_t bucket_count) {
  std::vector<uint64_t> digests(bucket_count);
  for (const auto& [disk, session] : fences) {
    uint64_t hash =
        mix_bits(mix_bits(disk) ^ (uint64_t{session.attach_epoch} << 32 | session.counter));
    hash = mix_bits(hash ^ session.nonce);
    if (const pb::LayerState& state = layers.get_state(disk);
        &state != &pb::LayerState::default_instance()) {
      pb::LayerState message;
      encode_layers(layers, disk, /*has_room=*/true, message);
      for (const char byte : message.SerializeAsString()) {
        hash = mix_bits(hash ^ static_cast<uint8_t>(byte));
      }
    }
    digests[compute_bucket(disk, bucket_count)] += hash;
  }
  return digests;
}

void append_session(Session session, const KnownSessions& known, pb::SyncReply& reply) {
  const auto* const position = std::ranges::find(known, session);
  reply.add_recent_sessions(position - known.begin());
  if (position == known.end()) {
    for (const uint32_t value : {session.attach_epoch, session.counter, session.nonce}) {
      reply.add_recent_sessions(value);
    }
  }
}

void append_recent_sessions(Session fence, const RecentSessions& recent, pb::SyncReply& reply) {
  append_session(recent.predecessor, {Session{}, fence}, reply);
  reply.add_recent_sessions(recent.watermarks.size());
  for (const Version watermark : recent.watermarks) {
    append_session(watermark.session, {Session{}, fence, recent.predecessor}, reply);
    reply.add_recent_sessions(watermark.sequence);
  }
}

/// Reads what `append_recent_sessions` has written.
class RecentSessionReader {
 public:
  explicit RecentSessionReader(const pb::SyncReply& reply)
      : values_(reply.recent_sessions().data(), reply.recent_sessions_size()) {}

  /// Returns nothing if the values are malformed.
  std::optional<RecentSessions> read_disk(Session fence) {
    RecentSessions recent{.predecessor = read_session({Session{}, fence})};
    for (uint64_t count = read_value(); count > 0 && !is_truncated_; --count) {
      const Session session = read_session({Session{}, fence, recent.predecessor});
      recent.watermarks.push_back({session, read_value()});
    }
    return is_truncated_ ? std::nullopt : std::optional(std::move(recent));
  }

 private:
  uint64_t read_value() {
    is_truncated_ = is_truncated_ || index_ == values_.size();
    return is_truncated_ ? 0 : values_[index_++];
  }

  Session read_session(const KnownSessions& known) {
    if (const uint64_t index = read_value(); index < known.size()) {
      return known[index];
    }
    return {static_cast<uint32_t>(read_value()), static_cast<uint32_t>(read_value()),
            static_cast<uint32_t>(read_value())};
  }

  const std::span<const uint64_t> values_;
  size_t index_ = 0;
  bool is_truncated_ = false;
};

void encode_recent_sessions(const RecentSessions& recent, pb::Fence& fence) {
  encode_session(recent.predecessor, fence.mutable_predecessor());
  for (const Version watermark : recent.watermarks) {
    pb::Watermark& message = *fence.add_watermarks();
    encode_session(watermark.session, message.mutable_session());
    message.set_sequence(watermark.sequence);
  }
}

RecentSessions decode_recent_sessions(const pb::Fence& fence) {
  RecentSessions recent{.predecessor = decode_session(fence.has_predecessor() ? fence.predecessor()
                                                                              : fence.session())};
  for (const pb::Watermark& watermark : fence.watermarks()) {
    recent.watermarks.push_back({decode_session(watermark.session()), watermark.sequence()});
  }
  return recent;
}

bool is_in_equal_bucket(DiskId disk, const pb::SyncReply& reply) {
  return !reply.is_bucket_equal().empty() && reply.is_bucket_equal(static_cast<int>(compute_bucket(
                                                 disk, reply.is_bucket_equal_size())));
}

}  // namespace

FenceSummary summarize_fences(const SessionHistory& history) {
  auto fences = std::make_shared<const FenceSnapshot>(history.list_fences());
  return {fences,
          compute_digests(*fences, history.get_layers(), 1 + fences->size() / kDisksPerBucket)};
}

void encode_fences(const SessionHistory& history, const pb::FenceRequest& request,
                   pb::SyncReply& reply) {
  const FenceSnapshot fences = history.list_fences();
  if (!request.bucket_digests().empty()) {
    const std::vector<uint64_t> digests =
        compute_digests(fences, history.get_layers(), request.bucket_digests_size());
    for (int bucket = 0; bucket < request.bucket_digests_size(); ++bucket) {
      reply.add_is_bucket_equal(digests[bucket] == request.bucket_digests(bucket));
    }
  }
  size_t table_bytes = 0;
  for (const auto& [disk, session] : fences) {
    const RecentSessions recent = history.get_recent_sessions(disk, session);
    if (is_in_equal_bucket(disk, reply)) {
      append_recent_sessions(session, recent, reply);
      continue;
    }
    pb::Fence& fence = *reply.add_fences();
    fence.set_disk(disk);
    encode_session(session, fence.mutable_session());
    encode_recent_sessions(recent, fence);
    if (const pb::LayerState& state = history.get_layers().get_state(disk);
        state.ByteSizeLong() > 0) {
      encode_layers(history.get_layers(), disk, table_bytes <= kMaxLayerTableBytes,
                    *fence.mutable_layers());
      table_bytes += fence.layers().ByteSizeLong();
    }
  }
}

std::shared_ptr<const FenceSnapshot> adopt_fences(SessionHistory& history,
                                                  const FenceSummary& summary,
                                                  const pb::SyncReply& reply,
                                                  absl::FunctionRef<bool(DiskId)> should_adopt) {
  if (!reply.is_bucket_equal().empty() &&
      std::cmp_not_equal(reply.is_bucket_equal_size(), summary.bucket_digests.size())) {
    return nullptr;
  }
  FenceSnapshot fences;
  RecentSessionReader reader(reply);
  for (const auto& [disk, session] : *summary.fences) {
    if (!is_in_equal_bucket(disk, reply)) {
      continue;
    }
    const std::optional<RecentSessions> recent = reader.read_disk(session);
    if (!recent) {
      return nullptr;
    }
    fences.emplace_back(disk, session);
    if (should_adopt(disk)) {
      history.adopt_fence(disk, session, *recent);
    }
  }
  if (reply.fences().empty() && fences.size() == summary.fences->size()) {
    return summary.fences;
  }
  for (const pb::Fence& fence : reply.fences()) {
    fences.emplace_back(fence.disk(), decode_session(fence.session()));
    if (should_adopt(fence.disk())) {
      history.adopt_fence(fence.disk(), fences.back().second, decode_recent_sessions(fence));
      history.get_layers().merge_state(fence.disk(), fence.layers());
    }
  }
  std::ranges::sort(fences);
  return std::make_shared<const FenceSnapshot>(std::move(fences));
}

}  // namespace flowdisk
