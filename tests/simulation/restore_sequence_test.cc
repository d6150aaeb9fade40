// Enumerates a migration's commands, silent hosts and orders of reports around metadata restores.
#include <fmt/ranges.h>

#include <cstdlib>
#include <list>
#include <ranges>

#include "sim/cluster/metadata_backup.h"
#include "simulation/host_support.h"
#include "simulation/open_bug.h"

namespace flowdisk::sim {
namespace {

using Json = nlohmann::json;

constexpr ByteRange kSector{0, kSectorBytes};
constexpr size_t kShardCount = 8;

struct Step {
  std::string action;
  size_t host = 0;
};
using Sequence = std::vector<Step>;

std::string format_step(const Step& step) { return fmt::format("{}({})", step.action, step.host); }

/// Starts with a disk on host 0. The manager may refuse any command.
class SequenceRunner {
 public:
  /// See `Export::is_promotion_lost` and `Export::is_unlisted`.
  explicit SequenceRunner(bool accepts_open_bugs) : accepts_open_bugs_(accepts_open_bugs) {}

  std::vector<std::string> list_violations(const Sequence& sequence) {
    attach_disk(0, "attach");
    for (const Step& step : sequence) {
      run_step(step);
    }
    for (const Export& entry : exports_) {
      if (is_expected(entry) &&
          !connect_client(entry).execute_request(check::RequestType::kRead, kSector)) {
        violations_.push_back(fmt::format("host {} has lost its export", entry.host));
      }
      if (entry.is_detached && has_socket(entry)) {
        violations_.push_back(fmt::format("the detached host {} has its export", entry.host));
      }
    }
    return violations_;
  }

 private:
  struct Export {
    size_t host;
    std::string path;
    bool is_detached = false;
    /// The other host's detachment has made it the owner, and its own host has not run since.
    bool is_promotion_pending = false;
    /// A restore has followed that (RESTORE-40).
    bool is_promotion_lost = false;
    /// Its outdated report has ended it until the owner's, and a second restore came first
    /// (RESTORE-22).
    bool is_unlisted = false;
  };

  bool is_expected(const Export& entry) const {
    return !entry.is_detached &&
           !((entry.is_promotion_lost || entry.is_unlisted) && accepts_open_bugs_);
  }

  bool has_socket(const Export& entry) {
    return cluster_.get_host(entry.host).get_role().find_export(entry.path).ByteSizeLong() > 0;
  }

  DiskClient& connect_client(const Export& entry) {
    return clients_.emplace_back(cluster_.get_client_environment(), disk_.get_history(), entry.path,
                                 0);
  }

  void run_step(const Step& step) {
    const auto& [action, host] = step;
    if (action == "backup") {
      backup_ = read_metadata(cluster_);
    } else if (action == "restore") {
      restore_backup();
    } else if (action == "stop") {
      stop_host(host);
    } else if (action == "start") {
      if (stopped_hosts_.erase(host) > 0) {
        cluster_.get_host(host).start();
        cluster_.run_for(5s);
      }
      for (Export& entry : exports_) {
        entry.is_promotion_pending &= entry.host != host;
      }
    } else if (action == "read" || action == "write") {
      DiskClient& client = connect_client(*std::ranges::find(exports_, host, &Export::host));
      EXPECT_TRUE(client.execute_request(
          action == "read" ? check::RequestType::kRead : check::RequestType::kWrite, kSector));
      client.close();
      owner_ = host;
      has_source_missed_transfer_ = stopped_hosts_.contains(0);
      cluster_.run_for(1s);
    } else if (action.ends_with("detach")) {
      detach_disk(host, action == "force-detach");
    } else {
      attach_disk(host, action);
    }
  }

  void stop_host(size_t host) {
    if (stopped_hosts_.insert(host).second) {
      cluster_.get_host(host).crash();
    }
  }

  void restore_backup() {
    for (Export& entry : exports_) {
      entry.is_promotion_lost |= entry.is_promotion_pending;
      entry.is_unlisted |=
          entry.host == 0 && has_source_missed_transfer_ && stopped_hosts_ == std::set<size_t>{1};
    }
    stop_host(0);
    stop_host(1);
    crash_managers(cluster_);
    erase_metadata(cluster_);
    ASSERT_TRUE(restore_metadata(cluster_, backup_, cluster_.get_map()));
    cluster_.get_manager(0).start();
    cluster_.run_for(5s);
  }

  void attach_disk(size_t host, const std::string& action) {
    const bool is_forced = action == "force-attach";
    const ApiResult result = cluster_.call_api("POST", "/v1/disks/vm/attach",
                                               {{"host", cluster_.get_host(host).get_name()},
                                                {"force", is_forced},
                                                {"migrate", action == "migrate"}});
    if (result.status != 200) {
      EXPECT_EQ(result.status, 409) << result.body;
      return;
    }
    const std::string path = get_socket_path(result.body);
    mark_detached([&](const Export& entry) { return is_forced && entry.path != path; });
    if (std::ranges::count(exports_, path, &Export::path) == 0) {
      exports_.push_back({host, path});
    }
    if (std::ranges::count_if(exports_, std::bind_front(&SequenceRunner::is_expected, this)) >
        (action == "migrate" ? 2 : 1)) {
      violations_.push_back(fmt::format("host {} got one export too many", host));
    }
  }

  void detach_disk(size_t host, bool is_forced) {
    const Json body{{"host", cluster_.get_host(host).get_name()}, {"force", is_forced}};
    if (cluster_.call_api("POST", "/v1/disks/vm/detach", body).status == 200) {
      mark_detached([&](const Export& entry) { return entry.host == host; });
      for (Export& entry : exports_) {
        entry.is_promotion_pending |= host == owner_ && stopped_hosts_.contains(entry.host);
      }
    }
  }

  /// Each such export gets a client that retries a write until the end.
  void mark_detached(absl::FunctionRef<bool(const Export&)> is_detached) {
    // The servers store a revocation within 1 s.
    cluster_.run_for(1500ms);
    for (Export& entry : exports_) {
      if (is_detached(entry) && !std::exchange(entry.is_detached, true)) {
        connect_client(entry).submit_request(
            check::RequestType::kWrite, kSector,
            [this, host = entry.host](const check::Request& request) {
              if (request.outcome == check::Outcome::kSuccess) {
                violations_.push_back(fmt::format("the detached host {} has written", host));
              }
            });
      }
    }
  }

  const bool accepts_open_bugs_;
  /// Of the migration between the hosts 0 and 1.
  size_t owner_ = 0;
  bool has_source_missed_transfer_ = false;
  SimCluster cluster_{
      {.server_count = 3, .host_count = 3, .coordinator_count = 1, .layout = {.group_count = 6}}};
  SimDisk& disk_ = cluster_.add_disk({.name = "vm", .host = std::nullopt});
  std::vector<MetadataEntry> backup_;
  std::set<size_t> stopped_hosts_;
  std::vector<Export> exports_;
  std::vector<std::string> violations_;
  std::list<DiskClient> clients_;
};

/// Returns every combination of one alternative per stage.
std::vector<Sequence> list_sequences() {
  const std::vector<Sequence> stages[] = {
      {{{"backup"}, {"migrate", 1}}, {{"migrate", 1}, {"backup"}}},
      {{},
       {{"stop", 0}},
       {{"stop", 1}},
       {{"stop", 0}, {"stop", 1}},
       {{"read", 1}},
       {{"stop", 0}, {"read", 1}},
       {{"read", 1}, {"stop", 0}},
       {{"read", 1}, {"stop", 0}, {"stop", 1}},
       {{"read", 1}, {"read", 0}, {"stop", 1}},
       {{"write", 1}, {"stop", 0}}},
      {{},
       {{"detach", 0}},
       {{"detach", 1}},
       {{"force-detach", 0}},
       {{"force-detach", 1}},
       {{"force-attach", 2}}},
      {{{"restore"}}, {{"restore"}, {"start", 0}}, {{"restore"}, {"start", 1}}},
      {{},
       {{"detach", 0}},
       {{"detach", 1}},
       {{"force-detach", 0}},
       {{"force-detach", 1}},
       {{"force-attach", 0}},
       {{"force-attach", 1}},
       {{"force-attach", 2}},
       {{"attach", 2}},
       {{"migrate", 2}}},
      {{}, {{"restore"}}},
      {{{"start", 0}, {"start", 1}}, {{"start", 1}, {"start", 0}}}};
  std::vector<Sequence> sequences(1);
  for (const std::vector<Sequence>& alternatives : stages) {
    for (const Sequence& prefix : std::exchange(sequences, {})) {
      for (const Sequence& steps : alternatives) {
        std::ranges::copy(steps, std::back_inserter(sequences.emplace_back(prefix)));
      }
    }
  }
  return sequences;
}

/// The parameter is the index of the shard.
class SlowRestoreSequences : public testing::TestWithParam<size_t> {};

TEST_P(SlowRestoreSequences, DetachmentsAreFinalAndOtherExportsRemain) {
  // A stride of 1 runs every sequence. The default is coprime with the size of each stage.
  const char* const setting = std::getenv("FLOWDISK_SEQUENCE_STRIDE");
  const size_t stride = setting != nullptr ? std::stoul(setting) : 7;
  const std::vector<Sequence> sequences = list_sequences();
  for (size_t index = GetParam() * stride; index < sequences.size();
       index += kShardCount * stride) {
    EXPECT_THAT(SequenceRunner(/*accepts_open_bugs=*/true).list_violations(sequences[index]),
                testing::IsEmpty())
        << fmt::format("sequence {}: {}", index,
                       fmt::join(sequences[index] | std::views::transform(format_step), " "));
  }
}

INSTANTIATE_TEST_SUITE_P(, SlowRestoreSequences, testing::Range<size_t>(0, kShardCount));

TEST(RestoreSequence, StandbyHostThatHasMissedItsPromotionKeepsItsExport) {
  SequenceRunner runner(/*accepts_open_bugs=*/false);
  expect_unless_open_bug("RESTORE-40",
                         runner.list_violations({{"migrate", 1},
                                                 {"backup"},
                                                 {"stop", 1},
                                                 {"detach", 0},
                                                 {"restore"},
                                                 {"start", 0},
                                                 {"start", 1}}),
                         testing::IsEmpty());
}

}  // namespace
}  // namespace flowdisk::sim
