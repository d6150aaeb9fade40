#include "host/disk_table.h"

#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace flowdisk::host {
namespace {

/// A forgotten release only makes the next owner wait for the read leases.
constexpr size_t kMaxRememberedReleaseCount = 1024;

}  // namespace

DiskTable::DiskTable(HostContext& context)
    : context_(context), flush_timer_(context.loop, [this] { flush_statuses(); }) {
  context.report_status = [this](pb::AttachmentStatus status) { queue_status(std::move(status)); };
}

Result<> DiskTable::add_disk(const pb::StoredDisk& stored) {
  auto disk = std::make_unique<AttachedDisk>(context_, stored);
  Result<> result = disk->start();
  if (result) {
    disks_[stored.attachment().disk()] = std::move(disk);
  }
  return result;
}

void DiskTable::apply_update(const pb::AttachmentUpdate& update) {
  absl::btree_set<DiskId> removed_ids(update.removed_disks().begin(), update.removed_disks().end());
  if (update.is_complete()) {
    for (const auto& [id, disk] : disks_) {
      removed_ids.insert(id);
    }
    for (const pb::Attachment& attachment : update.attachments()) {
      removed_ids.erase(attachment.disk());
    }
  }
  // Releases come first, because a new disk may have the name and socket of a deleted one.
  for (const DiskId id : removed_ids) {
    release_disk(id);
  }
  for (const pb::Attachment& attachment : update.attachments()) {
    apply_attachment(attachment);
  }
}

void DiskTable::apply_attachment(const pb::Attachment& attachment) {
  if (const auto entry = disks_.find(attachment.disk()); entry != disks_.end()) {
    if (entry->second->can_apply(attachment)) {
      entry->second->apply_attachment(attachment);
      return;
    }
    disks_.erase(entry);
  }
  pb::StoredDisk stored;
  *stored.mutable_attachment() = attachment;
  if (const Result<> result = add_disk(stored); !result) {
    spdlog::error("disk {}: {}", attachment.name(), result.error().message);
    pb::AttachmentStatus status;
    status.set_disk(attachment.disk());
    status.set_attach_epoch(attachment.attach_epoch());
    status.set_revision(attachment.revision());
    status.set_state(pb::AttachmentStatus::FAILED);
    status.set_error(result.error().message);
    queue_status(std::move(status));
  }
}

void DiskTable::release_disk(DiskId id) {
  if (const auto entry = disks_.find(id); entry != disks_.end()) {
    releases_.push_front(entry->second->make_release_status());
    releases_.resize(std::min(releases_.size(), kMaxRememberedReleaseCount));
    disks_.erase(entry);
  }
  const auto release = std::ranges::find(releases_, id, &pb::AttachmentStatus::disk);
  pb::AttachmentStatus status = release != releases_.end() ? *release : pb::AttachmentStatus();
  status.set_disk(id);
  status.set_state(pb::AttachmentStatus::RELEASED);
  queue_status(std::move(status));
}

void DiskTable::queue_status(pb::AttachmentStatus status) {
  const DiskId id = status.disk();
  unsent_statuses_[id] = std::move(status);
  flush_timer_.start_soon();
}

void DiskTable::flush_statuses() {
  if (is_flushing_ || unsent_statuses_.empty()) {
    return;
  }
  is_flushing_ = true;
  pb::ControlMessage message;
  for (auto& [id, status] : std::exchange(unsent_statuses_, {})) {
    *message.mutable_attachment_status_report()->add_statuses() = std::move(status);
  }
  context_.store.save_state([this, message = std::move(message)] {
    context_.manager.send(message);
    is_flushing_ = false;
    flush_timer_.start_soon();
  });
}

}  // namespace flowdisk::host
