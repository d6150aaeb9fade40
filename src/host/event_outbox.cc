#include "host/event_outbox.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace flowdisk::host {
namespace {

/// Until a path timeout has passed, a silent server looks like a slow one.
constexpr Duration kFirstSummaryInterval = 700ms;
constexpr Duration kSummaryInterval = 5s;
constexpr Duration kResendInterval = 2s;
constexpr size_t kMaxReportEventCount = 1024;

void merge_earlier_event(pb::UnmetEvent& event, const pb::UnmetEvent& earlier) {
  // The wall clock may have stepped back.
  event.set_duration_ms(event.duration_ms() +
                        std::max<int64_t>(event.time_ms() - earlier.time_ms(), 0));
  event.set_time_ms(std::min(event.time_ms(), earlier.time_ms()));
  event.set_delivered_units(std::min(event.delivered_units(), earlier.delivered_units()));
}

}  // namespace

EventOutbox::EventOutbox(HostContext& context)
    : context_(context), send_timer_(context.loop, [this] { send_events(); }) {}

void EventOutbox::record_windows(std::span<const MissedWindow> windows) {
  const Time now = context_.loop.now();
  auto previous_runs = std::exchange(runs_, {});
  for (const MissedWindow& window : windows) {
    const DiskId disk = window.attachment->disk();
    Run& run = runs_[disk] = std::exchange(previous_runs[disk], {});
    if (!run.summary) {
      run.start_time = now - window.delay;
      run.summary.emplace().set_id(context_.loop.generate_random());
      run.summary->set_disk(disk);
      run.summary->set_disk_name(window.attachment->name());
      run.summary->set_event_token(window.attachment->event_token());
      run.summary->set_time_ms((context_.loop.get_wall_time().time_since_epoch() - window.delay) /
                               1ms);
      run.summary->set_delivered_units(window.delivered_rate);
      if (!run.has_event) {
        context_.store.save_state();
      }
    }
    context_.store.save_state_lazily();
    pb::UnmetEvent& event = *run.summary;
    event.set_duration_ms((now - run.start_time) / 1ms);
    event.set_delivered_units(std::min(event.delivered_units(), window.delivered_rate));
    event.set_reservation(window.reservation);
    event.set_cause(window.diagnosis.cause);
    event.set_has_vhost_user_client(window.has_vhost_user_client);
    event.set_cause_node(window.diagnosis.node_name);
    if (now - run.start_time >= (run.has_event ? kSummaryInterval : kFirstSummaryInterval)) {
      add_event(std::move(event));
      run = {.has_event = true};
    }
  }
  for (auto& [disk, run] : previous_runs) {
    if (run.summary) {
      add_event(std::move(*run.summary));
    }
  }
}

void EventOutbox::add_event(pb::UnmetEvent event) {
  if (events_.size() >= kMaxPendingEventCount) {
    const auto earlier =
        std::ranges::find(events_.rbegin(), events_.rend(), event.disk(), &pb::UnmetEvent::disk);
    if (earlier != events_.rend()) {
      merge_earlier_event(event, *earlier);
      events_.erase(std::prev(earlier.base()));
    } else {
      events_.pop_front();
    }
  }
  events_.push_back(std::move(event));
  send_timer_.start_soon();
  context_.store.save_state_lazily();
}

void EventOutbox::store_events(pb::HostState& state) const {
  state.mutable_events()->Add(events_.begin(), events_.end());
  for (const auto& [disk, run] : runs_) {
    if (run.summary) {
      *state.add_events() = *run.summary;
    }
  }
}

void EventOutbox::handle_acknowledgement(const pb::EventAcknowledgement& acknowledgement) {
  const absl::flat_hash_set<uint64_t> ids(acknowledgement.ids().begin(),
                                          acknowledgement.ids().end());
  const bool has_unsent_events = events_.size() > kMaxReportEventCount;
  if (std::erase_if(events_, [&](const auto& event) { return ids.contains(event.id()); }) == 0) {
    return;
  }
  context_.store.save_state_lazily();
  if (has_unsent_events) {
    send_timer_.start_soon();
  }
}

void EventOutbox::send_events() {
  if (events_.empty() || !context_.manager.is_connected()) {
    return;
  }
  pb::ControlMessage message;
  message.mutable_event_report()->mutable_events()->Add(
      events_.begin(), events_.begin() + std::min(events_.size(), kMaxReportEventCount));
  context_.manager.send(message);
  send_timer_.start_after(kResendInterval);
}

}  // namespace flowdisk::host
