#include "sim/cluster/block_client.h"

namespace flowdisk::sim {

BlockClient::BlockClient(SimCluster& cluster, const std::string& socket_path)
    : cluster_(cluster),
      connection_(cluster.get_client_environment().network.connect_unix(socket_path), "", *this) {
  cluster.get_simulation().run_until([&] { return is_connected(); }, 10s);
}

void BlockClient::start_read(size_t index, Task on_done) {
  on_reply_ = std::move(on_done);
  connection_.send_request(nbd::Command::kRead, 0, {index * kCharacterBytes, kCharacterBytes}, {},
                           0);
}

void BlockClient::start_write(size_t index, char character, Task on_done) {
  Buffer data = Buffer::allocate(kCharacterBytes);
  std::fill_n(data.data(), data.size(), static_cast<std::byte>(character));
  on_reply_ = std::move(on_done);
  connection_.send_request(nbd::Command::kWrite, 0, {index * kCharacterBytes, kCharacterBytes},
                           std::move(data), 0);
}

bool BlockClient::write_block(size_t index, char character) {
  start_write(index, character, nullptr);
  return wait_for_reply() && reply_ != '!';
}

std::string BlockClient::read_characters(size_t block_count) {
  std::string text;
  for (size_t index = 0; index < block_count; ++index) {
    read_block(index);
    text += reply_.value_or('!');
  }
  return text;
}

std::string BlockClient::read_block(size_t index) {
  data_.clear();
  start_read(index, nullptr);
  wait_for_reply();
  return data_;
}

bool BlockClient::wait_for_reply() {
  reply_.reset();
  return cluster_.get_simulation().run_until([&] { return reply_.has_value(); }, 20s);
}

void BlockClient::handle_reply(uint64_t /*cookie*/, uint32_t error_number, ByteSpan data) {
  const std::byte first = data.empty() ? std::byte{} : data.front();
  data_.assign(reinterpret_cast<const char*>(data.data()), data.size());
  if (error_number != 0) {
    reply_ = '!';
  } else if (std::ranges::count(data, first) != std::ssize(data)) {
    reply_ = '?';
  } else {
    reply_ = first == std::byte{} ? '.' : static_cast<char>(first);
  }
  if (on_reply_) {
    std::exchange(on_reply_, nullptr)();
  }
}

}  // namespace flowdisk::sim
