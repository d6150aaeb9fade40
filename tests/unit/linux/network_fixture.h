#pragma once

#include <deque>

#include "base/byte_prefix.h"
#include "linux/network/socket_network.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {

/// Consumes up to `remaining_bytes`.
struct RecordingDecoder final : StreamDecoder {
  void consume(ByteSpan& bytes) override {
    const ByteSpan prefix = take_prefix(bytes, remaining_bytes);
    consumed.append(reinterpret_cast<const char*>(prefix.data()), prefix.size());
    remaining_bytes -= prefix.size();
  }

  size_t remaining_bytes = 0;
  std::string consumed;
};

/// Owns a connection and records its events.
struct RecordedConnection final : ConnectionHandler {
  explicit RecordedConnection(std::unique_ptr<Connection> owned) : connection(std::move(owned)) {
    connection->set_handler(*this);
  }

  void send_text(std::string_view text) const { connection->send(std::as_bytes(std::span(text))); }

  void handle_connected() override { is_connected = true; }
  void handle_drained() override { ++drain_count; }

  std::shared_ptr<StreamDecoder> get_decoder() override {
    if (decoder_limit_bytes > 0) {
      EXPECT_EQ(decoder, nullptr) << "expected handle_data after each use of a decoder";
      decoder = std::make_shared<RecordingDecoder>();
      decoder->remaining_bytes = decoder_limit_bytes;
    }
    return decoder;
  }

  void handle_data(ByteSpan bytes) override {
    if (decoder) {
      decoded_bytes += decoder->consumed.size();
      received += std::exchange(decoder, nullptr)->consumed;
    }
    received.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (on_data) {
      on_data();
    }
  }

  void handle_closed(const Error& reason) override {
    EXPECT_FALSE(error.has_value());
    error = reason;
  }

  std::unique_ptr<Connection> connection;
  Task on_data;
  /// The bytes that each decoder consumes at most. With 0, there is no decoder.
  size_t decoder_limit_bytes = 0;
  std::shared_ptr<RecordingDecoder> decoder;
  size_t decoded_bytes = 0;
  bool is_connected = false;
  int drain_count = 0;
  std::string received;
  std::optional<Error> error;
};

/// A server that listens on `address`, and a host.
class NetworkFixture : public LoopFixture {
 protected:
  void start_networks(LinkKind kind = LinkKind::kData) {
    server_network = create_socket_network(*loop, server_config).value();
    host_network = create_socket_network(*loop, host_config).value();
    options.kind = kind;
    listener = server_network->listen(address, kind, make_accept_callback()).value();
  }

  Network::AcceptCallback make_accept_callback() {
    return [this](auto connection) { accepted.emplace_back(std::move(connection)); };
  }

  Error wait_for_close(const RecordedConnection& connection) {
    run_until([&] { return connection.error.has_value(); });
    return *connection.error;
  }

  NetworkConfig server_config{.tls = issue_certificate("server", "server-0")};
  NetworkConfig host_config{.tls = issue_certificate("host", "host-0")};
  ConnectOptions options{.peer = {Role::kServer, "server-0"}};
  const std::string address = reserve_address();
  std::unique_ptr<Network> server_network;
  std::unique_ptr<Network> host_network;
  std::unique_ptr<Listener> listener;
  std::deque<RecordedConnection> accepted;
};

}  // namespace flowdisk
