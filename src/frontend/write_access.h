// Decides which connections to a disk may write: those that rank no lower than the writer, the
// highest-ranked connection that has written.
//
// A connection's rank never rises, and its reconnection inherits its age. The writer's
// rank only rises, and is stored before that writer's first write. No restart of the agent can
// therefore return the write access to a connection that has lost it
// (journal/VM-54-write-access.md). If a connection may continue several others, it inherits the
// lowest age (journal/VM-54-ambiguous-reconnections.md). No reconnection proves that an NBD writer
// whose process is unidentified has returned, so its entry stays
// (journal/VM-59-unidentified-clients.md).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "runtime/event_loop.h"

namespace flowdisk::frontend {

/// Comparable across the agent processes of one boot. The socket holder keeps these bytes.
struct ConnectionRank {
  /// The serial number of the connection that began a series of reconnections.
  uint64_t age = 0;
  /// Unique and ascending. 0 if the rank is unknown.
  uint64_t serial_number = 0;

  auto operator<=>(const ConnectionRank&) const = default;
};

enum class Protocol : uint8_t { kNbd, kVhostUser };

struct ConnectionOrigin {
  Protocol protocol = Protocol::kNbd;
  /// The peer. If it is empty, a reconnection counts as a new connection. A pattern stands for any
  /// number of processes.
  std::string process;
  /// Set for a connection that an earlier agent process has accepted.
  std::optional<ConnectionRank> transferred_rank;
  /// Of such a connection over NBD: it has sent a write.
  bool has_written = false;
};

/// Whether an NBD client can have writes to resend. The values are stored.
enum class WriteHistory : uint8_t {
  kNone = 0,
  /// The connection has sent no write, but may continue one that has.
  kInherited = 1,
  /// It has sent a write, which may have been refused.
  kOwn = 2,
};

/// What may follow the close of a connection.
enum class Continuation : uint8_t {
  kNone,
  /// The peer has closed it, and may repeat a write that had no reply.
  kRepetition,
  /// The peer has not closed it, or was still reconnecting.
  kReconnection,
};

struct RankedConnection {
  ConnectionRank rank;
  Protocol protocol = Protocol::kNbd;
  std::string process;
  WriteHistory write_history = WriteHistory::kNone;
};

/// What the next agent process needs.
struct WriteAccessState {
  /// Higher in each later state, and no lower than any serial number so far.
  uint64_t revision = 0;
  /// Its rank is unknown if no connection has written.
  RankedConnection writer;
  /// The last serial number before `writer` took the access.
  uint64_t writer_revision = 0;
  /// The connections that are open, or whose process may reconnect.
  std::vector<RankedConnection> connections;
  /// Of the writer's process, which may have exited since.
  std::string writer_description;
  /// See `WriteAccessTable::record_foreign_writer` for these two.
  uint64_t foreign_generation = 0;
  bool are_repetitions_refused = false;
};

class WriteAccessStore {
 public:
  virtual ~WriteAccessStore() = default;
  virtual WriteAccessState load_state() = 0;
  /// If this process crashes after the call, the next one loads `state`.
  virtual void save_state(const WriteAccessState& state) = 0;
  virtual bool is_process_running(const std::string& process) = 0;
  /// Returns a text for an operator.
  virtual std::string describe_process(const std::string& process) = 0;
};

class WriteAccessTable {
 public:
  struct Admission {
    ConnectionRank rank;
    /// True for a transferred connection and for a reconnection.
    bool is_continuation = false;
    /// True if it may continue an NBD connection that has written, and resend its requests.
    bool may_resend = false;
  };

  /// The references outlive the table.
  WriteAccessTable(EventLoop& loop, WriteAccessStore& store);

  Admission add_connection(const ConnectionOrigin& origin);
  /// The connection of `rank` has proved to continue that of `earlier_rank`. Returns its new rank,
  /// which is never higher, because the peer can forge `earlier_rank`.
  ConnectionRank lower_rank(ConnectionRank rank, ConnectionRank earlier_rank);
  /// With a `continuation`, the next connection of the same process and protocol inherits the age.
  void remove_connection(ConnectionRank rank, Continuation continuation);
  /// Returns false if the connection has lost its write access. Otherwise it is the writer now.
  bool acquire_write_access(ConnectionRank rank);
  const RankedConnection& get_writer() const { return writer_; }
  bool has_lost_access(ConnectionRank rank) const;
  /// Returns true if no further connection of the peer of `rank`, an open one, can write either.
  bool is_peer_excluded(ConnectionRank rank) const;
  /// Returns true if an open or interrupted NBD connection has written, or continues one that has.
  bool has_write_history() const;
  const std::string& get_writer_description() const { return writer_description_; }

  /// The export of `generation`, on another host, may have written. If that is new, a write that
  /// may have taken effect before must not be repeated, in this process or a later one.
  void record_foreign_writer(uint64_t generation);
  bool are_repetitions_refused() const { return are_repetitions_refused_; }
  /// The writer has answered every such write.
  void allow_repetitions();

 private:
  uint64_t take_serial_number();
  /// Returns the connections that `connection`, a new one, may continue.
  std::vector<RankedConnection*> list_candidates(const RankedConnection& connection);
  /// Returns the age of `connection`, a new one of an unidentified NBD client, if it may continue a
  /// connection that has written. The age is 0 if that may be any other than the current writer.
  std::optional<uint64_t> find_unidentified_age(const RankedConnection& connection) const;
  /// Returns the age with which `connection` outranks the later connections of its process, as far
  /// as it passes none of another process.
  uint64_t find_process_age(const RankedConnection& connection) const;
  /// Removes the newest one without a write history that `connection` may continue, if any.
  bool remove_interrupted_reader(const RankedConnection& connection);
  /// `closed` has `WriteHistory::kInherited`, but another connection may continue that writer.
  void pass_on_history(const RankedConnection& closed);
  /// Returns a connection with `write_history`, and the age, process, protocol and write access of
  /// `connection`.
  RankedConnection* find_sibling(const RankedConnection& connection, WriteHistory write_history);
  /// Returns true if `connection` has changed.
  bool record_write(RankedConnection& connection);
  void save_state();

  EventLoop& loop_;
  WriteAccessStore& store_;
  uint64_t last_serial_number_ = 0;
  /// Above the ranks of earlier agent processes, and below those that this one assigns.
  uint64_t start_age_ = 0;
  RankedConnection writer_;
  uint64_t writer_revision_ = 0;
  std::string writer_description_;
  uint64_t foreign_generation_ = 0;
  bool are_repetitions_refused_ = false;
  std::map<ConnectionRank, RankedConnection> open_connections_;
  /// Closed without their peer's consent, or still in the socket holder.
  std::map<ConnectionRank, RankedConnection> interrupted_connections_;
};

}  // namespace flowdisk::frontend
