// The rules on which the promises rest. Each can be removed in the simulator, where a test proves
// that a promise then breaks. The `flowdisk` program has no way to remove one.
#pragma once

#include <cstdint>
#include <utility>

namespace flowdisk {

enum class SafetyRule : uint8_t {
  /// A server refuses a request that names another group epoch.
  kCheckGroupEpoch,
  /// A server refuses a session below the disk's fence.
  kCheckFence,
  /// Session and group epoch are checked again at the log append.
  kCheckAtAppend,
  /// A server stores a sector only if its version is newer.
  kCompareVersions,
  /// A write's reply waits for durability.
  kReplyAfterDurable,
  /// So does the reply to a write that stored nothing.
  kReplyToDuplicateAfterDurable,
  /// The reply to an open waits until the fence is durable.
  kOpenAfterDurable,
  /// A server serves reads only under a lease from the other members.
  kReadLease,
  /// A write needs two members.
  kTwoMembers,
  /// A write needs replies from every member of one group epoch.
  kResendInNewEpoch,
  /// A read's reply waits for the overlapping unacknowledged writes.
  kHoldReads,
  /// A zero that overlaps an unacknowledged write always leaves a tombstone.
  kTombstoneOverPendingWrite,
  /// A session uses a group only after every member has fenced.
  kFenceAllMembers,
  /// A session rewrites the in-doubt ranges before it uses a group.
  kRepairInDoubt,
  /// A session waits for the read leases of an owner that did not release the disk.
  kWaitForLeases,
  /// A joining member copies the source's fences first.
  kCopyFences,
  /// A source answers only in the joining member's group epoch.
  kCheckSourceEpoch,
  /// Backfill replaces the records of superseded sessions with the source's state.
  kReplaceSuperseded,
  /// Backfill copies the in-doubt mark.
  kCopyInDoubt,
  /// A promotion commits only in the group epoch of its scan.
  kCheckPromotionEpoch,
  /// A restarted server compares its copies with its partners' before it serves reads.
  kVerifyAfterRestart,
  /// The copies on a replaced or rolled-back store do not count.
  kDetectStaleStore,
  /// The map never drops a group's last full copy.
  kKeepLastCopy,
  /// In an unused epoch, a group's only member takes its read lease from etcd.
  kLeaseFromEtcd,
  /// It ends that epoch before a session can count its fence.
  kActivateBeforeFence,
  /// A merge lets its arbiters decide an in-doubt write that a later session may have read past.
  kDisputeHiddenWrites,
  /// A lost write that is in doubt replaces no version that may be the acknowledged one.
  kKeepIntactVersion,
  /// A write in a damaged last commit is undone only after its witnesses have answered.
  kAskAboutTornWrite,
  /// Each segment of a change journal starts with the ranges that are in doubt.
  kJournalInDoubt,
  /// A member gets a cursor into its partner's journal only while it is complete.
  kStoreCursorWhileComplete,
  /// A catch-up from a cursor also compares the member's own writes in doubt.
  kCompareOwnDoubts,
  /// After a server's restart, a host replays the writes that no recorded position covers.
  kReplayWrites,
  /// It also does so after an eviction, while the other copy of those writes still serves.
  kReplayToSubstitutes,
};

inline constexpr unsigned kSafetyRuleCount =
    std::to_underlying(SafetyRule::kReplayToSubstitutes) + 1;

/// Bit `n` removes the rule with value `n`.
inline thread_local uint64_t removed_safety_rules = 0;

inline bool is_enforced(SafetyRule rule) {
  return (removed_safety_rules >> std::to_underlying(rule) & 1) == 0;
}

}  // namespace flowdisk
