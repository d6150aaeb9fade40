#include "sim/cluster/disk.h"

#include <algorithm>
#include <filesystem>

namespace flowdisk::sim {

DiskClient& SimDisk::connect_client(const std::string& host, const std::string& socket_path) {
  history_.record.info.host = host;
  queue_depth_ = 0;
  std::filesystem::path path = socket_path;
  if (uses_vhost_user_) {
    path.replace_extension(DiskClient::kVhostUserExtension);
  }
  return *clients_.emplace_back(
      std::make_unique<DiskClient>(environment_, history_, path, clients_.size()));
}

DiskClient& SimDisk::connect_reader(const std::string& socket_path) {
  return *readers_.emplace_back(
      std::make_unique<DiskClient>(environment_, history_, socket_path, clients_.size() - 1));
}

void SimDisk::use_vhost_user() {
  uses_vhost_user_ = true;
  get_client().close();
  connect_client(history_.record.info.host, get_client().get_socket_path());
}

void SimDisk::close_clients(const std::string& socket_directory) {
  for (const auto& client : clients_) {
    if (client->get_socket_path().starts_with(socket_directory + "/")) {
      client->close();
    }
  }
}

Workload& SimDisk::start_workload(WorkloadOptions options) {
  if (options.range.length == 0) {
    options.range = {0, size_bytes_};
  }
  check::DiskInfo& info = history_.record.info;
  info.is_paced = options.rate > 0 && (queue_depth_ == 0 || info.is_paced);
  queue_depth_ += options.queue_depth;
  info.queue_depth = queue_depth_;
  get_client().set_queue_depth(queue_depth_);
  return *workloads_.emplace_back(
      std::make_unique<Workload>(environment_.process, get_client(), std::move(options)));
}

void SimDisk::stop_workloads() {
  workloads_.clear();
  queue_depth_ = 0;
  for (const auto& client : clients_) {
    client->cancel_queued_requests();
  }
}

bool SimDisk::write_range(ByteRange range, Duration timeout) {
  return transfer_range(check::RequestType::kWrite, range, timeout);
}

bool SimDisk::read_range(ByteRange range, Duration timeout) {
  return transfer_range(check::RequestType::kRead, range, timeout);
}

const check::DiskRecord& SimDisk::get_record() {
  history_.record.end_time = environment_.process.get_simulation().get_elapsed();
  return history_.record;
}

bool SimDisk::transfer_range(check::RequestType type, ByteRange range, Duration timeout) {
  for (uint64_t offset = range.offset; offset < range.end(); offset += kMiB) {
    if (!get_client().execute_request(type, {offset, std::min(kMiB, range.end() - offset)},
                                      timeout)) {
      return false;
    }
  }
  return true;
}

}  // namespace flowdisk::sim
