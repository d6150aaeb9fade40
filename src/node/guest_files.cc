#include "node/guest_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <iterator>

#include "base/types.h"
#include "linux/file_descriptor.h"
#include "linux/network/peer_process.h"
#include "linux/network/unix_socket.h"
#include "node/process_link.h"
#include "node/shared_segment.h"
#include "protocol/host_state.pb.h"

namespace flowdisk {
namespace {

Path get_guest_link(Path socket_path) { return socket_path.replace_extension(".guest"); }

Path get_write_access_path(Path socket_path) { return socket_path.replace_extension(".writer"); }

/// Keeps a record while its file cannot be written. Zeros are an empty record.
struct SegmentRecord {
  struct Slot {
    uint64_t size;
    std::array<char, 16 * kMiB> bytes;
  };

  static SegmentRecord& view_segment(SharedSegment& segment) {
    return *reinterpret_cast<SegmentRecord*>(segment.extend_bytes(sizeof(SegmentRecord)).data());
  }

  std::string load_contents() const {
    const Slot& slot = slots[store_count % 2];
    return {slot.bytes.data(), std::min<uint64_t>(slot.size, slot.bytes.size())};
  }

  /// A crash leaves the previous contents or the new ones.
  void store_contents(const std::string& contents) {
    Slot& slot = slots[(store_count + 1) % 2];
    slot.size = contents.copy(slot.bytes.data(), slot.bytes.size());
    std::atomic_ref(store_count).store(store_count + 1, std::memory_order_release);
  }

  uint64_t store_count;
  std::array<Slot, 2> slots;
};

std::string load_file(const Path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

/// Does not sync, because no connection outlives a reboot. Returns false after a failure, which
/// keeps the previous contents.
bool store_file(const Path& path, const std::string& contents) {
  std::error_code error;
  if (contents.empty()) {
    std::filesystem::remove(path, error);
    return true;
  }
  if (load_file(path) == contents) {
    return true;
  }
  const Path temporary_path = path.native() + ".new";
  std::filesystem::remove(temporary_path, error);
  // The contents name a client's command line.
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (write(file.get(), contents.data(), contents.size()) == std::ssize(contents) &&
      rename(temporary_path.c_str(), path.c_str()) == 0) {
    return true;
  }
  std::filesystem::remove(temporary_path, error);
  return false;
}

uint64_t parse_revision(const std::string& contents) {
  pb::StoredWriteAccess record;
  return record.ParseFromString(contents) ? record.revision() : 0;
}

std::string load_write_access(const std::string& socket_path) {
  const Path path = get_write_access_path(socket_path);
  const auto segment = SharedSegment::find_segment(path);
  // An agent of release 0.3.0 writes only the file.
  return std::ranges::max(
      {load_file(path), segment ? SegmentRecord::view_segment(*segment).load_contents() : ""}, {},
      parse_revision);
}

void store_write_access(const std::string& socket_path, const std::string& contents) {
  const Path path = get_write_access_path(socket_path);
  if (store_file(path, contents)) {
    if (const auto segment = SharedSegment::find_segment(path)) {
      segment->remove_segment();
    }
  } else if (const auto segment = SharedSegment::attach_segment(path)) {
    SegmentRecord::view_segment(**segment).store_contents(contents);
  } else {
    spdlog::warn("cannot write '{}', and {}; only the state file has the disk's write access",
                 path.native(), segment.error().message);
  }
}

}  // namespace

GuestLinks create_guest_links() {
  return {.load_process = [](const auto& path) { return load_process_link(get_guest_link(path)); },
          .store_process =
              [](const auto& path, const auto& process) {
                store_process_link(get_guest_link(path), process);
              },
          .load_write_access = load_write_access,
          .store_write_access = store_write_access};
}

bool is_former_writer(int socket) {
  pb::StoredWriteAccess record;
  if (!record.ParseFromString(load_write_access(get_socket_path(socket)))) {
    return false;
  }
  const auto get_rank = [](const pb::StoredWriteAccess::Connection& connection) {
    return std::pair(connection.age(), connection.serial_number());
  };
  const std::string process = identify_peer_instance(socket);
  bool has_written = false;
  for (const pb::StoredWriteAccess::Connection& connection : record.connections()) {
    if (connection.process() == process) {
      if (get_rank(connection) >= get_rank(record.writer())) {
        return false;
      }
      has_written |= connection.write_history() != 0;
    }
  }
  return has_written;
}

}  // namespace flowdisk
