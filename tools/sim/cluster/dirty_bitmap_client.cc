#include "sim/cluster/dirty_bitmap_client.h"

#include <deque>

namespace flowdisk::sim {
namespace {

constexpr size_t kGreetingBytes = 18;
constexpr size_t kReplyHeaderBytes = 20;
constexpr uint64_t kRequestBytes = 2 * kGiB;

class BlockingConnection final : private ConnectionHandler {
 public:
  BlockingConnection(ClientEnvironment environment, const std::string& socket_path,
                     Duration timeout)
      : simulation_(environment.process.get_simulation()),
        deadline_(simulation_.now() + timeout),
        connection_(environment.network.connect_unix(socket_path)) {
    connection_->set_handler(*this);
  }

  void send(const nbd::Encoder& message) { connection_->send(message.get_bytes()); }

  /// Returns nothing if the connection ends or times out first.
  std::optional<std::vector<std::byte>> receive(size_t byte_count) {
    const auto is_ready = [&] { return is_closed_ || input_.size() >= byte_count; };
    if (!is_ready()) {
      simulation_.run_until(is_ready, std::max<Duration>(deadline_ - simulation_.now(), 0s));
    }
    if (input_.size() < byte_count) {
      return std::nullopt;
    }
    const auto end = input_.begin() + static_cast<ptrdiff_t>(byte_count);
    std::vector<std::byte> bytes(input_.begin(), end);
    input_.erase(input_.begin(), end);
    return bytes;
  }

  /// Returns the type and the payload of an option's reply or of a chunk.
  std::optional<std::pair<uint32_t, std::vector<std::byte>>> receive_reply(bool is_chunk) {
    const auto header = receive(kReplyHeaderBytes);
    if (!header) {
      return std::nullopt;
    }
    const ByteSpan bytes = *header;
    const uint32_t type = is_chunk ? nbd::Decoder(bytes.subspan(6)).read<uint16_t>()
                                   : nbd::Decoder(bytes.subspan(12)).read<uint32_t>();
    return receive(nbd::Decoder(bytes.subspan(16)).read<uint32_t>())
        .transform(
            [&](std::vector<std::byte> payload) { return std::pair(type, std::move(payload)); });
  }

  /// Returns true once the server has acknowledged the option.
  bool negotiate(nbd::Option option, const nbd::Encoder& payload) {
    send(nbd::Encoder(nbd::kOptionMagic, option, static_cast<uint32_t>(payload.get_bytes().size()),
                      payload.get_bytes()));
    auto reply = receive_reply(false);
    while (reply && (reply->first == std::to_underlying(nbd::OptionReply::kInfo) ||
                     reply->first == std::to_underlying(nbd::OptionReply::kMetaContext))) {
      reply = receive_reply(false);
    }
    return reply && reply->first == std::to_underlying(nbd::OptionReply::kAck);
  }

 private:
  void handle_data(ByteSpan bytes) override {
    input_.insert(input_.end(), bytes.begin(), bytes.end());
  }
  void handle_closed(const Error& /*error*/) override { is_closed_ = true; }

  Simulation& simulation_;
  const Time deadline_;
  std::unique_ptr<Connection> connection_;
  std::deque<std::byte> input_;
  bool is_closed_ = false;
};

bool open_bitmap(BlockingConnection& connection, std::string_view name, std::string_view context) {
  if (!connection.receive(kGreetingBytes)) {
    return false;
  }
  const auto name_bytes = static_cast<uint32_t>(name.size());
  connection.send(nbd::Encoder(uint32_t{nbd::kHandshakeFixedNewstyle | nbd::kHandshakeNoZeroes}));
  return connection.negotiate(nbd::Option::kStructuredReply, nbd::Encoder()) &&
         connection.negotiate(nbd::Option::kSetMetaContext,
                              nbd::Encoder(name_bytes, name, uint32_t{1},
                                           static_cast<uint32_t>(context.size()), context)) &&
         connection.negotiate(nbd::Option::kGo, nbd::Encoder(name_bytes, name, uint16_t{0}));
}

}  // namespace

std::optional<std::vector<ByteRange>> read_dirty_bitmap(ClientEnvironment environment,
                                                        const SimDisk& reader,
                                                        const std::string& bitmap_name,
                                                        Duration timeout) {
  BlockingConnection connection(environment, reader.get_client().get_socket_path(), timeout);
  if (!open_bitmap(connection, reader.get_name(),
                   std::string(nbd::kDirtyBitmapPrefix) + bitmap_name)) {
    return std::nullopt;
  }
  std::vector<ByteRange> ranges;
  for (uint64_t offset = 0; offset < reader.get_size();) {
    connection.send(
        nbd::Encoder(nbd::kRequestMagic, uint16_t{0}, nbd::Command::kBlockStatus, offset, offset,
                     static_cast<uint32_t>(std::min(kRequestBytes, reader.get_size() - offset))));
    const auto chunk = connection.receive_reply(true);
    if (!chunk || chunk->first != std::to_underlying(nbd::ChunkType::kBlockStatus)) {
      return std::nullopt;
    }
    nbd::Decoder decoder(chunk->second);
    FLOWDISK_CHECK(decoder.read<uint32_t>() == nbd::kDirtyBitmapContextId);
    while (!decoder.is_complete()) {
      const ByteRange range{offset, decoder.read<uint32_t>()};
      if ((decoder.read<uint32_t>() & nbd::kStateDirty) != 0) {
        ranges.push_back(range);
      }
      FLOWDISK_CHECK(range.length > 0);
      offset = range.end();
    }
  }
  return ranges;
}

}  // namespace flowdisk::sim
