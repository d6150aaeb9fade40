#include "store/restored_storage.h"

namespace flowdisk::store {

void RestoredStorage::read(uint64_t offset, Buffer destination, CompletionCallback on_done) {
  std::vector<StoredPages> overlaps;
  uint64_t overlap_bytes = 0;
  for (const StoredPages& restored : restored_pages_) {
    const uint64_t start = std::max(offset, restored.offset);
    const uint64_t end =
        std::min(offset + destination.size(), restored.offset + restored.pages.size());
    if (start < end) {
      overlaps.push_back({start, restored.pages.slice(start - restored.offset, end - start)});
      overlap_bytes += end - start;
    }
  }
  if (overlaps.empty()) {
    return storage_.read(offset, std::move(destination), std::move(on_done));
  }
  auto finish = [offset, destination, overlaps = std::move(overlaps),
                 on_done = std::move(on_done)](Result<> result) mutable {
    for (const StoredPages& overlap : overlaps) {
      std::ranges::copy(overlap.pages.span(), destination.data() + (overlap.offset - offset));
    }
    on_done(std::move(result));
  };
  // The device's own pages may be unreadable.
  if (overlap_bytes == destination.size()) {
    loop_.add_timer(loop_.now(), lifetime_.guard(std::bind_front(std::move(finish), Result<>())));
  } else {
    storage_.read(offset, std::move(destination), std::move(finish));
  }
}

void RestoredStorage::read_and_verify(uint64_t offset, Buffer destination, BlockChecksums blocks,
                                      VerificationCallback on_done) {
  if (restored_pages_.empty()) {
    storage_.read_and_verify(offset, std::move(destination), std::move(blocks), std::move(on_done));
  } else {
    Storage::read_and_verify(offset, std::move(destination), std::move(blocks), std::move(on_done));
  }
}

}  // namespace flowdisk::store
