// Turns missed windows into events, and keeps each event until a manager has stored it.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "host/host_context.h"

namespace flowdisk::host {

inline constexpr size_t kMaxPendingEventCount = 4096;

struct MissedWindow {
  DiskId disk = 0;
  uint64_t reservation = 0;
  /// Units per second.
  double delivered_rate = 0;
  pb::UnmetCause cause = pb::CAUSE_NONE;
};

class EventOutbox {
 public:
  explicit EventOutbox(HostContext& context);

  /// `windows` has an entry for every disk whose window that ends now is a miss. The first miss of
  /// a run gives an event at once; the following ones are summarized every few seconds.
  void record_windows(std::span<const MissedWindow> windows);
  /// Above `kMaxPendingEventCount`, merges `event` with the latest one of its disk.
  void add_event(pb::UnmetEvent event);
  void handle_acknowledgement(const pb::EventAcknowledgement& acknowledgement);
  void send_events();
  const std::deque<pb::UnmetEvent>& get_events() const { return events_; }

 private:
  HostContext& context_;
  /// For each disk in a run of misses: the windows that no event covers yet, if there are any.
  absl::btree_map<DiskId, std::optional<pb::UnmetEvent>> runs_;
  std::deque<pb::UnmetEvent> events_;
  Timer send_timer_;
  Timer save_timer_;
};

}  // namespace flowdisk::host
