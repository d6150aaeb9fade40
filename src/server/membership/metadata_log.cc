#include "server/membership/metadata_log.h"

namespace flowdisk {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLoadRetryDelay = 100ms;
constexpr size_t kPageEntryCount = 1024;

}  // namespace

MetadataLog::MetadataLog(EventLoop& loop, MetadataStore& metadata, std::string_view prefix,
                         Callbacks callbacks)
    : metadata_(metadata),
      callbacks_(std::move(callbacks)),
      unread_range_(make_prefix_range(prefix, kPageEntryCount)),
      poll_timer_(loop, [this] { read_page(); }) {}

void MetadataLog::request_poll() {
  is_poll_requested_ = true;
  if (poll_timer_.is_pending()) {
    poll_timer_.start_soon();
  }
}

void MetadataLog::read_page() {
  is_poll_requested_ = false;
  metadata_.read(unread_range_,
                 lifetime_.guard([this](const auto& entries) { handle_page(entries); }));
}

void MetadataLog::handle_page(const Result<std::vector<MetadataEntry>>& entries) {
  if (!entries) {
    poll_timer_.start_after(has_caught_up_ ? kPollInterval : kLoadRetryDelay);
    return;
  }
  for (const MetadataEntry& entry : *entries) {
    callbacks_.on_entry(entry);
    unread_range_.start_key = entry.key + '\0';
  }
  const bool has_more = entries->size() == kPageEntryCount;
  poll_timer_.start_after(has_more || is_poll_requested_ ? Duration::zero() : kPollInterval);
  has_caught_up_ = has_caught_up_ || !has_more;
  if (!has_more && callbacks_.on_caught_up) {
    callbacks_.on_caught_up();
  }
}

}  // namespace flowdisk
