#pragma once

#include "base/types.h"
#include "protocol/client.pb.h"

namespace flowdisk {

inline Session decode_session(const pb::SessionId& message) {
  return {message.attach_epoch(), message.counter(), message.nonce()};
}

inline void encode_session(Session session, pb::SessionId* message) {
  message->set_attach_epoch(session.attach_epoch);
  message->set_counter(session.counter);
  message->set_nonce(session.nonce);
}

}  // namespace flowdisk
