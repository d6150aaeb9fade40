#include "server/membership/report_exchange.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/metadata_keys.h"
#include "server/health/failure_detection.h"

namespace flowdisk {
namespace {

/// A slow etcd slows the other committers too, so a longer gap between two reads counts as this.
constexpr Duration kMaxReadInterval = 2 * kPeerHeartbeatInterval;
/// Outlasts one failed request of the bundle's writer.
constexpr Duration kBundleLifetime = 1500ms;
// A bundle that a failed committer has left expires before the first decision.
static_assert(kBundleLifetime < kLinkSettlingTime);

}  // namespace

void ReportExchange::set_local_reports(const std::vector<pb::MembershipReport>& reports) {
  if (std::ranges::none_of(reports, [](const pb::MembershipReport& report) {
        return !report.broken_links().empty() || report.has_hosts();
      })) {
    bundle_.reset();
    return forget_remote_bundles();
  }
  bundle_.emplace().mutable_reports()->Assign(reports.begin(), reports.end());
  if (!std::exchange(is_running_, true)) {
    // The votes have evicted a failed server by then, without any write.
    round_timer_.start_after(kPeerHeartbeatInterval / 2);
  }
}

std::optional<std::vector<pb::MembershipReport>> ReportExchange::list_remote_reports() const {
  if (answered_time_ < kLinkSettlingTime || *read_time_ < context_.loop.now() - kLinkSettlingTime) {
    return std::nullopt;
  }
  std::vector<pb::MembershipReport> reports;
  for (const auto& [key, remote] : remote_bundles_) {
    if (pb::ReportBundle bundle; answered_time_ - remote.change_time < kBundleLifetime &&
                                 bundle.ParseFromString(remote.value)) {
      std::ranges::move(*bundle.mutable_reports(), std::back_inserter(reports));
    }
  }
  // A server that has changed its tree is in two bundles.
  std::ranges::sort(reports, std::greater(), [](const pb::MembershipReport& report) {
    return std::pair(report.sequence(), report.incarnation());
  });
  return reports;
}

void ReportExchange::write_bundle() {
  if (!bundle_) {
    is_running_ = false;
    return;
  }
  metadata_.commit({.mutations = {{get_own_key(), bundle_->SerializeAsString()}}},
                   lifetime_.guard([this](const Result<int64_t>& result) {
                     if (result) {
                       return read_bundles();
                     }
                     forget_remote_bundles();
                     round_timer_.start_after(kPeerHeartbeatInterval);
                   }));
}

void ReportExchange::read_bundles() {
  metadata_.read(
      {get_key_prefix() + '/', get_key_prefix() + '0'},
      lifetime_.guard([this](Result<std::vector<MetadataEntry>> entries) {
        round_timer_.start_after(kPeerHeartbeatInterval);
        if (!entries || !bundle_) {
          return forget_remote_bundles();
        }
        const Time now = context_.loop.now();
        answered_time_ += std::min(now - read_time_.value_or(now), kMaxReadInterval);
        read_time_ = now;
        for (MetadataEntry& entry : *entries) {
          if (entry.key != get_own_key() && remote_bundles_[entry.key].value != entry.value) {
            remote_bundles_[entry.key] = {std::move(entry.value), answered_time_};
          }
        }
        on_read_();
      }));
}

void ReportExchange::forget_remote_bundles() {
  remote_bundles_.clear();
  answered_time_ = {};
  read_time_.reset();
}

std::string ReportExchange::get_key_prefix() const {
  return fmt::format("{}{:016x}", kReportPrefix, context_.maps.get_map().pool_id());
}

std::string ReportExchange::get_own_key() const {
  return fmt::format("{}/{}", get_key_prefix(), context_.maps.get_own_id());
}

}  // namespace flowdisk
