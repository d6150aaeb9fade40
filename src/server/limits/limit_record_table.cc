#include "server/limits/limit_record_table.h"

#include "protocol/session_codec.h"
#include "qos/rate_budget.h"

namespace flowdisk {
namespace {

/// A deposed session replies for less than a window, and its last reply counts for another.
constexpr Duration kLargeRequestLifetime = 2 * kLedgerWindow;
constexpr size_t kMaxRatesBytes = 128;

}  // namespace

void LimitRecordTable::exchange_record(const pb::OpenRequest& request, pb::OpenReply& reply,
                                       Time now) {
  if (!request.has_limit_record() && !entries_.contains(request.disk())) {
    return;
  }
  Entry& entry = entries_[request.disk()];
  const pb::LimitRecord& record = request.limit_record();
  const Session session = decode_session(request.session());
  if (std::exchange(entry.attach_epoch, session.attach_epoch) != session.attach_epoch) {
    entry.rates.Clear();
  }
  if (entry.rates.revision() > record.rates().revision()) {
    *reply.mutable_limit_record()->mutable_rates() = entry.rates;
  } else if (record.rates().ByteSizeLong() <= kMaxRatesBytes) {
    entry.rates = record.rates();
  }
  if (entry.large_request_session != session && entry.large_request_end_time > now) {
    entry.large_request_end_time =
        std::min(entry.large_request_end_time, now + kLargeRequestLifetime);
    reply.mutable_limit_record()->set_has_large_requests(true);
  }
  if (record.has_large_requests()) {
    entry.large_request_session = session;
    entry.large_request_end_time = Time::max();
  }
}

}  // namespace flowdisk
