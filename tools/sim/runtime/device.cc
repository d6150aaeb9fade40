#include "sim/runtime/device.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace flowdisk::sim {
namespace {

constexpr uint64_t kPageBytes = kStorageAlignment;
constexpr std::array<std::byte, kPageBytes> kZeroPage{};

const std::byte* get_page_bytes(const Buffer& page) {
  return page.empty() ? kZeroPage.data() : page.data();
}

Buffer copy_page(const Buffer& page) {
  return Buffer::copy_from({get_page_bytes(page), kPageBytes});
}

}  // namespace

class SimDevice::Handle final : public Storage {
 public:
  Handle(SimDevice& device, SimProcess& process) : device_(device), process_(process) {
    process.add_crash_observer(lifetime_.guard([this](CrashKind) { abandon_operations(); }));
  }

  uint64_t get_size() const override { return device_.size_; }

  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    check_range(offset, destination);
    device_.counters_.read_bytes += destination.size();
    const Duration delay = device_.has_unreadable_page(offset, destination.size())
                               ? device_.options_.media_error_delay
                               : Duration{};
    submit({Kind::kRead, offset, std::move(destination), std::move(on_done)},
           device_.options_.read_latency, delay);
  }

  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    submit_write({Kind::kWrite, offset, std::move(source), std::move(on_done)});
  }

  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    submit_write({Kind::kDurableWrite, offset, std::move(source), std::move(on_done)});
  }

  void sync(CompletionCallback on_done) override {
    ++device_.counters_.sync_count;
    submit({.kind = Kind::kSync,
            .on_done = std::move(on_done),
            .end_sequence = device_.next_sequence_},
           device_.options_.sync_latency);
  }

 private:
  enum class Kind : uint8_t { kRead, kWrite, kDurableWrite, kSync };
  struct PendingOperation {
    Kind kind;
    uint64_t offset = 0;
    Buffer bytes;
    CompletionCallback on_done;
    uint64_t end_sequence = 0;
  };

  void check_range(uint64_t offset, const Buffer& buffer) const {
    FLOWDISK_CHECK(offset % kStorageAlignment == 0 && buffer.size() % kStorageAlignment == 0);
    FLOWDISK_CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % kStorageAlignment == 0);
    FLOWDISK_CHECK(offset <= device_.size_ && buffer.size() <= device_.size_ - offset);
  }

  void submit_write(PendingOperation operation) {
    check_range(operation.offset, operation.bytes);
    ++device_.counters_.write_count;
    device_.counters_.written_bytes += operation.bytes.size();
    const Duration delay = device_.charge_throttle(operation.bytes.size());
    submit(std::move(operation), device_.options_.write_latency, delay);
  }

  void submit(PendingOperation operation, DurationRange latency, Duration delay = {}) {
    if (!process_.has_crashed()) {
      operations_.emplace(next_id_, std::move(operation));
      schedule_completion(next_id_++,
                          delay + device_.simulation_.get_random().generate_duration(latency));
    }
  }

  void schedule_completion(uint64_t id, Duration delay) {
    process_.schedule_after(delay, lifetime_.guard([this, id] { complete(id); }));
  }

  void complete(uint64_t id) {
    if (device_.is_stuck_) {
      device_.stuck_operations_.emplace_back(
          lifetime_.guard([this, id] { schedule_completion(id, 0ns); }));
      return;
    }
    PendingOperation operation = std::move(operations_.extract(id).mapped());
    operation.on_done(execute(operation));
  }

  Result<> execute(const PendingOperation& operation) {
    const bool fails = (operation.kind == Kind::kSync || operation.kind == Kind::kDurableWrite) &&
                       std::exchange(device_.fails_next_sync_, false);
    if (operation.kind == Kind::kRead) {
      if (device_.should_fail_read(operation.offset, operation.bytes.size())) {
        ++device_.counters_.failed_read_count;
        return make_error(ErrorCode::kIo, "{}", kReadErrorMessage);
      }
      device_.copy_range(operation.offset, operation.bytes);
    } else if (operation.kind == Kind::kSync) {
      device_.resolve_unsynced_writes(operation.end_sequence, fails);
    } else {
      device_.apply_write(operation.offset, operation.bytes,
                          operation.kind == Kind::kDurableWrite && !fails);
    }
    return fails ? make_error(ErrorCode::kIo, "{}", kSyncErrorMessage) : Result<>{};
  }

  void abandon_operations() {
    for (const auto& [id, operation] : std::exchange(operations_, {})) {
      if ((operation.kind == Kind::kWrite || operation.kind == Kind::kDurableWrite) &&
          device_.simulation_.get_random().generate_bool(0.7)) {
        device_.apply_write(operation.offset, operation.bytes, false);
      }
    }
  }

  SimDevice& device_;
  SimProcess& process_;
  absl::btree_map<uint64_t, PendingOperation> operations_;
  uint64_t next_id_ = 0;
  Lifetime lifetime_;
};

std::unique_ptr<Storage> SimDevice::open(SimProcess& process) {
  auto handle = std::make_unique<Handle>(*this, process);
  process.add_crash_observer(lifetime_.guard([this](CrashKind kind) {
    if (kind == CrashKind::kPowerLoss) {
      lose_power();
    }
  }));
  return handle;
}

Duration SimDevice::charge_throttle(uint64_t byte_count) {
  if (write_rate_ == 0) {
    return {};
  }
  const Time now = simulation_.now();
  throttle_end_ =
      std::max(throttle_end_, now - write_burst_time_) + from_seconds(byte_count / write_rate_);
  return std::max(throttle_end_, now) - now;
}

void SimDevice::set_stuck(bool is_stuck) {
  is_stuck_ = is_stuck;
  if (!is_stuck) {
    for (Task& resume : std::exchange(stuck_operations_, {})) {
      resume();
    }
  }
}

void SimDevice::flip_bit(uint64_t offset, unsigned bit_index) {
  const auto cached = cached_pages_.find(offset / kPageBytes);
  Buffer& page = cached != cached_pages_.end() ? cached->second.back().bytes
                                               : durable_pages_[offset / kPageBytes];
  page = copy_page(page);
  page.data()[offset % kPageBytes] ^= std::byte{1} << bit_index;
}

void SimDevice::set_unreadable(uint64_t offset, bool is_unreadable) {
  if (is_unreadable) {
    unreadable_pages_.insert(offset / kPageBytes);
  } else {
    unreadable_pages_.erase(offset / kPageBytes);
  }
}

bool SimDevice::has_unreadable_page(uint64_t offset, uint64_t byte_count) const {
  for (uint64_t page = offset / kPageBytes;
       !unreadable_pages_.empty() && page < (offset + byte_count) / kPageBytes; ++page) {
    if (unreadable_pages_.contains(page) && !cached_pages_.contains(page)) {
      return true;
    }
  }
  return false;
}

bool SimDevice::should_fail_read(uint64_t offset, uint64_t byte_count) {
  return has_unreadable_page(offset, byte_count) ||
         (read_failure_probability_ > 0 &&
          simulation_.get_random().generate_bool(read_failure_probability_));
}

void SimDevice::restore_image(DeviceImage image) {
  ++counters_.restore_count;
  unreadable_pages_.clear();
  durable_pages_ = std::move(image);
  cached_pages_.clear();
}

Buffer SimDevice::read_now(uint64_t offset, size_t length) const {
  const uint64_t page_offset = offset % kPageBytes;
  const Buffer pages =
      Buffer::allocate((page_offset + length + kPageBytes - 1) / kPageBytes * kPageBytes);
  copy_range(offset - page_offset, pages);
  return pages.slice(page_offset, length);
}

std::vector<uint64_t> SimDevice::list_page_offsets() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(durable_pages_.size());
  for (const auto& [page_index, bytes] : durable_pages_) {
    offsets.push_back(page_index * kPageBytes);
  }
  std::ranges::sort(offsets);
  return offsets;
}

void SimDevice::copy_range(uint64_t offset, const Buffer& destination) const {
  for (size_t position = 0; position < destination.size(); position += kPageBytes) {
    const uint64_t page_index = (offset + position) / kPageBytes;
    const std::byte* bytes = kZeroPage.data();
    if (const auto cached = cached_pages_.find(page_index); cached != cached_pages_.end()) {
      bytes = get_page_bytes(cached->second.back().bytes);
    } else if (const auto page = durable_pages_.find(page_index); page != durable_pages_.end()) {
      bytes = page->second.data();
    }
    std::memcpy(destination.data() + position, bytes, kPageBytes);
  }
}

void SimDevice::apply_write(uint64_t offset, const Buffer& source, bool is_durable) {
  const uint64_t sequence = next_sequence_++;
  for (size_t position = 0; position < source.size(); position += kPageBytes) {
    const uint64_t page_index = (offset + position) / kPageBytes;
    const ByteSpan bytes = source.span().subspan(position, kPageBytes);
    const bool is_zero = std::memcmp(bytes.data(), kZeroPage.data(), kPageBytes) == 0;
    Buffer page = is_zero ? Buffer{} : Buffer::copy_from(bytes);
    if (is_durable) {
      cached_pages_.erase(page_index);
      store_durable_page(page_index, std::move(page));
    } else {
      cached_pages_[page_index].push_back({std::move(page), sequence});
    }
  }
}

void SimDevice::store_durable_page(uint64_t page_index, Buffer bytes) {
  unreadable_pages_.erase(page_index);
  if (bytes.empty()) {
    durable_pages_.erase(page_index);
    return;
  }
  if (durable_page_observer_) {
    durable_page_observer_(bytes.span());
  }
  durable_pages_[page_index] = std::move(bytes);
}

void SimDevice::resolve_unsynced_writes(uint64_t end_sequence, bool may_lose) {
  enum Outcome : uint8_t { kKept, kLost, kTorn, kOutcomeCount };
  const uint64_t salt = may_lose ? simulation_.get_random().generate() : 0;
  for (auto entry = cached_pages_.begin(); entry != cached_pages_.end();) {
    auto& [page_index, writes] = *entry;
    auto write = writes.begin();
    for (; write != writes.end() && write->write_sequence < end_sequence; ++write) {
      // All pages of one write share its outcome.
      const uint64_t outcome =
          may_lose ? mix_bits(salt + write->write_sequence) % kOutcomeCount : kKept;
      if (outcome != kLost) {
        store_durable_page(page_index, outcome == kTorn ? tear_page(page_index, write->bytes)
                                                        : std::move(write->bytes));
      }
    }
    writes.erase(writes.begin(), write);
    entry = writes.empty() ? cached_pages_.erase(entry) : std::next(entry);
  }
}

Buffer SimDevice::tear_page(uint64_t page_index, const Buffer& new_bytes) {
  Random& random = simulation_.get_random();
  if (random.generate_bool(0.5)) {
    return new_bytes;
  }
  const auto old_page = durable_pages_.find(page_index);
  Buffer page = copy_page(old_page != durable_pages_.end() ? old_page->second : Buffer{});
  for (size_t offset = 0; offset < kPageBytes; offset += kSectorBytes) {
    if (random.generate_bool(0.5)) {
      std::memcpy(page.data() + offset, get_page_bytes(new_bytes) + offset, kSectorBytes);
    }
  }
  return page;
}

}  // namespace flowdisk::sim
