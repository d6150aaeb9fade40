#include "server/membership/report_relay.h"

namespace flowdisk {
namespace {

/// Below a round of heartbeats, so that every round renews a report.
constexpr Duration kRenewalInterval = 3 * kPeerHeartbeatInterval / 4;
constexpr Duration kReportLifetime = kMinFailureTimeout;

std::string serialize_contents(pb::MembershipReport report) {
  report.clear_server();
  report.clear_incarnation();
  report.clear_sequence();
  report.clear_eviction_count();
  return report.SerializeAsString();
}

}  // namespace

void ReportRelay::submit_own_report(pb::MembershipReport report) {
  const Entry& previous = entries_[report.server()];
  if (serialize_contents(report) != previous.contents ||
      (!previous.contents.empty() &&
       (report.eviction_count() != previous.report.eviction_count() ||
        previous.arrival_time <= context_.loop.now() - kRenewalInterval))) {
    report.set_sequence(++own_sequence_);
    relay_report(report);
  }
}

void ReportRelay::relay_report(const pb::MembershipReport& report) {
  if (std::cmp_greater_equal(report.server(), context_.maps.get_map().servers_size()) ||
      (report.server() == context_.maps.get_own_id() &&
       report.incarnation() != context_.maps.get_incarnation())) {
    return;
  }
  Entry& entry = entries_[report.server()];
  // This also ends a loop between servers that take each other for their parent.
  if (report.incarnation() == entry.report.incarnation() &&
      report.sequence() <= entry.report.sequence()) {
    return;
  }
  std::string contents = serialize_contents(report);
  const bool has_changed = contents != entry.contents || !is_fresh(entry);
  entry = {report, std::move(contents), context_.loop.now()};
  send_report(report);
  if (has_changed) {
    on_change_();
  }
}

void ReportRelay::resend_reports() {
  for (const pb::MembershipReport& report : list_reports()) {
    send_report(report);
  }
}

std::vector<pb::MembershipReport> ReportRelay::list_reports() const {
  std::vector<pb::MembershipReport> reports;
  for (const auto& [server, entry] : entries_) {
    if (!entry.contents.empty() && is_fresh(entry)) {
      reports.push_back(entry.report);
    }
  }
  return reports;
}

bool ReportRelay::is_fresh(const Entry& entry) const {
  return entry.arrival_time > context_.loop.now() - kReportLifetime;
}

void ReportRelay::send_report(const pb::MembershipReport& report) {
  pb::PeerMessage message;
  *message.mutable_report() = report;
  tree_.send_to_parent(message);
}

}  // namespace flowdisk
