#include "manager/peers/host_process_table.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxHolderProblemBytes = 512;

}  // namespace

void HostProcessTable::handle_host_connected(const std::string& host) {
  Host& entry = hosts_[host];
  entry.holder_problem.clear();
  entry.connection.set_leader_epoch(leader_epoch_);
  entry.connection.set_number(entry.connection.number() + 1);
  pb::ControlMessage message;
  *message.mutable_host_connection() = entry.connection;
  peers_.send_to_host(host, message);
}

void HostProcessTable::handle_confirmation(const std::string& host,
                                           const pb::HostConnection& connection) {
  if (pb::HostConnection& latest = hosts_[host].connection;
      connection.number() == latest.number()) {
    latest.set_confirmed_number(latest.number());
  }
}

// An agent of release 0.3.0 returns no `pb::HostConnection`.
bool HostProcessTable::has_upgraded_agent(const std::string& host) const {
  const Host* entry = find_value(hosts_, host);
  return entry != nullptr && entry->connection.confirmed_number() == entry->connection.number() &&
         peers_.is_connected(Role::kHost, host);
}

void HostProcessTable::set_holder_problem(const std::string& host, const std::string& problem) {
  hosts_[host].holder_problem = problem.substr(0, kMaxHolderProblemBytes);
}

std::string HostProcessTable::get_holder_problem(const std::string& host) const {
  const auto entry = hosts_.find(host);
  return entry != hosts_.end() ? entry->second.holder_problem : "";
}

}  // namespace flowdisk
