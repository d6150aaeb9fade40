// The client side of one NBD connection, with simple replies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string_view>
#include <vector>

#include "base/lifetime.h"
#include "nbd/wire.h"
#include "runtime/network.h"

namespace flowdisk::sim {

/// Any callback may destroy the connection.
class NbdConnection final : private ConnectionHandler {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_negotiated() = 0;
    virtual void handle_reply(uint64_t cookie, uint32_t error_number, ByteSpan data) = 0;
    virtual void handle_disconnected() = 0;
  };

  NbdConnection(std::unique_ptr<Connection> connection, std::string export_name,
                Observer& observer);

  bool is_negotiated() const { return phase_ == Phase::kReplyHeader || phase_ == Phase::kReadData; }
  /// Requires `is_negotiated()`.
  void send_request(nbd::Command command, uint64_t cookie, ByteRange range, Buffer data,
                    uint16_t flags);

 private:
  enum class Phase : uint8_t { kGreeting, kExportInfo, kReplyHeader, kReadData };

  void handle_data(ByteSpan bytes) override;
  void handle_closed(const Error& /*error*/) override { observer_.handle_disconnected(); }
  void handle_message(ByteSpan message);
  void expect_message(Phase phase, size_t byte_count);

  std::unique_ptr<Connection> connection_;
  std::string export_name_;
  Observer& observer_;
  Phase phase_ = Phase::kGreeting;
  size_t expected_bytes_;
  std::vector<std::byte> partial_;
  uint64_t read_cookie_ = 0;
  absl::flat_hash_map<uint64_t, size_t> read_lengths_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::sim
