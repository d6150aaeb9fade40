// One libnbd handle. Its address is an NBD URI.
#pragma once

#include <deque>

#include "load/connection.h"

struct nbd_handle;

namespace flowdisk::load {

class NbdConnection final : public Connection {
 public:
  using Connection::Connection;
  ~NbdConnection() override { close_connection(); }

  void open_connection(const std::string& address) override;
  void close_connection() override;
  void handle_events(uint32_t events) override;
  void send_request(const check::Request& request, uint32_t request_index,
                    const check::SectorStamper& stamper) override;

  std::vector<uint32_t> list_in_flight_requests() const override;
  size_t get_in_flight_count() const override { return commands_.size() - free_commands_.size(); }
  bool is_open() const override { return handle_ != nullptr; }
  bool is_ready() const override { return is_ready_; }

 private:
  struct Command {
    NbdConnection* connection = nullptr;
    bool is_in_flight = false;
    uint32_t request_index = 0;
    std::vector<uint8_t> buffer;
    std::span<uint8_t> data;
  };

  static int handle_completion(void* command_pointer, int* error_number);
  void finish_command(Command& command, int error_number);
  /// Follows every libnbd call that runs the handle's state machine.
  void update_state(int64_t call_result);

  nbd_handle* handle_ = nullptr;
  bool is_ready_ = false;
  uint32_t registered_events_ = 0;
  std::deque<Command> commands_;
  std::vector<Command*> free_commands_;
};

}  // namespace flowdisk::load
