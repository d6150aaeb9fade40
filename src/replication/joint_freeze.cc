#include "replication/joint_freeze.h"

#include "base/safety_rule.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 2ms;
/// Above the wait for a predecessor's read leases. The manager asks again.
constexpr Duration kFreezeTimeout = 4s;

}  // namespace

JointFreeze::JointFreeze(EventLoop& loop, pb::FreezeRequest request, SessionFinder find_session,
                         Callback<void(const pb::ControlMessage&)> on_done)
    : request_(std::move(request)),
      find_session_(std::move(find_session)),
      on_done_(std::move(on_done)),
      layers_(request_.disks_size()),
      poll_timer_(loop, [this] { freeze_when_ready(); }),
      reply_timer_(loop, [this] { send_reply(); }) {
  poll_timer_.start_soon();
  reply_timer_.start_after(kFreezeTimeout);
}

void JointFreeze::freeze_when_ready() {
  std::vector<DiskSession*> sessions;
  for (const pb::Attachment& disk : request_.disks()) {
    DiskSession* const session = find_session_(disk);
    if (const Result<> can_freeze = session != nullptr
                                        ? session->check_can_freeze()
                                        : make_error(ErrorCode::kUnavailable, "has no session");
        !can_freeze) {
      problem_ = fmt::format("disk {} {}", disk.name(), can_freeze.error().message);
      poll_timer_.start_after(kPollInterval);
      return;
    }
    sessions.push_back(session);
  }
  problem_ = "the servers have not completed and recorded the earlier writes";
  for (int index = 0; DiskSession * session : sessions) {
    session->freeze_layer(request_.disks(index).size_bytes(),
                          lifetime_.guard([this, index](std::optional<LayerId> layer) {
                            handle_sealed(index, layer);
                          }));
    ++index;
  }
}

void JointFreeze::handle_sealed(int index, std::optional<LayerId> layer) {
  layers_[index] = layer;
  if (!layer) {
    problem_ = fmt::format("the session of disk {} has ended", request_.disks(index).name());
  }
  if (!layer || ++sealed_count_ == layers_.size()) {
    reply_timer_.start_soon();
  }
}

void JointFreeze::send_reply() {
  poll_timer_.cancel();
  pb::ControlMessage message;
  pb::FreezeReply& reply = *message.mutable_freeze_reply();
  reply.set_request_id(request_.id());
  if (sealed_count_ == layers_.size()) {
    for (const std::optional<LayerId>& layer : layers_) {
      reply.add_layers(layer.value_or(0));
    }
    reply.set_follows_replays(is_enforced(SafetyRule::kReplayToSubstitutes));
  } else {
    reply.set_error(problem_);
  }
  if (on_done_) {
    std::exchange(on_done_, nullptr)(message);
  }
}

}  // namespace flowdisk
