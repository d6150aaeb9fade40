#include "placement/map_delta.h"

#include <absl/types/span.h>

#include <algorithm>

#include "placement/cluster_map.h"

namespace flowdisk {
namespace {

constexpr size_t kMaxHeldEpochCount = 256;

/// Checks that each of `indexes` names one of `size` elements or the next new one, and returns the
/// size with the new ones.
Result<uint32_t> check_indexes(absl::Span<const uint32_t> indexes, int received_count,
                               uint32_t size) {
  if (std::cmp_not_equal(indexes.size(), received_count)) {
    return make_error(ErrorCode::kCorrupt, "map difference has {} indexes for {} elements",
                      indexes.size(), received_count);
  }
  for (const uint32_t index : indexes) {
    if (index > size) {
      return make_error(ErrorCode::kCorrupt, "map difference names unknown index {}", index);
    }
    size += index == size ? 1 : 0;
  }
  return size;
}

/// Requires that `check_indexes` has succeeded.
template <typename Elements>
void apply_elements(Elements& elements, absl::Span<const uint32_t> indexes,
                    const Elements& received) {
  for (int position = 0; position < received.size(); ++position) {
    const auto index = static_cast<int>(indexes[position]);
    *(index == elements.size() ? elements.Add() : elements.Mutable(index)) = received[position];
  }
}

pb::ClusterMap copy_without_groups(pb::ClusterMap& map) {
  google::protobuf::RepeatedPtrField<pb::Group> groups;
  groups.Swap(map.mutable_groups());
  pb::ClusterMap copy = map;
  groups.Swap(map.mutable_groups());
  return copy;
}

Result<> check_pool_id(const pb::ClusterMap& received, const pb::ClusterMap& known) {
  if (received.pool_id() != known.pool_id()) {
    return make_error(ErrorCode::kCorrupt, "map has pool_id {:x}, expected {:x}",
                      received.pool_id(), known.pool_id());
  }
  return {};
}

}  // namespace

void ServerRevisions::record_map(const pb::ClusterMap* previous, const pb::ClusterMap& map) {
  for (int server = 0; previous != nullptr && server < previous->servers_size(); ++server) {
    if (previous->servers(server).SerializeAsString() != map.servers(server).SerializeAsString()) {
      revisions_[server] = map.epoch();
    }
  }
  revisions_.resize(map.servers_size(), map.epoch());
  held_epochs_.push_back(map.epoch());
  if (held_epochs_.size() > kMaxHeldEpochCount) {
    held_epochs_.pop_front();
  }
}

bool ServerRevisions::is_unchanged(ServerId server, Epoch epoch) const {
  return revisions_[server] <= epoch && std::ranges::binary_search(held_epochs_, epoch);
}

pb::MapReply encode_map_reply(const pb::ClusterMap& map, Epoch known_epoch,
                              const ServerRevisions* revisions) {
  pb::MapReply reply;
  if (map.epoch() <= known_epoch) {
    return reply;
  }
  pb::ClusterMap& sent = *reply.mutable_map();
  if (known_epoch == 0) {
    sent = map;
    return reply;
  }
  reply.set_base_epoch(known_epoch);
  sent.set_pool_id(map.pool_id());
  sent.set_epoch(map.epoch());
  sent.set_pool_version(map.pool_version());
  if (revisions == nullptr) {
    *sent.mutable_servers() = map.servers();
  } else {
    reply.set_server_count(map.servers_size());
    for (ServerId server = 0; server < reply.server_count(); ++server) {
      if (!revisions->is_unchanged(server, known_epoch)) {
        reply.add_server_indexes(server);
        *sent.add_servers() = map.servers(server);
      }
    }
  }
  *sent.mutable_group_set_starts() = map.group_set_starts();
  for (int index = 0; index < map.groups_size(); ++index) {
    if (map.groups(index).revision() > known_epoch) {
      reply.add_group_indexes(index);
      *sent.add_groups() = map.groups(index);
    }
  }
  return reply;
}

bool can_apply_difference(const pb::MapReply& reply, const pb::ClusterMap* known) {
  // A later map than the base may have an entry that has changed back since.
  return known != nullptr && (reply.server_count() == 0 ? reply.base_epoch() <= known->epoch()
                                                        : reply.base_epoch() == known->epoch());
}

Result<pb::ClusterMap> decode_difference(const pb::MapReply& reply, pb::ClusterMap& known) {
  const pb::ClusterMap& received = reply.map();
  FLOWDISK_RETURN_IF_ERROR(check_pool_id(received, known));
  pb::ClusterMap next = copy_without_groups(known);
  next.set_epoch(received.epoch());
  next.set_pool_version(std::max(known.pool_version(), received.pool_version()));
  *next.mutable_group_set_starts() = received.group_set_starts();
  if (reply.server_count() == 0) {
    *next.mutable_servers() = received.servers();
  } else {
    FLOWDISK_RETURN_IF_ERROR(
        check_indexes(reply.server_indexes(), received.servers_size(), known.servers_size()));
    apply_elements(*next.mutable_servers(), reply.server_indexes(), received.servers());
  }
  const Result<uint32_t> group_count =
      check_indexes(reply.group_indexes(), received.groups_size(), known.groups_size());
  FLOWDISK_RETURN_IF_ERROR(group_count);
  FLOWDISK_RETURN_IF_ERROR(validate_map_header(next, *group_count));
  FLOWDISK_RETURN_IF_ERROR(validate_map_change(known, next, *group_count));
  for (int position = 0; position < received.groups_size(); ++position) {
    FLOWDISK_RETURN_IF_ERROR(
        validate_group(received.groups(position), reply.group_indexes(position), next));
  }
  return next;
}

void take_groups(const pb::MapReply& reply, pb::ClusterMap& known, pb::ClusterMap& next) {
  next.mutable_groups()->Swap(known.mutable_groups());
  apply_elements(*next.mutable_groups(), reply.group_indexes(), reply.map().groups());
}

Result<pb::ClusterMap> decode_map_reply(const pb::MapReply& reply, pb::ClusterMap* known) {
  if (reply.base_epoch() == 0) {
    FLOWDISK_RETURN_IF_ERROR(validate_cluster_map(reply.map()));
    if (known != nullptr) {
      FLOWDISK_RETURN_IF_ERROR(check_pool_id(reply.map(), *known));
      FLOWDISK_RETURN_IF_ERROR(validate_map_change(*known, reply.map(), reply.map().groups_size()));
    }
    return reply.map();
  }
  if (!can_apply_difference(reply, known)) {
    return make_error(ErrorCode::kCorrupt, "map difference from base_epoch {} does not apply",
                      reply.base_epoch());
  }
  Result<pb::ClusterMap> next = decode_difference(reply, *known);
  if (next) {
    take_groups(reply, *known, *next);
  }
  return next;
}

}  // namespace flowdisk
