// Stores a recent cursor into the partner's journal (server/sync/change_journal.h) for each group
// in which both home servers are complete. A complete member has every write that was acknowledged
// before it gets a cursor, and the log is ordered. So any image of this store that has the cursor,
// even an old one, differs from the partner only behind the cursor and in its own writes in doubt.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/lifetime.h"
#include "server/membership/peer_links.h"
#include "server/sync/change_journal.h"

namespace flowdisk {

class CursorKeeper {
 public:
  CursorKeeper(const ServerContext& context, PeerLinks& links);

  /// A rolling restart may stop this server as soon as its partner is complete.
  void handle_map();

 private:
  struct ReceivedCursor {
    Epoch group_epoch = 0;
    JournalCursor cursor;
  };

  /// Returns the other home server if it and this one are complete.
  std::optional<ServerId> find_partner(GroupId group) const;
  void request_cursors();
  void handle_reply(ServerId partner, const pb::SyncReply& reply);
  void write_cursors();

  const ServerContext context_;
  PeerLinks& links_;
  Epoch map_epoch_ = 0;
  /// How many more rounds ask for the cursor of each group. An idle group needs no request.
  absl::btree_map<GroupId, int> remaining_round_counts_;
  absl::btree_set<ServerId> partners_with_request_;
  /// They wait for the other partners' replies, so that all share one commit.
  absl::btree_map<GroupId, ReceivedCursor> received_cursors_;
  Timer request_timer_{context_.loop, [this] { request_cursors(); }};
  Timer write_timer_{context_.loop, [this] { write_cursors(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
