#include "manager/catalog/event_log.h"

#include "manager/catalog/catalog_keys.h"
#include "protocol/attachment_token.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxQueuedEventCount = 4096;
constexpr size_t kMaxBatchEventCount = kMaxLeaderMutations / kEventMutationCount;

bool is_change(const pb::EventRecord& event) { return !event.client_name().empty(); }

}  // namespace

EventLog::EventLog(EventLoop& loop, Leadership& leadership, PeerTable& peers, std::string secret,
                   std::map<uint64_t, pb::EventRecord> entries)
    : loop_(loop),
      leadership_(leadership),
      peers_(peers),
      secret_(std::move(secret)),
      next_sequence_(entries.empty() ? 1 : entries.rbegin()->first + 1) {
  const auto load_event = [this](pb::EventRecord event, Slot slot) {
    if (const std::optional<uint64_t> displaced = add_slot(event, slot)) {
      events_.erase(*displaced);
    }
    if (event.has_unmet()) {
      unmet_ids_[event.unmet().id()] = true;
    }
    events_[slot.sequence] = std::move(event);
  };
  for (auto& [key, entry] : entries) {
    uint64_t sequence = key - entry.preceding_events_size();
    for (pb::EventRecord& event : std::exchange(*entry.mutable_preceding_events(), {})) {
      load_event(std::move(event), {sequence++});
    }
    load_event(std::move(entry), {key, /*is_key=*/true});
  }
}

std::optional<uint64_t> EventLog::add_slot(const pb::EventRecord& event, Slot slot) {
  std::deque<Slot>& slots = is_change(event) ? change_slots_ : other_slots_;
  slots.push_back(slot);
  if (slots.size() <= (is_change(event) ? kMaxChangeEventCount : kMaxEventCount)) {
    return std::nullopt;
  }
  const Slot oldest = slots.front();
  slots.pop_front();
  if (oldest.is_key) {
    displaced_keys_.push_back(oldest.sequence);
  }
  return oldest.sequence;
}

void EventLog::add_event(pb::EventRecord::Type type, const std::string& node_name,
                         std::string message, const std::string& disk_name) {
  pb::EventRecord event = make_event(type, loop_.now(), node_name, disk_name);
  event.set_message(std::move(message));
  queue_event(std::move(event));
  commit_batch();
}

void EventLog::add_host_loss(const FlowActivity& flow) {
  const pb::DiskRecord& disk = *flow.disk;
  pb::EventRecord event = make_event(pb::EventRecord::RESERVATION_UNKNOWN, flow.host->report_time,
                                     disk.host(), disk.name());
  if (flow.unmet_cause != pb::CAUSE_NONE) {
    pb::EventRecord miss = event;
    miss.set_type(pb::EventRecord::RESERVATION_UNMET);
    pb::UnmetEvent& unmet = *miss.mutable_unmet();
    unmet.set_id(loop_.generate_random());
    unmet.set_delivered_units(flow.unmet_rate);
    unmet.set_reservation(static_cast<uint64_t>(flow.reservation));
    unmet.set_cause(flow.unmet_cause);
    unmet.set_cause_node(flow.unmet_node);
    queue_event(std::move(miss));
  }
  event.set_message(fmt::format("host {} stopped reporting while disk {} used its reservation",
                                disk.host(), disk.name()));
  queue_event(std::move(event));
  commit_batch();
}

pb::EventRecord EventLog::make_event(pb::EventRecord::Type type, Time time,
                                     const std::string& node_name,
                                     const std::string& disk_name) const {
  pb::EventRecord event;
  event.set_type(type);
  event.set_time_ms((loop_.get_wall_time() - (loop_.now() - time)).time_since_epoch() / 1ms);
  event.set_node_name(node_name);
  event.set_disk_name(disk_name);
  return event;
}

void EventLog::queue_event(pb::EventRecord event) {
  if (queue_.size() >= kMaxEventCount) {
    return;
  }
  if (event.has_unmet()) {
    unmet_ids_[event.unmet().id()] = false;
  }
  queue_.push_back(std::move(event));
}

void EventLog::queue_reported_event(const std::string& host, const pb::UnmetEvent& unmet) {
  pb::EventRecord event =
      make_event(pb::EventRecord::RESERVATION_UNMET, loop_.now(), host, unmet.disk_name());
  if (unmet.is_space_refusal()) {
    event.set_type(pb::EventRecord::SPACE_REFUSED);
    event.set_message(fmt::format("a write to disk {} failed with ENOSPC, because the pool is full",
                                  unmet.disk_name()));
  }
  event.set_time_ms(unmet.time_ms());
  pb::UnmetEvent& stored = *event.mutable_unmet() = unmet;
  stored.clear_disk_name();
  stored.clear_event_token();
  stored.set_cause_node(sanitize_node_name(unmet.cause_node()));
  // Unknown fields would let a host choose the size of the transaction.
  stored.DiscardUnknownFields();
  queue_event(std::move(event));
}

void EventLog::handle_report(const std::string& host, const pb::EventReport& report) {
  pb::ControlMessage reply;
  for (const auto* events : {&report.events(), &report.space_refusals()}) {
    for (const pb::UnmetEvent& unmet : *events) {
      const bool is_own = are_tokens_equal(
          unmet.event_token(), compute_event_token(secret_, unmet.disk(), unmet.disk_name(), host));
      const bool* is_durable = find_value(unmet_ids_, unmet.id());
      if (!is_own || (is_durable != nullptr && *is_durable)) {
        reply.mutable_event_acknowledgement()->add_ids(unmet.id());
      } else if (is_durable == nullptr && queue_.size() < kMaxQueuedEventCount) {
        queue_reported_event(host, unmet);
      }
    }
  }
  if (reply.has_event_acknowledgement()) {
    peers_.send_to_host(host, reply);
  }
  commit_batch();
}

void EventLog::commit_batch() {
  if (is_committing_ || (queue_.empty() && displaced_keys_.empty())) {
    return;
  }
  const auto batch_end = queue_.begin() + std::min(queue_.size(), kMaxBatchEventCount);
  std::vector<pb::EventRecord> batch(std::move_iterator(queue_.begin()),
                                     std::move_iterator(batch_end));
  queue_.erase(queue_.begin(), batch_end);
  is_committing_ = true;
  commit_with_events({}, std::move(batch), [this] {
    is_committing_ = false;
    commit_batch();
  });
}

void EventLog::commit_with_events(std::vector<Mutation> mutations,
                                  std::vector<pb::EventRecord> events, Task on_done) {
  // Transactions commit in order, so a reader never sees a sequence number before a lower one.
  std::map<uint64_t, pb::EventRecord> added;
  std::vector<uint64_t> removed;
  // Earlier releases read only the last event of an entry, and know no changes.
  google::protobuf::RepeatedPtrField<pb::EventRecord> preceding_events;
  for (pb::EventRecord& event : events) {
    if (is_change(event)) {
      event.set_time_ms(loop_.get_wall_time().time_since_epoch() / 1ms);
    }
    const Slot slot{next_sequence_++, !is_change(event) || &event == &events.back()};
    if (const std::optional<uint64_t> displaced = add_slot(event, slot)) {
      removed.push_back(*displaced);
    }
    added[slot.sequence] = event;
    if (slot.is_key) {
      event.mutable_preceding_events()->Swap(&preceding_events);
      mutations.push_back({make_key(kEventPrefix, slot.sequence), event.SerializeAsString()});
    } else {
      preceding_events.Add(std::move(event));
    }
  }
  for (; !displaced_keys_.empty() && mutations.size() < kMaxLeaderMutations;
       displaced_keys_.pop_front()) {
    mutations.push_back({make_key(kEventPrefix, displaced_keys_.front()), std::nullopt});
  }
  leadership_.commit({.mutations = std::move(mutations)},
                     [this, added = std::move(added), removed = std::move(removed),
                      on_done = std::move(on_done)](const Result<int64_t>& revision) mutable {
                       FLOWDISK_CHECK(revision.has_value());
                       handle_committed(std::move(added), removed);
                       commit_batch();
                       on_done();
                     });
}

void EventLog::handle_committed(std::map<uint64_t, pb::EventRecord> added,
                                const std::vector<uint64_t>& removed) {
  for (const uint64_t sequence : removed) {
    if (const auto oldest = events_.extract(sequence); oldest.mapped().has_unmet()) {
      unmet_ids_.erase(oldest.mapped().unmet().id());
    }
  }
  NameMap<pb::ControlMessage> replies;
  for (const auto& [sequence, event] : added) {
    if (event.has_unmet()) {
      unmet_count_ += event.type() == pb::EventRecord::RESERVATION_UNMET ? 1 : 0;
      unmet_ids_[event.unmet().id()] = true;
      replies[event.node_name()].mutable_event_acknowledgement()->add_ids(event.unmet().id());
    }
  }
  for (const auto& [host, reply] : replies) {
    peers_.send_to_host(host, reply);
  }
  events_.merge(added);
}

}  // namespace flowdisk
