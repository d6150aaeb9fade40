// The interface between a disk's front ends (NBD and vhost-user-blk) and the code that executes
// their requests.
#pragma once

#include <span>

#include "base/buffer.h"
#include "base/error.h"
#include "base/types.h"

namespace flowdisk::frontend {

/// Of one connection, in the backend.
inline constexpr size_t kMaxConnectionRequestCount = 1024;

class Client;

/// A valid request. The backend passes it to exactly one of `client`'s `send_*` functions.
struct Request {
  Client* client = nullptr;
  Operation operation = Operation::kRead;
  /// `flags` and `tag` are opaque to the backend.
  uint16_t flags = 0;
  uint64_t tag = 0;
  ByteRange range;
  /// For a write.
  Buffer data;
};

class Backend {
 public:
  virtual ~Backend() = default;

  /// A successful write must be durable, because flush and FUA are answered without the backend.
  virtual void submit(Request request) = 0;
  /// Fails the writes of `client_id`, and its other requests too unless `only_writes`, as far as
  /// they are not ordered yet. None of its writes may take effect after a later `submit`.
  virtual void discard_requests(uint64_t client_id, bool only_writes) = 0;
  /// A front end has answered a request by itself, such as a flush or an invalid one.
  virtual void record_local_reply() {}
  /// A connection has been opened or closed. The count covers all front ends.
  virtual void set_connection_count(size_t /*connection_count*/) {}
};

/// The connections to one disk, through all its front ends.
class ClientRegistry {
 public:
  /// `backend` outlives the registry.
  explicit ClientRegistry(Backend& backend) : backend_(backend) {}

  Backend& get_backend() const { return backend_; }

 private:
  friend class Client;

  Backend& backend_;
  uint64_t last_client_id_ = 0;
  /// The newest connection that has written; 0 if none has.
  uint64_t writer_id_ = 0;
  size_t connection_count_ = 0;
};

/// The server's side of one connection. It outlives the requests that the backend holds.
class Client {
 public:
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  virtual ~Client() = default;

  /// Returns a number that is higher than that of every earlier connection to the disk, and not 0.
  uint64_t get_id() const { return id_; }
  /// Returns true if this is the newest connection that has written.
  bool is_writer() const { return id_ == registry_.writer_id_; }

  /// Returns a lower bound on the replies that the peer has not read. Makes no system call.
  virtual size_t count_unread_replies() const { return 0; }

  /// `data` holds the consecutive pieces of a read.
  virtual void send_success(const Request& request, std::span<Buffer> data) = 0;
  virtual void send_block_status(const Request& request,
                                 std::span<const ByteRange> allocated_ranges) = 0;
  /// `error.code` is `kNoSpace`, `kPermissionDenied` if a newer connection has written, or `kIo`.
  virtual void send_error(const Request& request, const Error& error) = 0;

 protected:
  /// Counts the connection as open. `registry` outlives the client.
  explicit Client(ClientRegistry& registry);

  /// Passes `request` to the backend, or to `send_error` if it is a write that must be refused.
  void submit_to_backend(Request request);
  void record_local_reply() { registry_.backend_.record_local_reply(); }
  /// Counts the connection as closed. Call it at most once. The destructor does not, so that the
  /// state file of an agent that shuts down says that it had clients.
  void record_close();
  /// See `Backend::discard_requests`.
  void discard_requests();

 private:
  bool acquire_write_permission();

  ClientRegistry& registry_;
  const uint64_t id_;
};

}  // namespace flowdisk::frontend
