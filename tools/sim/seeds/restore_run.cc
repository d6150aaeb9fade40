#include "sim/seeds/restore_run.h"

#include <spdlog/spdlog.h>

#include <stdexcept>

#include "manager/catalog/catalog_keys.h"
#include "protocol/catalog.pb.h"
#include "sim/cluster/block_client.h"
#include "sim/cluster/metadata_backup.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;

constexpr int kOperationCount = 70;
/// Few, so that names pass from one identifier to another.
constexpr std::array kDiskNames{"a", "b", "c", "d"};
constexpr std::array kSnapshotNames{"x", "y"};
constexpr std::array kHostNames{"host-0", "host-1"};
/// The servers store a revocation within their poll interval of 1 s.
constexpr Duration kPublicationTime = 1200ms;

/// Ends the run, because the model no longer describes the pool.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void expect(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) {
    throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

/// A disk or a snapshot.
struct Image {
  /// One character for each block. See `BlockClient::read_characters`.
  std::string text;
  /// No command has removed it. A restore may list a removed one again.
  bool is_live = true;
  /// It has data, ancestors or snapshots, and no command has removed it for good. No restore may
  /// lose it then.
  bool is_stored = true;
  /// The servers know its size.
  bool has_stored_size = false;
  bool has_snapshots = false;
  /// To which it has ever been attached.
  std::set<std::string> hosts;

  uint64_t get_size() const { return text.size() * kCharacterBytes; }
};

class RestoreRun {
 public:
  explicit RestoreRun(uint64_t seed)
      : random_(seed),
        cluster_({.seed = random_.generate(),
                  .server_count = static_cast<uint32_t>(random_.generate_between(3, 4)),
                  .coordinator_count = 1,
                  .layout = {.group_count = 6, .stripe_bytes = 32 * kKiB},
                  .device_bytes = 64 * kMiB}) {}

  SeedResult execute() {
    try {
      take_backup();
      for (int count = 0; count < kOperationCount; ++count) {
        run_operation();
        check_listings();
        check_readers();
      }
      restore_backup();
      check_readers();
    } catch (const Violation& violation) {
      spdlog::error("violation: {}", violation.what());
      result_.violations.emplace_back(violation.what());
    }
    result_.trace_hash = cluster_.get_simulation().get_trace_hash();
    return std::move(result_);
  }

 private:
  void run_operation() {
    using Operation = void (RestoreRun::*)(const Json& item);
    constexpr std::array<Operation, 11> kDiskOperations{
        &RestoreRun::write_disk,    &RestoreRun::write_disk,    &RestoreRun::write_disk,
        &RestoreRun::take_snapshot, &RestoreRun::take_snapshot, &RestoreRun::take_snapshot,
        &RestoreRun::resize_disk,   &RestoreRun::resize_disk,   &RestoreRun::detach_export,
        &RestoreRun::delete_disk,   &RestoreRun::check_contents};
    constexpr std::array<Operation, 6> kSnapshotOperations{
        &RestoreRun::create_clone,    &RestoreRun::create_clone,   &RestoreRun::roll_back_disk,
        &RestoreRun::delete_snapshot, &RestoreRun::check_contents, &RestoreRun::check_contents};
    const uint64_t choice = random_.generate_below(100);
    if (choice < 80) {
      const bool is_disk = choice < 50;
      const Json items = list_items(is_disk ? "disks" : "snapshots");
      if (items.empty()) {
        return create_disk();
      }
      const Operation operation = is_disk ? random_.choose_element(kDiskOperations)
                                          : random_.choose_element(kSnapshotOperations);
      (this->*operation)(items.at(random_.generate_below(items.size())));
    } else if (choice < 84) {
      create_disk();
    } else if (choice < 86) {
      recover_deleted_disk();
    } else if (choice < 92) {
      take_backup();
    } else if (choice < 94) {
      restart_node();
    } else {
      restore_backup();
    }
  }

  /// Returns nothing if the manager refuses the request because of the state of its subject.
  std::optional<Json> try_request(const std::string& method, const std::string& target,
                                  const Json& body = Json::object()) {
    ApiResult result = cluster_.call_api(method, "/v1/" + target, body);
    spdlog::info("{} {} {}: {} {}", method, target, body.dump(), result.status,
                 result.body.contains("id") ? result.body.at("id").dump() : result.body.dump());
    expect(result.status / 100 == 2 || result.status == 409, "{} {} failed: {}", method, target,
           result.body.dump());
    last_refusal_ = result.status == 409 ? result.body.dump() : "";
    return result.status == 409 ? std::nullopt : std::optional(std::move(result.body));
  }

  /// For a change of which the servers learn only from its revocation.
  std::optional<Json> try_publication(const std::string& method, const std::string& target,
                                      const Json& body = Json::object()) {
    std::optional<Json> reply = try_request(method, target, body);
    publication_time_ = cluster_.get_simulation().now() + kPublicationTime;
    return reply;
  }

  Json list_items(const std::string& collection) {
    const ApiResult result = cluster_.call_api("GET", "/v1/" + collection);
    expect(result.status == 200, "cannot list {}: {}", collection, result.body.dump());
    return result.body.at("items");
  }

  static std::string get_path(const Json& item) {
    return item.contains("snapshot") ? "snapshots/" + item.at("snapshot").get<std::string>()
                                     : "disks/" + item.at("name").get<std::string>();
  }

  Image& get_image(const Json& item) {
    const auto entry = images_.find(item.at("id"));
    expect(entry != images_.end(), "no command has created {}", item.dump());
    return entry->second;
  }

  void add_image(const Json& item, Image image) {
    expect(images_.emplace(item.at("id"), std::move(image)).second,
           "{} has the id of an earlier disk or snapshot", item.dump());
  }

  void create_disk() {
    const Image image{.text = std::string(random_.generate_between(1, 2), '.'), .is_stored = false};
    const Json body{{"name", random_.choose_element(kDiskNames)}, {"size_bytes", image.get_size()}};
    if (const auto disk = try_request("POST", "disks", body)) {
      add_image(*disk, image);
    }
  }

  void create_clone(const Json& snapshot) {
    const Json body{{"name", random_.choose_element(kDiskNames)},
                    {"from", snapshot.at("snapshot")}};
    if (const auto disk = try_publication("POST", "disks", body)) {
      ++result_.counters[Counter::kClones];
      add_image(*disk, {.text = get_image(snapshot).text, .has_stored_size = true});
    }
  }

  void resize_disk(const Json& disk) {
    Image& image = get_image(disk);
    if (try_publication("POST", get_path(disk) + "/resize",
                        {{"size_bytes", image.get_size() + kCharacterBytes}})) {
      image.text += '.';
      image.has_stored_size = true;
    }
  }

  void take_snapshot(const Json& disk) {
    const std::string name =
        disk.at("name").get<std::string>() + "@" + random_.choose_element(kSnapshotNames);
    if (try_request("POST", "snapshots", {{"snapshots", {name}}})) {
      ++result_.counters[Counter::kSnapshots];
      Image& image = get_image(disk);
      image.is_stored = image.has_stored_size = image.has_snapshots = true;
      add_image(cluster_.call_api("GET", "/v1/snapshots/" + name).body, {.text = image.text});
    }
  }

  void delete_snapshot(const Json& snapshot) {
    detach_export(snapshot);
    if (try_publication("DELETE", get_path(snapshot))) {
      ++result_.counters[Counter::kDeletedSnapshots];
      get_image(snapshot).is_live = get_image(snapshot).is_stored = false;
    }
  }

  void roll_back_disk(const Json& snapshot) {
    const Json disk =
        cluster_.call_api("GET", "/v1/disks/" + snapshot.at("disk").get<std::string>()).body;
    detach_export(disk);
    if (const auto successor = try_publication("POST", get_path(snapshot) + "/rollback")) {
      get_image(disk).is_live = false;
      add_image(*successor, {.text = get_image(snapshot).text, .has_stored_size = true});
    }
  }

  Json list_snapshots(const Json& disk) {
    return list_items("snapshots?disk=" + disk.at("name").get<std::string>());
  }

  void delete_disk(const Json& disk) { remove_disk(disk, random_.generate_bool(0.5)); }

  void remove_disk(const Json& disk, bool is_purged) {
    Json items = list_snapshots(disk);
    items.push_back(disk);
    std::ranges::for_each(items, std::bind_front(&RestoreRun::detach_export, this));
    if (try_publication("DELETE", get_path(disk), {{"purge", is_purged}})) {
      for (const Json& item : items) {
        get_image(item).is_live = false;
        get_image(item).is_stored &= !is_purged;
      }
    }
  }

  void recover_deleted_disk() {
    const Json disks = list_items("deleted-disks");
    if (disks.empty()) {
      return;
    }
    const std::string id = disks.at(random_.generate_below(disks.size())).at("id");
    if (const auto disk = try_request("POST", "deleted-disks/" + id + "/recover",
                                      {{"name", random_.choose_element(kDiskNames)}})) {
      get_image(*disk).is_live = true;
      for (const Json& snapshot : list_snapshots(*disk)) {
        get_image(snapshot).is_live = true;
      }
    }
  }

  void detach_export(const Json& item) {
    for (const Json& entry : item.at("exports")) {
      try_publication("POST", get_path(item) + "/detach", {{"host", entry.at("host")}});
    }
  }

  /// Attaches `item` for `use_client`. It may stay attached.
  void use_export(const Json& item, absl::FunctionRef<void(BlockClient&)> use_client) {
    const bool is_disk = !item.contains("snapshot");
    Json body{{"host", is_disk && !item.at("host").is_null()
                           ? item.at("host")
                           : Json(random_.choose_element(kHostNames))}};
    std::optional<Json> attachment = try_request("POST", get_path(item) + "/attach", body);
    // A restarted server takes the session of a snapshot for an attachment, until its revocation.
    if (last_refusal_.contains("was deleted after the restored backup") ||
        (last_refusal_.contains("no host has reported") && get_image(item).has_snapshots)) {
      attachment = try_request("POST", get_path(item) + "/attach",
                               {{"host", body["host"]}, {"force", true}});
    }
    get_image(item).hosts.insert(body.at("host"));
    expect(attachment.has_value(), "cannot attach {}: {}", get_path(item), last_refusal_);
    {
      const std::string uri = attachment.value_or(Json()).at("nbd_uri");
      BlockClient client(cluster_, uri.substr(uri.find('=') + 1));
      expect(client.is_connected(), "cannot connect to {}", get_path(item));
      use_client(client);
    }
    if (random_.generate_bool(0.6)) {
      try_publication("POST", get_path(item) + "/detach", body);
    }
  }

  void write_disk(const Json& disk) {
    Image& image = get_image(disk);
    use_export(disk, [&](BlockClient& client) {
      const size_t index = random_.generate_bool(0.5) ? image.text.size() - 1
                                                      : random_.generate_below(image.text.size());
      image.text[index] = static_cast<char>('A' + write_count_++ % ('z' - 'A'));
      image.is_stored = true;
      expect(client.write_block(index, image.text[index]), "a write to {} failed", get_path(disk));
    });
  }

  void check_contents(const Json& item) {
    const Image& image = get_image(item);
    use_export(item, [&](BlockClient& client) {
      const std::string text = client.read_characters(image.text.size());
      expect(text == image.text, "{} with the id {} reads '{}', expected '{}'", get_path(item),
             item.at("id").dump(), text, image.text);
    });
  }

  Json list_images() {
    Json items = list_items("disks");
    std::ranges::copy(list_items("snapshots"), std::back_inserter(items));
    return items;
  }

  /// An identifier leaves the catalog, or changes its size, only by a command for it.
  void check_listings() {
    std::set<std::string> ids;
    for (const Json& item : list_images()) {
      const Image& image = get_image(item);
      expect(image.is_live && item.at("size_bytes") == image.get_size(),
             "{} is listed, expected {} bytes and is_live {}", item.dump(), image.get_size(),
             image.is_live);
      ids.insert(item.at("id"));
    }
    for (const auto& [id, image] : images_) {
      expect(!image.is_live || ids.contains(id), "{} with '{}' is not listed", id, image.text);
    }
  }

  /// The name of each reader leads to a snapshot that was attached to its host.
  void check_readers() {
    for (const Json& flow : list_items("flows")) {
      const std::string name = flow.at("name");
      if (const size_t separator = name.rfind('@'); separator != std::string::npos) {
        const ApiResult snapshot =
            cluster_.call_api("GET", "/v1/snapshots/" + name.substr(0, separator));
        expect(snapshot.status == 200 &&
                   get_image(snapshot.body).hosts.contains(name.substr(separator + 1)),
               "the name of reader {} leads to {}", name, snapshot.body.dump());
      }
    }
  }

  void take_backup() {
    spdlog::info("taking backup {}", backups_.size());
    backups_.push_back(read_metadata(cluster_));
  }

  void restart_node() {
    if (random_.generate_bool(0.5)) {
      random_.choose_element(cluster_.get_hosts())->restart();
    } else {
      ServerNode& server = *random_.choose_element(cluster_.get_servers());
      server.crash();
      if (random_.generate_bool(0.5)) {
        server.device.wipe();
      }
      server.start();
    }
    cluster_.run_for(3s);
    expect(cluster_.wait_until_replicated(), "the pool did not recover from a restart");
  }

  void replace_metadata() {
    const size_t index = random_.generate_below(backups_.size());
    spdlog::info("restoring backup {}", index);
    ++result_.counters[Counter::kOutdatedRestores];
    const pb::ClusterMap map = cluster_.get_map();
    cluster_.get_manager(0).crash();
    erase_metadata(cluster_);
    const bool restarts_servers = random_.generate_bool(0.5);
    for (ServerNode* server : cluster_.get_servers()) {
      if (restarts_servers) {
        server->restart();
      }
    }
    for (HostNode* host : cluster_.get_hosts()) {
      host->set_paused(false);
      if (random_.generate_bool(0.4)) {
        host->restart();
      }
      host->set_paused(random_.generate_bool(0.3));
    }
    FLOWDISK_CHECK(restore_metadata(cluster_, backups_[index], map).has_value());
    cluster_.get_manager(0).start();
  }

  void restore_backup() {
    const Time now = cluster_.get_simulation().now();
    cluster_.run_for(std::max(publication_time_, now) - now);
    replace_metadata();
    while (random_.generate_bool(0.3)) {
      cluster_.run_for(random_.generate_duration({0s, 8s}));
      replace_metadata();
    }
    cluster_.run_for(8s);
    for (HostNode* host : cluster_.get_hosts()) {
      host->set_paused(false);
    }
    expect(cluster_.wait_until_replicated(), "the pool did not recover from a restore");
    wait_for_reconciliation();
    recover_orphans();
    wait_for_reconciliation();
    adopt_listings();
    check_listings();
    for (const Json& item : list_images()) {
      // The others stay without a session.
      if (random_.generate_bool(0.6)) {
        check_contents(item);
      }
    }
  }

  void wait_for_reconciliation() {
    cluster_.run_for(3s);
    const auto has_unknown_layers = [](const MetadataEntry& entry) {
      pb::DiskRecord disk;
      return (entry.key.starts_with(kDiskPrefix) || entry.key.starts_with(kRetiredDiskPrefix)) &&
             disk.ParseFromString(entry.value) && disk.has_unknown_layers();
    };
    expect(cluster_.wait_until(
               [&] { return std::ranges::none_of(read_metadata(cluster_), has_unknown_layers); }),
           "a restored disk still waits for its layers");
    cluster_.run_for(2s);
  }

  void recover_orphans() {
    for (const Json& orphan : list_items("orphans")) {
      const std::string id = orphan.at("id");
      uint64_t size = orphan.at("min_size_bytes");
      // An interrupted restore may have created it.
      if (const auto entry = images_.find(id); entry != images_.end()) {
        const Image& image = entry->second;
        expect(image.has_stored_size ? size == image.get_size() : size <= image.get_size(),
               "orphan {} has min_size_bytes {}, but {} bytes", id, size, image.get_size());
        size = image.get_size();
      }
      const auto has_recovered = [&] {
        return try_publication(
                   "POST", "orphans/" + id + "/recover",
                   {{"name", fmt::format("orphan-{}", ++orphan_count_)}, {"size_bytes", size}})
            .has_value();
      };
      const bool is_recovered = cluster_.wait_until(has_recovered, 10s);
      expect(is_recovered, "cannot recover orphan {}: {}", id, last_refusal_);
    }
  }

  /// Applies the effects of a restore that operations.md describes.
  void adopt_listings() {
    for (auto& [id, image] : images_) {
      image.is_live &= image.is_stored;
    }
    for (const Json& item : list_images()) {
      if (!images_.contains(item.at("id")) && item.value("origin", Json()).is_string()) {
        // It has the snapshots of a disk that was rolled back.
        const std::string origin = item.at("origin");
        const Json snapshot = origin.contains('@')
                                  ? cluster_.call_api("GET", "/v1/snapshots/" + origin).body
                                  : Json{{"id", origin}};
        add_image(item, {.text = get_image(snapshot).text, .has_stored_size = true});
      }
      get_image(item).is_live = true;
    }
  }

  Random random_;
  SimCluster cluster_;
  /// By the "id" of the API.
  std::map<std::string, Image> images_;
  std::vector<std::vector<MetadataEntry>> backups_;
  /// From then on, the servers have every revocation.
  Time publication_time_;
  /// Of the latest request, or empty.
  std::string last_refusal_;
  size_t write_count_ = 0;
  size_t orphan_count_ = 0;
  SeedResult result_;
};

}  // namespace

SeedResult run_restore_seed(uint64_t seed) { return RestoreRun(seed).execute(); }

}  // namespace flowdisk::sim
