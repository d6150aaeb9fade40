#include "server/sync/fence_transfer.h"

#include <gmock/gmock.h>

#include "unit/store/simulated_store.h"

namespace flowdisk {
namespace {

using testing::ElementsAre;

constexpr DiskId kDiskCount = 2000;
constexpr Session kOldSession{1, 1'800'000'000, 0xfedcba98};
constexpr Session kSession{2, 1'800'000'001, 0x89abcdef};
constexpr Session kNewSession{3, 1'800'000'002, 7};

/// Has the fences of `kDiskCount` disks.
struct FencedStore : SimulatedStore {
  FencedStore() {
    create_store();
    history.emplace(*store);
    for (DiskId disk = 1; disk <= kDiskCount; ++disk) {
      history->raise_fence(disk, kSession);
    }
  }

  std::optional<SessionHistory> history;
};

class FenceTransfer : public testing::Test {
 protected:
  void request_fences() {
    summary = summarize_fences(*requester.history);
    request.mutable_bucket_digests()->Assign(summary.bucket_digests.begin(),
                                             summary.bucket_digests.end());
    encode_fences(*source.history, request, reply);
  }

  std::shared_ptr<const FenceSnapshot> adopt_reply() {
    return adopt_fences(*requester.history, summary, reply, [](DiskId) { return true; });
  }

  FencedStore source;
  FencedStore requester;
  FenceSummary summary;
  pb::FenceRequest request;
  pb::SyncReply reply;
};

TEST_F(FenceTransfer, EqualFencesCostAFewBytesAndStillCarryTheRecentSessions) {
  for (DiskId disk = 1; disk <= kDiskCount; ++disk) {
    source.history->advance_watermark(disk, {kSession, disk});
  }
  source.history->raise_fence(5, kOldSession);
  source.history->advance_watermark(5, {kOldSession, 70});
  source.history->advance_watermark(5, {{1, 2, 3}, 80});
  request_fences();
  EXPECT_LT(request.ByteSizeLong() + reply.ByteSizeLong(), 6 * kDiskCount);
  EXPECT_EQ(adopt_reply(), summary.fences);
  EXPECT_EQ(requester.history->list_latest_watermarks(), source.history->list_latest_watermarks());
  EXPECT_EQ(requester.history->get_predecessor(4), Session{});
  EXPECT_EQ(requester.history->get_predecessor(5), kOldSession);
  EXPECT_THAT(requester.history->get_recent_sessions(5, kSession).watermarks,
              ElementsAre(Version{{1, 2, 3}, 80}, Version{kOldSession, 70}, Version{kSession, 5}));
}

TEST_F(FenceTransfer, CopiesEveryDifferenceAndReturnsTheFencesOfTheSource) {
  source.history->raise_fence(10, kNewSession);
  source.history->raise_fence(kDiskCount + 1, kSession);
  source.history->get_layers().raise_top_layer(20, 3);
  requester.history->raise_fence(30, kNewSession);
  requester.history->raise_fence(kDiskCount + 2, kSession);
  request_fences();
  EXPECT_LT(reply.fences_size(), kDiskCount / 10);
  requester.history->raise_fence(40, kNewSession);
  EXPECT_THAT(adopt_reply(), testing::Pointee(source.history->list_fences()));
  for (const DiskId disk : {10, 30, 40}) {
    EXPECT_EQ(requester.store->get_fence(disk), kNewSession);
    EXPECT_EQ(requester.history->get_predecessor(disk), kSession);
  }
  EXPECT_EQ(requester.store->get_fence(kDiskCount + 1), kSession);
  EXPECT_EQ(requester.history->get_layers().get_state(20).top_layer(), 3);
}

TEST_F(FenceTransfer, ASourceThatHasRestartedBoundsNoPredecessor) {
  source.history.emplace(*source.store);
  request_fences();
  EXPECT_EQ(reply.fences_size(), 0);
  ASSERT_NE(adopt_reply(), nullptr);
  EXPECT_EQ(requester.history->get_predecessor(1), kSession);
}

TEST_F(FenceTransfer, ARequestWithoutDigestsGetsAllFences) {
  summary = summarize_fences(*requester.history);
  encode_fences(*source.history, request, reply);
  EXPECT_EQ(reply.fences_size(), kDiskCount);
  EXPECT_THAT(adopt_reply(), testing::Pointee(source.history->list_fences()));
}

TEST_F(FenceTransfer, RefusesATruncatedReply) {
  request_fences();
  reply.mutable_recent_sessions()->RemoveLast();
  EXPECT_EQ(adopt_reply(), nullptr);
}

}  // namespace
}  // namespace flowdisk
