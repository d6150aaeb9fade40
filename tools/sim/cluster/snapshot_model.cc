#include "sim/cluster/snapshot_model.h"

#include <absl/strings/str_split.h>

#include "check/consistency.h"
#include "placement/striping.h"
#include "sim/cluster/stored_layers.h"

namespace flowdisk::sim {
namespace {

ByteSpan get_sector(const Buffer& contents, uint64_t sector) {
  return contents.span().subspan(sector * kSectorBytes, kSectorBytes);
}

std::string describe_sector(ByteSpan sector) {
  const std::optional<StampHeader> header = decode_stamp_header(sector.data());
  return header ? fmt::format("write {}", header->value - 1) : "no write";
}

/// Adds `snapshot` to `record` as a read.
void add_read(const SimSnapshot& snapshot, SnapshotModel::Excuse is_excused,
              check::DiskRecord& record) {
  const auto index = static_cast<uint32_t>(record.requests.size());
  record.requests.push_back({.issued = snapshot.issue_time,
                             .completed = snapshot.completion_time,
                             .outcome = check::Outcome::kSuccess});
  for (uint64_t sector = 0; sector < snapshot.known_sectors.size(); ++sector) {
    if (snapshot.known_sectors[sector] && !is_excused(snapshot, sector * kSectorBytes)) {
      snapshot.disk->get_history().observe_data(get_sector(snapshot.contents, sector),
                                                sector * kSectorBytes, index, record.observations);
    }
  }
}

}  // namespace

DiskLayer parse_snapshot_id(const std::string& text) {
  const std::pair<std::string, std::string> id = absl::StrSplit(text, '-');
  return {std::stoull(id.first, nullptr, 16),
          static_cast<LayerId>(std::stoul(id.second, nullptr, 16))};
}

std::vector<SimSnapshot*> SnapshotModel::take_snapshots(const std::vector<SimDisk*>& disks,
                                                        Duration timeout) {
  std::vector<SimSnapshot*> snapshots;
  nlohmann::json::array_t names;
  for (SimDisk* disk : disks) {
    names.emplace_back(fmt::format("{}@s{}", disk->get_name(), snapshots_.size()));
    snapshots.push_back(&snapshots_.emplace_back(
        SimSnapshot{.name = names.back(),
                    .disk = disk,
                    .issue_time = cluster_.get_simulation().get_elapsed()}));
  }
  if (cluster_.call_api("POST", "/v1/snapshots", {{"snapshots", names}}, timeout).status / 100 ==
      2) {
    const Duration completion_time = cluster_.get_simulation().get_elapsed();
    for (SimSnapshot* snapshot : snapshots) {
      if (confirm_creation(*snapshot, timeout)) {
        snapshot->completion_time = completion_time;
      }
    }
  }
  return snapshots;
}

bool SnapshotModel::confirm_creation(SimSnapshot& snapshot, Duration timeout) {
  if (snapshot.is_created()) {
    return true;
  }
  const ApiResult result = cluster_.call_api("GET", "/v1/snapshots/" + snapshot.name, {}, timeout);
  if (result.status != 200) {
    return false;
  }
  snapshot.id = parse_snapshot_id(result.body.at("id"));
  // A call that was still pending may have found a later disk of that name.
  if (snapshot.id.disk == snapshot.disk->get_id()) {
    snapshot.completion_time = cluster_.get_simulation().get_elapsed();
  }
  return snapshot.is_created();
}

Duration SnapshotModel::get_freeze_time(const SimDisk& disk, Duration time) const {
  // The history of a clone starts with writes of the contents that it inherits.
  const auto clone_time = clone_times_.find(disk.get_id());
  Duration freeze_time = clone_time != clone_times_.end() ? clone_time->second : Duration::min();
  for (const SimSnapshot& snapshot : snapshots_) {
    if (snapshot.disk->get_name() == disk.get_name() && snapshot.issue_time <= time) {
      freeze_time = std::max(freeze_time, snapshot.completion_time);
    }
  }
  return freeze_time;
}

SimDisk* SnapshotModel::attach_snapshot(SimSnapshot& snapshot, size_t host, nlohmann::json options,
                                        Duration timeout) {
  const std::string& host_name = cluster_.get_host(host).get_name();
  options["host"] = host_name;
  const ApiResult result = cluster_.call_api(
      "POST", fmt::format("/v1/snapshots/{}/attach", snapshot.name), options, timeout);
  if (result.status != 200) {
    return nullptr;
  }
  SimDisk& reader =
      readers_.emplace_back(cluster_.get_client_environment(),
                            check::DiskInfo{.name = snapshot.name}, 0, snapshot.disk->get_size());
  reader.get_history().on_read = [this, &snapshot](uint64_t offset, ByteSpan data) {
    record_contents(snapshot, offset, data);
  };
  const std::pair<std::string, std::string> uri_parts =
      absl::StrSplit(result.body.at("nbd_uri").get<std::string>(), "socket=");
  reader.connect_client(host_name, uri_parts.second);
  return &reader;
}

SimDisk* SnapshotModel::create_clone(const SimSnapshot& snapshot, Duration timeout) {
  const std::string name = fmt::format("clone-{}", clone_count_++);
  return adopt_clone(
      snapshot,
      cluster_.call_api("POST", "/v1/disks", {{"name", name}, {"from", snapshot.name}}, timeout));
}

SimDisk* SnapshotModel::roll_back_disk(const SimSnapshot& snapshot, Duration timeout) {
  for (const auto& disk : cluster_.get_disks()) {
    if (disk->get_name() == snapshot.disk->get_name()) {
      cluster_.forget_disk(*disk);
    }
  }
  return adopt_clone(
      snapshot, cluster_.call_api("POST", fmt::format("/v1/snapshots/{}/rollback", snapshot.name),
                                  {}, timeout));
}

SimDisk* SnapshotModel::adopt_clone(const SimSnapshot& snapshot, const ApiResult& result) {
  FLOWDISK_CHECK(snapshot.is_fully_read());
  if (result.status / 100 != 2) {
    return nullptr;
  }
  SimDisk& clone = cluster_.adopt_disk({.name = result.body.at("name")}, result.body);
  clone.ancestors = snapshot.disk->ancestors;
  clone.ancestors.insert(clone.ancestors.begin(), snapshot.id);
  clone.get_history().set_initial_contents(snapshot.contents, clone.get_id());
  clone_times_[clone.get_id()] = cluster_.get_simulation().get_elapsed();
  return &clone;
}

uint64_t SnapshotModel::read_every_copy(SimSnapshot& snapshot) {
  return visit_every_copy(
      cluster_, *snapshot.disk, snapshot.id.layer,
      [&](uint64_t offset, ByteSpan data) { record_contents(snapshot, offset, data); });
}

void SnapshotModel::record_contents(SimSnapshot& snapshot, uint64_t offset, ByteSpan data) {
  if (snapshot.contents.empty()) {
    snapshot.contents = Buffer::allocate_zeroed(snapshot.disk->get_size());
    snapshot.known_sectors.resize(snapshot.contents.size() / kSectorBytes);
  }
  for (; !data.empty(); data = data.subspan(kSectorBytes), offset += kSectorBytes) {
    const ByteSpan actual = data.first(kSectorBytes);
    const ByteSpan expected = get_sector(snapshot.contents, offset / kSectorBytes);
    if (!snapshot.known_sectors[offset / kSectorBytes]) {
      snapshot.known_sectors[offset / kSectorBytes] = true;
      std::ranges::copy(actual, snapshot.contents.data() + offset);
    } else if (std::memcmp(actual.data(), expected.data(), kSectorBytes) != 0) {
      mismatches_.emplace_back(
          &snapshot, nullptr, offset,
          fmt::format("{}: byte {} has changed from {} to {} at {:.6f}", snapshot.name, offset,
                      describe_sector(expected), describe_sector(actual), cluster_.get_seconds()));
    }
  }
}

void SnapshotModel::check_changes(const SimSnapshot& snapshot, const SimSnapshot& base,
                                  const std::vector<ByteRange>& changed_ranges) {
  const size_t sector_count = std::min(snapshot.known_sectors.size(), base.known_sectors.size());
  for (uint64_t sector = 0; sector < sector_count; ++sector) {
    const ByteRange range{sector * kSectorBytes, kSectorBytes};
    if (snapshot.known_sectors[sector] && base.known_sectors[sector] &&
        !std::ranges::equal(get_sector(snapshot.contents, sector),
                            get_sector(base.contents, sector)) &&
        std::ranges::none_of(changed_ranges, std::bind_front(&ByteRange::overlaps, range))) {
      mismatches_.emplace_back(&snapshot, &base, range.offset,
                               fmt::format("{}: the changes since {} omit byte {}", snapshot.name,
                                           base.name, range.offset));
    }
  }
}

void SnapshotModel::forget_contents(GroupId group) {
  const PoolLayout& layout = cluster_.get_options().layout;
  const auto is_in_group = [&](const SimSnapshot& snapshot, uint64_t offset) {
    return Striping(snapshot.disk->get_placement_seed(), layout.group_count, layout.stripe_bytes)
               .locate_fragment({offset, kSectorBytes})
               .group == group;
  };
  for (SimSnapshot& snapshot : snapshots_) {
    for (uint64_t sector = 0; sector < snapshot.known_sectors.size(); ++sector) {
      if (is_in_group(snapshot, sector * kSectorBytes)) {
        snapshot.known_sectors[sector] = false;
      }
    }
  }
  std::erase_if(mismatches_, [&](const Mismatch& mismatch) {
    return is_in_group(*mismatch.snapshot, mismatch.offset);
  });
}

std::optional<std::string> SnapshotModel::describe_mismatch(Excuse is_excused) const {
  for (const auto& [snapshot, base, offset, description] : mismatches_) {
    if (!is_excused(*snapshot, offset) && (base == nullptr || !is_excused(*base, offset))) {
      return description;
    }
  }
  return std::nullopt;
}

std::vector<std::string> SnapshotModel::list_violations(Excuse is_excused) const {
  std::vector<std::string> violations;
  if (std::optional<std::string> mismatch = describe_mismatch(is_excused)) {
    violations.push_back(std::move(*mismatch));
  }
  for (const SimDisk& reader : readers_) {
    const auto& requests = reader.get_history().record.requests;
    const auto failed = std::ranges::find_if(requests, [](const check::Request& request) {
      return request.outcome == check::Outcome::kError && !request.is_deposed;
    });
    if (failed != requests.end()) {
      violations.push_back(fmt::format("{}: a read failed with errno {} at {:.6f}",
                                       reader.get_name(), failed->error_number,
                                       to_seconds(failed->completed)));
    }
  }
  for (const auto& disk : cluster_.get_disks()) {
    std::optional<check::DiskRecord> record;
    for (const SimSnapshot& snapshot : snapshots_) {
      if (snapshot.disk == disk.get() && !snapshot.contents.empty()) {
        add_read(snapshot, is_excused, record ? *record : record.emplace(disk->get_record()));
      }
    }
    for (const std::string& example :
         check::check_consistency(record.value_or(check::DiskRecord{})).examples) {
      violations.push_back(fmt::format("{} with its snapshots: {}", disk->get_name(), example));
    }
  }
  return violations;
}

}  // namespace flowdisk::sim
