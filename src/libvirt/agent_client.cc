#include "libvirt/agent_client.h"

#include <sys/socket.h>

#include "base/polling.h"
#include "config/failure.h"
#include "host/export_list_server.h"
#include "linux/file_descriptor.h"
#include "linux/network/socket_address.h"

namespace flowdisk::libvirt {
namespace {

constexpr Duration kAgentTimeout = 30s;
constexpr Duration kRetryInterval = 100ms;

/// Sets `errno` on a failure.
bool read_exports(const sockaddr_un& address, pb::ExportList& exports) {
  const FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval timeout{.tv_sec = kAgentTimeout / 1s};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    setsockopt(connection.get(), SOL_SOCKET, option, &timeout, sizeof(timeout));
  }
  return connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
             0 &&
         exports.ParseFromFileDescriptor(connection.get());
}

pb::ExportList fetch_exports(const Path& socket_directory) {
  const std::string path = get_export_list_path(socket_directory.native());
  const sockaddr_un address = get_or_throw(make_unix_address(path));
  pb::ExportList exports;
  if (!poll_until([&] { return read_exports(address, exports); }, kAgentTimeout, kRetryInterval)) {
    throw Failure("the host agent has not answered on '{}' within {} s: {}", path,
                  kAgentTimeout / 1s, describe_errno());
  }
  return exports;
}

}  // namespace

Export fetch_export(const Path& socket_directory, const std::string& disk, Duration timeout,
                    absl::FunctionRef<bool(const Export&)> is_final) {
  Export result;
  const auto fetch_once = [&] {
    const pb::ExportList list = fetch_exports(socket_directory);
    const auto entry = std::ranges::find(list.exports(), disk, &Export::disk_name);
    result = entry != list.exports().end() ? *entry : Export();
    return is_final(result);
  };
  poll_until(fetch_once, timeout, kRetryInterval);
  return result;
}

}  // namespace flowdisk::libvirt
