#include "backup/range_copy.h"

#include <libnbd.h>

#include <algorithm>
#include <cstring>
#include <deque>

#include "backup/progress_bar.h"

namespace flowdisk::backup {
namespace {

constexpr uint64_t kMaxChunkBytes = 1 * kMiB;
/// An import stores no aligned block of this size that has only zeros.
constexpr size_t kZeroBlockBytes = 4 * kKiB;
/// For each connection.
constexpr uint64_t kMaxInFlightBytes = 16 * kMiB;
constexpr size_t kMaxInFlightCount = 128;

struct Chunk {
  uint64_t offset = 0;
  std::vector<char> data;
  int64_t cookie = 0;
};

/// The commands of one connection, which are retired in their order.
class CommandQueue {
 public:
  using Handler = absl::FunctionRef<void(Chunk)>;

  /// While it waits, it also serves the connections of `polled_images`, which include `image`.
  CommandQueue(const NbdImage& image, std::vector<const NbdImage*> polled_images, Handler on_done)
      : image_(image), polled_images_(std::move(polled_images)), on_done_(on_done) {}

  void start_read(ByteRange range) {
    Chunk& chunk = add_chunk({range.offset, std::vector<char>(range.length)});
    chunk.cookie = image_.check_result(
        nbd_aio_pread(image_.get_handle(), chunk.data.data(), range.length, range.offset, {}, 0));
  }

  void start_write(Chunk written) {
    Chunk& chunk = add_chunk(std::move(written));
    chunk.cookie = image_.check_result(nbd_aio_pwrite(image_.get_handle(), chunk.data.data(),
                                                      chunk.data.size(), chunk.offset, {}, 0));
  }

  void finish_commands() {
    while (!chunks_.empty()) {
      finish_oldest_command();
    }
  }

 private:
  Chunk& add_chunk(Chunk chunk) {
    while (in_flight_bytes_ + chunk.data.size() > kMaxInFlightBytes ||
           chunks_.size() >= kMaxInFlightCount) {
      finish_oldest_command();
    }
    in_flight_bytes_ += chunk.data.size();
    return chunks_.emplace_back(std::move(chunk));
  }

  void finish_oldest_command() {
    image_.wait_for_command(chunks_.front().cookie, polled_images_);
    Chunk chunk = std::move(chunks_.front());
    chunks_.pop_front();
    in_flight_bytes_ -= chunk.data.size();
    on_done_(std::move(chunk));
  }

  const NbdImage& image_;
  const std::vector<const NbdImage*> polled_images_;
  const Handler on_done_;
  std::deque<Chunk> chunks_;
  uint64_t in_flight_bytes_ = 0;
};

/// Returns the length of the leading blocks that are all zero or all not, and which they are.
std::pair<size_t, bool> find_uniform_prefix(std::span<const char> data) {
  const auto is_zero_block = [&](size_t start) {
    static constexpr std::array<char, kZeroBlockBytes> kZeros{};
    const size_t length = std::min(kZeroBlockBytes, data.size() - start);
    return std::memcmp(&data[start], kZeros.data(), length) == 0;
  };
  const bool is_zero = is_zero_block(0);
  size_t length = kZeroBlockBytes;
  while (length < data.size() && is_zero_block(length) == is_zero) {
    length += kZeroBlockBytes;
  }
  return {std::min(length, data.size()), is_zero};
}

void read_chunks(CommandQueue reads, const RangeList& ranges) {
  for (const ByteRange& range : ranges.get_ranges()) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxChunkBytes) {
      reads.start_read({offset, std::min(kMaxChunkBytes, range.end() - offset)});
    }
  }
  reads.finish_commands();
}

}  // namespace

void read_ranges(const NbdImage& source, const RangeList& ranges,
                 absl::FunctionRef<void(uint64_t, std::span<const char>)> visitor) {
  ProgressBar progress("copying ", ranges.count_bytes());
  const auto on_read = [&](const Chunk& chunk) {
    visitor(chunk.offset, chunk.data);
    progress.add_bytes(chunk.data.size());
  };
  read_chunks({source, {&source}, on_read}, ranges);
}

void copy_ranges(const NbdImage& source, const NbdImage& destination, const RangeList& ranges) {
  ProgressBar progress("copying ", ranges.count_bytes());
  const auto on_copied = [&](const Chunk& chunk) { progress.add_bytes(chunk.data.size()); };
  CommandQueue writes(destination, {&source, &destination}, on_copied);
  const auto on_read = [&](const Chunk& chunk) {
    for (std::span<const char> rest = chunk.data; !rest.empty();) {
      const auto [length, is_zero] = find_uniform_prefix(rest);
      if (is_zero) {
        progress.add_bytes(length);
      } else {
        writes.start_write(
            {chunk.offset + chunk.data.size() - rest.size(), {rest.data(), rest.data() + length}});
      }
      rest = rest.subspan(length);
    }
  };
  read_chunks({source, {&source, &destination}, on_read}, ranges);
  writes.finish_commands();
}

}  // namespace flowdisk::backup
