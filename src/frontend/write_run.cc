#include "frontend/write_run.h"

#include <algorithm>

namespace flowdisk::frontend {

std::vector<size_t> find_run_ends(std::span<const Access> accesses) {
  std::vector<size_t> ends(accesses.size());
  for (size_t index = accesses.size(); index-- > 0;) {
    const Access& access = accesses[index];
    const auto later = accesses.subspan(access.can_join_run() ? index + 1 : accesses.size());
    const auto next = std::ranges::find_if(
        later, [&](const Access& other) { return access.conflicts_with(other); });
    const bool has_successor = next != later.end() && access.is_same_run(*next);
    ends[index] = has_successor ? ends[&*next - accesses.data()] : index;
  }
  return ends;
}

void WriteRunTable::add_write(Write write) {
  runs_[{write.owner, write.offset}].push_back({.id = write.id});
}

Buffer WriteRunTable::select_data(Write write, const Buffer& data) {
  Run& run = runs_.at({write.owner, write.offset});
  const auto member = std::ranges::find(run, write.id, &Member::id);
  if (member != run.begin()) {
    member->data = data;
  }
  for (auto later = std::prev(run.end()); later != member; --later) {
    if (!later->data.empty()) {
      return later->data;
    }
  }
  return data;
}

bool WriteRunTable::hold_reply(Write write) {
  Run& run = runs_.at({write.owner, write.offset});
  const auto member = std::ranges::find(run, write.id, &Member::id);
  return member->is_held = member != run.begin();
}

std::optional<uint64_t> WriteRunTable::remove_write(Write write) {
  const auto entry = runs_.find({write.owner, write.offset});
  if (entry == runs_.end()) {
    return std::nullopt;
  }
  Run& run = entry->second;
  const auto member = std::ranges::find(run, write.id, &Member::id);
  if (member == run.end()) {
    return std::nullopt;
  }
  const bool was_first = member == run.begin();
  run.erase(member);
  if (run.empty()) {
    runs_.erase(entry);
    return std::nullopt;
  }
  return was_first && run.front().is_held ? std::optional(run.front().id) : std::nullopt;
}

}  // namespace flowdisk::frontend
