// A store may be read before it is allowed to write what its recovery has taken from a mirror.
#pragma once

#include "base/lifetime.h"
#include "runtime/event_loop.h"
#include "store/commit_mirror.h"

namespace flowdisk::store {

/// Reads `restored_pages` from memory, and everything else from `storage`.
class RestoredStorage final : public Storage {
 public:
  RestoredStorage(EventLoop& loop, Storage& storage, std::vector<StoredPages> restored_pages)
      : loop_(loop), storage_(storage), restored_pages_(std::move(restored_pages)) {}

  /// Called once `storage` has the pages, and before anything overwrites them.
  void release_pages() { restored_pages_.clear(); }

  uint64_t get_size() const override { return storage_.get_size(); }
  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override;
  void read_and_verify(uint64_t offset, Buffer destination, BlockChecksums blocks,
                       VerificationCallback on_done) override;
  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    storage_.write(offset, std::move(source), std::move(on_done));
  }
  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    storage_.write_durably(offset, std::move(source), std::move(on_done));
  }
  void write_parts(uint64_t offset, std::vector<Buffer> parts, bool is_durable,
                   CompletionCallback on_done) override {
    storage_.write_parts(offset, std::move(parts), is_durable, std::move(on_done));
  }
  void sync(CompletionCallback on_done) override { storage_.sync(std::move(on_done)); }

 private:
  EventLoop& loop_;
  Storage& storage_;
  /// Disjoint.
  std::vector<StoredPages> restored_pages_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::store
