#include "sim/vhost/guest_driver.h"

#include <algorithm>
#include <array>

namespace flowdisk::sim {
namespace {

constexpr uint64_t kAlignment = 16;
constexpr uint8_t kUnwrittenStatus = 0xff;

}  // namespace

/// The request's data follows it.
struct alignas(kAlignment) GuestDriver::RequestBlock {
  std::array<vring_desc, 3> table;
  virtio_blk_outhdr header;
  virtio_blk_discard_write_zeroes segment;
  uint8_t status;

  std::byte* get_data() { return reinterpret_cast<std::byte*>(this + 1); }
};

GuestDriver::GuestDriver(EventLoop& loop, const DriverOptions& options,
                         CompletionCallback on_completion)
    : options_(options),
      on_completion_(std::move(on_completion)),
      memory_(std::make_shared<MemoryFile>(options.memory_bytes)),
      queues_(options.queue_count),
      interrupt_timer_(loop, [this] { read_completions(); }) {
  const size_t size = options.queue_size;
  for (Queue& queue : queues_) {
    queue.descriptors = reinterpret_cast<vring_desc*>(allocate_bytes(size * sizeof(vring_desc)));
    queue.available = reinterpret_cast<vring_avail*>(allocate_bytes(6 + 2 * size));
    queue.used = reinterpret_cast<vring_used*>(allocate_bytes(6 + 8 * size));
    queue.call->watcher = &interrupt_timer_;
    for (uint16_t head = size; head > 0;) {
      queue.free_heads.push_back(--head);
    }
  }
}

GuestDriver::~GuestDriver() {
  for (const Queue& queue : queues_) {
    queue.call->watcher = nullptr;
  }
}

bool GuestDriver::can_submit(uint64_t data_bytes) const {
  return requests_.size() < queues_.size() * options_.queue_size &&
         find_free_address(sizeof(RequestBlock) + data_bytes);
}

std::span<vring_desc> GuestDriver::submit_request(const GuestRequest& request) {
  while (queues_[++next_queue_index_ %= queues_.size()].free_heads.empty()) {
  }
  Queue& queue =
      queues_[request.queue_index.value_or(choose_queue ? choose_queue() : next_queue_index_)];
  const bool is_read = request.type == VIRTIO_BLK_T_IN || request.type == VIRTIO_BLK_T_GET_ID;
  const bool is_zero =
      request.type == VIRTIO_BLK_T_DISCARD || request.type == VIRTIO_BLK_T_WRITE_ZEROES;
  const auto data_bytes = static_cast<uint32_t>(is_zero ? 0 : request.range.length);
  auto& block = *reinterpret_cast<RequestBlock*>(allocate_bytes(sizeof(RequestBlock) + data_bytes));
  const uint64_t sector = request.range.offset / kSectorBytes;
  block.header = {.type = request.type, .sector = is_zero ? 0 : sector};
  block.segment = {sector, static_cast<uint32_t>(request.range.length / kSectorBytes),
                   request.flags};
  block.status = kUnwrittenStatus;
  std::copy_n(request.data.data(), request.data.size(), block.get_data());
  block.table[0] = {get_address(&block.header), sizeof(block.header), VRING_DESC_F_NEXT, 1};
  block.table[1] = {get_address(block.get_data()), data_bytes, VRING_DESC_F_NEXT, 2};
  block.table[1].flags |= is_read ? VRING_DESC_F_WRITE : 0;
  if (is_zero) {
    block.table[1] = {get_address(&block.segment), sizeof(block.segment), VRING_DESC_F_NEXT, 2};
  }
  block.table[2] = {get_address(&block.status), 1, VRING_DESC_F_WRITE};
  const uint16_t head = queue.free_heads.back();
  queue.free_heads.pop_back();
  queue.descriptors[head] = {get_address(&block), sizeof(block.table), VRING_DESC_F_INDIRECT};
  requests_[{&queue, head}] = {request.tag, &block, is_read ? data_bytes : 0};
  make_available(queue, head);
  return block.table;
}

void GuestDriver::make_available(Queue& queue, uint16_t head) const {
  const uint16_t index = queue.available->idx++;
  queue.available->ring[index % options_.queue_size] = head;
  if (reinterpret_cast<uint16_t&>(queue.used->ring[options_.queue_size]) == index) {
    queue.kick->send_signal();
  }
}

void GuestDriver::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  interrupt_timer_.start_soon();
}

std::optional<uint64_t> GuestDriver::find_free_address(uint64_t size) const {
  uint64_t address = 0;
  for (const auto& [start, end] : allocations_) {
    if (start - address >= size) {
      break;
    }
    address = end;
  }
  return address + size <= options_.memory_bytes ? std::optional(address) : std::nullopt;
}

std::byte* GuestDriver::allocate_bytes(uint64_t size) {
  const uint64_t address = find_free_address(size).value();
  allocations_[address] = address + (size + kAlignment - 1) / kAlignment * kAlignment;
  return &memory_->get_bytes()[address];
}

void GuestDriver::read_completions() {
  for (Queue& queue : queues_) {
    while (!is_paused_ && queue.next_used_index != queue.used->idx) {
      const uint32_t head = queue.used->ring[queue.next_used_index++ % options_.queue_size].id;
      queue.available->ring[options_.queue_size] = queue.next_used_index;
      const auto entry = requests_.extract({&queue, head});
      FLOWDISK_CHECK(!entry.empty());
      const auto [tag, block, read_bytes] = entry.mapped();
      queue.free_heads.push_back(head);
      // The callback may submit requests, which may use the same memory.
      const Buffer data = Buffer::copy_from({block->get_data(), read_bytes});
      allocations_.erase(get_address(block));
      on_completion_(tag, block->status, data.span());
    }
  }
}

}  // namespace flowdisk::sim
