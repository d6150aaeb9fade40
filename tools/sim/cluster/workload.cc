#include "sim/cluster/workload.h"

#include <algorithm>

namespace flowdisk::sim {

Workload::Workload(SimProcess& process, DiskClient& client, WorkloadOptions options)
    : process_(process),
      client_(client),
      options_(std::move(options)),
      sampler_(process.generate_random()),
      start_time_(process.now()),
      timer_(process, [this] { handle_timer(); }) {
  // A random phase keeps the arrivals of equally paced disks apart.
  timer_.start_after(from_seconds(
      options_.rate > 0 ? sampler_.get_random().generate_fraction() / options_.rate : 0));
}

void Workload::submit_batch(uint64_t request_count) {
  for (; request_count > 0; --request_count) {
    submit_request({});
  }
}

void Workload::handle_timer() {
  if (wait_for_on_time()) {
    return;
  }
  if (options_.rate > 0) {
    submit_batch(options_.batch_size);
    const double factor = sampler_.draw_interval_factor(options_.is_poisson);
    timer_.start_after(from_seconds(factor * options_.batch_size / options_.rate));
    return;
  }
  for (; outstanding_count_ < options_.queue_depth; ++outstanding_count_) {
    submit_request(lifetime_.guard([this](const check::Request&) {
      --outstanding_count_;
      handle_timer();
    }));
  }
}

bool Workload::wait_for_on_time() {
  if (options_.off_time == 0s) {
    return false;
  }
  const Duration cycle = options_.on_time + options_.off_time;
  const Duration phase = (process_.now() - start_time_) % cycle;
  if (phase >= options_.on_time) {
    timer_.start_after(cycle - phase);
  }
  return phase >= options_.on_time;
}

void Workload::submit_request(DiskClient::ReplyCallback on_reply) {
  const check::RequestType type = sampler_.draw_type(
      {options_.write_share, options_.trim_share, options_.zero_share, options_.flush_share});
  ByteRange range;
  if (type != check::RequestType::kFlush) {
    range.length = std::min(sampler_.draw_length(options_.sizes), options_.range.length);
    range.offset = sampler_.draw_offset(
        {options_.range, options_.alignment, options_.zipf_exponent, options_.is_sequential},
        range.length);
  }
  client_.submit_request(type, range, std::move(on_reply));
}

}  // namespace flowdisk::sim
