#include "frontend/request.h"

namespace flowdisk::frontend {

Client::Client(ClientRegistry& registry) : registry_(registry), id_(++registry.last_client_id_) {
  registry_.backend_.set_connection_count(++registry_.connection_count_);
}

void Client::submit_to_backend(Request request) {
  if (changes_data(request.operation) && !acquire_write_permission()) {
    record_local_reply();
    send_error(request, {ErrorCode::kPermissionDenied,
                         "a newer connection has written to this disk; reconnect to write"});
    return;
  }
  registry_.backend_.submit(std::move(request));
}

void Client::record_close() {
  registry_.backend_.set_connection_count(--registry_.connection_count_);
}

void Client::discard_requests() { registry_.backend_.discard_requests(id_, /*only_writes=*/false); }

bool Client::acquire_write_permission() {
  // A client that reconnects resends its writes. The originals may still be queued here or in the
  // old socket, and must not overwrite what the new connection writes.
  if (id_ > registry_.writer_id_) {
    if (const uint64_t previous_id = std::exchange(registry_.writer_id_, id_); previous_id != 0) {
      registry_.backend_.discard_requests(previous_id, /*only_writes=*/true);
    }
  }
  return is_writer();
}

}  // namespace flowdisk::frontend
