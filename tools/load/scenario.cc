#include "load/scenario.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "base/checksum.h"
#include "config/failure.h"
#include "config/table_reader.h"
#include "config/values.h"

namespace flowdisk::load {
namespace {

constexpr double kMaxSeconds = 86'400;
constexpr int64_t kMaxRate = 100'000'000;
constexpr int64_t kMaxDiskCount = 200'000;

/// The top-level keys of the file replace those of its base.
toml::table parse_with_base(const Path& path) {
  toml::table table = parse_toml(read_file(path), path);
  if (const std::optional<std::string> name = TableReader(table).find_string("base")) {
    const Path base_path = path.parent_path() / *name;
    table.erase("base");
    for (auto&& [key, value] : parse_toml(read_file(base_path), base_path)) {
      table.insert(key, std::move(value));
    }
  }
  return table;
}

/// An element of an array of tables is selected by its "name" or its index.
toml::node* find_child(toml::node& parent, const std::string& key) {
  if (toml::table* table = parent.as_table()) {
    return table->get(key);
  }
  if (toml::array* array = parent.as_array()) {
    for (size_t index = 0; index < array->size(); ++index) {
      if (key == std::to_string(index) || toml::node_view(array->get(index))["name"] == key) {
        return array->get(index);
      }
    }
  }
  return nullptr;
}

toml::table parse_value(const std::string& text) {
  try {
    return toml::parse("value=" + text);
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};
  }
}

void apply_override(toml::table& root, const std::string& assignment) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(assignment, absl::MaxSplits('=', 1));
  const std::vector<std::string> keys = absl::StrSplit(parts.first, '.');
  toml::node* parent = &root;
  for (size_t index = 0; parent != nullptr && index + 1 < keys.size(); ++index) {
    parent = find_child(*parent, keys[index]);
  }
  toml::table parsed = parse_value(parts.second);
  if (toml::table* element = parsed["value"].as_table(); element && parent && parent->is_array()) {
    element->insert_or_assign("name", keys.back());
    parent->as_array()->push_back(std::move(*element));
    return;
  }
  if (parts.second.empty() || parent == nullptr || !parent->is_table()) {
    throw Failure("--set '{}': expected KEY=VALUE, with KEY in a table of the scenario",
                  assignment);
  }
  parent->as_table()->insert_or_assign(keys.back(), parsed["value"]);
}

check::Period read_period(TableReader& table, const check::Period& defaults) {
  const double start = table.get_number("start", defaults.start, 0, kMaxSeconds);
  return {start, table.get_number("end", defaults.end, start, kMaxSeconds)};
}

check::Period read_named_period(TableReader& root, const std::string& key, double duration) {
  std::optional<TableReader> table = root.find_table(key);
  if (!table) {
    return {};
  }
  const check::Period period = read_period(*table, {0, duration});
  table->reject_unknown_keys();
  if (period.get_length() <= 0 || period.end > duration) {
    root.fail(key, fmt::format("expected a period within the duration of {} s", duration));
  }
  return period;
}

void read_sizes(TableReader& table, Phase& phase) {
  const std::vector<std::string> entries = table.get_strings("sizes");
  if (!entries.empty()) {
    phase.sizes.clear();
  }
  for (const std::string& entry : entries) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(entry, absl::MaxSplits(':', 1));
    const uint64_t size = parse_size(parts.first).value_or(0);
    double weight = 1;
    if (size == 0 || size % kSectorBytes != 0 || size > kMaxRequestBytes ||
        (!parts.second.empty() && !absl::SimpleAtod(parts.second, &weight)) ||
        !std::isfinite(weight) || weight <= 0) {
      table.fail("sizes", "expected SIZE or SIZE:WEIGHT, with a multiple of 512 up to 32M");
    }
    phase.sizes.push_back({size, weight});
  }
}

/// Reads every workload key but the rate. `phase` holds the defaults.
Phase read_phase(TableReader& table, Phase phase) {
  const auto read_number = [&](const std::string& key, double& value, double minimum,
                               double maximum) {
    value = table.get_number(key, value, minimum, maximum);
  };
  phase.period = read_period(table, phase.period);
  phase.is_poisson = table.get_boolean("poisson", phase.is_poisson);
  phase.queue_depth = table.get_integer("queue_depth", phase.queue_depth, 1, 4096);
  read_sizes(table, phase);
  read_number("write_share", phase.write_share, 0, 1);
  read_number("trim_share", phase.trim_share, 0, 1);
  read_number("zero_share", phase.zero_share, 0, 1);
  read_number("flush_share", phase.flush_share, 0, 1);
  if (phase.write_share + phase.trim_share + phase.zero_share + phase.flush_share > 1 + 1e-9) {
    table.fail("write_share", "expected the shares of the request types to add up to at most 1");
  }
  phase.is_sequential = table.get_boolean("sequential", phase.is_sequential);
  read_number("unaligned_share", phase.unaligned_share, 0, 1);
  read_number("zipf", phase.zipf_exponent, 0, 5);
  phase.hot_range_bytes =
      table.find_size("hot_range", 0, kMaxDiskBytes).value_or(phase.hot_range_bytes);
  read_number("hot_range_seconds", phase.hot_range_seconds, 0.001, kMaxSeconds);
  read_number("on_seconds", phase.on_seconds, 0.001, kMaxSeconds);
  read_number("off_seconds", phase.off_seconds, 0, kMaxSeconds);
  phase.is_staggered = table.get_boolean("staggered", phase.is_staggered);
  read_number("reconnect_seconds", phase.reconnect_seconds, 0, kMaxSeconds);
  return phase;
}

double read_rate(TableReader& table, double default_rate, double capacity_per_disk) {
  const double share = table.get_number("demand_share", 0, 0, 100);
  return table.get_number("rate", share > 0 ? share * capacity_per_disk : default_rate, 0,
                          kMaxRate);
}

size_t read_disk_count(TableReader& table, const Scenario& scenario, double reserved_device_units) {
  const auto host_count = static_cast<double>(scenario.cluster.host_count);
  double count = std::round(table.get_number("disks_per_host", 0, 0, 1000) * host_count);
  if (const double share = table.get_number("reserved_share", 0, 0, 10);
      share > 0 && reserved_device_units > 0) {
    count = std::floor(share * scenario.plan.capacity / reserved_device_units + 1e-9);
  }
  if (const double total = table.get_number("total_disks_per_host", 0, 0, 1000); total > 0) {
    count = total * host_count;
    for (const DiskGroup& group : scenario.groups) {
      count -= static_cast<double>(group.disk_count);
    }
  }
  const int64_t result = table.get_integer("count", static_cast<int64_t>(count), 0, kMaxDiskCount);
  if (result < 1 || result > kMaxDiskCount) {
    table.fail("count", fmt::format("the group has {} disks: expected 1 to {}, from count, "
                                    "disks_per_host, reserved_share or total_disks_per_host",
                                    result, kMaxDiskCount));
  }
  return result;
}

void read_phases(TableReader& table, const Scenario& scenario, DiskGroup& group) {
  Phase defaults = read_phase(
      table, {.period = {0, scenario.plan.duration}, .unaligned_share = scenario.unaligned_share});
  group.disk_count = read_disk_count(
      table, scenario, static_cast<double>(group.info.reservation) * (1 + defaults.write_share));
  const double capacity_per_disk = scenario.plan.capacity / static_cast<double>(group.disk_count);
  defaults.rate = read_rate(table, 0, capacity_per_disk);
  for (TableReader& phase_table : table.get_tables("phase")) {
    Phase phase = read_phase(phase_table, defaults);
    phase.rate = read_rate(phase_table, defaults.rate, capacity_per_disk);
    phase_table.reject_unknown_keys();
    if (phase.period.start < defaults.period.start) {
      phase_table.fail("start", "expected a time after the end of the previous phase");
    }
    defaults.period.start = phase.period.end;
    group.phases.push_back(std::move(phase));
  }
  if (group.phases.empty()) {
    group.phases.push_back(defaults);
  }
  for (Phase& phase : group.phases) {
    phase.period.end = std::min(phase.period.end, scenario.plan.duration);
    group.info.is_paced = group.info.is_paced || phase.rate > 0;
    group.info.queue_depth = std::max(group.info.queue_depth, phase.queue_depth);
    const uint64_t range_bytes =
        phase.hot_range_bytes > 0 ? phase.hot_range_bytes : group.working_set_bytes;
    if (find_largest_size(phase.sizes) > range_bytes || range_bytes > group.working_set_bytes ||
        group.working_set_bytes % kSectorBytes != 0) {
      table.fail("working_set",
                 "expected a multiple of 512, and sizes <= hot_range <= working_set");
    }
  }
}

std::string read_protocol(TableReader& table, const std::string& default_protocol) {
  return table.find_choice("protocol", {kNbdProtocol, kVhostUserProtocol})
      .value_or(default_protocol);
}

/// A snapshot has the size and the working set of its disk.
void read_sources(TableReader& table, const Scenario& scenario, DiskGroup& group) {
  group.working_set_bytes = kMaxDiskBytes;
  for (const std::string& name : group.source_groups) {
    const auto source = std::ranges::find(scenario.groups, name,
                                          [](const DiskGroup& other) { return other.info.group; });
    if (source == scenario.groups.end() || !source->source_groups.empty()) {
      table.fail("snapshot_of", "expected the names of earlier groups of disks");
    }
    group.working_set_bytes = std::min(group.working_set_bytes, source->working_set_bytes);
  }
  group.protocol = kNbdProtocol;
}

void read_disk_keys(TableReader& table, const Scenario& scenario, DiskGroup& group) {
  group.protocol = read_protocol(table, scenario.protocol);
  group.size_bytes = table.find_size("size", kMiB, kMaxDiskBytes).value_or(40 * kGiB);
  group.working_set_bytes = table.find_size("working_set", kSectorBytes, group.size_bytes)
                                .value_or(std::min(group.size_bytes, 8 * kMiB));
  group.has_prefill = table.get_boolean("prefill", true);
  group.has_read_back = table.get_boolean("read_back", true);
}

DiskGroup read_group(TableReader& table, const Scenario& scenario) {
  DiskGroup group;
  check::DiskInfo& info = group.info;
  info.group = table.get_string("name");
  if (!validate_name(info.group) ||
      std::ranges::any_of(scenario.groups,
                          [&](const DiskGroup& other) { return other.info.group == info.group; })) {
    table.fail("name", "expected a unique name of letters, digits and hyphens");
  }
  info.reservation = table.get_integer("reservation", 0, 0, kMaxRate);
  group.provisioned_reservation = table.get_integer(
      "provisioned_reservation", static_cast<int64_t>(info.reservation), 0, kMaxRate);
  info.limit = table.get_integer("limit", 0, 0, kMaxRate);
  info.bandwidth = table.find_size("bandwidth", 0, kTiB).value_or(0);
  info.weight = table.get_integer("weight", check::kDefaultWeight, 1, 10'000);
  info.idle_latency_seconds = table.get_number("idle_latency_ms", 0.5, 0, 10'000) / 1e3;
  group.hosts = read_node_names(table, "hosts", scenario.cluster, "host");
  group.source_groups = table.get_strings("snapshot_of");
  if (group.source_groups.empty()) {
    read_disk_keys(table, scenario, group);
  } else {
    read_sources(table, scenario, group);
  }
  group.rate_skew = table.get_number("rate_skew", 0, 0, 5);
  read_phases(table, scenario, group);
  if (!group.source_groups.empty() && std::ranges::any_of(group.phases, [](const Phase& phase) {
        return phase.write_share + phase.trim_share + phase.zero_share > 0;
      })) {
    table.fail("snapshot_of", "expected a workload of reads only");
  }
  table.reject_unknown_keys();
  return group;
}

/// Returns factors with a mean of 1. Ranks repeat, so that the busiest disk's factor does not grow
/// with the size of the fleet.
std::vector<double> compute_rate_factors(const DiskGroup& group) {
  constexpr size_t kRankCount = 101;
  std::vector<double> factors(group.disk_count);
  double total = 0;
  for (size_t index = 0; index < factors.size(); ++index) {
    total += factors[index] = std::pow(index % kRankCount + 1, -group.rate_skew);
  }
  for (double& factor : factors) {
    factor *= static_cast<double>(factors.size()) / total;
  }
  return factors;
}

}  // namespace

Scenario load_scenario(const Path& path, const std::vector<std::string>& overrides) {
  toml::table table = parse_with_base(path);
  std::vector<std::string> assignments = TableReader(table).get_strings("set");
  assignments.insert(assignments.end(), overrides.begin(), overrides.end());
  table.erase("set");
  for (const std::string& assignment : assignments) {
    apply_override(table, assignment);
  }
  TableReader root(table);
  Scenario scenario;
  scenario.cluster = read_cluster(root);
  scenario.seed = root.get_integer("seed", 1, 0, INT64_MAX);
  scenario.drain_timeout_seconds = root.get_number("drain_timeout", 30, 11, kMaxSeconds);
  scenario.unaligned_share = root.get_number("unaligned_share", 0, 0, 1);
  scenario.protocol = read_protocol(root, kNbdProtocol);
  check::CheckPlan& plan = scenario.plan;
  plan.name = path.stem();
  plan.duration = root.get_number("duration", 20, 1, kMaxSeconds);
  plan.capacity = static_cast<double>(scenario.cluster.server_count * scenario.cluster.server_iops);
  plan.idle = read_named_period(root, "idle", plan.duration);
  plan.storm = read_named_period(root, "storm", plan.duration);
  plan.reservation_scale = root.get_number("reservation_scale", 1, 0.01, 1);
  for (TableReader& group_table : root.get_tables("group")) {
    scenario.groups.push_back(read_group(group_table, scenario));
  }
  if (scenario.groups.empty()) {
    root.fail("group", "expected at least one [[group]]");
  }
  scenario.steps = read_fault_steps(root, scenario.cluster, 0);
  scenario.broken_promises = root.get_strings("expect_broken");
  for (const std::string& text : root.get_strings("expect")) {
    const std::optional<Expectation> expectation = parse_expectation(text);
    if (!expectation) {
      root.fail("expect", "expected 'FIGURE <= NUMBER' or 'FIGURE >= NUMBER'");
    }
    scenario.expectations.push_back(*expectation);
  }
  root.reject_unknown_keys();
  return scenario;
}

std::vector<DiskPlan> plan_disks(const Scenario& scenario) {
  const std::vector<std::string> all_hosts = scenario.cluster.list_nodes("host");
  std::vector<DiskPlan> disks;
  for (const DiskGroup& group : scenario.groups) {
    const std::vector<double> rate_factors = compute_rate_factors(group);
    std::vector<DiskPlan> sources;
    std::ranges::copy_if(disks, std::back_inserter(sources), [&](const DiskPlan& disk) {
      return std::ranges::count(group.source_groups, disk.info.group) > 0;
    });
    for (size_t index = 0; index < group.disk_count; ++index) {
      DiskPlan disk{group.info, &group, mix_bits(mix_bits(scenario.seed) + disks.size() + 1),
                    rate_factors[index]};
      disk.info.name = fmt::format("{}-{}", group.info.group, index);
      disk.info.host = group.hosts.empty() ? all_hosts[disks.size() % all_hosts.size()]
                                           : group.hosts[index % group.hosts.size()];
      if (sources.empty()) {
        const uint64_t position_count = (group.size_bytes - group.working_set_bytes) / kMiB + 1;
        disk.working_set = {disk.seed % position_count * kMiB, group.working_set_bytes};
      } else {
        const DiskPlan& source = sources[index % sources.size()];
        disk.source_name = source.info.name;
        disk.info.name = disk.source_name + "@" + disk.info.name;
        disk.working_set = source.working_set;
      }
      disks.push_back(std::move(disk));
    }
  }
  return disks;
}

}  // namespace flowdisk::load
