#include "host/write_access_record.h"

#include <algorithm>

#include "runtime/process_name.h"

namespace flowdisk::host {
namespace {

using StoredConnection = pb::StoredWriteAccess::Connection;

frontend::RankedConnection decode_connection(const StoredConnection& stored) {
  return {.rank = {stored.age(), stored.serial_number()},
          .protocol =
              stored.is_vhost_user() ? frontend::Protocol::kVhostUser : frontend::Protocol::kNbd,
          .process = stored.process(),
          .write_history = static_cast<frontend::WriteHistory>(std::min<uint32_t>(
              stored.write_history(), std::to_underlying(frontend::WriteHistory::kOwn)))};
}

StoredConnection encode_connection(const frontend::RankedConnection& connection) {
  StoredConnection stored;
  stored.set_age(connection.rank.age);
  stored.set_serial_number(connection.rank.serial_number);
  stored.set_is_vhost_user(connection.protocol == frontend::Protocol::kVhostUser);
  stored.set_process(connection.process);
  stored.set_write_history(std::to_underlying(connection.write_history));
  return stored;
}

bool has_process(const pb::StoredWriteAccess& record, const std::string& process) {
  return record.writer().process() == process ||
         std::ranges::count(record.connections(), process, &StoredConnection::process) > 0;
}

/// An agent of release 0.2.1 stores no order, but the processes of its NBD clients and its guest,
/// which has written last or uses vhost-user. Each of the others may be a former writer.
void infer_write_access(HostContext& context, const std::string& guest_process,
                        pb::StoredDisk& stored) {
  pb::StoredWriteAccess record = stored.write_access();
  uint64_t serial_number = record.revision();
  for (const std::string& process : stored.client_processes()) {
    if (process != guest_process && is_unique_process(process)) {
      ++serial_number;
      *record.add_connections() =
          encode_connection({.rank = {serial_number, serial_number},
                             .process = process,
                             .write_history = frontend::WriteHistory::kInherited});
    }
  }
  if (serial_number != record.revision()) {
    record.set_revision(++serial_number);
    *record.mutable_writer() =
        encode_connection({.rank = {serial_number, serial_number}, .process = guest_process});
    record.set_writer_description(context.describe_process(guest_process));
    *stored.mutable_write_access() = std::move(record);
  }
}

}  // namespace

WriteAccessRecord::WriteAccessRecord(HostContext& context, pb::StoredDisk& stored,
                                     std::string socket_path, bool may_be_resumed)
    : context_(context), stored_(stored), socket_path_(std::move(socket_path)) {
  pb::StoredWriteAccess latest;
  if (may_be_resumed &&
      latest.ParseFromString(context.guest_links.load_write_access(socket_path_)) &&
      latest.revision() > stored.write_access().revision()) {
    latest.set_foreign_generation(
        std::max(latest.foreign_generation(), stored.write_access().foreign_generation()));
    *stored.mutable_write_access() = std::move(latest);
  }
  if (!may_be_resumed) {
    return;
  }
  const std::string linked_process = context.guest_links.load_process(socket_path_);
  // The state file still names a guest that has left just before the agent's end.
  if (linked_process.empty() && stored.has_write_access() &&
      is_unique_process(stored.writer_process()) &&
      !has_process(stored.write_access(), stored.writer_process())) {
    stored.clear_writer_process();
  }
  const std::string guest_process =
      linked_process.empty() ? stored.writer_process() : linked_process;
  // Any later release records a running guest's connection. An older record predates a rollback.
  if (is_unique_process(guest_process) && !has_process(stored.write_access(), guest_process) &&
      (!stored.has_write_access() || context.is_process_running(guest_process))) {
    infer_write_access(context, guest_process, stored);
  }
}

frontend::WriteAccessState WriteAccessRecord::load_state() {
  const pb::StoredWriteAccess& stored = stored_.write_access();
  frontend::WriteAccessState state{stored.revision(), decode_connection(stored.writer())};
  state.writer_revision = stored.writer_revision();
  state.writer_description = stored.writer_description();
  state.foreign_generation = stored.foreign_generation();
  state.are_repetitions_refused = stored.are_repetitions_refused();
  std::ranges::transform(stored.connections(), std::back_inserter(state.connections),
                         decode_connection);
  return state;
}

void WriteAccessRecord::save_state(const frontend::WriteAccessState& state) {
  pb::StoredWriteAccess& stored = *stored_.mutable_write_access();
  stored.set_revision(state.revision);
  *stored.mutable_writer() = encode_connection(state.writer);
  stored.set_writer_revision(state.writer_revision);
  stored.set_writer_description(state.writer_description);
  stored.set_foreign_generation(state.foreign_generation);
  stored.set_are_repetitions_refused(state.are_repetitions_refused);
  stored.clear_connections();
  for (const frontend::RankedConnection& connection : state.connections) {
    *stored.add_connections() = encode_connection(connection);
  }
  store_file();
  context_.store.save_state_lazily();
}

void WriteAccessRecord::store_file() const {
  if (stored_.has_write_access()) {
    context_.guest_links.store_write_access(socket_path_,
                                            stored_.write_access().SerializeAsString());
  }
}

}  // namespace flowdisk::host
