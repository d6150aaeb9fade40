#include "manager/catalog/event_log.h"

#include "manager/catalog/catalog_keys.h"
#include "protocol/attachment_token.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxQueuedEventCount = 4096;
constexpr size_t kMaxBatchEventCount = kMaxLeaderMutations / kEventMutationCount;

}  // namespace

EventLog::EventLog(EventLoop& loop, Leadership& leadership, PeerTable& peers, std::string secret,
                   std::map<uint64_t, pb::EventRecord> events)
    : loop_(loop),
      leadership_(leadership),
      peers_(peers),
      secret_(std::move(secret)),
      events_(std::move(events)),
      next_sequence_(events_.empty() ? 1 : events_.rbegin()->first + 1) {
  for (const auto& [sequence, event] : events_) {
    retain_event(sequence, event);
    if (event.has_unmet()) {
      unmet_ids_[event.unmet().id()] = true;
      last_unmet_time_ms_ = std::max<int64_t>(last_unmet_time_ms_, event.time_ms());
    }
  }
}

void EventLog::add_event(pb::EventRecord::Type type, const std::string& node_name,
                         std::string message, const std::string& disk_name) {
  pb::EventRecord event = make_event(type, loop_.now(), node_name, disk_name);
  event.set_message(std::move(message));
  queue_event(std::move(event));
  commit_batch();
}

void EventLog::add_unreadable_data_event(const std::string& server_name, std::string message,
                                         const std::string& disk_name) {
  pb::EventRecord event =
      make_event(pb::EventRecord::SERVER_DOWN, loop_.now(), server_name, disk_name);
  event.set_is_data_unreadable(true);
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

void EventLog::handle_report(const std::string& host, const pb::EventReport& report) {
  pb::ControlMessage reply;
  for (const pb::UnmetEvent& unmet : report.events()) {
    const bool is_own = are_tokens_equal(
        unmet.event_token(), compute_event_token(secret_, unmet.disk(), unmet.disk_name(), host));
    const bool* is_durable = find_value(unmet_ids_, unmet.id());
    if (!is_own || (is_durable != nullptr && *is_durable)) {
      reply.mutable_event_acknowledgement()->add_ids(unmet.id());
    } else if (is_durable == nullptr && queue_.size() < kMaxQueuedEventCount) {
      pb::EventRecord event =
          make_event(pb::EventRecord::RESERVATION_UNMET, loop_.now(), host, unmet.disk_name());
      event.set_time_ms(unmet.time_ms());
      pb::UnmetEvent& stored = *event.mutable_unmet() = unmet;
      stored.clear_disk_name();
      stored.clear_event_token();
      stored.set_cause_node(sanitize_node_name(unmet.cause_node()));
      // Unknown fields would let a host choose the size of the transaction.
      stored.DiscardUnknownFields();
      queue_event(std::move(event));
    }
  }
  if (reply.has_event_acknowledgement()) {
    peers_.send_to_host(host, reply);
  }
  commit_batch();
}

EventRetention& EventLog::select_retention(const pb::EventRecord& event) {
  if (event.has_unmet() || event.type() == pb::EventRecord::RESERVATION_UNKNOWN ||
      event.type() == pb::EventRecord::REQUESTS_FAILED) {
    return misses_;
  }
  return event.client_name().empty() ? others_ : changes_;
}

void EventLog::retain_event(uint64_t sequence, const pb::EventRecord& event) {
  EventRetention& retention = select_retention(event);
  // One night's backups of a large pool would displace every other change.
  const bool is_of_snapshot = event.type() >= pb::EventRecord::SNAPSHOT_CREATED &&
                              event.type() <= pb::EventRecord::SNAPSHOT_DETACHED;
  retention.add_event(&retention == &misses_ ? event.disk_name()
                      : is_of_snapshot       ? "snapshots"
                                             : "",
                      sequence);
}

void EventLog::commit_batch() {
  if (is_committing_ || queue_.empty()) {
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
  // First, because a transaction cannot both put and delete a key.
  for (EventRetention* retention : {&changes_, &misses_, &others_}) {
    for (const uint64_t sequence :
         retention->make_room(std::ranges::count_if(events, [&](const pb::EventRecord& event) {
           return &select_retention(event) == retention;
         }))) {
      removed.push_back(sequence);
      mutations.push_back({make_key(kEventPrefix, sequence), std::nullopt});
    }
  }
  for (pb::EventRecord& event : events) {
    if (!event.client_name().empty()) {
      event.set_time_ms(loop_.get_wall_time().time_since_epoch() / 1ms);
    }
    const uint64_t sequence = next_sequence_++;
    retain_event(sequence, event);
    mutations.push_back({make_key(kEventPrefix, sequence), event.SerializeAsString()});
    added[sequence] = std::move(event);
  }
  leadership_.commit({.mutations = std::move(mutations)},
                     [this, added = std::move(added), removed = std::move(removed),
                      on_done = std::move(on_done)](const Result<int64_t>& revision) mutable {
                       FLOWDISK_CHECK(revision.has_value());
                       handle_committed(std::move(added), removed);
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
      ++unmet_count_;
      last_unmet_time_ms_ = loop_.get_wall_time().time_since_epoch() / 1ms;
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
