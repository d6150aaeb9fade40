#include "manager/api/revocation_wait.h"

#include "manager/status/node_status.h"

namespace flowdisk {
namespace {

/// Covers the servers' poll of the revocations, and the eviction of a server that has failed.
constexpr Duration kRevocationTimeout = 5s;

/// Returns the servers that are up, and have not reported the revocation `sequence`. One of release
/// 0.2.1 reports none, but polls several times within `kRevocationTimeout`.
std::vector<std::string> list_unconfirmed_servers(const PoolMonitor& pool, uint64_t sequence,
                                                  bool has_timed_out) {
  std::vector<std::string> names;
  for (ServerId server = 0; std::cmp_less(server, pool.get_map().servers_size()); ++server) {
    const std::optional<pb::ServerReport>& report = pool.get_server(server).report;
    const bool is_confirmed =
        sequence == 0 ||
        (report && (report->has_revocation_sequence() ? report->revocation_sequence() >= sequence
                                                      : has_timed_out));
    if (pool.get_map().servers(server).is_up() && !is_confirmed) {
      names.push_back(pool.get_map().servers(server).name());
    }
  }
  return names;
}

Result<> check_revocations(const LeaderState& state, const std::vector<std::string>& disk_names) {
  for (const std::string& name : disk_names) {
    const pb::DiskRecord* disk = state.catalog.find_disk(name);
    // An owner fences each server before it uses it, so its attachment is valid without them.
    if (disk == nullptr || !disk->host().empty() || state.feed.is_former_owner_released(*disk)) {
      continue;
    }
    // A write needs two servers.
    if (const std::vector<std::string> servers = list_unconfirmed_servers(
            state.pool, disk->revocation_sequence(), /*has_timed_out=*/true);
        servers.size() >= 2) {
      return make_error(ErrorCode::kUnavailable,
                        "the detachment of disk {} is stored, but its former host may still write, "
                        "because these servers have not confirmed it: {}; repeat the command",
                        quote_text(name), abbreviate_names(servers));
    }
  }
  return {};
}

void wait_for_revocations(LeaderState& state, const std::vector<std::string>& disk_names,
                          Callback<void(Result<>)> on_done) {
  uint64_t sequence = 0;
  for (const std::string& name : disk_names) {
    if (const pb::DiskRecord* disk = state.catalog.find_disk(name)) {
      sequence = std::max(sequence, disk->revocation_sequence());
    }
  }
  state.feed.wait_until(
      [&state, sequence] {
        return list_unconfirmed_servers(state.pool, sequence, /*has_timed_out=*/false).empty();
      },
      kRevocationTimeout,
      [&state, disk_names, on_done = std::move(on_done)](bool is_confirmed) mutable {
        on_done(is_confirmed ? Result<>() : check_revocations(state, disk_names));
      });
}

}  // namespace

ReplyCallback delay_until_revoked(LeaderState& state, std::vector<std::string> disk_names,
                                  ReplyCallback reply) {
  return [&state, disk_names = std::move(disk_names),
          reply = std::move(reply)](Result<Json> result) mutable {
    if (!result) {
      return reply(std::move(result));
    }
    wait_for_revocations(
        state, disk_names,
        [result = std::move(result), reply = std::move(reply)](const Result<>& revoked) mutable {
          reply(revoked ? std::move(result) : std::unexpected(revoked.error()));
        });
  };
}

}  // namespace flowdisk
