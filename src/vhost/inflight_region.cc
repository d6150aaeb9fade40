#include "vhost/inflight_region.h"

#include <algorithm>

#include "vhost/shared_word.h"

namespace flowdisk::vhost {
namespace {

/// "fdinfl" in the low bytes, and version 1 in the high 16 bits.
constexpr uint64_t kFormatWord = 0x0001'6c66'6e69'6466;
constexpr uint64_t kCompletionFlag = uint64_t{1} << 32;

}  // namespace

Result<uint64_t> InflightRegion::compute_size(const InflightDescription& description) {
  const uint64_t queue_count = description.queue_count;
  const uint64_t queue_size = description.queue_size;
  if (queue_count == 0 || queue_count > kMaxQueueCount || queue_size == 0 ||
      queue_size > kMaxQueueSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "queue count {} and queue size {} must be from 1 to {} and from 1 to {}",
                      queue_count, queue_size, kMaxQueueCount, kMaxQueueSize);
  }
  const uint64_t size = (1 + queue_count * (1 + queue_size)) * sizeof(uint64_t);
  const uint64_t full_size = size + sizeof(frontend::ConnectionRank);
  return description.size >= full_size ? full_size : size;
}

InflightRegion::InflightRegion(std::shared_ptr<SharedMemory> memory,
                               const InflightDescription& description)
    : memory_(std::move(memory)),
      words_(reinterpret_cast<uint64_t*>(memory_->get_bytes().data())),
      queue_count_(description.queue_count),
      queue_size_(description.queue_size) {}

Result<InflightRegion> InflightRegion::open_region(std::shared_ptr<SharedMemory> memory,
                                                   const InflightDescription& description) {
  if (const uint64_t offset = description.file_offset; offset % sizeof(uint64_t) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "offset {} is not a multiple of 8", offset);
  }
  InflightRegion region(std::move(memory), description);
  const uint64_t format = load_word(*region.words_);
  if (format != 0 && format != kFormatWord) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the inflight region has format {:#x}; expected {:#x}", format, kFormatWord);
  }
  region.was_used_ = format != 0;
  store_word(*region.words_, kFormatWord);
  region.scan_queues();
  return region;
}

void InflightRegion::scan_queues() {
  interrupted_queues_.clear();
  for (uint32_t queue_index = 0; queue_index < queue_count_; ++queue_index) {
    uint64_t last_sequence = 0;
    for (uint64_t& word : std::span(get_queue_words(queue_index) + 1, queue_size_)) {
      last_sequence = std::max(last_sequence, load_word(word));
    }
    if (last_sequence != 0) {
      interrupted_queues_.push_back(queue_index);
      last_sequence_ = std::max(last_sequence_, last_sequence);
    }
  }
}

std::vector<InflightRequest> InflightRegion::recover_queue(uint32_t queue_index,
                                                           uint16_t used_index) {
  uint64_t* const words = get_queue_words(queue_index);
  const uint64_t completion = load_word(*words);
  if (const auto head = static_cast<uint16_t>(completion);
      (completion & kCompletionFlag) != 0 &&
      static_cast<uint16_t>(completion >> 16) == used_index && head < queue_size_) {
    end_completion(queue_index, head);
  }
  store_word(*words, 0);
  std::vector<InflightRequest> requests;
  for (uint32_t head = 0; head < queue_size_; ++head) {
    if (const uint64_t sequence = load_word(words[1 + head]); sequence != 0) {
      requests.push_back({sequence, queue_index, static_cast<uint16_t>(head)});
    }
  }
  return requests;
}

uint64_t* InflightRegion::find_rank_words() const {
  uint64_t* const words = get_queue_words(queue_count_);
  return (words - words_) * sizeof(uint64_t) < memory_->get_bytes().size() ? words : nullptr;
}

frontend::ConnectionRank InflightRegion::load_rank() const {
  uint64_t* const words = find_rank_words();
  return words != nullptr ? frontend::ConnectionRank{load_word(words[0]), load_word(words[1])}
                          : frontend::ConnectionRank{};
}

void InflightRegion::store_rank(frontend::ConnectionRank rank) {
  if (uint64_t* const words = find_rank_words()) {
    // The rank is unknown until the second store.
    store_word(words[0], rank.age);
    store_word(words[1], rank.serial_number);
  }
}

void InflightRegion::record_start(uint32_t queue_index, uint16_t head) {
  store_word(get_queue_words(queue_index)[1 + head], ++last_sequence_);
}

void InflightRegion::begin_completion(uint32_t queue_index, uint16_t head,
                                      uint16_t new_used_index) {
  store_word(*get_queue_words(queue_index),
             kCompletionFlag | uint64_t{new_used_index} << 16 | head);
}

void InflightRegion::end_completion(uint32_t queue_index, uint16_t head) {
  uint64_t* const words = get_queue_words(queue_index);
  store_word(words[1 + head], 0);
  store_word(*words, 0);
}

}  // namespace flowdisk::vhost
