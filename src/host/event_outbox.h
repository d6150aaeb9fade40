// Turns missed windows into events, and keeps each event until a manager has stored it.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "host/cause_analyzer.h"
#include "host/host_context.h"

namespace flowdisk::host {

inline constexpr size_t kMaxPendingEventCount = 4096;

struct MissedWindow {
  const pb::Attachment* attachment = nullptr;
  uint64_t reservation = 0;
  /// Units per second.
  double delivered_rate = 0;
  Diagnosis diagnosis;
  /// How late the evaluation is. The windows that ended meanwhile count as misses too.
  Duration delay{};
  bool has_vhost_user_client = false;
};

class EventOutbox {
 public:
  explicit EventOutbox(HostContext& context);

  /// `windows` has an entry for every disk whose window that ends now is a miss. A run of misses
  /// gives an event within a second, and then one every few seconds.
  void record_windows(std::span<const MissedWindow> windows);
  /// Above `kMaxPendingEventCount`, merges `event` with the latest one of its disk.
  void add_event(pb::UnmetEvent event);
  void handle_acknowledgement(const pb::EventAcknowledgement& acknowledgement);
  void send_events();
  /// Adds the events that no manager has stored, those of unfinished runs included.
  void store_events(pb::HostState& state) const;

 private:
  struct Run {
    /// The windows that no event covers yet.
    std::optional<pb::UnmetEvent> summary;
    /// The end of the first of those windows. A step of the wall clock must not change a duration.
    Time start_time;
    bool has_event = false;
  };

  HostContext& context_;
  absl::btree_map<DiskId, Run> runs_;
  std::deque<pb::UnmetEvent> events_;
  Timer send_timer_;
};

}  // namespace flowdisk::host
