#include "vhost/device.h"

#include <algorithm>

namespace flowdisk::vhost {
namespace {

/// As much as one receive or send of a socket.
constexpr int64_t kTurnBytes = 256 * kKiB;
/// What a request and each of its descriptors count in a turn, besides the data.
constexpr int64_t kRequestCostBytes = 2 * kKiB;
constexpr int64_t kDescriptorCostBytes = 64;

/// A discard or write-zeroes may cost more, by the data that it finds.
uint64_t count_limit_units(const BlockRequest& request) {
  return request.operation ? count_device_units(*request.operation, request.range.length) : 0;
}

}  // namespace

Device::Device(IpcConnection& connection, ExportContext& context)
    : frontend::Client(context.registry),
      connection_(&connection),
      context_(context),
      memory_(frontend::kMaxConnectionBytes, frontend::kGuaranteedConnectionBytes, context.memory),
      retry_timer_(context.loop, [this] { retry_writes(); }) {}

Result<Virtqueue*> Device::get_queue(uint32_t index) {
  if (index >= kMaxQueueCount) {
    return make_error(ErrorCode::kInvalidArgument, "queue index {} is not below {}", index,
                      kMaxQueueCount);
  }
  return &queues_.try_emplace(index, state_, index).first->second;
}

bool Device::has_started_queue() const {
  return std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.is_started(); });
}

bool Device::has_running_queue() const {
  return std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.is_running(); });
}

void Device::set_memory(GuestMemory memory) {
  state_.memory = std::make_shared<GuestMemory>(std::move(memory));
  for (auto& [index, queue] : queues_) {
    queue.handle_memory_changed();
    mark_ready(queue);
  }
}

Result<> Device::set_inflight_region(InflightRegion region) {
  if (has_started_queue()) {
    return make_error(ErrorCode::kConflict, "a queue is started");
  }
  state_.inflight_region = std::move(region);
  is_recovery_pending_ = true;
  return {};
}

Result<> Device::set_kick(Virtqueue& queue, std::unique_ptr<Event> kick) {
  kick->watch_signals([this, &queue] { mark_ready(queue); });
  mark_ready(queue);
  return queue.set_kick(std::move(kick));
}

void Device::mark_ready(Virtqueue& queue) {
  if (!is_ready_.test(queue.get_index())) {
    is_ready_.set(queue.get_index());
    ready_queues_.push_back(&queue);
    connection_->schedule_receive_turn();
  }
}

std::optional<uint16_t> Device::stop_queue(Virtqueue& queue) {
  if (stopping_queue_ == nullptr) {
    stopping_queue_ = &queue;
    queue.begin_stop();
    retry_writes();
  }
  const std::optional<uint16_t> available_index = queue.finish_stop();
  if (available_index) {
    stopping_queue_ = nullptr;
  }
  return available_index;
}

Result<> Device::take_requests() {
  if (state_.log.is_missing() && !incoming_tag_ && interrupted_requests_.empty()) {
    return {};
  }
  for (turn_budget_ = kTurnBytes; turn_budget_ > 0;) {
    if (incoming_tag_) {
      FLOWDISK_RETURN_IF_ERROR(continue_incoming_request());
      continue;
    }
    if (is_recovery_pending_ && !collect_interrupted_requests()) {
      return {};
    }
    const Result<bool> may_continue =
        interrupted_requests_.empty() ? take_available_request() : take_interrupted_request();
    FLOWDISK_RETURN_IF_ERROR(check_memory_fault());
    FLOWDISK_RETURN_IF_ERROR(may_continue);
    if (!*may_continue) {
      return {};
    }
  }
  connection_->schedule_receive_turn();
  return {};
}

bool Device::collect_interrupted_requests() {
  // A new write on one queue must not overtake an interrupted write on another.
  const std::vector<uint32_t>& indexes = state_.inflight_region->get_interrupted_queues();
  if (!std::ranges::all_of(indexes,
                           [this](uint32_t index) { return (*get_queue(index))->is_running(); })) {
    return false;
  }
  for (const uint32_t index : indexes) {
    std::ranges::copy(queues_.at(index).take_interrupted_requests(),
                      std::back_inserter(interrupted_requests_));
  }
  std::ranges::sort(interrupted_requests_, {}, &InflightRequest::sequence);
  is_recovery_pending_ = false;
  return true;
}

Result<bool> Device::take_interrupted_request() {
  const InflightRequest request = interrupted_requests_.front();
  Result<bool> is_admitted = admit_request(queues_.at(request.queue_index), request.head);
  if (is_admitted.value_or(false)) {
    interrupted_requests_.pop_front();
  }
  return is_admitted;
}

Result<bool> Device::take_available_request() {
  if (ready_queues_.empty()) {
    return false;
  }
  Virtqueue& queue = *ready_queues_.front();
  const auto remove_queue = [&](const Error* error) {
    ready_queues_.pop_front();
    is_ready_.reset(queue.get_index());
    if (error != nullptr && !connection_->has_memory_fault()) {
      queue.mark_failed();
      context_.log_warning(fmt::format("virtqueue {} is stopped until the guest resets it: {}",
                                       queue.get_index(), error->message));
    }
    return true;
  };
  const Result<std::optional<uint16_t>> head =
      queue.is_running() ? queue.peek_request() : std::nullopt;
  if (!head || !*head) {
    return remove_queue(head ? nullptr : &head.error());
  }
  const Result<bool> is_admitted = admit_request(queue, **head);
  if (!is_admitted) {
    return remove_queue(&is_admitted.error());
  }
  // A queue that waits for memory stays first, so that small requests cannot starve a large one.
  if (*is_admitted) {
    queue.take_request(**head);
    ready_queues_.push_back(&queue);
    ready_queues_.pop_front();
  }
  return *is_admitted;
}

bool Device::has_room_for_request() const {
  return entries_.size() - free_tags_.size() < frontend::kMaxConnectionRequestCount &&
         (context_.limit_units == 0 || taken_units_ < context_.limit_units) &&
         (context_.limit_bytes == 0 || taken_bytes_ < context_.limit_bytes);
}

Result<bool> Device::admit_request(Virtqueue& queue, uint16_t head) {
  if (!has_room_for_request()) {
    context_.has_waiting_request = true;
    return false;
  }
  if (free_tags_.empty()) {
    free_tags_.push_back(entries_.size());
    entries_.push_back(std::make_unique<Entry>());
  }
  Entry& entry = *entries_[free_tags_.back()];
  // Unless the request is admitted, the entry must not keep guest memory mapped.
  DescriptorChain chain;
  const Result<> is_valid = queue.read_chain(head, chain);
  turn_budget_ -= kRequestCostBytes + chain.descriptor_count * kDescriptorCostBytes;
  FLOWDISK_RETURN_IF_ERROR(is_valid);
  Result<BlockRequest> request = parse_block_request(chain, context_.disk_bytes);
  FLOWDISK_RETURN_IF_ERROR(request);
  FLOWDISK_RETURN_IF_ERROR(check_memory_fault());
  const uint64_t memory_bytes =
      std::max(request->count_data_bytes(),
               chain.readable.count_heap_bytes() + chain.writable.count_heap_bytes());
  if (!memory_.can_add(memory_bytes)) {
    context_.has_waiting_request = true;
    return false;
  }
  memory_.set_usage(memory_.get_usage() + memory_bytes);
  taken_units_ += count_limit_units(*request);
  taken_bytes_ += request->count_data_bytes();
  entry.queue = &queue;
  entry.head = head;
  entry.chain = std::move(chain);
  entry.request = std::move(*request);
  entry.memory_bytes = memory_bytes;
  if (entry.request.operation == Operation::kWrite) {
    entry.write_data = Buffer::allocate(entry.request.range.length);
  }
  incoming_tag_ = free_tags_.back();
  free_tags_.pop_back();
  return true;
}

Result<> Device::continue_incoming_request() {
  const uint64_t tag = *incoming_tag_;
  Entry& entry = *entries_[tag];
  if (entry.request.operation == Operation::kWrite) {
    // Checksums and encryption need data that the guest cannot change.
    GuestBuffer& source = entry.chain.readable;
    const auto remainder = std::span(entry.write_data.data(), entry.write_data.size())
                               .last(source.get_remaining_bytes());
    const size_t size = std::min<size_t>(remainder.size(), kTurnBytes);
    source.read_bytes(remainder.first(size));
    turn_budget_ -= static_cast<int64_t>(size);
    if (size < remainder.size() || connection_->has_memory_fault()) {
      return check_memory_fault();
    }
  }
  incoming_tag_.reset();
  if (entry.request.is_serial_number_query) {
    const Buffer serial_number = encode_serial_number(context_.disk_name);
    entry.reply_data.push_back(serial_number.slice(
        0, std::min(serial_number.size(), entry.chain.writable.get_remaining_bytes())));
  }
  if (!entry.request.operation) {
    record_local_reply();
    queue_completion(tag);
  } else if (!entry.is_write() || write_order_.add_write(tag, entry.request.range)) {
    submit_request(tag);
  }
  return {};
}

void Device::submit_request(uint64_t tag) {
  const Entry& entry = *entries_[tag];
  ++submitted_count_;
  submit_to_backend({.client = this,
                     .operation = *entry.request.operation,
                     .tag = tag,
                     .range = entry.request.range,
                     .data = entry.write_data});
}

void Device::retry_writes() {
  for (const uint64_t tag : std::exchange(retry_tags_, {})) {
    submit_request(tag);
  }
}

void Device::send_success(const frontend::Request& request, std::span<Buffer> data) {
  if (record_backend_reply()) {
    std::ranges::move(data, std::back_inserter(entries_[request.tag]->reply_data));
    queue_completion(request.tag);
  }
}

void Device::send_block_status(const frontend::Request& /*request*/,
                               std::span<const ByteRange> /*allocated_ranges*/) {
  FLOWDISK_CHECK(!"virtio-blk has no block status request");
}

void Device::send_error(const frontend::Request& request, const Error& error) {
  if (!record_backend_reply()) {
    return;
  }
  Entry& entry = *entries_[request.tag];
  // QEMU cannot pause the VM on an error of this device, as it does for NBD. It does nothing
  // at all while a queue stops, so that must not wait for space.
  if (error.code == ErrorCode::kNoSpace && stopping_queue_ == nullptr) {
    retry_tags_.push_back(request.tag);
    retry_timer_.start_no_later_than(context_.loop.now() + kSpaceRetryInterval);
    return;
  }
  context_.log_warning(fmt::format("the guest gets an I/O error at offset {}: {}",
                                   request.range.offset, error.message));
  entry.request.status = VIRTIO_BLK_S_IOERR;
  queue_completion(request.tag);
}

bool Device::record_backend_reply() {
  if (--submitted_count_ == 0 && connection_ == nullptr) {
    context_.service_timer.start_soon();
  }
  return connection_ != nullptr;
}

void Device::queue_completion(uint64_t tag) {
  completed_tags_.push_back(tag);
  connection_->schedule_send_turn();
}

Result<> Device::complete_requests() {
  absl::InlinedVector<Virtqueue*, 16> used_queues;
  for (turn_budget_ = kTurnBytes; turn_budget_ > 0 && !completed_tags_.empty();) {
    const uint64_t tag = completed_tags_.front();
    Entry& entry = *entries_[tag];
    if (!copy_reply_data(entry)) {
      break;
    }
    entry.request.status_byte.write_bytes(view_bytes(entry.request.status), state_.log);
    FLOWDISK_RETURN_IF_ERROR(check_memory_fault());
    // The length counts only the bytes that were written without a gap.
    const bool has_gap = entry.chain.writable.get_remaining_bytes() > 0;
    entry.queue->complete_request(entry.head, entry.written_bytes + (has_gap ? 0 : 1));
    FLOWDISK_RETURN_IF_ERROR(check_memory_fault());
    if (used_queues.empty() || used_queues.back() != entry.queue) {
      used_queues.push_back(entry.queue);
    }
    completed_tags_.pop_front();
    turn_budget_ -= kRequestCostBytes;
    release_entry(tag);
  }
  for (Virtqueue* queue : used_queues) {
    queue->notify_driver();
    if (queue == stopping_queue_) {
      connection_->schedule_receive_turn();
    }
  }
  if (!completed_tags_.empty()) {
    connection_->schedule_send_turn();
  }
  return check_memory_fault();
}

bool Device::copy_reply_data(Entry& entry) {
  while (entry.piece_index < entry.reply_data.size()) {
    if (turn_budget_ <= 0) {
      return false;
    }
    const ByteSpan piece = entry.reply_data[entry.piece_index].span().subspan(entry.piece_offset);
    const size_t size = std::min<size_t>(piece.size(), kTurnBytes);
    entry.chain.writable.write_bytes(piece.first(size), state_.log);
    turn_budget_ -= static_cast<int64_t>(size);
    entry.written_bytes += size;
    entry.piece_offset = size < piece.size() ? entry.piece_offset + size : 0;
    entry.piece_index += size < piece.size() ? 0 : 1;
  }
  return true;
}

void Device::release_entry(uint64_t tag) {
  Entry& entry = *entries_[tag];
  const bool is_write = entry.is_write();
  memory_.set_usage(memory_.get_usage() - entry.memory_bytes);
  taken_units_ -= count_limit_units(entry.request);
  taken_bytes_ -= entry.request.count_data_bytes();
  entry = {};
  free_tags_.push_back(tag);
  if (context_.has_waiting_request) {
    context_.service_timer.start_soon();
  }
  if (is_write) {
    write_order_.remove_write(tag, [this](uint64_t next_tag) { submit_request(next_tag); });
  }
}

size_t Device::count_unread_replies() const {
  size_t count = completed_tags_.size();
  for (const auto& [index, queue] : queues_) {
    count += queue.count_unread_completions();
  }
  return count;
}

void Device::close() {
  connection_ = nullptr;
  retry_timer_.cancel();
  completed_tags_.clear();
  entries_.clear();
  ready_queues_.clear();
  queues_.clear();
  state_ = {};
  record_close();
  discard_requests();
  context_.service_timer.start_soon();
}

Result<> Device::check_memory_fault() const {
  if (connection_->has_memory_fault()) {
    return make_error(ErrorCode::kIo,
                      "a page of shared memory is missing: its file was truncated, or its file "
                      "system is full");
  }
  return {};
}

}  // namespace flowdisk::vhost
