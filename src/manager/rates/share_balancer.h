// Keeps the shares of each aggregated limit in line with its disks' demand, until the pool's
// upgrade is finalized. Hosts and servers of 0.2.1 know no limit ledger.
//
// A share is an ordinary limit that the host stores and enforces by itself, so the policy's limit
// holds with every manager down. journal/aggregated-policies.md compares the alternatives.
#pragma once

#include "manager/catalog/catalog_writer.h"
#include "manager/peers/attachment_feed.h"
#include "manager/rates/flow_table.h"

namespace flowdisk {

class ShareBalancer {
 public:
  ShareBalancer(EventLoop& loop, Catalog& catalog, CatalogWriter& writer, const PeerTable& peers,
                AttachmentFeed& feed, const FlowTable& flows, const UpgradeControl& upgrade,
                std::string manager_name,
                Callback<std::vector<std::string>()> list_unreported_hosts);

 private:
  struct Member;
  /// Of a disk that has left its policy before the share expired.
  struct DepartedShare {
    std::string policy_name;
    uint64_t policy_revision = 0;
    pb::FlowPolicy ceiling;
    Time expiry_time;
    /// Of a disk that stayed attached, and so can return to its share.
    std::optional<DiskId> disk;
  };

  /// Replaces the departed shares of the previous leader by all that the disks leave of `policy`.
  void inherit_departed_shares(const pb::PolicyRecord& policy);
  void handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after);
  /// Shortens the stored expiry time of `disk`, if any, to the lead that its host has reported.
  void apply_released_lead(const pb::DiskRecord& disk);
  void start_round();
  /// Returns true if another step should follow soon.
  bool balance_policy(const pb::PolicyRecord& policy, bool follows_demand, CatalogChange& change);
  void add_departed_members(const pb::PolicyRecord& policy, std::vector<Member>& members);
  bool is_share_estimated(const pb::DiskRecord& disk) const;
  bool has_attached_estimate(const std::string& policy_name) const;
  /// Updates `policy.unreported_share()`, and adds a member for it.
  void add_unreported_member(pb::PolicyRecord& policy, std::vector<Member>& members,
                             CatalogChange& change);
  bool is_previous_owner_draining(const pb::DiskRecord& disk) const;
  Member describe_member(const pb::DiskRecord& disk, const pb::PolicyRecord& policy) const;
  /// Returns true once the last host of the detached `disk` can no longer use its share, and has
  /// waited for what it used ahead of the rate.
  bool has_share_expired(const pb::DiskRecord& disk);

  EventLoop& loop_;
  Catalog& catalog_;
  CatalogWriter& writer_;
  const PeerTable& peers_;
  const AttachmentFeed& feed_;
  const FlowTable& flows_;
  const UpgradeControl& upgrade_;
  const std::string manager_name_;
  Callback<std::vector<std::string>()> list_unreported_hosts_;
  const Time start_time_ = loop_.now();
  /// Each has lost a disk with an estimated share, which its other estimates must take over.
  std::set<std::string> policies_to_estimate_;
  /// Those whose `unreported_share` has an event of this leader.
  std::set<std::string> announced_policies_;
  bool is_round_running_ = false;
  Time next_demand_time_;
  std::map<DiskId, Time> share_expiry_times_;
  std::vector<DepartedShare> departed_shares_;
  Timer timer_{loop_, [this] { start_round(); }};
};

}  // namespace flowdisk
