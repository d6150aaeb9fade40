#include "manager/catalog/orphan_table.h"

#include <algorithm>
#include <limits>

#include "manager/catalog/metadata_restore.h"
#include "protocol/layer_table.h"

namespace flowdisk {
namespace {

/// A request lists every disk, and all servers connect to a new leader at once.
constexpr Duration kRequestInterval = 50ms;
constexpr Duration kRescanInterval = 500ms;

std::vector<GroupId> list_groups(const pb::ClusterMap& map, const std::string& name,
                                 pb::Member::State state) {
  std::vector<GroupId> groups;
  const std::optional<ServerId> server = find_server(map, name);
  for (int group = 0; server && group < map.groups_size(); ++group) {
    if (const pb::Member* member = find_member(map.groups(group), *server);
        member != nullptr && member->state() == state) {
      groups.push_back(group);
    }
  }
  return groups;
}

/// Keeps what the servers know about the latest attachment.
void merge_attachment(pb::Orphan& total, const pb::Orphan& part) {
  if (part.attach_epoch() > total.attach_epoch()) {
    total.set_attach_epoch(part.attach_epoch());
    total.clear_host();
    total.clear_is_revoked();
  }
  if (part.attach_epoch() == total.attach_epoch()) {
    total.set_host(std::max(total.host(), part.host()));
    total.set_is_revoked(total.is_revoked() || part.is_revoked());
  }
}

}  // namespace

OrphanTable::OrphanTable(EventLoop& loop, const Catalog& catalog, PeerTable& peers,
                         const PoolMonitor& pool, bool is_restored)
    : catalog_(catalog),
      peers_(peers),
      pool_(pool),
      is_restored_(is_restored),
      request_timer_(loop, [this] { send_request(); }),
      rescan_timer_(loop, [this] { rescan_servers(); }) {
  if (is_restored) {
    rescan_timer_.start_after(kRescanInterval);
  }
}

void OrphanTable::rescan_servers() {
  rescan_timer_.start_after(kRescanInterval);
  const pb::ClusterMap& map = pool_.get_map();
  for (const auto& [server, scan] : scans_) {
    if (scan.report.request_id() == scan.request_id &&
        !std::ranges::includes(scan.groups, list_groups(map, server, pb::Member::COMPLETE)) &&
        list_groups(map, server, pb::Member::BACKFILLING).empty()) {
      schedule_scan(server);
    }
  }
}

void OrphanTable::schedule_scan(const std::string& server) {
  if (!is_restored_) {
    return;
  }
  scans_[server].request_id = ++request_count_;
  unasked_servers_.insert(server);
  if (!request_timer_.is_pending()) {
    request_timer_.start_after(kRequestInterval);
  }
}

void OrphanTable::schedule_all_scans() {
  for (const std::string& server : peers_.list_names(Role::kServer)) {
    schedule_scan(server);
  }
}

void OrphanTable::send_request() {
  const std::string server = unasked_servers_.extract(unasked_servers_.begin()).value();
  pb::ControlMessage message;
  pb::OrphanRequest& request = *message.mutable_orphan_request();
  Scan& scan = scans_.at(server);
  scan.groups = list_groups(pool_.get_map(), server, pb::Member::COMPLETE);
  request.set_id(scan.request_id);
  for (const auto& [name, disk] : catalog_.get_disks()) {
    request.add_known_disks(disk.id());
    // A detached disk is known to have a revocation of its last attach epoch.
    request.add_attach_epochs(has_restored_owner(disk)
                                  ? disk.attach_epoch() + (disk.host().empty() ? 1 : 0)
                                  : std::numeric_limits<uint32_t>::max());
  }
  for (const auto& [id, disk] : catalog_.get_retired_disks()) {
    if (!is_reader(disk)) {
      request.add_known_disks(disk.id());
      // Its retirement has revoked the last attach epoch. See `revive_retired_disk`.
      request.add_attach_epochs(disk.attach_epoch() + 1);
    }
  }
  request.mutable_orphans()->Assign(queried_orphans_.begin(), queried_orphans_.end());
  peers_.send_to_peer(Role::kServer, server, message);
  if (!unasked_servers_.empty()) {
    request_timer_.start_after(kRequestInterval);
  }
}

void OrphanTable::handle_report(const std::string& server, const pb::OrphanReport& report) {
  for (const pb::DiskLayerState& entry : report.layer_states()) {
    merge_layer_state(layer_states_[entry.disk()], entry.state());
  }
  for (const pb::Revocation& revocation : report.revocations()) {
    if (revocation.is_deleted()) {
      release_layers(*layer_states_[revocation.disk()].mutable_table(), 0, kMaxLayer);
    }
  }
  if (report.request_id() == 0) {
    return;
  }
  if (Scan* scan = find_value(scans_, server)) {
    scan->report = report;
  }
  // A server that was down during a purge still has the data, and only the others know of it.
  const size_t previous_count = queried_orphans_.size();
  for (const auto& [disk, orphan] : collect_orphans()) {
    queried_orphans_.insert(disk);
  }
  if (queried_orphans_.size() > previous_count) {
    schedule_all_scans();
  }
}

pb::LayerState OrphanTable::get_layer_state(DiskId disk) const {
  const pb::LayerState* state = find_value(layer_states_, disk);
  return state != nullptr ? *state : pb::LayerState();
}

std::set<DiskLayer> OrphanTable::list_orphan_ancestors() const {
  std::set<DiskLayer> ancestors;
  for (const auto& [disk, orphan] : collect_orphans()) {
    const pb::LayerState state = get_layer_state(disk);
    std::ranges::transform(state.ancestors(), std::inserter(ancestors, ancestors.end()),
                           decode_snapshot_id);
  }
  return ancestors;
}

std::map<DiskId, pb::Orphan> OrphanTable::collect_orphans() const {
  std::map<DiskId, pb::Orphan> orphans;
  for (const auto& [server, scan] : scans_) {
    if (!find_server(pool_.get_map(), server)) {
      continue;
    }
    for (const pb::Orphan& part : scan.report.orphans()) {
      if (catalog_.find_disk(part.disk()) == nullptr && !catalog_.is_deleted(part.disk())) {
        pb::Orphan& total = orphans[part.disk()];
        total.set_disk(part.disk());
        merge_attachment(total, part);
        const pb::LayerState* state = find_value(layer_states_, part.disk());
        total.set_end_offset(std::max(
            {total.end_offset(), part.end_offset(), state != nullptr ? state->size_bytes() : 0}));
        total.set_stored_bytes(total.stored_bytes() + part.stored_bytes());
      }
    }
  }
  return orphans;
}

bool OrphanTable::has_current_report(const std::string& server) const {
  const Scan* scan = find_value(scans_, server);
  return scan != nullptr && scan->report.request_id() == scan->request_id;
}

bool OrphanTable::has_scanned_every_store() const {
  return std::ranges::all_of(pool_.get_map().servers(), [this](const pb::ServerEntry& server) {
    return has_current_report(server.name()) || server.mode() == pb::ServerEntry::REMOVED ||
           (!server.is_up() && server.saved_epoch() < server.minimum_saved_epoch());
  });
}

Result<> OrphanTable::check_scans_complete() const {
  const pb::ClusterMap& map = pool_.get_map();
  for (const pb::ServerEntry& server : map.servers()) {
    if (is_restored_ && server.is_up() && !has_current_report(server.name())) {
      return make_error(ErrorCode::kConflict, "server '{}' has not reported its orphans yet",
                        server.name());
    }
  }
  if (const uint32_t count = summarize_groups(map).unavailable_count; count > 0) {
    return make_error(ErrorCode::kConflict,
                      "the orphans' sizes are unknown while {} groups are unavailable", count);
  }
  std::set<GroupId> scanned_groups;
  for (const auto& [server, scan] : scans_) {
    if (find_server(map, server) && scan.report.request_id() == scan.request_id) {
      scanned_groups.insert(scan.groups.begin(), scan.groups.end());
    }
  }
  if (is_restored_ && std::ssize(scanned_groups) < map.groups_size()) {
    return make_error(ErrorCode::kConflict,
                      "{} groups have moved since the scan for orphans; wait for their copying",
                      map.groups_size() - std::ssize(scanned_groups));
  }
  return {};
}

}  // namespace flowdisk
