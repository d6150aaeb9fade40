#include "host/write_access_record.h"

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
