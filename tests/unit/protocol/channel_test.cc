#include "protocol/channel.h"

#include <gmock/gmock.h>

#include <string>
#include <vector>

namespace flowdisk {
namespace {

class RecordingConnection final : public Connection {
 public:
  void set_handler(ConnectionHandler& new_handler) override { handler = &new_handler; }
  void send(ByteSpan bytes) override { sent.insert(sent.end(), bytes.begin(), bytes.end()); }
  void send(Buffer buffer) override { send(buffer.span()); }
  size_t get_queued_bytes() const override { return 0; }
  void set_reading(bool) override {}
  const Identity& get_peer() const override { return peer; }

  ConnectionHandler* handler = nullptr;
  std::vector<std::byte> sent;
  Identity peer;
};

ByteSpan view_text(std::string_view text) { return std::as_bytes(std::span(text)); }
std::string copy_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

struct Endpoint {
  Endpoint() {
    auto owned = std::make_unique<RecordingConnection>();
    connection = owned.get();
    Channel::Callbacks callbacks;
    callbacks.on_frame = [this](Frame& frame) -> Result<> {
      frames.push_back(copy_text(frame.body) + "|" + copy_text(frame.payload.data.span()));
      return {};
    };
    callbacks.on_closed = [this](const Error& error) { errors.push_back(error.message); };
    channel = std::make_unique<Channel>(std::move(owned), std::move(callbacks));
  }

  RecordingConnection* connection;
  std::unique_ptr<Channel> channel;
  std::vector<std::string> frames;
  std::vector<std::string> errors;
};

std::vector<std::byte> encode_frames(int count) {
  Endpoint sender;
  for (int index = 0; index < count; ++index) {
    sender.channel->send(MessageType::kIoRequest, view_text("body"),
                         Payload::create(Buffer::copy_from(view_text("data"))));
  }
  return sender.connection->sent;
}

TEST(ChannelTest, BodyAboveTheLimitClosesOnlyItsConnection) {
  Endpoint sender;
  sender.channel->send(MessageType::kClient, view_text(std::string(kMaxFrameBodyBytes + 1, 'x')));
  Endpoint receiver;
  receiver.connection->handler->handle_data(sender.connection->sent);
  EXPECT_THAT(receiver.frames, testing::IsEmpty());
  EXPECT_THAT(receiver.errors, testing::ElementsAre(testing::HasSubstr("body_bytes 16777217")));
}

TEST(ChannelTest, ReassemblesFramesSplitAtAnyByte) {
  const std::vector<std::byte> stream = encode_frames(2);
  for (size_t split = 0; split <= stream.size(); ++split) {
    Endpoint receiver;
    receiver.connection->handler->handle_data(ByteSpan(stream).first(split));
    receiver.connection->handler->handle_data(ByteSpan(stream).subspan(split));
    EXPECT_THAT(receiver.frames, testing::ElementsAre("body|data", "body|data")) << split;
  }
}

TEST(ChannelTest, DeliversTheFramesOfItsDecoderUpToACorruptOne) {
  std::vector<std::byte> stream = encode_frames(4);
  stream[stream.size() / 4 * 3 - 1] ^= std::byte{1};
  for (size_t split = 0; split <= stream.size(); ++split) {
    Endpoint receiver;
    ByteSpan prefix = ByteSpan(stream).first(split);
    receiver.connection->handler->get_decoder()->consume(prefix);
    EXPECT_THAT(receiver.frames, testing::IsEmpty());
    receiver.connection->handler->handle_data(ByteSpan(stream).subspan(split - prefix.size()));
    EXPECT_THAT(receiver.frames, testing::ElementsAre("body|data", "body|data")) << split;
    EXPECT_THAT(receiver.errors, testing::ElementsAre(testing::HasSubstr("wrong checksum")));
  }
}

TEST(ChannelTest, DeliversNoFrameWithAFlippedBit) {
  const std::vector<std::byte> frame = encode_frames(1);
  for (size_t bit = 0; bit < frame.size() * 8; ++bit) {
    std::vector<std::byte> stream = frame;
    stream[bit / 8] ^= std::byte{1} << bit % 8;
    Endpoint receiver;
    receiver.connection->handler->handle_data(stream);
    EXPECT_THAT(receiver.frames, testing::IsEmpty()) << bit;
  }
}

TEST(ChannelTest, RefusesABadHeaderBeforeItsBodyArrives) {
  const std::vector<std::pair<FrameHeader, std::string>> cases = {
      {{.wire_version = 999}, "wire_version 999"},
      {{.wire_version = kWireVersion, .body_bytes = kMaxFrameBodyBytes + 1}, "body_bytes 16777217"},
      {{.wire_version = kWireVersion, .data_bytes = kMaxFragmentBytes + 1}, "data_bytes 65537"}};
  for (const auto& [header, expected_message] : cases) {
    Endpoint receiver;
    receiver.connection->handler->handle_data(view_bytes(header));
    EXPECT_THAT(receiver.errors, testing::ElementsAre(testing::HasSubstr(expected_message)));
  }
}

}  // namespace
}  // namespace flowdisk
