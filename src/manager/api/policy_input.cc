#include "manager/api/policy_input.h"
#include "qos/allocator.h"

namespace flowdisk {
namespace {

constexpr uint64_t kMaxIops = 1'000'000'000;
constexpr uint64_t kMaxBandwidthBytes = kMaxIops * kUnitBytes;
constexpr uint64_t kMaxWeight = 10'000;

}  // namespace

RateChange::RateChange(FieldReader& fields)
    : reservation(fields.read_integer("reservation", 0, kMaxIops)),
      limit(fields.read_integer("limit", 0, kMaxIops)),
      bandwidth(fields.read_integer("bandwidth", 0, kMaxBandwidthBytes)),
      weight(fields.read_integer("weight", 1, kMaxWeight)) {}

Result<pb::FlowPolicy> RateChange::apply_to(pb::FlowPolicy rates) const {
  rates.set_reservation(reservation.value_or(rates.reservation()));
  rates.set_limit(limit.value_or(rates.limit()));
  rates.set_bandwidth_bytes(bandwidth.value_or(rates.bandwidth_bytes()));
  rates.set_weight(weight.value_or(rates.weight() != 0 ? rates.weight() : kDefaultWeight));
  if (rates.limit() != 0 && rates.reservation() > rates.limit()) {
    return make_error(ErrorCode::kInvalidArgument, "reservation {} exceeds limit {}",
                      rates.reservation(), rates.limit());
  }
  const uint64_t min_bandwidth = std::max<uint64_t>(rates.reservation(), 1) * kSectorBytes;
  if (rates.bandwidth_bytes() != 0 && rates.bandwidth_bytes() < min_bandwidth) {
    return make_error(ErrorCode::kInvalidArgument,
                      "bandwidth must be 0 or at least {} bytes per second with reservation {}, "
                      "got {}",
                      min_bandwidth, rates.reservation(), rates.bandwidth_bytes());
  }
  return rates;
}

Result<const pb::PolicyRecord*> resolve_policy(const Catalog& catalog, std::string_view name) {
  if (const pb::PolicyRecord* policy = catalog.find_policy(name)) {
    return policy;
  }
  return make_error(ErrorCode::kNotFound, "policy {} does not exist", quote_text(name));
}

Result<> check_share_sizes(const pb::PolicyRecord& policy, size_t disk_count) {
  const pb::FlowPolicy& rates = policy.rates();
  const auto is_below = [](uint64_t limit, uint64_t minimum) {
    return limit != 0 && limit < minimum;
  };
  if (policy.is_aggregated() && (is_below(rates.limit(), disk_count) ||
                                 is_below(rates.bandwidth_bytes(), disk_count * kSectorBytes))) {
    return make_error(ErrorCode::kConflict,
                      "aggregated policy {} with limit {} and bandwidth {} cannot give each of {} "
                      "disks 1 IOPS and {} bytes per second",
                      quote_text(policy.name()), rates.limit(), rates.bandwidth_bytes(), disk_count,
                      kSectorBytes);
  }
  return {};
}

}  // namespace flowdisk
