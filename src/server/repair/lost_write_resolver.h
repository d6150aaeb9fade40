// Finds the contents of sectors whose newest write is lost on one server, the *holder*, and in
// doubt there. That write may never have been acknowledged, so its lost marker must not replace the
// acknowledged version.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "server/repair/lost_write_choice.h"
#include "server/sync/range_copier.h"

namespace flowdisk {

/// Returns the *witnesses* of `source`: other servers that together hold every acknowledged write
/// of the group. Empty if no such servers are left.
std::vector<ServerId> list_witnesses(const pb::ClusterMap& map, const CopySource& source);
/// Returns the witnesses of `source`, or without any, every other server that has a store.
std::vector<ServerId> list_queried_servers(const pb::ClusterMap& map, const CopySource& source);

/// Asks the holder and its witnesses for their versions, and stores the result of
/// `choose_replacement` on this server. It needs an answer from each of them.
class LostWriteResolver {
 public:
  /// `holder` may be this server. `on_done` gets false if a step failed and can be repeated. It may
  /// destroy the resolver.
  LostWriteResolver(const ServerContext& context, PeerLinks& links, CopySource holder,
                    RangeCopier::ReplacementRule should_replace, std::deque<Extent> lost_writes,
                    Callback<void(bool)> on_done);

 private:
  void load_lost_write();
  void query_servers();
  void handle_reply(size_t stack_index, const pb::SyncReply& reply);
  /// Reduces `stacks_` to the first part of the lost write in which no version starts or ends.
  void clip_stacks();
  void choose_and_store();
  void copy_data(const LostWriteChoice& choice);
  /// Repeats the query later, unless the retries are used up.
  bool schedule_retry();
  void finish_part(bool is_resolved);

  const ServerContext context_;
  PeerLinks& links_;
  const CopySource holder_;
  const RangeCopier::ReplacementRule should_replace_;
  std::deque<Extent> lost_writes_;
  Callback<void(bool)> on_done_;
  /// The epoch of the map that named the witnesses.
  Epoch map_epoch_ = 0;
  bool has_complete_witnesses_ = false;
  size_t pending_count_ = 0;
  bool has_failed_ = false;
  /// For all sectors together, so that permanent damage delays a page only once.
  int retry_count_ = 0;
  /// This server's is the first.
  std::vector<VersionStack> stacks_;
  std::vector<Holding> holdings_;
  /// Of the first lost write.
  RangePin pin_;
  ByteRange part_;
  std::unique_ptr<RangeCopier> copier_;
  Timer query_timer_{context_.loop, [this] { load_lost_write(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
