// An NBD client that sends arbitrary bytes over the simulated network.
#pragma once

#include <vector>

#include "nbd/wire.h"
#include "sim/runtime/network.h"

namespace flowdisk::nbd {

struct SimpleReply {
  uint64_t cookie = 0;
  uint32_t error = 0;

  bool operator==(const SimpleReply&) const = default;
};

class RawClient final : private ConnectionHandler {
 public:
  RawClient(sim::Simulation& simulation, std::unique_ptr<Connection> new_connection)
      : connection(std::move(new_connection)), simulation_(simulation) {
    connection->set_handler(*this);
  }

  void send_fields(const auto&... fields) const {
    connection->send(Encoder(fields...).get_bytes());
  }

  /// Returns fewer than `byte_count` bytes after a close or `timeout`.
  std::vector<std::byte> receive_bytes(size_t byte_count, Duration timeout = 10s) {
    simulation_.run_until([&] { return received.size() >= byte_count || is_closed; }, timeout);
    const auto end = received.begin() + std::min(byte_count, received.size());
    std::vector<std::byte> bytes(received.begin(), end);
    received.erase(received.begin(), end);
    return bytes;
  }

  void exchange_greeting() {
    receive_bytes(18);
    send_fields(uint32_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes});
  }

  void send_option(Option option, const Encoder& data = Encoder()) const {
    send_fields(kOptionMagic, option, static_cast<uint32_t>(data.get_bytes().size()),
                data.get_bytes());
  }

  /// Enters the transmission phase with simple replies. Returns the export size.
  uint64_t negotiate_export() {
    exchange_greeting();
    send_option(Option::kExportName);
    return Decoder(receive_bytes(10)).read<uint64_t>();
  }

  void send_request(Command command, uint64_t cookie, ByteRange range, uint16_t flags = 0) const {
    send_fields(kRequestMagic, flags, command, cookie, range.offset,
                static_cast<uint32_t>(range.length));
    if (command == Command::kWrite && range.length > 0) {
      connection->send(Buffer::allocate_zeroed(range.length));
    }
  }

  /// Returns nothing after a close or `timeout`.
  std::optional<SimpleReply> receive_reply(Duration timeout = 10s) {
    const std::vector<std::byte> bytes = receive_bytes(16, timeout);
    Decoder decoder(bytes);
    if (decoder.read<uint32_t>() != kSimpleReplyMagic) {
      return std::nullopt;
    }
    const auto error = decoder.read<uint32_t>();
    return SimpleReply{decoder.read<uint64_t>(), error};
  }

  std::unique_ptr<Connection> connection;
  std::vector<std::byte> received;
  bool is_closed = false;

 private:
  void handle_data(ByteSpan bytes) override {
    received.insert(received.end(), bytes.begin(), bytes.end());
  }
  void handle_closed(const Error& /*error*/) override { is_closed = true; }

  sim::Simulation& simulation_;
};

}  // namespace flowdisk::nbd
