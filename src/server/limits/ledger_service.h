// Keeps the ledgers of the aggregated policies whose groups this server is a member of. The state
// is volatile: a host uses a token only after every member has recorded it, so a member that stays
// in the group knows the whole window. A new member gets it from the primary, through a host.
#pragma once

#include <deque>
#include <map>

#include "qos/limit_ledger.h"
#include "server/membership/map_replica.h"
#include "server/requests/inbound_connection.h"

namespace flowdisk {

class LedgerService {
 public:
  /// The draws of further accounts get no answer.
  static constexpr size_t kMaxHostAccountCount = 16384;

  LedgerService(EventLoop& loop, const MapReplica& maps);

  /// Call it after each adopted map.
  void handle_map();
  /// `connection` has a `host_name`.
  void handle_draws(const std::shared_ptr<InboundConnection>& connection,
                    const pb::LedgerMessage& message);

 private:
  struct Owner {
    std::string host_name;
    /// Of the latest draw.
    std::weak_ptr<InboundConnection> connection;
  };
  struct Policy {
    LimitLedger ledger;
    std::map<LimitLedger::AccountId, Owner> owners;
    std::optional<Timer> grant_timer;
    /// `get_process_join_epoch` of the membership that the ledger's history belongs to.
    Epoch join_epoch = 0;
  };

  void update_complete_epoch();
  /// Returns until when the window may have tokens from before a join in `join_epoch`.
  Time get_unknown_end_time(Epoch join_epoch) const;
  /// Returns null if `draw` would open an account beyond the bounds.
  Policy* open_account(const pb::LedgerDraw& draw, const std::string& host_name);
  /// Sends the receipts of the grants, except that of `answered_id`.
  void grant_requests(Policy& policy, std::optional<LimitLedger::AccountId> answered_id);
  void send_receipts(InboundConnection& connection, pb::LedgerMessage receipts) const;
  void expire_accounts();

  EventLoop& loop_;
  const MapReplica& maps_;
  /// By ledger token.
  std::map<std::string, Policy> policies_;
  /// By host.
  std::map<std::string, size_t> account_counts_;
  /// The adoption times of the maps after `complete_epoch_`.
  std::deque<std::pair<Time, Epoch>> recent_maps_;
  /// A member since this map epoch has recorded every token of the present window. The first
  /// members of a new pool have no predecessor.
  Epoch complete_epoch_ = 1;
  Timer expiry_timer_{loop_, [this] { expire_accounts(); }};
};

}  // namespace flowdisk
