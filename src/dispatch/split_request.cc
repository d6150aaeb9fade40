#include "dispatch/split_request.h"

namespace flowdisk {
namespace {

Buffer get_zero_buffer(size_t size) {
  thread_local const Buffer zeros = Buffer::allocate_zeroed(kMaxFragmentBytes);
  return zeros.slice(0, size);
}

}  // namespace

Striping::Location SplitRequest::locate_next_fragment(const Striping& striping) const {
  return has_data() ? striping.locate_fragment({request_.range.offset + sent_bytes_,
                                                request_.range.length - sent_bytes_})
                    : Striping::Location{request_.group, request_.range};
}

double SplitRequest::get_policy_cost(const Striping::Location& location) const {
  if (!has_data()) {
    return 1;
  }
  return static_cast<double>(count_units(request_.range.length) * location.range.length) /
         static_cast<double>(request_.range.length);
}

uint32_t SplitRequest::take_fragment(Fragment& fragment) {
  const uint64_t length = has_data() ? fragment.location.range.length : get_length();
  fragment.flags |= request_.flags;
  if (request_.operation == Operation::kWrite) {
    fragment.data = request_.data.slice(sent_bytes_, length);
  } else if (request_.operation == Operation::kRead) {
    reply_.data.push_back(get_zero_buffer(length));
    fragment.schedule.on_stalled = request_.on_stalled ? &request_.on_stalled : nullptr;
  }
  sent_bytes_ += length;
  ++outstanding_count_;
  return sent_count_++;
}

void SplitRequest::complete_fragment(uint32_t index, IoResult result, Buffer data,
                                     const ReplyTiming& timing) {
  --outstanding_count_;
  reply_.timing = timing;
  if (result != IoResult::kOk) {
    if (reply_.result == IoResult::kOk) {
      reply_.result = result;
    }
  } else if (request_.operation == Operation::kRead && !data.empty()) {
    reply_.data[index] = std::move(data);
  }
}

void SplitRequest::discard_fragments() {
  sent_bytes_ = get_length();
  reply_.result.reset();
}

void SplitRequest::deliver_reply() {
  if (reply_.result != IoResult::kOk) {
    reply_ = {.result = reply_.result};
  }
  request_.on_done(std::move(reply_));
}

}  // namespace flowdisk
