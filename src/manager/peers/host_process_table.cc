#include "manager/peers/host_process_table.h"

#include "manager/catalog/catalog_keys.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxHolderProblemBytes = 512;

}  // namespace

HostProcessTable::HostProcessTable(Leadership& leadership, const Catalog& catalog, PeerTable& peers,
                                   const NameMap<uint64_t>& stored_numbers)
    : leadership_(leadership), catalog_(catalog), peers_(peers) {
  for (const auto& [host, number] : stored_numbers) {
    hosts_[host].connection.set_confirmed_number(number);
  }
}

void HostProcessTable::handle_host_connected(const std::string& host) {
  Host& entry = hosts_[host];
  entry.holder_problem.clear();
  entry.has_returned_connection = false;
  entry.connection.set_number(leadership_.allocate_revision());
  pb::ControlMessage message;
  *message.mutable_host_connection() = entry.connection;
  peers_.send_to_host(host, message);
}

void HostProcessTable::handle_confirmation(const std::string& host,
                                           const pb::HostConnection& connection) {
  if (Host& entry = hosts_[host]; connection.number() == entry.connection.number()) {
    entry.has_returned_connection = true;
    confirm_connection(host);
  }
}

void HostProcessTable::confirm_connection(const std::string& host) {
  pb::HostConnection& latest = hosts_[host].connection;
  if (latest.confirmed_number() == latest.number()) {
    return;
  }
  const bool was_absent = is_absent_since_restore(host);
  latest.set_confirmed_number(latest.number());
  // An earlier process cannot have a write of a disk that the host gets only later.
  if (was_absent || !catalog_.get_host_disks(host).empty()) {
    uncommitted_hosts_.insert(host);
    commit_numbers();
  }
}

void HostProcessTable::commit_numbers() {
  if (is_committing_ || uncommitted_hosts_.empty()) {
    return;
  }
  MetadataTransaction transaction;
  while (!uncommitted_hosts_.empty() && transaction.mutations.size() < kMaxLeaderMutations) {
    const std::string host = uncommitted_hosts_.extract(uncommitted_hosts_.begin()).value();
    transaction.mutations.push_back(
        {make_key(kHostConnectionPrefix, host),
         std::to_string(hosts_.at(host).connection.confirmed_number())});
  }
  is_committing_ = true;
  leadership_.commit(std::move(transaction), lifetime_.guard([this](const Result<int64_t>&) {
    is_committing_ = false;
    commit_numbers();
  }));
}

bool HostProcessTable::is_absent_since_restore(const std::string& host) const {
  const Host* entry = find_value(hosts_, host);
  return (entry != nullptr ? entry->connection.confirmed_number() : 0) <
         make_revision(leadership_.get_leader().restore_epoch(), 0);
}

// An agent of release 0.3.0 returns no `pb::HostConnection`.
bool HostProcessTable::has_upgraded_agent(const std::string& host) const {
  const Host* entry = find_value(hosts_, host);
  return entry != nullptr && entry->has_returned_connection &&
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
