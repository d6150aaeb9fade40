#include "placement/map_delta.h"

#include "base/checksum.h"
#include "placement/cluster_map.h"
#include "protocol/peer.pb.h"

namespace flowdisk {
namespace {

uint32_t compute_checksum(const pb::ClusterMap& map) {
  const std::string serialized = map.SerializeAsString();
  return compute_crc32c(std::as_bytes(std::span(serialized)));
}

}  // namespace

pb::MapReply encode_map_reply(const pb::ClusterMap& map, Epoch known_epoch) {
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
  *sent.mutable_servers() = map.servers();
  for (int index = 0; index < map.groups_size(); ++index) {
    if (map.groups(index).revision() > known_epoch) {
      reply.add_group_indexes(index);
      *sent.add_groups() = map.groups(index);
    }
  }
  return reply;
}

Result<pb::ClusterMap> decode_map_reply(const pb::MapReply& reply, const pb::ClusterMap* known) {
  const pb::ClusterMap& received = reply.map();
  if (known != nullptr && received.pool_id() != known->pool_id()) {
    return make_error(ErrorCode::kCorrupt, "map has pool_id {:x}, expected {:x}",
                      received.pool_id(), known->pool_id());
  }
  if (reply.base_epoch() != 0 && (known == nullptr || reply.base_epoch() > known->epoch() ||
                                  reply.group_indexes_size() != received.groups_size())) {
    return make_error(ErrorCode::kCorrupt, "map difference from base_epoch {} does not apply",
                      reply.base_epoch());
  }
  pb::ClusterMap map = reply.base_epoch() == 0 ? received : *known;
  if (reply.base_epoch() != 0) {
    map.set_epoch(received.epoch());
    raise_pool_version(map, received.pool_version());
    *map.mutable_servers() = received.servers();
    for (int position = 0; position < received.groups_size(); ++position) {
      const GroupId group = reply.group_indexes(position);
      if (group >= static_cast<GroupId>(map.groups_size())) {
        return make_error(ErrorCode::kCorrupt, "map difference names unknown group {}", group);
      }
      *map.mutable_groups(group) = received.groups(position);
    }
  }
  if (const Result<> valid = validate_cluster_map(map); !valid) {
    return std::unexpected(valid.error());
  }
  if (known != nullptr) {
    FLOWDISK_RETURN_IF_ERROR(validate_map_change(*known, map));
  }
  return map;
}

pb::MapDifference encode_map_difference(const pb::ClusterMap& map, Epoch known_epoch) {
  pb::MapDifference difference;
  *difference.mutable_reply() = encode_map_reply(map, known_epoch);
  difference.set_checksum(compute_checksum(map));
  return difference;
}

Result<pb::ClusterMap> decode_map_difference(const pb::MapDifference& difference,
                                             const pb::ClusterMap& known) {
  Result<pb::ClusterMap> map = decode_map_reply(difference.reply(), &known);
  if (map && compute_checksum(*map) != difference.checksum()) {
    return make_error(ErrorCode::kCorrupt,
                      "the difference from map epoch {} does not give the map of epoch {}",
                      known.epoch(), map->epoch());
  }
  return map;
}

}  // namespace flowdisk
