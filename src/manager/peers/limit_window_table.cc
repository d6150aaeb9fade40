#include "manager/peers/limit_window_table.h"

#include "protocol/host_state.pb.h"
#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// A host that misses a forced detachment replies until the servers have polled the revocation and
/// its ownership lease has ended, which take 1 s each.
constexpr Duration kWindowLifetime = kLedgerWindow + 2s;

}  // namespace

LimitWindowTable::LimitWindowTable(EventLoop& loop, const Catalog& catalog)
    : loop_(loop),
      catalog_(catalog),
      unknown_end_time_(catalog.get_disks().empty() ? loop.now() : loop.now() + kWindowLifetime) {}

bool LimitWindowTable::is_limited(const pb::DiskRecord& disk) const {
  const pb::FlowPolicy& rates = catalog_.get_configured_rates(disk);
  return rates.limit() != 0 || rates.bandwidth_bytes() != 0;
}

LimitWindowTable::Window& LimitWindowTable::extend_window(const std::string& name) {
  Window& window = windows_[name];
  window.end_time = loop_.now() + kWindowLifetime;
  expiry_timer_.start_no_later_than(window.end_time);
  return window;
}

void LimitWindowTable::handle_disk_changed(const pb::DiskRecord* before,
                                           const pb::DiskRecord* after) {
  if (before == nullptr || !is_limited(*before)) {
    return;
  }
  if (!before->host().empty() && (after == nullptr || after->host().empty())) {
    Window& window = extend_window(before->name());
    window = {.end_time = window.end_time,
              .disk = before->id(),
              .host = before->host(),
              .attach_epoch = before->attach_epoch(),
              .limiter_state = {}};
    names_[before->id()] = before->name();
  } else if (after != nullptr && after->policy_name() != before->policy_name() &&
             (!before->host().empty() || loop_.now() < unknown_end_time_)) {
    extend_window(before->name()).limiter_state.reset();
  }
}

void LimitWindowTable::handle_status(const std::string& host, const pb::AttachmentStatus& status) {
  const std::string* name = find_value(names_, status.disk());
  Window* window = name != nullptr ? find_value(windows_, *name) : nullptr;
  if (window != nullptr && window->disk == status.disk() && window->host == host &&
      status.state() == pb::AttachmentStatus::RELEASED &&
      status.released_attach_epoch() == window->attach_epoch) {
    window->limiter_state = status.limiter_state();
  }
}

std::string LimitWindowTable::find_limiter_state(const pb::DiskRecord& disk,
                                                 bool is_predecessor_released) const {
  const Window* window = find_value(windows_, disk.name());
  // Under an earlier leader, the disk may have replaced another one, or changed its policy.
  const bool may_have_window = disk.lineage() != 0 || is_reader(disk) || !is_predecessor_released;
  const Time end_time = window != nullptr ? window->end_time
                        : may_have_window ? unknown_end_time_
                                          : Time::min();
  if (end_time <= loop_.now() || !is_limited(disk)) {
    return "";
  }
  if (window != nullptr && window->limiter_state) {
    return *window->limiter_state;
  }
  pb::LimiterState state;
  state.set_lead_us(std::min(end_time - loop_.now(), kLedgerWindow) / 1us);
  state.set_ledger_token("");
  return state.SerializeAsString();
}

void LimitWindowTable::expire_windows() {
  std::erase_if(windows_,
                [this](const auto& entry) { return entry.second.end_time <= loop_.now(); });
  absl::erase_if(names_, [this](const auto& entry) { return !windows_.contains(entry.second); });
  if (!windows_.empty()) {
    expiry_timer_.start_after(kWindowLifetime);
  }
}

}  // namespace flowdisk
