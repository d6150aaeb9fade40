#include "server/requests/access_control.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/safety_rule.h"
#include "protocol/attachment_token.h"
#include "protocol/metadata_keys.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLoadRetryDelay = 100ms;
constexpr size_t kRevocationPageSize = 1024;

}  // namespace

AccessControl::AccessControl(EventLoop& loop, MetadataStore& metadata, BlockStore& store)
    : metadata_(metadata),
      store_(store),
      next_revocation_key_(kRevocationPrefix),
      poll_timer_(loop, [this] { poll(); }) {}

Result<> AccessControl::open_session(const pb::OpenRequest& request, const std::string& host_name) {
  const DiskId disk = request.disk();
  const Session session = decode_session(request.session());
  if (!verify_attachment_token(request.token(), secret_, disk, session.attach_epoch, host_name)) {
    return make_error(ErrorCode::kPermissionDenied, "the attachment token is invalid");
  }
  const Session fence = store_.get_fence(disk);
  if (is_enforced(SafetyRule::kCheckFence)) {
    if (session.attach_epoch < revocations_.get_minimum_attach_epoch(disk)) {
      return make_error(ErrorCode::kPermissionDenied, "attach epoch {} is revoked",
                        session.attach_epoch);
    }
    if (session != fence && std::pair(session.attach_epoch, session.counter) <=
                                std::pair(fence.attach_epoch, fence.counter)) {
      return make_error(ErrorCode::kConflict, "session {}.{} owns the disk", fence.attach_epoch,
                        fence.counter);
    }
  }
  history_.raise_fence(disk, session);
  first_sessions_.try_emplace(disk, session);
  owners_[disk] = {session.attach_epoch, host_name};
  return {};
}

IoStatus AccessControl::check_session(DiskId disk, Session session,
                                      const std::string& host_name) const {
  const Session fence = store_.get_fence(disk);
  if (session < fence && is_enforced(SafetyRule::kCheckFence)) {
    return IoStatus::kFenced;
  }
  const auto owner = owners_.find(disk);
  const bool is_open = owner != owners_.end() && session <= fence &&
                       owner->second.attach_epoch == session.attach_epoch &&
                       owner->second.host_name == host_name;
  return is_open ? IoStatus::kOk : IoStatus::kNotOpen;
}

void AccessControl::handle_joined() {
  has_joined_ = true;
  revocations_.save_revocations();
}

uint32_t AccessControl::get_minimum_attach_epoch(DiskId disk) const {
  return std::max(store_.get_fence(disk).attach_epoch, revocations_.get_minimum_attach_epoch(disk));
}

uint64_t AccessControl::get_revocation_sequence() const {
  const std::string_view digits =
      std::string_view(next_revocation_key_).substr(kRevocationPrefix.size());
  uint64_t sequence = 0;
  std::from_chars(digits.begin(), digits.end(), sequence);
  return sequence;
}

std::string AccessControl::get_owner_name(DiskId disk) const {
  const auto owner = owners_.find(disk);
  const bool is_current =
      owner != owners_.end() && owner->second.attach_epoch == store_.get_fence(disk).attach_epoch;
  return is_current ? owner->second.host_name : "";
}

void AccessControl::poll() {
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
  metadata_.read({next_revocation_key_, std::string(kRevocationPrefixEnd), kRevocationPageSize},
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   if (!entries) {
                     poll_timer_.start_after(is_loaded_ ? kPollInterval : kLoadRetryDelay);
                     return;
                   }
                   for (const MetadataEntry& entry : *entries) {
                     if (pb::Revocation revocation; revocation.ParseFromString(entry.value)) {
                       apply_revocation(revocation);
                     } else {
                       spdlog::error("ignoring the malformed revocation at key {}", entry.key);
                     }
                     next_revocation_key_ = entry.key + '\0';
                   }
                   if (has_joined_) {
                     revocations_.save_revocations();
                   }
                   const bool has_more = entries->size() == kRevocationPageSize;
                   is_loaded_ = is_loaded_ || !has_more;
                   poll_timer_.start_after(has_more ? Duration::zero() : kPollInterval);
                 }));
}

void AccessControl::apply_revocation(const pb::Revocation& revocation) {
  const DiskId disk = revocation.disk();
  revocations_.add_revocation(revocation);
  if (const auto owner = owners_.find(disk);
      owner != owners_.end() &&
      owner->second.attach_epoch < revocations_.get_minimum_attach_epoch(disk)) {
    owners_.erase(owner);
  }
}

}  // namespace flowdisk
