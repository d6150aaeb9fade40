#include "node/etcd_removal.h"

#include <fmt/format.h>

#include "base/polling.h"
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

EtcdMembers list_members(HttpsClient& client, const ClientConfig& admin) {
  return parse_etcd_members(call_any_member(client, admin, "list", json::object()).at("members"));
}

void remove_member(HttpsClient& client, const ClientConfig& admin, EtcdMembers members,
                   const std::string& id) {
  std::erase_if(members, [&](const EtcdMember& member) { return member.id == id; });
  require_etcd_quorum(client, members, members.size());
  try {
    call_any_member(client, admin, "remove", {{"ID", id}});
  } catch (const Failure&) {
    // A member that removes itself may exit before its reply.
    const auto is_removed = [&] {
      return std::ranges::count(list_members(client, admin), id, &EtcdMember::id) == 0;
    };
    if (!poll_until(is_removed, kRequestTimeout, 200ms)) {
      throw;
    }
  }
}

}  // namespace

void remove_etcd_member(const ClientConfig& admin, const std::string& name) {
  HttpsClient client(CredentialPaths(admin.credentials_directory).get_etcd_files(), {});
  const EtcdMembers members = list_members(client, admin);
  const auto entry = std::ranges::find(members, name, &EtcdMember::get_display_name);
  if (entry == members.end()) {
    std::vector<std::string> names;
    std::ranges::transform(members, std::back_inserter(names), &EtcdMember::get_display_name);
    throw Failure("NAME '{}': etcd has no such member; it has {}", name, fmt::join(names, ", "));
  }
  const EtcdMember& member = *entry;
  if (std::ranges::count(admin.etcd_urls, member.client_url) > 0) {
    throw Failure("NAME '{}': the cluster file still has {}; delete the member there and generate",
                  name, member.client_url);
  }
  remove_member(client, admin, members, member.id);
}

bool remove_revoked_etcd_member(const ClientConfig& admin, const std::string& name,
                                const std::string& peer_url) {
  HttpsClient client(CredentialPaths(admin.credentials_directory).get_etcd_files(), {});
  const EtcdMembers members = list_members(client, admin);
  const auto entry = std::ranges::find_if(members, [&](const EtcdMember& member) {
    return member.name.empty() ? member.peer_url == peer_url : member.name == name;
  });
  if (entry == members.end() || members.size() == 1) {
    return false;
  }
  remove_member(client, admin, members, entry->id);
  return true;
}

}  // namespace flowdisk
