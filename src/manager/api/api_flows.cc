// The listings of flows and events.
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "manager/api/api_handlers.h"
#include "manager/status/flow_status.h"

namespace flowdisk {
namespace {

constexpr std::string_view kFlowOrders[] = {"name", "attention"};
constexpr std::string_view kEventOrders[] = {"oldest", "newest"};
/// Indexed by `pb::EventRecord::Type`.
constexpr std::array<std::string_view, pb::EventRecord::Type_ARRAYSIZE> kEventTypes = {
    "reservation_unmet",    "server_down",         "server_up",
    "leader_elected",       "disk_force_attached", "reservation_unknown",
    "certificate_expiring", "upgrade_finalized",   "disk_created",
    "disk_changed",         "disk_attached",       "disk_detached",
    "disk_deleted",         "disk_recovered",      "disk_purged",
    "policy_changed",       "requests_failed",     "snapshot_created",
    "snapshot_deleted",     "snapshot_attached",   "snapshot_detached",
    "disk_rolled_back"};

constexpr std::string_view kDataUnreadableType = "data_unreadable";

std::string_view get_event_type(const pb::EventRecord& event) {
  return event.is_data_unreadable() ? kDataUnreadableType : kEventTypes[event.type()];
}

std::vector<std::string_view> list_event_types() {
  std::vector<std::string_view> types(kEventTypes.begin(), kEventTypes.end());
  types.push_back(kDataUnreadableType);
  return types;
}

struct FlowRow {
  FlowRow(const LeaderState& state, DiskId id, const FlowActivity& activity)
      : disk(activity.disk),
        flow(&activity),
        status(get_flow_status(state, id, activity)),
        iops(status.has_rates() ? flow->iops : 0) {}

  const pb::DiskRecord* disk;
  const FlowActivity* flow;
  FlowStatus status;
  double iops;
};

bool needs_more_attention(const FlowRow& left, const FlowRow& right) {
  const auto get_rank = [](const FlowRow& row) {
    return std::tuple(row.status.state, -std::floor(row.status.wait_seconds), -row.iops);
  };
  const auto order = get_rank(left) <=> get_rank(right);
  return order != 0 ? order < 0 : left.disk->name() < right.disk->name();
}

Json describe_flow(const LeaderState& state, const FlowRow& row) {
  const bool is_redirected = !row.flow->host->forwarder_names.empty();
  Json item = describe_rates(state.catalog.get_enforced_rates(*row.disk),
                             state.feed.is_policy_enforced(*row.disk));
  item["name"] = row.disk->name();
  item["disk"] = get_export_name(*row.disk);
  item["host"] = row.disk->host();
  item["status"] = row.status.get_state_name();
  item["reason"] = row.status.reason;
  item["cause_node"] = make_nullable(std::string(row.status.cause_node));
  item["path"] = is_redirected ? "redirected" : "direct";
  item["iops"] = round_rate(row.iops);
  item["device_iops"] = row.status.has_rates() ? round_rate(row.flow->device_iops) : 0;
  item["bytes_per_second"] = row.status.has_rates() ? round_rate(row.flow->bytes_per_second) : 0;
  item["wait_seconds"] = row.status.wait_seconds;
  const DiskFailures* failures = state.failures.find_failures(*row.disk);
  item["failed_requests"] = failures != nullptr ? failures->request_count : 0;
  if (row.status.has_rates()) {
    item["reservation"] = static_cast<uint64_t>(row.flow->reservation);
  }
  item["latency"] = summarize_latency(state.latencies.get_disk_latency(*row.disk).histograms);
  item["policy"] = make_nullable(row.disk->policy_name());
  return item;
}

/// Returns "" for an event without a disk's id.
std::string format_event_disk_id(const pb::EventRecord& event) {
  const DiskId id = event.has_unmet() ? event.unmet().disk() : event.disk_id();
  return id != 0 ? format_disk_id(id) : "";
}

Json describe_event(uint64_t sequence, const pb::EventRecord& event) {
  Json item = {
      {"sequence", sequence},
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(event.time_ms()),
                                absl::UTCTimeZone())},
      {"type", get_event_type(event)},
      {"disk", make_nullable(event.disk_name())},
      {"node", event.node_name()},
      {"message", event.message()}};
  if (!event.client_name().empty()) {
    item["client"] = event.client_name();
  }
  if (std::string disk_id = format_event_disk_id(event); !disk_id.empty()) {
    item["disk_id"] = std::move(disk_id);
  }
  if (event.has_unmet()) {
    const pb::UnmetEvent& unmet = event.unmet();
    item["cause"] = get_cause_name(unmet.cause());
    const std::string node(get_cause_node(unmet.cause(), unmet.cause_node(), event.node_name()));
    item["cause_node"] = make_nullable(node);
    item["delivered_iops"] = round_rate(unmet.delivered_units());
    item["reservation"] = unmet.reservation();
    item["duration_seconds"] = unmet.duration_ms() / 1000.0;
    item["message"] = fmt::format("disk {} got {:.0f} of its {} reserved IOPS: {}{}",
                                  event.disk_name(), unmet.delivered_units(), unmet.reservation(),
                                  get_cause_name(unmet.cause()), node.empty() ? "" : " at " + node);
    if (unmet.cause() == pb::CAUSE_QUEUE_DEPTH) {
      item["message"] = fmt::format("{}; the reservation is beyond the disk's queue depth: {}",
                                    item["message"].get<std::string>(),
                                    get_cause_remedy(unmet.cause(), unmet.has_vhost_user_client()));
    }
  }
  return item;
}

}  // namespace

Json describe_disk_flow(const LeaderState& state, DiskId disk) {
  const FlowActivity* flow = state.flows.find_flow(disk);
  return flow != nullptr ? describe_flow(state, FlowRow(state, disk, *flow)) : Json();
}

Result<Json> list_flows(const ApiCall& call) {
  FieldReader query(call.input);
  Page page(query);
  const bool is_by_attention = query.read_choice("order", kFlowOrders) == "attention";
  const std::string state_name = query.read_choice("status", kFlowStateNames);
  const std::string host = query.read_text("host");
  const std::string search = query.read_text("search");
  FLOWDISK_RETURN_IF_ERROR(query.finish());

  // A scan of the flows reads a disk's record only where a parameter requires that.
  std::vector<FlowRow> rows;
  const auto add_row = [&](DiskId id, const FlowActivity& flow) {
    const FlowRow row(call.state, id, flow);
    if ((state_name.empty() || row.status.get_state_name() == state_name) &&
        (host.empty() || row.disk->host() == host) &&
        (search.empty() || matches_search(row.disk->name(), search))) {
      rows.push_back(row);
    }
  };
  if (is_by_attention) {
    for (const auto& [id, flow] : call.state.flows.get_flows()) {
      add_row(id, flow);
    }
    const auto page_end = rows.begin() + std::min(rows.size(), page.get_limit());
    std::ranges::partial_sort(rows, page_end, needs_more_attention);
    rows.erase(page_end, rows.end());
  } else {
    const NameMap<pb::DiskRecord>& disks = call.state.catalog.get_disks();
    for (auto entry = disks.upper_bound(page.get_after());
         entry != disks.end() && rows.size() <= page.get_limit(); ++entry) {
      if (const FlowActivity* flow = call.state.flows.find_flow(entry->second.id())) {
        add_row(entry->second.id(), *flow);
      }
    }
  }
  for (const FlowRow& row : rows) {
    page.add_item(row.disk->name(), describe_flow(call.state, row));
  }
  return page.finish();
}

Result<Json> show_flow_history(const ApiCall& call) {
  const auto disk = resolve_flow(call.state.catalog, call.name);
  FLOWDISK_RETURN_IF_ERROR(disk);
  Json flow = describe_disk_flow(call.state, (*disk)->id());
  if (flow.is_null()) {
    return make_error(ErrorCode::kNotFound, "disk {} is not attached", quote_text(call.name));
  }
  Json::array_t rates, reservations, limits, unmet_flags;
  for (const FlowSample& sample : call.state.history.list_flow_samples((*disk)->id())) {
    rates.emplace_back(round_rate(sample.iops));
    reservations.emplace_back(round_rate(sample.reservation));
    limits.emplace_back(round_rate(sample.limit));
    unmet_flags.emplace_back(sample.is_unmet);
  }
  return Json{{"flow", std::move(flow)},    {"interval_seconds", to_seconds(kHistoryInterval)},
              {"iops", std::move(rates)},   {"reservation", std::move(reservations)},
              {"limit", std::move(limits)}, {"unmet", std::move(unmet_flags)}};
}

Result<Json> list_events(const ApiCall& call) {
  FieldReader query(call.input);
  Page page(query);
  const bool is_newest_first = query.read_choice("order", kEventOrders) == "newest";
  const std::string disk_name = query.read_text("disk");
  const std::string disk_id = query.read_text("disk_id");
  const std::string search = query.read_text("search");
  const std::string type = query.read_choice("type", list_event_types());
  FLOWDISK_RETURN_IF_ERROR(query.finish());
  uint64_t after = is_newest_first ? UINT64_MAX : 0;
  if (!page.get_after().empty() && !absl::SimpleAtoi(page.get_after(), &after)) {
    return make_error(ErrorCode::kInvalidArgument, "after must be an event's sequence, got {}",
                      quote_text(page.get_after()));
  }
  const auto add_events = [&](auto entry, const auto& end) {
    for (; entry != end; ++entry) {
      const auto& [sequence, event] = *entry;
      // A later version may have stored a type that this one does not know.
      const bool matches = pb::EventRecord::Type_IsValid(event.type()) &&
                           (type.empty() || get_event_type(event) == type) &&
                           (disk_name.empty() || event.disk_name() == disk_name) &&
                           matches_search(event.disk_name(), search) &&
                           (disk_id.empty() || format_event_disk_id(event) == disk_id);
      if (matches && !page.add_item(std::to_string(sequence), describe_event(sequence, event))) {
        return;
      }
    }
  };
  const auto& events = call.state.events.get_events();
  if (is_newest_first) {
    add_events(std::reverse_iterator(events.lower_bound(after)), events.rend());
  } else {
    add_events(events.upper_bound(after), events.end());
  }
  return page.finish();
}

}  // namespace flowdisk
