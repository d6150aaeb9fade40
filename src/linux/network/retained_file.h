// The memory file of a connection that outlives its process. It records the socket's transfers.
//
// recvmmsg(2) and sendmmsg(2) store the number of transferred bytes in the caller's memory before
// they return. With that word in the file, SIGKILL cannot separate a transfer from its record.
#pragma once

#include <sys/socket.h>

#include "linux/file_descriptor.h"
#include "runtime/stream_retention.h"

namespace flowdisk {

class RetainedFile final : public RetainedMemory {
 public:
  using Counter = std::shared_ptr<std::atomic<uint64_t>>;

  /// Returns a file whose `get_bytes()` will have `memory_bytes`, and whose owner is 0.
  static Result<FileDescriptor> create_file(uint64_t memory_bytes);
  /// The result does not need `descriptor`. Fails on a file of another kind or format.
  static Result<std::shared_ptr<RetainedFile>> map_file(int descriptor, Counter cached_byte_count);
  /// Returns the `SocketHolder::get_id` of the process that has served the connection last.
  static uint64_t read_owner(int descriptor);

  ~RetainedFile() override;

  /// Returns false unless the owner was `expected_owner`.
  bool replace_owner(uint64_t expected_owner, uint64_t owner);
  /// Like recv(2). The bytes are `get_latest_input()`.
  ssize_t receive_bytes(int socket);
  /// Like sendmsg(2). May run beside `receive_bytes`.
  ssize_t send_vectors(int socket, std::span<iovec> vectors);

  std::span<std::byte> get_bytes() const override;
  void discard_bytes(ByteSpan bytes) override;
  std::atomic<uint64_t>& get_cached_byte_count() override { return *cached_byte_count_; }
  Input get_latest_input() const override;
  uint64_t get_sent_bytes() const override;

 private:
  struct Header;

  RetainedFile(std::span<std::byte> mapping, Counter cached_byte_count)
      : mapping_(mapping), cached_byte_count_(std::move(cached_byte_count)) {}

  Header& get_header() const;
  std::span<std::byte> get_input_buffer() const;

  const std::span<std::byte> mapping_;
  const Counter cached_byte_count_;
};

}  // namespace flowdisk
