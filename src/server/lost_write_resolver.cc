#include "server/lost_write_resolver.h"

#include <algorithm>

#include "base/checksum.h"
#include "server/extent_merge.h"

namespace flowdisk {
namespace {

constexpr int kMaxRetryCount = 20;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

std::vector<ServerId> list_witnesses(const pb::ClusterMap& map, const CopySource& source) {
  const pb::Group& group = map.groups(source.group);
  for (const pb::Member& member : group.members()) {
    if (is_full_copy(member) && member.server() != source.server) {
      return {member.server()};
    }
  }
  if (!group.has_former_member()) {
    return {};
  }
  if (const pb::Member* successor = find_successor(group)) {
    return {group.former_member().server(), successor->server()};
  }
  // Every later write has reached a substitute, and no server drops its copy of a degraded group.
  std::vector<ServerId> witnesses;
  for (ServerId server = 0; server < static_cast<ServerId>(map.servers_size()); ++server) {
    const pb::ServerEntry& entry = map.servers(server);
    if (server != source.server && entry.mode() != pb::ServerEntry::REMOVED &&
        entry.store_id() != 0) {
      witnesses.push_back(server);
    }
  }
  return witnesses;
}

LostWriteResolver::LostWriteResolver(const ServerContext& context, PeerLinks& links,
                                     CopySource source, RangeCopier::ReplacementRule should_replace,
                                     std::deque<Extent> lost_writes, Callback<void(bool)> on_done)
    : context_(context),
      links_(links),
      source_(source),
      should_replace_(std::move(should_replace)),
      lost_writes_(std::move(lost_writes)),
      on_done_(std::move(on_done)) {
  query_timer_.start_soon();
}

Extent LostWriteResolver::get_marker() const {
  Extent marker = lost_writes_.front();
  marker.range.length = kSectorBytes;
  return marker;
}

void LostWriteResolver::query_servers() {
  const pb::ClusterMap& map = context_.maps.get_map();
  std::vector<ServerId> servers = list_witnesses(map, source_);
  if (servers.empty()) {
    return finish_sector(false);
  }
  // The source reads its block again, in case its error was transient.
  servers.push_back(source_.server);
  map_epoch_ = map.epoch();
  copies_.clear();
  lost_block_.reset();
  has_read_error_ = false;
  std::erase(servers, context_.maps.get_own_id());
  pending_count_ = servers.size();
  const Extent marker = get_marker();
  for (const ServerId server : servers) {
    links_.send_sync_request(
        server,
        create_fetch_request({.group = source_.group, .is_urgent = true, .is_repair = true},
                             marker.disk, marker.range),
        lifetime_.guard([this, server](const pb::SyncReply& reply, const Buffer&) {
          handle_reply(server, reply);
        }));
  }
}

void LostWriteResolver::handle_reply(ServerId server, const pb::SyncReply& reply) {
  const Extent marker = get_marker();
  if (reply.status() == pb::SyncReply::UNAVAILABLE || reply.map_epoch() != map_epoch_) {
    // With an older map, the witness could still acknowledge the write without this server.
    has_failed_ = true;
  } else if (server != source_.server || reply.status() == pb::SyncReply::OK) {
    Copy& copy = copies_.emplace_back(
        server, reply.extents().empty()
                    ? Extent{.disk = marker.disk, .range = marker.range, .kind = ExtentKind::kZero}
                    : decode_extent(reply.extents(0)));
    has_failed_ |= copy.extent.disk != marker.disk || copy.extent.range != marker.range ||
                   !std::ranges::all_of(reply.extents(), is_valid_extent);
    if (reply.status() == pb::SyncReply::CORRUPT) {
      copy.extent.kind = ExtentKind::kLost;
    }
  }
  if (const pb::LostBlock& block = reply.lost_block();
      server == source_.server && is_valid_range({block.offset(), block.length()}) &&
      block.length() <= kMaxFragmentBytes) {
    lost_block_ = {{block.offset(), block.length()}, block.checksum()};
  }
  if (--pending_count_ > 0) {
    return;
  }
  if (has_failed_ || context_.maps.get_map().epoch() != map_epoch_) {
    return finish_sector(false);
  }
  const ServerId own_id = context_.maps.get_own_id();
  if (std::ranges::count(list_witnesses(context_.maps.get_map(), source_), own_id) > 0) {
    select_ranges(context_.store, source_.group, marker.disk, marker.range,
                  [&](const Extent& local) {
                    copies_.push_back({own_id, local});
                    return false;
                  });
  }
  choose_copy();
}

void LostWriteResolver::choose_copy() {
  const Version lost_version = get_marker().version;
  const Copy newest = *std::ranges::max_element(copies_, {}, [&](const Copy& copy) {
    const bool is_intact = copy.extent.kind != ExtentKind::kLost;
    return std::tuple(is_intact && copy.extent.version == lost_version, copy.extent.version,
                      is_intact, !copy.extent.is_in_doubt);
  });
  // No session after the lost write's has read the sector, because it would have rewritten it
  // first. That write's own session may have read it without seeing an earlier owner's in-doubt
  // write, unless the holder was a member then.
  const pb::Member* member =
      find_member(context_.maps.get_map().groups(source_.group), newest.server);
  const bool may_be_hidden = newest.extent.is_in_doubt &&
                             newest.extent.version.session < lost_version.session &&
                             (member == nullptr || !is_full_copy(*member));
  if (newest.extent.kind == ExtentKind::kLost || (may_be_hidden && !lost_block_)) {
    // A marker is repaired later only from a copy of its own version.
    has_read_error_ =
        newest.extent.kind == ExtentKind::kLost && newest.extent.version != lost_version;
    retry_or_store_marker();
  } else if (may_be_hidden) {
    std::erase_if(copies_, [&](const Copy& copy) {
      return copy.extent.version != newest.extent.version || copy.extent.kind == ExtentKind::kLost;
    });
    compare_next_checksum();
  } else {
    store_copy(newest);
  }
}

// Equal checksums show that the lost write was an owner's repair of this very copy. They may
// decide nothing else: the versions of a block that contains its own CRC32C all have one checksum.
void LostWriteResolver::compare_next_checksum() {
  if (copies_.empty()) {
    return retry_or_store_marker();
  }
  const Copy copy = copies_.back();
  copies_.pop_back();
  auto compare = [this, copy](const Result<Buffer>& data) {
    has_read_error_ |= !data;
    if (data && !data->empty() && compute_crc32c(data->span()) == lost_block_->checksum) {
      store_copy(copy);
    } else {
      compare_next_checksum();
    }
  };
  if (copy.server == context_.maps.get_own_id()) {
    context_.store.read(source_.group, copy.extent.disk, lost_block_->range,
                        lifetime_.guard(compare));
    return;
  }
  links_.send_sync_request(
      copy.server,
      create_fetch_request({.group = source_.group, .is_urgent = true, .is_repair = true},
                           copy.extent.disk, lost_block_->range),
      lifetime_.guard([this, compare](const pb::SyncReply& reply, const Buffer& data) {
        if (reply.status() == pb::SyncReply::UNAVAILABLE) {
          finish_sector(false);
        } else {
          has_read_error_ |= reply.status() == pb::SyncReply::CORRUPT;
          compare(data);
        }
      }));
}

void LostWriteResolver::retry_or_store_marker() {
  if (has_read_error_ && retry_count_ < kMaxRetryCount) {
    ++retry_count_;
    query_timer_.start_after(kRetryDelay);
  } else {
    store_copy({source_.server, get_marker()});
  }
}

void LostWriteResolver::store_copy(const Copy& copy) {
  if (copy.server == context_.maps.get_own_id()) {
    return finish_sector(true);
  }
  const Extent extent = copy.extent;
  CopySource holder = source_;
  holder.server = copy.server;
  holder.is_repair = true;
  copier_ = std::make_unique<RangeCopier>(
      context_, links_, holder,
      [this, version = extent.version](const Extent& incoming, const Extent& local) {
        return incoming.version == version && should_replace_(incoming, local);
      });
  if (extent.kind != ExtentKind::kData) {
    return finish_sector(copier_->store_extent(extent, {}));
  }
  copier_->copy_range(extent.disk, extent.range, [this, extent](CopyResult result) {
    // The holder may have replaced the version since its first reply.
    const auto is_stale = [&](const Extent& local) { return should_replace_(extent, local); };
    finish_sector(
        result == CopyResult::kCopied &&
        select_ranges(context_.store, source_.group, extent.disk, extent.range, is_stale).empty());
  });
}

void LostWriteResolver::finish_sector(bool is_resolved) {
  ByteRange& range = lost_writes_.front().range;
  range = {range.offset + kSectorBytes, range.length - kSectorBytes};
  if (range.length == 0) {
    lost_writes_.pop_front();
  }
  if (is_resolved && !lost_writes_.empty()) {
    query_timer_.start_soon();
  } else {
    std::exchange(on_done_, nullptr)(is_resolved);
  }
}

}  // namespace flowdisk
