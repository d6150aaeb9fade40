#include "manager/space/usage_table.h"

#include <numeric>

#include "protocol/layer_table.h"

namespace flowdisk {
namespace {

constexpr Duration kPoolSurveyGap = 1s;
/// The pause after a server's answer, for each of its layers.
constexpr Duration kPausePerLayer = 10us;
constexpr Duration kPoolReportTimeout = 5s;
constexpr Duration kDiskSurveyTimeout = 500ms;
/// The servers read the index beneath what has changed since the snapshot.
constexpr Duration kExclusiveSurveyTimeout = 25s;
constexpr size_t kMaxDiskSurveyCount = 16;

}  // namespace

UsageTable::UsageTable(EventLoop& loop, PeerTable& peers, const PoolMonitor& pool)
    : loop_(loop), peers_(peers), pool_(pool), last_survey_id_(loop.generate_random() >> 1) {
  pool_timer_.start_after(kPoolSurveyGap);
}

const LayerBytes* UsageTable::find_layer_bytes(DiskId disk) const {
  static const LayerBytes kEmpty;
  if (const DiskUsage* entry = find_value(disks_, disk)) {
    return &entry->layer_bytes;
  }
  return has_pool_result_ ? &kEmpty : nullptr;
}

std::optional<uint64_t> UsageTable::count_bytes(DiskId disk, LayerId first_layer) const {
  const LayerBytes* layers = find_layer_bytes(disk);
  if (layers == nullptr) {
    return std::nullopt;
  }
  return std::accumulate(layers->lower_bound(first_layer), layers->end(), uint64_t{0},
                         [](uint64_t sum, const auto& layer) { return sum + layer.second; });
}

std::optional<UsageTable::Survey> UsageTable::plan_survey(DiskId disk) {
  const pb::ClusterMap& map = pool_.get_map();
  Survey survey{.disk = disk, .id = ++last_survey_id_};
  std::vector<bool> can_answer;
  for (const pb::ServerEntry& server : map.servers()) {
    can_answer.push_back(server.is_up() && peers_.is_connected(Role::kServer, server.name()) &&
                         !peers_.is_legacy(Role::kServer, server.name()));
  }
  for (int group = 0; group < map.groups_size(); ++group) {
    const auto& members = map.groups(group).members();
    const auto member = std::ranges::find_if(members, [&](const pb::Member& candidate) {
      return is_full_copy(candidate) && can_answer[candidate.server()];
    });
    if (member == members.end()) {
      return std::nullopt;
    }
    pb::UsageRequest& request =
        *survey.requests[map.servers(member->server()).name()].mutable_usage_request();
    request.set_id(survey.id);
    request.set_disk(disk);
    request.add_groups(group);
  }
  return survey;
}

void UsageTable::advance_pool_survey() {
  // A survey starts again if its server has not answered in time.
  if (std::exchange(received_layer_count_, std::nullopt) || !pool_survey_) {
    pool_survey_ = plan_survey(/*disk=*/0);
  }
  if (!pool_survey_) {
    pool_timer_.start_after(kPoolSurveyGap);
    return;
  }
  const auto& [server, request] = *pool_survey_->requests.begin();
  peers_.send_to_peer(Role::kServer, server, request);
  received_layer_count_ = 0;
  pool_timer_.start_after(kPoolReportTimeout);
}

void UsageTable::finish_pool_survey() {
  // A survey of one disk that started later is more recent.
  absl::erase_if(disks_, [&](const auto& entry) { return entry.second.id < pool_survey_->id; });
  for (auto& [disk, layer_bytes] : pool_survey_->disks) {
    disks_.try_emplace(disk, DiskUsage{std::move(layer_bytes), pool_survey_->id});
  }
  has_pool_result_ = true;
  pool_survey_.reset();
}

void UsageTable::refresh_disk(DiskId disk, Task on_done) {
  std::optional<Survey> survey =
      disk_surveys_.size() < kMaxDiskSurveyCount ? plan_survey(disk) : std::nullopt;
  if (!survey) {
    on_done();
    return;
  }
  auto store_result = [this, disk, id = survey->id,
                       on_done = std::move(on_done)](LayerBytes* layers) mutable {
    if (layers != nullptr) {
      disks_[disk] = {std::move(*layers), id};
    }
    on_done();
  };
  start_disk_survey(std::move(*survey), kDiskSurveyTimeout, std::move(store_result));
}

void UsageTable::count_exclusive_bytes(DiskLayer snapshot, const pb::LayerTable& table,
                                       Callback<void(std::optional<uint64_t>)> on_done) {
  std::optional<Survey> survey =
      disk_surveys_.size() < kMaxDiskSurveyCount ? plan_survey(snapshot.disk) : std::nullopt;
  if (!survey) {
    on_done(std::nullopt);
    return;
  }
  const uint32_t next_layer = find_unreleased_layer(table, snapshot.layer + 1);
  for (auto& [server, message] : survey->requests) {
    pb::ExclusiveLayers& layers = *message.mutable_usage_request()->mutable_exclusive_layers();
    layers.set_first_layer(find_lowest_hidden_layer(table, snapshot.layer));
    layers.set_snapshot_layer(snapshot.layer);
    layers.set_next_layer(next_layer);
  }
  start_disk_survey(
      std::move(*survey), kExclusiveSurveyTimeout,
      [snapshot, on_done = std::move(on_done)](LayerBytes* layers) mutable {
        on_done(layers != nullptr ? std::optional((*layers)[snapshot.layer]) : std::nullopt);
      });
}

void UsageTable::start_disk_survey(Survey survey, Duration timeout,
                                   Callback<void(LayerBytes*)> on_done) {
  for (const auto& [server, request] : survey.requests) {
    peers_.send_to_peer(Role::kServer, server, request);
  }
  survey.deadline = loop_.now() + timeout;
  survey.on_done = std::move(on_done);
  disk_timer_.start_no_later_than(survey.deadline);
  disk_surveys_.push_back(std::move(survey));
}

void UsageTable::end_disk_surveys() {
  for (auto position = disk_surveys_.begin(); position != disk_surveys_.end();) {
    if (!position->requests.empty() && position->deadline > loop_.now()) {
      disk_timer_.start_no_later_than(position++->deadline);
      continue;
    }
    Survey survey = std::move(*position);
    position = disk_surveys_.erase(position);
    survey.on_done(survey.requests.empty() ? &survey.disks[survey.disk] : nullptr);
  }
}

void UsageTable::handle_report(const std::string& server, const pb::UsageReport& report) {
  const bool is_pool_report = received_layer_count_ && report.request_id() == pool_survey_->id;
  const auto disk_survey = std::ranges::find(disk_surveys_, report.request_id(), &Survey::id);
  if (!is_pool_report && disk_survey == disk_surveys_.end()) {
    return;
  }
  Survey& survey = is_pool_report ? *pool_survey_ : *disk_survey;
  const int count =
      std::min({report.disks_size(), report.layers_size(), report.sector_counts_size()});
  for (int index = 0; index < count; ++index) {
    survey.disks[report.disks(index)][report.layers(index)] +=
        report.sector_counts(index) * kSectorBytes;
  }
  if (is_pool_report) {
    *received_layer_count_ += count;
  }
  if (report.has_more()) {
    return;
  }
  survey.requests.erase(server);
  if (!is_pool_report) {
    disk_timer_.start_soon();
    return;
  }
  const Duration pause = kPausePerLayer * *std::exchange(received_layer_count_, std::nullopt);
  pool_timer_.start_after(survey.requests.empty() ? pause + kPoolSurveyGap : pause);
  if (survey.requests.empty()) {
    finish_pool_survey();
  }
}

}  // namespace flowdisk
