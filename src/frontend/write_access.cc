#include "frontend/write_access.h"

#include <algorithm>

#include "base/error.h"
#include "runtime/process_name.h"

namespace flowdisk::frontend {
namespace {

bool is_identified(const RankedConnection& connection) {
  return !connection.process.empty() && !is_process_pattern(connection.process);
}

}  // namespace

WriteAccessTable::WriteAccessTable(EventLoop& loop, WriteAccessStore& store)
    : loop_(loop), store_(store) {
  WriteAccessState state = store.load_state();
  last_serial_number_ = state.revision;
  start_age_ = take_serial_number();
  writer_ = std::move(state.writer);
  writer_description_ = std::move(state.writer_description);
  foreign_generation_ = state.foreign_generation;
  are_repetitions_refused_ = state.are_repetitions_refused;
  for (const RankedConnection& connection : state.connections) {
    interrupted_connections_.emplace(connection.rank, connection);
  }
}

uint64_t WriteAccessTable::take_serial_number() {
  // The clock keeps the order if the stored state is lost.
  return last_serial_number_ =
             std::max<uint64_t>(last_serial_number_ + 1, loop_.now().time_since_epoch() / 1ns);
}

WriteAccessTable::Admission WriteAccessTable::add_connection(const ConnectionOrigin& origin) {
  const uint64_t serial_number = take_serial_number();
  Admission admission{.rank = origin.transferred_rank.value_or(ConnectionRank{}),
                      .is_continuation = origin.transferred_rank.has_value()};
  if (admission.rank.serial_number != 0 && !open_connections_.contains(admission.rank)) {
    interrupted_connections_.erase(admission.rank);
  } else if (const std::optional<uint64_t> age = take_interrupted_age(origin)) {
    admission = {.rank = {*age, serial_number}, .is_continuation = true};
  } else {
    // A transferred connection has no rank if it comes from release 0.2.1 or a listener's backlog.
    admission.rank = {origin.transferred_rank ? start_age_ : serial_number, serial_number};
  }
  open_connections_[admission.rank] = {admission.rank, origin.protocol, origin.process};
  save_state();
  return admission;
}

std::optional<uint64_t> WriteAccessTable::take_interrupted_age(const ConnectionOrigin& origin) {
  const auto entry = std::ranges::find_if(interrupted_connections_, [&](const auto& candidate) {
    return candidate.second.protocol == origin.protocol &&
           candidate.second.process == origin.process;
  });
  if (entry == interrupted_connections_.end()) {
    return std::nullopt;
  }
  const uint64_t age = entry->first.age;
  interrupted_connections_.erase(entry);
  // Nothing tells which connection of a process this one continues, or whether it is a new one. So
  // a process loses the write access only to another process.
  return origin.process == writer_.process ? std::max(age, writer_.rank.age) : age;
}

ConnectionRank WriteAccessTable::lower_rank(ConnectionRank rank, ConnectionRank earlier_rank) {
  if (open_connections_.contains(earlier_rank)) {
    // The close of that connection is still to come, and this one must outrank it.
    earlier_rank.serial_number = rank.serial_number;
  }
  if (earlier_rank.serial_number == 0 || earlier_rank >= rank ||
      open_connections_.contains(earlier_rank)) {
    return rank;
  }
  auto node = open_connections_.extract(rank);
  node.key() = node.mapped().rank = earlier_rank;
  open_connections_.insert(std::move(node));
  interrupted_connections_.erase(earlier_rank);
  save_state();
  return earlier_rank;
}

void WriteAccessTable::remove_connection(ConnectionRank rank, bool may_reconnect) {
  auto node = open_connections_.extract(rank);
  FLOWDISK_CHECK(!node.empty());
  if (may_reconnect && is_identified(node.mapped())) {
    interrupted_connections_.insert(std::move(node));
  }
  save_state();
}

bool WriteAccessTable::acquire_write_access(ConnectionRank rank) {
  if (rank > writer_.rank) {
    writer_ = open_connections_.at(rank);
    writer_description_ = store_.describe_process(writer_.process);
    save_state();
  }
  return rank == writer_.rank;
}

void WriteAccessTable::record_foreign_writer(uint64_t generation) {
  if (generation > foreign_generation_) {
    foreign_generation_ = generation;
    are_repetitions_refused_ = true;
    save_state();
  }
}

void WriteAccessTable::allow_repetitions() {
  are_repetitions_refused_ = false;
  save_state();
}

void WriteAccessTable::save_state() {
  std::erase_if(interrupted_connections_, [this](const auto& entry) {
    return !store_.is_process_running(entry.second.process);
  });
  WriteAccessState state{.revision = take_serial_number(),
                         .writer = writer_,
                         .writer_description = writer_description_,
                         .foreign_generation = foreign_generation_,
                         .are_repetitions_refused = are_repetitions_refused_};
  for (const auto* connections : {&open_connections_, &interrupted_connections_}) {
    for (const auto& [rank, connection] : *connections) {
      if (is_identified(connection)) {
        state.connections.push_back(connection);
      }
    }
  }
  store_.save_state(state);
}

}  // namespace flowdisk::frontend
