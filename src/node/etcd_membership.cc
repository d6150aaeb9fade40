#include "node/etcd_membership.h"

#include <algorithm>

#include "config/certificate_authority.h"
#include "config/failure.h"
#include "metadata/etcd_json.h"

namespace flowdisk {
namespace {

using nlohmann::json;

constexpr Duration kProbeTimeout = 2s;

}  // namespace

EtcdMembers parse_etcd_members(const json& members) {
  EtcdMembers result;
  for (const json& member : members) {
    result.push_back(
        {.id = member.contains("ID") ? member.at("ID").get<std::string>() : member.at("id").dump(),
         .name = member.value("name", ""),
         .peer_url = member.at("peerURLs").at(0),
         .client_url = member.value("/clientURLs/0"_json_pointer, "")});
  }
  return result;
}

HttpsRequest create_quorum_probe(const std::string& client_url, Duration timeout) {
  return {client_url + "/v3/kv/range", encode_range_request({"/"}, 0), timeout};
}

std::string parse_etcd_cluster_id(const HttpsResponse& response) {
  const json body = json::parse(response.body, nullptr, false);
  return response.status == 200 && body.is_object()
             ? body.value("/header/cluster_id"_json_pointer, "")
             : "";
}

json call_etcd(HttpsClient& client, const std::string& client_url, const std::string& operation,
               const json& body, Duration timeout) {
  const HttpsResponse response =
      client.send_and_wait({client_url + "/v3/" + operation, body.dump(), timeout});
  if (response.status != 200) {
    throw Failure("{} on {}: {}", operation, client_url, response.body);
  }
  return json::parse(response.body);
}

void require_etcd_quorum(HttpsClient& client, std::span<const EtcdMember> members,
                         size_t voter_count) {
  const size_t running_count = std::ranges::count_if(members, [&](const EtcdMember& member) {
    return member.has_started() &&
           client.send_and_wait(create_quorum_probe(member.client_url, kProbeTimeout)).status ==
               200;
  });
  if (2 * running_count <= voter_count) {
    throw Failure(
        "only {} of {} etcd members would run, which is no quorum; first start or remove those "
        "that are down",
        running_count, voter_count);
  }
}

void require_single_etcd_cluster(const ClientConfig& admin) {
  constexpr std::string_view kRemedy =
      "install the current files of every member, then erase and bootstrap them all again";
  HttpsClient client(CredentialPaths(admin.credentials_directory).get_etcd_files(), {});
  std::string first_id;
  for (const std::string& url : admin.etcd_urls) {
    const std::string id =
        parse_etcd_cluster_id(client.send_and_wait(create_quorum_probe(url, kProbeTimeout)));
    if (id.empty()) {
      continue;
    }
    if (!first_id.empty() && id != first_id) {
      throw Failure("etcd '{}' is in cluster {}, but another member is in cluster {}; {}", url, id,
                    first_id, kRemedy);
    }
    first_id = id;
    const json list = call_etcd(client, url, "cluster/member/list", json::object(), kProbeTimeout);
    if (const size_t count = list.at("members").size(); count < admin.etcd_urls.size()) {
      throw Failure("etcd '{}' is in a cluster of {} members, but the cluster file has {}; {}", url,
                    count, admin.etcd_urls.size(), kRemedy);
    }
  }
}

}  // namespace flowdisk
