#include "host/attached_disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

namespace flowdisk::host {
namespace {

constexpr Duration kOwnershipRequestInterval = 100ms;
/// Each change rescales the outstanding charges, so a share ignores a decrease of less than this.
constexpr double kShareTolerance = 0.02;
/// The event of an outage starts at most this long before the previous process ended.
constexpr Duration kActivitySaveInterval = 2s;

bool is_lower_limit(uint64_t new_limit, uint64_t old_limit) {
  return new_limit != 0 && new_limit < old_limit;
}

}  // namespace

AttachedDisk::AttachedDisk(HostContext& context, pb::StoredDisk stored)
    : context_(context),
      stored_(std::move(stored)),
      address_(make_export_address(context.socket_directory, get_attachment().name(),
                                   get_attachment().disk())),
      pipeline_(
          context, get_attachment().disk(), [this] { request_ownership(); },
          [this] { return export_.has_unread_replies(); }),
      export_(context.loop, pipeline_, {get_attachment().name(), get_attachment().size_bytes()},
              context.nbd_memory),
      status_timer_(context.loop, [this] { report_status(); }),
      ownership_timer_(context.loop, [this] { request_ownership(); }) {}

Result<> AttachedDisk::start() {
  if (Result<> result = export_.listen(context_.network, address_.socket_path); !result) {
    return result;
  }
  apply_policy();
  pipeline_.get_gate().restart(std::chrono::microseconds(stored_.max_lead_us()));
  if (stored_.has_clients()) {
    pipeline_.expect_reconnection();
  }
  if (!get_attachment().is_standby()) {
    acquire_ownership();
  }
  report_status();
  return {};
}

bool AttachedDisk::can_apply(const pb::Attachment& attachment) const {
  const pb::Attachment& current = get_attachment();
  return attachment.name() == current.name() &&
         (attachment.attach_epoch() == current.attach_epoch() || attachment.is_standby() ||
          current.is_standby());
}

void AttachedDisk::apply_attachment(const pb::Attachment& attachment) {
  const pb::Attachment previous = std::exchange(*stored_.mutable_attachment(), attachment);
  const pb::FlowPolicy& policy = attachment.policy();
  if (is_lower_limit(policy.limit(), previous.policy().limit()) ||
      is_lower_limit(policy.bandwidth_bytes(), previous.policy().bandwidth_bytes())) {
    // The manager may give the difference to another disk as soon as it has the status.
    status_timer_.start_after(pipeline_.get_gate().compute_lead());
  }
  export_.set_size(attachment.size_bytes());
  apply_policy();
  if (attachment.is_standby() && !previous.is_standby()) {
    pending_open_.reset();
    is_draining_ = true;
    pipeline_.drain([this] { handle_drained(); });
  } else if (!attachment.is_standby() && previous.is_standby()) {
    stored_.clear_session_counter();
    stored_.clear_is_fenced();
    if (!is_draining_) {
      acquire_ownership();
    }
  }
  report_status();
}

void AttachedDisk::apply_grant() {
  if (flow_ && context_.grant_per_weight) {
    FlowGrant grant = *context_.grant_per_weight;
    grant.surplus_units *= get_share().weight;
    flow_->set_grant(grant);
  }
}

double AttachedDisk::clamp_to_limit(double rate) const {
  const uint64_t limit = get_attachment().policy().limit();
  return limit == 0 ? rate : std::min(rate, static_cast<double>(limit));
}

double AttachedDisk::take_demand(Time start_time) {
  return clamp_to_limit(pipeline_.get_meter().take_demand(start_time, context_.loop.now()));
}

void AttachedDisk::set_reservation_share(double share) {
  if (share > reservation_share_ || share < (1 - kShareTolerance) * reservation_share_) {
    reservation_share_ = share;
  }
  apply_reservation();
}

std::optional<FlowMeter::Sample> AttachedDisk::take_sample(bool was_host_stalled) {
  std::optional<FlowMeter::Sample> sample = pipeline_.take_sample(was_host_stalled, is_exclusive_);
  if (sample && get_attachment().has_shared_reservation()) {
    sample->report.set_reservation_share(static_cast<uint64_t>(get_share().reservation));
  }
  const int64_t now_ms = context_.loop.get_wall_time().time_since_epoch() / 1ms;
  if (sample && !std::exchange(has_sample_, true) && stored_.active_time_ms() != 0) {
    sample->outage_duration = std::max(0ms, (now_ms - stored_.active_time_ms()) * 1ms);
  }
  const int64_t active_time_ms = sample && get_share().reservation > 0 ? now_ms : 0;
  if (has_sample_ && active_time_ms != stored_.active_time_ms()) {
    stored_.set_active_time_ms(active_time_ms);
    context_.store.save_state_lazily(kActivitySaveInterval);
  }
  return sample;
}

void AttachedDisk::apply_policy() {
  const pb::FlowPolicy& policy = get_attachment().policy();
  const uint64_t shared_reservation = get_attachment().shared_reservation().reservation();
  reservation_share_ = std::min(reservation_share_, static_cast<double>(shared_reservation));
  pipeline_.set_limits({policy.limit(), policy.bandwidth_bytes(),
                        std::max(policy.reservation(), shared_reservation)});
  apply_reservation();
  apply_grant();
}

void AttachedDisk::apply_reservation() {
  const FlowShare share = get_share();
  const bool is_withheld =
      clamp_to_limit(reservation_share_) < (1 - kShareTolerance) * reservation_share_ &&
      !context_.manager.is_connected();
  pipeline_.get_meter().set_policy(get_attachment().policy(), share.reservation, is_withheld);
  if (flow_) {
    flow_->set_share(share);
  }
}

pb::StoredDisk AttachedDisk::get_stored_state() const {
  pb::StoredDisk stored = stored_;
  stored.set_max_lead_us(pipeline_.get_gate().get_lead_bound() / 1us);
  stored.set_has_clients(pipeline_.has_clients());
  return stored;
}

pb::AttachmentStatus AttachedDisk::make_release_status() const {
  return make_status(pb::AttachmentStatus::RELEASED);
}

void AttachedDisk::acquire_ownership() {
  if (stored_.is_fenced()) {
    pipeline_.reject_requests();
    return;
  }
  const bool is_first = stored_.session_counter() == 0;
  if (is_first) {
    pipeline_.get_gate().restart(get_predecessor_lead());
  }
  stored_.set_session_counter(is_first ? choose_first_counter(context_.loop)
                                       : stored_.session_counter() + 1);
  context_.store.save_state(
      pending_open_.emplace().guard([this, is_first] { open_session(is_first); }));
}

void AttachedDisk::open_session(bool is_first) {
  const pb::Attachment& attachment = get_attachment();
  const bool is_predecessor_released =
      attachment.is_predecessor_released() ||
      stored_.exclusive_attach_epoch() == attachment.attach_epoch();
  // Groups that were fenced early serve requests while the predecessor's lease is still valid.
  pipeline_.get_gate().set_suspended(!is_predecessor_released);
  session_ = context_.pool.open_session({
      .disk = attachment.disk(),
      .attach_epoch = attachment.attach_epoch(),
      .counter = stored_.session_counter(),
      .is_first = is_first,
      .token = attachment.token(),
      .is_predecessor_released = is_predecessor_released,
      .on_unknown_predecessor = [this] { handle_lost_state(); },
      .on_exclusive = [this] { handle_exclusive(); },
      .on_fenced = [this] { handle_fenced(); },
  });
  flow_ = context_.dispatcher.create_flow(attachment.disk(), *session_, get_share());
  apply_grant();
  pipeline_.start(*flow_, *session_);
}

/// The state file was lost or rolled back, and with it the bound on the lead.
void AttachedDisk::handle_lost_state() {
  if (!is_draining_) {
    stored_.set_session_counter(session_->get_session().counter);
    pipeline_.get_gate().restart(pipeline_.get_gate().compute_worst_lead());
    context_.store.save_state();
  }
}

void AttachedDisk::handle_exclusive() {
  resume_replies();
  is_exclusive_ = true;
  stored_.set_exclusive_attach_epoch(session_->get_session().attach_epoch);
  context_.store.save_state();
}

void AttachedDisk::resume_replies() {
  LimitGate& gate = pipeline_.get_gate();
  if (gate.is_suspended() && gate.is_limited()) {
    gate.restart(std::max(gate.compute_lead(),
                          OwnershipLease::compute_remaining_lead(gate.compute_worst_lead())));
  }
  gate.set_suspended(false);
}

void AttachedDisk::handle_fenced() {
  resume_replies();
  if (is_draining_) {
    return;
  }
  spdlog::warn("disk {}: the servers refused the session under attach epoch {}",
               get_attachment().name(), get_attachment().attach_epoch());
  stored_.set_is_fenced(true);
  // Another process may hold a session under the same attach epoch, so this one cannot release it.
  stored_.clear_exclusive_attach_epoch();
  context_.store.save_state();
  pipeline_.reject_requests();
  report_status();
}

void AttachedDisk::handle_drained() {
  flow_.reset();
  session_.reset();
  is_exclusive_ = false;
  is_draining_ = false;
  if (!get_attachment().is_standby()) {
    acquire_ownership();
  }
  report_status();
  // The new owner gets one interval before this host asks for the disk again.
  ownership_timer_.start_after(kOwnershipRequestInterval);
}

void AttachedDisk::request_ownership() {
  if (!get_attachment().is_standby() || is_draining_ || ownership_timer_.is_pending() ||
      !pipeline_.has_held_requests()) {
    return;
  }
  pb::ControlMessage message;
  message.mutable_ownership_request()->set_disk(get_attachment().disk());
  context_.manager.send(message);
  ownership_timer_.start_after(kOwnershipRequestInterval);
}

Duration AttachedDisk::get_predecessor_lead() const {
  pb::LimiterState state;
  if (!get_attachment().is_predecessor_released() ||
      !state.ParseFromString(get_attachment().predecessor_limiter_state())) {
    return pipeline_.get_gate().compute_worst_lead();
  }
  return std::chrono::microseconds(std::min<uint64_t>(state.lead_us(), kLedgerWindow / 1us));
}

FlowShare AttachedDisk::get_share() const {
  const pb::FlowPolicy& policy = get_attachment().policy();
  constexpr uint32_t kMaxWeight = std::numeric_limits<uint16_t>::max();
  return {std::max(static_cast<double>(policy.reservation()), reservation_share_),
          static_cast<uint16_t>(std::clamp(policy.weight(), 1U, kMaxWeight))};
}

pb::AttachmentStatus AttachedDisk::make_status(pb::AttachmentStatus::State state) const {
  pb::AttachmentStatus status;
  status.set_disk(get_attachment().disk());
  status.set_attach_epoch(get_attachment().attach_epoch());
  status.set_revision(get_attachment().revision());
  status.set_state(state);
  status.set_nbd_uri(address_.nbd_uri);
  if (state == pb::AttachmentStatus::STANDBY || state == pb::AttachmentStatus::RELEASED) {
    pb::LimiterState limiter_state;
    limiter_state.set_lead_us(pipeline_.get_gate().compute_lead() / 1us);
    status.set_released_attach_epoch(stored_.exclusive_attach_epoch());
    status.set_limiter_state(limiter_state.SerializeAsString());
  }
  return status;
}

void AttachedDisk::report_status() {
  if (is_draining_ || status_timer_.is_pending()) {
    return;
  }
  context_.report_status(make_status(get_attachment().is_standby() ? pb::AttachmentStatus::STANDBY
                                     : stored_.is_fenced()         ? pb::AttachmentStatus::FENCED
                                                           : pb::AttachmentStatus::SERVING));
}

}  // namespace flowdisk::host
