#include "server/sync/dispute_finder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxPendingCount = 32;

}  // namespace

DisputeFinder::DisputeFinder(const ServerContext& context, PeerLinks& links, MergeScope scope,
                             Callback<void(bool)> on_done)
    : context_(context), links_(links), scope_(std::move(scope)), on_done_(std::move(on_done)) {
  start_timer_.start_soon();
}

void DisputeFinder::start() {
  visit_hidden_extents(context_, scope_.group, {}, [this](const Extent& extent) {
    add_candidate(extent);
    return true;
  });
  for (const ServerId server : scope_.servers) {
    if (server != context_.maps.get_own_id()) {
      list_candidates(server, {});
    }
  }
  check_candidates();
}

void DisputeFinder::list_candidates(ServerId server, ExtentKey start) {
  ++pending_count_;
  links_.send_sync_request(
      server,
      create_merge_scan(scope_.group, scope_.group_epoch, start, kLastExtentKey,
                        pb::ScanRequest::HIDDEN_EXTENTS),
      lifetime_.guard([this, server, start](const pb::SyncReply& reply, const Buffer&) {
        --pending_count_;
        const ExtentKey end = decode_key(reply.end());
        if (reply.status() == pb::SyncReply::UNAVAILABLE || end <= start ||
            !std::ranges::all_of(reply.extents(), is_valid_extent)) {
          return finish(false);
        }
        for (const pb::Extent& message : reply.extents()) {
          if (may_be_hidden(message)) {
            add_candidate(decode_extent(message));
          }
        }
        if (end != kLastExtentKey) {
          list_candidates(server, end);
        }
        check_candidates();
      }));
}

void DisputeFinder::add_candidate(const Extent& extent) {
  if (is_superseded_and_unconfirmed(extent)) {
    candidates_.push_back({scope_.group, extent.disk, extent.range});
  }
}

void DisputeFinder::check_candidates() {
  for (; !candidates_.empty() && pending_count_ < kMaxPendingCount; candidates_.pop_front()) {
    const StoredRange candidate = candidates_.front();
    ++pending_count_;
    scan_newest_extents(
        context_, links_, scope_, candidate.disk, candidate.range,
        lifetime_.guard(std::bind_front(&DisputeFinder::handle_scan, this, candidate)));
  }
  if (pending_count_ > 0) {
    return;
  }
  std::erase_if(disputes_, [this](const Dispute& dispute) {
    return context_.access.is_deleted(dispute.disk);
  });
  if (!disputes_.empty()) {
    spdlog::warn(
        "group {} has {} ranges with an in-doubt write of an earlier owner, the first on disk "
        "{:x}; "
        "their reads may wait for a server that is down",
        scope_.group, disputes_.size(), disputes_.front().disk);
  }
  if (ledger_.write_disputes(disputes_)) {
    context_.store.wait_until_durable(lifetime_.guard([this] { finish(true); }));
  } else {
    finish(false);
  }
}

void DisputeFinder::handle_scan(StoredRange candidate, const std::vector<NewestExtent>& extents) {
  --pending_count_;
  if (extents.empty()) {
    return finish(false);
  }
  const DiskId disk = candidate.disk;
  for (const auto& [extent, server, server_count, is_hideable] : extents) {
    // Each session has fenced the group with one of the servers, and lists what all of them have.
    if (is_hideable && server_count < scope_.servers.size() &&
        is_superseded_and_unconfirmed(extent)) {
      disputes_.push_back(
          {disk, extent.range, context_.store.get_fence(disk),
           context_.access.get_history().get_predecessor(disk) <= extent.version.session});
    }
  }
  if (const uint64_t end = extents.back().extent.range.end(); end < candidate.range.end()) {
    candidates_.push_back({scope_.group, disk, {end, candidate.range.end() - end}});
  }
  check_candidates();
}

bool DisputeFinder::is_superseded_and_unconfirmed(const Extent& extent) const {
  return extent.version.session < context_.store.get_fence(extent.disk) &&
         !context_.access.get_history().is_acknowledged(extent.disk, extent.version) &&
         is_enforced(SafetyRule::kDisputeHiddenWrites);
}

}  // namespace flowdisk
