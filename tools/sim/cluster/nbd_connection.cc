#include "sim/cluster/nbd_connection.h"

#include <algorithm>

namespace flowdisk::sim {
namespace {

constexpr size_t kGreetingBytes = 18;
constexpr size_t kExportInfoBytes = 10;
constexpr size_t kReplyHeaderBytes = 16;

}  // namespace

NbdConnection::NbdConnection(std::unique_ptr<Connection> connection, std::string export_name,
                             Observer& observer)
    : connection_(std::move(connection)),
      export_name_(std::move(export_name)),
      observer_(observer),
      expected_bytes_(kGreetingBytes) {
  connection_->set_handler(*this);
}

void NbdConnection::send_request(nbd::Command command, uint64_t cookie, ByteRange range,
                                 Buffer data, uint16_t flags) {
  if (command == nbd::Command::kRead) {
    read_lengths_[cookie] = range.length;
  }
  connection_->send(nbd::Encoder(nbd::kRequestMagic, flags, command, cookie, range.offset,
                                 static_cast<uint32_t>(range.length))
                        .get_bytes());
  connection_->send(std::move(data));
}

void NbdConnection::handle_data(ByteSpan bytes) {
  const std::weak_ptr<void> token = lifetime_.get_token();
  while (!bytes.empty() && !token.expired()) {
    const ByteSpan part = bytes.first(std::min(bytes.size(), expected_bytes_ - partial_.size()));
    bytes = bytes.subspan(part.size());
    if (part.size() == expected_bytes_) {
      handle_message(part);
      continue;
    }
    partial_.insert(partial_.end(), part.begin(), part.end());
    if (partial_.size() == expected_bytes_) {
      handle_message(std::exchange(partial_, {}));
    }
  }
}

void NbdConnection::handle_message(ByteSpan message) {
  nbd::Decoder decoder(message);
  switch (phase_) {
    case Phase::kGreeting:
      FLOWDISK_CHECK(decoder.read<uint64_t>() == nbd::kGreetingMagic);
      connection_->send(
          nbd::Encoder(uint32_t{nbd::kHandshakeFixedNewstyle | nbd::kHandshakeNoZeroes},
                       nbd::kOptionMagic, nbd::Option::kExportName,
                       static_cast<uint32_t>(export_name_.size()), std::string_view(export_name_))
              .get_bytes());
      expect_message(Phase::kExportInfo, kExportInfoBytes);
      break;
    case Phase::kExportInfo:
      expect_message(Phase::kReplyHeader, kReplyHeaderBytes);
      observer_.handle_negotiated();
      break;
    case Phase::kReplyHeader: {
      FLOWDISK_CHECK(decoder.read<uint32_t>() == nbd::kSimpleReplyMagic);
      const auto error_number = decoder.read<uint32_t>();
      const auto cookie = decoder.read<uint64_t>();
      if (const auto read = read_lengths_.extract(cookie);
          read && error_number == 0 && read.mapped() > 0) {
        read_cookie_ = cookie;
        expect_message(Phase::kReadData, read.mapped());
      } else {
        observer_.handle_reply(cookie, error_number, {});
      }
      break;
    }
    case Phase::kReadData:
      expect_message(Phase::kReplyHeader, kReplyHeaderBytes);
      observer_.handle_reply(read_cookie_, 0, message);
      break;
  }
}

void NbdConnection::expect_message(Phase phase, size_t byte_count) {
  phase_ = phase;
  expected_bytes_ = byte_count;
}

}  // namespace flowdisk::sim
