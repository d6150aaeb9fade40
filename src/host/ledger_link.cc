#include "host/ledger_link.h"

namespace flowdisk::host {

LedgerLink::LedgerLink(EventLoop& loop, PoolClient& pool) : loop_(loop), pool_(pool) {
  pool.set_ledger_callback([this](ServerId server, const pb::LedgerMessage& message) {
    for (const pb::LedgerReceipt& receipt : message.receipts()) {
      if (const auto entry = receivers_.find(receipt.account()); entry != receivers_.end()) {
        (*entry->second)(server, receipt);
      }
    }
  });
}

uint64_t LedgerLink::open_account(Receiver* receiver) {
  const uint64_t account = loop_.generate_random();
  receivers_[account] = receiver;
  return account;
}

void LedgerLink::send_draw(ServerId server, const pb::LedgerDraw& draw) {
  *unsent_messages_[server].add_draws() = draw;
  flush_timer_.start_soon();
}

void LedgerLink::flush_draws() {
  for (const auto& [server, message] : std::exchange(unsent_messages_, {})) {
    pool_.send_ledger_message(server, message);
  }
}

}  // namespace flowdisk::host
