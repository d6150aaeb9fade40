#include "frontend/write_run.h"

#include <algorithm>
#include <cstring>

namespace flowdisk::frontend {

std::vector<bool> find_started_writes(std::span<const Access> accesses) {
  std::vector<bool> may_have_started(accesses.size());
  for (size_t index = 0; index < accesses.size(); ++index) {
    const Access& access = accesses[index];
    bool is_free = changes_data(access.operation);
    for (size_t earlier = 0; earlier < index && is_free; ++earlier) {
      is_free = !accesses[earlier].conflicts_with(access) ||
                (may_have_started[earlier] && accesses[earlier].is_same_run(access));
    }
    may_have_started[index] = is_free;
  }
  return may_have_started;
}

std::vector<std::vector<LaterWrite>> find_later_writes(std::span<const Access> accesses) {
  const std::vector<bool> may_have_started = find_started_writes(accesses);
  std::vector<std::vector<LaterWrite>> later_writes(accesses.size());
  for (size_t index = 0; index < accesses.size(); ++index) {
    const ByteRange range = accesses[index].range;
    SectorMask remaining = may_have_started[index] && accesses[index].can_join_run()
                               ? compute_overlap_mask(range, range)
                               : SectorMask();
    for (size_t later = accesses.size() - 1; later > index && remaining.any(); --later) {
      if (may_have_started[later] && accesses[later].can_join_run()) {
        const SectorMask sectors = compute_overlap_mask(range, accesses[later].range) & remaining;
        visit_masked_ranges(range, sectors,
                            [&](ByteRange part) { later_writes[index].push_back({later, part}); });
        remaining &= ~sectors;
      }
    }
  }
  return later_writes;
}

void SectorOverlay::add_source(ByteRange source_range, ByteSpan data) {
  const SectorMask sectors = compute_overlap_mask(range_, source_range) & ~sectors_;
  visit_masked_ranges(range_, sectors, [&](ByteRange part) {
    if (data_.empty()) {
      data_ = Buffer::allocate(range_.length);
    }
    std::memcpy(data_.data() + (part.offset - range_.offset),
                data.subspan(part.offset - source_range.offset).data(), part.length);
  });
  sectors_ |= sectors;
}

Buffer SectorOverlay::fill_remaining_sectors(const Buffer& data) {
  if (sectors_.none()) {
    return data;
  }
  add_source(range_, data.span());
  return std::move(data_);
}

void WriteRunTable::add_write(const Request& write) {
  Member member{.access = write.access, .position = ++last_position_};
  visit_conflicts(write, [&](uint64_t /*id*/, Member& earlier) {
    earlier.has_successor = true;
    ++member.predecessor_count;
  });
  members_.emplace(get_key(write), std::move(member));
}

Buffer WriteRunTable::select_data(const Request& write, const Buffer& data) {
  Member& member = members_.at(get_key(write));
  if (member.predecessor_count > 0) {
    member.data = data;
  }
  if (!member.has_successor) {
    return data;
  }
  std::vector<const Member*> executed_writes;
  visit_conflicts(write, [&](uint64_t /*id*/, const Member& other) {
    if (other.position > member.position && !other.data.empty()) {
      executed_writes.push_back(&other);
    }
  });
  std::ranges::sort(executed_writes, std::greater(), &Member::position);
  SectorOverlay overlay(write.access.range);
  for (const Member* later : executed_writes) {
    overlay.add_source(later->access.range, later->data.span());
  }
  return overlay.fill_remaining_sectors(data);
}

bool WriteRunTable::hold_reply(const Request& write) {
  Member& member = members_.at(get_key(write));
  return member.is_held = member.predecessor_count > 0;
}

WriteRunTable::IdList WriteRunTable::remove_request(const Request& request) {
  IdList released_ids;
  const auto node = members_.extract(get_key(request));
  if (node && node.mapped().has_successor) {
    visit_conflicts(request, [&](uint64_t id, Member& other) {
      if (other.position > node.mapped().position && --other.predecessor_count == 0 &&
          other.is_held) {
        released_ids.push_back(id);
      }
    });
  }
  return released_ids;
}

void WriteRunTable::visit_conflicts(const Request& request,
                                    absl::FunctionRef<void(uint64_t, Member&)> visitor) {
  const ByteRange range = request.access.range;
  const uint64_t min_offset = range.offset - std::min(range.offset, kMaxFragmentBytes);
  for (auto entry = members_.lower_bound({request.owner, min_offset, 0});
       entry != members_.end() && entry->first < Key(request.owner, range.end(), 0); ++entry) {
    const uint64_t id = std::get<2>(entry->first);
    if (id != request.id && entry->second.access.conflicts_with(request.access)) {
      visitor(id, entry->second);
    }
  }
}

}  // namespace flowdisk::frontend
