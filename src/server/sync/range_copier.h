// Copies ranges of one group from another server, through the device queues of both.
#pragma once

#include <optional>

#include "server/membership/peer_links.h"

namespace flowdisk {

struct CopySource {
  GroupId group = 0;
  Epoch group_epoch = 0;
  ServerId server = 0;
  /// Schedules the copy as `JobClass::kRebuild`.
  bool is_urgent = false;
  /// The source need not be a member.
  bool is_repair = false;
  /// Copies only this version, which may be a retained one.
  std::optional<Version> version;
  /// See `pb::FetchRequest::is_awaited`.
  bool is_awaited = false;

  bool operator==(const CopySource&) const = default;
};

enum class CopyResult : uint8_t {
  /// The copy is durable.
  kCopied,
  /// The source could not read a part of the range.
  kCorrupt,
  kFailed,
};

void encode_group_epoch(const CopySource& source, pb::GroupEpoch* message);
pb::SyncRequest create_fetch_request(const CopySource& source, DiskId disk, ByteRange range);

/// The destructor cancels the incomplete copies.
class RangeCopier {
 public:
  /// Evaluated at the log append.
  using ReplacementRule = Callback<bool(const Extent& incoming, const Extent& local) const>;

  RangeCopier(const ServerContext& context, PeerLinks& links, CopySource source,
              ReplacementRule should_replace);

  /// `range` has at most `kMaxFragmentBytes`. `on_done` may destroy the copier.
  void copy_range(DiskId disk, ByteRange range, Callback<void(CopyResult)> on_done);
  /// Pinned. Applies one of the source's extents; one with the default version erases. Returns
  /// false if the store has no room.
  bool store_extent(Extent extent, const Buffer& data);
  /// Pinned. Returns false if data in `range` would take space that the hosts' writes need.
  bool has_room(DiskId disk, ByteRange range) const;
  /// After `CopyResult::kCorrupt`: the shorter ranges that the source has not lost.
  const std::vector<ByteRange>& get_intact_ranges() const { return intact_ranges_; }
  /// After `CopyResult::kCorrupt`: see `pb::SyncReply::has_unconfirmed_error`.
  bool has_unconfirmed_error() const { return has_unconfirmed_error_; }

 private:
  bool store_reply(DiskId disk, ByteRange range, const pb::SyncReply& reply, const Buffer& data);

  const ServerContext context_;
  PeerLinks& links_;
  const CopySource source_;
  const ReplacementRule should_replace_;
  std::vector<ByteRange> intact_ranges_;
  bool has_unconfirmed_error_ = false;
  Lifetime lifetime_;
};

}  // namespace flowdisk
