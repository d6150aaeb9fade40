// Listing and revoking the keys of nodes and clients.
#include "manager/api/api_handlers.h"

namespace flowdisk {
namespace {

constexpr std::string_view kRoles[] = {"host",  "server", "coordinator", "manager",
                                       "admin", "viewer", "hook",        "provisioner"};
/// Leaves room for the generations of later keys.
constexpr uint32_t kMaxGeneration = 1'000'000'000;
/// Keeps the list within etcd's limit for one request.
constexpr size_t kMaxOwnerCount = 15'000;

Result<MinimumGenerations> read_minimums(const ApiCall& call) {
  FieldReader body(call.input);
  body.require_fields({"revocations"});
  const std::span<const Json> entries = body.read_array("revocations", kMaxOwnerCount);
  FLOWDISK_RETURN_IF_ERROR(body.finish());
  MinimumGenerations minimums = call.state.config.revocations->get_minimums();
  for (size_t index = 0; index < entries.size(); ++index) {
    FieldReader fields(entries[index]);
    fields.require_fields({"role", "name", "minimum_generation"});
    uint32_t& minimum = minimums[{fields.read_choice("role", kRoles), fields.read_name("name")}];
    minimum = std::max<uint32_t>(
        minimum, fields.read_integer("minimum_generation", 1, kMaxGeneration).value_or(0));
    if (const Result<> valid = fields.finish(); !valid) {
      return locate_error(valid.error(), "revocations", index);
    }
  }
  if (minimums.size() > kMaxOwnerCount) {
    return make_error(ErrorCode::kConflict, "revocations would list {} names; the limit is {}",
                      minimums.size(), kMaxOwnerCount);
  }
  return minimums;
}

Result<std::set<KeyOwner>> read_known_owners(const ApiCall& call) {
  FieldReader body(call.input);
  body.require_fields({"owners"});
  const std::span<const Json> entries = body.read_array("owners", kMaxOwnerCount);
  FLOWDISK_RETURN_IF_ERROR(body.finish());
  std::set<KeyOwner> owners = call.state.config.revocations->get_known_owners();
  for (size_t index = 0; index < entries.size(); ++index) {
    FieldReader fields(entries[index]);
    fields.require_fields({"role", "name"});
    owners.insert(KeyOwner{fields.read_choice("role", kRoles), fields.read_name("name")});
    if (const Result<> valid = fields.finish(); !valid) {
      return locate_error(valid.error(), "owners", index);
    }
  }
  if (owners.size() > kMaxOwnerCount) {
    return make_error(ErrorCode::kConflict, "owners would list {} names; the limit is {}",
                      owners.size(), kMaxOwnerCount);
  }
  return owners;
}

/// Clients of API version 0.2 expect the field. Every supported node enforces revocations.
Result<Json> describe_enforcement(const ApiCall&) {
  return Json{{"outdated_nodes", Json::array()}};
}

}  // namespace

Result<Json> list_known_owners(const ApiCall& call) {
  NameMap<Json> items;
  for (const KeyOwner& owner : call.state.config.revocations->get_known_owners()) {
    items[owner.role + "/" + owner.name] = {{"role", owner.role}, {"name", owner.name}};
  }
  return list_by_name(call, items, [](const auto&, const Json& item) { return item; });
}

void add_known_owners(const ApiCall& call, ReplyCallback reply) {
  Result<std::set<KeyOwner>> owners = read_known_owners(call);
  if (!owners) {
    return reply(std::unexpected(owners.error()));
  }
  call.state.config.revocations->merge_known_owners(std::move(*owners));
  call.state.revocation_store.synchronize_with_retries(
      describe_after_success(call, describe_nothing, std::move(reply)));
}

Result<Json> list_revocations(const ApiCall& call) {
  NameMap<Json> items;
  for (const auto& [owner, minimum] : call.state.config.revocations->get_minimums()) {
    items[owner.role + "/" + owner.name] = {
        {"role", owner.role}, {"name", owner.name}, {"minimum_generation", minimum}};
  }
  return list_by_name(call, items, [](const auto&, const Json& item) { return item; });
}

void revoke_keys(const ApiCall& call, ReplyCallback reply) {
  const Result<MinimumGenerations> minimums = read_minimums(call);
  if (!minimums) {
    return reply(std::unexpected(minimums.error()));
  }
  call.state.config.revocations->merge_minimums(*minimums);
  call.state.revocation_store.synchronize_with_retries(
      describe_after_success(call, describe_enforcement, std::move(reply)));
}

}  // namespace flowdisk
