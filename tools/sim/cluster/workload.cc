#include "sim/cluster/workload.h"

#include <algorithm>
#include <cmath>

namespace flowdisk::sim {

Workload::Workload(SimProcess& process, DiskClient& client, WorkloadOptions options)
    : process_(process),
      client_(client),
      options_(std::move(options)),
      random_(process.generate_random()),
      start_time_(process.now()),
      timer_(process, [this] { handle_timer(); }) {
  // A random phase keeps the arrivals of equally paced disks apart.
  timer_.start_after(
      from_seconds(options_.rate > 0 ? random_.generate_fraction() / options_.rate : 0));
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
    const double factor = options_.is_poisson ? -std::log(1 - random_.generate_fraction()) : 1;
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
  const check::RequestType type = choose_type();
  ByteRange range;
  if (type != check::RequestType::kFlush) {
    range.length = std::min(random_.choose_weighted(options_.sizes).bytes, options_.range.length);
    range.offset = options_.range.offset + choose_offset(range.length);
  }
  client_.submit_request(type, range, std::move(on_reply));
}

check::RequestType Workload::choose_type() {
  using enum check::RequestType;
  double remainder = random_.generate_fraction();
  for (const auto& [type, share] :
       {std::pair(kWrite, options_.write_share), std::pair(kTrim, options_.trim_share),
        std::pair(kZero, options_.zero_share), std::pair(kFlush, options_.flush_share)}) {
    remainder -= share;
    if (remainder < 0) {
      return type;
    }
  }
  return kRead;
}

uint64_t Workload::choose_offset(uint64_t length) {
  const uint64_t last_offset = options_.range.length - length;
  if (options_.is_sequential) {
    const uint64_t offset = sequential_offset_ <= last_offset ? sequential_offset_ : 0;
    sequential_offset_ = offset + length;
    return offset;
  }
  const uint64_t offset_count = last_offset / options_.alignment + 1;
  if (options_.zipf_exponent == 0) {
    return random_.generate_below(offset_count) * options_.alignment;
  }
  // Inverts the distribution function of the continuous power law on [1, offset_count + 1).
  const double power = 1 - options_.zipf_exponent;
  const auto bound = static_cast<double>(offset_count + 1);
  const double fraction = random_.generate_fraction();
  const double rank = power == 0 ? std::pow(bound, fraction)
                                 : std::pow(1 + fraction * (std::pow(bound, power) - 1), 1 / power);
  return (std::clamp<uint64_t>(static_cast<uint64_t>(rank), 1, offset_count) - 1) *
         options_.alignment;
}

}  // namespace flowdisk::sim
