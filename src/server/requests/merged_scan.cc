#include "server/requests/merged_scan.h"

#include <algorithm>
#include <memory>

#include "server/device/index_access.h"
#include "server/layers/extent_page.h"
#include "server/requests/extent_merge.h"
#include "server/sync/range_copier.h"

namespace flowdisk {
namespace {

struct ServerExtents {
  /// Ascending and disjoint.
  std::vector<NewestExtent> extents;
  /// Of the first extent that ends after the current offset.
  size_t index = 0;
};

struct MergedScan {
  LayerSpan span;
  /// Plain. Every element of `lists` is complete in it.
  ByteRange range;
  std::vector<ServerExtents> lists;
  size_t pending_count = 0;
  bool has_failed = false;
  MergedScanCallback on_done;
};

void add_reply(MergedScan& scan, ServerId server, const pb::SyncReply& reply) {
  const ExtentKey end = decode_key(reply.end());
  const uint64_t start = move_to_layer(scan.range, scan.span.last_layer).offset;
  scan.has_failed |= reply.status() == pb::SyncReply::UNAVAILABLE || end.disk != scan.span.disk ||
                     end.offset <= start;
  scan.range.length = std::min(scan.range.length, end.offset - start);
  ServerExtents& list = scan.lists.emplace_back();
  uint64_t offset = move_to_layer(scan.range, scan.span.first_layer).offset;
  for (const pb::Extent& message : reply.extents()) {
    scan.has_failed |=
        !is_valid_extent(message) || message.disk() != scan.span.disk || message.offset() < offset;
    list.extents.push_back({decode_extent(message), server, 1, may_be_hidden(message)});
    offset = message.offset() + message.length();
  }
}

void add_local_extents(MergedScan& scan, const ServerContext& context, GroupId group) {
  ServerExtents list;
  const ExtentPage page =
      list_extent_page(context.store, scan.span.get_keys(group, scan.range), kMaxPinExtentCount);
  scan.range.length = page.end.offset - scan.range.offset;
  for (const Extent& extent : page.extents) {
    list.extents.push_back(
        {extent, context.maps.get_own_id(), 1, may_be_hidden(context, group, extent)});
  }
  scan.lists.insert(scan.lists.begin(), std::move(list));
}

/// Removes what a server has listed beyond the common prefix.
void clip_lists(MergedScan& scan) {
  for (ServerExtents& list : scan.lists) {
    for (NewestExtent& newest : list.extents) {
      ByteRange& range = newest.extent.range;
      const uint64_t end = move_to_layer(scan.range, get_layer(range)).end();
      range.length = std::min(range.end(), std::max(range.offset, end)) - range.offset;
    }
    std::erase_if(list.extents,
                  [](const NewestExtent& newest) { return newest.extent.range.length == 0; });
  }
}

/// Returns the newest extent at `offset`, up to the next offset at which any list changes.
NewestExtent find_newest_extent(MergedScan& scan, uint64_t offset) {
  NewestExtent newest{.extent = {.disk = scan.span.disk, .kind = ExtentKind::kZero}};
  uint64_t end = move_to_layer(scan.range, scan.span.last_layer).end();
  for (ServerExtents& list : scan.lists) {
    if (list.index < list.extents.size() && list.extents[list.index].extent.range.end() <= offset) {
      ++list.index;
    }
    if (list.index == list.extents.size()) {
      continue;
    }
    const NewestExtent& candidate = list.extents[list.index];
    const Extent& extent = candidate.extent;
    if (extent.range.offset > offset) {
      end = std::min(end, extent.range.offset);
      continue;
    }
    end = std::min(end, extent.range.end());
    if (extent.version > newest.extent.version) {
      newest = candidate;
    } else if (extent.version == newest.extent.version) {
      if (is_newer_extent(extent, newest.extent)) {
        newest.extent = extent;
        newest.server = candidate.server;
      }
      newest.is_hideable = newest.is_hideable && candidate.is_hideable;
      ++newest.server_count;
    }
  }
  newest.extent.range = {offset, end - offset};
  return newest;
}

std::vector<NewestExtent> list_newest_extents(MergedScan& scan) {
  std::vector<NewestExtent> extents;
  clip_lists(scan);
  for (uint64_t offset = move_to_layer(scan.range, scan.span.first_layer).offset;
       offset < move_to_layer(scan.range, scan.span.last_layer).end();
       offset = extents.back().extent.range.end()) {
    extents.push_back(find_newest_extent(scan, offset));
  }
  return extents;
}

void finish_local_scan(const ServerContext& context, const std::shared_ptr<MergedScan>& scan,
                       GroupId group, const JobTag& tag) {
  pin_range(context, tag, scan, {scan->span.get_keys(group, scan->range), kMaxPinExtentCount},
            [context, scan, group](const Result<RangePin>& pin) {
              if (!pin) {
                return scan->on_done({});
              }
              scan->range = clip_to_pin(scan->range, *pin);
              add_local_extents(*scan, context, group);
              scan->on_done(list_newest_extents(*scan));
            });
}

}  // namespace

void scan_newest_extents(const ServerContext& context, PeerLinks& links, const MergeScope& scope,
                         DiskId disk, ByteRange range, MergedScanCallback on_done) {
  scan_newest_layers(context, links, scope, {disk, get_layer(range), get_layer(range)},
                     strip_layer(range), std::move(on_done));
}

void scan_newest_layers(const ServerContext& context, PeerLinks& links, const MergeScope& scope,
                        LayerSpan span, ByteRange range, MergedScanCallback on_done) {
  const pb::SyncRequest request = create_merge_scan(
      scope.group, scope.group_epoch, {span.disk, move_to_layer(range, span.first_layer).offset},
      {span.disk, move_to_layer(range, span.last_layer).end()}, pb::ScanRequest::MERGED_READ);
  const ServerId own_id = context.maps.get_own_id();
  const bool is_local = std::ranges::count(scope.servers, own_id) > 0;
  const auto scan = std::make_shared<MergedScan>(span, range);
  scan->pending_count = scope.servers.size() - (is_local ? 1 : 0);
  scan->on_done = std::move(on_done);
  for (const ServerId server : scope.servers) {
    if (server == own_id) {
      continue;
    }
    links.send_sync_request(server, request,
                            [context, scan, server, is_local, group = scope.group, tag = scope.tag](
                                const pb::SyncReply& reply, const Buffer&) {
                              add_reply(*scan, server, reply);
                              if (--scan->pending_count > 0) {
                                return;
                              }
                              if (scan->has_failed) {
                                return scan->on_done({});
                              }
                              if (is_local) {
                                return finish_local_scan(context, scan, group, tag);
                              }
                              scan->on_done(list_newest_extents(*scan));
                            });
  }
}

pb::SyncRequest create_merge_scan(GroupId group, Epoch group_epoch, ExtentKey start, ExtentKey end,
                                  pb::ScanRequest::Purpose purpose) {
  pb::SyncRequest request;
  pb::ScanRequest& scan = *request.mutable_scan();
  encode_group_epoch({group, group_epoch}, scan.mutable_group());
  encode_key(start, scan.mutable_start());
  encode_key(end, scan.mutable_end());
  scan.set_purpose(purpose);
  return request;
}

bool may_be_hidden(const ServerContext& context, GroupId group, const Extent& extent) {
  const SessionHistory& history = context.access.get_history();
  const pb::Member* member = context.maps.find_own_member(group);
  return extent.is_in_doubt && !history.is_acknowledged(extent.disk, extent.version) &&
         (member == nullptr ||
          !history.is_listed_to_later_sessions(group, member->join_epoch(), extent));
}

void visit_hidden_extents(const ServerContext& context, GroupId group, ExtentKey start,
                          absl::FunctionRef<bool(const Extent&)> visitor) {
  context.store.visit_in_doubt_extents(
      {group, {start.disk}, kLastExtentKey}, [&](const Extent& extent) {
        return ExtentKey{extent.disk, extent.range.end()} <= start ||
               !may_be_hidden(context, group, extent) || visitor(extent);
      });
}

}  // namespace flowdisk
