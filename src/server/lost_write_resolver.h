// Finds the contents of sectors whose newest write is lost on a synchronization's source, and in
// doubt there. That write may never have been acknowledged. Another server may then hold the only
// copy of the acknowledged version, which the source's lost marker must not replace.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "server/range_copier.h"

namespace flowdisk {

/// Returns the *witnesses* of a backfilling member: servers other than `source` that together hold
/// every acknowledged write of the group. Empty if no such servers are left.
std::vector<ServerId> list_witnesses(const pb::ClusterMap& map, const CopySource& source);

/// Gives each sector an intact copy of the lost write, or else the witnesses' newest version. It
/// gets the marker if that version is lost too, or may have been hidden from a client. Requires a
/// backfilling member with witnesses.
class LostWriteResolver {
 public:
  /// `on_done` gets false if a step failed and can be repeated. It may destroy the resolver.
  LostWriteResolver(const ServerContext& context, PeerLinks& links, CopySource source,
                    RangeCopier::ReplacementRule should_replace, std::deque<Extent> lost_writes,
                    Callback<void(bool)> on_done);

 private:
  struct Copy {
    ServerId server = 0;
    /// A `kZero` extent with the default version if the server has none.
    Extent extent;
  };

  /// Returns the first sector of the first lost write.
  Extent get_marker() const;
  void query_servers();
  void handle_reply(ServerId server, const pb::SyncReply& reply);
  void choose_copy();
  /// Stores an element of `copies_` whose server's data has the checksum of the lost block, or else
  /// the marker. A server may hold only a part of the block, so one mismatch proves nothing.
  void compare_next_checksum();
  /// The marker discards the witnesses' version for good, and their read error may be transient.
  void retry_or_store_marker();
  void store_copy(const Copy& copy);
  void finish_sector(bool is_resolved);

  const ServerContext context_;
  PeerLinks& links_;
  const CopySource source_;
  const RangeCopier::ReplacementRule should_replace_;
  std::deque<Extent> lost_writes_;
  Callback<void(bool)> on_done_;
  /// The epoch of the map that named the witnesses.
  Epoch map_epoch_ = 0;
  size_t pending_count_ = 0;
  bool has_failed_ = false;
  bool has_read_error_ = false;
  /// For all sectors together, so that permanent damage delays a page only once.
  int retry_count_ = 0;
  std::vector<Copy> copies_;
  std::optional<LostBlock> lost_block_;
  std::unique_ptr<RangeCopier> copier_;
  Timer query_timer_{context_.loop, [this] { query_servers(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
