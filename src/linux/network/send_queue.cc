#include "linux/network/send_queue.h"

#include <algorithm>

namespace flowdisk {
namespace {

/// Up to this size, a copy costs less than one more I/O vector.
constexpr size_t kMaxCopiedBufferBytes = 512;
constexpr size_t kRetainedBytes = 4 * kKiB;

template <typename Element>
void erase_prefix(std::vector<Element>& elements, size_t& count) {
  if (count == elements.size() && elements.capacity() * sizeof(Element) > kRetainedBytes) {
    elements = std::vector<Element>();
    count = 0;
  } else if (2 * count >= elements.size()) {
    elements.erase(elements.begin(), elements.begin() + count);
    count = 0;
  }
}

}  // namespace

void SendQueue::append(ByteSpan bytes) {
  if (bytes.empty()) {
    return;
  }
  get_open_segment().copied_size += bytes.size();
  copied_bytes_.insert(copied_bytes_.end(), bytes.data(), bytes.data() + bytes.size());
  size_ += bytes.size();
}

void SendQueue::append(Buffer buffer) {
  if (buffer.size() <= kMaxCopiedBufferBytes) {
    append(buffer.span());
    return;
  }
  size_ += buffer.size();
  get_open_segment().buffer = std::move(buffer);
}

std::span<iovec> SendQueue::peek(std::span<iovec> vectors, size_t max_bytes) const {
  size_t count = 0;
  const auto add_vector = [&](const std::byte* data, size_t size) {
    size = std::min(size, max_bytes);
    if (size > 0 && count < vectors.size()) {
      vectors[count++] = {const_cast<std::byte*>(data), size};
      max_bytes -= size;
    }
  };
  const std::byte* copied = copied_bytes_.data() + copied_offset_;
  for (size_t index = first_segment_;
       index < segments_.size() && max_bytes > 0 && count < vectors.size(); ++index) {
    const Segment& segment = segments_[index];
    add_vector(copied, segment.copied_size);
    add_vector(segment.buffer.data(), segment.buffer.size());
    copied += segment.copied_size;
  }
  return vectors.first(count);
}

void SendQueue::consume(size_t byte_count) {
  FLOWDISK_CHECK(byte_count <= size_);
  size_ -= byte_count;
  while (byte_count > 0) {
    Segment& segment = segments_[first_segment_];
    const size_t copied_count = std::min(byte_count, segment.copied_size);
    segment.copied_size -= copied_count;
    copied_offset_ += copied_count;
    byte_count -= copied_count;
    if (segment.copied_size > 0) {
      break;
    }
    if (byte_count < segment.buffer.size()) {
      segment.buffer = segment.buffer.slice(byte_count, segment.buffer.size() - byte_count);
      break;
    }
    byte_count -= segment.buffer.size();
    segment.buffer = {};
    ++first_segment_;
  }
  compact();
}

void SendQueue::transfer_to(Connection& connection) {
  for (Segment& segment : std::span(segments_).subspan(first_segment_)) {
    connection.send(ByteSpan(copied_bytes_).subspan(copied_offset_, segment.copied_size));
    connection.send(std::move(segment.buffer));
    copied_offset_ += segment.copied_size;
  }
  first_segment_ = segments_.size();
  size_ = 0;
  compact();
}

SendQueue::Segment& SendQueue::get_open_segment() {
  if (segments_.size() == first_segment_ || !segments_.back().buffer.empty()) {
    segments_.emplace_back();
  }
  return segments_.back();
}

void SendQueue::compact() {
  erase_prefix(copied_bytes_, copied_offset_);
  erase_prefix(segments_, first_segment_);
}

}  // namespace flowdisk
