#include "sim/cluster/disk_client.h"

#include <array>
#include <cerrno>
#include <cstring>

namespace flowdisk::sim {
namespace {

constexpr Duration kReconnectDelay = 50ms;
/// Indexed by `check::RequestType`.
constexpr std::array kCommands{nbd::Command::kRead, nbd::Command::kWrite, nbd::Command::kTrim,
                               nbd::Command::kWriteZeroes, nbd::Command::kFlush};
constexpr std::array<uint32_t, 5> kVirtioTypes{VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT,
                                               VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES,
                                               VIRTIO_BLK_T_FLUSH};

}  // namespace

DiskClient::DiskClient(ClientEnvironment environment, DiskHistory& history, std::string socket_path,
                       uint16_t owner)
    : environment_(environment),
      history_(history),
      socket_path_(std::move(socket_path)),
      owner_(owner),
      connect_timer_(environment.process, [this] {
        NbdConnection::Observer& observer = *this;
        connection_ = std::make_unique<NbdConnection>(
            environment_.network.connect_unix(socket_path_, process_name_),
            history_.record.info.name, observer);
      }) {
  if (environment_.named_processes != nullptr) {
    process_name_ = environment_.named_processes->start_process();
  }
  if (socket_path_.ends_with(kVhostUserExtension)) {
    start_guest();
  } else {
    connect_timer_.start_soon();
  }
}

void DiskClient::start_guest() {
  guest_.emplace(environment_.process, DriverOptions{},
                 [this](uint64_t tag, uint8_t status, ByteSpan data) {
                   const bool is_success = status == VIRTIO_BLK_S_OK;
                   handle_reply(tag, is_success ? 0 : EIO, is_success ? data : ByteSpan{});
                 });
  front_end_.emplace(environment_.process, environment_.network.get_ipc_paths(), socket_path_,
                     *guest_, kReconnectDelay);
  handle_negotiated();
}

void DiskClient::submit_request(check::RequestType type, ByteRange range, ReplyCallback on_reply) {
  if (is_closed_) {
    return;
  }
  const uint32_t index = history_.add_request(type, range);
  get_request(index).is_deposed = is_deposed_;
  queued_.push_back({index, std::move(on_reply)});
  send_queued_requests();
}

bool DiskClient::execute_request(check::RequestType type, ByteRange range, Duration timeout) {
  const auto outcome = std::make_shared<check::Outcome>(check::Outcome::kPending);
  submit_request(type, range, [outcome](const check::Request& reply) { *outcome = reply.outcome; });
  environment_.process.get_simulation().run_until(
      [&] { return *outcome != check::Outcome::kPending; }, timeout);
  return *outcome == check::Outcome::kSuccess;
}

void DiskClient::set_queue_depth(size_t queue_depth) {
  queue_depth_ = queue_depth;
  send_queued_requests();
}

void DiskClient::cancel_queued_requests() {
  for (const QueuedRequest& request : std::exchange(queued_, {})) {
    history_.complete_request(request.index, check::Outcome::kCancelled);
  }
}

void DiskClient::disable_stamps() {
  uses_stamps_ = false;
  history_.on_write_acknowledged = nullptr;
}

void DiskClient::mark_deposed() {
  is_deposed_ = true;
  for (const QueuedRequest& request : queued_) {
    get_request(request.index).is_deposed = true;
  }
  for (const auto& [index, on_reply] : in_flight_) {
    get_request(index).is_deposed = true;
  }
}

void DiskClient::reconnect() {
  if (front_end_) {
    front_end_->reconnect();
  } else if (!is_closed_) {
    handle_disconnected();
    connect_timer_.start_soon();
  }
}

void DiskClient::close() {
  is_closed_ = true;
  if (process_name_) {
    environment_.named_processes->end_process(*process_name_);
  }
  front_end_.reset();
  guest_.reset();
  handle_disconnected();
  connect_timer_.cancel();
  cancel_queued_requests();
}

void DiskClient::handle_negotiated() {
  connection_number_ = history_.connection_count++;
  send_queued_requests();
}

void DiskClient::handle_reply(uint64_t cookie, uint32_t error_number, ByteSpan data) {
  const auto index = static_cast<uint32_t>(cookie);
  auto entry = in_flight_.extract(index);
  FLOWDISK_CHECK(!entry.empty());
  get_request(index).error_number = error_number;
  history_.complete_request(index,
                            error_number == 0 ? check::Outcome::kSuccess : check::Outcome::kError,
                            uses_stamps_ ? data : ByteSpan{});
  if (entry.mapped()) {
    entry.mapped()(get_request(index));
  }
  send_queued_requests();
}

void DiskClient::handle_disconnected() {
  connection_.reset();
  auto position = queued_.begin();
  for (auto& [index, on_reply] : std::exchange(in_flight_, {})) {
    check::Request resend = get_request(index);
    resend.issued = check::kNever;
    resend.original_value = resend.get_original_value(index);
    history_.complete_request(index, check::Outcome::kAbandoned);
    const auto resend_index = static_cast<uint32_t>(history_.record.requests.size());
    history_.record.requests.push_back(resend);
    position = std::next(queued_.insert(position, {resend_index, std::move(on_reply)}));
  }
  if (are_resends_reversed_) {
    std::reverse(queued_.begin(), position);
  }
  connect_timer_.start_after(kReconnectDelay);
}

bool DiskClient::can_send_request() {
  return is_connected() && !queued_.empty() && in_flight_.size() < queue_depth_ &&
         (!guest_ || guest_->can_submit(std::min<uint64_t>(
                         get_request(queued_.front().index).length, kMaxRequestBytes)));
}

void DiskClient::send_queued_requests() {
  while (can_send_request()) {
    auto [index, on_reply] = std::move(queued_.front());
    queued_.pop_front();
    in_flight_.emplace(index, std::move(on_reply));
    check::Request& request = get_request(index);
    // The time of the flush, which orders the request after a reply that arrived now.
    request.issued = environment_.process.get_simulation().get_elapsed() + 1ns;
    request.connection = connection_number_;
    request.owner = owner_;
    const ByteRange range{request.offset, request.length};
    const auto type_index = std::to_underlying(request.type);
    Buffer data = request.type == check::RequestType::kWrite ? create_write_data(index) : Buffer{};
    const bool is_zero = request.type == check::RequestType::kZero;
    const bool forbids_hole = is_zero && index % 2 == 1 && (guest_ || history_.mixes_zero_flags);
    if (guest_) {
      guest_->submit_request({kVirtioTypes.at(type_index), index, range, data.span(),
                              is_zero && !forbids_hole ? VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP : 0U});
    } else {
      connection_->send_request(kCommands.at(type_index), index, range, std::move(data),
                                forbids_hole ? nbd::kCommandNoHole : 0);
    }
  }
}

Buffer DiskClient::create_write_data(uint32_t index) {
  if (uses_stamps_) {
    return history_.create_write_data(index);
  }
  Buffer data = Buffer::allocate(get_request(index).length);
  std::memset(data.data(), 0, data.size());
  return data;
}

}  // namespace flowdisk::sim
