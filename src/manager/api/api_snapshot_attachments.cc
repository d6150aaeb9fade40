// Attaching and detaching snapshots. Each attachment is a *reader*: a read-only clone whose record
// exists only while it is attached, and which is a flow like any disk.
#include "manager/api/api_handlers.h"
#include "manager/api/disk_planner.h"
#include "manager/snapshots/clones.h"
#include "manager/snapshots/reader_revocation.h"

namespace flowdisk {
namespace {

std::string make_reader_name(const std::string& snapshot_name, const std::string& host) {
  return snapshot_name + "@" + host;
}

Result<pb::DiskRecord> derive_reader(const LeaderState& state, const std::string& snapshot_name,
                                     const std::string& host, const std::string& since) {
  const auto resolved = resolve_snapshot(state.catalog, "snapshot", snapshot_name);
  FLOWDISK_RETURN_IF_ERROR(resolved);
  pb::DiskRecord reader = derive_disk(state.catalog, *resolved->snapshot);
  const std::optional<DiskId> id = continue_reader_series(state, resolved->snapshot->id(), host);
  reader.set_id(id ? *id : generate_disk_id(state));
  reader.mutable_view()->set_is_read_only(true);
  if (!since.empty()) {
    const auto base =
        resolve_snapshot(state.catalog, "since", resolved->disk->name() + "@" + since);
    FLOWDISK_RETURN_IF_ERROR(base);
    *reader.mutable_view()->mutable_change_base() =
        get_snapshot_chain(state.catalog, *base->snapshot);
    reader.set_bitmap_name(since);
  }
  return reader;
}

/// A restore by release 0.3.0 may have left a reader under the name of other snapshots.
Result<> check_reader_snapshots(const Catalog& catalog, const pb::DiskRecord& reader) {
  const std::string name = get_export_name(reader);
  const std::string base_name = name.substr(0, name.find('@') + 1) + reader.bitmap_name();
  for (const auto& [snapshot_name, chain] : {std::pair(name, &reader.view().ancestors()),
                                             std::pair(base_name, &reader.view().change_base())}) {
    if (chain->empty()) {
      continue;
    }
    const auto resolved = resolve_snapshot(catalog, "snapshot", snapshot_name);
    FLOWDISK_RETURN_IF_ERROR(resolved);
    if (decode_snapshot_id(resolved->snapshot->id()) != decode_snapshot_id(chain->Get(0))) {
      return make_error(ErrorCode::kConflict,
                        "the attachment of {} on host {} uses an earlier snapshot {} with the id "
                        "{}; detach it first",
                        quote_text(name), quote_text(reader.host()), quote_text(snapshot_name),
                        format_snapshot_id(chain->Get(0)));
    }
  }
  return {};
}

/// Reads the remaining `fields`. An attachment that exists keeps its export.
Result<> plan_reader(const ApiCall& call, const std::string& snapshot_name, FieldReader& fields,
                     DiskPlanner& planner, CatalogChange& change) {
  const std::string host = fields.read_name("host");
  const std::string since = fields.read_name("since");
  const std::string name = make_reader_name(snapshot_name, host);
  const pb::DiskRecord* stored = call.state.catalog.find_disk(name);
  if (stored != nullptr) {
    FLOWDISK_RETURN_IF_ERROR(check_reader_snapshots(call.state.catalog, *stored));
  }
  if (stored != nullptr && stored->bitmap_name() != since) {
    return make_error(ErrorCode::kConflict,
                      "snapshot {} is attached to host {} with since {}, not {}; detach it first",
                      quote_text(snapshot_name), quote_text(host),
                      quote_text(stored->bitmap_name()), quote_text(since));
  }
  Result<pb::DiskRecord> reader =
      stored != nullptr ? *stored : derive_reader(call.state, snapshot_name, host, since);
  FLOWDISK_RETURN_IF_ERROR(reader);
  if (stored == nullptr) {
    reader->set_name(name);
    // `plan_policy` keeps this only under an aggregated policy.
    reader->set_is_awaiting_share(true);
    assign_owner(*reader, host, change.get_revision());
  }
  FLOWDISK_RETURN_IF_ERROR(planner.plan_policy(*reader, fields));
  change.add_event(pb::EventRecord::SNAPSHOT_ATTACHED, call.client.name, *reader,
                   fmt::format("attached snapshot {} to host {} with {}", snapshot_name, host,
                               format_policy(*reader)),
                   host);
  return {};
}

/// Reads the remaining `fields`, so that invalid ones are refused before the wait for the host.
Result<AttachRequest> parse_request(const std::string& snapshot_name, FieldReader& fields) {
  fields.require_fields({"host"});
  const std::string host = fields.read_name("host");
  fields.read_name("since");
  std::ignore = PolicyInput(fields);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  FLOWDISK_RETURN_IF_ERROR(parse_snapshot_name("snapshot", snapshot_name));
  return AttachRequest{make_reader_name(snapshot_name, host), host};
}

Result<std::vector<AttachRequest>> parse_bulk_requests(const Json& input) {
  std::set<std::string> names;
  return parse_bulk_entries<AttachRequest>(input, "attachments", [&](const Json& entry) {
    FieldReader fields(entry);
    Result<AttachRequest> request = parse_request(fields.read_text("snapshot"), fields);
    if (request && !names.insert(request->disk_name).second) {
      request = make_error(ErrorCode::kInvalidArgument, "the snapshot is listed twice for host {}",
                           quote_text(request->host));
    }
    return request;
  });
}

Result<> plan_bulk_attachment(const ApiCall& call, CatalogChange& change) {
  DiskPlanner planner(call, change);
  for (size_t index = 0; const Json& entry : call.input.at("attachments")) {
    FieldReader fields(entry);
    if (const Result<> planned =
            plan_reader(call, fields.read_text("snapshot"), fields, planner, change);
        !planned) {
      return locate_error(planned.error(), "attachments", index);
    }
    ++index;
  }
  return {};
}

}  // namespace

void attach_snapshot(const ApiCall& call, ReplyCallback reply) {
  FieldReader input(call.input);
  const Result<AttachRequest> request = parse_request(call.name, input);
  if (!request) {
    return reply(std::unexpected(request.error()));
  }
  start_attachments(
      call, {*request},
      [&call](CatalogChange& change) {
        FieldReader fields(call.input);
        DiskPlanner planner(call, change);
        return plan_reader(call, call.name, fields, planner, change);
      },
      select_first_item(add_admission_warning(call, std::move(reply))));
}

void attach_snapshots(const ApiCall& call, ReplyCallback reply) {
  Result<std::vector<AttachRequest>> requests = parse_bulk_requests(call.input);
  if (!requests) {
    return reply(std::unexpected(requests.error()));
  }
  start_attachments(
      call, std::move(*requests),
      [&call](CatalogChange& change) { return plan_bulk_attachment(call, change); },
      std::move(reply));
}

void detach_snapshot(const ApiCall& call, ReplyCallback reply) {
  FieldReader fields(call.input);
  fields.require_fields({"host"});
  const std::string host = fields.read_name("host");
  const bool is_forced = fields.read_flag("force");
  std::string expected_id = fields.read_name("expected_id");
  const std::string name = make_reader_name(call.name, host);
  if (const auto resolved = resolve_snapshot(call.state.catalog, "snapshot", call.name);
      !resolved && call.state.catalog.find_disk(name) == nullptr) {
    fields.add_result(std::unexpected(resolved.error()));
  }
  if (const Result<> valid = fields.finish(); !valid) {
    return reply(std::unexpected(valid.error()));
  }
  detach_reader(call, name, is_forced, std::move(expected_id), std::move(reply));
}

}  // namespace flowdisk
