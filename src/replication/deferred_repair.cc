#include "replication/deferred_repair.h"

#include <memory>

namespace flowdisk {
namespace {

constexpr Duration kPassInterval = 1s;

}  // namespace

void DeferredRepair::add_sector(GroupId group, uint64_t offset, LayerId layer) {
  LayerId& highest_layer = sectors_[{group, offset}];
  highest_layer = std::max(highest_layer, layer);
  if (!std::exchange(is_retrying_, true)) {
    retry_timer_.start_after(kPassInterval);
  }
}

bool DeferredRepair::overlaps(const Striping::Location& location) const {
  const auto next = sectors_.lower_bound({location.group, location.range.offset});
  return next != sectors_.end() && next->first < Sector(location.group, location.range.end());
}

void DeferredRepair::track_write(Fragment& write) {
  // The sector may be in doubt in a lower layer, which only some members have.
  write.needs_tombstone = replicator_.get_top_layer() > 0;
  write.on_done = [this, location = write.location, on_done = std::move(write.on_done)](
                      IoResult result, Buffer data) mutable {
    if (result == IoResult::kOk) {
      sectors_.erase(sectors_.lower_bound({location.group, location.range.offset}),
                     sectors_.lower_bound({location.group, location.range.end()}));
    }
    on_done(result, std::move(data));
  };
}

void DeferredRepair::repair_before_read(Fragment read, Callback<void(Fragment)> resubmit) {
  Fragment source{.location = read.location,
                  .schedule = read.schedule,
                  .weight = read.weight,
                  .flags = read.flags};
  // The data is not returned: another read may have rewritten the other copy's contents meanwhile.
  auto finish = [read = std::move(read), resubmit = std::move(resubmit)](IoResult result) mutable {
    if (result == IoResult::kOk) {
      resubmit(std::move(read));
    } else {
      read.on_done(result, {});
    }
  };
  source.on_done = [this, location = source.location, finish = std::move(finish)](
                       IoResult result, const Buffer& data) mutable {
    if (result == IoResult::kOk) {
      rewrite_sectors(location, data, std::move(finish));
    } else {
      finish(result);
    }
  };
  replicator_.submit(std::move(source));
}

void DeferredRepair::retry_next_sector() {
  const auto next = sectors_.lower_bound(retry_position_);
  if (next == sectors_.end()) {
    retry_position_ = {};
    is_retrying_ = !sectors_.empty();
    if (is_retrying_) {
      retry_timer_.start_after(kPassInterval);
    }
    return;
  }
  const Striping::Location location{next->first.first, {next->first.second, kSectorBytes}};
  retry_position_ = {location.group, location.range.end()};
  const auto finish = [this](IoResult result) {
    if (result != IoResult::kFenced) {
      retry_timer_.start_soon();
    }
  };
  replicator_.submit({.location = location,
                      .on_done =
                          [this, location, finish](IoResult result, const Buffer& data) {
                            if (result == IoResult::kOk) {
                              rewrite_sectors(location, data, finish);
                            } else {
                              finish(result);
                            }
                          }},
                     replicator_.get_top_layer());
}

void DeferredRepair::rewrite_sectors(const Striping::Location& location, const Buffer& data,
                                     Callback<void(IoResult)> on_done) {
  // A write of this session that is complete has removed its sectors, and one that starts later
  // has a higher sequence.
  std::vector<Fragment> writes;
  for (uint64_t offset = 0; offset < location.range.length; offset += kSectorBytes) {
    const Striping::Location sector{location.group, {location.range.offset + offset, kSectorBytes}};
    if (overlaps(sector) && !replicator_.has_pending_write(sector)) {
      writes.push_back({.operation = data.empty() ? Operation::kZero : Operation::kWrite,
                        .location = sector,
                        .data = data.empty() ? Buffer() : data.slice(offset, kSectorBytes)});
    }
  }
  if (writes.empty()) {
    return on_done(IoResult::kOk);
  }
  struct Progress {
    size_t pending_count;
    Callback<void(IoResult)> on_done;
  };
  const auto progress = std::make_shared<Progress>(writes.size(), std::move(on_done));
  for (Fragment& write : writes) {
    // A write fails only if the session is fenced, and then all later ones do.
    write.on_done = [progress](IoResult result, const Buffer&) {
      if (--progress->pending_count == 0) {
        progress->on_done(result);
      }
    };
    write.schedule.deadline = loop_.now();
    const LayerId layer = sectors_.at({write.location.group, write.location.range.offset});
    track_write(write);
    replicator_.submit(std::move(write), layer);
  }
}

}  // namespace flowdisk
