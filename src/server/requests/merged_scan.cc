#include "server/requests/merged_scan.h"

#include <algorithm>
#include <limits>
#include <memory>

#include "server/device/index_access.h"
#include "server/requests/extent_merge.h"
#include "server/sync/range_copier.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxLocalExtentCount = 1024;

struct ServerExtents {
  /// Ascending and disjoint.
  std::vector<NewestExtent> extents;
  /// Of the first extent that ends after the current offset.
  size_t index = 0;
};

struct MergedScan {
  DiskId disk = 0;
  uint64_t offset = 0;
  /// Every element of `lists` is complete up to here.
  uint64_t end = 0;
  std::vector<ServerExtents> lists;
  size_t pending_count = 0;
  bool has_failed = false;
  MergedScanCallback on_done;
};

void add_reply(MergedScan& scan, ServerId server, const pb::SyncReply& reply) {
  const ExtentKey end = decode_key(reply.end());
  scan.has_failed |= reply.status() == pb::SyncReply::UNAVAILABLE || end.disk != scan.disk ||
                     end.offset <= scan.offset;
  scan.end = std::min(scan.end, end.offset);
  ServerExtents& list = scan.lists.emplace_back();
  uint64_t offset = scan.offset;
  for (const pb::Extent& message : reply.extents()) {
    scan.has_failed |=
        !is_valid_extent(message) || message.disk() != scan.disk || message.offset() < offset;
    list.extents.push_back({decode_extent(message), server, 1, may_be_hidden(message)});
    offset = message.offset() + message.length();
  }
}

void add_local_extents(MergedScan& scan, const ServerContext& context, GroupId group) {
  ServerExtents list;
  context.store.visit_extents(
      group, {scan.disk, scan.offset}, {scan.disk, scan.end}, [&](const Extent& extent) {
        if (list.extents.size() == kMaxLocalExtentCount) {
          scan.end = extent.range.offset;
          return false;
        }
        list.extents.push_back(
            {extent, context.maps.get_own_id(), 1, may_be_hidden(context, group, extent)});
        return true;
      });
  scan.lists.insert(scan.lists.begin(), std::move(list));
}

/// Returns the newest extent at `offset`, up to the next offset at which any list changes.
NewestExtent find_newest_extent(MergedScan& scan, uint64_t offset) {
  NewestExtent newest{.extent = {.disk = scan.disk, .kind = ExtentKind::kZero}};
  uint64_t end = scan.end;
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
  for (uint64_t offset = scan.offset; offset < scan.end;
       offset = extents.back().extent.range.end()) {
    extents.push_back(find_newest_extent(scan, offset));
  }
  return extents;
}

void finish_local_scan(const ServerContext& context, GroupId group, const JobTag& tag,
                       const std::shared_ptr<MergedScan>& scan) {
  pin_range(context, tag, scan,
            create_pin_request({group, scan->disk, {scan->offset, scan->end - scan->offset}}),
            [context, group, scan](const Result<RangePin>& pin) {
              if (!pin) {
                return scan->on_done({});
              }
              scan->end = pin->range.end.offset;
              add_local_extents(*scan, context, group);
              scan->on_done(list_newest_extents(*scan));
            });
}

}  // namespace

void scan_newest_extents(const ServerContext& context, PeerLinks& links, const MergeScope& scope,
                         DiskId disk, ByteRange range, MergedScanCallback on_done) {
  const ServerId own_id = context.maps.get_own_id();
  const bool is_local = std::ranges::count(scope.servers, own_id) > 0;
  const auto scan = std::make_shared<MergedScan>(disk, range.offset, range.end());
  scan->pending_count = scope.servers.size() - (is_local ? 1 : 0);
  scan->on_done = std::move(on_done);
  for (const ServerId server : scope.servers) {
    if (server == own_id) {
      continue;
    }
    links.send_sync_request(server,
                            create_merge_scan(scope.group, scope.group_epoch, {disk, range.offset},
                                              {disk, range.end()}, pb::ScanRequest::MERGED_READ),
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
                                return finish_local_scan(context, group, tag, scan);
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
  constexpr uint32_t kMax = std::numeric_limits<uint32_t>::max();
  bool has_ended = false;
  context.store.visit_fences([&](DiskId disk, Session) {
    if (has_ended || disk < start.disk) {
      return;
    }
    for (const GroupRange& doubt : context.store.list_in_doubt(disk, {kMax, kMax, kMax})) {
      const ExtentKey end{disk, doubt.range.end()};
      if (has_ended || doubt.group != group || end <= start) {
        continue;
      }
      context.store.visit_extents(
          group, std::max(start, {disk, doubt.range.offset}), end, [&](const Extent& extent) {
            has_ended = may_be_hidden(context, group, extent) && !visitor(extent);
            return !has_ended;
          });
    }
  });
}

}  // namespace flowdisk
