#include "server/membership/server_tree.h"

#include <algorithm>
#include <map>

#include "placement/map_delta.h"
#include "placement/pool_version.h"

namespace flowdisk {
namespace {

/// Well below the failure timeout, so that the reports on a silent root find the next one in place.
constexpr Duration kParentTimeout = 5 * kPeerHeartbeatInterval / 2;

}  // namespace

bool ServerTree::update_parent() {
  const ServerId own_id = context_.maps.get_own_id();
  std::pair best(!monitor_.get_own_report().can_commit(), own_id);
  for (const ServerId server : monitor_.get_neighbors()) {
    const PeerContact& contact = monitor_.get_contact(server);
    if (contact.can_commit && contact.reply_time > monitor_.get_round_time() - kParentTimeout &&
        !prober_.drops_large_packets(server)) {
      best = std::min(best, {!*contact.can_commit, server});
    }
  }
  const auto parent = best.second != own_id ? std::optional(best.second) : std::nullopt;
  monitor_.set_parent(parent);
  return std::exchange(parent_, parent) != parent;
}

bool ServerTree::is_root() const {
  // The servers of a large pool would otherwise all commit their joins before they have connected.
  return !parent_ && (!is_large_pool(context_.maps.get_map()) ||
                      context_.loop.now() - start_time_ >= kMinFailureTimeout);
}

void ServerTree::send_to_parent(const pb::PeerMessage& message) {
  if (parent_) {
    monitor_.get_links().send(*parent_, message);
  }
}

std::vector<ServerId> ServerTree::list_children() const {
  std::vector<ServerId> children = monitor_.get_neighbors();
  std::erase_if(children, [&](ServerId server) { return !monitor_.get_contact(server).is_child; });
  return children;
}

void ServerTree::send_map(bool is_own_commit) {
  const pb::ClusterMap& map = context_.maps.get_map();
  if (!is_own_commit && !is_large_pool(map)) {
    return;
  }
  // By base epoch.
  std::map<Epoch, pb::PeerMessage> messages;
  for (const ServerId server : monitor_.get_neighbors()) {
    PeerContact& contact = monitor_.get_contact(server);
    if (contact.map_epoch == 0 || contact.map_epoch >= map.epoch() ||
        !(is_own_commit || contact.is_child || server == parent_)) {
      continue;
    }
    const Epoch known_epoch = std::exchange(contact.map_epoch, map.epoch());
    const auto [entry, is_new] = messages.try_emplace(is_upgrade_finalized(map) ? known_epoch : 0);
    if (is_new && is_upgrade_finalized(map)) {
      *entry->second.mutable_map_difference() = encode_map_difference(map, known_epoch);
    } else if (is_new) {
      *entry->second.mutable_map() = map;
    }
    monitor_.get_links().send(server, entry->second);
  }
}

}  // namespace flowdisk
