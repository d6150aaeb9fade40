#include "host/guest_record.h"

#include "host/expected_clients.h"

namespace flowdisk::host {

GuestRecord::GuestRecord(HostContext& context, pb::StoredDisk& stored, std::string socket_path,
                         Task on_exit)
    : context_(context),
      stored_(stored),
      socket_path_(std::move(socket_path)),
      on_exit_(std::move(on_exit)) {
  if (!get_process().empty()) {
    check_timer_.start_after(kProcessCheckInterval);
  }
}

void GuestRecord::load_link() { expect_process(context_.guest_links.load_process(socket_path_)); }

void GuestRecord::set_process(const std::string& process) {
  check_timer_.cancel();
  if (process != get_process()) {
    stored_.set_writer_process(process);
    store_link();
    context_.store.save_state_lazily();
  }
}

void GuestRecord::expect_process(const std::string& process) {
  if (!process.empty()) {
    set_process(process);
    check_timer_.start_after(kProcessCheckInterval);
  }
}

std::string GuestRecord::find_expected_process() const {
  return is_expected() && context_.is_process_running(get_process()) ? get_process() : "";
}

void GuestRecord::check_process() {
  if (context_.is_process_running(get_process())) {
    check_timer_.start_after(kProcessCheckInterval);
  } else {
    set_process("");
    on_exit_();
  }
}

}  // namespace flowdisk::host
