#include "replication/replicated_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "base/byte_ranges.h"
#include "base/safety_rule.h"
#include "placement/merge.h"
#include "placement/pool_version.h"
#include "protocol/lease.h"
#include "protocol/session_codec.h"

namespace flowdisk {
namespace {

constexpr Duration kIdleCheckInterval = 1ms;
constexpr uint32_t kMaxCounter = std::numeric_limits<uint32_t>::max();

/// `fragment` waits in the session. Any other such wait ends by itself, and keeps its order.
void report_stall_without_live_data(const PoolView& pool, const Fragment& fragment) {
  if (fragment.schedule.on_stalled != nullptr && pool.map &&
      !has_live_data(*pool.map, pool.map->groups(fragment.location.group))) {
    (*fragment.schedule.on_stalled)();
  }
}

}  // namespace

ReplicatedSession::ReplicatedSession(PoolView& pool, SessionOptions options,
                                     Callback<void(ReplicatedSession*)> on_destroy)
    : pool_(pool),
      options_(std::move(options)),
      on_destroy_(std::move(on_destroy)),
      session_{options_.attach_epoch, options_.counter,
               static_cast<uint32_t>(pool.loop.generate_random())} {
  if (pool_.map) {
    open_groups();
  }
}

void ReplicatedSession::submit(Fragment fragment) {
  const GroupId group = fragment.location.group;
  if (is_fenced_) {
    fail_fragment(std::move(fragment), IoResult::kFenced);
  } else if (!is_group_ready(group) || must_wait_for_repair(fragment)) {
    report_stall_without_live_data(pool_, fragment);
    waiting_fragments_[group].push_back(std::move(fragment));
  } else {
    has_sent_fragment_ = true;
    send_fragment(std::move(fragment));
  }
}

void ReplicatedSession::send_fragment(Fragment fragment) {
  if (fragment.operation == Operation::kBlockStatus) {
    // The allocation map answers the rest of that request, in any group.
    late_writes_.stop();
  }
  late_writes_.record_access(fragment.location);
  if (deferred_repair_->overlaps(fragment.location)) {
    if (fragment.operation == Operation::kRead) {
      return deferred_repair_->repair_before_read(
          std::move(fragment), [this](Fragment read) { submit(std::move(read)); });
    }
    if (changes_data(fragment.operation)) {
      deferred_repair_->track_write(fragment);
    }
  }
  space_gate_->submit(std::move(fragment));
}

bool ReplicatedSession::must_wait_for_repair(const Fragment& fragment) const {
  const auto [group, range] = fragment.location;
  const auto unrepaired = unrepaired_ranges_.find(group);
  if (unrepaired == unrepaired_ranges_.end()) {
    return false;
  }
  const auto next = std::ranges::upper_bound(unrepaired->second, range.offset, {}, &ByteRange::end);
  if (next != unrepaired->second.end() && next->overlaps(range)) {
    return true;
  }
  // Overlapping writes keep their order.
  const auto waiting = waiting_fragments_.find(group);
  return changes_data(fragment.operation) && waiting != waiting_fragments_.end() &&
         std::ranges::any_of(waiting->second, [&](const Fragment& other) {
           return changes_data(other.operation) && other.location.range.overlaps(range);
         });
}

void ReplicatedSession::report_overdue(GroupId group) {
  pb::ClientMessage message;
  pb::OverdueReport& report = *message.mutable_overdue_report();
  report.set_disk(options_.disk);
  encode_session(session_, report.mutable_session());
  report.set_group(group);
  for (const pb::Member& member : pool_.map->groups(group).members()) {
    pool_.links[member.server()]->send_message(message);
  }
}

void ReplicatedSession::raise_counter(Task on_raised) {
  options_.on_exclusive = std::move(on_raised);
  options_.is_predecessor_released = true;
  options_.recorded_counter = kMaxCounter;
  // The session has started, so a refusal ends it.
  has_sent_fragment_ = true;
  ready_groups_.assign(ready_groups_.size(), false);
  reopen_timer_.start_soon();
  sealer_.reset();
  failure_timer_.start_soon();
}

Result<> ReplicatedSession::check_can_freeze() const {
  const auto fail = [](std::string_view cause) {
    return make_error(ErrorCode::kUnavailable, "{}", cause);
  };
  if (is_fenced_) {
    return fail("is fenced");
  }
  if (!replicator_ || open_timer_.is_pending() || reopen_timer_.is_pending() ||
      exclusive_group_count_ < ready_groups_.size() || !is_upgrade_finalized(*pool_.map)) {
    return fail("waits for its servers");
  }
  if (on_sealed_) {
    return fail(
        "waits for its servers to complete and record the writes before an earlier attempt");
  }
  if (options_.view.is_read_only() || replicator_->get_top_layer() == kMaxLayer) {
    return fail("has no layer left");
  }
  // A snapshot's readers repair nothing, so they would see each copy's own version.
  if (!unrepaired_ranges_.empty()) {
    return fail("repairs the writes that an earlier session has left in doubt");
  }
  if (deferred_repair_->get_sector_count() > 0) {
    return fail(
        fmt::format("has {} sectors in doubt that no server can read; overwrite or trim them",
                    deferred_repair_->get_sector_count()));
  }
  return {};
}

void ReplicatedSession::freeze_layer(uint64_t size_bytes,
                                     Callback<void(std::optional<LayerId>)> on_sealed) {
  FLOWDISK_CHECK(check_can_freeze().has_value());
  const LayerId layer = replicator_->get_top_layer();
  on_sealed_ = std::move(on_sealed);
  // A snapshot reads every sector. A late write may be in the new top layer too.
  late_writes_.stop();
  replicator_->raise_top_layer(layer + 1);
  pb::OpenRequest request = create_open_request();
  request.set_top_layer(layer + 1);
  request.set_frozen_size_bytes(size_bytes);
  sealer_.emplace(pool_, *replicator_, std::move(request),
                  LayerSealer::Callbacks{.on_refused = [this] { lose_disk(); },
                                         .on_sealed = [this, layer] { handle_sealed(layer); }});
}

void ReplicatedSession::handle_sealed(LayerId layer) {
  // A fenced session has abandoned its writes.
  if (!is_fenced_) {
    sealer_.reset();
    sealed_layer_ = std::max<LayerId>(sealed_layer_, layer + 1);
    std::exchange(on_sealed_, nullptr)(layer);
  }
}

void ReplicatedSession::handle_predecessor_release() {
  options_.is_predecessor_released = true;
  for (FencedGroup& fenced : fenced_groups_) {
    fenced.lease_expiry = {};
    lease_timer_.start_soon();
  }
}

void ReplicatedSession::reopen_when_idle() {
  if (is_fenced_) {
    return;
  }
  if (!replicator_->is_idle() || !space_gate_->is_idle()) {
    reopen_timer_.start_after(kIdleCheckInterval);
    return;
  }
  ++session_.counter;
  open_groups();
}

bool ReplicatedSession::is_idle() const {
  return waiting_fragments_.empty() && failed_fragments_.empty() &&
         (!replicator_ || (replicator_->is_idle() && space_gate_->is_idle()));
}

void ReplicatedSession::handle_map() {
  for (const auto& [group, fragments] : waiting_fragments_) {
    for (const Fragment& fragment : fragments) {
      report_stall_without_live_data(pool_, fragment);
    }
  }
  if (!replicator_) {
    open_groups();
    return;
  }
  if (opener_) {
    opener_->handle_map();
  }
  if (sealer_) {
    sealer_->handle_map();
  }
  late_writes_.handle_map(*pool_.map);
  replicator_->handle_map();
}

void ReplicatedSession::handle_late_write(const pb::LateWrite& write) {
  const GroupId group = write.group();
  const ByteRange range{write.offset(), write.length()};
  // A replay may have a later write of the same sectors, and a lower layer may be a snapshot's.
  if (write.disk() != options_.disk || is_fenced_ || !is_group_ready(group) ||
      replicator_->is_replaying() || replicator_->get_replay_count() > 0 ||
      get_layer(range) != replicator_->get_top_layer() ||
      (!write.data().empty() && write.data().size() != range.length)) {
    return;
  }
  const Buffer data = Buffer::copy_from(std::as_bytes(std::span(write.data())));
  const ByteRange plain_range = strip_layer(range);
  for (const ByteRange part :
       late_writes_.list_unaccessed_ranges({group, plain_range}, decode_session(write.session()))) {
    // The repair of a write in doubt must not follow the rewrite.
    if (must_wait_for_repair({.location = {group, part}}) ||
        deferred_repair_->overlaps({group, part})) {
      continue;
    }
    spdlog::info(
        "rewriting {} bytes of disk {:x} at offset {} of group {}, which only a returning "
        "server had",
        part.length, options_.disk, part.offset, group);
    late_writes_.record_access({group, part});
    std::vector<ByteRange>& unrepaired = unrepaired_ranges_[group];
    unrepaired.push_back(part);
    unrepaired = merge_ranges(std::move(unrepaired));
    allocation_map_.set_repairing(group, true);
    repair_->rewrite_range(
        group, move_to_layer(part, get_layer(range)),
        data.empty() ? Buffer() : data.slice(part.offset - plain_range.offset, part.length));
  }
}

pb::OpenRequest ReplicatedSession::create_open_request() const {
  pb::OpenRequest request;
  request.set_disk(options_.disk);
  encode_session(session_, request.mutable_session());
  request.set_token(options_.token);
  if (options_.view.ByteSizeLong() > 0) {
    *request.mutable_view() = options_.view;
  }
  if (options_.limit_record.ByteSizeLong() > 0 && is_upgrade_finalized(*pool_.map)) {
    *request.mutable_limit_record() = options_.limit_record;
  }
  return request;
}

void ReplicatedSession::publish_rates(const pb::LimitRecord::Rates& rates) {
  *options_.limit_record.mutable_rates() = rates;
  publish_limit_record();
}

bool ReplicatedSession::announce_large_requests() {
  if (!is_upgrade_finalized(*pool_.map)) {
    return true;
  }
  if (!options_.limit_record.has_large_requests()) {
    options_.limit_record.set_has_large_requests(true);
    publish_limit_record();
  }
  return opener_ && opener_->is_limit_record_stored();
}

void ReplicatedSession::publish_limit_record() {
  if (opener_ && !is_fenced_ && is_upgrade_finalized(*pool_.map)) {
    opener_->set_limit_record(options_.limit_record);
  }
}

void ReplicatedSession::open_groups() {
  ready_groups_.assign(pool_.map->groups_size(), false);
  fenced_groups_.clear();
  unrepaired_ranges_.clear();
  exclusive_group_count_ = 0;
  allocation_map_.clear();
  late_writes_ = {};
  const LayerId top_layer = replicator_ ? replicator_->get_top_layer() : options_.first_layer;
  replicator_.emplace(
      pool_, options_.disk, session_, options_.renewed_attach_epoch, allocation_map_, change_map_,
      Replicator::Callbacks{.on_fenced = [this] { lose_disk(); },
                            .on_not_open = [this](ServerId server) { opener_->reopen(server); },
                            .on_seal_progress =
                                [this] {
                                  if (sealer_) {
                                    sealer_->handle_progress();
                                  }
                                }});
  replicator_->raise_top_layer(top_layer);
  space_gate_.emplace(pool_, options_, *replicator_, allocation_map_,
                      std::bind_front(&ReplicatedSession::fail_fragment, this));
  deferred_repair_.emplace(pool_.loop, *replicator_);
  repair_.emplace(pool_, *replicator_, *deferred_repair_,
                  [this](GroupId group) { handle_group_repaired(group); });
  pb::OpenRequest request = create_open_request();
  if (is_upgrade_finalized(*pool_.map) && !options_.view.is_read_only()) {
    request.mutable_stored_log();
  }
  opener_.emplace(
      pool_, std::move(request),
      SessionOpener::Callbacks{
          .on_group_fenced = std::bind_front(&ReplicatedSession::handle_group_fenced, this),
          .on_refused = [this](Session fence) { handle_refusal(fence); },
          .on_opened = std::bind_front(&ReplicatedSession::handle_opened, this)});
}

void ReplicatedSession::handle_opened(ServerId server, const pb::OpenReply& reply) {
  if (reply.has_limit_record() && options_.on_limit_record) {
    options_.on_limit_record(reply.limit_record());
  }
  LayerId top_layer = std::min<uint32_t>(reply.top_layer(), kMaxLayer);
  for (const pb::InDoubtRange& range : reply.in_doubt_ranges()) {
    top_layer = std::max(top_layer, std::min(get_layer(range.offset()), kMaxLayer));
  }
  replicator_->raise_top_layer(top_layer);
  sealed_layer_ =
      std::max<LayerId>(sealed_layer_, std::min<uint32_t>(reply.sealed_layer(), top_layer));
  const Session previous_fence = decode_session(reply.fence());
  // The server may have the fence from an earlier request, or from another server.
  if (const Session predecessor =
          reply.has_predecessor() ? decode_session(reply.predecessor()) : previous_fence;
      predecessor != session_) {
    late_writes_.record_previous_fence(server, reply.map_epoch(), predecessor);
  }
  replicator_->owe_watermark(server);
  replicator_->start_replays();
  if (previous_fence != session_ && previous_fence.attach_epoch == session_.attach_epoch &&
      previous_fence.counter > options_.recorded_counter && options_.on_unknown_predecessor) {
    options_.recorded_counter = kMaxCounter;
    options_.on_unknown_predecessor();
  }
}

void ReplicatedSession::handle_refusal(Session fence) {
  // Only a session that is still starting may take the disk from another process of this host.
  const bool is_starting =
      open_timer_.is_pending() || (!has_sent_fragment_ && !are_all_groups_fenced());
  if (is_fenced_ || !is_starting || fence.attach_epoch != session_.attach_epoch) {
    lose_disk();
    return;
  }
  session_.counter =
      std::max({session_.counter, fence.counter + 1, choose_first_counter(pool_.loop)});
  ready_groups_.clear();
  open_timer_.start_soon();
  if (options_.on_unknown_predecessor) {
    options_.on_unknown_predecessor();
  }
}

void ReplicatedSession::handle_group_fenced(GroupId group,
                                            const std::vector<ByteRange>& in_doubt_ranges) {
  const bool must_wait =
      !options_.is_predecessor_released && is_enforced(SafetyRule::kWaitForLeases);
  fenced_groups_.push_back(
      {group, must_wait ? pool_.loop.now() + kReadLeaseWait : Time{}, in_doubt_ranges});
  lease_timer_.start_no_later_than(fenced_groups_.front().lease_expiry);
}

void ReplicatedSession::repair_exclusive_groups() {
  if (is_fenced_ || open_timer_.is_pending()) {
    return;
  }
  // An owner that still runs could write to the unfenced groups, and the disk would have two
  // writers.
  if (!options_.is_predecessor_released && !are_all_groups_fenced()) {
    return;
  }
  for (; !fenced_groups_.empty(); fenced_groups_.pop_front()) {
    const FencedGroup& fenced = fenced_groups_.front();
    if (fenced.lease_expiry > pool_.loop.now()) {
      lease_timer_.start_at(fenced.lease_expiry);
      return;
    }
    ++exclusive_group_count_;
    repair_group(fenced);
    serve_group(fenced.group);
  }
  if (exclusive_group_count_ == ready_groups_.size() && options_.on_exclusive) {
    std::exchange(options_.on_exclusive, nullptr)();
  }
}

void ReplicatedSession::repair_group(const FencedGroup& fenced) {
  std::vector<ByteRange> ranges;
  std::vector<ByteRange> plain_ranges;
  late_writes_.start_group(*pool_.map, fenced.group);
  for (ByteRange rest : fenced.in_doubt_ranges) {
    while (rest.length > 0) {
      const ByteRange range{rest.offset,
                            std::min(rest.length, kMaxDiskBytes - strip_layer(rest).offset)};
      rest = {range.end(), rest.length - range.length};
      if (get_layer(range) >= sealed_layer_) {
        ranges.push_back(range);
        plain_ranges.push_back(strip_layer(range));
      }
    }
  }
  if (!ranges.empty()) {
    unrepaired_ranges_[fenced.group] = merge_ranges(std::move(plain_ranges));
    allocation_map_.set_repairing(fenced.group, true);
  }
  repair_->repair_group(fenced.group, ranges);
}

void ReplicatedSession::handle_group_repaired(GroupId group) {
  if (unrepaired_ranges_.erase(group) > 0 && replicator_->get_top_layer() > 0) {
    // The map has taken the repairs of lower layers for changes of the top layer.
    allocation_map_.drop_group(group);
  }
  allocation_map_.set_repairing(group, false);
  serve_group(group);
}

void ReplicatedSession::serve_group(GroupId group) {
  if (open_timer_.is_pending() || reopen_timer_.is_pending()) {
    return;
  }
  ready_groups_[group] = true;
  if (auto waiting = waiting_fragments_.extract(group)) {
    for (Fragment& fragment : waiting.mapped()) {
      submit(std::move(fragment));
    }
  }
  if (options_.on_group_ready) {
    ready_timer_.start_soon();
  }
}

void ReplicatedSession::fail_fragment(Fragment fragment, IoResult result) {
  failed_fragments_.emplace_back(std::move(fragment), result);
  failure_timer_.start_soon();
}

void ReplicatedSession::lose_disk() {
  is_fenced_ = true;
  deferred_repair_.reset();
  open_timer_.cancel();
  failure_timer_.start_soon();
  for (Fragment& fragment : replicator_->abandon_fragments()) {
    fail_fragment(std::move(fragment), IoResult::kFenced);
  }
  space_gate_->fail_fragments(IoResult::kFenced);
  for (auto& [group, fragments] : std::exchange(waiting_fragments_, {})) {
    for (Fragment& fragment : fragments) {
      fail_fragment(std::move(fragment), IoResult::kFenced);
    }
  }
}

void ReplicatedSession::deliver_failures() {
  if (is_fenced_) {
    opener_.reset();
    sealer_.reset();
  }
  for (auto& [fragment, result] : std::exchange(failed_fragments_, {})) {
    fragment.on_done(result, {});
  }
  if (on_sealed_ && !sealer_) {
    failure_timer_.start_soon();
    std::exchange(on_sealed_, nullptr)(std::nullopt);
  } else if (is_fenced_ && failed_fragments_.empty() && options_.on_fenced) {
    std::exchange(options_.on_fenced, nullptr)();
  }
}

}  // namespace flowdisk
