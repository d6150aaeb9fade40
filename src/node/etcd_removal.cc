#include "node/etcd_removal.h"

#include <fmt/format.h>

#include "config/certificate_authority.h"
#include "config/failure.h"
#include "node/etcd_membership.h"

namespace flowdisk {
namespace {

using nlohmann::json;

constexpr Duration kRequestTimeout = 10s;

/// Asks each configured member until one succeeds.
json call_any_member(HttpsClient& client, const ClientConfig& admin, const std::string& operation,
                     const json& body) {
  std::string cause = "the client configuration lists no etcd member; use an admin's";
  for (const std::string& url : admin.etcd_urls) {
    try {
      return call_etcd(client, url, "cluster/member/" + operation, body, kRequestTimeout);
    } catch (const Failure& failure) {
      cause = failure.what();
    }
  }
  throw Failure("cannot {} an etcd member: {}", operation, cause);
}

}  // namespace

void remove_etcd_member(const ClientConfig& admin, const std::string& name) {
  HttpsClient client(CredentialPaths(admin.credentials_directory).get_etcd_files(), {});
  EtcdMembers members =
      parse_etcd_members(call_any_member(client, admin, "list", json::object()).at("members"));
  const auto entry = std::ranges::find(members, name, &EtcdMember::get_display_name);
  if (entry == members.end()) {
    std::vector<std::string> names;
    std::ranges::transform(members, std::back_inserter(names), &EtcdMember::get_display_name);
    throw Failure("NAME '{}': etcd has no such member; it has {}", name, fmt::join(names, ", "));
  }
  const EtcdMember member = std::move(*entry);
  members.erase(entry);
  if (std::ranges::count(admin.etcd_urls, member.client_url) > 0) {
    throw Failure("NAME '{}': the cluster file still has {}; delete the member there and generate",
                  name, member.client_url);
  }
  require_etcd_quorum(client, members, members.size());
  call_any_member(client, admin, "remove", {{"ID", member.id}});
}

}  // namespace flowdisk
