// NBD handshakes and requests on two connections. Only valid requests may reach the backend, and
// closed connections must release all their memory.
#include <spdlog/spdlog.h>

#include <array>

#include "fuzz/fuzz_input.h"
#include "nbd/export.h"
#include "sim/runtime/network.h"
#include "sim/runtime/write_access_store.h"

namespace flowdisk::nbd {
namespace {

using frontend::Request;

constexpr uint64_t kExportBytes = 8 * kGiB;
constexpr const char* kSocketPath = "/disk.sock";

class NbdFuzzer final : frontend::Backend, ConnectionHandler {
 public:
  explicit NbdFuzzer(FuzzInput input) : input_(input) {
    FLOWDISK_CHECK(export_.listen(*interface_, kSocketPath));
  }

  void run() {
    for (int step = 0; step < 64; ++step) {
      send_message(peers_[input_.read_below(peers_.size())]);
      simulation_.run_for(input_.choose_value<Duration>({0us, 1ms}));
      if (input_.choose_one_in(4)) {
        complete_requests();
      }
    }
    peers_ = {};
    for (int round = 0; round < 100 && export_.get_connection_count() > 0; ++round) {
      simulation_.run_for(1s);
      complete_requests();
    }
    FLOWDISK_CHECK(export_.get_connection_count() == 0 && memory_.get_usage() == 0);
  }

 private:
  struct Peer {
    std::unique_ptr<Connection> connection;
    bool has_selected_export = false;
  };

  void handle_data(ByteSpan) override {}
  void handle_closed(const Error&) override {}
  void discard_requests(uint64_t, bool) override {}

  void submit(Request request) override {
    const ByteRange range = request.range;
    FLOWDISK_CHECK(range.length > 0 && range.length <= kExportBytes &&
                   range.offset <= kExportBytes - range.length);
    FLOWDISK_CHECK((range.offset | range.length) % kSectorBytes == 0);
    FLOWDISK_CHECK(request.data.size() ==
                   (request.operation == Operation::kWrite ? range.length : 0));
    FLOWDISK_CHECK(request.operation > Operation::kWrite || range.length <= kMaxRequestBytes);
    requests_.push_back(std::move(request));
  }

  void complete_requests() {
    static const Buffer kZeros = Buffer::allocate_zeroed(kMaxRequestBytes);
    for (const Request& request : std::exchange(requests_, {})) {
      if (input_.choose_one_in(4)) {
        request.client->send_error(request, {ErrorCode::kIo, "injected error"});
      } else if (request.operation == Operation::kBlockStatus) {
        request.client->send_block_status(request, {&request.range, input_.read_below(2)});
      } else if (request.operation == Operation::kRead) {
        Buffer data = kZeros.slice(0, request.range.length);
        request.client->send_success(request, {&data, 1});
      } else {
        request.client->send_success(request, {});
      }
    }
  }

  void send_message(Peer& peer) {
    Encoder message;
    if (!peer.connection || input_.choose_one_in(24)) {
      peer = {interface_->connect_unix(kSocketPath)};
      peer.connection->set_handler(*this);
      message.append(input_.perturb_value(input_.choose_value<uint32_t>({1, 3})));
    } else if (input_.choose_one_in(48)) {
      message.append(std::string_view(input_.read_text(64)));
    } else {
      message = peer.has_selected_export ? encode_request() : encode_option(peer);
    }
    peer.connection->set_reading(!input_.choose_one_in(8));
    peer.connection->send(message.get_bytes());
  }

  void append_string(Encoder& data, std::initializer_list<const char*> valid_texts) {
    const std::string text = input_.choose_one_in(16) ? input_.read_text(2 * kMaxStringBytes)
                                                      : input_.choose_value(valid_texts);
    data.append(input_.perturb_value<uint32_t>(text.size()), std::string_view(text));
  }

  Encoder encode_option(Peer& peer) {
    using enum Option;
    const Option option = input_.perturb_value(
        input_.choose_value({kExportName, kList, kInfo, kGo, kStructuredReply, kStructuredReply,
                             kListMetaContext, kSetMetaContext, kSetMetaContext}));
    const uint64_t element_count = input_.read_below(4);
    Encoder data;
    if (option == kInfo || option == kGo) {
      append_string(data, {"", "disk"});
      data.append(input_.perturb_value<uint16_t>(element_count));
      for (uint64_t index = 0; index < element_count; ++index) {
        data.append(static_cast<uint16_t>(input_.read_below(5)));
      }
    } else if (option == kListMetaContext || option == kSetMetaContext) {
      append_string(data, {"", "disk"});
      data.append(input_.perturb_value<uint32_t>(element_count));
      for (uint64_t index = 0; index < element_count; ++index) {
        append_string(data, {"base:", "base:allocation"});
      }
    }
    if (input_.choose_one_in(16)) {
      data.append(std::string_view(input_.read_text(32)));
    }
    peer.has_selected_export = option == kGo || option == kExportName;
    return Encoder{input_.perturb_value(kOptionMagic), option,
                   input_.perturb_value<uint32_t>(data.get_bytes().size()), data.get_bytes()};
  }

  Encoder encode_request() {
    using enum Command;
    const Command command = input_.perturb_value(
        input_.choose_value({kRead, kWrite, kFlush, kTrim, kWriteZeroes, kBlockStatus}));
    const uint64_t offset = input_.choose_one_in(3) ? input_.read_number() : 0;
    const uint32_t length = input_.choose_one_in(3) ? input_.read_number() : kSectorBytes;
    const uint16_t flags = input_.choose_one_in(3) ? 1 << input_.read_below(6) : 0;
    Encoder message{input_.perturb_value(kRequestMagic),
                    input_.perturb_value(flags),
                    command,
                    input_.read_below(4),
                    offset,
                    length};
    if (command == kWrite) {
      message.append(std::string_view(std::string(std::min<uint64_t>(length, kUnitBytes), 'x')));
    }
    return message;
  }

  FuzzInput input_;
  sim::Simulation simulation_;
  sim::SimNetwork network_{simulation_, {.split_probability = 0.5}};
  sim::SimProcess process_{simulation_};
  std::unique_ptr<sim::SimNetworkInterface> interface_ = network_.attach(process_, {});
  sim::MemoryWriteAccessStore store_;
  frontend::ClientRegistry registry_{process_, *this, store_};
  frontend::MemoryBudget memory_{frontend::kMaxBorrowedProcessBytes};
  Export export_{process_, registry_, {"disk", kExportBytes}, memory_};
  std::vector<Request> requests_;
  std::array<Peer, 2> peers_;
};

}  // namespace
}  // namespace flowdisk::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  flowdisk::nbd::NbdFuzzer({data, size}).run();
  return 0;
}
