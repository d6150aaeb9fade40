// Creation, policy and size of disks.
#include "manager/api/api_handlers.h"
#include "manager/api/policy_input.h"
#include "manager/rates/admission.h"

namespace flowdisk {
namespace {

/// Keeps the catalog far below etcd's default quota of 2 GiB.
constexpr size_t kMaxDiskCount = 1'000'000;
/// How long a resize waits for the disk's host, so that the caller can grow the guest next.
constexpr Duration kResizeTimeout = 3s;

/// `host` may be empty.
Json describe_sockets(const LeaderState& state, const pb::DiskRecord& disk,
                      const std::string& host) {
  const pb::AttachmentStatus* status = state.feed.find_status(disk, host);
  return {
      {"nbd_uri", make_nullable(status != nullptr ? status->nbd_uri() : "")},
      {"vhost_user_socket", make_nullable(status != nullptr ? status->vhost_user_socket() : "")}};
}

Json describe_exports(const LeaderState& state, const pb::DiskRecord& disk) {
  Json exports = Json::array();
  for (const std::string& host : list_export_hosts(disk)) {
    const std::optional<uint32_t> client_count = state.clients.find_client_count(host, disk.id());
    Json& item = exports.emplace_back(describe_sockets(state, disk, host));
    item["host"] = host;
    item["client_count"] = client_count ? Json(*client_count) : Json();
  }
  return exports;
}

Json describe_disk(const LeaderState& state, const pb::DiskRecord& disk) {
  Json item =
      describe_rates(state.catalog.get_configured_rates(disk), state.feed.is_policy_enforced(disk));
  item["name"] = disk.name();
  item["id"] = format_disk_id(disk.id());
  item["size_bytes"] = disk.size_bytes();
  item["policy"] = make_nullable(disk.policy_name());
  item["host"] = make_nullable(disk.host());
  item["standby_host"] = make_nullable(disk.standby_host());
  item["attach_epoch"] = disk.attach_epoch();
  item["fenced_hosts"] = Json::array_t(disk.fenced_hosts().begin(), disk.fenced_hosts().end());
  item["exports"] = describe_exports(state, disk);
  item.update(describe_sockets(state, disk, disk.host()));
  return item;
}

uint64_t read_size(FieldReader& fields) {
  fields.require_fields({"size_bytes"});
  const uint64_t size = fields.read_integer("size_bytes", kSectorBytes, kMaxDiskBytes).value_or(0);
  if (size % kSectorBytes != 0) {
    fields.add_result(make_error(ErrorCode::kInvalidArgument,
                                 "size_bytes must be a multiple of {}, got {}", kSectorBytes,
                                 size));
  }
  return size;
}

std::string format_policy(const pb::DiskRecord& disk) {
  return disk.policy_name().empty() ? format_rates(disk.rates()) : "policy " + disk.policy_name();
}

/// Adds disks to one change, and checks the rules that depend on all of them together.
class DiskPlanner {
 public:
  DiskPlanner(const ApiCall& call, CatalogChange& change, bool allows_overcommit = false)
      : state_(call.state),
        client_name_(call.client.name),
        change_(change),
        allows_overcommit_(allows_overcommit) {}

  Result<> plan_creation(const Json& input, pb::DiskRecord disk = {}) {
    const bool is_recovery = disk.id() != 0;
    FieldReader fields(input);
    fields.require_fields({"name"});
    disk.set_name(fields.read_name("name"));
    disk.set_size_bytes(read_size(fields));
    while (disk.id() == 0 || state_.catalog.find_disk(disk.id()) != nullptr) {
      disk.set_id(state_.loop.generate_random());
    }
    if (state_.catalog.find_disk(disk.name()) != nullptr ||
        !new_names_.insert(disk.name()).second) {
      fields.add_result(
          make_error(ErrorCode::kConflict, "disk {} already exists", quote_text(disk.name())));
    }
    if (state_.catalog.get_disks().size() + new_names_.size() > kMaxDiskCount) {
      fields.add_result(
          make_error(ErrorCode::kConflict, "the pool has its maximum of {} disks", kMaxDiskCount));
    }
    FLOWDISK_RETURN_IF_ERROR(plan_policy(disk, fields));
    change_.add_event(
        is_recovery ? pb::EventRecord::DISK_RECOVERED : pb::EventRecord::DISK_CREATED, client_name_,
        disk,
        fmt::format("{} disk {} with {} bytes and {}", is_recovery ? "recovered" : "created",
                    disk.name(), disk.size_bytes(), format_policy(disk)));
    return {};
  }

  /// Reads the remaining `fields`, and adds `disk` with its new policy to the change.
  Result<> plan_policy(pb::DiskRecord& disk, FieldReader& fields, bool leaves_policy = false) {
    const RateChange rate_change(fields);
    const std::string policy_name = fields.read_name("policy");
    const bool allows_overcommit = fields.read_flag("allow_overcommit") || allows_overcommit_;
    FLOWDISK_RETURN_IF_ERROR(fields.finish());
    if (!policy_name.empty() && !rate_change.is_empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "policy {} excludes reservation, limit, bandwidth and weight",
                        quote_text(policy_name));
    }
    if (!policy_name.empty() && leaves_policy) {
      return make_error(ErrorCode::kInvalidArgument, "policy {} excludes leave_policy",
                        quote_text(policy_name));
    }
    if (!rate_change.is_empty() && state_.catalog.is_aggregated(disk) && !leaves_policy) {
      return make_error(
          ErrorCode::kConflict,
          "disk {} shares the rates of aggregated policy {}; change that policy, or use "
          "leave_policy (--leave-policy) to give the disk all of those rates as its own",
          quote_text(disk.name()), quote_text(disk.policy_name()));
    }
    const uint64_t old_reservation = state_.catalog.get_dedicated_reservation(disk);
    if (!policy_name.empty()) {
      FLOWDISK_RETURN_IF_ERROR(assign_named_policy(disk, policy_name));
    } else if (!rate_change.is_empty() || leaves_policy || disk.revision() == 0) {
      FLOWDISK_RETURN_IF_ERROR(assign_own_rates(disk, rate_change));
    }
    const uint64_t new_reservation = state_.catalog.get_dedicated_reservation(disk);
    added_reservation_ += static_cast<int64_t>(new_reservation - old_reservation);
    if (new_reservation > old_reservation && !allows_overcommit) {
      FLOWDISK_RETURN_IF_ERROR(admit_reservation(state_, added_reservation_));
    }
    change_.put_disk(disk);
    return {};
  }

 private:
  Result<> assign_own_rates(pb::DiskRecord& disk, const RateChange& rate_change) {
    auto rates = rate_change.apply_to(state_.catalog.get_configured_rates(disk));
    FLOWDISK_RETURN_IF_ERROR(rates);
    *disk.mutable_rates() = std::move(*rates);
    disk.clear_policy_name();
    reset_share(disk, false);
    return {};
  }

  Result<> assign_named_policy(pb::DiskRecord& disk, const std::string& name) {
    if (disk.policy_name() == name) {
      return {};
    }
    const auto policy = resolve_policy(state_.catalog, name);
    FLOWDISK_RETURN_IF_ERROR(policy);
    // The host keeps enforcing these until the disk has a share of an aggregated policy.
    *disk.mutable_rates() = pb::FlowPolicy(state_.catalog.get_enforced_rates(disk));
    disk.set_policy_name(name);
    reset_share(disk, (*policy)->is_aggregated());
    return check_share_sizes(
        **policy, state_.catalog.get_policy_disks(name).size() + ++new_member_counts_[name]);
  }

  void reset_share(pb::DiskRecord& disk, bool is_aggregated) const {
    disk.clear_share_ceiling();
    disk.clear_is_share_estimated();
    disk.set_policy_revision(is_aggregated ? 0 : change_.get_revision());
    disk.set_is_awaiting_share(is_aggregated && (disk.host().empty() || disk.is_awaiting_share()));
  }

  LeaderState& state_;
  const std::string& client_name_;
  CatalogChange& change_;
  const bool allows_overcommit_;
  std::set<std::string> new_names_;
  NameMap<size_t> new_member_counts_;
  int64_t added_reservation_ = 0;
};

Result<> plan_creation(const ApiCall& call, CatalogChange& change) {
  return DiskPlanner(call, change).plan_creation(call.input);
}

Result<> plan_bulk_creation(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  fields.require_fields({"disks"});
  const std::span<const Json> entries = fields.read_array("disks", kMaxBulkEntryCount);
  DiskPlanner planner(call, change, fields.read_flag("allow_overcommit"));
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  for (size_t index = 0; index < entries.size(); ++index) {
    if (const Result<> planned = planner.plan_creation(entries[index]); !planned) {
      return locate_error(planned.error(), "disks", index);
    }
  }
  return {};
}

Result<Json> describe_bulk_creation(const ApiCall& call) {
  return Json{{"created_count", call.input.at("disks").size()}};
}

Result<> plan_policy_change(const ApiCall& call, CatalogChange& change) {
  const auto stored = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(stored);
  FieldReader fields(call.input);
  pb::DiskRecord disk = **stored;
  const bool leaves_policy = fields.read_flag("leave_policy");
  FLOWDISK_RETURN_IF_ERROR(DiskPlanner(call, change).plan_policy(disk, fields, leaves_policy));
  const std::string& old_policy = (*stored)->policy_name();
  change.add_event(pb::EventRecord::DISK_CHANGED, call.client.name, disk,
                   fmt::format("gave disk {} {}{}", disk.name(), format_policy(disk),
                               old_policy.empty() || old_policy == disk.policy_name()
                                   ? ""
                                   : " instead of policy " + old_policy));
  return {};
}

Result<> plan_resize(const ApiCall& call, CatalogChange& change) {
  FieldReader fields(call.input);
  const uint64_t size = read_size(fields);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  const auto stored = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(stored);
  pb::DiskRecord disk = **stored;
  if (size < disk.size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes {} is below the current size {}; a disk cannot shrink", size,
                      disk.size_bytes());
  }
  disk.set_size_bytes(size);
  change.put_disk(disk);
  change.add_event(pb::EventRecord::DISK_CHANGED, call.client.name, disk,
                   fmt::format("resized disk {} from {} to {} bytes", disk.name(),
                               (*stored)->size_bytes(), size));
  return {};
}

}  // namespace

Result<const pb::DiskRecord*> resolve_disk(const Catalog& catalog, std::string_view name) {
  if (const pb::DiskRecord* disk = catalog.find_disk(name)) {
    return disk;
  }
  return make_error(ErrorCode::kNotFound, "disk {} does not exist", quote_text(name));
}

Result<> plan_disk_creation(const ApiCall& call, const Json& input, pb::DiskRecord disk,
                            CatalogChange& change) {
  return DiskPlanner(call, change).plan_creation(input, std::move(disk));
}

Result<Json> list_disks(const ApiCall& call) {
  constexpr std::string_view kStates[] = {"attached", "detached"};
  FieldReader query(call.input);
  Page page(query);
  const std::string search = query.read_text("search");
  const std::string state = query.read_choice("state", kStates);
  FLOWDISK_RETURN_IF_ERROR(query.finish());
  const NameMap<pb::DiskRecord>& disks = call.state.catalog.get_disks();
  for (auto entry = disks.upper_bound(page.get_after()); entry != disks.end(); ++entry) {
    const auto& [name, disk] = *entry;
    if ((state.empty() || (state == "detached") == disk.host().empty()) &&
        matches_search(name, search) && !page.add_item(name, describe_disk(call.state, disk))) {
      break;
    }
  }
  return page.finish();
}

Result<Json> show_disk(const ApiCall& call) {
  const auto disk = resolve_disk(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(disk);
  return describe_disk(call.state, **disk);
}

void create_disk(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_creation, show_created<show_disk>, std::move(reply));
}

void create_disks(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_bulk_creation, describe_bulk_creation, std::move(reply));
}

void set_disk_policy(const ApiCall& call, ReplyCallback reply) {
  admit_and_reply(call, plan_policy_change, show_disk, std::move(reply));
}

void resize_disk(const ApiCall& call, ReplyCallback reply) {
  const auto is_applied = [&call] {
    const pb::DiskRecord* disk = call.state.catalog.find_disk(call.name);
    return disk == nullptr || !call.state.peers.is_connected(Role::kHost, disk->host()) ||
           call.state.feed.is_serving(*disk, disk->revision());
  };
  commit_and_reply(call, plan_resize, show_disk,
                   delay_reply(call, is_applied, kResizeTimeout, std::move(reply)));
}

}  // namespace flowdisk
