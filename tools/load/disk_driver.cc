#include "load/disk_driver.h"

#include <algorithm>

#include "load/clock.h"
#include "load/nbd_connection.h"
#include "load/vhost_user_connection.h"

namespace flowdisk::load {
namespace {

using check::kNever;
using check::Outcome;
using check::Request;
using check::RequestType;

constexpr Duration kConnectInterval = 50ms;
constexpr Duration kProbeInterval = 20ms;
constexpr size_t kMaxProbesInFlight = 1024;
constexpr size_t kSweepQueueDepth = 4;
constexpr uint64_t kSweepRequestBytes = 64 * kKiB;
/// Lets a deposed owner probe a paused agent although its workload has filled the queue.
constexpr uint32_t kProbeSlotCount = 64;

std::unique_ptr<Connection> create_connection(const DiskGroup& group, int epoll_descriptor,
                                              size_t disk_index) {
  if (group.protocol == kNbdProtocol) {
    return std::make_unique<NbdConnection>(epoll_descriptor, disk_index);
  }
  vhost_client::DriverOptions options{.queue_depth = group.info.queue_depth + kProbeSlotCount,
                                      .max_request_bytes = kSweepRequestBytes};
  for (const Phase& phase : group.phases) {
    options.max_request_bytes = std::max(options.max_request_bytes, std::ranges::max(phase.sizes));
  }
  return std::make_unique<VhostUserConnection>(epoll_descriptor, disk_index, options);
}

}  // namespace

DiskDriver::DiskDriver(const DiskPlan& plan, uint64_t run_id, int epoll_descriptor,
                       size_t disk_index)
    : plan_(plan),
      epoll_descriptor_(epoll_descriptor),
      stamper_(run_id, plan.info.name),
      source_(plan),
      record_{.info = plan.info},
      address_(plan.address),
      queue_depth_(kSweepQueueDepth) {
  owners_.push_back({create_connection(*plan.group, epoll_descriptor, disk_index)});
  if (plan.group->has_prefill) {
    sweep_ranges_.push_back(plan.working_set);
  }
}

Duration DiskDriver::advance_to(Duration now) {
  Connection& connection = *owners_.back().connection;
  if (!connection.get_replies().empty()) {
    // In a closed loop, the successor arrives at the instant of the completion.
    now = connection.get_replies().back().time;
  }
  for (Owner& owner : owners_) {
    record_replies(*owner.connection);
  }
  if (now >= start_time_ && sweep_type_ == RequestType::kWrite && !sweep_ranges_.empty()) {
    is_prefill_incomplete_ = true;
    sweep_ranges_.clear();
  }
  queue_sweep_requests();
  const Duration next_time =
      std::min({queue_arrivals(now), probe_deposed_owners(now), maintain_connection(now)});
  const bool was_ready = connection.is_ready();
  while (!backlog_.empty() && connection.is_ready() &&
         connection.get_in_flight_count() < queue_depth_) {
    issue_request(owners_.size() - 1, backlog_.front());
    backlog_.pop_front();
  }
  connection.flush_requests();
  return was_ready == connection.is_ready() && connection.get_replies().empty() ? next_time : now;
}

void DiskDriver::start_workload(Duration start_time) {
  start_time_ = start_time;
  enter_next_burst(0s);
}

void DiskDriver::stop_workload(Duration now) {
  burst_ = {};
  for (const uint32_t index : backlog_) {
    record_.requests[index].outcome = Outcome::kCancelled;
    record_.requests[index].completed = now;
  }
  backlog_.clear();
}

void DiskDriver::start_read_back() {
  if (plan_.group->has_read_back) {
    const std::vector<ByteRange> ranges = list_mutated_ranges(record_);
    sweep_ranges_.assign(ranges.begin(), ranges.end());
    sweep_type_ = RequestType::kRead;
    queue_depth_ = kSweepQueueDepth;
  }
}

void DiskDriver::depose_owner() {
  const Owner& owner = owners_.back();
  for (const uint32_t index : owner.connection->list_in_flight_requests()) {
    resend_request(index);
    // The old owner may still complete the original, so the resend is another operation.
    record_.requests.back().original_value = 0;
    record_.requests[index].is_deposed = true;
  }
  owners_.push_back(
      {create_connection(*plan_.group, epoll_descriptor_, owner.connection->get_disk_index()),
       owner.connection_number + 1});
  connected_time_ = kNever;
  address_.clear();
}

bool DiskDriver::is_idle() const {
  return owners_.back().connection->is_ready() && sweep_ranges_.empty() && get_waiting_count() == 0;
}

std::string DiskDriver::get_connection_error() const {
  const Connection& connection = *owners_.back().connection;
  if (connection.is_ready()) {
    return "";
  }
  return connection.is_open() ? "the handshake is incomplete" : connection.get_last_error();
}

check::DiskRecord DiskDriver::take_record(Duration now) {
  for (Request& request : record_.requests) {
    for (Duration* time : {&request.scheduled, &request.issued, &request.completed}) {
      *time = *time == kNever ? kNever : *time - start_time_;
    }
  }
  record_.end_time = now - start_time_;
  return std::move(record_);
}

uint32_t DiskDriver::add_request(const Request& request) {
  record_.requests.push_back(request);
  return record_.requests.size() - 1;
}

void DiskDriver::resend_request(uint32_t index) {
  const Request& request = record_.requests[index];
  // The resends go first, in the order of their first attempts.
  const auto position = std::ranges::find_if(backlog_, [&](uint32_t queued_index) {
    const check::SectorValue value = record_.requests[queued_index].original_value;
    return value == 0 || value > request.get_original_value(index);
  });
  backlog_.insert(position, add_request({.scheduled = request.scheduled,
                                         .offset = request.offset,
                                         .length = request.length,
                                         .type = request.type,
                                         .original_value = request.get_original_value(index)}));
}

void DiskDriver::record_replies(Connection& connection) {
  for (const Connection::Reply& reply : connection.get_replies()) {
    Request& request = record_.requests[reply.request_index];
    request.completed = reply.time;
    request.outcome = reply.outcome;
    request.error_number = reply.error_number;
    if (reply.outcome == Outcome::kSuccess) {
      completed_units_ += request.get_units();
      if (request.type == RequestType::kRead) {
        stamper_.observe_sectors(reply.data, request.offset, reply.request_index,
                                 record_.observations);
      }
    } else if (reply.outcome == Outcome::kAbandoned && !request.is_deposed) {
      resend_request(reply.request_index);
    }
  }
  connection.get_replies().clear();
}

void DiskDriver::issue_request(size_t owner_index, uint32_t request_index) {
  Owner& owner = owners_[owner_index];
  Request& request = record_.requests[request_index];
  request.owner = owner_index;
  request.connection = owner.connection_number;
  request.issued = read_monotonic_clock();
  owner.connection->send_request(request, request_index, stamper_);
}

size_t DiskDriver::get_waiting_count() const {
  return backlog_.size() + owners_.back().connection->get_in_flight_count();
}

void DiskDriver::queue_sweep_requests() {
  while (!sweep_ranges_.empty() && get_waiting_count() < queue_depth_) {
    ByteRange& range = sweep_ranges_.front();
    const auto length = static_cast<uint32_t>(std::min(range.length, kSweepRequestBytes));
    backlog_.push_back(add_request({.scheduled = read_monotonic_clock(),
                                    .offset = range.offset,
                                    .length = length,
                                    .type = sweep_type_}));
    range = {range.offset + length, range.length - length};
    if (range.length == 0) {
      sweep_ranges_.pop_front();
    }
  }
}

Duration DiskDriver::maintain_connection(Duration now) {
  Owner& owner = owners_.back();
  if (owner.connection->is_ready()) {
    connected_time_ = std::min(connected_time_, now);
    if (burst_.phase == nullptr || burst_.phase->reconnect_seconds == 0) {
      return kNever;
    }
    const Duration disconnect_time = std::max(connected_time_, start_time_ + burst_.start) +
                                     from_seconds(burst_.phase->reconnect_seconds);
    if (now < disconnect_time) {
      return disconnect_time;
    }
    owner.connection->close_connection();
  }
  if (connected_time_ != kNever) {
    connected_time_ = kNever;
    ++owner.connection_number;
    // The delay lets the event loop discard the events of the closed socket.
    next_connect_time_ = read_monotonic_clock() + 1ms;
  }
  if (!owner.connection->is_open() && !address_.empty() && now >= next_connect_time_) {
    next_connect_time_ = now + kConnectInterval;
    owner.connection->open_connection(address_);
  }
  if (owner.connection->is_ready()) {
    return now;
  }
  return owner.connection->is_open() || address_.empty() ? kNever : next_connect_time_;
}

void DiskDriver::enter_next_burst(Duration elapsed) {
  burst_ = source_.find_burst(elapsed);
  next_arrival_ = burst_.start;
  if (burst_.phase != nullptr && burst_.phase->rate > 0) {
    next_arrival_ += source_.draw_first_interval(*burst_.phase);
  }
}

Duration DiskDriver::queue_arrivals(Duration now) {
  const auto queue_arrival = [&](Duration elapsed) {
    Request request = source_.draw_request(*burst_.phase, elapsed);
    request.scheduled += start_time_;
    backlog_.push_back(add_request(request));
    return request;
  };
  for (; burst_.phase != nullptr; enter_next_burst(burst_.end)) {
    const Phase& phase = *burst_.phase;
    const Duration elapsed = now - start_time_;
    if (elapsed < burst_.start) {
      return start_time_ + burst_.start;
    }
    queue_depth_ = phase.queue_depth;
    while (phase.rate > 0 && next_arrival_ <= elapsed && next_arrival_ < burst_.end) {
      next_arrival_ += source_.draw_interval(phase, queue_arrival(next_arrival_));
    }
    if (elapsed < burst_.end) {
      while (phase.rate == 0 && get_waiting_count() < queue_depth_) {
        queue_arrival(elapsed);
      }
      return start_time_ + (phase.rate > 0 ? std::min(next_arrival_, burst_.end) : burst_.end);
    }
  }
  return kNever;
}

Duration DiskDriver::probe_deposed_owners(Duration now) {
  if (owners_.size() == 1 || burst_.phase == nullptr) {
    return kNever;
  }
  if (now >= next_probe_time_) {
    next_probe_time_ = now + kProbeInterval;
    for (size_t index = 0; index + 1 < owners_.size(); ++index) {
      Connection& connection = *owners_[index].connection;
      if (connection.can_send() && connection.get_in_flight_count() < kMaxProbesInFlight) {
        Request probe = source_.draw_request({.sizes = {kSectorBytes}, .write_share = 0.5}, now);
        probe.is_deposed = true;
        issue_request(index, add_request(probe));
        connection.flush_requests();
      }
    }
  }
  return next_probe_time_;
}

}  // namespace flowdisk::load
