// Follows the etcd entries under a prefix whose keys end in a sequence number that grows in commit
// order.
#pragma once

#include <string>

#include "base/lifetime.h"
#include "runtime/event_loop.h"
#include "runtime/metadata_store.h"

namespace flowdisk {

class MetadataLog {
 public:
  struct Callbacks {
    /// Runs once for each entry, in key order.
    Callback<void(const MetadataEntry&)> on_entry;
    /// Optional. Runs after each poll that has reached the end of the log.
    Task on_caught_up;
  };

  MetadataLog(EventLoop& loop, MetadataStore& metadata, std::string_view prefix,
              Callbacks callbacks);

  /// Requires that etcd holds this server's pool.
  void start() { poll_timer_.start_soon(); }
  /// Makes a started log poll without its usual delay.
  void request_poll();
  /// Returns true once a poll has reached the end of the log.
  bool has_caught_up() const { return has_caught_up_; }

 private:
  void read_page();
  void handle_page(const Result<std::vector<MetadataEntry>>& entries);

  MetadataStore& metadata_;
  Callbacks callbacks_;
  MetadataRange unread_range_;
  bool has_caught_up_ = false;
  bool is_poll_requested_ = false;
  Timer poll_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
