#include "backup/range_copy.h"

#include <libnbd.h>

#include <algorithm>
#include <map>
#include <optional>

#include "backup/progress_bar.h"

namespace flowdisk::backup {
namespace {

constexpr uint64_t kMaxChunkBytes = 1 * kMiB;
constexpr uint64_t kMaxInFlightBytes = 16 * kMiB;
constexpr size_t kMaxInFlightCount = 128;
constexpr uint64_t kMaxZeroBytes = 1 * kGiB;

struct Chunk {
  uint64_t offset = 0;
  std::vector<char> data;

  bool is_zero() const { return std::ranges::count(data, 0) == std::ssize(data); }
};

/// The incomplete commands of one connection.
class CommandSet {
 public:
  explicit CommandSet(const NbdImage& image) : image_(image) {}

  size_t get_count() const { return chunks_.size(); }
  /// `cookie` is the result of the call that started the command.
  void add_command(int64_t cookie, Chunk chunk) {
    chunks_[image_.check_result(cookie)] = std::move(chunk);
  }

  std::optional<Chunk> take_completed() {
    const int64_t cookie =
        chunks_.empty() ? 0
                        : image_.check_result(nbd_aio_peek_command_completed(image_.get_handle()));
    if (cookie == 0) {
      return std::nullopt;
    }
    image_.check_result(nbd_aio_command_completed(image_.get_handle(), cookie));
    return std::move(chunks_.extract(cookie).mapped());
  }

 private:
  const NbdImage& image_;
  std::map<int64_t, Chunk> chunks_;
};

class RangeCopy {
 public:
  RangeCopy(const NbdImage& source, const NbdImage& destination, uint64_t total_bytes,
            bool is_destination_zeroed)
      : source_(source),
        destination_(destination),
        is_destination_zeroed_(is_destination_zeroed),
        progress_("copying ", total_bytes) {}

  void start_read(ByteRange range) {
    while (in_flight_bytes_ + range.length > kMaxInFlightBytes ||
           reads_.get_count() + writes_.get_count() >= kMaxInFlightCount) {
      advance_commands();
    }
    in_flight_bytes_ += range.length;
    Chunk chunk{range.offset, std::vector<char>(range.length)};
    const int64_t cookie =
        nbd_aio_pread(source_.get_handle(), chunk.data.data(), range.length, range.offset, {}, 0);
    reads_.add_command(cookie, std::move(chunk));
  }

  void finish_commands() {
    while (in_flight_bytes_ > 0) {
      advance_commands();
    }
  }

 private:
  void advance_commands() {
    poll_images({&source_, &destination_});
    while (std::optional<Chunk> chunk = reads_.take_completed()) {
      start_write(std::move(*chunk));
    }
    while (const std::optional<Chunk> chunk = writes_.take_completed()) {
      finish_chunk(*chunk);
    }
  }

  void start_write(Chunk chunk) {
    const bool is_zero = chunk.is_zero();
    if (is_zero && is_destination_zeroed_) {
      finish_chunk(chunk);
      return;
    }
    nbd_handle* const handle = destination_.get_handle();
    const int64_t cookie =
        is_zero ? nbd_aio_zero(handle, chunk.data.size(), chunk.offset, {}, 0)
                : nbd_aio_pwrite(handle, chunk.data.data(), chunk.data.size(), chunk.offset, {}, 0);
    writes_.add_command(cookie, std::move(chunk));
  }

  void finish_chunk(const Chunk& chunk) {
    in_flight_bytes_ -= chunk.data.size();
    progress_.add_bytes(chunk.data.size());
  }

  const NbdImage& source_;
  const NbdImage& destination_;
  const bool is_destination_zeroed_;
  ProgressBar progress_;
  CommandSet reads_{source_};
  CommandSet writes_{destination_};
  uint64_t in_flight_bytes_ = 0;
};

}  // namespace

void copy_ranges(const NbdImage& source, const NbdImage& destination, const RangeList& ranges,
                 bool is_destination_zeroed) {
  RangeCopy copy(source, destination, ranges.count_bytes(), is_destination_zeroed);
  for (const ByteRange& range : ranges.get_ranges()) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxChunkBytes) {
      copy.start_read({offset, std::min(kMaxChunkBytes, range.end() - offset)});
    }
  }
  copy.finish_commands();
}

void zero_range(const NbdImage& destination, ByteRange range) {
  for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxZeroBytes) {
    destination.check_result(nbd_zero(destination.get_handle(),
                                      std::min(kMaxZeroBytes, range.end() - offset), offset, 0));
  }
}

}  // namespace flowdisk::backup
