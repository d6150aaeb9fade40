#include "node/etcd_removal.h"

#include <nlohmann/json.hpp>

#include "config/certificate_authority.h"
#include "config/failure.h"
#include "metadata/https_client.h"

namespace flowdisk {
namespace {

using nlohmann::json;

constexpr Duration kRequestTimeout = 10s;

/// Asks each configured member until one succeeds.
json call_etcd(const ClientConfig& admin, const std::string& operation, const json& body) {
  HttpsClient client(CredentialPaths(admin.credentials_directory).get_etcd_files(), {});
  HttpsResponse response{.body = "the client configuration lists no etcd member; use an admin's"};
  for (const std::string& url : admin.etcd_urls) {
    response = client.send_and_wait(
        {fmt::format("{}/v3/cluster/member/{}", url, operation), body.dump(), kRequestTimeout});
    if (response.status == 200) {
      return json::parse(response.body);
    }
  }
  throw Failure("cannot {} an etcd member: {}", operation, response.body);
}

}  // namespace

void remove_etcd_member(const ClientConfig& admin, const std::string& name) {
  const json members = call_etcd(admin, "list", json::object()).at("members");
  const auto member = std::find_if(members.begin(), members.end(), [&](const json& entry) {
    return entry.value("name", "") == name;
  });
  if (member == members.end()) {
    throw Failure("NAME '{}': etcd has no such member", name);
  }
  for (const std::string& url : member->value("clientURLs", std::vector<std::string>())) {
    if (std::ranges::count(admin.etcd_urls, url) > 0) {
      throw Failure(
          "NAME '{}': the cluster file still has {}; delete the member there and generate", name,
          url);
    }
  }
  call_etcd(admin, "remove", {{"ID", member->at("ID")}});
}

}  // namespace flowdisk
