#include "server/repair/former_copy_offerer.h"

#include <algorithm>
#include <ranges>

#include "placement/map_transitions.h"
#include "placement/unchecked_store.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxSyncCount = 4;
constexpr Duration kRetryDelay = 2s;
/// Collects the finished groups of this period in one map.
constexpr Duration kProposalDelay = 500ms;

}  // namespace

void FormerCopyOfferer::handle_map() {
  for (int group = 0; group < context_.maps.get_map().groups_size(); ++group) {
    const std::optional<CopySource> source = find_source(group);
    if (!source) {
      offers_.erase(group);
    } else if (!offers_.contains(group) ||
               offers_.at(group).source.group_epoch != source->group_epoch) {
      offers_[group] = {.source = *source};
      timer_.start_soon();
    }
  }
}

std::optional<CopySource> FormerCopyOfferer::find_source(GroupId group) const {
  const MapReplica& maps = context_.maps;
  const pb::Group& entry = maps.get_map().groups(static_cast<int>(group));
  if (!maps.is_up() || !is_uncompared(entry, maps.get_own_id()) ||
      maps.find_own_member(group) != nullptr) {
    return std::nullopt;
  }
  for (const pb::Member& member : entry.members()) {
    if (member.state() == pb::Member::COMPLETE &&
        maps.get_map().servers(static_cast<int>(member.server())).is_up()) {
      return CopySource{group, entry.epoch(), member.server()};
    }
  }
  return std::nullopt;
}

void FormerCopyOfferer::run_step() {
  auto offers = std::views::values(offers_);
  size_t sync_count =
      std::ranges::count_if(offers, [](const Offer& offer) { return !!offer.sync; });
  for (Offer& offer : offers) {
    offer.is_done = offer.is_done || !context_.store.has_extents(offer.source.group);
    if (!offer.is_done && !offer.sync && sync_count < kMaxSyncCount &&
        offer.retry_time <= context_.loop.now()) {
      ++sync_count;
      start_sync(offer);
    }
  }
  if (std::ranges::any_of(offers, &Offer::is_done) && proposal_time_ <= context_.loop.now()) {
    proposal_time_ = Time::max();
    context_.maps.propose([this] { return compute_next_map(); }, lifetime_.guard([this] {
      proposal_time_ = context_.loop.now() + kProposalDelay;
    }));
  }
  if (!offers_.empty()) {
    timer_.start_after(kProposalDelay);
  }
}

void FormerCopyOfferer::start_sync(Offer& offer) {
  auto on_done = [this, &offer](bool is_complete) {
    offer.is_done = is_complete;
    offer.retry_time = context_.loop.now() + kRetryDelay;
    timer_.start_soon();
    offer.sync.reset();
  };
  offer.sync = std::make_unique<GroupSync>(
      context_, links_, SyncPlan{offer.source, SyncMode::kOffer},
      std::make_shared<const FenceSnapshot>(), ExtentKey{}, kLastExtentKey,
      GroupSync::Callbacks{[](uint64_t, uint64_t) {}, std::move(on_done)});
}

// `handle_map` has dropped the offers of earlier group epochs.
std::optional<pb::ClusterMap> FormerCopyOfferer::compute_next_map() const {
  std::vector<GroupId> groups;
  for (const auto& [group, offer] : offers_) {
    if (offer.is_done) {
      groups.push_back(group);
    }
  }
  if (groups.empty()) {
    return std::nullopt;
  }
  return record_offers(context_.maps.get_map(), context_.maps.get_own_id(), groups);
}

}  // namespace flowdisk
