// Stores which connections to a disk may write, for the next agent process.
#pragma once

#include <string>

#include "frontend/write_access.h"
#include "host/host_context.h"

namespace flowdisk::host {

/// The copy in `GuestLinks` is current at any crash. The one in the state file is saved lazily, and
/// serves if the socket directory is full or has been deleted.
class WriteAccessRecord final : public frontend::WriteAccessStore {
 public:
  /// Keeps `stored.write_access` current. `may_be_resumed` says that an earlier process may have
  /// served the export.
  WriteAccessRecord(HostContext& context, pb::StoredDisk& stored, std::string socket_path,
                    bool may_be_resumed);

  frontend::WriteAccessState load_state() override;
  void save_state(const frontend::WriteAccessState& state) override;
  bool is_process_running(const std::string& process) override {
    return context_.is_process_running(process);
  }
  std::string describe_process(const std::string& process) override {
    return context_.describe_process(process);
  }
  /// Also restores a file that was deleted.
  void store_file() const;
  /// Call it before the export ends.
  void remove_file() const { context_.guest_links.store_write_access(socket_path_, ""); }

 private:
  HostContext& context_;
  pb::StoredDisk& stored_;
  const std::string socket_path_;
};

}  // namespace flowdisk::host
