#include "manager/peers/revocation_feed.h"

#include "protocol/revocation_store.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 500ms;

}  // namespace

RevocationFeed::RevocationFeed(EventLoop& loop, const RevocationList& list, PeerTable& peers)
    : list_(list), peers_(peers), poll_timer_(loop, [this] { send_changes(); }) {
  send_changes();
}

void RevocationFeed::handle_connected(const Identity& peer) {
  if (message_.has_revoked_keys()) {
    peers_.send_to_peer(peer.role, peer.name, message_);
  }
}

void RevocationFeed::send_changes() {
  if (const uint64_t version = list_.get_version(); version != sent_version_) {
    sent_version_ = version;
    message_.set_revoked_keys(encode_revocations(list_.get_minimums()));
    for (const Role role : {Role::kHost, Role::kServer, Role::kCoordinator}) {
      for (const std::string& name : peers_.list_names(role)) {
        peers_.send_to_peer(role, name, message_);
      }
    }
  }
  poll_timer_.start_after(kPollInterval);
}

}  // namespace flowdisk
