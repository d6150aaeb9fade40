#include "server/repair/lost_write_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "server/device/index_access.h"
#include "server/requests/extent_merge.h"

namespace flowdisk {
namespace {

constexpr int kMaxRetryCount = 20;
constexpr Duration kRetryDelay = 50ms;

std::string format_version(const Version& version) {
  return fmt::format("{}.{}.{}", version.session.attach_epoch, version.session.counter,
                     version.sequence);
}

std::vector<ServerId> list_other_stores(const pb::ClusterMap& map, ServerId excluded_server) {
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < static_cast<ServerId>(map.servers_size()); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    if (server != excluded_server && entry.mode() != pb::ServerEntry::REMOVED &&
        entry.store_id() != 0) {
      servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace

std::vector<ServerId> list_witnesses(const pb::ClusterMap& map, const CopySource& source) {
  const pb::Group& group = map.groups(source.group);
  for (const pb::Member& member : group.members()) {
    if (is_full_copy(member) && member.server() != source.server) {
      return {member.server()};
    }
  }
  std::vector<Holding> holdings = list_holdings(group);
  std::erase_if(holdings, [&](const Holding& holding) { return holding.server == source.server; });
  if (std::optional<std::vector<ServerId>> servers = find_cover(holdings)) {
    return std::move(*servers);
  }
  if (const pb::Member* successor = find_successor(group)) {
    return {group.former_member().server(), successor->server()};
  }
  // Every later write has reached a substitute, and no server drops its copy of a degraded group.
  // The holdings omit the epochs with one member, and the substitutes of an older release.
  return group.has_former_member() ? list_other_stores(map, source.server)
                                   : std::vector<ServerId>{};
}

std::vector<ServerId> list_queried_servers(const pb::ClusterMap& map, const CopySource& source) {
  const std::vector<ServerId> witnesses = list_witnesses(map, source);
  return witnesses.empty() ? list_other_stores(map, source.server) : witnesses;
}

LostWriteResolver::LostWriteResolver(const ServerContext& context, PeerLinks& links,
                                     CopySource holder, RangeCopier::ReplacementRule should_replace,
                                     std::deque<Extent> lost_writes, Callback<void(bool)> on_done)
    : context_(context),
      links_(links),
      holder_(holder),
      should_replace_(std::move(should_replace)),
      lost_writes_(std::move(lost_writes)),
      on_done_(std::move(on_done)) {
  query_timer_.start_soon();
}

void LostWriteResolver::load_lost_write() {
  const Extent& lost = lost_writes_.front();
  pin_range(context_, {.job_class = JobClass::kRebuild}, lifetime_.get_token(),
            create_pin_request({holder_.group, lost.disk, lost.range}),
            [this](Result<RangePin> pin) {
              if (!pin) {
                return finish_part(false);
              }
              pin_ = std::move(*pin);
              query_servers();
            });
}

void LostWriteResolver::query_servers() {
  const pb::ClusterMap& map = context_.maps.get_map();
  std::vector<ServerId> witnesses = list_queried_servers(map, holder_);
  has_complete_witnesses_ = !list_witnesses(map, holder_).empty();
  if (!is_enforced(SafetyRule::kAskAboutTornWrite) &&
      holder_.server == context_.maps.get_own_id()) {
    witnesses.clear();
    has_complete_witnesses_ = false;
  }
  map_epoch_ = map.epoch();
  stacks_.clear();
  const pb::Group& group = map.groups(holder_.group);
  holdings_ = list_holdings(group);
  // The holder reads its block again, in case its error was transient.
  for (const auto& servers : {std::vector{context_.maps.get_own_id(), holder_.server}, witnesses}) {
    for (const ServerId server : servers) {
      const pb::Member* member = find_member(group, server);
      if (std::ranges::count(stacks_, server, &VersionStack::server) == 0) {
        stacks_.push_back({.server = server,
                           .is_full_copy = member != nullptr && is_full_copy(*member),
                           .is_witness = std::ranges::count(witnesses, server) > 0});
      }
    }
  }
  const Extent& lost = lost_writes_.front();
  pending_count_ = stacks_.size() - 1;
  for (size_t index = 1; index < stacks_.size(); ++index) {
    pb::SyncRequest request = create_fetch_request(
        {.group = holder_.group, .is_urgent = true, .is_repair = true}, lost.disk, lost.range);
    request.mutable_fetch()->set_lists_retained(true);
    links_.send_sync_request(
        stacks_[index].server, std::move(request),
        lifetime_.guard([this, index](const pb::SyncReply& reply, const Buffer&) {
          handle_reply(index, reply);
        }));
  }
  if (stacks_.size() == 1) {
    clip_stacks();
    choose_and_store();
  }
}

void LostWriteResolver::handle_reply(size_t stack_index, const pb::SyncReply& reply) {
  // With an older map, the witness could still acknowledge the write without this server.
  has_failed_ |= reply.status() == pb::SyncReply::UNAVAILABLE || reply.map_epoch() != map_epoch_;
  for (const auto* messages : {&reply.extents(), &reply.retained_extents()}) {
    for (const pb::Extent& message : *messages) {
      has_failed_ |= !is_valid_extent(message) || message.disk() != lost_writes_.front().disk;
      stacks_[stack_index].extents.push_back(decode_extent(message));
    }
  }
  if (--pending_count_ > 0) {
    return;
  }
  if (has_failed_ || context_.maps.get_map().epoch() != map_epoch_) {
    return finish_part(false);
  }
  clip_stacks();
  choose_and_store();
}

void LostWriteResolver::clip_stacks() {
  const Extent& lost = lost_writes_.front();
  stacks_.front().extents = list_versions(context_.store, holder_.group, lost.disk, lost.range);
  part_ = lost.range;
  for (const VersionStack& stack : stacks_) {
    for (const Extent& extent : stack.extents) {
      for (const uint64_t boundary : {extent.range.offset, extent.range.end()}) {
        if (boundary > part_.offset && boundary < part_.end()) {
          part_.length = boundary - part_.offset;
        }
      }
    }
  }
  for (VersionStack& stack : stacks_) {
    std::erase_if(stack.extents,
                  [&](const Extent& extent) { return !extent.range.overlaps(part_); });
    std::ranges::sort(stack.extents, std::greater(), &Extent::version);
    for (Extent& extent : stack.extents) {
      extent.range = part_;
    }
  }
}

void LostWriteResolver::choose_and_store() {
  const auto holder = std::ranges::find(stacks_, holder_.server, &VersionStack::server);
  const ServerId own_id = context_.maps.get_own_id();
  if (holder->extents.empty() || holder->extents.front().version != lost_writes_.front().version) {
    return finish_part(false);
  }
  LostWriteChoice choice =
      choose_replacement(stacks_, holder - stacks_.begin(), has_complete_witnesses_, holdings_);
  if (choice.discards_unreadable_copy && schedule_retry()) {
    return;
  }
  spdlog::info("group {}, disk {:x}, offset {}, length {}: the lost write {} is replaced by {}{}",
               holder_.group, choice.extent.disk, part_.offset, part_.length,
               format_version(lost_writes_.front().version), format_version(choice.extent.version),
               choice.extent.kind == ExtentKind::kLost ? ", which is lost too" : "");
  copier_ = std::make_unique<RangeCopier>(context_, links_,
                                          CopySource{.group = holder_.group,
                                                     .server = choice.server,
                                                     .is_urgent = true,
                                                     .is_repair = true,
                                                     .version = choice.extent.version},
                                          [this](const Extent& incoming, const Extent& local) {
                                            return should_replace_(incoming, local);
                                          });
  if (choice.extent.kind == ExtentKind::kData && choice.server != own_id) {
    return copy_data(choice);
  }
  // The store fills a marker with the data that it has retained.
  if (choice.extent.kind == ExtentKind::kData) {
    choice.extent.kind = ExtentKind::kLost;
  }
  finish_part(copier_->store_extent(choice.extent, {}));
}

void LostWriteResolver::copy_data(const LostWriteChoice& choice) {
  const Extent& extent = choice.extent;
  copier_->copy_range(
      extent.disk, part_, [this, extent, server = choice.server](CopyResult result) {
        if (result != CopyResult::kCorrupt) {
          // The server may have replaced the version since its first reply.
          return finish_part(
              result == CopyResult::kCopied &&
              list_missing_ranges(context_.store, holder_.group, extent, [&](const Extent& local) {
                return should_replace_(extent, local);
              }).empty());
        }
        if (!schedule_retry()) {
          VersionStack& stack = *std::ranges::find(stacks_, server, &VersionStack::server);
          std::ranges::find(stack.extents, extent.version, &Extent::version)->kind =
              ExtentKind::kLost;
          choose_and_store();
        }
      });
}

bool LostWriteResolver::schedule_retry() {
  if (retry_count_ == kMaxRetryCount) {
    return false;
  }
  ++retry_count_;
  query_timer_.start_after(kRetryDelay);
  return true;
}

void LostWriteResolver::finish_part(bool is_resolved) {
  ByteRange& range = lost_writes_.front().range;
  if (is_resolved) {
    range = {part_.end(), range.end() - part_.end()};
  }
  if (range.length == 0) {
    lost_writes_.pop_front();
  }
  if (is_resolved && !lost_writes_.empty()) {
    query_timer_.start_soon();
  } else {
    pin_ = {};
    std::exchange(on_done_, nullptr)(is_resolved);
  }
}

}  // namespace flowdisk
