#include "host/export_list_server.h"

#include "host/state_store.h"

namespace flowdisk {
namespace {

/// Beyond this a new connection closes the oldest one that has not read its reply.
constexpr size_t kMaxReplyCount = 64;

}  // namespace

struct ExportListServer::Reply final : ConnectionHandler {
  void handle_data(ByteSpan) override {}
  void handle_drained() override { connection.reset(); }
  void handle_closed(const Error&) override { connection.reset(); }

  std::unique_ptr<Connection> connection;
};

std::string get_export_list_path(std::string_view socket_directory) {
  // No disk name starts with a dot.
  return fmt::format("{}/.exports", socket_directory);
}

ExportListServer::ExportListServer(EventLoop& loop, Network& network,
                                   std::string_view socket_directory, const HostAgent& agent)
    : network_(network),
      path_(get_export_list_path(socket_directory)),
      agent_(agent),
      listen_timer_(loop, [this] { start_listening(); }) {
  // Follows the `Timer::start_soon` in which the agent restores its exports.
  listen_timer_.start_after(0s);
}

ExportListServer::~ExportListServer() = default;

void ExportListServer::start_listening() {
  listen_timer_.start_after(host::kFileRetryInterval);
  if (listener_ != nullptr && listener_->is_reachable()) {
    return;
  }
  if (auto listener =
          network_.listen_unix(path_, std::bind_front(&ExportListServer::send_list, this))) {
    listener_ = std::move(*listener);
  }
}

void ExportListServer::send_list(std::unique_ptr<Connection> connection) {
  const std::string list = agent_.list_exports().SerializeAsString();
  if (list.empty()) {
    return;
  }
  replies_.remove_if([](const Reply& reply) { return reply.connection == nullptr; });
  if (replies_.size() == kMaxReplyCount) {
    replies_.pop_front();
  }
  Reply& reply = replies_.emplace_back();
  reply.connection = std::move(connection);
  reply.connection->set_handler(reply);
  reply.connection->send(std::as_bytes(std::span(list)));
}

}  // namespace flowdisk
