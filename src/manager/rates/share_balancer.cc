#include "manager/rates/share_balancer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "manager/catalog/catalog_keys.h"
#include "manager/rates/share_division.h"
#include "manager/status/node_status.h"
#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// Each step is a write to etcd and to the hosts' state files.
constexpr Duration kDemandInterval = 500ms;
constexpr Duration kStepInterval = 50ms;
/// By then the servers have read the revocation, and the host's read lease has ended.
constexpr Duration kShareExpiryDelay = 10s;
/// By then every host that reaches a new leader has reported.
constexpr Duration kReportTimeout = 10s;
/// Lets an unthrottled disk vary its rate without waiting for a new share.
constexpr double kLimitHeadroom = 1.25;
/// The share of a disk with a backlog grows by this factor in each report, so an idle share needs
/// two. A short burst on an idle share thus takes little from a busy disk.
constexpr double kGrowthFactor = 8;
/// An idle disk keeps this fraction of an even share of a limit, with which to show new demand.
constexpr double kIdleShareFraction = 0.05;
/// A smaller decrease for lower demand is not worth a step.
constexpr double kShareTolerance = 0.03;

enum Rate : uint8_t { kLimit, kBandwidth, kReservation, kRateCount };
using Rates = std::array<uint64_t, kRateCount>;

/// A limit of 0 would mean none.
uint64_t get_min_share(Rate rate) { return rate == kReservation ? 0 : 1; }

Rates decode_rates(const pb::FlowPolicy& policy) {
  const auto decode = [](uint64_t limit) { return limit == 0 ? kUnlimitedShare : limit; };
  return {decode(policy.limit()), decode(policy.bandwidth_bytes()), policy.reservation()};
}

pb::FlowPolicy encode_rates(const Rates& rates, uint32_t weight) {
  const auto encode = [](uint64_t limit) { return limit == kUnlimitedShare ? 0 : limit; };
  pb::FlowPolicy policy;
  policy.set_limit(encode(rates[kLimit]));
  policy.set_bandwidth_bytes(encode(rates[kBandwidth]));
  policy.set_reservation(rates[kReservation]);
  policy.set_weight(weight);
  return policy;
}

const pb::FlowPolicy& get_recorded_ceiling(const pb::DiskRecord& disk) {
  return disk.has_share_ceiling() && !disk.is_share_rescaled() ? disk.share_ceiling()
                                                               : disk.rates();
}

void subtract_rates(Rates& rates, const pb::FlowPolicy& share) {
  const Rates parts = decode_rates(share);
  for (const Rate rate : {kLimit, kBandwidth, kReservation}) {
    if (rates[rate] != kUnlimitedShare) {
      rates[rate] = std::max(rates[rate] - std::min(rates[rate], parts[rate]), get_min_share(rate));
    }
  }
}

/// Returns true if `remainder` has more of a limit or cap than the rounding of the shares leaves.
bool exceeds_rounding(const Rates& remainder, size_t share_count) {
  return std::ranges::any_of(std::array{kLimit, kBandwidth}, [&](Rate rate) {
    return remainder[rate] != kUnlimitedShare && remainder[rate] > share_count;
  });
}

}  // namespace

struct ShareBalancer::Member {
  /// Null for a departed or unreported share.
  const pb::DiskRecord* disk = nullptr;
  DepartedShare* departed_share = nullptr;
  /// The share is missing, or was computed for an earlier version of the policy.
  bool is_outdated = false;
  /// No host would acknowledge a change, so the share stays as it is.
  bool is_frozen = false;
  /// See `pb::DiskRecord::is_share_rescaled`. The share stays as it is until the host confirms it.
  bool is_rescaled = false;
  /// See `pb::DiskRecord::is_share_estimated`.
  bool is_estimated = false;
  /// Requests wait for the share.
  bool has_backlog = false;
  Rates current{};
  Rates ceiling{};
  Rates next{};
  std::array<double, kRateCount> demand{};

  bool is_fixed() const { return is_frozen || is_rescaled; }
  uint64_t get_taken_share(Rate rate) const { return is_rescaled ? current[rate] : ceiling[rate]; }

  /// The shares added up to `totals` before a restore, so what the reported ones leave is the most
  /// that the other hosts enforce. Divides that among the estimated shares, or else returns it.
  static std::optional<Rates> estimate_shares(std::span<Member> members, const Rates& totals) {
    Rates remainder = totals;
    std::array<double, kRateCount> sums{};
    for (const Member& member : members) {
      if (member.is_estimated) {
        std::ranges::transform(sums, member.current, sums.begin(), std::plus<double>());
      } else if (member.disk->policy_revision() != 0) {
        subtract_rates(remainder, get_recorded_ceiling(*member.disk));
      }
    }
    for (Member& member : members | std::views::filter(&Member::is_estimated)) {
      for (const Rate rate : {kLimit, kBandwidth, kReservation}) {
        if (totals[rate] != kUnlimitedShare && sums[rate] > 0) {
          member.current[rate] =
              std::max(static_cast<uint64_t>(member.current[rate] / sums[rate] * remainder[rate]),
                       get_min_share(rate));
        }
      }
      member.ceiling = member.current;
      member.is_rescaled = false;
    }
    return sums[kLimit] == 0 && exceeds_rounding(remainder, members.size())
               ? std::optional(remainder)
               : std::nullopt;
  }

  /// Gives each outdated share the same part of `totals` that it had before, or less. A host that
  /// misses the change then keeps the sum within the earlier total.
  static void rescale_shares(std::span<Member> members, const Rates& totals) {
    std::array<double, kRateCount> sums{};
    for (const Member& member : members) {
      for (const Rate rate : {kLimit, kBandwidth, kReservation}) {
        sums[rate] += static_cast<double>(member.get_taken_share(rate));
      }
    }
    for (Member& member : members) {
      if (!member.is_outdated || member.ceiling[kLimit] == 0) {
        continue;
      }
      Rates parts = member.ceiling;
      for (const Rate rate : {kLimit, kBandwidth, kReservation}) {
        if (totals[rate] != kUnlimitedShare && sums[rate] > 0) {
          const auto part =
              static_cast<uint64_t>(member.get_taken_share(rate) / sums[rate] * totals[rate]);
          parts[rate] = std::min(parts[rate], std::max(part, get_min_share(rate)));
        }
      }
      member.is_rescaled = parts != member.ceiling;
      member.current = member.is_rescaled ? parts : member.current;
    }
  }

  /// Sets `next[rate]` of each member. Skips decreases by less than the fraction `tolerance`.
  static void divide_rate(std::span<Member> members, Rate rate, uint64_t total, double tolerance) {
    const double min_demand =
        rate == kReservation ? 0 : kIdleShareFraction * total / members.size();
    uint64_t available = total;
    std::vector<double> demands;
    double demand_sum = 0;
    size_t backlog_count = 0;
    double taken_sum = 0;
    for (const Member& member : members) {
      taken_sum += static_cast<double>(member.get_taken_share(rate));
      if (member.is_fixed()) {
        available -= std::min(available, member.get_taken_share(rate));
      } else {
        demand_sum += demands.emplace_back(std::max(member.demand[rate], min_demand));
        backlog_count += member.has_backlog ? 1 : 0;
      }
    }
    // What nobody demands goes to the disks that wait.
    auto demand = demands.begin();
    for (const Member& member : members) {
      if (!member.is_fixed()) {
        *demand++ += member.has_backlog && rate != kReservation
                         ? std::max(0.0, available - demand_sum) / backlog_count
                         : 0;
      }
    }
    const std::vector<uint64_t> targets = divide_by_demand(available, demands);
    // After a restore, a host can report a share that a silent host has got meanwhile.
    const auto kept_share = static_cast<uint64_t>(taken_sum > total ? min_demand : 0);
    std::vector<LimitShare> shares;
    auto target = targets.begin();
    for (const Member& member : members) {
      const uint64_t current = member.current[rate];
      const uint64_t ideal =
          member.is_fixed()
              ? current
              : std::max({*target++, get_min_share(rate), std::min(current, kept_share)});
      const bool is_kept = ideal < current && ideal >= (1 - tolerance) * current;
      shares.push_back({member.get_taken_share(rate), is_kept ? current : ideal});
    }
    const std::vector<uint64_t> next_shares = advance_shares(total, shares);
    for (size_t index = 0; index < members.size(); ++index) {
      members[index].next[rate] = total == kUnlimitedShare ? total : next_shares[index];
    }
  }
};

ShareBalancer::ShareBalancer(EventLoop& loop, Catalog& catalog, CatalogWriter& writer,
                             const PeerTable& peers, AttachmentFeed& feed, const FlowTable& flows,
                             const UpgradeControl& upgrade, std::string manager_name,
                             Callback<std::vector<std::string>()> list_unreported_hosts)
    : loop_(loop),
      catalog_(catalog),
      writer_(writer),
      peers_(peers),
      feed_(feed),
      flows_(flows),
      upgrade_(upgrade),
      manager_name_(std::move(manager_name)),
      list_unreported_hosts_(std::move(list_unreported_hosts)) {
  if (upgrade.is_finalized()) {
    catalog.end_shares();
    return;
  }
  for (const auto& [name, policy] : catalog.get_policies()) {
    if (policy.has_shares()) {
      inherit_departed_shares(policy);
    }
  }
  catalog.add_observer(std::bind_front(&ShareBalancer::handle_disk_changed, this));
  // The feed forgets the lead at the disk's deletion, which may precede the next round.
  feed.set_release_observer(std::bind_front(&ShareBalancer::apply_released_lead, this));
}

void ShareBalancer::inherit_departed_shares(const pb::PolicyRecord& policy) {
  Rates remainder = decode_rates(policy.rates());
  size_t share_count = 0;
  for (const DiskId id : catalog_.get_policy_disks(policy.name())) {
    if (const pb::DiskRecord& disk = *catalog_.find_disk(id); disk.policy_revision() != 0) {
      subtract_rates(remainder, get_recorded_ceiling(disk));
      ++share_count;
    }
  }
  if (policy.has_unreported_share()) {
    subtract_rates(remainder, policy.unreported_share());
    ++share_count;
  }
  if (exceeds_rounding(remainder, share_count)) {
    departed_shares_.push_back({policy.name(), policy.revision(), encode_rates(remainder, 0),
                                loop_.now() + kShareExpiryDelay});
  }
}

void ShareBalancer::handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after) {
  if (before != nullptr) {
    const auto expiry = share_expiry_times_.extract(before->id());
    const bool has_left = after == nullptr || after->policy_name() != before->policy_name();
    if (after == nullptr && before->is_share_estimated() &&
        has_attached_estimate(before->policy_name())) {
      policies_to_estimate_.insert(before->policy_name());
    } else if (has_left && catalog_.uses_shares(*before) && before->policy_revision() != 0) {
      departed_shares_.push_back(
          {before->policy_name(), before->policy_revision(), get_recorded_ceiling(*before),
           expiry ? expiry.mapped() : loop_.now() + kLedgerWindow,
           before->host().empty() ? std::nullopt : std::optional(before->id())});
    } else if (!has_left && before->policy_revision() == 0 && after->policy_revision() != 0) {
      std::erase_if(departed_shares_, [&](const DepartedShare& share) {
        return share.disk == after->id() && share.policy_name == after->policy_name();
      });
    }
  }
  if (after != nullptr && catalog_.uses_shares(*after) && !is_round_running_) {
    timer_.start_no_later_than(loop_.now() + kStepInterval);
  }
}

void ShareBalancer::apply_released_lead(const pb::DiskRecord& disk) {
  const auto expiry = share_expiry_times_.find(disk.id());
  if (expiry == share_expiry_times_.end()) {
    return;
  }
  if (const std::optional<Duration> lead = feed_.find_released_lead(disk)) {
    expiry->second = std::min(expiry->second, loop_.now() + *lead);
  }
}

void ShareBalancer::start_round() {
  if (upgrade_.is_finalized()) {
    return catalog_.end_shares();
  }
  is_round_running_ = true;
  auto next_round_time = std::make_shared<Time>();
  writer_.submit(
      [this, next_round_time](CatalogChange& change) -> Result<> {
        const bool follows_demand = loop_.now() >= next_demand_time_;
        if (follows_demand) {
          next_demand_time_ = loop_.now() + kDemandInterval;
        }
        *next_round_time = next_demand_time_;
        std::erase_if(departed_shares_, [this](const DepartedShare& share) {
          return share.expiry_time <= loop_.now();
        });
        for (const auto& [name, policy] : catalog_.get_policies()) {
          if (policy.is_aggregated() && balance_policy(policy, follows_demand, change)) {
            *next_round_time = loop_.now() + kStepInterval;
          }
        }
        return {};
      },
      [this, next_round_time](const Result<>&) {
        is_round_running_ = false;
        timer_.start_at(*next_round_time);
      });
}

bool ShareBalancer::has_share_expired(const pb::DiskRecord& disk) {
  const auto expiry = share_expiry_times_.emplace(disk.id(), loop_.now() + kShareExpiryDelay).first;
  apply_released_lead(disk);
  return loop_.now() >= expiry->second;
}

bool ShareBalancer::is_share_estimated(const pb::DiskRecord& disk) const {
  return disk.is_share_estimated() && !feed_.is_serving(disk, disk.revision());
}

bool ShareBalancer::has_attached_estimate(const std::string& policy_name) const {
  return std::ranges::any_of(catalog_.get_policy_disks(policy_name), [this](DiskId id) {
    const pb::DiskRecord* disk = catalog_.find_disk(id);
    return disk != nullptr && !disk->host().empty() && is_share_estimated(*disk);
  });
}

bool ShareBalancer::is_previous_owner_draining(const pb::DiskRecord& disk) const {
  const std::string& host = disk.standby_host();
  if (host != disk.previous_host() || !peers_.is_connected(Role::kHost, host)) {
    return false;
  }
  // A host sends no status during a drain. Unlike a pending release, a new leader sees that too.
  const pb::AttachmentStatus* status = feed_.find_status(disk, host);
  return status == nullptr || status->attach_epoch() < disk.attach_epoch();
}

ShareBalancer::Member ShareBalancer::describe_member(const pb::DiskRecord& disk,
                                                     const pb::PolicyRecord& policy) const {
  Member member{.disk = &disk, .is_outdated = disk.policy_revision() < policy.revision()};
  member.is_estimated = is_share_estimated(disk);
  member.is_frozen = !member.is_outdated &&
                     (member.is_estimated || !peers_.is_connected(Role::kHost, disk.host()));
  if (disk.policy_revision() != 0) {
    member.current = decode_rates(disk.rates());
    const bool is_decreasing = disk.has_share_ceiling() && !feed_.is_serving(disk, disk.revision());
    member.ceiling = is_decreasing ? decode_rates(disk.share_ceiling()) : member.current;
    member.is_rescaled = is_decreasing && disk.is_share_rescaled();
  }
  const FlowActivity* flow = flows_.find_flow(disk.id());
  if (is_previous_owner_draining(disk)) {
    // `flows_` has only the demand of the new owner.
    member.demand = {kUnlimitedShare, kUnlimitedShare, 0};
  } else if (flow != nullptr && flow->is_active() && !flow->is_idle) {
    const bool is_limited = flow->throttle == pb::FlowReport::THROTTLE_LIMIT ||
                            flow->throttle == pb::FlowReport::THROTTLE_BANDWIDTH;
    member.has_backlog = is_limited && flow->pending_units != 0;
    const auto estimate = [&](double rate, uint64_t pending_amount) {
      return member.has_backlog && flow->pending_units
                 ? kGrowthFactor * rate + pending_amount / to_seconds(kDemandInterval)
                 : estimate_demand(kLimitHeadroom * rate, member.has_backlog);
    };
    // The hosts divide the reservation by demand. Each disk starts from an even share.
    member.demand = {estimate(flow->iops, flow->pending_units.value_or(0)),
                     estimate(flow->bytes_per_second, flow->pending_bytes), 0};
  }
  return member;
}

void ShareBalancer::add_departed_members(const pb::PolicyRecord& policy,
                                         std::vector<Member>& members) {
  for (DepartedShare& share : departed_shares_) {
    if (share.policy_name != policy.name()) {
      continue;
    }
    Rates rates = decode_rates(share.ceiling);
    rates[kReservation] = 0;
    const auto returned = std::ranges::find_if(members, [&](const Member& member) {
      return member.disk != nullptr && member.disk->id() == share.disk;
    });
    if (returned != members.end()) {
      returned->current = returned->ceiling = rates;
    } else {
      members.push_back({.departed_share = &share,
                         .is_outdated = share.policy_revision < policy.revision(),
                         .is_frozen = true,
                         .current = rates,
                         .ceiling = rates});
    }
  }
}

void ShareBalancer::add_unreported_member(pb::PolicyRecord& policy, std::vector<Member>& members,
                                          CatalogChange& change) {
  const bool has_freed_estimate = policies_to_estimate_.erase(policy.name()) > 0 &&
                                  std::ranges::any_of(members, &Member::is_estimated);
  if (has_freed_estimate || std::ranges::any_of(members, [](const Member& member) {
        return member.disk->policy_revision() == kReportedShareRevision;
      })) {
    policy.clear_unreported_share();
    if (auto remainder = Member::estimate_shares(members, decode_rates(policy.rates()))) {
      (*remainder)[kReservation] = 0;
      *policy.mutable_unreported_share() = encode_rates(*remainder, 0);
    }
  }
  if (!policy.has_unreported_share()) {
    return;
  }
  const std::vector<std::string> hosts = list_unreported_hosts_();
  if (hosts.empty()) {
    policy.clear_unreported_share();
    return;
  }
  const Rates rates = decode_rates(policy.unreported_share());
  members.push_back({.is_frozen = true, .current = rates, .ceiling = rates});
  if (loop_.now() >= start_time_ + kReportTimeout &&
      announced_policies_.insert(policy.name()).second) {
    change.require_commit();
    change.add_event(
        pb::EventRecord::POLICY_CHANGED, manager_name_, {},
        fmt::format(
            "withholds a share of policy {0} that a disk may have on hosts that have not reported "
            "since the restore: {1}; start them, or free it with flowdisk policy set {0} --limit "
            "{2}",
            policy.name(), abbreviate_names(hosts), policy.rates().limit()));
  }
}

bool ShareBalancer::balance_policy(const pb::PolicyRecord& policy, bool follows_demand,
                                   CatalogChange& change) {
  bool is_unsettled = false;
  std::vector<Member> members;
  for (const DiskId id : catalog_.get_policy_disks(policy.name())) {
    const pb::DiskRecord& disk = *catalog_.find_disk(id);
    const bool has_share = disk.policy_revision() != 0;
    // A silent host may have gained this share since the backup.
    const bool frees_estimate =
        disk.host().empty() && disk.is_share_estimated() && has_attached_estimate(policy.name());
    if (!disk.host().empty() || (has_share && !frees_estimate && !has_share_expired(disk))) {
      members.push_back(describe_member(disk, policy));
    } else if (!disk.is_awaiting_share()) {
      if (frees_estimate) {
        policies_to_estimate_.insert(policy.name());
      }
      pb::DiskRecord record = disk;
      record.set_is_awaiting_share(true);
      record.clear_policy_revision();
      record.clear_is_share_estimated();
      record.clear_share_ceiling();
      change.put_disk(std::move(record));
    }
  }

  pb::PolicyRecord next_policy = policy;
  add_unreported_member(next_policy, members, change);
  add_departed_members(policy, members);
  next_policy.set_has_shares(!members.empty());
  if (next_policy.SerializeAsString() != policy.SerializeAsString()) {
    change.put_policy_state(next_policy);
  }

  const bool has_outdated = std::ranges::any_of(members, &Member::is_outdated);
  const double demand_tolerance = follows_demand ? kShareTolerance : 1;
  const Rates totals = decode_rates(policy.rates());
  Member::rescale_shares(members, totals);
  for (const Rate rate : {kLimit, kBandwidth, kReservation}) {
    Member::divide_rate(members, rate, totals[rate], has_outdated ? 0 : demand_tolerance);
  }

  for (Member& member : members) {
    if (member.departed_share != nullptr) {
      member.departed_share->policy_revision = policy.revision();
      member.departed_share->ceiling = encode_rates(member.current, 0);
    }
    if (member.disk == nullptr) {
      continue;
    }
    member.next[kReservation] = std::min(member.next[kReservation], member.next[kLimit]);
    const bool is_decreasing = member.ceiling != member.current;
    is_unsettled |= is_decreasing && !member.is_frozen;
    const bool has_room = member.next[kLimit] > 0 && member.next[kBandwidth] > 0;
    const bool is_changed = member.is_outdated ||
                            member.next != decode_rates(member.disk->rates()) ||
                            member.is_estimated != member.disk->is_share_estimated() ||
                            member.disk->has_share_ceiling() != is_decreasing;
    if (!has_room || !is_changed) {
      continue;
    }
    pb::DiskRecord record = *member.disk;
    *record.mutable_rates() = encode_rates(member.next, policy.rates().weight());
    std::ranges::transform(member.ceiling, member.next, member.ceiling.begin(), std::ranges::max);
    record.clear_share_ceiling();
    record.set_is_share_rescaled(member.is_rescaled);
    record.set_is_share_estimated(member.is_estimated);
    if (member.ceiling != member.next) {
      *record.mutable_share_ceiling() = encode_rates(member.ceiling, 0);
    }
    if (member.is_outdated) {
      record.set_policy_revision(change.get_revision());
    }
    record.set_is_awaiting_share(false);
    change.put_disk(std::move(record));
    is_unsettled = true;
  }
  return is_unsettled;
}

}  // namespace flowdisk
