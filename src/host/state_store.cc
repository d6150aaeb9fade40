#include "host/state_store.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"

namespace flowdisk::host {
namespace {

constexpr uint32_t kFormatVersion = 1;
/// A file system that hangs stalls a disk for this long at most. A reply that waits for
/// `kReadLease` would also empty the limiter's budget.
constexpr Duration kWriteTimeout = 1500ms;
/// The least time from one write to the next. Serializing takes about a tenth of it, so a host with
/// thousands of disks and a fast file system keeps the rest for requests.
constexpr Duration kWriteIntervalPerByte = 100ns;

uint32_t compute_checksum(const std::string& bytes) {
  return compute_crc32c(std::as_bytes(std::span(bytes)));
}

Result<pb::HostState> parse_state(const Result<std::string>& contents) {
  FLOWDISK_RETURN_IF_ERROR(contents);
  pb::HostState state;
  if (contents->empty()) {
    return state;
  }
  pb::HostStateFile envelope;
  const bool is_parsed = envelope.ParseFromString(*contents) &&
                         (envelope.format_version_copy() == 0 ||
                          envelope.format_version_copy() == envelope.format_version());
  if (is_parsed && envelope.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the host state file has format version {}, expected {}",
                      envelope.format_version(), kFormatVersion);
  }
  if (!is_parsed || envelope.format_version() != kFormatVersion ||
      envelope.checksum() != compute_checksum(envelope.state()) ||
      !state.ParseFromString(envelope.state())) {
    return make_error(ErrorCode::kCorrupt, "the host state file is corrupt");
  }
  return state;
}

void run_callbacks(std::vector<StateStore::SaveCallback>& callbacks, bool is_durable) {
  for (StateStore::SaveCallback& callback : std::exchange(callbacks, {})) {
    callback(is_durable);
  }
}

}  // namespace

StateStore::StateStore(EventLoop& loop, StateFile& file, Callback<std::string()> get_state,
                       Task on_problem_changed)
    : loop_(loop),
      file_(file),
      get_state_(std::move(get_state)),
      on_problem_changed_(std::move(on_problem_changed)),
      timeout_timer_(loop, [this] {
        set_problem(fmt::format("a write of the host state file has taken over {} ms",
                                kWriteTimeout / 1ms));
      }) {}

Result<pb::HostState> StateStore::load_state() {
  Result<pb::HostState> state = parse_state(file_.load());
  set_problem(state ? "" : state.error().message);
  return state;
}

void StateStore::enable_writes() {
  is_enabled_ = true;
  if (!problem_.empty()) {
    // The problem is that of a failed load. Only the next write shows whether one remains.
    set_problem("");
    is_dirty_ = true;
  }
  write_timer_.start_soon();
}

void StateStore::save_state(SaveCallback on_done) {
  if (on_done) {
    waiting_callbacks_.push_back(std::move(on_done));
    failure_timer_.start_soon();
  }
  is_dirty_ = true;
  write_timer_.start_soon();
}

void StateStore::wait_until_restorable(Task on_saved) {
  restorable_tasks_.push_back(std::move(on_saved));
  save_state();
}

void StateStore::save_state_lazily(Duration delay) {
  lazy_timer_.start_no_later_than(loop_.now() + delay);
}

void StateStore::write_file() {
  if (!is_enabled_ || is_writing_ || !is_dirty_) {
    return;
  }
  if (loop_.now() < next_write_time_) {
    write_timer_.start_at(next_write_time_);
    return;
  }
  is_writing_ = true;
  is_dirty_ = false;
  writing_callbacks_ = std::exchange(waiting_callbacks_, {});
  covered_task_count_ = std::ssize(restorable_tasks_);
  pb::HostStateFile envelope;
  envelope.set_format_version(kFormatVersion);
  envelope.set_format_version_copy(kFormatVersion);
  envelope.set_state(get_state_());
  envelope.set_checksum(compute_checksum(envelope.state()));
  next_write_time_ = loop_.now() + kWriteIntervalPerByte * envelope.state().size();
  if (problem_.empty()) {
    timeout_timer_.start_after(kWriteTimeout);
  }
  file_.save(envelope.SerializeAsString(),
             lifetime_.guard([this](const Result<>& result) { handle_write_done(result); }));
}

void StateStore::handle_write_done(const Result<>& result) {
  is_writing_ = false;
  timeout_timer_.cancel();
  write_timer_.start_soon();
  if (!result) {
    is_dirty_ = true;
    next_write_time_ = loop_.now() + kFileRetryInterval;
  }
  set_problem(result ? "" : result.error().message);
  for (; covered_task_count_ > 0 && (result || file_.has_fallback_copy()); --covered_task_count_) {
    restorable_tasks_.front()();
    restorable_tasks_.pop_front();
  }
  run_callbacks(writing_callbacks_, result.has_value());
}

void StateStore::set_problem(std::string problem) {
  if (problem == problem_) {
    return;
  }
  problem_ = std::move(problem);
  if (problem_.empty()) {
    spdlog::info("the host state file is in use again");
  } else {
    spdlog::error("{}; continuing without the state file", problem_);
    failure_timer_.start_soon();
  }
  on_problem_changed_();
}

void StateStore::fail_callbacks() {
  if (!problem_.empty()) {
    run_callbacks(writing_callbacks_, false);
    run_callbacks(waiting_callbacks_, false);
  }
}

}  // namespace flowdisk::host
