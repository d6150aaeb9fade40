#include "manager/snapshots/snapshot_creator.h"

#include "manager/api/api_input.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/catalog/restore_guard.h"
#include "manager/leader_state.h"
#include "manager/snapshots/snapshot_admission.h"

namespace flowdisk {
namespace {

/// From the latest progress. It covers a failover and a restart of an agent.
constexpr Duration kCreationTimeout = 20s;
constexpr Duration kRetryInterval = 50ms;
constexpr size_t kMaxSealerDiskCount = 64;
/// Of one creation, for each server.
constexpr size_t kMaxSealerRequestCount = 2;
constexpr size_t kMaxProblemBytes = 256;

bool has_sealer_epoch(const pb::DiskRecord& disk) {
  return has_open_sealer_epoch(disk) && !has_restored_owner(disk);
}

}  // namespace

struct SnapshotCreator::Entry {
  SnapshotName name;
  DiskId disk = 0;
  bool is_requested = false;
  /// Set once it is frozen.
  std::optional<uint32_t> layer;
  /// Of the latest request. The servers store it with the layer.
  uint64_t size_bytes = 0;
  /// Of the latest request, if that went to a server. Otherwise 0.
  uint32_t sealer_attach_epoch = 0;
  /// The session of the latest request has every logged write, and replays them before its seal.
  bool is_replayed = false;
};

struct SnapshotCreator::Creation {
  std::vector<Entry> entries;
  std::string client_name;
  DoneCallback on_done;
  Time deadline;
  Time retry_time;
  /// Why it is incomplete, for the error after `deadline`.
  std::string problem;
  bool has_locks = false;
  bool is_writing = false;
  size_t request_count = 0;
  size_t instant_count = 0;
  bool is_planned = false;
  std::optional<Result<>> result;
  std::optional<uint64_t> space_hold_id;
};

SnapshotCreator::SnapshotCreator(LeaderState& state)
    : state_(state), advance_timer_(state.loop, [this] { advance_creations(); }) {}

SnapshotCreator::~SnapshotCreator() = default;

void SnapshotCreator::create_snapshots(std::vector<SnapshotName> names, std::string client_name,
                                       DoneCallback on_done) {
  Creation creation{.client_name = std::move(client_name),
                    .on_done = std::move(on_done),
                    .deadline = state_.loop.now() + kCreationTimeout};
  for (SnapshotName& name : names) {
    const pb::DiskRecord* disk = state_.catalog.find_disk(name.disk);
    creation.entries.push_back({std::move(name), disk != nullptr ? disk->id() : 0});
  }
  if (Result<> valid = check_creation(creation); !valid) {
    creation.on_done(std::unexpected(valid.error()));
    return;
  }
  hold_space(creations_.emplace_back(std::move(creation)));
  advance_timer_.start_soon();
}

void SnapshotCreator::hold_space(Creation& creation) {
  SpaceDemand demand;
  for (const Entry& entry : creation.entries) {
    if (const pb::DiskRecord& disk = *state_.catalog.find_disk(entry.disk);
        disk.has_reserved_space() && !entry.name.name.empty()) {
      demand.add_disk(disk);
      demand.reservations.back().set_first_layer(disk.layers().sealed_layer() + 1);
    }
  }
  if (demand.reservations.empty()) {
    return;
  }
  creation.is_writing = true;
  creation.space_hold_id = state_.space_holder.hold_space(
      std::move(demand),
      std::bind_front(&SnapshotCreator::finish_change, this, std::ref(creation)));
}

Result<> SnapshotCreator::check_creation(const Creation& creation) const {
  SnapshotAdmission admission(state_);
  for (const Entry& entry : creation.entries) {
    const pb::DiskRecord* disk = state_.catalog.find_disk(entry.disk);
    if (disk == nullptr) {
      return make_error(
          ErrorCode::kNotFound, "disk {} {}", quote_text(entry.name.disk),
          entry.disk == 0 ? "does not exist" : "was deleted or rolled back meanwhile");
    }
    FLOWDISK_RETURN_IF_ERROR(admission.add_snapshot(*disk, entry.name.name));
  }
  return admission.check_totals();
}

void SnapshotCreator::advance_creations() {
  for (auto next = creations_.begin(); next != creations_.end();) {
    const auto creation = next++;
    const std::optional<Result<>> result = advance_creation(*creation);
    if (!result) {
      advance_timer_.start_no_later_than(state_.loop.now() + kRetryInterval);
      continue;
    }
    std::erase_if(requests_,
                  [&](const auto& entry) { return entry.second.creation == &*creation; });
    if (creation->has_locks) {
      for (const Entry& entry : creation->entries) {
        locked_disks_.erase(entry.disk);
      }
    }
    if (creation->space_hold_id) {
      state_.space_holder.release_space(*creation->space_hold_id);
    }
    creation->on_done(*result ? Result<size_t>(creation->instant_count)
                              : std::unexpected(result->error()));
    creations_.erase(creation);
  }
}

std::optional<Result<>> SnapshotCreator::advance_creation(Creation& creation) {
  if (creation.is_writing || creation.result) {
    return creation.result;
  }
  if (state_.loop.now() >= creation.deadline) {
    return make_error(ErrorCode::kConflict, "no snapshot was taken within {} s: {}",
                      kCreationTimeout / 1s, creation.problem);
  }
  if (state_.loop.now() >= creation.retry_time && (creation.has_locks || lock_disks(creation))) {
    if (Result<> result = freeze_layers(creation); !result) {
      return result;
    }
  }
  return std::nullopt;
}

bool SnapshotCreator::lock_disks(Creation& creation) {
  for (const Entry& entry : creation.entries) {
    if (locked_disks_.contains(entry.disk)) {
      creation.problem =
          fmt::format("disk {} has another snapshot in progress", quote_text(entry.name.disk));
      return false;
    }
  }
  for (const Entry& entry : creation.entries) {
    locked_disks_.insert(entry.disk);
  }
  return creation.has_locks = true;
}

Result<> SnapshotCreator::freeze_layers(Creation& creation) {
  NameMap<std::vector<Entry*>> entries_by_host;
  std::vector<Entry*> detached_entries;
  bool needs_epochs = false;
  for (Entry& entry : creation.entries) {
    if (entry.layer || entry.is_requested) {
      continue;
    }
    const pb::DiskRecord* disk = state_.catalog.find_disk(entry.disk);
    if (disk == nullptr || !disk->standby_host().empty()) {
      return check_creation(creation);
    }
    if (disk->has_unknown_layers() || state_.feed.is_release_pending(disk->id())) {
      creation.problem = fmt::format("disk {} {}", quote_text(disk->name()),
                                     disk->has_unknown_layers()
                                         ? "waits for the servers' reports after a metadata restore"
                                         : "is changing its host");
      return {};
    }
    // After a metadata restore, the name may belong to another disk, or the disk to another host.
    if (const Result<> is_current = check_restored_attachment(state_, *disk); !is_current) {
      creation.problem = is_current.error().message;
      return {};
    }
    if (!disk->host().empty()) {
      entries_by_host[disk->host()].push_back(&entry);
    } else {
      detached_entries.push_back(&entry);
      needs_epochs |= !has_sealer_epoch(*disk);
    }
  }
  for (auto& [host, entries] : entries_by_host) {
    if (state_.peers.is_connected(Role::kHost, host)) {
      send_request(creation, {Role::kHost, host}, entries);
    } else {
      creation.problem = fmt::format("host {} of disk {} is not connected to the manager",
                                     quote_text(host), quote_text(entries.front()->name.disk));
    }
  }
  if (needs_epochs) {
    submit_change(creation,
                  [&](CatalogChange& change) { return plan_sealer_epochs(creation, change); });
  } else if (!detached_entries.empty()) {
    send_to_sealers(creation, detached_entries);
  } else if (entries_by_host.empty() && creation.request_count == 0) {
    submit_change(creation,
                  [&](CatalogChange& change) { return plan_snapshots(creation, change); });
  }
  return {};
}

void SnapshotCreator::send_to_sealers(Creation& creation, std::span<Entry*> entries) {
  std::vector<std::string> servers;
  for (const pb::ServerEntry& server : state_.pool.get_map().servers()) {
    if (server.is_up() && state_.peers.is_connected(Role::kServer, server.name())) {
      servers.push_back(server.name());
    }
  }
  if (servers.empty()) {
    creation.problem = "no server is connected to the manager";
  }
  // A server that has just sealed a disk still has its connections.
  for (size_t index = next_sealer_index_ + creation.request_count;
       !entries.empty() && creation.request_count < kMaxSealerRequestCount * servers.size();
       ++index) {
    const size_t count = std::min(entries.size(), kMaxSealerDiskCount);
    send_request(creation, {Role::kServer, servers[index % servers.size()]}, entries.first(count));
    entries = entries.subspan(count);
  }
}

void SnapshotCreator::send_request(Creation& creation, Identity peer, std::span<Entry*> entries) {
  pb::ControlMessage message;
  pb::FreezeRequest& request = *message.mutable_freeze_request();
  request.set_id(++last_request_id_);
  for (Entry* entry : entries) {
    const pb::DiskRecord& disk = *state_.catalog.find_disk(entry->disk);
    entry->is_requested = true;
    entry->sealer_attach_epoch = peer.role == Role::kServer ? disk.attach_epoch() : 0;
    entry->size_bytes = disk.size_bytes();
    pb::Attachment& session = *request.add_disks() = state_.feed.describe_session(disk, peer.name);
    session.set_size_bytes(disk.size_bytes());
    entry->is_replayed = state_.released_writes.has_every_log(disk);
    state_.released_writes.send_batches(disk, peer, /*repeats_sent=*/peer.role == Role::kServer);
  }
  if (creation.problem.empty()) {
    creation.problem = fmt::format("{} has not answered", peer.name);
  }
  ++creation.request_count;
  state_.peers.send_to_peer(peer.role, peer.name, message);
  requests_[request.id()] = {std::move(peer), &creation, {entries.begin(), entries.end()}};
}

void SnapshotCreator::handle_reply(const Identity& peer, const pb::FreezeReply& reply) {
  if (const Request* request = find_value(requests_, reply.request_id());
      request != nullptr && request->peer == peer) {
    finish_request(*request, reply);
    requests_.erase(reply.request_id());
  }
}

void SnapshotCreator::handle_disconnected(const Identity& peer) {
  pb::FreezeReply reply;
  reply.set_error("its connection to the manager ended");
  std::erase_if(requests_, [&](const auto& entry) {
    if (entry.second.peer == peer) {
      finish_request(entry.second, reply);
    }
    return entry.second.peer == peer;
  });
}

void SnapshotCreator::finish_request(const Request& request, const pb::FreezeReply& reply) {
  Creation& creation = *request.creation;
  const bool is_frozen = std::cmp_equal(reply.layers_size(), request.entries.size());
  for (int index = 0; Entry * entry : request.entries) {
    entry->is_requested = false;
    entry->is_replayed &= reply.follows_replays();
    entry->layer = is_frozen ? std::optional(reply.layers(index++)) : std::nullopt;
  }
  --creation.request_count;
  if (is_frozen) {
    creation.instant_count += request.peer.role == Role::kHost ? 1 : 0;
    creation.deadline = state_.loop.now() + kCreationTimeout;
  } else {
    creation.problem =
        fmt::format("{}: {}", request.peer.name, reply.error().substr(0, kMaxProblemBytes));
    creation.retry_time = state_.loop.now() + kRetryInterval;
    next_sealer_index_ += request.peer.role == Role::kServer ? 1 : 0;
  }
  advance_timer_.start_soon();
}

void SnapshotCreator::submit_change(Creation& creation, CatalogWriter::Planner plan) {
  creation.is_writing = true;
  state_.writer.submit(std::move(plan),
                       std::bind_front(&SnapshotCreator::finish_change, this, std::ref(creation)));
}

void SnapshotCreator::finish_change(Creation& creation, Result<> result) {
  creation.is_writing = false;
  if (!result || creation.is_planned) {
    creation.result = std::move(result);
  }
  creation.deadline = state_.loop.now() + kCreationTimeout;
  advance_timer_.start_soon();
}

/// The detachment has revoked the disk's last attach epoch, so its sealer needs the next one.
Result<> SnapshotCreator::plan_sealer_epochs(const Creation& creation,
                                             CatalogChange& change) const {
  FLOWDISK_RETURN_IF_ERROR(check_creation(creation));
  for (const Entry& entry : creation.entries) {
    pb::DiskRecord disk = *state_.catalog.find_disk(entry.disk);
    if (entry.layer || !disk.host().empty() || has_sealer_epoch(disk)) {
      continue;
    }
    FLOWDISK_RETURN_IF_ERROR(check_restored_attachment(state_, disk));
    const bool is_blank =
        disk.blank_attach_epoch() == disk.attach_epoch() && disk.attach_epoch_floor() == 0;
    advance_attach_epoch(disk);
    if (is_blank) {
      disk.set_blank_attach_epoch(disk.attach_epoch());
    }
    disk.set_sealer_attach_epoch(disk.attach_epoch());
    change.put_disk(std::move(disk));
  }
  return {};
}

Result<> SnapshotCreator::plan_snapshots(Creation& creation, CatalogChange& change) const {
  FLOWDISK_RETURN_IF_ERROR(check_creation(creation));
  if (std::ranges::any_of(creation.entries, [&](const Entry& entry) {
        return entry.size_bytes != state_.catalog.find_disk(entry.disk)->size_bytes();
      })) {
    // The frozen layer may have data beyond the size that the servers have stored with it. All
    // disks are frozen again, because those of one host share an instant.
    for (Entry& entry : creation.entries) {
      entry.layer.reset();
    }
    creation.instant_count = 0;
    return {};
  }
  for (const Entry& entry : creation.entries) {
    pb::DiskRecord disk = *state_.catalog.find_disk(entry.disk);
    const uint32_t layer = entry.layer.value_or(kMaxLayer);
    if (layer < disk.layers().sealed_layer() || layer >= kMaxLayer) {
      return make_error(ErrorCode::kIo, "disk {} was frozen at layer {}, expected {} to {}",
                        quote_text(disk.name()), layer, disk.layers().sealed_layer(),
                        kMaxLayer - 1);
    }
    if (entry.sealer_attach_epoch != 0) {
      disk.set_sealed_attach_epoch(entry.sealer_attach_epoch);
    }
    disk.mutable_layers()->set_sealed_layer(layer + 1);
    if (entry.is_replayed) {
      disk.mutable_layers()->set_replayed_layer(layer + 1);
    }
    if (entry.name.name.empty()) {
      change.put_layers(std::move(disk));
      continue;
    }
    change.require_space();
    pb::SnapshotRecord snapshot = make_snapshot(disk, layer);
    snapshot.set_name(entry.name.name);
    snapshot.set_time_ms(state_.loop.get_wall_time().time_since_epoch() / 1ms);
    change.put_layers(disk, std::move(snapshot));
    change.add_event(pb::EventRecord::SNAPSHOT_CREATED, creation.client_name, disk,
                     "created snapshot " + entry.name.format());
  }
  creation.is_planned = true;
  return {};
}

}  // namespace flowdisk
