// What a run exercised. A sweep prints the totals, which show that every fault really occurs.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace flowdisk::sim {

enum class Counter : uint8_t {
  kServerCrash,
  kServerPause,
  kPoolPowerLoss,
  kHostCrash,
  kOtherCrash,
  kOtherPause,
  kLinkPartition,
  kClusterPartition,
  kIsolatedOwner,
  kPartialWrite,
  kPartialTrim,
  kSlowBackfill,
  kPathLoss,
  kConnectionReset,
  kHangingConnects,
  kDelayAndDuplication,
  kReorderedFrames,
  kDroppedRequests,
  kMetadataOutage,
  kMetadataTimeouts,
  kMetadataLoss,
  kStuckDevice,
  kSlowDevice,
  kStarvedServer,
  kSlowLink,
  kDroppedLargePackets,
  kMissingAddress,
  kFailedSync,
  kBitRot,
  kCorruptPartialWrite,
  kDamagedLastCommit,
  kUnreadablePage,
  kFailedReads,
  kSwappedDevices,
  kEmptyDevice,
  kOldDevice,
  kClientReconnect,
  kUnwritableState,
  kForcedAttach,
  kAddedServer,
  kDrainedServer,
  kSingleFaultRuns,
  kUnverifiedImageRuns,
  kStaleImageRuns,
  kRequests,
  kNoSpaceErrors,
  kMapChanges,
  kVoluntaryEvictions,
  kMerges,
};

inline constexpr auto kCounterNames = std::to_array<std::string_view>({
    "server crashes",
    "server pauses",
    "power losses of the pool",
    "host crashes",
    "coordinator and manager crashes",
    "pauses of any node",
    "link partitions",
    "cluster partitions",
    "owners isolated with one server",
    "owner crashes after partial writes",
    "owner crashes during large trims",
    "periods of slow backfill",
    "path losses",
    "connection resets",
    "periods of hanging connects",
    "periods of delay and duplication",
    "periods of reordered frames",
    "periods of dropped requests",
    "etcd outages",
    "periods of etcd timeouts",
    "losses and restores of etcd's data",
    "stuck devices",
    "slow devices",
    "starved servers",
    "slow links",
    "periods of dropped large packets",
    "starts without one address",
    "failed syncs",
    "flipped bits",
    "flipped bits after partial writes",
    "damaged last commits after a power loss",
    "unreadable pages",
    "periods of failed reads",
    "swapped devices",
    "empty devices",
    "old device images",
    "NBD reconnects",
    "unwritable host state files",
    "forced attachments",
    "added servers",
    "drained servers",
    "runs with one lasting fault",
    "runs in which a partner failed before it had verified an old image",
    "of these, runs that lost writes, which the fault model excuses",
    "requests",
    "writes refused by a full pool",
    "map changes",
    "evictions for slowness",
    "groups merged without a complete member",
});
static_assert(kCounterNames.size() == std::to_underlying(Counter::kMerges) + 1);

struct Counters {
  std::array<uint64_t, kCounterNames.size()> values{};

  uint64_t& operator[](Counter counter) { return values[std::to_underlying(counter)]; }
};

}  // namespace flowdisk::sim
