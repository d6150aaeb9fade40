#include "manager/peers/client_table.h"

namespace flowdisk {

void ClientTable::handle_host_connected(const std::string& host) {
  hosts_[host] = {.request_id = last_request_id_};
}

void ClientTable::handle_report(const std::string& host, const pb::ClientReport& report) {
  Host& entry = hosts_.at(host);
  entry.request_id = std::max(entry.request_id, report.request_id());
  entry.has_reported = true;
  entry.client_counts.clear();
  entry.vhost_user_disks.clear();
  // After a restore, the catalog learns of an attachment later than this report.
  for (const pb::ClientReport::Export& reported : report.exports()) {
    entry.client_counts[reported.disk()] = reported.client_count();
    if (reported.has_vhost_user_client()) {
      entry.vhost_user_disks.insert(reported.disk());
    }
  }
}

uint64_t ClientTable::request_reports(const std::vector<std::string>& hosts) {
  pb::ControlMessage message;
  message.mutable_client_report_request()->set_id(++last_request_id_);
  for (const std::string& host : hosts) {
    peers_.send_to_host(host, message);
  }
  return last_request_id_;
}

std::optional<uint32_t> ClientTable::find_client_count(const std::string& host, DiskId disk,
                                                       uint64_t request_id) const {
  const Host* entry = find_value(hosts_, host);
  if (entry == nullptr || !entry->has_reported || entry->request_id < request_id) {
    return std::nullopt;
  }
  const uint32_t* client_count = find_value(entry->client_counts, disk);
  return client_count != nullptr ? *client_count : 0;
}

bool ClientTable::has_vhost_user_client(const pb::DiskRecord& disk) const {
  const Host* entry = find_value(hosts_, disk.host());
  return entry != nullptr && entry->vhost_user_disks.contains(disk.id());
}

}  // namespace flowdisk
