#include "nbd/inflight_log.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/byte_prefix.h"
#include "frontend/memory_budget.h"
#include "base/knob.h"
namespace flowdisk::nbd {
namespace {

/// The bytes "fdnbdl" and the 16-bit version 1. Any change of the layout needs a new version.
constexpr uint64_t kFormat = 0x0002'6c64'626e'6466;
constexpr size_t kSlotCount = frontend::kMaxConnectionRequestCount;
constexpr uint64_t kLayoutBytes = 1 * kMiB;
/// Leaves room for fragmentation. A write that finds no extent waits in the socket.
constexpr uint64_t kPayloadRegionBytes = 3 * frontend::kMaxConnectionBytes;
constexpr uint64_t kOutputBlockBytes = 64 * kKiB;
/// The memory budget lacks only the headers and error messages of the requests in flight.
constexpr uint64_t kOutputRegionBytes = frontend::kMaxConnectionBytes + 8 * kMiB;
constexpr size_t kOutputBlockCount = kOutputRegionBytes / kOutputBlockBytes;
constexpr uint64_t kNoPayload = ~uint64_t{0};
/// Unused pages are freed after one to two of these.
constexpr Duration kTrimInterval = 3s;

/// The next process sees the stores before this one if it sees this one, and the reverse.
void store_in_order(uint64_t& word, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(word).store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

uint64_t count_blocks(uint64_t byte_count) {
  return (byte_count + kOutputBlockBytes - 1) / kOutputBlockBytes;
}

}  // namespace

struct InflightLog::Slot {
  /// The stream offset that follows the header. 0 in a free slot.
  uint64_t header_end;
  RequestHeader header;
  /// In the payload region, or `kNoPayload`.
  uint64_t payload_offset;
  /// 1 after `record_stall`.
  uint64_t is_stalled;
};

struct InflightLog::Layout {
  uint64_t format;
  /// Its lowest bit selects the valid checkpoint.
  uint64_t commit_count;
  std::array<Checkpoint, 2> checkpoints;
  frontend::ConnectionRank rank;
  uint64_t unseen_count;
  ReplyCost unseen_cost;
  std::array<Slot, kSlotCount> slots;
  /// The index in the output region of each block of the stream, as a ring.
  std::array<uint16_t, kOutputBlockCount> output_blocks;
  /// The input from `Checkpoint::input_end` to the latest receive.
  std::array<std::byte, kMaxOptionBytes> partial_input;
  /// 1 after `record_write`.
  uint64_t has_written;
};

uint64_t InflightLog::get_memory_bytes() {
  static_assert(sizeof(Checkpoint) == 48 && sizeof(Slot) == 56 && sizeof(Layout) == 125'344,
                "the layout has changed, so change kFormat");
  return kLayoutBytes + kPayloadRegionBytes + kOutputRegionBytes;
}

InflightLog::InflightLog(EventLoop& loop, std::shared_ptr<RetainedMemory> memory)
    : memory_(std::move(memory)),
      layout_(*reinterpret_cast<Layout*>(memory_->get_bytes().data())),
      payload_allocator_(std::make_shared<ExtentAllocator>(
          memory_, memory_->get_bytes().subspan(kLayoutBytes, kPayloadRegionBytes))),
      output_allocator_(std::make_shared<ExtentAllocator>(
          memory_, memory_->get_bytes().last(kOutputRegionBytes))),
      checkpoint_(layout_.commit_count > 0 ? layout_.checkpoints[layout_.commit_count % 2]
                                           : Checkpoint()),
      trim_timer_(loop, [this] { trim_cache(); }) {}

InflightLog::~InflightLog() {
  payload_allocator_->freeze_memory();
  output_allocator_->freeze_memory();
}

Result<std::unique_ptr<InflightLog>> InflightLog::open_log(EventLoop& loop,
                                                           std::shared_ptr<RetainedMemory> memory,
                                                           InheritedState& inherited) {
  const std::span<std::byte> bytes = memory->get_bytes();
  if (bytes.size() != get_memory_bytes()) {
    return make_error(ErrorCode::kCorrupt, "the inflight log has {} bytes, expected {}",
                      bytes.size(), get_memory_bytes());
  }
  std::unique_ptr<InflightLog> log(new InflightLog(loop, std::move(memory)));
  Layout& layout = log->layout_;
  if (layout.format != 0 && layout.format != kFormat) {
    return make_error(ErrorCode::kCorrupt, "the inflight log has format {:#x}, expected {:#x}",
                      layout.format, kFormat);
  }
  store_in_order(layout.format, kFormat);
  inherited = {log->checkpoint_.phase, log->checkpoint_.handshake, layout.rank,
               layout.has_written != 0};
  if (inherited.phase != Phase::kNew) {
    FLOWDISK_RETURN_IF_ERROR(log->restore_requests(inherited));
    FLOWDISK_RETURN_IF_ERROR(log->restore_input(inherited));
    FLOWDISK_RETURN_IF_ERROR(log->restore_output());
    log->restore_unseen_replies();
    log->clear_cache();
    log->trim_timer_.start_after(kTrimInterval);
  }
  return log;
}

Result<> InflightLog::restore_requests(InheritedState& inherited) {
  for (uint32_t index = 0; index < kSlotCount; ++index) {
    Slot& slot = layout_.slots[index];
    if (slot.header_end == 0) {
      continue;
    }
    if (slot.header_end > checkpoint_.input_end ||
        slot.header_end == checkpoint_.answered_header_end) {
      // The process ended before it recorded the request, or after it recorded the reply.
      store_in_order(slot.header_end, 0);
      continue;
    }
    payloads_.resize(index + 1);
    if (slot.payload_offset != kNoPayload) {
      payloads_[index] =
          payload_allocator_->claim_buffer({slot.payload_offset, slot.header.range.length});
      if (payloads_[index].empty()) {
        return make_error(ErrorCode::kCorrupt, "the payload of slot {} has the invalid offset {}",
                          index, slot.payload_offset);
      }
    }
    inherited.requests.push_back(
        {index, slot.header, payloads_[index],
         std::min(count_payload_bytes(slot.header), checkpoint_.input_end - slot.header_end)});
  }
  for (uint32_t index = payloads_.size(); index-- > 0;) {
    if (layout_.slots[index].header_end == 0) {
      free_slots_.push_back(index);
    }
  }
  std::ranges::sort(inherited.requests, {}, [this](const LoggedRequest& request) {
    const Slot& slot = layout_.slots[request.slot];
    return std::tuple(request.received_bytes < count_payload_bytes(request.header), slot.is_stalled,
                      slot.header_end);
  });
  return {};
}

Result<> InflightLog::restore_input(InheritedState& inherited) const {
  const RetainedMemory::Input input = memory_->get_latest_input();
  const uint64_t start = checkpoint_.input_end;
  if (start > input.offset + input.bytes.size() ||
      input.offset > start + layout_.partial_input.size()) {
    return make_error(ErrorCode::kCorrupt,
                      "the processed input ends at {}, but the latest {} bytes start at {}", start,
                      input.bytes.size(), input.offset);
  }
  const ByteSpan older =
      ByteSpan(layout_.partial_input).first(std::max(start, input.offset) - start);
  const ByteSpan newer = input.bytes.subspan(std::max(start, input.offset) - input.offset);
  inherited.input.assign(older.begin(), older.end());
  inherited.input.insert(inherited.input.end(), newer.begin(), newer.end());
  return {};
}

Result<> InflightLog::restore_output() {
  const uint64_t start = released_output_end_ = taken_output_end_ = memory_->get_sent_bytes();
  const uint64_t end = checkpoint_.output_end;
  bool is_valid = start <= end;
  for (uint64_t block = start / kOutputBlockBytes;
       is_valid && start < end && block < count_blocks(end); ++block) {
    const uint64_t index = layout_.output_blocks[block % kOutputBlockCount];
    output_blocks_.push_back(
        output_allocator_->claim_buffer({index * kOutputBlockBytes, kOutputBlockBytes}));
    is_valid = !output_blocks_.back().empty();
  }
  if (!is_valid) {
    return make_error(ErrorCode::kCorrupt, "the output from offset {} to {} has no valid blocks",
                      start, end);
  }
  return {};
}

void InflightLog::restore_unseen_replies() {
  // Only the sum is stored.
  ReplyCost remainder = layout_.unseen_cost;
  for (uint64_t count = std::min(layout_.unseen_count, kSlotCount); count > 0; --count) {
    const ReplyCost& cost =
        unseen_replies_.emplace_back(remainder.units / count, remainder.bytes / count);
    remainder = {remainder.units - cost.units, remainder.bytes - cost.bytes};
  }
  if (unseen_replies_.empty()) {
    layout_.unseen_cost = {};
  }
}

void InflightLog::store_rank(frontend::ConnectionRank rank) { layout_.rank = rank; }

void InflightLog::record_write() { store_in_order(layout_.has_written, 1); }

void InflightLog::store_partial_input(ByteSpan bytes) {
  copy_prefix(bytes, layout_.partial_input);
  FLOWDISK_CHECK(bytes.empty());
}

void InflightLog::append_output(ByteSpan bytes) {
  while (!bytes.empty()) {
    const uint64_t offset = checkpoint_.output_end;
    const uint64_t start = offset % kOutputBlockBytes;
    if (start == 0 || output_blocks_.empty()) {
      const Buffer& block =
          output_blocks_.emplace_back(output_allocator_->allocate_buffer(kOutputBlockBytes));
      FLOWDISK_CHECK(!block.empty());
      layout_.output_blocks[offset / kOutputBlockBytes % kOutputBlockCount] =
          output_allocator_->get_offset(block) / kOutputBlockBytes;
    }
    const Buffer& block = output_blocks_.back();
    if (bytes.size() >= 4096 && get_knob(kNoCopy)) {
      checkpoint_.output_end += take_prefix(bytes, block.size() - start).size();
      continue;
    }
    checkpoint_.output_end += copy_prefix(bytes, {block.data() + start, block.size() - start});
  }
}

Buffer InflightLog::take_output() {
  const uint64_t offset = taken_output_end_;
  const uint64_t start = offset % kOutputBlockBytes;
  const uint64_t length = std::min(kOutputBlockBytes - start, checkpoint_.output_end - offset);
  taken_output_end_ += length;
  return length > 0 ? output_blocks_[output_blocks_.size() - count_blocks_from(offset)].slice(
                          start, length)
                    : Buffer();
}

uint64_t InflightLog::count_blocks_from(uint64_t offset) const {
  return count_blocks(checkpoint_.output_end) - offset / kOutputBlockBytes;
}

void InflightLog::release_output(uint64_t queued_bytes) {
  released_output_end_ = taken_output_end_ - queued_bytes;
  while (output_blocks_.size() > count_blocks_from(released_output_end_)) {
    output_blocks_.pop_front();
  }
}

void InflightLog::record_handshake(size_t input_bytes, const HandshakeProgress& progress,
                                   Phase phase) {
  checkpoint_.input_end += input_bytes;
  checkpoint_.handshake = progress;
  checkpoint_.phase = phase;
  commit_checkpoint();
}

std::optional<LoggedRequest> InflightLog::add_request(const RequestHeader& header,
                                                      size_t payload_bytes) {
  Buffer payload =
      payload_bytes > 0 ? payload_allocator_->allocate_buffer(payload_bytes) : Buffer();
  if (payload.size() != payload_bytes) {
    return std::nullopt;
  }
  if (free_slots_.empty()) {
    FLOWDISK_CHECK(payloads_.size() < kSlotCount);
    free_slots_.push_back(payloads_.size());
    payloads_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = layout_.slots[index];
  slot.header = header;
  slot.is_stalled = 0;
  slot.payload_offset = payload.empty() ? kNoPayload : payload_allocator_->get_offset(payload);
  store_in_order(slot.header_end, checkpoint_.input_end += kRequestHeaderBytes);
  commit_checkpoint();
  payloads_[index] = payload;
  remove_unseen_replies(1);
  return LoggedRequest{index, header, std::move(payload)};
}

void InflightLog::record_payload(size_t input_bytes) {
  checkpoint_.input_end += input_bytes;
  commit_checkpoint();
}

void InflightLog::record_reply(uint32_t slot, ReplyCost cost) {
  unseen_replies_.push_back(cost);
  layout_.unseen_cost = {layout_.unseen_cost.units + cost.units,
                         layout_.unseen_cost.bytes + cost.bytes};
  layout_.unseen_count = unseen_replies_.size();
  checkpoint_.answered_header_end = layout_.slots[slot].header_end;
  commit_checkpoint();
  store_in_order(layout_.slots[slot].header_end, 0);
  payloads_[slot] = {};
  free_slots_.push_back(slot);
}

void InflightLog::record_stall(uint32_t slot) { store_in_order(layout_.slots[slot].is_stalled, 1); }

void InflightLog::record_disconnect() {
  checkpoint_.phase = Phase::kDisconnecting;
  commit_checkpoint();
}

uint64_t InflightLog::get_cookie(uint32_t slot) const { return layout_.slots[slot].header.cookie; }

void InflightLog::remove_unseen_replies(size_t count) {
  for (; count > 0 && !unseen_replies_.empty(); --count, unseen_replies_.pop_front()) {
    const ReplyCost& cost = unseen_replies_.front();
    layout_.unseen_cost = {layout_.unseen_cost.units - cost.units,
                           layout_.unseen_cost.bytes - cost.bytes};
  }
  layout_.unseen_count = unseen_replies_.size();
}

void InflightLog::clear_cache() {
  payload_allocator_->clear_cache();
  output_allocator_->clear_cache();
}

void InflightLog::commit_checkpoint() {
  const uint64_t commit_count = layout_.commit_count + 1;
  layout_.checkpoints[commit_count % 2] = checkpoint_;
  store_in_order(layout_.commit_count, commit_count);
  if (!trim_timer_.is_pending()) {
    trim_timer_.start_after(kTrimInterval);
  }
}

void InflightLog::trim_cache() {
  const RetainedMemory::Input input = memory_->get_latest_input();
  const bool is_input_idle =
      std::exchange(trimmed_input_end_, checkpoint_.input_end) == checkpoint_.input_end &&
      checkpoint_.input_end == input.offset + input.bytes.size();
  if (is_input_idle) {
    memory_->discard_bytes(input.buffer);
  }
  if (released_output_end_ == checkpoint_.output_end) {
    output_blocks_.clear();
  }
  const bool has_payload_memory = payload_allocator_->trim_cache();
  if (output_allocator_->trim_cache() || has_payload_memory || !is_input_idle) {
    trim_timer_.start_after(kTrimInterval);
  }
}

}  // namespace flowdisk::nbd
