#include "server/membership/status_relay.h"

namespace flowdisk {
namespace {

constexpr Duration kStatusInterval = 1s;
/// Ends a loop between servers that take each other for their parent.
constexpr uint32_t kMaxHopCount = 64;

}  // namespace

StatusRelay::StatusRelay(const ServerContext& context, PeerMonitor& monitor, ServerTree& tree)
    : context_(context), monitor_(monitor), tree_(tree) {
  round_timer_.start_after(kStatusInterval);
}

void StatusRelay::run_round() {
  round_timer_.start_after(kStatusInterval);
  const pb::ClusterMap& map = context_.maps.get_map();
  if (!is_large_pool(map)) {
    return;
  }
  pb::PeerMessage message;
  pb::StatusTable& table = *message.mutable_statuses();
  table.set_is_from_root(tree_.is_root());
  for (ServerId server = 0; std::cmp_less(server, map.servers_size()); ++server) {
    if (server == context_.maps.get_own_id() || (tree_.is_root() && map.servers(server).is_up())) {
      table.add_servers(server);
      *table.add_statuses() = monitor_.create_status(server);
    }
  }
  tree_.is_root() ? send_to_children(message) : tree_.send_to_parent(message);
}

void StatusRelay::handle_statuses(const pb::StatusTable& table) {
  for (int index = 0; index < std::min(table.servers_size(), table.statuses_size()); ++index) {
    monitor_.adopt_status(table.servers(index), table.statuses(index));
  }
  // A loop of children would multiply a table at every turn.
  if (table.is_from_root() && forward_time_ > context_.loop.now() - kStatusInterval / 2) {
    return;
  }
  if (table.hop_count() < kMaxHopCount) {
    pb::PeerMessage message;
    *message.mutable_statuses() = table;
    message.mutable_statuses()->set_hop_count(table.hop_count() + 1);
    table.is_from_root() ? send_to_children(message) : tree_.send_to_parent(message);
  }
}

void StatusRelay::send_to_children(const pb::PeerMessage& message) {
  forward_time_ = context_.loop.now();
  for (const ServerId child : tree_.list_children()) {
    monitor_.get_links().send(child, message);
  }
}

}  // namespace flowdisk
