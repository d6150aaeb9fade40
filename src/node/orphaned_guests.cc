#include "node/orphaned_guests.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <list>
#include <utility>

#include "host/export_list_server.h"
#include "linux/network/descriptor_passing.h"
#include "linux/network/orphaned_stream.h"
#include "linux/network/unix_socket.h"
#include "node/connection_transfer.h"
#include "node/device_setup.h"
#include "node/guest_files.h"
#include "node/orphaned_rings.h"
#include "vhost/client.h"

namespace flowdisk {
namespace {

using Clock = std::chrono::steady_clock;
using TransferStatus = ConnectionTransfer::Status;
using vhost::MessageType;

/// Of the search for the next agent.
constexpr std::chrono::milliseconds kCheckInterval = 20ms;
/// QEMU sends its first message as soon as it has connected.
constexpr Duration kFirstMessageTimeout = 1s;
/// An agent with many disks lists its exports before all of them listen.
constexpr Duration kExportTimeout = 1s;
/// An agent that has lost its state file gets its exports from a manager. Until then the requests
/// of an NBD client wait, because a close would make it resend them.
constexpr Duration kStreamExportTimeout = 60s;
constexpr Duration kAgentCheckInterval = 1s;
/// Of transfers to one agent. The end of an agent during a transfer looks like a refusal.
constexpr int kMaxRefusalCount = 5;
/// Per check. Covers 32 GiB of guest addresses.
constexpr size_t kLogScanBytes = kMiB;

/// `events` is a mask of poll(2).
bool has_events(const FileDescriptor& socket, short events) {
  pollfd entry{socket.get(), events};
  return poll(&entry, 1, 0) > 0;
}

class OrphanedGuest {
 public:
  explicit OrphanedGuest(OrphanedSocket orphan)
      : socket_(std::move(orphan.socket)),
        setup_(std::move(orphan.messages)),
        state_(orphan.state),
        has_agent_ended_(orphan.has_parent_ended) {}

  /// Negative during a transfer, whose receiver reads the next message.
  int get_descriptor() const { return transfer_ ? -1 : socket_.get(); }
  bool is_started() const { return state_ == IpcState::kStarted || state_ == IpcState::kLogging; }

  /// Returns false if this process must close its copy of the connection now.
  bool serve_connection(bool has_next_agent) {
    if (placeholder_.is_open() && has_events(placeholder_, POLLRDHUP)) {
      placeholder_ = {};
      refusal_count_ = 0;
    }
    if (const TransferStatus status = transfer_connection(); status != TransferStatus::kRefused) {
      return status == TransferStatus::kPending && !has_events(socket_, POLLRDHUP);
    }
    if (state_ == IpcState::kStopping && !answer_stop()) {
      return false;
    }
    if (state_ == IpcState::kUnknown || has_events(socket_, POLLRDHUP) ||
        (has_events(socket_, POLLIN) && !receive_message())) {
      return false;
    }
    if (state_ == IpcState::kNew) {
      return Clock::now() < start_time_ + kFirstMessageTimeout;
    }
    if (state_ == IpcState::kLogging && (!has_agent_ended_ || scan_dirty_log())) {
      state_ = IpcState::kStarted;
      if (has_agent_ended_) {
        confirm_dirty_log();
      }
    }
    if (!has_next_agent) {
      export_deadline_ = Clock::now() + kExportTimeout;
    }
    if (state_ == IpcState::kStarted) {
      return has_agent_ended_ &&
             (!has_next_agent || (may_transfer() && Clock::now() < export_deadline_));
    }
    if (!may_transfer() && !placeholder_.is_open()) {
      placeholder_ = connect_unix_socket(path_);
    }
    return true;
  }

 private:
  bool may_transfer() const { return has_agent_ended_ && refusal_count_ < kMaxRefusalCount; }

  /// Also returns `kRefused` if no transfer can begin now.
  TransferStatus transfer_connection() {
    if (!transfer_) {
      const bool is_between_messages =
          frame_size_ == 0 && (is_started() || state_ == IpcState::kStopped);
      FileDescriptor channel =
          may_transfer() && is_between_messages ? connect_unix_socket(path_) : FileDescriptor();
      if (!channel.is_open()) {
        return TransferStatus::kRefused;
      }
      transfer_.emplace(std::move(channel), socket_.get(), setup_);
    }
    const TransferStatus status = transfer_->advance_transfer();
    if (status == TransferStatus::kRefused) {
      transfer_.reset();
      ++refusal_count_;
      // The agent may have marked pages.
      log_offset_ = 0;
      is_log_confirmed_ = false;
    }
    return status;
  }

  /// Scans a further part of the log. Returns true once QEMU has read and cleared all of it.
  bool scan_dirty_log() {
    std::vector<uint8_t> bytes(kLogScanBytes);
    const FilePosition log = find_dirty_log(setup_);
    const ssize_t size = pread(log.descriptor, bytes.data(), bytes.size(),
                               static_cast<off_t>(log.offset) + log_offset_);
    bytes.resize(std::max<ssize_t>(size, 0));
    log_offset_ +=
        std::ranges::find_if(bytes, [](uint8_t bits) { return bits != 0; }) - bytes.begin();
    return bytes.empty();
  }

  /// Tells a migration's destination that no page is lost.
  void confirm_dirty_log() {
    if (!std::exchange(is_log_confirmed_, true)) {
      clear_unread_log_flags(setup_);
    }
  }

  bool receive_message() {
    const bool has_header = frame_size_ >= sizeof(frame_.header);
    const std::span bytes =
        std::as_writable_bytes(std::span(&frame_, 1))
            .first(sizeof(frame_.header) + (has_header ? get_payload_size() : 0));
    ReceivedMessage received = receive_with_descriptors(socket_.get(), bytes.subspan(frame_size_));
    if (!received.descriptors.empty()) {
      descriptors_ = std::move(received.descriptors);
    }
    const ssize_t size = received.size;
    frame_size_ += std::max<ssize_t>(size, 0);
    if (size <= 0 ||
        (frame_size_ >= sizeof(frame_.header) && get_payload_size() > sizeof(frame_.payload))) {
      return false;
    }
    if (frame_size_ != sizeof(frame_.header) + get_payload_size()) {
      return true;
    }
    frame_size_ = 0;
    update_device_setup(setup_, {{frame_.get_bytes().begin(), frame_.get_bytes().end()},
                                 std::exchange(descriptors_, {})});
    state_ = state_ == IpcState::kNew ? IpcState::kStopped : state_;
    return answer_message();
  }

  size_t get_payload_size() const { return frame_.header.payload_size; }

  uint64_t get_payload_number() const {
    uint64_t number = 0;
    std::memcpy(&number, frame_.payload.data(), sizeof(number));
    return number;
  }

  /// Returns false for the messages that QEMU sends only to start or to run the device.
  bool answer_message() {
    const MessageType type{frame_.header.type};
    if (const std::optional<uint64_t> number = vhost::find_constant_reply(type)) {
      return send_reply(type, view_bytes(*number));
    }
    switch (type) {
      case MessageType::kGetRingBase:
        return answer_stop();
      case MessageType::kSetFeatures:
        // The migration has ended here, so its log no longer matters.
        if ((get_payload_number() & vhost::kFeatureLogAll) == 0) {
          confirm_dirty_log();
        }
        return false;
      // The next agent gets the whole table.
      case MessageType::kSetMemoryTable:
      case MessageType::kAddMemoryRegion:
      case MessageType::kRemoveMemoryRegion:
        if (state_ != IpcState::kLogging) {
          return false;
        }
        [[fallthrough]];
      case MessageType::kSetRingEnable:
      case MessageType::kSetOwner:
      case MessageType::kSetProtocolFeatures:
      case MessageType::kSetBackendChannel:
      case MessageType::kSetRingCall:
      case MessageType::kSetRingError:
      case MessageType::kSetConfig:
        return (frame_.header.flags & vhost::kFlagNeedReply) == 0 ||
               send_reply(type, view_bytes(uint64_t{0}));
      default:
        return false;
    }
  }

  /// After a reply without a payload, QEMU continues from the ring's used index.
  bool answer_stop() {
    state_ = IpcState::kStopped;
    confirm_dirty_log();
    return send_reply(MessageType::kGetRingBase, {});
  }

  bool send_reply(MessageType type, ByteSpan payload) {
    const vhost::MessageFrame reply = vhost::encode_reply(type, payload);
    return send_with_descriptor(socket_.get(), reply.get_bytes(), -1).has_value();
  }

  const FileDescriptor socket_;
  SocketMessageList setup_;
  std::optional<ConnectionTransfer> transfer_;
  int refusal_count_ = 0;
  /// Each earlier byte of the dirty log has been zero since the agent's last write.
  off_t log_offset_ = 0;
  bool is_log_confirmed_ = false;
  const std::string path_ = get_socket_path(socket_.get());
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point export_deadline_ = start_time_ + kExportTimeout;
  IpcState state_;
  const bool has_agent_ended_;
  vhost::MessageFrame frame_{};
  size_t frame_size_ = 0;
  std::vector<FileDescriptor> descriptors_;
  /// A connection without messages, by which an agent that has refused the transfer counts the VM
  /// as a client.
  FileDescriptor placeholder_;
};

/// The NBD connections.
class OrphanedStreamList {
 public:
  explicit OrphanedStreamList(std::string export_list_path)
      : export_list_path_(std::move(export_list_path)) {}

  bool is_empty() const { return streams_.empty(); }

  void add_stream(OrphanedSocket orphan, uint64_t holder_id) {
    if (orphan.has_parent_ended) {
      streams_.emplace_back(std::move(orphan), holder_id);
      export_deadline_ = Clock::now() + kStreamExportTimeout;
    }
  }

  void advance_transfers() {
    if (streams_.empty()) {
      return;
    }
    const Clock::time_point now = Clock::now();
    const bool is_check_due = now >= next_check_time_;
    if (is_check_due) {
      next_check_time_ = now + kAgentCheckInterval;
    }
    // An agent answers each connection with its whole list, and each stream costs system calls.
    if (is_check_due || !has_agent_) {
      has_agent_ = connect_unix_socket(export_list_path_).is_open();
    }
    if (!has_agent_) {
      export_deadline_ = now + kStreamExportTimeout;
      if (!is_check_due) {
        return;
      }
    }
    streams_.remove_if([&](OrphanedStream& stream) {
      // An agent of 0.2.1 would give any reconnection the write access.
      return !stream.advance_transfer(is_former_writer) ||
             (now > export_deadline_ && !stream.has_listener());
    });
  }

 private:
  const std::string export_list_path_;
  std::list<OrphanedStream> streams_;
  bool has_agent_ = false;
  Clock::time_point next_check_time_;
  Clock::time_point export_deadline_;
};

}  // namespace

void serve_orphaned_guests(SocketInbox& inbox, std::string_view socket_directory,
                           const std::function<void()>& on_agent_ended) {
  bool has_agent_ended = false;
  std::list<OrphanedGuest> guests;
  OrphanedStreamList streams(get_export_list_path(socket_directory));
  const auto has_orphans = [&] { return !guests.empty() || !streams.is_empty(); };
  while (inbox.get_descriptor() >= 0 || has_orphans()) {
    std::vector<pollfd> entries{{inbox.get_descriptor(), POLLIN}};
    for (const OrphanedGuest& guest : guests) {
      entries.push_back({guest.get_descriptor(), POLLIN});
    }
    poll(entries.data(), entries.size(), has_orphans() ? kCheckInterval.count() : -1);
    for (OrphanedSocket& orphan : inbox.take_orphans(update_device_setup)) {
      if (orphan.state == IpcState::kRetained) {
        streams.add_stream(std::move(orphan), inbox.get_id());
      } else {
        guests.emplace_back(std::move(orphan));
      }
    }
    if (inbox.get_descriptor() < 0 && !std::exchange(has_agent_ended, true)) {
      on_agent_ended();
    }
    streams.advance_transfers();
    const bool has_next_agent =
        std::ranges::any_of(guests, &OrphanedGuest::is_started) &&
        connect_unix_socket(get_export_list_path(socket_directory)).is_open();
    guests.remove_if([&](OrphanedGuest& guest) { return !guest.serve_connection(has_next_agent); });
  }
}

}  // namespace flowdisk
