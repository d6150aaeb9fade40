#include "protocol/channel.h"
#include "protocol/client.pb.h"
#include "simulation/host_support.h"

namespace flowdisk::sim {
namespace {

TEST(UnreadReplies, ServerAnswersABatchOfRequestsOnlyAsItsPeerReads) {
  SimCluster cluster({.layout = {.group_count = 2048}});
  ServerNode& server = cluster.get_server(0);
  SimProcess process(cluster.get_simulation(), "reader");
  const auto network = cluster.get_network().attach(process, {Role::kHost, "reader"});
  size_t reply_count = 0;
  size_t current_reply_count = 0;
  const auto on_frame = [&](Frame& frame) -> Result<> {
    pb::ClientMessage message;
    if (frame.parse(message) && message.has_map_reply()) {
      ++reply_count;
      current_reply_count += message.map_reply().map().epoch() == cluster.get_map().epoch() ? 1 : 0;
    }
    return {};
  };
  Channel channel(network->connect(server.config.listen_addresses.front(),
                                   {.peer = {Role::kServer, server.get_name()}}),
                  {.on_frame = on_frame, .on_closed = [](const Error&) { ADD_FAILURE(); }});
  cluster.run_for(100ms);
  channel.set_reading(false);
  const size_t map_bytes = cluster.get_map().ByteSizeLong();
  const size_t request_count = 64 * kMiB / map_bytes;
  pb::ClientMessage request;
  request.mutable_map_request();
  for (size_t index = 0; index < request_count; ++index) {
    channel.send(MessageType::kClient, request);
  }
  cluster.run_for(1s);

  // The replies that the server has already queued have the previous map.
  call_api_checked(cluster, "PUT", "/v1/servers/server-1",
                   {{"addresses", cluster.get_server(1).config.listen_addresses}});
  cluster.run_for(3s);
  channel.set_reading(true);
  ASSERT_TRUE(cluster.wait_until([&] { return reply_count == request_count; }, 10s));
  EXPECT_LT((reply_count - current_reply_count) * map_bytes, 24 * kMiB);
}

}  // namespace
}  // namespace flowdisk::sim
