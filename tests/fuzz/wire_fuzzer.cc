// Frames from an authenticated node into the server, coordinator and manager of a running simulated
// cluster. No frame may crash a node, and no frame from a host may affect another host's disk.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/message_generator.h"
#include "protocol/attachment_token.h"
#include "protocol/channel.h"
#include "protocol/control.pb.h"
#include "protocol/metadata_keys.h"
#include "protocol/peer.pb.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr const char* kHostName = "host-1";
constexpr Session kSession{1, 100, 1};

class WireFuzzer final : ConnectionHandler {
 public:
  explicit WireFuzzer(FuzzInput input) : input_(input) {}

  void run() {
    cluster_.get_host(1).crash();
    for (int step = 0; step < 96; ++step) {
      if (!connection_ || input_.choose_one_in(16)) {
        open_connection();
      }
      send_next_frame();
      cluster_.run_for(input_.choose_value<Duration>({0us, 200us, 200us, 10ms}));
    }
    // Lets the manager allocate from the reports.
    cluster_.run_for(600ms);
    cluster_.check_listings();
    // Servers trust each other's maps.
    if (identity_.role != Role::kServer) {
      cluster_.check_other_disk();
    }
  }

 private:
  void handle_data(ByteSpan) override {}
  void handle_closed(const Error&) override { connection_.reset(); }

  void open_connection() {
    target_role_ =
        input_.choose_value({Role::kServer, Role::kServer, Role::kCoordinator, Role::kManager});
    NodeAddress target{"server-0", cluster_.get_server(0).config.listen_addresses[0]};
    if (target_role_ == Role::kCoordinator) {
      target = {"coordinator-0", cluster_.get_coordinator(0).config.listen_address};
    } else if (target_role_ == Role::kManager) {
      target = {"manager-0", cluster_.get_manager(0).config.listen_address};
    }
    connection_ = network_->connect(target.address, {.peer = {target_role_, target.name}});
    connection_->set_handler(*this);
    pb::ClientMessage message;
    if (target_role_ == Role::kManager || identity_.role == Role::kServer) {
      return;
    }
    if (identity_.role == Role::kCoordinator) {
      message.set_forwarded_host(kHostName);
      send_message(MessageType::kClient, message);
    } else if (target_role_ == Role::kCoordinator || input_.choose_one_in(4)) {
      message.mutable_forward_request()->set_server(input_.perturb_value(1));
      send_message(MessageType::kClient, message);
    }
    pb::OpenRequest& request = *message.mutable_open_request();
    request.set_disk(own_disk_);
    encode_session(kSession, request.mutable_session());
    request.set_token(
        compute_attachment_token(cluster_.get_metadata().find_entry(std::string(kSecretKey))->value,
                                 own_disk_, kSession.attach_epoch, kHostName));
    send_message(MessageType::kClient, message);
  }

  void send_next_frame() {
    if (target_role_ == Role::kManager) {
      send_generated<pb::ControlMessage>(MessageType::kControl);
    } else if (input_.choose_one_in(5)) {
      send_generated<pb::ClientMessage>(MessageType::kClient);
    } else if (identity_.role != Role::kServer) {
      send_io_request();
    } else if (input_.choose_one_in(4)) {
      send_map();
    } else {
      send_generated<pb::PeerMessage>(MessageType::kPeer);
    }
  }

  void send_io_request() {
    const auto operation = static_cast<Operation>(input_.read_below(4));
    const GroupId group = input_.read_below(FuzzCluster::kGroupCount);
    const bool has_sequence = operation == Operation::kWrite || operation == Operation::kZero;
    const IoRequest request{
        .request_id = input_.read_number(),
        .disk = input_.choose_one_in(8) ? cluster_.other_disk.get_id() : own_disk_,
        .group_epoch = input_.perturb_value(cluster_.get_map().groups(group).epoch()),
        .offset =
            input_.choose_one_in(4) ? input_.read_number() : input_.read_below(64) * kSectorBytes,
        .length = input_.choose_one_in(4) ? input_.read_number() : kUnitBytes,
        .sequence = input_.perturb_value(has_sequence ? 1 + input_.read_below(64) : 0),
        .watermark = input_.perturb_value(input_.read_below(64)),
        .session = {input_.perturb_value(kSession.attach_epoch),
                    input_.perturb_value(kSession.counter), kSession.nonce},
        .group = input_.perturb_value(group),
        .deadline_delay_us =
            input_.choose_value<int32_t>({kNoDeadline, static_cast<int32_t>(input_.read_number())}),
        .weight = input_.perturb_value<uint16_t>(100),
        .operation = input_.perturb_value(operation),
        .flags = input_.perturb_value<uint8_t>(input_.read_below(2))};
    const size_t data_bytes =
        input_.perturb_value(operation == Operation::kWrite ? request.length : 0);
    send_frame(MessageType::kIoRequest, view_bytes(request),
               std::min(data_bytes, 2 * kMaxFragmentBytes));
  }

  void send_map() {
    pb::PeerMessage message;
    *message.mutable_map() = cluster_.get_map();
    message.mutable_map()->set_epoch(message.map().epoch() + ++sent_map_count_);
    generator_.perturb_message(*message.mutable_map());
    send_message(MessageType::kPeer, message);
  }

  template <typename Message>
  void send_generated(MessageType type) {
    Message message;
    generator_.fill_message(message);
    send_message(type, message);
  }

  void send_message(MessageType type, const google::protobuf::Message& message) {
    const std::string body =
        input_.choose_one_in(64) ? input_.read_text(128) : message.SerializeAsString();
    send_frame(type, std::as_bytes(std::span(body)), 0);
  }

  void send_frame(MessageType type, ByteSpan body, uint32_t data_bytes) {
    const std::vector<std::byte> data(data_bytes, std::byte{0x55});
    FrameHeader header{0,          kWireVersion,        type, static_cast<uint32_t>(body.size()),
                       data_bytes, compute_crc32c(data)};
    if (input_.choose_one_in(4)) {
      header = {input_.perturb_value(0U),         input_.perturb_value(kWireVersion),
                input_.perturb_value(type),       input_.perturb_value(header.body_bytes),
                input_.perturb_value(data_bytes), input_.perturb_value(header.data_checksum)};
    }
    header.checksum ^=
        compute_crc32c(body, compute_crc32c(view_bytes(header).subspan(sizeof(header.checksum))));
    for (const ByteSpan part : {view_bytes(header), body, ByteSpan(data)}) {
      if (!part.empty()) {
        connection_->send(part);
      }
    }
  }

  FuzzInput input_;
  FuzzCluster cluster_;
  const DiskId own_disk_ = cluster_.add_disk({.host = 1, .reservation = 100}).get_id();
  MessageGenerator generator_{input_,
                              {{"disk", {own_disk_, own_disk_, cluster_.other_disk.get_id()}},
                               {"attach_epoch", {kSession.attach_epoch}},
                               {"counter", {kSession.counter}},
                               {"nonce", {kSession.nonce}},
                               {"server", {0, 1, 2}},
                               {"group", {0, 1, 2}},
                               {"epoch", {cluster_.get_map().groups(0).epoch()}},
                               {"offset", {0, kSectorBytes}},
                               {"length", {kUnitBytes}}}};
  const Identity identity_ = input_.choose_value<Identity>({{Role::kHost, kHostName},
                                                            {Role::kHost, kHostName},
                                                            {Role::kServer, "server-1"},
                                                            {Role::kServer, "server-1"},
                                                            {Role::kCoordinator, "coordinator-1"}});
  sim::SimProcess process_{cluster_.get_simulation(), "fuzzer"};
  std::unique_ptr<Network> network_ = cluster_.get_network().attach(process_, identity_);
  std::unique_ptr<Connection> connection_;
  Role target_role_ = Role::kServer;
  uint64_t sent_map_count_ = 0;
};

}  // namespace
}  // namespace flowdisk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  flowdisk::WireFuzzer({data, size}).run();
  return 0;
}
