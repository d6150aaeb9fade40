#include "host/state_store.h"

#include "base/checksum.h"

namespace flowdisk::host {
namespace {

constexpr uint32_t kFormatVersion = 1;

uint32_t compute_checksum(const std::string& bytes) {
  return compute_crc32c(std::as_bytes(std::span(bytes)));
}

}  // namespace

StateStore::StateStore(EventLoop& loop, StateFile& file, Callback<pb::HostState()> get_state,
                       Callback<void(const Error&)> on_error)
    : loop_(loop),
      file_(file),
      get_state_(std::move(get_state)),
      on_error_(std::move(on_error)),
      write_timer_(loop, [this] { write_file(); }),
      lazy_timer_(loop, [this] { save_state(); }) {}

Result<pb::HostState> StateStore::load_state() {
  const Result<std::string> contents = file_.load();
  if (!contents) {
    return std::unexpected(contents.error());
  }
  pb::HostState state;
  if (contents->empty()) {
    return state;
  }
  pb::HostStateFile envelope;
  const bool is_parsed = envelope.ParseFromString(*contents);
  if (is_parsed && envelope.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorrupt, "the host state file has format version {}, expected {}",
                      envelope.format_version(), kFormatVersion);
  }
  if (!is_parsed || envelope.checksum() != compute_checksum(envelope.state()) ||
      !state.ParseFromString(envelope.state())) {
    return make_error(ErrorCode::kCorrupt,
                      "the host state file is corrupt; remove it to reload the attachments from "
                      "the manager");
  }
  return state;
}

void StateStore::save_state(Task on_durable) {
  if (on_durable) {
    waiting_tasks_.push_back(std::move(on_durable));
  }
  is_dirty_ = true;
  write_timer_.start_soon();
}

void StateStore::save_state_lazily(Duration delay) {
  lazy_timer_.start_no_later_than(loop_.now() + delay);
}

void StateStore::write_file() {
  if (is_disabled_ || is_writing_ || !is_dirty_) {
    return;
  }
  is_writing_ = true;
  is_dirty_ = false;
  pb::HostStateFile envelope;
  envelope.set_format_version(kFormatVersion);
  envelope.set_state(get_state_().SerializeAsString());
  envelope.set_checksum(compute_checksum(envelope.state()));
  auto on_done = [this, tasks = std::exchange(waiting_tasks_, {})](const Result<>& result) mutable {
    if (!result) {
      on_error_(result.error());
      return;
    }
    is_writing_ = false;
    write_timer_.start_soon();
    for (Task& task : tasks) {
      task();
    }
  };
  file_.save(envelope.SerializeAsString(), lifetime_.guard(std::move(on_done)));
}

}  // namespace flowdisk::host
