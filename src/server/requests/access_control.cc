#include "server/requests/access_control.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "protocol/attachment_token.h"
#include "protocol/reader_series.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLoadRetryDelay = 100ms;
/// A snapshot's reader may end without a revocation. One that continues opens its session again.
constexpr Duration kReaderTimeout = 600s;

}  // namespace

AccessControl::AccessControl(EventLoop& loop, MetadataStore& metadata, BlockStore& store,
                             Task on_polled)
    : loop_(loop),
      metadata_(metadata),
      store_(store),
      on_polled_(std::move(on_polled)),
      poll_timer_(loop, [this] { poll(); }) {}

void AccessControl::start(uint32_t restore_epoch) {
  // A restored backup may have earlier revocations that this server has never read.
  const uint64_t saved_sequence = revocations_.get_saved_sequence();
  revocation_cursor_ =
      LogCursor(kRevocationPrefix, saved_sequence >> 32 >= restore_epoch ? saved_sequence : 0);
  poll_timer_.start_soon();
}

Result<> AccessControl::open_session(const pb::OpenRequest& request, const std::string& host_name) {
  const DiskId disk = request.disk();
  const Session session = decode_session(request.session());
  if (!verify_attachment_token(request.token(), secret_, disk, session.attach_epoch, host_name,
                               request.view())) {
    return make_error(ErrorCode::kPermissionDenied, "the attachment token is invalid");
  }
  const Session fence = store_.get_fence(disk);
  if (is_enforced(SafetyRule::kCheckFence)) {
    if (is_revoked(disk, session.attach_epoch, request.view())) {
      return make_error(ErrorCode::kPermissionDenied, "attach epoch {} is revoked",
                        session.attach_epoch);
    }
    if (session != fence && std::pair(session.attach_epoch, session.counter) <=
                                std::pair(fence.attach_epoch, fence.counter)) {
      return make_error(ErrorCode::kConflict, "session {}.{} owns the disk", fence.attach_epoch,
                        fence.counter);
    }
  }
  if (request.view().is_read_only() && request.view().ancestors().empty()) {
    return make_error(ErrorCode::kPermissionDenied, "the read-only view has no snapshot");
  }
  if (!is_view_intact(disk, request.view())) {
    return make_error(ErrorCode::kPermissionDenied, "the disk or its snapshot is deleted");
  }
  if (request.view().is_read_only()) {
    reader_open_times_.emplace_back(loop_.now(), disk);
  } else {
    history_.raise_fence(disk, session);
    first_sessions_.try_emplace(disk, session);
    merge_layers(request);
  }
  owners_[disk] = {session.attach_epoch, host_name,
                   request.has_view() ? std::make_unique<pb::DiskView>(request.view()) : nullptr};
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
  // No session changes the size of a layer that is sealed.
  if (request.frozen_size_bytes() > 0 &&
      request.top_layer() > get_layers().get_state(request.disk()).sealed_layer()) {
    pb::FrozenSize& size = *state.add_frozen_sizes();
    size.set_last_layer(request.top_layer() - 1);
    size.set_size_bytes(request.frozen_size_bytes());
  }
  *state.mutable_ancestors() = request.view().ancestors();
  get_layers().merge_state(request.disk(), state);
}

void AccessControl::drop_expired_readers() {
  for (; !reader_open_times_.empty() &&
         loop_.now() - reader_open_times_.front().first >= kReaderTimeout;
       reader_open_times_.pop_front()) {
    owners_.erase(reader_open_times_.front().second);
  }
}

bool AccessControl::is_revoked(DiskId disk, uint32_t attach_epoch, const pb::DiskView& view) const {
  return revocations_.is_revoked(disk, attach_epoch, view) ||
         (view.is_read_only() &&
          revocations_.is_revoked(get_series_id(disk), get_series_index(disk), view));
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

const pb::DiskView& AccessControl::get_view(DiskId disk) const {
  return owners_.at(disk).get_view();
}

IoStatus AccessControl::check_request(const IoRequest& request,
                                      const std::string& host_name) const {
  if (const IoStatus status = check_session(request.disk, request.session, host_name);
      status != IoStatus::kOk) {
    return status;
  }
  const pb::DiskView& view = get_view(request.disk);
  const pb::LayerTable& table = history_.get_layers().get_table(request.disk);
  if (view.ancestors().empty() && table.sealed_layer() == 0 && table.released().empty()) {
    return IoStatus::kOk;
  }
  if (!is_view_intact(request.disk, view) ||
      (view.is_read_only() && changes_data(request.operation))) {
    return IoStatus::kFenced;
  }
  return get_layer(request.offset) < table.sealed_layer() ? IoStatus::kSealed : IoStatus::kOk;
}

IoStatus AccessControl::check_session(DiskId disk, Session session,
                                      const std::string& host_name) const {
  const Session fence = store_.get_fence(disk);
  if (session < fence && is_enforced(SafetyRule::kCheckFence)) {
    return IoStatus::kFenced;
  }
  const auto owner = owners_.find(disk);
  const bool is_open =
      owner != owners_.end() && (session <= fence || owner->second.get_view().is_read_only()) &&
      owner->second.attach_epoch == session.attach_epoch && owner->second.host_name == host_name;
  return is_open ? IoStatus::kOk : IoStatus::kNotOpen;
}

void AccessControl::handle_joined() {
  has_joined_ = true;
  revocations_.save_revocations(get_revocation_sequence());
}

uint32_t AccessControl::get_minimum_attach_epoch(DiskId disk) const {
  return std::max(store_.get_fence(disk).attach_epoch, revocations_.get_minimum_attach_epoch(disk));
}

std::string AccessControl::get_owner_name(DiskId disk) const {
  const auto owner = owners_.find(disk);
  const bool is_current =
      owner != owners_.end() && owner->second.attach_epoch == store_.get_fence(disk).attach_epoch;
  return is_current ? owner->second.host_name : "";
}

void AccessControl::poll() {
  drop_expired_readers();
  if (!secret_.empty()) {
    read_revocations();
    return;
  }
  metadata_.read({.start_key = std::string(kSecretKey)},
                 lifetime_.guard([this](Result<std::vector<MetadataEntry>> entries) {
                   if (entries && !entries->empty()) {
                     secret_ = std::move(entries->front().value);
                   }
                   poll_timer_.start_after(secret_.empty() ? kLoadRetryDelay : Duration::zero());
                 }));
}

void AccessControl::read_revocations() {
  metadata_.read(revocation_cursor_.get_page(),
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   if (entries) {
                     handle_revocations(*entries);
                   } else {
                     poll_timer_.start_after(is_loaded_ ? kPollInterval : kLoadRetryDelay);
                   }
                 }));
}

void AccessControl::handle_revocations(const std::vector<MetadataEntry>& entries) {
  on_polled_();
  for (const MetadataEntry& entry : entries) {
    if (pb::Revocation revocation; revocation.ParseFromString(entry.value)) {
      apply_revocation(revocation);
    } else {
      spdlog::error("ignoring the malformed revocation at key {}", entry.key);
    }
  }
  const bool has_more = revocation_cursor_.advance_page(entries);
  if (has_joined_) {
    revocations_.save_revocations(get_revocation_sequence());
  }
  is_loaded_ = is_loaded_ || !has_more;
  poll_timer_.start_after(has_more ? Duration::zero() : kPollInterval);
}

void AccessControl::apply_revocation(const pb::Revocation& revocation) {
  const auto drop_revoked_owner = [this](DiskId disk) {
    if (const auto owner = owners_.find(disk);
        owner != owners_.end() &&
        is_revoked(disk, owner->second.attach_epoch, owner->second.get_view())) {
      owners_.erase(owner);
    }
  };
  revocations_.add_revocation(revocation);
  drop_revoked_owner(revocation.disk());
  if (revocation.has_read_snapshot()) {
    for (const auto& [open_time, reader] : reader_open_times_) {
      if (get_series_id(reader) == revocation.disk()) {
        drop_revoked_owner(reader);
      }
    }
  }
}

}  // namespace flowdisk
