#include "sim/seeds/snapshot_operator.h"

#include <spdlog/spdlog.h>

#include "sim/cluster/dirty_bitmap_client.h"

namespace flowdisk::sim {
namespace {

constexpr Duration kCallTimeout = 700ms;
constexpr size_t kMaxSnapshotCount = 6;
constexpr size_t kMaxReaderCount = 2;
constexpr size_t kMaxCloneCount = 2;

std::string get_short_name(const SimSnapshot& snapshot) {
  return snapshot.name.substr(snapshot.name.find('@') + 1);
}

}  // namespace

void SnapshotOperator::run_operations(FaultInjector* injector) {
  for (uint64_t count = random_.generate_between(1, 4); count > 0; --count) {
    const uint64_t choice = random_.generate_below(100);
    if (choice < 30) {
      snapshots_.size() < kMaxSnapshotCount ? take_snapshots(injector) : delete_snapshot();
    } else if (choice < 35 && injector != nullptr) {
      take_detached_snapshot();
    } else if (choice < 60 && readers_.size() >= kMaxReaderCount) {
      compare_snapshots(readers_.front(), kCallTimeout);
      detach_reader(readers_.begin(), kCallTimeout);
    } else if (choice < 60) {
      if (SimSnapshot* snapshot = choose_snapshot([](const SimSnapshot&) { return true; })) {
        attach_snapshot(*snapshot, kCallTimeout);
      }
    } else if (choice < 75) {
      delete_snapshot();
    } else if (choice < 88) {
      create_clone();
    } else if (injector != nullptr) {
      roll_back_clone();
    }
    for (Clone& clone : clones_) {
      attach_clone(clone, kCallTimeout);
    }
  }
}

void SnapshotOperator::take_snapshots(FaultInjector* injector) {
  std::vector<SimDisk*> disks;
  for (Guest& guest : guests_) {
    if (random_.generate_bool(0.6)) {
      guest.submit_burst();
      disks.push_back(&guest.get_disk());
    }
  }
  for (const Clone& clone : clones_) {
    if (random_.generate_bool(0.6)) {
      disks.push_back(clone.disk);
    }
  }
  if (injector != nullptr && random_.generate_bool(0.15)) {
    injector->interrupt_writes();
  }
  record_snapshots(disks);
}

void SnapshotOperator::take_detached_snapshot() {
  Guest& guest = random_.choose_element(guests_);
  if (guest.is_migrating()) {
    return;
  }
  guest.start_move();
  detach_disk(guest.get_disk());
  record_snapshots({&guest.get_disk()});
  guest.move_to_other_host(kCallTimeout);
}

void SnapshotOperator::record_snapshots(const std::vector<SimDisk*>& disks) {
  if (disks.empty()) {
    return;
  }
  frozen_disks_.insert(frozen_disks_.end(), disks.begin(), disks.end());
  spdlog::info("taking snapshots of {} disks, the first {}", disks.size(), disks[0]->get_name());
  for (SimSnapshot* snapshot : model_.take_snapshots(disks, kCallTimeout)) {
    spdlog::info("snapshot {} has layer {}: {}", snapshot->name, snapshot->id.layer,
                 snapshot->is_created());
    counters_[Counter::kSnapshots] += snapshot->is_created() ? 1 : 0;
    snapshots_.push_back(snapshot);
  }
}

SimSnapshot* SnapshotOperator::choose_snapshot(
    absl::FunctionRef<bool(const SimSnapshot&)> predicate) {
  std::vector<SimSnapshot*> choices;
  for (SimSnapshot* snapshot : snapshots_) {
    if (predicate(*snapshot) && model_.confirm_creation(*snapshot, 20ms)) {
      choices.push_back(snapshot);
    }
  }
  return choices.empty() ? nullptr : random_.choose_element(choices);
}

void SnapshotOperator::attach_snapshot(SimSnapshot& snapshot, Duration timeout) {
  const size_t host = choose_host();
  if (std::ranges::any_of(readers_, [&](const Reader& reader) {
        return reader.snapshot == &snapshot && reader.host == host;
      })) {
    return;
  }
  const SimSnapshot* base = choose_snapshot([&](const SimSnapshot& other) {
    return &other != &snapshot && other.disk->get_name() == snapshot.disk->get_name();
  });
  nlohmann::json options = nlohmann::json::object();
  if (base != nullptr) {
    options["since"] = get_short_name(*base);
  }
  spdlog::info("attaching {} to host-{}", snapshot.name, host);
  SimDisk* disk = model_.attach_snapshot(snapshot, host, options, timeout);
  readers_.push_back({&snapshot, base, host, disk});
  if (disk != nullptr) {
    ++counters_[Counter::kSnapshotAttachments];
    disk->get_client().submit_request(check::RequestType::kRead, {0, disk->get_size()});
    disk->start_workload({.rate = 8,
                          .is_poisson = true,
                          .write_share = 0,
                          .sizes = {{512, 1}, {8 * kKiB, 2}, {32 * kKiB, 1}},
                          .alignment = kSectorBytes});
  }
}

void SnapshotOperator::compare_snapshots(const Reader& reader, Duration timeout) {
  if (reader.disk == nullptr || reader.base == nullptr) {
    return;
  }
  const auto ranges = read_dirty_bitmap(cluster_.get_client_environment(), *reader.disk,
                                        get_short_name(*reader.base), timeout);
  expect(ranges || timeout < kHealedTimeout, reader.snapshot->name + ": no dirty bitmap");
  if (ranges) {
    ++counters_[Counter::kDirtyBitmaps];
    model_.check_changes(*reader.snapshot, *reader.base, *ranges);
  }
}

bool SnapshotOperator::detach_reader(std::list<Reader>::iterator reader, Duration timeout) {
  if (SimDisk* disk = std::exchange(reader->disk, nullptr)) {
    disk->stop_workloads();
    disk->get_client().close();
  }
  const ApiResult result = cluster_.call_api(
      "POST", fmt::format("/v1/snapshots/{}/detach", reader->snapshot->name),
      {{"host", cluster_.get_host(reader->host).get_name()}, {"force", true}}, timeout);
  const bool is_detached = result.status / 100 == 2 || result.status == 404;
  if (is_detached) {
    readers_.erase(reader);
  }
  return is_detached;
}

void SnapshotOperator::delete_snapshot() {
  if (snapshots_.empty()) {
    return;
  }
  const SimSnapshot* snapshot = random_.choose_element(snapshots_);
  if (std::ranges::none_of(readers_, [&](const Reader& reader) {
        return reader.snapshot == snapshot || reader.base == snapshot;
      })) {
    spdlog::info("deleting {}", snapshot->name);
    std::erase(snapshots_, snapshot);
    const ApiResult result =
        cluster_.call_api("DELETE", "/v1/snapshots/" + snapshot->name, {}, kCallTimeout);
    counters_[Counter::kDeletedSnapshots] += result.status / 100 == 2 ? 1 : 0;
  }
}

void SnapshotOperator::create_clone() {
  const SimSnapshot* snapshot = choose_snapshot(std::mem_fn(&SimSnapshot::is_fully_read));
  if (snapshot == nullptr || clones_.size() == kMaxCloneCount || may_change(*snapshot)) {
    return;
  }
  if (SimDisk* disk = model_.create_clone(*snapshot, kCallTimeout)) {
    spdlog::info("{} is a clone of {}", disk->get_name(), snapshot->name);
    ++counters_[Counter::kClones];
    frozen_disks_.push_back(disk);
    clones_.push_back({disk, choose_host()});
  }
}

void SnapshotOperator::roll_back_clone() {
  const auto find_clone = [this](const SimSnapshot& snapshot) {
    return std::ranges::find(clones_, snapshot.disk->get_name(),
                             [](const Clone& clone) { return clone.disk->get_name(); });
  };
  SimSnapshot* snapshot = choose_snapshot(
      [&](const SimSnapshot& candidate) { return find_clone(candidate) != clones_.end(); });
  if (snapshot == nullptr || may_change(*snapshot)) {
    return;
  }
  if (!snapshot->is_fully_read()) {
    attach_snapshot(*snapshot, kCallTimeout);
    cluster_.wait_until([&] { return snapshot->is_fully_read(); }, kCallTimeout);
  }
  const auto clone = find_clone(*snapshot);
  clone->is_attached = false;
  if (!detach_disk(*clone->disk) || !snapshot->is_fully_read()) {
    return;
  }
  spdlog::info("rolling back to {}", snapshot->name);
  clone->disk->stop_workloads();
  const size_t host = clone->host;
  clones_.erase(clone);
  if (SimDisk* disk = model_.roll_back_disk(*snapshot, kCallTimeout)) {
    ++counters_[Counter::kRollbacks];
    frozen_disks_.push_back(disk);
    clones_.push_back({disk, host});
  }
}

void SnapshotOperator::attach_clone(Clone& clone, Duration timeout) {
  if (clone.is_attached) {
    return;
  }
  spdlog::info("attaching {}", clone.disk->get_name());
  clone.disk->stop_workloads();
  clone.is_attached = cluster_.attach_disk(*clone.disk, clone.host, timeout);
  if (clone.is_attached) {
    clone.disk->start_workload({.rate = 12,
                                .is_poisson = true,
                                .batch_size = 2,
                                .write_share = 0.3,
                                .trim_share = 0.1,
                                .sizes = {{512, 1}, {1536, 1}, {8 * kKiB, 2}, {20 * kKiB, 1}},
                                .alignment = kSectorBytes});
  }
}

bool SnapshotOperator::detach_disk(SimDisk& disk) {
  spdlog::info("detaching {}", disk.get_name());
  if (disk.has_client()) {
    disk.get_client().mark_deposed();
  }
  return cluster_
             .call_api("POST", fmt::format("/v1/disks/{}/detach", disk.get_name()),
                       {{"force", true}}, kCallTimeout)
             .status == 200;
}

void SnapshotOperator::stop_workloads() {
  for (const Clone& clone : clones_) {
    clone.disk->stop_workloads();
  }
  for (const Reader& reader : readers_) {
    if (reader.disk != nullptr) {
      reader.disk->stop_workloads();
    }
  }
}

bool SnapshotOperator::may_change(const SimSnapshot& snapshot) const {
  for (uint64_t offset = 0; offset < snapshot.disk->get_size(); offset += kSectorBytes) {
    if (is_excused(snapshot, offset)) {
      return true;
    }
  }
  return false;
}

bool SnapshotOperator::is_excused(const SimSnapshot& snapshot, uint64_t offset) const {
  return excuses_ != nullptr && excuses_->has_rollback() &&
         excuses_->is_snapshot_rolled_back(snapshot, offset);
}

void SnapshotOperator::expect(bool condition, std::string violation) {
  if (!condition) {
    violations_.push_back(std::move(violation));
  }
}

}  // namespace flowdisk::sim
