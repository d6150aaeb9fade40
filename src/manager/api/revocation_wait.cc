#include "manager/api/revocation_wait.h"

#include "manager/status/node_status.h"
#include "placement/holdings.h"

namespace flowdisk {
namespace {

/// Covers the servers' poll of the revocations, and the eviction of a server that has failed.
constexpr Duration kRevocationTimeout = 5s;

/// A server of release 0.2.1 reports no sequence, but polls several times within
/// `kRevocationTimeout`.
bool has_confirmed(const PoolMonitor& pool, ServerId server, uint64_t sequence, bool has_waited) {
  const std::optional<pb::ServerReport>& report = pool.get_server(server).report;
  return sequence == 0 || (report && (report->has_revocation_sequence()
                                          ? report->revocation_sequence() >= sequence
                                          : has_waited && pool.get_map().servers(server).is_up()));
}

bool have_live_servers_confirmed(const PoolMonitor& pool, uint64_t sequence) {
  for (ServerId server = 0; std::cmp_less(server, pool.get_map().servers_size()); ++server) {
    if (pool.get_map().servers(server).is_up() &&
        !has_confirmed(pool, server, sequence, /*has_waited=*/false)) {
      return false;
    }
  }
  return true;
}

/// Returns the servers that could acknowledge a write despite the revocation `sequence`. That takes
/// two of one group, which may be evicted without knowing it.
std::vector<std::string> list_unfenced_servers(const PoolMonitor& pool, uint64_t sequence) {
  std::set<std::string> names;
  for (const pb::Group& group : pool.get_map().groups()) {
    std::vector<ServerId> servers = list_holders(group);
    std::erase_if(servers, [&](ServerId server) {
      return has_confirmed(pool, server, sequence, /*has_waited=*/true);
    });
    if (servers.size() >= 2) {
      for (const ServerId server : servers) {
        names.insert(pool.get_map().servers(server).name());
      }
    }
  }
  return {names.begin(), names.end()};
}

Result<> check_revocations(const LeaderState& state, const std::vector<std::string>& disk_names) {
  for (const std::string& name : disk_names) {
    const pb::DiskRecord* disk = state.catalog.find_disk(name);
    // An owner fences each server before it uses it, so its attachment is valid without them.
    if (disk == nullptr || !disk->host().empty() || state.feed.is_former_owner_released(*disk)) {
      continue;
    }
    if (const auto servers = list_unfenced_servers(state.pool, disk->revocation_sequence());
        !servers.empty()) {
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
      [&state, sequence] { return have_live_servers_confirmed(state.pool, sequence); },
      kRevocationTimeout,
      [&state, disk_names, on_done = std::move(on_done)](bool) mutable {
        on_done(check_revocations(state, disk_names));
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
