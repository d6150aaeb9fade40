// Brings this server's copy of one group, or a range of it, up to date with one source, within one
// group epoch. Pages with equal digests cost one round trip, so a repeated synchronization is
// cheap.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "server/repair/lost_write_resolver.h"
#include "server/requests/extent_merge.h"
#include "server/sync/range_copier.h"

namespace flowdisk {

enum class SyncMode : uint8_t {
  /// The source is complete. Its state, absence included, replaces the in-doubt writes of
  /// superseded sessions.
  kAuthoritative,
  /// No member is complete, and each may have writes that the others lack. The newer version wins.
  kMerge,
  /// The source is complete, and this server is not a member. It only offers what the source lacks.
  kOffer,
};

struct SyncPlan {
  CopySource source;
  SyncMode mode = SyncMode::kAuthoritative;

  bool operator==(const SyncPlan&) const = default;
};

class GroupSync {
 public:
  struct Callbacks {
    /// Reports the bytes that were copied, and those that were copied or found equal.
    Callback<void(uint64_t copied_bytes, uint64_t settled_bytes)> on_progress;
    /// Gets true if the copy is complete and durable, and false if it cannot become so now. May
    /// destroy the synchronization.
    Callback<void(bool)> on_done;
  };

  static constexpr uint64_t kMaxOutstandingUnits = 64;

  /// Compares the plain keys in [`start`, `end`).
  GroupSync(const ServerContext& context, PeerLinks& links, SyncPlan plan,
            std::shared_ptr<const FenceSnapshot> fences, ExtentKey start, ExtentKey end,
            Callbacks callbacks);

  bool is_waiting_for_witness() const { return is_waiting_for_witness_; }

 private:
  struct DiskRange {
    DiskId disk;
    ByteRange range;

    bool operator==(const DiskRange&) const = default;
  };

  void load_page();
  void scan_page();
  /// Returns false if the reply is malformed.
  bool compare_page(const pb::SyncReply& reply);
  /// Returns the parts of this store's extents in the page that none of `source_extents` overlaps.
  std::vector<Extent> list_source_holes(std::span<const Extent> source_extents) const;
  void compare_extent(Extent incoming);
  /// Handles an in-doubt `kLost` extent that would replace `ranges`. Returns false if no other
  /// server can hold a better version.
  bool defer_lost_write(const Extent& incoming, const RangeList& ranges);
  void continue_page();
  /// Adds to `offered_extents_` what the source lacks, if `incoming` is its state.
  void collect_offers(const Extent& incoming);
  std::vector<Extent> list_offers(const Extent& incoming) const;
  /// Returns true if a write in doubt has replaced `extent`. That write stays until the offer ends.
  bool is_retained_version(const Extent& extent) const;
  /// Offers the extents to the members from `member_index` on, and then to the source. Once that
  /// has them, no comparison finds them again.
  void offer_extents(int member_index);
  void resolve_lost_writes();
  /// Returns true if this synchronization cannot end, because a witness is down.
  bool wait_for_down_witness();
  void finish_page();
  void finish(bool is_complete);

  /// Returns true if `local` would keep the released data beneath it until the disk's next session
  /// or seal. The planner's comparison of the writes in doubt ends with the promotion.
  bool needs_confirmation(const Extent& local) const;
  bool should_replace(const Extent& incoming, const Extent& local) const;

  const ServerContext context_;
  PeerLinks& links_;
  const SyncPlan plan_;
  const std::shared_ptr<const FenceSnapshot> fences_;
  Callbacks callbacks_;
  RangeCopier copier_;
  /// These three are plain, and a page has every layer.
  const ExtentKey end_;
  ExtentKey page_start_;
  ExtentKey page_end_;
  RangePin page_pin_;
  std::deque<DiskRange> missing_ranges_;
  /// The parts of this page whose fetch the source could not read.
  std::vector<DiskRange> corrupt_ranges_;
  std::deque<Extent> lost_writes_;
  /// See server/repair/rollback_repair.h. A write that is confirmed during a scan is among them
  /// too.
  std::vector<Extent> offered_extents_;
  /// The retained versions of this page that no member needs, because it has collected or omitted
  /// them, and the late writes that the members have passed on.
  std::set<std::pair<DiskId, Version>> declined_versions_;
  /// The versions of this page that were confirmed before its scan, and that may not be restored.
  /// One that the source lacks is then given up, even if its session still runs.
  std::set<std::pair<DiskId, Version>> confirmed_versions_;
  std::unique_ptr<LostWriteResolver> resolver_;
  /// A lost write needs a witness that is down. Everything else is still copied.
  bool is_waiting_for_witness_ = false;
  uint64_t outstanding_units_ = 0;
  bool has_page_failed_ = false;
  int page_failure_count_ = 0;
  Timer scan_timer_{context_.loop, [this] { load_page(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
