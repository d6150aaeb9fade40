#include "node/holder_process.h"

#include <future>
#include <thread>

#include "config/failure.h"
#include "node/device_setup.h"
#include "node/orphaned_guests.h"
#include "node/replay_log_storage.h"

namespace flowdisk {

std::unique_ptr<SocketHolder> start_socket_holder(const NodeEntry& node) {
  if (node.role != NodeRole::kHost) {
    return nullptr;
  }
  return get_or_throw(SocketHolder::start_process(
      {node.state_directory.native(), node.socket_directory.native()}, update_device_setup));
}

void run_socket_holder(std::span<char* const> arguments) {
  if (arguments.size() != 2) {
    throw Failure("{} has {} arguments, expected the state directory and the socket directory",
                  kSocketHolderName, arguments.size());
  }
  const Path state_directory = arguments[0];
  const Path socket_directory = arguments[1];
  SocketInbox inbox = get_or_throw(SocketInbox::open_inbox());
  StalledLogSaver saver =
      create_stalled_log_saver(state_directory, socket_directory, inbox.get_id());
  std::promise<void> agent_end;
  // A file system that hangs must not delay the guests.
  std::thread log_thread([&, end = agent_end.get_future()] {
    while (end.wait_for(kAgentHeartbeatInterval) == std::future_status::timeout) {
      saver.check_agent(inbox.get_heartbeat_count());
    }
    if (ReplayLogStorage(state_directory, socket_directory).save_orphaned_records()) {
      saver.remove_file();
    }
  });
  serve_orphaned_guests(inbox, socket_directory.native(), [&] { agent_end.set_value(); });
  log_thread.join();
  // `ReplayLogStorage` may have left a thread in a write that hangs.
  _exit(0);
}

}  // namespace flowdisk
