#include "manager/snapshots/space_survey.h"

#include <fmt/format.h>

namespace flowdisk {

void SpaceSurvey::count_bytes(RequestBuilder build_request, Duration timeout,
                              Callback<void(Result<uint64_t>)> on_done) {
  const pb::ClusterMap& map = pool_.get_map();
  const auto get_name = [&](const pb::Member& member) -> const std::string& {
    return map.servers(static_cast<int>(member.server())).name();
  };
  NameMap<std::vector<GroupId>> groups_by_server;
  for (int group = 0; group < map.groups_size(); ++group) {
    const auto& members = map.groups(group).members();
    const auto source = std::ranges::find_if(members, [&](const pb::Member& member) {
      return is_full_copy(member) && peers_.is_connected(Role::kServer, get_name(member));
    });
    if (source == members.end()) {
      return on_done(make_error(ErrorCode::kConflict,
                                "no server with a full copy of group {} is connected", group));
    }
    groups_by_server[get_name(*source)].push_back(group);
  }
  // A server may still answer the request of an earlier leader.
  const uint64_t id = loop_.generate_random();
  Survey& survey = surveys_[id] = {{}, loop_.now() + timeout, std::move(on_done)};
  expiry_timer_.start_no_later_than(survey.deadline);
  for (const auto& [server, groups] : groups_by_server) {
    survey.awaited_servers.insert(server);
    peers_.send_to_peer(Role::kServer, server, build_request(id, groups));
  }
}

void SpaceSurvey::handle_report(const std::string& server, uint64_t request_id,
                                uint64_t byte_count) {
  Survey* survey = find_value(surveys_, request_id);
  if (survey == nullptr || survey->awaited_servers.erase(server) == 0) {
    return;
  }
  survey->byte_count += byte_count;
  if (survey->awaited_servers.empty()) {
    const auto finished = surveys_.extract(request_id);
    finished.mapped().on_done(finished.mapped().byte_count);
  }
}

void SpaceSurvey::expire_surveys() {
  for (auto next = surveys_.begin(); next != surveys_.end();) {
    if (const auto entry = next++; entry->second.deadline > loop_.now()) {
      expiry_timer_.start_no_later_than(entry->second.deadline);
    } else {
      const auto expired = surveys_.extract(entry);
      expired.mapped().on_done(make_error(ErrorCode::kConflict,
                                          "these servers have not counted the space in time: {}",
                                          fmt::join(expired.mapped().awaited_servers, ", ")));
    }
  }
}

}  // namespace flowdisk
