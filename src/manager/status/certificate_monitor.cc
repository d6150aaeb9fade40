#include "manager/status/certificate_monitor.h"

#include <absl/time/time.h>

#include "manager/status/node_status.h"

namespace flowdisk {
namespace {

constexpr Duration kWarningPeriod = 30 * 24h;
constexpr Duration kCheckInterval = 5s;
constexpr Duration kEventInterval = 24h;
constexpr Duration kClientRetention = 24h;

}  // namespace

std::string format_unix_time(int64_t seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(seconds),
                          absl::UTCTimeZone());
}

CertificateMonitor::CertificateMonitor(LeaderState& state)
    : state_(state), check_timer_(state.loop, [this] { check_certificates(); }) {
  check_timer_.start_after(kCheckInterval);
}

void CertificateMonitor::record_client(const ApiRequest& request) {
  if (request.certificate_expiry != 0 && request.role != Role::kManager) {
    clients_[{std::string(get_role_name(request.role)), request.client_name}] = {
        request.certificate_expiry, state_.loop.now()};
  }
}

std::map<KeyOwner, int64_t> CertificateMonitor::list_expiries(
    const std::vector<NodeStatus>& nodes) const {
  std::map<KeyOwner, int64_t> expiries;
  for (const NodeStatus& node : nodes) {
    if (node.certificate_expiry != 0) {
      expiries[{std::string(node.role), node.name}] = node.certificate_expiry;
    }
  }
  for (const auto& [owner, client] : clients_) {
    if (state_.loop.now() < client.request_time + kClientRetention &&
        !state_.config.revocations->is_removed(owner)) {
      expiries[owner] = client.expiry;
    }
  }
  return expiries;
}

std::string CertificateMonitor::find_problem(const std::vector<NodeStatus>& nodes) const {
  const int64_t warning_time =
      (state_.loop.get_wall_time() + kWarningPeriod).time_since_epoch() / 1s;
  int64_t first_expiry = warning_time;
  std::vector<std::string> owners;
  for (const auto& [owner, expiry] : list_expiries(nodes)) {
    if (expiry < warning_time) {
      first_expiry = std::min(first_expiry, expiry);
      owners.push_back(fmt::format("{} '{}'", owner.role, owner.name));
    }
  }
  return owners.empty() ? ""
                        : fmt::format(
                              "certificates expire from {} on; renew those of {} with 'flowdisk "
                              "config generate'",
                              format_unix_time(first_expiry), abbreviate_names(owners));
}

void CertificateMonitor::check_certificates() {
  std::string problem = find_problem(collect_nodes(state_));
  check_timer_.start_after(problem.empty() ? kCheckInterval : kEventInterval);
  if (!problem.empty()) {
    state_.events.add_event(pb::EventRecord::CERTIFICATE_EXPIRING, state_.config.name,
                            std::move(problem));
  }
}

}  // namespace flowdisk
