// Tells local programs the agent's exports, so that a VM starts without a manager.
#pragma once

#include <list>

#include "host/host_agent.h"

namespace flowdisk {

std::string get_export_list_path(std::string_view socket_directory);

/// Writes one `pb::ExportList` to each connection, and closes it. Retries for as long as the socket
/// cannot be created.
class ExportListServer {
 public:
  ExportListServer(EventLoop& loop, Network& network, std::string_view socket_directory,
                   const HostAgent& agent);
  ~ExportListServer();

 private:
  struct Reply;

  void start_listening();
  void send_list(std::unique_ptr<Connection> connection);

  Network& network_;
  const std::string path_;
  const HostAgent& agent_;
  std::list<Reply> replies_;
  std::unique_ptr<Listener> listener_;
  Timer listen_timer_;
};

}  // namespace flowdisk
