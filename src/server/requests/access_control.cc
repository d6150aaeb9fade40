#include "server/requests/access_control.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/safety_rule.h"
#include "protocol/attachment_token.h"
#include "protocol/metadata_keys.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Duration kLoadRetryDelay = 100ms;
/// The minimum attach epoch of a deleted disk.
constexpr uint32_t kDeletedEpoch = std::numeric_limits<uint32_t>::max();

}  // namespace

AccessControl::AccessControl(EventLoop& loop, MetadataStore& metadata, BlockStore& store)
    : metadata_(metadata),
      store_(store),
      revocation_log_(loop, metadata, kRevocationPrefix,
                      {.on_entry = std::bind_front(&AccessControl::apply_revocation, this)}),
      secret_timer_(loop, [this] { read_secret(); }) {}

Result<> AccessControl::open_session(const pb::OpenRequest& request, const std::string& host_name) {
  const DiskId disk = request.disk();
  const Session session = decode_session(request.session());
  if (!verify_attachment_token(request.token(), secret_, disk, session.attach_epoch, host_name,
                               request.view())) {
    return make_error(ErrorCode::kPermissionDenied, "the attachment token is invalid");
  }
  const auto minimum = minimum_attach_epochs_.find(disk);
  const Session fence = store_.get_fence(disk);
  if (is_enforced(SafetyRule::kCheckFence)) {
    if (minimum != minimum_attach_epochs_.end() && session.attach_epoch < minimum->second) {
      return make_error(ErrorCode::kPermissionDenied, "attach epoch {} is revoked",
                        session.attach_epoch);
    }
    if (session != fence && std::pair(session.attach_epoch, session.counter) <=
                                std::pair(fence.attach_epoch, fence.counter)) {
      return make_error(ErrorCode::kConflict, "session {}.{} owns the disk", fence.attach_epoch,
                        fence.counter);
    }
  }
  if (!is_view_intact(disk, request.view())) {
    return make_error(ErrorCode::kPermissionDenied, "the disk or its snapshot is deleted");
  }
  if (!request.view().is_read_only()) {
    history_.raise_fence(disk, session);
    merge_layers(request);
  }
  owners_[disk] = {session.attach_epoch, host_name, request.view()};
  return {};
}

void AccessControl::merge_layers(const pb::OpenRequest& request) {
  if (request.watermark() > 0 && request.watermark() <= kMaxSequence) {
    history_.advance_watermark(request.disk(),
                               {decode_session(request.session()), request.watermark()});
  }
  pb::LayerState state;
  state.set_top_layer(request.top_layer());
  state.set_sealed_layer(request.sealed_layer());
  *state.mutable_ancestors() = request.view().ancestors();
  get_layers().merge_state(request.disk(), state);
}

bool AccessControl::is_view_intact(DiskId disk, const pb::DiskView& view) const {
  const LayerRegistry& layers = history_.get_layers();
  const auto is_lost = [&](const pb::SnapshotId& snapshot) {
    return is_deleted(snapshot.disk()) ||
           is_released(layers.get_table(snapshot.disk()), static_cast<LayerId>(snapshot.layer()));
  };
  return !is_released(layers.get_table(disk), kMaxLayer) &&
         std::ranges::none_of(view.ancestors(), is_lost) &&
         std::ranges::none_of(view.change_base(), is_lost);
}

IoStatus AccessControl::check_request(const IoRequest& request,
                                      const std::string& host_name) const {
  if (const IoStatus status = check_session(request.disk, request.session, host_name);
      status != IoStatus::kOk) {
    return status;
  }
  const pb::DiskView& view = get_view(request.disk);
  if (!is_view_intact(request.disk, view) ||
      (view.is_read_only() && changes_data(request.operation))) {
    return IoStatus::kFenced;
  }
  // A read that was sent before the seal is repeated in the top layer.
  return get_layer(request.offset) < history_.get_layers().get_table(request.disk).sealed_layer()
             ? IoStatus::kRetryLater
             : IoStatus::kOk;
}

IoStatus AccessControl::check_session(DiskId disk, Session session,
                                      const std::string& host_name) const {
  const Session fence = store_.get_fence(disk);
  if (session < fence && is_enforced(SafetyRule::kCheckFence)) {
    return IoStatus::kFenced;
  }
  const auto owner = owners_.find(disk);
  const bool is_open =
      owner != owners_.end() && (session <= fence || owner->second.view.is_read_only()) &&
      owner->second.attach_epoch == session.attach_epoch && owner->second.host_name == host_name;
  return is_open ? IoStatus::kOk : IoStatus::kNotOpen;
}

bool AccessControl::is_deleted(DiskId disk) const {
  const auto minimum = minimum_attach_epochs_.find(disk);
  return minimum != minimum_attach_epochs_.end() && minimum->second == kDeletedEpoch;
}

uint32_t AccessControl::get_minimum_attach_epoch(DiskId disk) const {
  const auto minimum = minimum_attach_epochs_.find(disk);
  return std::max(store_.get_fence(disk).attach_epoch,
                  minimum != minimum_attach_epochs_.end() ? minimum->second : 0);
}

std::string AccessControl::get_owner_name(DiskId disk) const {
  const auto owner = owners_.find(disk);
  return owner != owners_.end() ? owner->second.host_name : "";
}

void AccessControl::read_secret() {
  metadata_.read({.start_key = std::string(kSecretKey)},
                 lifetime_.guard([this](Result<std::vector<MetadataEntry>> entries) {
                   if (entries && !entries->empty() && !entries->front().value.empty()) {
                     secret_ = std::move(entries->front().value);
                     revocation_log_.start();
                   } else {
                     secret_timer_.start_after(kLoadRetryDelay);
                   }
                 }));
}

void AccessControl::apply_revocation(const MetadataEntry& entry) {
  pb::Revocation revocation;
  if (!revocation.ParseFromString(entry.value)) {
    spdlog::error("ignoring the malformed revocation at key {}", entry.key);
    return;
  }
  const DiskId disk = revocation.disk();
  uint32_t& minimum = minimum_attach_epochs_[disk];
  minimum = std::max(minimum,
                     revocation.is_deleted() ? kDeletedEpoch : revocation.minimum_attach_epoch());
  if (const auto owner = owners_.find(disk);
      owner != owners_.end() && owner->second.attach_epoch < minimum) {
    owners_.erase(owner);
  }
  if (is_deleted(disk)) {
    // A disk has no extent without a fence.
    if (store_.get_fence(disk) != Session{}) {
      store_.drop_disk(disk);
    }
    history_.drop_disk(disk);
  } else if (revocation.has_layers()) {
    pb::LayerState state;
    *state.mutable_table() = revocation.layers();
    get_layers().merge_state(disk, state);
  }
}

}  // namespace flowdisk
