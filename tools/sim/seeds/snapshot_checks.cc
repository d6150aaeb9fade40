// The checks of a `SnapshotOperator` in a healed pool.
#include <fmt/format.h>

#include <ranges>

#include "sim/cluster/metadata_backup.h"
#include "sim/cluster/stored_data.h"
#include "sim/cluster/stored_layers.h"
#include "sim/seeds/snapshot_operator.h"

namespace flowdisk::sim {

void SnapshotOperator::check_final_contents() {
  for (Clone& clone : clones_) {
    cluster_.wait_until([&] {
      attach_clone(clone, kHealedTimeout);
      return clone.is_attached;
    });
    clone.disk->stop_workloads();
    if (clone.is_attached && clone.disk->read_range({0, clone.disk->get_size()}) &&
        cluster_.wait_until([&] { return clone.disk->get_client().is_idle(); }, kHealedTimeout)) {
      read_every_copy(cluster_, *clone.disk);
    } else {
      const std::string& name = clone.disk->get_name();
      expect(false, fmt::format("{}: a read of the healed pool on {} failed: {}", name,
                                cluster_.get_host(clone.host).get_name(),
                                cluster_.call_api("GET", "/v1/disks/" + name).body.dump()));
    }
  }
  read_every_snapshot();
  for (const Reader& reader : readers_) {
    expect(reader.disk == nullptr || reader.disk->read_range({0, reader.disk->get_size()}),
           reader.snapshot->name + ": a read of the healed pool failed");
    compare_snapshots(reader, kHealedTimeout);
  }
  expect_no_garbage();
}

void SnapshotOperator::read_every_snapshot() {
  for (SimSnapshot* snapshot : snapshots_) {
    if (snapshot->is_created()) {
      // After a metadata restore, it waits for every server's report.
      ApiResult result;
      const auto exists = [&] {
        result = cluster_.call_api("GET", "/v1/snapshots/" + snapshot->name);
        return result.status == 200;
      };
      const bool is_listed = cluster_.wait_until(exists, kHealedTimeout);
      expect(is_listed, fmt::format("{} has vanished: {}", snapshot->name, result.body.dump()));
    }
    if (model_.confirm_creation(*snapshot)) {
      model_.read_every_copy(*snapshot);
      expect(snapshot->is_fully_read(), snapshot->name + " has a sector without a readable copy");
    }
  }
}

std::vector<std::string> SnapshotOperator::take_violations() {
  const auto is_sector_excused = std::bind_front(&SnapshotOperator::is_excused, this);
  if (!has_accepted_loss_) {
    std::ranges::copy(model_.list_violations(is_sector_excused), std::back_inserter(violations_));
  } else if (std::optional<std::string> mismatch = model_.describe_mismatch(is_sector_excused)) {
    violations_.push_back(std::move(*mismatch));
  }
  return std::exchange(violations_, {});
}

void SnapshotOperator::check_accepted_loss(const std::vector<GroupId>& lost_groups) {
  has_accepted_loss_ = true;
  while (!readers_.empty() && detach_reader(readers_.begin(), kHealedTimeout)) {
  }
  for (const GroupId group : lost_groups) {
    model_.forget_contents(group);
  }
  read_every_snapshot();
  for (Guest& guest : guests_) {
    guest.start_workload();
  }
  for (int count = 0; count < 2; ++count) {
    delete_snapshot();
    cluster_.run_for(2s);
  }
  cluster_.stop_workloads();
  read_every_snapshot();
  expect_no_garbage();
}

std::map<DiskLayer, std::string> SnapshotOperator::list_snapshot_names() {
  std::map<DiskLayer, std::string> names;
  for (const nlohmann::json& snapshot : list_items("snapshots")) {
    names[parse_snapshot_id(snapshot.at("id"))] = snapshot.at("snapshot");
  }
  return names;
}

void SnapshotOperator::check_outdated_restore() {
  const std::vector<MetadataEntry> backup = read_metadata(cluster_);
  for (Guest& guest : guests_) {
    guest.start_workload();
  }
  for (uint64_t count = random_.generate_between(1, 4); count > 0; --count) {
    run_operations(nullptr);
    cluster_.run_for(random_.generate_duration({0s, 1s}));
  }
  // A restore ends the readers that its backup lacks.
  while (!readers_.empty() && detach_reader(readers_.begin(), kHealedTimeout)) {
  }
  read_every_snapshot();
  // A deletion that only etcd has recorded is lost with it, and the servers poll every second.
  cluster_.run_for(3s);
  const std::map<DiskLayer, std::string> expected_names = list_snapshot_names();
  erase_metadata(cluster_);
  for (ServerNode* server : cluster_.get_servers()) {
    if (server->is_running() && random_.generate_bool(0.3)) {
      server->restart();
    }
  }
  cluster_.run_for(random_.generate_duration({0s, 3s}));
  FLOWDISK_CHECK(restore_metadata(cluster_, backup, cluster_.get_map()).has_value());
  ++counters_[Counter::kOutdatedRestores];
  cluster_.run_for(10s);
  stop_workloads();
  expect(cluster_.stop_workloads() && cluster_.wait_until_replicated(),
         "the pool did not recover from the restore of an outdated backup");
  std::map<DiskLayer, std::string> names;
  const auto has_all_snapshots = [&] {
    names = list_snapshot_names();
    return std::ranges::includes(std::views::keys(names), std::views::keys(expected_names));
  };
  expect(cluster_.wait_until(has_all_snapshots, kHealedTimeout),
         fmt::format("a restore has left the snapshots {}, expected {}",
                     fmt::join(std::views::values(names), ", "),
                     fmt::join(std::views::values(expected_names), ", ")));
  for (SimSnapshot* snapshot : snapshots_) {
    if (snapshot->is_created() && names.contains(snapshot->id)) {
      snapshot->name = names.at(snapshot->id);
    }
  }
  check_final_contents();
}

void SnapshotOperator::check_deletion() {
  while (!readers_.empty() && detach_reader(readers_.begin(), kHealedTimeout)) {
  }
  snapshots_.clear();
  // An attachment that has timed out may have followed its detachment.
  for (const nlohmann::json& snapshot : list_items("snapshots")) {
    for (const nlohmann::json& host : snapshot.at("hosts")) {
      call_until_done(
          "POST",
          fmt::format("/v1/snapshots/{}/detach", snapshot.at("snapshot").get<std::string>()),
          {{"host", host}, {"force", true}});
    }
  }
  for (const nlohmann::json& snapshot : list_items("snapshots")) {
    call_until_done("DELETE", "/v1/snapshots/" + snapshot.at("snapshot").get<std::string>());
  }
  expect_no_garbage();
  for (const Clone& clone : std::exchange(clones_, {})) {
    read_every_copy(cluster_, *clone.disk);
  }
  for (const auto& disk : cluster_.get_disks()) {
    if (!disk->ancestors.empty()) {
      cluster_.forget_disk(*disk);
    }
  }
  for (const nlohmann::json& disk : list_items("disks")) {
    if (!disk.at("origin").is_null()) {
      const std::string target = "/v1/disks/" + disk.at("name").get<std::string>();
      call_until_done("POST", target + "/detach", {{"force", true}});
      call_until_done("DELETE", target, {{"purge", true}});
    }
  }
  expect_no_garbage();
  for (const Guest& guest : guests_) {
    read_every_copy(cluster_, guest.get_disk());
  }
}

nlohmann::json SnapshotOperator::list_items(const std::string& collection) {
  const ApiResult result = cluster_.call_api("GET", "/v1/" + collection);
  expect(result.status == 200, fmt::format("cannot list {}: {}", collection, result.body.dump()));
  return result.status == 200 ? result.body.at("items") : nlohmann::json::array();
}

void SnapshotOperator::call_until_done(const std::string& method, const std::string& target,
                                       const nlohmann::json& body) {
  ApiResult result;
  const auto has_succeeded = [&] {
    result = cluster_.call_api(method, target, body);
    return result.status / 100 == 2 || result.status == 404;
  };
  const bool is_done = cluster_.wait_until(has_succeeded, kHealedTimeout);
  expect(is_done, fmt::format("{} {} failed: {}", method, target, result.body.dump()));
}

std::map<DiskId, std::set<LayerId>> SnapshotOperator::list_read_layers() {
  std::map<DiskId, std::set<LayerId>> layers;
  const auto add_chain = [&](DiskLayer top) {
    layers[top.disk].insert(top.layer);
    for (const auto& disk : cluster_.get_disks()) {
      for (const auto [ancestor, layer] :
           disk->get_id() == top.disk ? disk->ancestors : std::vector<DiskLayer>()) {
        layers[ancestor].insert(layer);
      }
    }
  };
  std::map<std::string, std::string> snapshot_ids;
  for (const nlohmann::json& snapshot : list_items("snapshots")) {
    add_chain(parse_snapshot_id(snapshot_ids[snapshot.at("snapshot")] = snapshot.at("id")));
  }
  for (const nlohmann::json& disk : list_items("disks")) {
    add_chain({std::stoull(disk.at("id").get<std::string>(), nullptr, 16), kMaxLayer});
    // The model lacks a clone whose creation has timed out.
    if (!disk.at("origin").is_null()) {
      const std::string origin = disk.at("origin");
      add_chain(parse_snapshot_id(origin.contains('@') ? snapshot_ids.at(origin) : origin));
    }
  }
  return layers;
}

void SnapshotOperator::expect_no_garbage() {
  std::string garbage;
  for (const Time end_time = cluster_.get_simulation().now() + kHealedTimeout;
       cluster_.get_simulation().now() < end_time; cluster_.run_for(1s)) {
    std::map<DiskId, std::set<LayerId>> layers = list_read_layers();
    std::set<std::string> detached_names;
    for (const nlohmann::json& disk : list_items("disks?state=detached")) {
      detached_names.insert(disk.at("name"));
    }
    const auto is_collected = [&](const auto& disk) {
      // The filler of a full pool has no snapshot, and many extents.
      return !has_snapshot(*disk) ||
             (garbage = describe_garbage(cluster_, disk->get_id(), layers[disk->get_id()],
                                         detached_names.contains(disk->get_name())))
                 .empty();
    };
    if (std::ranges::all_of(cluster_.get_disks(), is_collected)) {
      return;
    }
  }
  expect(false, garbage);
}

}  // namespace flowdisk::sim
