#include "load/flowdisk_command.h"

#include <cstdlib>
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

}  // namespace

std::string run_flowdisk(const Arguments& arguments, std::string_view input) {
  const char* program = std::getenv("FLOWDISK_PROGRAM");
  Arguments words = {
      program != nullptr
          ? Path(program)
          : std::filesystem::canonical("/proc/self/exe").replace_filename("flowdisk")};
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

void Administrator::provision_disks(std::vector<DiskPlan>& disks) const {
  visit_batches(disks, [&](std::span<DiskPlan> batch) {
    Json entries = Json::array();
    for (const DiskPlan& disk : batch) {
      entries.push_back({{"name", disk.info.name},
                         {"size_bytes", disk.group->size_bytes},
                         {"reservation", disk.group->provisioned_reservation},
                         {"limit", disk.info.limit},
                         {"bandwidth", disk.info.bandwidth},
                         {"weight", disk.info.weight}});
    }
    // Before any I/O, admission does not know the read/write mix that the scenario is sized for.
    post_request("/v1/bulk/create", {{"disks", entries}, {"allow_overcommit", true}});
  });
  attach_disks(disks, false);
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
