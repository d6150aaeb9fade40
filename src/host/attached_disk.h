// The life cycle of one disk on this host: its export, its session and its stored state.
#pragma once

#include <memory>

#include "base/lifetime.h"
#include "host/expected_clients.h"
#include "host/export_address.h"
#include "host/guest_record.h"
#include "host/host_context.h"
#include "host/request_pipeline.h"
#include "host/write_access_record.h"
#include "nbd/export.h"
#include "vhost/export.h"

namespace flowdisk::host {

/// The destructor closes the export and the session, which leaves incomplete writes in doubt.
class AttachedDisk {
 public:
  /// `stored` comes from the state file, or has only an attachment and the export's identity.
  /// `may_be_resumed` says that an earlier process may have served the attachment.
  AttachedDisk(HostContext& context, pb::StoredDisk stored, bool may_be_resumed);

  /// Opens the export, and then the session unless the disk stands by. Reports the status. Retries
  /// for as long as the socket cannot be created.
  void start();
  bool is_listening() const { return is_listening_; }

  /// Returns true if the export of `attachment` began after everything that this disk has seen.
  bool is_replaced_by(const pb::Attachment& attachment) const {
    return attachment.export_generation() > get_attachment().revision();
  }
  /// Returns false if `attachment` may belong to another export. The disk must then be replaced,
  /// because its queued writes predate whatever the owners in between wrote.
  bool can_apply(const pb::Attachment& attachment) const;
  /// Reports the status once `attachment` is enforced.
  void apply_attachment(const pb::Attachment& attachment);
  /// Applies `HostContext::grant_per_weight`.
  void apply_grant();
  void report_status();
  /// See `RequestPipeline::prevent_write_repetitions`.
  void prevent_write_repetitions() { pipeline_.prevent_write_repetitions(); }

  /// Returns `rate`, or the disk's IOPS limit if that is lower.
  double clamp_to_limit(double rate) const;
  /// See `FlowMeter::take_demand`. The result is at most the limit.
  double take_demand(Time start_time);
  /// Returns the rate that serves the pending requests in `duration`, and at most the limit.
  double compute_pending_demand(Duration duration);
  /// Sets the disk's part of a shared reservation. It keeps at least its even share. `can_rise`
  /// says that a higher demand would get a larger part.
  void set_reservation_share(double share, bool can_rise);

  const pb::Attachment& get_attachment() const { return stored_.attachment(); }
  const ExportAddress& get_address() const { return address_; }
  /// Counts the open connections, or 1 while a client of the previous process may reconnect.
  size_t get_client_count() const;
  bool is_accepting_connections() const {
    return !get_attachment().is_detaching() || get_client_count() > 0;
  }
  size_t get_connection_count() const { return pipeline_.get_connection_count(); }
  const frontend::ClientRegistry& get_clients() const { return clients_; }
  bool has_vhost_user_client() const { return vhost_export_.count_open_connections() > 0; }
  /// These three are fields of `pb::ExportList::Export`.
  bool has_guest() const {
    const frontend::Client* writer = clients_.get_writer();
    return has_vhost_user_client() || (writer != nullptr && writer->is_open()) ||
           guest_.is_connected() || !find_previous_writer_process().empty();
  }
  std::string find_previous_writer_process() const { return guest_.find_expected_process(); }
  bool is_unconfirmed() const {
    return !is_exclusive_ && !stored_.is_fenced() && !get_attachment().is_standby() &&
           listen_error_.empty();
  }
  /// Call it before the export ends.
  void forget_clients();
  /// Returns null unless the disk has a session under `attach_epoch` that it keeps.
  DiskSession* find_session(uint32_t attach_epoch) const;
  const pb::StoredDisk& get_stored_state();
  /// Returns the status that holds once this object is destroyed.
  pb::AttachmentStatus make_release_status() const;

  std::optional<FlowMeter::Sample> take_sample();

 private:
  /// Creates both sockets, or neither.
  Result<> create_sockets();
  /// Recreates the sockets whose files were deleted, and runs again after an interval.
  void restore_sockets();
  /// Covers the writes that `RequestPipeline::revoke_writes` cannot see, because a front end or the
  /// socket holder has them.
  void record_foreign_writer();
  void apply_policy();
  void apply_traffic_class();
  void apply_reservation();
  void acquire_ownership();
  void handle_counter_saved(bool is_durable, bool may_have_forgotten);
  void schedule_session_open();
  void open_session();
  /// See `LeadBound::set_fallback`.
  void invalidate_stored_lead(Task on_done);
  void raise_session_counter();
  pb::LimitRecord::Rates get_limit_rates() const;
  void handle_limit_record(const pb::LimitRecord& record);
  void handle_lost_state();
  void handle_exclusive();
  /// Ends the suspension of the replies, once the predecessor can no longer renew its lease.
  void resume_replies();
  void handle_fenced();
  void handle_drained();
  void handle_connection_count_changed();
  void update_expected_clients();
  void update_guest();
  void report_clients();
  void request_ownership();
  /// Returns true if the ownership has returned before another host could open a session.
  bool is_own_predecessor() const;
  Duration get_predecessor_lead() const;
  /// Enforces the limiter if the disk's ledger does not know the predecessor's replies.
  void check_predecessor_ledger();
  FlowShare get_share();
  pb::AttachmentStatus make_status(pb::AttachmentStatus::State state) const;

  HostContext& context_;
  pb::StoredDisk stored_;
  const bool may_be_resumed_;
  const ExportAddress address_;
  bool is_listening_ = false;
  /// Why the socket cannot be created.
  std::string listen_error_;
  /// True from an order to stand by until the session is closed.
  bool is_draining_ = false;
  /// True while an open session is exclusive.
  bool is_exclusive_ = false;
  /// The previous owner had released the disk, and this attach epoch has had no other session.
  bool is_only_session_ = false;
  /// The latest session that has become exclusive, and the time of that.
  Session exclusive_session_;
  Time exclusive_time_;
  bool is_raising_counter_ = false;
  /// The callback of an `invalidate_stored_lead` that is incomplete.
  Task on_lead_invalidated_;
  uint64_t invalidation_count_ = 0;
  bool has_sample_ = false;
  double reservation_share_ = 0;
  bool can_share_rise_ = true;
  Task request_share_increase_ = [this] {
    context_.request_share_increase(get_attachment().disk());
  };
  ExpectedClients expected_clients_{context_, stored_, [this] { report_clients(); }};
  GuestRecord guest_{context_, stored_, address_.socket_path, [this] { report_clients(); }};
  WriteAccessRecord write_access_{context_, stored_, address_.socket_path, may_be_resumed_};
  RequestPipeline pipeline_;
  frontend::ClientRegistry clients_{context_.loop, pipeline_, write_access_,
                                    [this] { update_guest(); }};
  nbd::Export nbd_export_;
  vhost::Export vhost_export_;
  std::unique_ptr<DiskSession> session_;
  std::unique_ptr<Flow> flow_;
  /// Pending while a lowered limit is not yet enforced for every window.
  Timer status_timer_;
  Timer ownership_timer_;
  /// The disk's last shares of an aggregated policy. They apply beside the ledger while the timer
  /// is pending, because the ledger does not know the window before the finalization.
  Limits last_shares_;
  Timer share_timer_{context_.loop, [this] { apply_policy(); }};
  Timer listen_timer_{context_.loop, [this] { is_listening_ ? restore_sockets() : start(); }};
  /// Pending while a session waits for the wall clock to reach its counter.
  Timer open_timer_{context_.loop, [this] { schedule_session_open(); }};
  Timer raise_timer_{context_.loop, [this] { raise_session_counter(); }};
  /// Exists while a session waits for its counter to become durable.
  std::optional<Lifetime> pending_open_;
  Lifetime lifetime_;
};

}  // namespace flowdisk::host
