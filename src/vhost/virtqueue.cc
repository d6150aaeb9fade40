#include "vhost/virtqueue.h"

#include <algorithm>
#include <ranges>

#include "vhost/ring_state.h"
#include "vhost/shared_word.h"

namespace flowdisk::vhost {
namespace {

/// Marks a used element whose `id` is the driver's value of an available slot. No reply has
/// this length, which is neither 0 nor 1 modulo the sector size.
constexpr uint32_t kSavedSlotLength = 0xfd51'07ed;
constexpr int kCompletionHeadShift = 2;
/// A start mark is this value plus the head.
constexpr uint16_t kFirstStartMark = 0xfc00;

/// Returns the lower and the upper half of the element's `id`.
std::span<uint16_t, 2> get_id_words(vring_used_elem& element) {
  return std::span<uint16_t, 2>(reinterpret_cast<uint16_t*>(&element.id), 2);
}

/// Returns the used ring's flags during a completion. The low bits of `used_index` follow `head`.
uint16_t encode_completion(uint16_t head, uint16_t used_index) {
  return kCompletionFlag | (used_index * kMaxQueueSize + head) << kCompletionHeadShift;
}

template <typename Part>
Result<Part*> find_ring_part(const GuestMemory& memory, uint64_t user_address, size_t size,
                             size_t alignment) {
  const std::span<std::byte> bytes = memory.find_user_bytes(user_address);
  if (bytes.size() < size || reinterpret_cast<uintptr_t>(bytes.data()) % alignment != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the ring part at address {:#x} of size {} is not within one memory region, "
                      "or not aligned to {} bytes",
                      user_address, size, alignment);
  }
  return reinterpret_cast<Part*>(bytes.data());
}

template <typename... Arguments>
std::unexpected<Error> describe_malformed_ring(fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return make_error(ErrorCode::kCorrupt, format, std::forward<Arguments>(arguments)...);
}

vring_desc copy_descriptor(const std::byte* source) {
  vring_desc descriptor;
  std::memcpy(&descriptor, source, sizeof(descriptor));
  // The compiler must not replace a later use of the copy with a second read of guest memory.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return descriptor;
}

Result<vring_desc> read_indirect_descriptor(const GuestMemory& memory, uint64_t guest_address) {
  if (const auto bytes = memory.find_guest_bytes(guest_address);
      bytes.size() >= sizeof(vring_desc)) {
    return copy_descriptor(bytes.data());
  }
  GuestBuffer buffer;
  FLOWDISK_RETURN_IF_ERROR(buffer.append_range(memory, guest_address, sizeof(vring_desc)));
  return buffer.read_value<vring_desc>();
}

}  // namespace

Result<> Virtqueue::set_size(uint32_t size) {
  FLOWDISK_RETURN_IF_ERROR(check_stopped());
  if (!std::has_single_bit(size) || size > kMaxQueueSize) {
    return make_error(ErrorCode::kInvalidArgument, "queue size {} is not a power of 2 up to {}",
                      size, kMaxQueueSize);
  }
  size_ = size;
  return {};
}

Result<> Virtqueue::set_base(std::optional<uint16_t> available_index) {
  FLOWDISK_RETURN_IF_ERROR(check_stopped());
  starts_at_used_index_ = !available_index;
  next_available_index_ = available_index.value_or(0);
  return {};
}

Result<> Virtqueue::set_addresses(const vhost_vring_addr& addresses) {
  addresses_ = addresses;
  return is_started() ? map_rings() : Result<>();
}

Result<> Virtqueue::set_kick(std::unique_ptr<Event> kick) {
  if (!is_started()) {
    FLOWDISK_RETURN_IF_ERROR(start_rings());
  }
  kick_ = std::move(kick);
  store_state();
  // The previous process may have ended between a completion and its interrupt.
  set_call(std::move(call_));
  return {};
}

void Virtqueue::set_call(std::unique_ptr<Event> call) {
  call_ = std::move(call);
  // The front end no longer watches the previous event, which may have had a signal since.
  if (call_ && is_started()) {
    call_->send_signal();
  }
}

void Virtqueue::handle_memory_changed() {
  has_failed_ = false;
  if (is_started()) {
    // QEMU changes a region by a removal and an addition. The old mapping serves in between.
    std::ignore = map_rings();
  }
}

void Virtqueue::return_requests() {
  if (is_started()) {
    is_taken_.reset();
    next_available_index_ -= std::exchange(incomplete_heads_, {}).size();
    recover_requests();
  }
}

std::optional<uint16_t> Virtqueue::finish_stop() {
  if (is_taken_.any()) {
    return std::nullopt;
  }
  // A paused guest reads them when it continues.
  unread_count_at_stop_ = count_unread_completions();
  if (is_started()) {
    stop_position_ = get_used_position();
    kick_.reset();
    // QEMU reads the log after the reply.
    store_state();
  }
  is_stopping_ = has_failed_ = false;
  rings_ = {};
  interrupted_requests_.clear();
  next_available_index_ -= std::exchange(incomplete_heads_, {}).size();
  return next_available_index_;
}

std::vector<InflightRequest> Virtqueue::take_interrupted_requests() {
  for (const InflightRequest& request : interrupted_requests_) {
    is_taken_.set(request.head);
  }
  return std::exchange(interrupted_requests_, {});
}

std::vector<uint16_t> Virtqueue::list_available_heads() const {
  const uint16_t request_count = load_word(rings_.available->idx) - next_available_index_;
  std::vector<uint16_t> heads;
  for (uint32_t index = 0; index < std::min<uint32_t>(request_count, size_); ++index) {
    heads.push_back(load_available_slot(next_available_index_ + index));
  }
  return heads;
}

Result<std::optional<uint16_t>> Virtqueue::peek_request() {
  if (available_index_ == next_available_index_) {
    available_index_ = load_word(rings_.available->idx);
  }
  if (available_index_ == next_available_index_ && has_event_index()) {
    // Until this store, the driver adds requests without a kick.
    store_used_word(reinterpret_cast<uint16_t&>(rings_.used->ring[size_]), available_index_);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    available_index_ = load_word(rings_.available->idx);
  }
  const uint16_t request_count = available_index_ - next_available_index_;
  if (request_count == 0) {
    return std::nullopt;
  }
  if (request_count > size_) {
    return describe_malformed_ring("available index {} is more than the queue size {} ahead of {}",
                                   available_index_, size_, next_available_index_);
  }
  const uint16_t head = load_available_slot(next_available_index_);
  if (head >= size_ || is_taken_.test(head)) {
    return describe_malformed_ring("head {} is in flight, or not below the queue size {}", head,
                                   size_);
  }
  return head;
}

void Virtqueue::take_request(uint16_t head) {
  ++next_available_index_;
  is_polled_ = has_event_index() && load_word(get_used_event()) == 0 &&
               (is_polled_ || was_completed_.test(head));
  is_taken_.set(head);
  incomplete_heads_.push_back(head);
  if (state_.inflight_region) {
    state_.inflight_region->record_start(index_, head);
  }
}

std::vector<uint16_t> Virtqueue::take_marked_prefix() {
  std::vector<uint16_t> heads = list_available_heads();
  while (!heads.empty() && (heads.back() >= size_ || !has_start_mark(heads.back()))) {
    heads.pop_back();
  }
  for (size_t index = 0; index < heads.size(); ++index) {
    if (peek_request().value_or(std::nullopt) == heads[index]) {
      take_request(heads[index]);
    } else {
      heads.resize(index);
    }
  }
  return heads;
}

void Virtqueue::add_start_mark(uint16_t head) {
  if (!has_start_mark(head)) {
    store_used_word<uint16_t>(get_mark_word(marked_heads_.size()), kFirstStartMark + head);
    marked_heads_.push_back(head);
    is_marked_.set(head);
  }
}

void Virtqueue::replace_start_marks(std::span<const uint16_t> heads) {
  marked_heads_.clear();
  is_marked_.reset();
  for (const uint16_t head : heads) {
    add_start_mark(head);
  }
  for (size_t offset = marked_heads_.size(); offset < count_incomplete_requests(); ++offset) {
    if (load_word(get_mark_word(offset)) != 0) {
      store_used_word<uint16_t>(get_mark_word(offset), 0);
    }
  }
}

void Virtqueue::declare_marks_complete() {
  are_marks_complete_ = true;
  store_state();
}

void Virtqueue::load_start_marks(std::optional<uint16_t> interrupted_head) {
  std::bitset<kMaxQueueSize> is_incomplete;
  const size_t request_count = count_incomplete_requests();
  for (size_t offset = 0; offset < request_count; ++offset) {
    is_incomplete.set(load_available_slot(used_index_ + offset) % size_);
  }
  std::vector<uint16_t> heads;
  for (size_t offset = 0; offset < request_count; ++offset) {
    const uint16_t mark = load_word(get_mark_word(offset));
    if (mark >= kFirstStartMark && is_incomplete.test(mark - kFirstStartMark)) {
      heads.push_back(mark - kFirstStartMark);
    }
  }
  // An agent that marks one write marks all.
  are_marks_complete_ |= !heads.empty();
  if (are_marks_complete_ && interrupted_head && is_incomplete.test(*interrupted_head)) {
    heads.push_back(*interrupted_head);
  }
  replace_start_marks(heads);
}

void Virtqueue::advance_start_marks(uint16_t completed_head) {
  if (marked_heads_.empty()) {
    return;
  }
  if (const uint16_t first_head = marked_heads_.front(); first_head != completed_head) {
    const size_t offset = std::ranges::find(marked_heads_, completed_head) - marked_heads_.begin();
    store_used_word<uint16_t>(get_mark_word(offset), kFirstStartMark + first_head);
    marked_heads_.resize(std::max(marked_heads_.size(), offset + 1));
    marked_heads_[offset] = first_head;
  }
  marked_heads_.pop_front();
  is_marked_.reset(completed_head);
}

uint16_t& Virtqueue::get_mark_word(size_t offset) const {
  return get_id_words(rings_.used->ring[(used_index_ + offset) & (size_ - 1)])[1];
}

size_t Virtqueue::count_incomplete_requests() const {
  return std::min<size_t>(static_cast<uint16_t>(load_word(rings_.available->idx) - used_index_),
                          size_);
}

uint16_t Virtqueue::encode_state() const {
  // Only a driver with event indexes must ignore the flags, so others get none that lasts.
  return encode_ring_state((are_marks_complete_ && has_event_index() ? kCompleteMarksFlag : 0) |
                               (state_.log.is_enabled() && is_started() ? kUnreadLogFlag : 0) |
                               (state_.has_lost_pages ? kLostPagesFlag : 0),
                           used_index_);
}

void Virtqueue::store_state() {
  if (load_word(rings_.used->flags) != encode_state()) {
    store_used_word(rings_.used->flags, encode_state());
  }
}

Result<> Virtqueue::read_chain(uint16_t head, DescriptorChain& chain) const {
  chain.memory = state_.memory;
  const GuestMemory& memory = *chain.memory;
  std::optional<uint64_t> indirect_address;
  uint32_t table_size = size_;
  bool has_writable_descriptor = false;
  for (uint32_t index = head;;) {
    // Linux's indirect tables may be longer than the queue.
    if (index >= table_size || ++chain.descriptor_count > kMaxQueueSize + 1) {
      return describe_malformed_ring(
          "descriptor index {} is not below the table size {}, or the chain is longer than {}",
          index, table_size, kMaxQueueSize);
    }
    const Result<vring_desc> descriptor =
        indirect_address
            ? read_indirect_descriptor(memory, *indirect_address + index * sizeof(vring_desc))
            : copy_descriptor(reinterpret_cast<const std::byte*>(&rings_.descriptors[index]));
    FLOWDISK_RETURN_IF_ERROR(descriptor);
    const bool has_next = (descriptor->flags & VRING_DESC_F_NEXT) != 0;
    if ((descriptor->flags & VRING_DESC_F_INDIRECT) != 0) {
      if (indirect_address || has_next || descriptor->len % sizeof(vring_desc) != 0) {
        return describe_malformed_ring(
            "indirect descriptor {} is nested, has a successor, or has a length {} that is not a "
            "multiple of 16",
            index, descriptor->len);
      }
      indirect_address = descriptor->addr;
      table_size = descriptor->len / sizeof(vring_desc);
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor->flags & VRING_DESC_F_WRITE) != 0;
    if (std::exchange(has_writable_descriptor, is_writable) && !is_writable) {
      return describe_malformed_ring("readable descriptor {} follows a writable one", index);
    }
    GuestBuffer& buffer = is_writable ? chain.writable : chain.readable;
    FLOWDISK_RETURN_IF_ERROR(buffer.append_range(memory, descriptor->addr, descriptor->len));
    if (!has_next) {
      return {};
    }
    index = descriptor->next;
  }
}

void Virtqueue::complete_request(uint16_t head, uint32_t written_bytes) {
  const auto position = std::ranges::find(incomplete_heads_, head);
  const size_t overtaken_count = position - incomplete_heads_.begin();
  incomplete_heads_.erase(position);
  vring_used_elem& element = rings_.used->ring[used_index_ & (size_ - 1)];
  const bool is_slot_saved = load_word(element.len) == kSavedSlotLength;
  if (overtaken_count > 0 || is_slot_saved || has_start_mark(head)) {
    store_used_word(rings_.used->flags, encode_completion(head, used_index_));
  }
  advance_start_marks(head);
  store_incomplete_heads(overtaken_count);
  if (is_slot_saved) {
    store_available_slot(used_index_, load_word(get_id_words(element)[0]));
  }
  // The length goes first, so that `head` never passes for a saved slot.
  store_used_word(element.len, written_bytes);
  store_used_word<uint32_t>(element.id, head);
  ++used_index_;
  if (state_.inflight_region) {
    state_.inflight_region->begin_completion(index_, head, used_index_);
  }
  // The flags and the index change in one store.
  store_used_word(*reinterpret_cast<uint32_t*>(rings_.used),
                  uint32_t{used_index_} << 16 | encode_state());
  if (state_.inflight_region) {
    state_.inflight_region->end_completion(index_, head);
  }
  is_taken_.reset(head);
  was_completed_.set(head);
}

void Virtqueue::notify_driver() {
  const uint16_t previous_index = std::exchange(notified_index_, used_index_);
  if (previous_index == used_index_ || !call_) {
    return;
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (has_event_index()
          ? vring_need_event(load_word(get_used_event()), used_index_, previous_index) != 0
          : (load_word(rings_.available->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0) {
    call_->send_signal();
  }
}

size_t Virtqueue::count_unread_completions() const {
  if (!is_started()) {
    return unread_count_at_stop_;
  }
  if (!has_event_index()) {
    return 0;
  }
  // A driver that uses interrupts keeps this field at the next completion that it will read.
  const uint16_t used_event = load_word(get_used_event());
  const uint16_t unread_count = used_index_ - used_event;
  return unread_count <= size_ && (used_event != 0 || !is_polled_) ? unread_count : 0;
}

bool Virtqueue::is_driver_behind() const {
  return is_started() && count_unread_completions() > 0 && load_word(get_used_event()) != 0;
}

std::vector<uint16_t> Virtqueue::list_unread_heads() const {
  std::vector<uint16_t> heads;
  for (size_t count = count_unread_completions(); count > 0; --count) {
    heads.push_back(load_word(rings_.used->ring[(used_index_ - count) & (size_ - 1)].id));
  }
  return heads;
}

Result<> Virtqueue::map_rings() {
  const GuestMemory& memory = *state_.memory;
  // Each ring ends with an event index.
  const auto descriptors = find_ring_part<vring_desc>(
      memory, addresses_.desc_user_addr, size_ * sizeof(vring_desc), VRING_DESC_ALIGN_SIZE);
  const auto available = find_ring_part<vring_avail>(
      memory, addresses_.avail_user_addr, sizeof(vring_avail) + (size_ + 1) * sizeof(uint16_t),
      VRING_AVAIL_ALIGN_SIZE);
  const auto used = find_ring_part<vring_used>(
      memory, addresses_.used_user_addr,
      sizeof(vring_used) + size_ * sizeof(vring_used_elem) + sizeof(uint16_t),
      VRING_USED_ALIGN_SIZE);
  FLOWDISK_RETURN_IF_ERROR(descriptors);
  FLOWDISK_RETURN_IF_ERROR(available);
  FLOWDISK_RETURN_IF_ERROR(used);
  rings_ = {state_.memory, *descriptors, *available, *used,
            memory.get_guest_address(addresses_.avail_user_addr)};
  return {};
}

Result<> Virtqueue::start_rings() {
  std::optional<InflightRegion>& region = state_.inflight_region;
  if (size_ == 0 || (region && !region->covers_queue(index_, size_))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "queue {} has size {}, which is 0 or beyond the inflight region", index_,
                      size_);
  }
  FLOWDISK_RETURN_IF_ERROR(map_rings());
  notified_index_ = used_index_ = load_word(rings_.used->idx);
  if (std::exchange(starts_at_used_index_, false)) {
    next_available_index_ = used_index_;
  }
  const uint16_t ring_state = decode_ring_state(load_word(rings_.used->flags), used_index_);
  are_marks_complete_ = (ring_state & kCompleteMarksFlag) != 0;
  // The QEMU process that has lost the log still has the used inflight region.
  state_.has_lost_pages |= (ring_state & kLostPagesFlag) != 0 ||
                           ((ring_state & kUnreadLogFlag) != 0 && region && !region->was_used());
  load_start_marks(undo_interrupted_completion());
  store_state();
  recover_requests();
  return {};
}

std::optional<uint16_t> Virtqueue::undo_interrupted_completion() {
  const uint16_t flags = load_word(rings_.used->flags);
  const uint16_t head = (flags >> kCompletionHeadShift) % kMaxQueueSize;
  const uint16_t request_count = load_word(rings_.available->idx) - used_index_;
  if (flags == encode_completion(head, used_index_) && request_count > 0 &&
      request_count <= size_) {
    // The shift continues at the slot that has `head`, or the same value as its successor.
    uint16_t index = used_index_ + request_count - 1;
    for (uint16_t next_value = head; index != used_index_; --index) {
      const uint16_t value = load_available_slot(index);
      if (value == head || value == std::exchange(next_value, value)) {
        break;
      }
    }
    for (; index != used_index_; --index) {
      replace_available_slot(index, load_available_slot(index - 1));
    }
    replace_available_slot(used_index_, head);
    return head;
  }
  return std::nullopt;
}

void Virtqueue::recover_requests() {
  if (state_.inflight_region) {
    interrupted_requests_ = state_.inflight_region->recover_queue(index_, used_index_);
  }
  if (!interrupted_requests_.empty()) {
    // After a crash the front end knows only the used index. Each request before the next
    // available one is either used or in flight.
    next_available_index_ = used_index_ + interrupted_requests_.size();
    std::ranges::sort(interrupted_requests_, {}, &InflightRequest::sequence);
    std::ranges::transform(interrupted_requests_, std::back_inserter(incomplete_heads_),
                           &InflightRequest::head);
    store_incomplete_heads(incomplete_heads_.size());
  }
  available_index_ = next_available_index_;
}

void Virtqueue::store_incomplete_heads(size_t count) {
  const uint16_t first_index = next_available_index_ - incomplete_heads_.size();
  // In descending order, a shift overwrites no head that it has yet to copy.
  while (count-- > 0) {
    replace_available_slot(first_index + count, incomplete_heads_[count]);
  }
}

void Virtqueue::replace_available_slot(uint16_t index, uint16_t head) {
  // The driver reuses a slot, and reads a used element, only after the used index has passed it.
  vring_used_elem& element = rings_.used->ring[index & (size_ - 1)];
  if (const uint16_t value = load_available_slot(index); value != head) {
    if (load_word(element.len) != kSavedSlotLength) {
      store_used_word(get_id_words(element)[0], value);
      store_used_word(element.len, kSavedSlotLength);
    }
    store_available_slot(index, head);
  }
}

uint16_t Virtqueue::load_available_slot(uint16_t index) const {
  return load_word(rings_.available->ring[index & (size_ - 1)]);
}

void Virtqueue::store_available_slot(uint16_t index, uint16_t head) {
  const size_t slot = index & (size_ - 1);
  store_word(rings_.available->ring[slot], head);
  state_.log.mark_range(rings_.available_guest_address + sizeof(vring_avail) + slot * sizeof(head),
                        sizeof(head));
}

Result<> Virtqueue::check_stopped() const {
  if (is_started()) {
    return make_error(ErrorCode::kConflict, "queue {} is started", index_);
  }
  return {};
}

template <typename Word>
void Virtqueue::store_used_word(Word& word, Word value) {
  store_word(word, value);
  if ((addresses_.flags & 1 << VHOST_VRING_F_LOG) != 0) {
    const uint64_t offset =
        reinterpret_cast<std::byte*>(&word) - reinterpret_cast<std::byte*>(rings_.used);
    state_.log.mark_range(addresses_.log_guest_addr + offset, sizeof(word));
  }
}

}  // namespace flowdisk::vhost
