// The faults of a `FaultInjector` that hit trims.
#include <spdlog/spdlog.h>

#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {
namespace {

Duration drop_zero_request(const Identity& /*peer*/, const Frame& frame) {
  const auto request = frame.decode<IoRequest>();
  return frame.type == MessageType::kIoRequest && request && request->operation == Operation::kZero
             ? kDropFrame
             : kDeliverFrame;
}

}  // namespace

bool FaultInjector::crash_during_large_trim() {
  Guest& guest = random_.choose_element(guests_);
  HostNode& host = guest.get_host();
  SimDisk& disk = guest.get_disk();
  const uint64_t offset = random_.generate_below(disk.get_size() / 4 / kSectorBytes) * kSectorBytes;
  spdlog::info("{} crashes during a trim of {} from {}", host.get_name(), disk.get_name(), offset);
  for (ServerNode* server : cluster_.get_servers()) {
    if (random_.generate_bool(0.5)) {
      server->frame_filter = drop_zero_request;
    }
  }
  disk.get_client().submit_request(check::RequestType::kTrim, {offset, disk.get_size() - offset});
  guest.submit_burst();
  process_.schedule_after(choose_duration(1ms, 200ms), [this, &host] {
    for (ServerNode* server : cluster_.get_servers()) {
      server->frame_filter = nullptr;
    }
    if (!is_healed_ && !is_verifying_image_) {
      crash_host(host);
    }
  });
  return true;
}

}  // namespace flowdisk::sim
