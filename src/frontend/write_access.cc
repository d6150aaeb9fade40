#include "frontend/write_access.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/error.h"
#include "runtime/process_name.h"

namespace flowdisk::frontend {
namespace {

/// Bounds the entries of processes whose exit cannot be seen.
constexpr size_t kMaxInterruptedCount = 256;

bool is_same_client(const RankedConnection& left, const RankedConnection& right) {
  return left.protocol == right.protocol && left.process == right.process;
}

/// A vhost-user client presents its rank, whatever its process.
bool is_unidentified(const RankedConnection& connection) {
  return connection.protocol == Protocol::kNbd && !connection.process.empty() &&
         !is_unique_process(connection.process);
}

/// Orders by how much `connection` restricts a reconnection.
auto get_restriction(const RankedConnection* connection) {
  return std::tuple(connection->write_history != WriteHistory::kNone, ~connection->rank.age,
                    ~connection->rank.serial_number);
}

}  // namespace

WriteAccessTable::WriteAccessTable(EventLoop& loop, WriteAccessStore& store)
    : loop_(loop), store_(store) {
  WriteAccessState state = store.load_state();
  last_serial_number_ = state.revision;
  start_age_ = take_serial_number();
  writer_ = std::move(state.writer);
  writer_revision_ = state.writer_revision;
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
  RankedConnection connection{origin.transferred_rank.value_or(ConnectionRank{}), origin.protocol,
                              origin.process};
  bool is_continuation = origin.transferred_rank.has_value();
  bool may_resend = false;
  if (connection.rank.serial_number != 0 && !open_connections_.contains(connection.rank)) {
    const auto node = interrupted_connections_.extract(connection.rank);
    connection.write_history = node ? node.mapped().write_history : WriteHistory::kNone;
    if (origin.has_written) {
      record_write(connection);
    }
    if (!node) {
      // A reconnection has taken its entry, and has left its own.
      remove_interrupted_reader(connection);
    }
  } else if (const auto age = find_unidentified_age(connection)) {
    may_resend = true;
    connection.rank = {*age, serial_number};
    is_continuation |= remove_interrupted_reader(connection);
  } else if (const auto candidates = list_candidates(connection); !candidates.empty()) {
    const RankedConnection& oldest = *std::ranges::max(candidates, {}, &get_restriction);
    may_resend = oldest.write_history != WriteHistory::kNone;
    // The new serial number must not lift a former writer above a writer of the same age.
    const uint64_t writer_age = oldest.rank < writer_.rank ? 0 : oldest.rank.age;
    connection.rank = {may_resend ? writer_age : find_process_age(oldest), serial_number};
    // The oldest stays until the last reconnection, so that all of them inherit its age.
    RankedConnection& newest = *std::ranges::max(candidates, {}, [](const auto* candidate) {
      return std::pair(candidate->write_history != WriteHistory::kNone, candidate->rank);
    });
    connection.write_history = std::min(std::exchange(newest.write_history, WriteHistory::kNone),
                                        WriteHistory::kInherited);
    is_continuation |= interrupted_connections_.erase(ConnectionRank(newest.rank)) > 0 ||
                       remove_interrupted_reader(connection);
  } else {
    // A transferred connection has no rank if it comes from release 0.2.1 or a listener's backlog.
    connection.rank = {origin.transferred_rank ? start_age_ : serial_number, serial_number};
  }
  open_connections_[connection.rank] = connection;
  save_state();
  return {connection.rank, is_continuation, may_resend};
}

std::vector<RankedConnection*> WriteAccessTable::list_candidates(
    const RankedConnection& connection) {
  std::vector<RankedConnection*> candidates;
  for (auto& [rank, entry] : interrupted_connections_) {
    if (is_same_client(entry, connection)) {
      candidates.push_back(&entry);
    }
  }
  for (auto& [rank, entry] : open_connections_) {
    // It may be a reader, which has taken the history of a writer that is yet to reconnect.
    if (is_same_client(entry, connection) && entry.write_history == WriteHistory::kInherited) {
      candidates.push_back(&entry);
    }
  }
  return candidates;
}

std::optional<uint64_t> WriteAccessTable::find_unidentified_age(
    const RankedConnection& connection) const {
  std::optional<uint64_t> age;
  for (const auto& [rank, entry] : interrupted_connections_) {
    if (is_unidentified(entry) && is_same_client(entry, connection) &&
        entry.write_history != WriteHistory::kNone) {
      if (rank != writer_.rank) {
        return 0;
      }
      age = rank.age;
    }
  }
  return age;
}

bool WriteAccessTable::is_peer_excluded(ConnectionRank rank) const {
  const auto entry = open_connections_.find(rank);
  return entry != open_connections_.end() && find_unidentified_age(entry->second) == 0;
}

bool WriteAccessTable::has_write_history() const {
  const auto has_written = [](const auto& entry) {
    return entry.second.write_history != WriteHistory::kNone;
  };
  return std::ranges::any_of(open_connections_, has_written) ||
         std::ranges::any_of(interrupted_connections_, has_written);
}

bool WriteAccessTable::remove_interrupted_reader(const RankedConnection& connection) {
  for (const auto& [rank, entry] : interrupted_connections_ | std::views::reverse) {
    if (is_same_client(entry, connection) && entry.write_history == WriteHistory::kNone) {
      interrupted_connections_.erase(ConnectionRank(rank));
      return true;
    }
  }
  return false;
}

uint64_t WriteAccessTable::find_process_age(const RankedConnection& connection) const {
  auto known_connections = open_connections_;
  known_connections.insert(interrupted_connections_.begin(), interrupted_connections_.end());
  known_connections.emplace(writer_.rank, writer_);
  ConnectionRank rank = writer_.process == connection.process
                            ? std::max(connection.rank, writer_.rank)
                            : connection.rank;
  for (auto later = known_connections.upper_bound(rank);
       later != known_connections.end() && later->second.process == connection.process; ++later) {
    rank = later->first;
  }
  return rank.age;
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

void WriteAccessTable::remove_connection(ConnectionRank rank, Continuation continuation) {
  auto node = open_connections_.extract(rank);
  FLOWDISK_CHECK(!node.empty());
  RankedConnection& connection = node.mapped();
  if ((continuation == Continuation::kReconnection && !connection.process.empty()) ||
      (continuation == Continuation::kRepetition && is_unidentified(connection))) {
    interrupted_connections_.emplace(rank, connection);
  } else if (continuation == Continuation::kRepetition && is_unique_process(connection.process)) {
    // A process that closes a connection by itself may replace its other connections.
    connection.write_history = WriteHistory::kNone;
    interrupted_connections_.emplace(rank, connection);
  } else if (connection.write_history == WriteHistory::kInherited) {
    pass_on_history(connection);
  }
  save_state();
}

void WriteAccessTable::pass_on_history(const RankedConnection& closed) {
  if (RankedConnection* sibling = find_sibling(closed, WriteHistory::kNone)) {
    sibling->write_history = WriteHistory::kInherited;
  } else if (remove_interrupted_reader(closed)) {
    interrupted_connections_.emplace(closed.rank, closed);
  }
}

RankedConnection* WriteAccessTable::find_sibling(const RankedConnection& connection,
                                                 WriteHistory write_history) {
  for (auto* connections : {&open_connections_, &interrupted_connections_}) {
    for (auto& [rank, entry] : *connections) {
      if (rank.age == connection.rank.age && is_same_client(entry, connection) &&
          entry.write_history == write_history &&
          (rank < writer_.rank) == (connection.rank < writer_.rank)) {
        return &entry;
      }
    }
  }
  return nullptr;
}

bool WriteAccessTable::record_write(RankedConnection& connection) {
  if (connection.protocol != Protocol::kNbd || connection.write_history == WriteHistory::kOwn) {
    return false;
  }
  if (std::exchange(connection.write_history, WriteHistory::kOwn) == WriteHistory::kNone &&
      !is_unidentified(connection)) {
    // This one continues the writer whose entry another reconnection has taken.
    if (RankedConnection* sibling = find_sibling(connection, WriteHistory::kInherited)) {
      sibling->write_history = WriteHistory::kNone;
    }
  }
  return true;
}

bool WriteAccessTable::has_lost_access(ConnectionRank rank) const {
  // Of the unidentified connections that have inherited one age, only the first to write may do so.
  return rank < writer_.rank ||
         (is_unidentified(writer_) && rank != writer_.rank && rank.age == writer_.rank.age &&
          rank.serial_number <= writer_revision_);
}

bool WriteAccessTable::acquire_write_access(ConnectionRank rank) {
  RankedConnection& connection = open_connections_.at(rank);
  const bool is_first_write = record_write(connection);
  const bool is_new_writer = rank != writer_.rank && !has_lost_access(rank);
  if (is_new_writer) {
    writer_ = connection;
    writer_revision_ = last_serial_number_;
    writer_description_ = store_.describe_process(writer_.process);
  }
  if (is_first_write || is_new_writer) {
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
  while (interrupted_connections_.size() > kMaxInterruptedCount) {
    interrupted_connections_.erase(
        std::ranges::min_element(interrupted_connections_, {}, [](const auto& entry) {
          return std::pair(entry.second.write_history, entry.first.serial_number);
        }));
  }
  WriteAccessState state{.revision = take_serial_number(),
                         .writer = writer_,
                         .writer_revision = writer_revision_,
                         .writer_description = writer_description_,
                         .foreign_generation = foreign_generation_,
                         .are_repetitions_refused = are_repetitions_refused_};
  for (const auto* connections : {&open_connections_, &interrupted_connections_}) {
    for (const auto& [rank, connection] : *connections) {
      if (!connection.process.empty()) {
        state.connections.push_back(connection);
      }
    }
  }
  store_.save_state(state);
}

}  // namespace flowdisk::frontend
