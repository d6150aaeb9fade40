#include "manager/peers/attachment_feed.h"

#include "manager/catalog/export_generation.h"
#include "manager/catalog/metadata_restore.h"
#include "manager/catalog/migration_record.h"
#include "protocol/attachment_token.h"
#include "protocol/host_state.pb.h"
#include "qos/ledger_tokens.h"
#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// How long a connected host may take to finish its requests and release a disk. After that the
/// next owner fences it and waits for the read leases.
constexpr Duration kReleaseTimeout = 3s;
/// The same for a forced attachment, for which the host finishes no request.
constexpr Duration kForcedReleaseTimeout = 500ms;
/// The same, from each report of progress.
constexpr Duration kReleaseExtension = 1s;
constexpr Duration kWaitInterval = 50ms;
/// A larger status is ignored.
constexpr size_t kMaxStatusBytes = 16 * kKiB;
constexpr size_t kMaxProblemBytes = 512;

bool is_exported_by(const pb::DiskRecord& disk, const std::string& host) {
  return host == disk.host() || host == disk.standby_host();
}

uint32_t get_former_owner_epoch(const pb::DiskRecord& disk) {
  return disk.host().empty() ? disk.attach_epoch() : get_previous_attach_epoch(disk);
}

}  // namespace

AttachmentFeed::AttachmentFeed(EventLoop& loop, Catalog& catalog, PeerTable& peers,
                               const UpgradeControl& upgrade, ReleasedWriteTable& released_writes,
                               std::string secret)
    : loop_(loop),
      catalog_(catalog),
      peers_(peers),
      upgrade_(upgrade),
      released_writes_(released_writes),
      secret_(std::move(secret)) {
  catalog.add_observer([this](auto* before, auto* after) { handle_disk_changed(before, after); });
}

void AttachmentFeed::handle_disk_changed(const pb::DiskRecord* before,
                                         const pb::DiskRecord* after) {
  limit_windows_.handle_disk_changed(before, after);
  for (const pb::DiskRecord* disk : {before, after}) {
    if (disk != nullptr) {
      mark_changed(disk->host(), disk->id());
      mark_changed(disk->standby_host(), disk->id());
    }
  }
  if (after != nullptr) {
    update_unserved_disks(*after);
  }
  if (before == nullptr) {
    return;
  }
  waiter_timer_.start_soon();
  if (after == nullptr) {
    end_release(before->id());
    states_.erase(before->id());
    return;
  }
  DiskState* state = find_value(states_, after->id());
  if (state == nullptr) {
    return;
  }
  if (after->sealer_attach_epoch() == before->attach_epoch() + 1 &&
      state->released_attach_epoch == before->attach_epoch()) {
    // A sealer serves no client, so the next owner has no read lease to wait for.
    state->released_attach_epoch = after->attach_epoch();
  }
  std::erase_if(state->statuses,
                [&](const auto& entry) { return !is_exported_by(*after, entry.first); });
  if (before->attach_epoch() != after->attach_epoch() && is_token_held(*before)) {
    state->unused_attach_epoch = before->attach_epoch();
  }
  if (before->host() != after->host() && peers_.is_connected(Role::kHost, before->host())) {
    end_release(after->id());
    state->releasing_host = before->host();
    const bool is_forced = !after->host().empty() && !is_exported_by(*after, before->host());
    state->release_deadline = loop_.now() + (is_forced ? kForcedReleaseTimeout : kReleaseTimeout);
    release_deadlines_.emplace(state->release_deadline, after->id());
    // Neither host may be getting updates yet.
    flush_timer_.start_no_later_than(state->release_deadline);
  }
}

void AttachmentFeed::update_unserved_disks(const pb::DiskRecord& disk) {
  if (disk.host().empty() || is_serving(disk, 0)) {
    unserved_disks_.erase(disk.id());
  } else {
    unserved_disks_.insert(disk.id());
  }
}

void AttachmentFeed::mark_changed(const std::string& host, DiskId disk) {
  if (updated_hosts_.contains(host)) {
    changed_disks_[host].insert(disk);
    flush_timer_.start_soon();
  }
}

void AttachmentFeed::repeat_attachment(DiskId disk) {
  if (const pb::DiskRecord* record = catalog_.find_disk(disk)) {
    mark_changed(record->host(), disk);
  }
}

void AttachmentFeed::begin_detachment(DiskId disk, const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) {
    detaching_exports_.emplace(disk, host);
    mark_changed(host, disk);
  }
  flush_changes();
}

void AttachmentFeed::end_detachment(DiskId disk, const std::vector<std::string>& hosts) {
  const pb::DiskRecord* record = catalog_.find_disk(disk);
  for (const std::string& host : hosts) {
    detaching_exports_.extract({disk, host});
    if (record != nullptr && is_exported_by(*record, host)) {
      mark_changed(host, disk);
    }
  }
}

void AttachmentFeed::extend_release(const std::string& host, const pb::DiskEpoch& progress) {
  const DiskId disk = progress.disk();
  DiskState* state = find_value(states_, disk);
  const pb::DiskRecord* record = catalog_.find_disk(disk);
  if (state == nullptr || record == nullptr || state->releasing_host != host ||
      record->standby_host() != host || record->attach_epoch() != progress.attach_epoch()) {
    return;
  }
  release_deadlines_.erase({state->release_deadline, disk});
  state->release_deadline = std::max(state->release_deadline, loop_.now() + kReleaseExtension);
  release_deadlines_.emplace(state->release_deadline, disk);
}

void AttachmentFeed::end_release(DiskId disk) {
  DiskState* state = find_value(states_, disk);
  if (state == nullptr || state->releasing_host.empty()) {
    return;
  }
  release_deadlines_.erase({state->release_deadline, disk});
  state->releasing_host.clear();
  repeat_attachment(disk);
  waiter_timer_.start_soon();
}

bool AttachmentFeed::is_token_held(const pb::DiskRecord& disk) const {
  // An owner from before a restore serves the disk already.
  return is_release_pending(disk.id()) && !disk.host().empty() && !has_restored_owner(disk);
}

pb::Attachment AttachmentFeed::describe_session(const pb::DiskRecord& disk,
                                                const std::string& node) const {
  pb::Attachment attachment;
  attachment.set_disk(disk.id());
  attachment.set_name(get_export_name(disk));
  attachment.set_attach_epoch(disk.attach_epoch());
  attachment.set_first_layer(disk.layers().sealed_layer());
  if (disk.has_view()) {
    *attachment.mutable_view() = disk.view();
  }
  attachment.set_token(
      compute_attachment_token(secret_, disk.id(), disk.attach_epoch(), node, disk.view()));
  return attachment;
}

void AttachmentFeed::add_attachment(pb::AttachmentUpdate& update, const pb::DiskRecord& disk,
                                    const std::string& host) const {
  const bool is_owner = host == disk.host();
  const bool is_held = is_owner && is_token_held(disk);
  // A host that already stands by must not release its export while it waits for the ownership.
  const bool keeps_standby = is_held && update.is_complete() && find_status(disk, host) != nullptr;
  if (catalog_.is_awaiting_share(disk) || (is_held && !keeps_standby)) {
    return;
  }
  pb::Attachment& attachment = *update.add_attachments() = describe_session(disk, host);
  attachment.set_bitmap_name(disk.bitmap_name());
  attachment.set_serial(disk.serial());
  attachment.set_size_bytes(disk.size_bytes());
  attachment.set_has_reserved_space(disk.has_reserved_space());
  attachment.set_revision(catalog_.get_attachment_revision(disk));
  // An agent that returns to the first release serves NAME.sock, whatever the generation.
  if (upgrade_.get_pool_version() >= kSecondPoolVersion) {
    attachment.set_export_generation(get_export_generation(disk, host));
    attachment.set_write_access(get_write_access(disk, host));
    attachment.set_writer_export_generation(disk.writer_export_generation());
  }
  attachment.set_deletion_count(disk.deletion_count());
  attachment.set_is_migrating(!disk.standby_host().empty());
  if (attachment.is_migrating()) {
    sign_migration_record(secret_, disk, attachment);
  }
  attachment.set_is_detaching(detaching_exports_.contains({disk.id(), host}));
  *attachment.mutable_policy() = catalog_.get_enforced_rates(disk);
  attachment.set_event_token(compute_event_token(secret_, disk.id(), attachment.name(), host));
  if (const uint64_t reservation = catalog_.get_configured_rates(disk).reservation();
      reservation > 0 && catalog_.is_aggregated(disk)) {
    pb::SharedReservation& shared = *attachment.mutable_shared_reservation();
    shared.set_policy_token(compute_policy_token(secret_, disk.policy_name()));
    shared.set_reservation(reservation);
    shared.set_bandwidth_bytes(catalog_.get_configured_rates(disk).bandwidth_bytes());
  } else if (catalog_.is_aggregated(disk)) {
    attachment.set_policy_token(compute_policy_token(secret_, disk.policy_name()));
  }
  if (catalog_.is_aggregated(disk) && !catalog_.uses_shares(disk) &&
      (attachment.policy().limit() != 0 || attachment.policy().bandwidth_bytes() != 0)) {
    attachment.set_ledger_token(compute_policy_token(secret_, disk.policy_name()));
    pb::SignedRates& rates = *attachment.mutable_signed_rates();
    *rates.mutable_rates() =
        encode_tokens({attachment.policy().limit(), attachment.policy().bandwidth_bytes()});
    rates.set_revision(attachment.revision());
    rates.set_signature(compute_rates_signature(secret_, attachment.ledger_token(), rates));
  }
  if (!is_owner || is_held) {
    attachment.set_is_standby(true);
    attachment.clear_token();
    return;
  }
  const DiskState* state = find_value(states_, disk.id());
  released_writes_.send_batches(disk, {Role::kHost, host}, /*repeats_sent=*/update.is_complete());
  attachment.set_is_previous_epoch_unused(state != nullptr &&
                                          state->unused_attach_epoch == disk.attach_epoch() - 1);
  const uint32_t previous_epoch = get_previous_attach_epoch(disk);
  if (disk.renewed_attach_epoch() == disk.attach_epoch()) {
    attachment.set_renewed_attach_epoch(previous_epoch);
  }
  // A sealer serves no client.
  const bool is_first_owner =
      disk.attach_epoch_floor() == 0 && previous_epoch == disk.blank_attach_epoch();
  if (is_first_owner || (state != nullptr ? state->released_attach_epoch : 0) == previous_epoch) {
    attachment.set_is_predecessor_released(true);
    attachment.set_predecessor_limiter_state(state != nullptr ? state->limiter_state : "");
  }
  if (attachment.predecessor_limiter_state().empty()) {
    attachment.set_predecessor_limiter_state(
        limit_windows_.find_limiter_state(disk, attachment.is_predecessor_released()));
  }
}

void AttachmentFeed::handle_host_disconnected(const std::string& host) {
  updated_hosts_.erase(host);
  changed_disks_.erase(host);
}

void AttachmentFeed::handle_host_connected(const std::string& host) {
  updated_hosts_.insert(host);
  changed_disks_.erase(host);
  state_problems_.erase(host);
  pb::ControlMessage message;
  pb::AttachmentUpdate& update = *message.mutable_attachment_update();
  update.set_is_complete(true);
  for (const DiskId id : catalog_.get_host_disks(host)) {
    add_attachment(update, *catalog_.find_disk(id), host);
  }
  peers_.send_to_host(host, message);
}

void AttachmentFeed::flush_changes() {
  while (!release_deadlines_.empty() && release_deadlines_.begin()->first <= loop_.now()) {
    end_release(release_deadlines_.begin()->second);
  }
  for (const auto& [host, ids] : std::exchange(changed_disks_, {})) {
    pb::ControlMessage message;
    pb::AttachmentUpdate& update = *message.mutable_attachment_update();
    for (const DiskId id : ids) {
      const pb::DiskRecord* disk = catalog_.find_disk(id);
      if (disk != nullptr && is_exported_by(*disk, host)) {
        add_attachment(update, *disk, host);
      } else {
        update.add_removed_disks(id);
      }
    }
    peers_.send_to_host(host, message);
  }
  if (!release_deadlines_.empty()) {
    flush_timer_.start_no_later_than(release_deadlines_.begin()->first);
  }
}

void AttachmentFeed::handle_report(const std::string& host,
                                   const pb::AttachmentStatusReport& report) {
  if (report.state_problem().empty()) {
    state_problems_.erase(host);
  } else {
    state_problems_[host] = report.state_problem().substr(0, kMaxProblemBytes);
  }
  for (const pb::AttachmentStatus& status : report.statuses()) {
    if (status.ByteSizeLong() <= kMaxStatusBytes) {
      limit_windows_.handle_status(host, status);
      released_writes_.handle_status(host, status);
      handle_status(host, status);
    }
  }
  waiter_timer_.start_soon();
}

void AttachmentFeed::handle_status(const std::string& host, const pb::AttachmentStatus& status) {
  const pb::DiskRecord* disk = catalog_.find_disk(status.disk());
  if (disk == nullptr || (!is_exported_by(*disk, host) && host != disk->previous_host())) {
    return;
  }
  DiskState& state = states_[disk->id()];
  const bool has_no_session = status.state() == pb::AttachmentStatus::RELEASED ||
                              status.state() == pb::AttachmentStatus::STANDBY;
  // Only the previous owner can vouch for the previous attach epoch, and it never reopens that one.
  const uint32_t previous_epoch = get_former_owner_epoch(*disk);
  if (has_no_session && host == disk->previous_host() && status.attach_epoch() >= previous_epoch) {
    if (status.released_attach_epoch() == previous_epoch) {
      state.limiter_state = status.limiter_state();
      // A release after the timeout still shortens the new owner's wait.
      if (std::exchange(state.released_attach_epoch, previous_epoch) != previous_epoch &&
          host == disk->standby_host()) {
        mark_changed(disk->host(), disk->id());
      }
      release_observer_(*disk);
    }
    if (host == state.releasing_host) {
      end_release(disk->id());
    }
  }
  if (host == disk->host() && status.state() == pb::AttachmentStatus::SERVING &&
      status.attach_epoch() == disk->attach_epoch()) {
    state.limiter_state = {};
  }
  if (is_exported_by(*disk, host) && status.state() != pb::AttachmentStatus::RELEASED) {
    state.statuses[host] = status;
    update_unserved_disks(*disk);
  }
}

const pb::AttachmentStatus* AttachmentFeed::find_status(const pb::DiskRecord& disk,
                                                        const std::string& host) const {
  const DiskState* state = find_value(states_, disk.id());
  return state != nullptr ? find_value(state->statuses, host) : nullptr;
}

bool AttachmentFeed::is_serving(const pb::DiskRecord& disk, uint64_t revision) const {
  const pb::AttachmentStatus* status = find_status(disk, disk.host());
  return status != nullptr && status->state() == pb::AttachmentStatus::SERVING &&
         status->attach_epoch() == disk.attach_epoch() && status->revision() >= revision;
}

bool AttachmentFeed::is_policy_enforced(const pb::DiskRecord& disk) const {
  return disk.host().empty() || is_serving(disk, catalog_.get_policy_revision(disk));
}

bool AttachmentFeed::is_release_pending(DiskId disk) const {
  const DiskState* state = find_value(states_, disk);
  return state != nullptr && !state->releasing_host.empty();
}

bool AttachmentFeed::is_former_owner_released(const pb::DiskRecord& disk) const {
  const DiskState* state = find_value(states_, disk.id());
  return state != nullptr && state->released_attach_epoch == get_former_owner_epoch(disk);
}

std::optional<Duration> AttachmentFeed::find_released_lead(const pb::DiskRecord& disk) const {
  const DiskState* state = find_value(states_, disk.id());
  pb::LimiterState limiter_state;
  if (state == nullptr || state->released_attach_epoch != disk.attach_epoch() ||
      !limiter_state.ParseFromString(state->limiter_state)) {
    return std::nullopt;
  }
  return std::chrono::microseconds(
      std::min<uint64_t>(limiter_state.lead_us(), kLedgerWindow / 1us));
}

void AttachmentFeed::wait_until(Callback<bool()> condition, Duration timeout,
                                Callback<void(bool)> on_done) {
  waiters_.push_back({std::move(condition), loop_.now() + timeout, std::move(on_done)});
  waiter_timer_.start_soon();
}

void AttachmentFeed::run_waiters() {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const bool holds = waiter->condition();
    if (holds || waiter->deadline <= loop_.now()) {
      waiter->on_done(holds);
      waiter = waiters_.erase(waiter);
    } else {
      waiter_timer_.start_no_later_than(std::min(waiter->deadline, loop_.now() + kWaitInterval));
      ++waiter;
    }
  }
}

}  // namespace flowdisk
