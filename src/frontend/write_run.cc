#include "frontend/write_run.h"

#include <algorithm>
#include <cstring>

namespace flowdisk::frontend {
namespace {

/// Returns for each request whether later small writes may have started before its reply.
std::vector<bool> find_passable_requests(std::span<const Access> accesses,
                                         bool includes_passed_reads) {
  std::vector<bool> is_passable(accesses.size());
  for (size_t index = 0; index < accesses.size(); ++index) {
    const Access& access = accesses[index];
    bool has_predecessor = false;
    bool may_have_started = access.can_join_run();
    for (size_t earlier = 0; earlier < index && may_have_started; ++earlier) {
      if (accesses[earlier].conflicts_with(access)) {
        has_predecessor = true;
        may_have_started = is_passable[earlier];
      }
    }
    is_passable[index] =
        may_have_started && (access.is_run_write() || (includes_passed_reads && has_predecessor));
  }
  return is_passable;
}

}  // namespace

std::vector<std::vector<LaterWrite>> find_later_writes(std::span<const Access> accesses,
                                                       bool includes_passed_reads) {
  const std::vector<bool> is_passable = find_passable_requests(accesses, includes_passed_reads);
  std::vector<std::vector<LaterWrite>> later_writes(accesses.size());
  for (size_t index = 0; index < accesses.size(); ++index) {
    const ByteRange range = accesses[index].range;
    SectorMask remaining = is_passable[index] ? compute_overlap_mask(range, range) : SectorMask();
    for (size_t later = accesses.size() - 1; later > index && remaining.any(); --later) {
      if (is_passable[later] && accesses[later].is_run_write()) {
        const SectorMask sectors = compute_overlap_mask(range, accesses[later].range) & remaining;
        visit_masked_ranges(range, sectors,
                            [&](ByteRange part) { later_writes[index].push_back({later, part}); });
        remaining &= ~sectors;
      }
    }
  }
  return later_writes;
}

void SectorOverlay::add_source(ByteRange source_range, ByteSpan data, const SectorMask& excluded) {
  const SectorMask sectors = compute_overlap_mask(range_, source_range) & ~sectors_ & ~excluded;
  visit_masked_ranges(range_, sectors, [&](ByteRange part) {
    if (data_.empty()) {
      data_ = Buffer::allocate(range_.length);
    }
    std::memcpy(data_.data() + (part.offset - range_.offset),
                data.subspan(part.offset - source_range.offset).data(), part.length);
  });
  sectors_ |= sectors;
}

Buffer SectorOverlay::fill_remaining_sectors(std::span<const Buffer> pieces) {
  uint64_t offset = range_.offset;
  for (const Buffer& piece : pieces) {
    add_source({offset, piece.size()}, piece.span());
    offset += piece.size();
  }
  FLOWDISK_CHECK(offset == range_.end());
  return std::move(data_);
}

void WriteRunTable::add_write(const Request& write, Buffer data) {
  Member member = create_member(write);
  member.data = std::move(data);
  members_.emplace(get_key(write), std::move(member));
}

Buffer WriteRunTable::select_data(const Request& write, const Buffer& data) {
  Member& member = members_.at(get_key(write));
  if (member.predecessor_count > 0) {
    member.data = data;
    member.has_executed = true;
  }
  if (!member.has_successor) {
    return data;
  }
  SectorOverlay overlay(write.access.range);
  for (const Member* other : list_overlapping_writes(write)) {
    if (other->position > member.position && other->has_executed) {
      overlay.add_source(other->access.range, other->data.span());
    }
  }
  return overlay.get_sectors().any() ? overlay.fill_remaining_sectors({&data, 1}) : data;
}

// The servers have a write with a result, and may have a later one of another host.
SectorOverlay WriteRunTable::forward_writes(const Request& read) {
  SectorOverlay overlay(read.access.range);
  SectorMask stored_sectors;
  for (const Member* write : list_overlapping_writes(read)) {
    if (write->is_held) {
      stored_sectors |= compute_overlap_mask(read.access.range, write->access.range);
    } else {
      overlay.add_source(write->access.range, write->data.span(), stored_sectors);
    }
  }
  return overlay;
}

bool WriteRunTable::hold_reply(const Request& request) {
  if (request.access.is_run_write()) {
    Member& member = members_.at(get_key(request));
    return member.is_held = member.predecessor_count > 0;
  }
  Member read = create_member(request);
  read.is_held = true;
  return read.predecessor_count > 0 && members_.emplace(get_key(request), std::move(read)).second;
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

WriteRunTable::MemberList WriteRunTable::list_overlapping_writes(const Request& request) {
  MemberList writes;
  visit_conflicts(request, [&](uint64_t /*id*/, const Member& member) {
    if (member.access.is_run_write()) {
      writes.push_back(&member);
    }
  });
  std::ranges::sort(writes, std::greater(), &Member::position);
  return writes;
}

WriteRunTable::Member WriteRunTable::create_member(const Request& request) {
  Member member{.access = request.access, .position = ++last_position_};
  visit_conflicts(request, [&](uint64_t /*id*/, Member& earlier) {
    earlier.has_successor = true;
    ++member.predecessor_count;
  });
  return member;
}

}  // namespace flowdisk::frontend
