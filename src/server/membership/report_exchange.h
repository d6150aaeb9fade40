// Lets the committers on the sides of a partition read each other's reports, through etcd.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/membership.pb.h"
#include "server/server_context.h"

namespace flowdisk {

class ReportExchange {
 public:
  /// `on_read` runs after each successful read of the other committers' reports.
  ReportExchange(const ServerContext& context, MetadataStore& metadata, Task on_read)
      : context_(context), metadata_(metadata), on_read_(std::move(on_read)) {}

  /// Publishes `reports` once per round of heartbeats while one of them concerns a broken link.
  void set_local_reports(const std::vector<pb::MembershipReport>& reports);
  bool is_active() const { return bundle_.has_value(); }
  /// Returns nothing until etcd has answered every request for `kLinkSettlingTime`.
  std::optional<std::vector<pb::MembershipReport>> list_remote_reports() const;

 private:
  struct RemoteBundle {
    std::string value;
    /// The value of `answered_time_` when `value` was first read.
    Duration change_time{};
  };

  void write_bundle();
  void read_bundles();
  void forget_remote_bundles();
  std::string get_key_prefix() const;
  std::string get_own_key() const;

  const ServerContext context_;
  MetadataStore& metadata_;
  Task on_read_;
  std::optional<pb::ReportBundle> bundle_;
  /// By key.
  std::map<std::string, RemoteBundle> remote_bundles_;
  /// Restarts when etcd fails, because no other committer can publish without it.
  Duration answered_time_{};
  std::optional<Time> read_time_;
  bool is_running_ = false;
  Timer round_timer_{context_.loop, [this] { write_bundle(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
