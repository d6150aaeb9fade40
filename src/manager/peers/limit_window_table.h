// What the next owner of a disk must know of its limit's window, if the previous owner's report
// does not tell it: the successor of a rollback and each attachment of a snapshot have a new id,
// and the ledger of another policy lacks the earlier replies.
#pragma once

#include <optional>

#include "manager/catalog/catalog.h"
#include "protocol/control.pb.h"
#include "runtime/event_loop.h"

namespace flowdisk {

/// Keyed by the disk's name, which those changes keep.
class LimitWindowTable {
 public:
  LimitWindowTable(EventLoop& loop, const Catalog& catalog);

  /// A `Catalog::Observer`.
  void handle_disk_changed(const pb::DiskRecord* before, const pb::DiskRecord* after);
  /// `status` is from `host`. Its disk may no longer exist.
  void handle_status(const std::string& host, const pb::AttachmentStatus& status);
  /// Returns `pb::Attachment::predecessor_limiter_state` for a `disk` whose previous owner has
  /// reported none.
  std::string find_limiter_state(const pb::DiskRecord& disk, bool is_predecessor_released) const;

 private:
  /// Until `end_time`, a window can include replies of the former owner.
  struct Window {
    Time end_time;
    /// Of the attachment that has ended. Without one, only the policy has changed.
    std::optional<DiskId> disk;
    std::string host;
    uint32_t attach_epoch = 0;
    /// No value until the host has confirmed its release.
    std::optional<std::string> limiter_state;
  };

  bool is_limited(const pb::DiskRecord& disk) const;
  Window& extend_window(const std::string& name);
  void expire_windows();

  EventLoop& loop_;
  const Catalog& catalog_;
  /// The windows of an earlier leader are unknown until this time.
  Time unknown_end_time_;
  NameMap<Window> windows_;
  /// Inverts `Window::disk`.
  absl::flat_hash_map<DiskId, std::string> names_;
  Timer expiry_timer_{loop_, [this] { expire_windows(); }};
};

}  // namespace flowdisk
