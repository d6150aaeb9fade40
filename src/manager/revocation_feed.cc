#include "manager/revocation_feed.h"

#include "protocol/revocation_store.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 500ms;

}  // namespace

RevocationFeed::RevocationFeed(EventLoop& loop, const RevocationList& list, PeerTable& peers)
    : list_(list), peers_(peers), poll_timer_(loop, [this] { send_changes(); }) {
  send_changes();
}

void RevocationFeed::handle_host_connected(const std::string& host) {
  if (message_.has_revoked_keys()) {
    peers_.send_to_host(host, message_);
  }
}

void RevocationFeed::send_changes() {
  if (const uint64_t version = list_.get_version(); version != sent_version_) {
    sent_version_ = version;
    message_.set_revoked_keys(encode_revocations(list_.get_minimums()));
    for (const std::string& host : peers_.list_names(Role::kHost)) {
      peers_.send_to_host(host, message_);
    }
  }
  poll_timer_.start_after(kPollInterval);
}

}  // namespace flowdisk
