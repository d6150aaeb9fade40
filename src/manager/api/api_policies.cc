// Named policies.
#include "manager/api/api_handlers.h"
#include "manager/api/policy_input.h"
#include "manager/rates/admission.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxPolicyCount = 10'000;
constexpr std::string_view kPolicyTypes[] = {"dedicated", "aggregated"};

Json describe_policy(const LeaderState& state, const pb::PolicyRecord& policy) {
  const DiskIdSet& disks = state.catalog.get_policy_disks(policy.name());
  const bool is_enforced = std::ranges::all_of(disks, [&](DiskId disk) {
    return state.feed.is_policy_enforced(*state.catalog.find_disk(disk));
  });
  Json item = describe_rates(policy.rates(), is_enforced);
  item["name"] = policy.name();
  item["type"] = policy.is_aggregated() ? "aggregated" : "dedicated";
  item["disk_count"] = disks.size();
  return item;
}

/// Reads the remaining `fields`.
Result<> plan_rates(const ApiCall& call, pb::PolicyRecord policy, FieldReader& fields,
                    CatalogChange& change) {
  const LeaderState& state = call.state;
  const RateChange rate_change(fields);
  const bool allows_overcommit = fields.read_flag("allow_overcommit");
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const auto rates = rate_change.apply_to(policy.rates());
  FLOWDISK_RETURN_IF_ERROR(rates);
  const size_t disk_count = state.catalog.get_policy_disks(policy.name()).size();
  if (!allows_overcommit) {
    const auto increase = static_cast<int64_t>(rates->reservation() - policy.rates().reservation());
    FLOWDISK_RETURN_IF_ERROR(admit_reservation(
        state, policy.is_aggregated() ? increase : increase * static_cast<int64_t>(disk_count)));
  }
  *policy.mutable_rates() = *rates;
  policy.clear_unreported_share();
  FLOWDISK_RETURN_IF_ERROR(check_share_sizes(policy, disk_count));
  change.put_policy(policy);
  change.add_event(pb::EventRecord::POLICY_CHANGED, call.client.name, {},
                   fmt::format("gave policy {} {}", policy.name(), format_rates(policy.rates())));
  return {};
}

Result<> plan_creation(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  fields.require_fields({"name"});
  pb::PolicyRecord policy;
  policy.set_name(fields.read_name("name"));
  policy.set_is_aggregated(fields.read_choice("type", kPolicyTypes) == "aggregated");
  if (call.state.catalog.find_policy(policy.name()) != nullptr) {
    return make_error(ErrorCode::kConflict, "policy {} already exists", quote_text(policy.name()));
  }
  if (call.state.catalog.get_policies().size() >= kMaxPolicyCount) {
    return make_error(ErrorCode::kConflict, "the pool has its maximum of {} policies",
                      kMaxPolicyCount);
  }
  return plan_rates(call, std::move(policy), fields, change);
}

Result<> plan_update(const ApiCall& call, CatalogChange& change) {
  const auto policy = resolve_policy(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(policy);
  FieldReader fields(call.input);
  return plan_rates(call, **policy, fields, change);
}

Result<> plan_deletion(const ApiCall& call, CatalogChange& change) {
  FLOWDISK_RETURN_IF_ERROR(resolve_policy(call.state.catalog, call.name));
  if (const DiskIdSet& disks = call.state.catalog.get_policy_disks(call.name); !disks.empty()) {
    return make_error(ErrorCode::kConflict, "policy {} is used by {} disks", quote_text(call.name),
                      disks.size());
  }
  change.delete_policy(call.name);
  change.add_event(pb::EventRecord::POLICY_CHANGED, call.client.name, {},
                   "deleted policy " + call.name);
  return {};
}

}  // namespace

std::string format_rates(const pb::FlowPolicy& rates) {
  return fmt::format("reservation {}, limit {}, bandwidth {} and weight {}", rates.reservation(),
                     rates.limit(), rates.bandwidth_bytes(), rates.weight());
}

Json describe_rates(const pb::FlowPolicy& rates, bool is_enforced) {
  Json item;
  item["reservation"] = rates.reservation();
  item["limit"] = rates.limit();
  item["bandwidth"] = rates.bandwidth_bytes();
  item["weight"] = rates.weight();
  item["policy_state"] = is_enforced ? "enforced" : "pending";
  return item;
}

Result<Json> list_policies(const ApiCall& call) {
  return list_by_name(
      call, call.state.catalog.get_policies(),
      [&](const auto&, const auto& policy) { return describe_policy(call.state, policy); });
}

Result<Json> show_policy(const ApiCall& call) {
  const auto policy = resolve_policy(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(policy);
  return describe_policy(call.state, **policy);
}

void create_policy(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_creation, show_created<show_policy>, std::move(reply));
}

void update_policy(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_update, show_policy, std::move(reply));
}

void delete_policy(const ApiCall& call, ReplyCallback reply) {
  commit_and_reply(call, plan_deletion, describe_nothing, std::move(reply));
}

}  // namespace flowdisk
