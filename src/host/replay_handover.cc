#include "host/replay_handover.h"

#include <algorithm>

#include "base/checksum.h"
#include "protocol/lease.h"
#include "protocol/write_replay.h"
#include "replication/replay_log.h"

namespace flowdisk::host {
namespace {

/// That of the servers' records, so the answer to the first probe usually covers a write. A silent
/// failure is noticed at the third tick at the latest.
constexpr Duration kTickInterval = 250ms;
// The last writes of a draining owner must reach its successor during the wait for the leases.
static_assert(4 * kTickInterval <= kReadLeaseWait);
/// An upload is sent in each of its first ticks, and then once in this many.
constexpr int kUploadTickCount = 8;

/// Sorts `records`, so that a repeated report has the same batch ids.
std::vector<std::span<const ReplayRecord>> split_into_batches(std::vector<ReplayRecord>& records) {
  std::ranges::sort(records, {}, &ReplayRecord::get_key);
  constexpr size_t kMaxRecordCount = kMaxReleasedBatchBytes / sizeof(ReplayRecord);
  std::vector<std::span<const ReplayRecord>> batches;
  for (size_t index = 0; index < records.size(); index += kMaxRecordCount) {
    batches.push_back(
        std::span(records).subspan(index, std::min(kMaxRecordCount, records.size() - index)));
  }
  return batches;
}

pb::ControlMessage create_acknowledgement(DiskId disk, uint32_t batch_id) {
  pb::ControlMessage message;
  message.mutable_released_writes_acknowledgement()->set_disk(disk);
  message.mutable_released_writes_acknowledgement()->set_batch_id(batch_id);
  return message;
}

}  // namespace

ReplayHandover::ReplayHandover(HostContext& context, std::string host_name,
                               std::function<void()> on_final_records_unneeded)
    : context_(context),
      log_(context.pool.get_replay_log()),
      host_name_(std::move(host_name)),
      on_final_records_unneeded_(std::move(on_final_records_unneeded)) {
  if (log_ != nullptr) {
    tick_timer_.start_after(kTickInterval);
  }
}

std::string ReplayHandover::encode_log() const {
  return log_ != nullptr
             ? std::string(encode_records(log_->list_records([](DiskId) { return true; })))
             : "";
}

void ReplayHandover::restore_writes(const pb::HostState& state) {
  if (log_ != nullptr) {
    at_risk_writes_ = state.at_risk_writes();
    // The mapped file may have a later entry of a write, which has precedence.
    std::vector<ReplayRecord> records = log_->list_records([](DiskId) { return true; });
    std::ranges::copy(decode_records(at_risk_writes_), std::back_inserter(records));
    log_->import_records(records);
  }
}

void ReplayHandover::handle_attachment(const pb::Attachment& attachment) {
  if (!attachment.is_detaching()) {
    // The disk stays on this host, so the manager may forget those batches.
    if (const auto report = detachment_reports_.extract(attachment.disk())) {
      for (const uint32_t batch_id : report.mapped().sent_ids) {
        queue_acknowledgement(attachment.disk(), batch_id);
      }
    }
  }
  const Attachment next{attachment.attach_epoch(), attachment.is_standby()};
  if (std::exchange(attachments_[attachment.disk()], next) == next) {
    return;
  }
  reports_.erase(attachment.disk());
  owner_reports_.erase(attachment.disk());
  if (next.is_standby) {
    reports_[attachment.disk()];
  }
}

void ReplayHandover::handle_release(DiskId disk) {
  attachments_.erase(disk);
  owner_reports_.erase(disk);
  Report& report = reports_[disk];
  // The writes are sent again, because the manager may have had a late acknowledgement of them.
  if (const auto earlier = detachment_reports_.extract(disk)) {
    report.sent_ids.merge(earlier.mapped().sent_ids);
  }
}

void ReplayHandover::handle_manager_connected() {
  if (log_ == nullptr) {
    return;
  }
  owner_reports_.clear();
  detachment_reports_.clear();
  for (auto& [disk, report] : reports_) {
    report = {};
  }
  const auto is_released = [this](DiskId disk) { return !attachments_.contains(disk); };
  for (const ReplayRecord& record : log_->list_records(is_released)) {
    reports_[record.disk];
  }
  report_writes();
}

bool ReplayHandover::has_failed(const pb::ClusterMap& map, ServerId server) const {
  const ServerState& state = context_.pool.get_server_state(server);
  return state.route == RouteKind::kNone || state.is_unresponsive ||
         !map.servers(static_cast<int>(server)).is_up() || silent_servers_.contains(server);
}

std::vector<ReplayRecord> ReplayHandover::list_at_risk_records() {
  const pb::ClusterMap* map = context_.pool.get_map();
  return log_->list_at_risk_records(map, [&](ServerId server) { return has_failed(*map, server); });
}

// An idle host would otherwise need seconds to notice that these servers have lost their power.
void ReplayHandover::probe_servers() {
  silent_servers_.clear();
  if (const pb::ClusterMap* map = context_.pool.get_map()) {
    for (const ServerId server : log_->list_unrecorded_servers(*map)) {
      if (!context_.pool.probe_server(server, kTickInterval)) {
        silent_servers_.insert(server);
      }
    }
  }
}

void ReplayHandover::report_writes() {
  if (log_ == nullptr || reports_.empty() || !context_.manager.is_connected()) {
    return;
  }
  absl::flat_hash_set<DiskId> at_risk_disks;
  for (const ReplayRecord& record : list_at_risk_records()) {
    at_risk_disks.insert(record.disk);
  }
  absl::btree_map<DiskId, std::vector<ReplayRecord>> disk_records;
  for (const ReplayRecord& record :
       log_->list_records([this](DiskId disk) { return reports_.contains(disk); })) {
    disk_records[record.disk].push_back(record);
  }
  absl::erase_if(reports_, [&](const auto& entry) {
    const auto& [disk, report] = entry;
    if (attachments_.contains(disk) || disk_records.contains(disk)) {
      return false;
    }
    withdraw_batches(disk, report);
    return true;
  });
  for (auto& [disk, records] : disk_records) {
    report_disk(disk, std::move(records), at_risk_disks.contains(disk));
  }
}

void ReplayHandover::report_detaching_disks(const absl::flat_hash_set<DiskId>& disks) {
  if (log_ == nullptr || disks.empty()) {
    return;
  }
  // A standby host's last writes may not have been sent yet.
  report_writes();
  absl::btree_map<DiskId, std::vector<ReplayRecord>> disk_records;
  for (const ReplayRecord& record : log_->list_records(
           [&](DiskId disk) { return disks.contains(disk) && !reports_.contains(disk); })) {
    if (!detachment_reports_[record.disk].batch_ids.contains(record.get_key())) {
      disk_records[record.disk].push_back(record);
    }
  }
  for (auto& [disk, records] : disk_records) {
    pb::ReleasedWrites header;
    header.set_disk(disk);
    header.set_attach_epoch(attachments_.at(disk).attach_epoch);
    send_batches(header, std::move(records), detachment_reports_[disk]);
  }
}

void ReplayHandover::report_disk(DiskId disk, std::vector<ReplayRecord> records, bool is_at_risk) {
  Report& report = reports_.at(disk);
  if (is_at_risk && !std::exchange(report.is_at_risk, true)) {
    // The manager has these batches only in memory.
    absl::erase_if(report.batch_ids, [&](const auto& entry) {
      return !report.acknowledged_ids.contains(entry.second);
    });
  }
  absl::flat_hash_set<ReplayRecordKey> acknowledged_keys;
  std::erase_if(records, [&](const ReplayRecord& record) {
    const auto entry = report.batch_ids.find(record.get_key());
    if (entry != report.batch_ids.end() && report.acknowledged_ids.contains(entry->second)) {
      acknowledged_keys.insert(entry->first);
    }
    return entry != report.batch_ids.end();
  });
  // A draining session still needs them for its reads.
  if (!acknowledged_keys.empty() && !attachments_.contains(disk)) {
    log_->erase_records(acknowledged_keys);
  }
  pb::ReleasedWrites header;
  header.set_disk(disk);
  header.set_is_at_risk(report.is_at_risk);
  send_batches(header, std::move(records), report);
}

void ReplayHandover::withdraw_batches(DiskId disk, const Report& report) {
  for (const uint32_t batch_id : report.sent_ids) {
    if (!report.acknowledged_ids.contains(batch_id)) {
      context_.manager.send(create_acknowledgement(disk, batch_id));
    }
  }
}

std::vector<uint32_t> ReplayHandover::send_batches(const pb::ReleasedWrites& header,
                                                   std::vector<ReplayRecord> records,
                                                   Report& report) {
  std::vector<uint32_t> batch_ids;
  for (const std::span<const ReplayRecord> part : split_into_batches(records)) {
    pb::ControlMessage message;
    pb::ReleasedWrites& batch = *message.mutable_released_writes() = header;
    batch.set_batch_id(compute_crc32c(std::as_bytes(part)));
    batch.set_records(std::string(encode_records(part)));
    context_.manager.send_bulk(message);
    batch_ids.push_back(batch.batch_id());
    report.sent_ids.insert(batch.batch_id());
    for (const ReplayRecord& record : part) {
      report.batch_ids[record.get_key()] = batch.batch_id();
    }
  }
  return batch_ids;
}

absl::btree_map<DiskId, std::vector<ReplayRecord>> ReplayHandover::list_unsaved_records(
    absl::FunctionRef<bool(const ReplayRecord&)> is_selected) const {
  absl::btree_map<DiskId, std::vector<ReplayRecord>> disk_records;
  for (const ReplayRecord& record : decode_records(at_risk_writes_)) {
    const auto attachment = attachments_.find(record.disk);
    if (attachment != attachments_.end() && !attachment->second.is_standby && is_selected(record)) {
      disk_records[record.disk].push_back(record);
    }
  }
  return disk_records;
}

void ReplayHandover::report_unsaved_writes() {
  if (!context_.manager.is_connected()) {
    return upload_unsaved_writes();
  }
  const auto is_unreported = [this](const ReplayRecord& record) {
    return !owner_reports_[record.disk].batch_ids.contains(record.get_key());
  };
  for (auto& [disk, records] : list_unsaved_records(is_unreported)) {
    pb::ReleasedWrites header;
    header.set_disk(disk);
    header.set_is_at_risk(true);
    header.set_attach_epoch(attachments_.at(disk).attach_epoch);
    for (const uint32_t batch_id : send_batches(header, std::move(records), owner_reports_[disk])) {
      queue_acknowledgement(disk, batch_id);
    }
  }
}

void ReplayHandover::upload_unsaved_writes() {
  const pb::ClusterMap* map = context_.pool.get_map();
  if (map == nullptr) {
    return;
  }
  const auto is_new = [this](const ReplayRecord& record) {
    return uploaded_keys_.insert(record.get_key()).second;
  };
  for (auto& [disk, records] : list_unsaved_records(is_new)) {
    for (const std::span<const ReplayRecord> part : split_into_batches(records)) {
      pb::UnsavedWrites& writes = uploads_.emplace_back().writes;
      writes.set_disk(disk);
      writes.set_records(std::string(encode_records(part)));
    }
  }
  for (Upload& upload : uploads_) {
    const bool is_due =
        upload.tick_count < kUploadTickCount || upload.tick_count % kUploadTickCount == 0;
    ++upload.tick_count;
    for (int step = 0; is_due && step < map->servers_size(); ++step) {
      upload.server = (upload.server + 1) % map->servers_size();
      if (!has_failed(*map, upload.server)) {
        context_.pool.send_unsaved_writes(upload.server, upload.writes);
        break;
      }
    }
  }
}

void ReplayHandover::queue_acknowledgement(DiskId disk, uint32_t batch_id) {
  unsent_acknowledgements_.push_back(create_acknowledgement(disk, batch_id));
}

void ReplayHandover::handle_acknowledgement(
    const pb::ReleasedWritesAcknowledgement& acknowledgement) {
  if (const auto entry = reports_.find(acknowledgement.disk()); entry != reports_.end()) {
    entry->second.acknowledged_ids.insert(acknowledgement.batch_id());
  }
}

void ReplayHandover::import_batch(const pb::ReleasedWrites& batch) {
  if (log_ == nullptr) {
    return;
  }
  log_->import_writes(batch.disk(), batch.attach_epoch(), batch.records(),
                      batch.source_host() == host_name_);
  // The attachment follows. An earlier acknowledgement must not remove these writes before that.
  reports_.erase(batch.disk());
  // A predecessor that could not drain reports while the session waits for its leases.
  context_.pool.start_replays();
  queue_acknowledgement(batch.disk(), batch.batch_id());
}

void ReplayHandover::handle_tick() {
  tick_timer_.start_after(kTickInterval);
  log_->restore_persistent_copies();
  probe_servers();
  report_writes();
  const std::vector<ReplayRecord> records = list_at_risk_records();
  if (encode_records(records) != at_risk_writes_) {
    at_risk_writes_ = encode_records(records);
    needs_save_ = true;
  }
  if (pending_save_count_ > 0) {
    // The store reports a file system that hangs only after 1.5 s.
    report_unsaved_writes();
  }
  if (std::exchange(needs_save_, false) || !unsent_acknowledgements_.empty()) {
    save_at_risk_writes();
  }
}

void ReplayHandover::save_at_risk_writes() {
  ++pending_save_count_;
  context_.store.save_state(
      [this, has_risk = !at_risk_writes_.empty(),
       messages = std::exchange(unsent_acknowledgements_, {})](bool is_durable) {
        --pending_save_count_;
        if (!is_durable && has_risk) {
          needs_save_ = true;
          std::ranges::copy(messages, std::back_inserter(unsent_acknowledgements_));
          return report_unsaved_writes();
        }
        uploads_.clear();
        uploaded_keys_.clear();
        for (const pb::ControlMessage& message : messages) {
          owner_reports_.erase(message.released_writes_acknowledgement().disk());
          context_.manager.send(message);
        }
        if (on_final_records_unneeded_) {
          std::exchange(on_final_records_unneeded_, nullptr)();
        }
      });
}

}  // namespace flowdisk::host
