#include "store/salvage_read.h"

#include <algorithm>
#include <array>
#include <memory>

#include "store/format.h"

namespace flowdisk::store {
namespace {

/// Written in every store, so that not even a sparse file returns them without its device.
constexpr std::array<uint64_t, 3> kReferenceOffsets{0, kPageBytes, 256 * kKiB};

/// Pending storage operations own it.
class Salvage : public std::enable_shared_from_this<Salvage> {
 public:
  Salvage(Storage& storage, uint64_t offset, Buffer destination,
          Callback<void(Result<UnreadablePages>)> on_done)
      : storage_(storage),
        offset_(offset),
        destination_(std::move(destination)),
        on_done_(std::move(on_done)) {}

  void read_page(size_t position) {
    if (position == destination_.size()) {
      return on_done_(std::move(unreadable_pages_));
    }
    storage_.read(offset_ + position, destination_.slice(position, kPageBytes),
                  [this, self = shared_from_this(), position](Result<> result) {
                    if (result) {
                      return read_page(position + kPageBytes);
                    }
                    std::fill_n(destination_.data() + position, kPageBytes, std::byte{});
                    unreadable_pages_.push_back(offset_ + position);
                    read_reference(0, std::move(result.error()), position + kPageBytes);
                  });
  }

 private:
  /// Continues at `next_position` once a reference page shows that `error` was a media error.
  void read_reference(size_t index, Error error, size_t next_position) {
    if (index == kReferenceOffsets.size()) {
      return on_done_(std::unexpected(std::move(error)));
    }
    storage_.read(kReferenceOffsets[index], Buffer::allocate(kPageBytes, kStorageAlignment),
                  [this, self = shared_from_this(), index, error = std::move(error),
                   next_position](const Result<>& result) mutable {
                    if (result) {
                      return read_page(next_position);
                    }
                    read_reference(index + 1, std::move(error), next_position);
                  });
  }

  Storage& storage_;
  const uint64_t offset_;
  Buffer destination_;
  Callback<void(Result<UnreadablePages>)> on_done_;
  UnreadablePages unreadable_pages_;
};

}  // namespace

void salvage_read(Storage& storage, uint64_t offset, Buffer destination,
                  Callback<void(Result<UnreadablePages>)> on_done) {
  std::make_shared<Salvage>(storage, offset, std::move(destination), std::move(on_done))
      ->read_page(0);
}

bool has_unreadable_page(const UnreadablePages& pages, ByteRange device_range) {
  const auto page = std::ranges::lower_bound(pages, expand_to_pages(device_range).offset);
  return page != pages.end() && *page < device_range.end();
}

}  // namespace flowdisk::store
