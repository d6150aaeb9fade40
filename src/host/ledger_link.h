// Batches the draws of a host's accounts by server, and routes the receipts.
#pragma once

#include <map>

#include "protocol/ledger.pb.h"
#include "replication/pool_client.h"

namespace flowdisk::host {

class LedgerLink {
 public:
  using Receiver = Callback<void(ServerId, const pb::LedgerReceipt&)>;

  LedgerLink(EventLoop& loop, PoolClient& pool);

  PoolClient& get_pool() const { return pool_; }
  /// Returns the ID of a new account. `receiver` may close it.
  uint64_t open_account(Receiver* receiver);
  void close_account(uint64_t account) { receivers_.erase(account); }
  /// The draw or its receipt may be lost.
  void send_draw(ServerId server, const pb::LedgerDraw& draw);

 private:
  void flush_draws();

  EventLoop& loop_;
  PoolClient& pool_;
  std::map<uint64_t, Receiver*> receivers_;
  std::map<ServerId, pb::LedgerMessage> unsent_messages_;
  Timer flush_timer_{loop_, [this] { flush_draws(); }};
};

}  // namespace flowdisk::host
