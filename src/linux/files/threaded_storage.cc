#include "linux/files/threaded_storage.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "base/lifetime.h"

namespace flowdisk {
namespace {

/// Requests and results cross threads after this many bytes at the latest, so that both threads
/// work on one device window at the same time.
constexpr size_t kMaxBatchBytes = 256 * kKiB;
constexpr Duration kThreadRetryDelay = 60s;

/// Its buffers are borrowed from the `Slot` with `slot_index`.
struct Request {
  uint32_t slot_index = 0;
  bool is_durable = false;
  uint64_t offset = 0;
  size_t size = 0;
  /// These two are of a read.
  Buffer destination;
  BlockChecksums blocks;
  /// Not empty for a write.
  std::vector<Buffer> parts;
};

struct Completion {
  uint32_t slot_index = 0;
  Result<bool> result;
};

VerificationCallback ignore_verification(CompletionCallback on_done) {
  return [on_done = std::move(on_done)](Result<bool> result) mutable {
    on_done(result ? Result<>() : std::unexpected(std::move(result.error())));
  };
}

/// Calls `on_done` with a `Result<bool>`.
template <typename Function>
void start_request(Storage& storage, Request request, Function on_done) {
  if (request.parts.empty()) {
    return storage.read_and_verify(request.offset, std::move(request.destination),
                                   std::move(request.blocks), std::move(on_done));
  }
  storage.write_parts(
      request.offset, std::move(request.parts), request.is_durable,
      [on_done = std::move(on_done)](Result<> result) mutable {
        on_done(result ? Result<bool>(true) : std::unexpected(std::move(result.error())));
      });
}

/// A thread with its own loop and storage.
class StorageThread {
 public:
  /// Runs on the thread.
  using BatchCallback = Callback<void(std::vector<Completion>)>;

  /// Throws `std::runtime_error` if the thread or its loop cannot be created.
  StorageThread(const StorageFactory& create_storage, BatchCallback on_completions)
      : on_completions_(std::move(on_completions)) {
    std::promise<Result<>> start;
    std::future<Result<>> started = start.get_future();
    thread_ = std::jthread(&StorageThread::run_loop, this, create_storage, std::move(start));
    if (const Result<> result = started.get(); !result) {
      throw std::runtime_error(result.error().message);
    }
  }

  ~StorageThread() { loop_->stop(); }

  void post_requests(std::vector<Request> requests) {
    loop_->post([this, requests = std::move(requests)]() mutable {
      for (Request& request : requests) {
        const auto on_done = [this, index = request.slot_index,
                              size = request.size](Result<bool> result) {
          add_completion({index, std::move(result)}, size);
        };
        start_request(*storage_, std::move(request), on_done);
      }
    });
  }

 private:
  void run_loop(const StorageFactory& create_storage, std::promise<Result<>> start) {
    pthread_setname_np(pthread_self(), "storage-io");
    const Result<std::unique_ptr<LinuxLoop>> loop = create_linux_loop();
    if (!loop) {
      return start.set_value(std::unexpected(loop.error()));
    }
    loop_ = loop->get();
    storage_ = create_storage(*loop_);
    start.set_value({});
    loop_->run();
    storage_.reset();
  }

  void add_completion(Completion completion, size_t size) {
    if (completions_.empty()) {
      loop_->add_flush_task([this] { flush_completions(); });
    }
    completions_.push_back(std::move(completion));
    completed_bytes_ += size;
    if (completed_bytes_ >= kMaxBatchBytes) {
      flush_completions();
    }
  }

  void flush_completions() {
    if (!completions_.empty()) {
      completed_bytes_ = 0;
      on_completions_(std::exchange(completions_, {}));
    }
  }

  LinuxLoop* loop_ = nullptr;
  alignas(64) BatchCallback on_completions_;
  std::unique_ptr<Storage> storage_;
  std::vector<Completion> completions_;
  size_t completed_bytes_ = 0;
  std::jthread thread_;
};

class ThreadedStorage final : public Storage {
 public:
  ThreadedStorage(LinuxLoop& loop, StorageFactory create_storage, StorageOffloadThreshold threshold)
      : loop_(loop),
        create_storage_(std::move(create_storage)),
        threshold_(threshold),
        local_(create_storage_(loop)) {}

  uint64_t get_size() const override { return local_->get_size(); }
  void sync(CompletionCallback on_done) override { local_->sync(std::move(on_done)); }

  void read(uint64_t offset, Buffer destination, CompletionCallback on_done) override {
    read_and_verify(offset, std::move(destination), {}, ignore_verification(std::move(on_done)));
  }

  void write(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    write_parts(offset, {std::move(source)}, false, std::move(on_done));
  }

  void write_durably(uint64_t offset, Buffer source, CompletionCallback on_done) override {
    write_parts(offset, {std::move(source)}, true, std::move(on_done));
  }

  void read_and_verify(uint64_t offset, Buffer destination, BlockChecksums blocks,
                       VerificationCallback on_done) override {
    if (!is_loop_busy()) {
      return local_->read_and_verify(offset, std::move(destination), std::move(blocks),
                                     std::move(on_done));
    }
    Request request{.offset = offset,
                    .size = destination.size(),
                    .destination = destination.borrow(),
                    .blocks = std::move(blocks)};
    add_request(reads_, std::move(request), {std::move(destination), {}, std::move(on_done)});
  }

  void write_parts(uint64_t offset, std::vector<Buffer> parts, bool is_durable,
                   CompletionCallback on_done) override {
    if (!is_loop_busy()) {
      return local_->write_parts(offset, std::move(parts), is_durable, std::move(on_done));
    }
    Request request{.is_durable = is_durable, .offset = offset};
    request.parts.reserve(parts.size());
    for (const Buffer& part : parts) {
      request.size += part.size();
      request.parts.push_back(part.borrow());
    }
    add_request(writes_, std::move(request),
                {{}, std::move(parts), ignore_verification(std::move(on_done))});
  }

 private:
  /// What only the loop's thread touches of an incomplete operation.
  struct Slot {
    Buffer destination;
    std::vector<Buffer> parts;
    VerificationCallback on_done;
  };

  struct Direction {
    std::vector<Request> batch;
    size_t batch_bytes = 0;
    /// The operations that the thread has not reported.
    size_t offloaded_count = 0;
    std::unique_ptr<StorageThread> thread;
  };

  bool is_loop_busy() const { static const bool is_off = getenv("NOST"); return !is_off && loop_.should_offload(threshold_.utilization); }

  void add_request(Direction& direction, Request request, Slot slot) {
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    request.slot_index = free_slots_.back();
    free_slots_.pop_back();
    slots_[request.slot_index] = std::move(slot);
    direction.batch_bytes += request.size;
    direction.batch.push_back(std::move(request));
    if (direction.batch_bytes >= kMaxBatchBytes) {
      start_batch(direction);
    } else {
      batch_timer_.start_soon();
    }
  }

  void start_batch(Direction& direction) {
    if (direction.batch.empty()) {
      return;
    }
    // A sync mark must not wait behind the next commit.
    const bool joins_batch = &direction == &reads_ && direction.offloaded_count > 0;
    if ((std::exchange(direction.batch_bytes, 0) >= threshold_.batch_bytes || joins_batch) &&
        ensure_thread(direction)) {
      const size_t count = direction.batch.size();
      direction.offloaded_count += count;
      direction.thread->post_requests(std::exchange(direction.batch, {}));
      direction.batch.reserve(count);
      return;
    }
    for (Request& request : direction.batch) {
      // The kernel may use the buffers after this object's destruction.
      Slot slot = take_slot(request.slot_index);
      request.destination = std::move(slot.destination);
      request.parts = std::move(slot.parts);
      start_request(*local_, std::move(request), std::move(slot.on_done));
    }
    direction.batch.clear();
  }

  Slot take_slot(uint32_t index) {
    free_slots_.push_back(index);
    return std::exchange(slots_[index], {});
  }

  bool ensure_thread(Direction& direction) {
    if (direction.thread || loop_.now() < next_thread_time_) {
      return direction.thread != nullptr;
    }
    try {
      direction.thread = std::make_unique<StorageThread>(
          create_storage_, [this, &direction](std::vector<Completion> completions) {
            loop_.post(
                lifetime_.guard([this, &direction, batch = std::move(completions)]() mutable {
                  finish_requests(direction, batch);
                }));
          });
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot start a storage thread, and continuing without it: {}", error.what());
      next_thread_time_ = loop_.now() + kThreadRetryDelay;
    }
    return direction.thread != nullptr;
  }

  void finish_requests(Direction& direction, std::span<Completion> completions) {
    const std::weak_ptr<void> token = lifetime_.get_token();
    direction.offloaded_count -= completions.size();
    for (Completion& completion : completions) {
      take_slot(completion.slot_index).on_done(std::move(completion.result));
      if (token.expired()) {
        return;
      }
    }
  }

  LinuxLoop& loop_;
  const StorageFactory create_storage_;
  const StorageOffloadThreshold threshold_;
  const std::unique_ptr<Storage> local_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  Time next_thread_time_ = Time::min();
  Timer batch_timer_{loop_, [this] {
                       start_batch(writes_);
                       start_batch(reads_);
                     }};
  Lifetime lifetime_;
  // Their threads use `slots_` and `lifetime_`, and end first.
  Direction reads_;
  Direction writes_;
};

}  // namespace

std::unique_ptr<Storage> create_threaded_storage(LinuxLoop& loop, StorageFactory create_storage,
                                                 StorageOffloadThreshold threshold) {
  return std::make_unique<ThreadedStorage>(loop, std::move(create_storage), threshold);
}

}  // namespace flowdisk
