// The client of one disk. Like QEMU, it reconnects when the connection is lost, and resends the
// requests that were abandoned. Used by one thread.
#pragma once

#include <deque>
#include <memory>

#include "load/connection.h"
#include "load/request_source.h"

namespace flowdisk::load {

class DiskDriver {
 public:
  /// Connects and prefills the working set as `advance_to` is called. `plan` outlives the driver.
  DiskDriver(const DiskPlan& plan, uint64_t run_id, int epoll_descriptor, size_t disk_index);

  /// Records replies and issues the requests that are due. Returns the time of the next call,
  /// unless an event or another method comes first. All times are on the monotonic clock.
  Duration advance_to(Duration now);

  /// A prefill that is unfinished at `start_time` is cut short.
  void start_workload(Duration start_time);
  /// Cancels the arrivals that were not issued.
  void stop_workload(Duration now);
  /// Reads every sector that the run has modified.
  void start_read_back();

  /// Leaves the current connection to a client that keeps probing it with reads and writes, like a
  /// VM that was wrongly presumed dead. The workload waits for `set_address`.
  void depose_owner();
  void set_address(std::string address) { address_ = std::move(address); }

  /// Whether the disk is connected and no request is queued or in flight.
  bool is_idle() const;
  bool is_prefill_incomplete() const { return is_prefill_incomplete_; }
  uint64_t get_completed_units() const { return completed_units_; }
  const DiskPlan& get_plan() const { return plan_; }
  /// Empty while the disk is connected.
  std::string get_connection_error() const;

  /// Ends the run. The times of the result are relative to the start of the workload.
  check::DiskRecord take_record(Duration now);

 private:
  uint32_t add_request(const check::Request& request);
  void resend_request(uint32_t index);
  void record_replies(Connection& connection);
  void issue_request(size_t owner_index, uint32_t request_index);
  size_t get_waiting_count() const;
  bool is_awaiting_snapshot() const { return plan_.is_snapshot() && address_.empty(); }
  void queue_sweep_requests();
  /// These three return the time at which they have more to do.
  Duration maintain_connection(Duration now);
  Duration queue_arrivals(Duration now);
  Duration probe_deposed_owners(Duration now);
  void enter_next_burst(Duration elapsed);

  const DiskPlan& plan_;
  int epoll_descriptor_;
  check::SectorStamper stamper_;
  RequestSource source_;
  check::DiskRecord record_;
  uint64_t completed_units_ = 0;

  struct Owner {
    std::unique_ptr<Connection> connection;
    uint32_t connection_number = 0;
  };
  /// The last is the current owner.
  std::deque<Owner> owners_;
  std::string address_;
  /// Since when the current connection is ready; `kNever` while it is not.
  Duration connected_time_ = check::kNever;
  Duration next_connect_time_{};
  Duration next_probe_time_{};

  /// Indexes of the requests that have arrived and are not issued.
  std::deque<uint32_t> backlog_;
  size_t queue_depth_;
  /// What remains of the prefill or the read-back.
  std::deque<ByteRange> sweep_ranges_;
  check::RequestType sweep_type_ = check::RequestType::kWrite;
  bool is_prefill_incomplete_ = false;

  Duration start_time_ = check::kNever;
  /// These two are relative to `start_time_`.
  Burst burst_;
  Duration next_arrival_{};
};

}  // namespace flowdisk::load
