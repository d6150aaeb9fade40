#include "store/compactor.h"

#include <algorithm>

namespace flowdisk::store {
namespace {

/// A round takes this fraction of the occupied segments, so the scan visits about 50 entries (at
/// 5 ns each) for each block that it moves.
constexpr uint64_t kSegmentsPerVictim = 32;
constexpr size_t kMinVictimCount = 2;
/// A damaged segment is fragmented if over this fraction of it is neither live nor allocatable.
constexpr uint64_t kWasteDivisor = 8;
constexpr size_t kEntriesPerScanStep = 32768;
constexpr size_t kMaxCandidatesPerStep = 512;
constexpr uint64_t kMaxStepBytes = 256 * kKiB;

}  // namespace

std::vector<Compactor::Choice> Compactor::list_choices() {
  // A victim must not gain entries after the scan.
  log_.release_allocation_segment();
  const SegmentTable& segments = state_.get_segments();
  std::vector<bool> is_in_log(segments.get_high_water_mark());
  for (const LogSegment& log_segment : log_.get_log_segments()) {
    is_in_log[log_segment.segment] = true;
  }
  std::vector<uint64_t> unreadable_bytes(is_in_log.size());
  for (const IndexedEntry& block : block_io_.list_unreadable_blocks()) {
    unreadable_bytes[segments.get_geometry().get_segment(block.entry.get_data_offset())] +=
        block.entry.get_block().length + kMaxBlockSectors * kMaxEntryLogBytes;
  }
  std::vector<Choice> choices;
  for (SegmentId segment = 1; segment < is_in_log.size(); ++segment) {
    if (const uint64_t live_bytes = segments.get_live_bytes(segment);
        !is_in_log[segment] && live_bytes > 0) {
      choices.push_back({live_bytes, segment, unreadable_bytes[segment]});
    }
  }
  return choices;
}

bool Compactor::start_round(uint64_t max_live_bytes, Placement placement) {
  std::vector<Choice> choices = list_choices();
  std::erase_if(choices, [&](const Choice& choice) {
    return choice.live_bytes > max_live_bytes || choice.unreadable_bytes > 0;
  });
  return select_victims(
      std::move(choices),
      std::max(kMinVictimCount, state_.get_segments().get_occupied_count() / kSegmentsPerVictim),
      placement);
}

bool Compactor::start_round_around_damage(bool may_use_segment) {
  const SegmentTable& segments = state_.get_segments();
  const uint64_t segment_bytes = segments.get_geometry().segment_bytes;
  std::vector<Choice> intact_choices;
  std::vector<Choice> fragmented_choices;
  uint64_t total_free_bytes = 0;
  for (const Choice& choice : list_choices()) {
    if (choice.unreadable_bytes == 0) {
      intact_choices.push_back(choice);
      continue;
    }
    uint64_t free_bytes = 0;
    for (const ByteRange range : segments.list_unreferenced_pages(choice.segment)) {
      free_bytes += range.length - range.length % kUnitBytes;
    }
    total_free_bytes += free_bytes;
    if (choice.live_bytes > choice.unreadable_bytes &&
        choice.live_bytes + free_bytes + segment_bytes / kWasteDivisor < segment_bytes) {
      fragmented_choices.push_back(choice);
    }
  }
  // Twice the victim's size, because the page allocator skips some of the room.
  return (total_free_bytes >= 2 * segment_bytes &&
          select_victims(std::move(intact_choices), 1, Placement::kOutOfLine)) ||
         (may_use_segment && select_victims(std::move(fragmented_choices), 1, Placement::kInline));
}

bool Compactor::select_victims(std::vector<Choice> choices, size_t max_count, Placement placement) {
  const size_t victim_count = std::min(choices.size(), max_count);
  if (victim_count == 0) {
    return false;
  }
  SegmentTable& segments = state_.get_segments();
  std::partial_sort(choices.begin(), choices.begin() + victim_count, choices.end());
  victims_by_segment_.resize(segments.get_high_water_mark());
  for (const Choice& choice : std::span(choices).first(victim_count)) {
    segments.pin(choice.segment);
    victims_by_segment_[choice.segment] = &victims_.emplace_back(choice.segment);
  }
  placement_ = placement;
  next_key_ = {};
  return true;
}

void Compactor::run_step(Callback<void(MaintenanceCost)> on_done) {
  if (!victims_by_segment_.empty()) {
    scan_index();
  }
  BlockBatch batch = victims_by_segment_.empty() ? collect_batch() : BlockBatch();
  if (batch.get_parts().empty()) {
    log_.wait_for_commit(0, [on_done = std::move(on_done)]() mutable { on_done({}); });
    return;
  }
  ++read_count_;
  block_io_.read(
      std::move(batch), 0,
      [this, on_done = std::move(on_done)](const Result<>& result,
                                           const BlockBatch& blocks) mutable {
        --read_count_;
        const MaintenanceCost cost{count_units(blocks.get_device_bytes()),
                                   result ? count_units(move_blocks(blocks)) : 0};
        log_.wait_for_backlog([cost, on_done = std::move(on_done)]() mutable { on_done(cost); });
      });
}

void Compactor::scan_index() {
  const Geometry& geometry = state_.get_segments().get_geometry();
  const auto add_candidate = [&](const IndexedEntry& visited) {
    const Entry& entry = visited.entry;
    const SegmentId segment = entry.has_data() ? geometry.get_segment(entry.get_data_offset()) : 0;
    if (segment < victims_by_segment_.size() && victims_by_segment_[segment] != nullptr) {
      victims_by_segment_[segment]->candidates.push_back(
          {visited.disk, entry.sector, entry.get_sector_count(), visited.group,
           static_cast<uint32_t>(entry.get_data_offset() - geometry.get_start(segment))});
    }
    return true;
  };
  size_t visited_count = 0;
  state_.get_index().visit(next_key_, kIndexEnd, [&](const IndexedEntry& visited) {
    if (++visited_count > kEntriesPerScanStep) {
      next_key_ = visited.get_start_key();
      return false;
    }
    return add_candidate(visited);
  });
  if (visited_count <= kEntriesPerScanStep) {
    // Last, because entries have moved there from the index during the scan.
    state_.get_retained().visit({}, kIndexEnd, add_candidate);
    victims_by_segment_.clear();
  }
}

BlockBatch Compactor::collect_batch() {
  SegmentTable& segments = state_.get_segments();
  const Geometry& geometry = segments.get_geometry();
  Victim& victim = victims_.front();
  if (!std::exchange(victim.is_sorted, true)) {
    std::ranges::sort(victim.candidates, std::greater(), &Candidate::segment_offset);
  }
  // The steps in progress together stay within one segment of the log's reserve.
  const uint64_t step_bytes = std::min(kMaxStepBytes, geometry.segment_bytes / kMaxReadCount);
  BlockBatch batch;
  for (size_t count = 0; count < kMaxCandidatesPerStep && !victim.candidates.empty() &&
                         batch.get_device_bytes() < step_bytes;
       ++count) {
    const Candidate candidate = victim.candidates.back();
    victim.candidates.pop_back();
    const IndexKey start{candidate.group, candidate.disk, candidate.sector};
    const IndexKey end{start.group, start.disk, start.sector + candidate.sector_count};
    state_.visit_all_versions(start, end, [&](const IndexedEntry& visited) {
      if (visited.entry.has_data() &&
          geometry.get_segment(visited.entry.get_data_offset()) == victim.segment) {
        batch.add(visited);
      }
    });
  }
  if (victim.candidates.empty()) {
    segments.unpin(victim.segment);
    victims_.pop_front();
  }
  return batch;
}

uint64_t Compactor::move_blocks(const BlockBatch& batch) {
  // Look up everything first: the moves may free the victim and append to it again.
  std::vector<std::pair<IndexedEntry, Buffer>> moves;
  for (const BlockBatch::Part& part : batch.get_parts()) {
    if (!part.is_intact) {
      continue;
    }
    const Entry& entry = part.source.entry;
    for (const IndexedEntry& current :
         state_.find_references(part.source, entry.sector, entry.get_end())) {
      moves.emplace_back(
          current, batch.get_data(part).slice((current.entry.sector - entry.sector) * kSectorBytes,
                                              current.entry.get_data_bytes()));
    }
  }
  uint64_t moved_bytes = 0;
  for (const auto& [target, data] : moves) {
    block_io_.write(target, data, placement_);
    moved_bytes += data.size();
  }
  return moved_bytes;
}

}  // namespace flowdisk::store
