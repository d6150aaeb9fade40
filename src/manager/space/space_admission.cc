#include "manager/space/space_admission.h"

#include <numeric>

#include "base/size_format.h"
#include "manager/catalog/space_reservation.h"
#include "placement/reserved_bytes.h"

namespace flowdisk {
namespace {

void add_reservation(const pb::ClusterMap& map, const pb::SpaceReservation& reservation,
                     double factor, std::vector<double>& group_bytes) {
  group_bytes.resize(map.groups_size());
  for (GroupId group = 0; group < group_bytes.size(); ++group) {
    group_bytes[group] +=
        factor * static_cast<double>(count_reserved_bytes(map, reservation, group));
  }
}

/// Returns the space that `group_bytes` take on each server.
std::vector<double> sum_by_server(const pb::ClusterMap& map, std::span<const double> group_bytes) {
  std::vector<double> server_bytes(map.servers_size());
  for (int index = 0; std::cmp_less(index, group_bytes.size()); ++index) {
    const pb::Group& group = map.groups(index);
    const double bytes = kReservedMetadataFactor * group_bytes[index];
    for (const ServerId server : group.home_servers()) {
      server_bytes[server] += bytes;
    }
    for (const pb::Member& member : group.members()) {
      if (!is_home_server(group, member.server()) &&
          is_staying_member(map, group, member.server())) {
        server_bytes[member.server()] += bytes;
      }
    }
  }
  return server_bytes;
}

}  // namespace

void SpaceAdmission::add_disk(const pb::DiskRecord& disk) {
  const pb::SpaceReservation next = derive_space_reservation(disk);
  const pb::SpaceReservation& previous = disk.space_reservation();
  const bool is_continued =
      previous.size_bytes() > 0 && previous.first_layer() >= next.first_layer();
  if (next.size_bytes() <= (is_continued ? previous.size_bytes() : 0)) {
    return;
  }
  const pb::ClusterMap& map = state_.pool.get_map();
  if (is_continued) {
    add_reservation(map, next, 1, group_bytes_);
    add_reservation(map, previous, -1, group_bytes_);
  } else {
    // The disk's data is taken to be spread like its sectors.
    const auto get_written_share = [&](LayerId first_layer, uint64_t default_bytes) {
      const uint64_t bytes =
          state_.usage.count_bytes(disk.id(), first_layer).value_or(default_bytes);
      return std::min(1.0, static_cast<double>(bytes) / static_cast<double>(next.size_bytes()));
    };
    // A snapshot adds the room to overwrite what it freezes.
    add_reservation(map, next,
                    previous.size_bytes() > 0
                        ? get_written_share(previous.first_layer(), next.size_bytes())
                        : 1 - get_written_share(next.first_layer(), 0),
                    group_bytes_);
  }
  if (disk_count_++ == 0) {
    first_disk_name_ = disk.name();
  }
}

std::vector<double> SpaceAdmission::list_unreported_bytes() const {
  const pb::ClusterMap& map = state_.pool.get_map();
  uint64_t reported_sequence = UINT64_MAX;
  for (int server = 0; server < map.servers_size(); ++server) {
    if (const auto& report = state_.pool.get_server(server).report;
        report && map.servers(server).is_up()) {
      reported_sequence = std::min(reported_sequence, report->reserved_space().sequence());
    }
  }
  std::vector<double> group_bytes;
  for (const auto& [name, disk] : state_.catalog.get_disks()) {
    if (disk.space_reservation_sequence() > reported_sequence) {
      add_reservation(map, disk.space_reservation(), 1, group_bytes);
    }
  }
  return sum_by_server(map, group_bytes);
}

Result<> SpaceAdmission::check() const {
  if (disk_count_ == 0) {
    return {};
  }
  const std::string subject = disk_count_ == 1 ? fmt::format("disk '{}'", first_disk_name_)
                                               : fmt::format("{} disks", disk_count_);
  const auto refuse = [&](const std::string& cause) {
    return make_error(ErrorCode::kConflict, "cannot reserve the space of {}: {}", subject, cause);
  };
  if (!state_.upgrade.is_finalized()) {
    return refuse("that needs a finalized upgrade; run 'flowdisk upgrade finalize'");
  }
  const pb::ClusterMap& map = state_.pool.get_map();
  const std::vector<double> added_bytes = sum_by_server(map, group_bytes_);
  const std::vector<double> unreported_bytes = list_unreported_bytes();
  // The part of the added bytes that fits into the fullest server.
  double fitting_share = 1;
  std::string_view fullest_name;
  for (int server = 0; server < map.servers_size(); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    const auto& report = state_.pool.get_server(server).report;
    if (!entry.is_up() || added_bytes[server] == 0) {
      continue;
    }
    if (!report || !report->has_reserved_space()) {
      return refuse(fmt::format("server '{}' has not reported its free space", entry.name()));
    }
    const double room_bytes =
        std::max(0.0, report->reserved_space().reservable_bytes() - unreported_bytes[server]);
    if (room_bytes < fitting_share * added_bytes[server]) {
      fitting_share = room_bytes / added_bytes[server];
      fullest_name = entry.name();
    }
  }
  if (fullest_name.empty()) {
    return {};
  }
  const double needed_bytes = std::reduce(group_bytes_.begin(), group_bytes_.end());
  return refuse(fmt::format(
      "that needs {} more, and the pool has room for {} (server '{}' is the fullest); {}trim or "
      "delete disks, or add servers",
      format_size(needed_bytes), format_size(fitting_share * needed_bytes), fullest_name,
      state_.catalog.get_deleted_disks().empty() ? "" : "purge deleted disks, "));
}

}  // namespace flowdisk
