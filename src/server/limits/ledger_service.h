// Keeps the ledgers of the aggregated policies whose groups this server is a member of. The state
// is volatile: a host uses a token only after every member has recorded it, so a member that stays
// in the group knows the whole window. A new member gets it from the primary, through a host.
#pragma once

#include <deque>
#include <map>

#include "qos/limit_ledger.h"
#include "server/limits/policy_rates.h"
#include "server/membership/map_replica.h"
#include "server/requests/access_control.h"
#include "server/requests/inbound_connection.h"

namespace flowdisk {

class LedgerService {
 public:
  /// The draws of further accounts get no answer.
  static constexpr size_t kMaxHostAccountCount = 16384;

  LedgerService(EventLoop& loop, const MapReplica& maps, AccessControl& access);

  /// Call it after each adopted map.
  void handle_map();
  /// Call it when this server has copied the fences of `group`.
  void handle_fences(GroupId group);
  /// `connection` has a `host_name`.
  void handle_draws(const std::shared_ptr<InboundConnection>& connection,
                    const pb::LedgerMessage& message);

 private:
  /// The first members of a new pool have no predecessor.
  static constexpr Epoch kFirstEpoch = 1;

  struct Owner {
    std::string host_name;
    /// Of the latest draw.
    std::weak_ptr<InboundConnection> connection;
  };
  struct Policy {
    LimitLedger ledger;
    PolicyRates rates;
    std::map<LimitLedger::AccountId, Owner> owners;
    std::optional<Timer> grant_timer;
    /// `get_process_join_epoch` of the membership that the ledger's history belongs to.
    Epoch join_epoch = 0;
  };

  /// This process's membership in one group.
  struct Join {
    Epoch epoch = 0;
    /// Until then, the window may have tokens of earlier group epochs. No value while those epochs
    /// may continue on members that lack the map.
    std::optional<Time> unknown_end_time;
  };

  void update_complete_epoch();
  void apply_draws(const std::shared_ptr<InboundConnection>& connection,
                   const pb::LedgerMessage& message);
  /// Returns null if `draw` would open an account beyond the bounds.
  Policy* open_account(const pb::LedgerDraw& draw, const std::string& host_name);
  /// Sends the receipts of the grants, except that of `answered_id`.
  void grant_requests(Policy& policy, std::optional<LimitLedger::AccountId> answered_id);
  void send_receipts(InboundConnection& connection, pb::LedgerMessage receipts) const;
  void expire_accounts();

  EventLoop& loop_;
  const MapReplica& maps_;
  AccessControl& access_;
  /// By ledger token, and the name of a host that has no disk of the policy or else an empty one.
  /// Such a host may not have learned of its loss, so it gets a ledger of its own.
  std::map<std::pair<std::string, std::string>, Policy> policies_;
  /// By host.
  std::map<std::string, size_t> account_counts_;
  std::map<GroupId, Join> joins_;
  /// The adoption times of the maps after `complete_epoch_`.
  std::deque<std::pair<Time, Epoch>> recent_maps_;
  /// A member since this map epoch gets no history.
  Epoch complete_epoch_ = kFirstEpoch;
  Timer expiry_timer_{loop_, [this] { expire_accounts(); }};
};

}  // namespace flowdisk
