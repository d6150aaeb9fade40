// The exports that a stopped domain had and did not end itself. The domain may have been fenced, so
// its saved state may continue only on those exports, or if they outlasted the domain and ended
// without force. The records survive a reboot.
#pragma once

#include <optional>

#include "config/files.h"

namespace flowdisk::libvirt {

struct StopRecord {
  Path socket_path;
  /// At the domain's stop.
  bool did_socket_exist = false;
};

/// The methods throw.
class StopRecords {
 public:
  StopRecords(Path directory, std::string uuid)
      : directory_(std::move(directory)), uuid_(std::move(uuid)) {}

  Path get_path(const std::string& disk) const { return directory_ / (uuid_ + "." + disk); }

  void store_socket(const std::string& disk, const Path& socket_path) const {
    create_directory_tree(directory_);
    write_private_file(
        get_path(disk),
        socket_path.native() + (std::filesystem::exists(socket_path) ? "\nexisted\n" : ""));
  }

  std::optional<StopRecord> find_socket(const std::string& disk) const {
    const Path path = get_path(disk);
    if (!std::filesystem::exists(path)) {
      return std::nullopt;
    }
    const std::string contents = read_file(path);
    const size_t line_end = contents.find('\n');
    return StopRecord{contents.substr(0, line_end), line_end != std::string::npos};
  }

  void remove_socket(const std::string& disk) const {
    std::filesystem::remove(get_path(disk));
    std::filesystem::remove(get_check_path(disk));
  }

  /// The mark says that the domain's last run on this host ended in a save. A failed start keeps
  /// it.
  void store_save_mark(const std::string& disk) const {
    create_directory_tree(directory_);
    write_private_file(get_save_mark_path(disk), "saved\n");
  }
  bool has_save_mark(const std::string& disk) const {
    return std::filesystem::exists(get_save_mark_path(disk));
  }
  void remove_save_mark(const std::string& disk) const {
    std::filesystem::remove(get_save_mark_path(disk));
  }

  /// A manager has listed no fenced host while the disk had the export with `socket_path`. A forced
  /// move to this host gives it another export.
  void store_checked_socket(const std::string& disk, const Path& socket_path) const {
    create_directory_tree(directory_);
    write_private_file(get_check_path(disk), socket_path.native());
  }
  bool is_socket_checked(const std::string& disk, const Path& socket_path) const {
    const Path path = get_check_path(disk);
    return std::filesystem::exists(path) && read_file(path) == socket_path.native();
  }

 private:
  Path get_check_path(const std::string& disk) const { return get_path(disk + "+checked"); }
  Path get_save_mark_path(const std::string& disk) const { return get_path(disk + "+saved"); }

  const Path directory_;
  const std::string uuid_;
};

}  // namespace flowdisk::libvirt
