// Carries out one `pb::FreezeRequest`: freezes the top layers of several sessions at one instant.
#pragma once

#include "base/lifetime.h"
#include "protocol/control.pb.h"
#include "replication/pool_client.h"

namespace flowdisk {

class JointFreeze {
 public:
  /// Returns null unless the disk has a session under that attach epoch now.
  using SessionFinder = Callback<DiskSession*(const pb::Attachment&)>;

  /// Calls `on_done` once, within a few seconds and from a task of its own. It may destroy this
  /// object.
  JointFreeze(EventLoop& loop, pb::FreezeRequest request, SessionFinder find_session,
              Callback<void(const pb::ControlMessage&)> on_done);

 private:
  void freeze_when_ready();
  void handle_sealed(int index, std::optional<LayerId> layer);
  void send_reply();

  const pb::FreezeRequest request_;
  SessionFinder find_session_;
  Callback<void(const pb::ControlMessage&)> on_done_;
  std::vector<std::optional<LayerId>> layers_;
  size_t sealed_count_ = 0;
  std::string problem_;
  Timer poll_timer_;
  Timer reply_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
