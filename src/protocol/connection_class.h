#pragma once

#include "protocol/channel.h"
#include "protocol/client.pb.h"

namespace flowdisk {

inline void apply_connection_class(Channel& channel, pb::ConnectionClass connection_class) {
  if (connection_class == pb::CLASS_PRIORITY) {
    channel.set_traffic_class(TrafficClass::kPriority);
  } else if (connection_class == pb::CLASS_SURPLUS) {
    channel.set_traffic_class(TrafficClass::kSurplus);
  }
}

}  // namespace flowdisk
