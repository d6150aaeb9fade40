// Brings a range of this server's keys, in every layer, up to date with one source, within one
// group epoch. Pages with equal digests cost one round trip, so a repeated synchronization copies
// nothing.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "server/repair/lost_write_resolver.h"
#include "server/requests/extent_merge.h"
#include "server/sync/range_copier.h"

namespace flowdisk {

enum class SyncMode : uint8_t {
  /// The source is complete. Its state, absence included, replaces that of superseded sessions.
  kAuthoritative,
  /// No member is complete, and each may have writes that the others lack. The newer version wins.
  kMerge,
  /// Both are complete. Only the acknowledged writes that this server lacks are copied.
  kVerify,
};

struct SyncPlan {
  CopySource source;
  SyncMode mode = SyncMode::kAuthoritative;

  bool operator==(const SyncPlan&) const = default;
};

class RangeSync {
 public:
  static constexpr size_t kPageExtentCount = 512;
  /// What a page may copy at a time, unless it is given more.
  static constexpr uint64_t kPageUnits = 64;

  enum class Outcome : uint8_t {
    /// The result may not be durable yet.
    kComplete,
    /// Complete, except for lost writes that need a witness that is down.
    kNeedsWitness,
    kFailed,
  };
  /// Reports the bytes that were copied, and those that were copied or found equal.
  using ProgressCallback = Callback<void(uint64_t copied_bytes, uint64_t settled_bytes)>;
  struct Callbacks {
    ProgressCallback on_progress;
    /// Never runs inside the constructor. May destroy the synchronization.
    Callback<void(Outcome)> on_done;
    /// Optional. Takes over the keys behind the first page, as soon as that page's end is known. It
    /// must not destroy the synchronization.
    Callback<void(const KeyRange&)> on_remainder;
    /// Returns the bound on the units that are being copied.
    Callback<uint64_t()> get_max_units = [] { return kPageUnits; };
  };

  /// `fences` is for `SyncMode::kAuthoritative`.
  RangeSync(const ServerContext& context, PeerLinks& links, SyncPlan plan,
            std::shared_ptr<const FenceSnapshot> fences, const KeyRange& range,
            Callbacks callbacks);

 private:
  struct DiskRange {
    DiskId disk;
    ByteRange range;

    bool operator==(const DiskRange&) const = default;
  };

  void load_page();
  void scan_page(Result<RangePin> pin);
  /// Returns false if the reply is malformed.
  bool compare_page(const pb::SyncReply& reply);
  /// Handles the local extents outside `extents`, which are all that the source has in the page.
  void compare_gaps(const std::vector<Extent>& extents);
  void verify_extent(const Extent& incoming);
  void compare_extent(Extent incoming);
  /// Handles an in-doubt `kLost` extent that would replace `ranges`. Returns false if no other
  /// server can hold a better version.
  bool defer_lost_write(const Extent& incoming, const RangeList& ranges);
  void continue_page();
  void resolve_lost_writes();
  /// Returns true if this synchronization cannot end, because a witness is down.
  bool wait_for_down_witness();
  void finish_page();
  void finish(Outcome outcome) { std::exchange(callbacks_.on_done, nullptr)(outcome); }

  bool should_replace(const Extent& incoming, const Extent& local) const;

  const ServerContext context_;
  PeerLinks& links_;
  const SyncPlan plan_;
  const std::shared_ptr<const FenceSnapshot> fences_;
  Callbacks callbacks_;
  RangeCopier copier_;
  /// Covers the page until it is finished.
  RangePin pin_;
  ExtentKey page_start_;
  ExtentKey page_end_;
  ExtentKey end_;
  std::deque<DiskRange> missing_ranges_;
  /// The parts of this page whose fetch the source could not read.
  std::vector<DiskRange> corrupt_ranges_;
  std::deque<Extent> lost_writes_;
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
