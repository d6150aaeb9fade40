#include "load/flowdisk_command.h"

#include <algorithm>
#include <span>

#include "config/failure.h"
#include "config/subprocess.h"

namespace flowdisk::load {
namespace {

constexpr size_t kMaxBulkCount = 10'000;

template <typename Visit>
void visit_batches(std::span<DiskPlan> disks, Visit visit) {
  for (size_t first = 0; first < disks.size(); first += kMaxBulkCount) {
    visit(disks.subspan(first, std::min(kMaxBulkCount, disks.size() - first)));
  }
}

Json describe_policy(const DiskPlan& disk) {
  return {{"reservation", disk.group->provisioned_reservation},
          {"limit", disk.info.limit},
          {"bandwidth", disk.info.bandwidth},
          {"weight", disk.info.weight}};
}

}  // namespace

std::string run_flowdisk(const Arguments& arguments, std::string_view input) {
  Arguments words = {std::filesystem::canonical("/proc/self/exe").replace_filename("flowdisk")};
  words.insert(words.end(), arguments.begin(), arguments.end());
  return run_program(words, fmt::format("flowdisk {} {}", words.at(1), words.at(2)), input);
}

std::string Administrator::run_command(Arguments arguments, std::string_view input) const {
  arguments.push_back("--config=" + client_config_.string());
  return run_flowdisk(arguments, input);
}

Json Administrator::get_resource(const std::string& path) const {
  return Json::parse(run_command({"api", "GET", path}));
}

Json Administrator::list_events() const {
  return Json::parse(run_command({"event", "list", "--json"}));
}

Json Administrator::post_request(const std::string& path, const Json& body) const {
  return Json::parse(run_command({"api", "POST", path, "--data=-"}, body.dump()));
}

void Administrator::provision_disks(std::vector<DiskPlan>& plans) const {
  std::vector<DiskPlan> disks;
  std::ranges::remove_copy_if(plans, std::back_inserter(disks), &DiskPlan::is_snapshot);
  visit_batches(disks, [&](std::span<DiskPlan> batch) {
    Json entries = Json::array();
    for (const DiskPlan& disk : batch) {
      entries.push_back(describe_policy(disk));
      entries.back().update({{"name", disk.info.name}, {"size_bytes", disk.group->size_bytes}});
    }
    // Before any I/O, admission does not know the read/write mix that the scenario is sized for.
    post_request("/v1/bulk/create", {{"disks", entries}, {"allow_overcommit", true}});
  });
  attach_disks(disks, false);
  for (auto disk = disks.begin(); DiskPlan & plan : plans) {
    plan.address = plan.is_snapshot() ? "" : (disk++)->address;
  }
}

void Administrator::create_snapshots(const std::vector<DiskPlan>& snapshots) const {
  // A request takes one snapshot of each disk.
  std::vector<Json> requests;
  std::map<std::string, size_t> counts;
  for (const DiskPlan& snapshot : snapshots) {
    const size_t index = counts[snapshot.source_name]++;
    requests.resize(std::max(requests.size(), index + 1));
    requests[index]["snapshots"].push_back(snapshot.info.name);
  }
  for (const Json& request : requests) {
    post_request("/v1/snapshots", request);
  }
}

void Administrator::attach_snapshots(std::vector<DiskPlan>& snapshots) const {
  visit_batches(snapshots, [&](std::span<DiskPlan> batch) {
    Json entries = Json::array();
    for (const DiskPlan& snapshot : batch) {
      entries.push_back(describe_policy(snapshot));
      entries.back().update({{"snapshot", snapshot.info.name},
                             {"host", snapshot.info.host},
                             {"allow_overcommit", true}});
    }
    const Json exports =
        post_request("/v1/bulk/attach-snapshots", {{"attachments", entries}}).at("items");
    for (size_t index = 0; index < batch.size(); ++index) {
      batch[index].address = exports.at(index).at("nbd_uri");
    }
  });
}

void Administrator::remove_snapshots(const std::vector<DiskPlan>& snapshots) const {
  for (const Json& item : Json::parse(run_command({"snapshot", "list", "--json"}))) {
    const std::string name = item.at("snapshot");
    if (std::ranges::any_of(snapshots,
                            [&](const DiskPlan& plan) { return plan.info.name == name; })) {
      for (const std::string host : item.at("hosts")) {
        run_command({"snapshot", "detach", name, "--host", host, "--force"});
      }
      run_command({"snapshot", "delete", name});
    }
  }
}

void Administrator::attach_disks(std::vector<DiskPlan>& disks, bool is_forced) const {
  visit_batches(disks, [&](std::span<DiskPlan> batch) {
    Json entries = Json::array();
    for (const DiskPlan& disk : batch) {
      entries.push_back({{"disk", disk.info.name}, {"host", disk.info.host}, {"force", is_forced}});
      // Released managers reject the key.
      if (disk.group->protocol != kNbdProtocol) {
        entries.back()["protocol"] = disk.group->protocol;
      }
    }
    const Json exports = post_request("/v1/bulk/attach", {{"attachments", entries}}).at("items");
    for (size_t index = 0; index < batch.size(); ++index) {
      const bool is_nbd = batch[index].group->protocol == kNbdProtocol;
      batch[index].address = exports.at(index).at(is_nbd ? "nbd_uri" : "vhost_user_socket");
    }
  });
}

}  // namespace flowdisk::load
