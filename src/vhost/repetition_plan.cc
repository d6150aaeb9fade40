#include "vhost/repetition_plan.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "frontend/request.h"

namespace flowdisk::vhost {
namespace {

/// Returns an empty range for a request that needs no backend, and nothing for a malformed one.
std::optional<frontend::Access> parse_access(RepetitionPlan::Position position,
                                             DescriptorChain& chain, uint64_t disk_bytes) {
  if (!position.queue->is_started() || !position.queue->read_chain(position.head, chain)) {
    return std::nullopt;
  }
  const Result<BlockRequest> request = parse_block_request(chain, disk_bytes);
  if (!request) {
    return std::nullopt;
  }
  return request->operation ? frontend::Access{*request->operation, request->range}
                            : frontend::Access{};
}

frontend::Access read_access(RepetitionPlan::Position position, DescriptorChain& chain,
                             uint64_t disk_bytes) {
  return parse_access(position, chain, disk_bytes).value_or(frontend::Access{});
}

}  // namespace

std::vector<RepetitionPlan::Position> infer_started_writes(
    std::span<const RepetitionPlan::Position> requests, uint64_t disk_bytes) {
  std::vector<frontend::Access> accesses;
  // No agent has started more.
  for (const auto& position : requests | std::views::take(frontend::kMaxConnectionRequestCount)) {
    DescriptorChain chain;
    const std::optional<frontend::Access> access = parse_access(position, chain, disk_bytes);
    if (!access) {
      break;
    }
    accesses.push_back(*access);
  }
  std::vector<RepetitionPlan::Position> writes;
  const std::vector<bool> may_have_started = frontend::find_started_writes(accesses);
  for (size_t index = 0; index < accesses.size(); ++index) {
    if (may_have_started[index]) {
      writes.push_back(requests[index]);
    }
  }
  return writes;
}

void restore_start_marks(Virtqueue& queue, bool infers_marks, uint64_t disk_bytes) {
  std::vector<uint16_t> heads;
  if (queue.are_marks_complete()) {
    std::ranges::copy_if(queue.get_marked_heads(), std::back_inserter(heads), [&](uint16_t head) {
      DescriptorChain chain;
      return changes_data(read_access({&queue, head}, chain, disk_bytes).operation);
    });
  } else if (infers_marks) {
    std::vector<RepetitionPlan::Position> positions;
    for (const uint16_t head : queue.list_available_heads()) {
      positions.push_back({&queue, head});
    }
    std::ranges::transform(infer_started_writes(positions, disk_bytes), std::back_inserter(heads),
                           &RepetitionPlan::Position::head);
  } else {
    return;
  }
  queue.replace_start_marks(heads);
  queue.declare_marks_complete();
}

void RepetitionPlan::add_requests(std::span<const Position> requests, uint64_t disk_bytes) {
  std::vector<frontend::Access> accesses;
  // No agent has started more.
  requests = requests.first(std::min(requests.size(), frontend::kMaxConnectionRequestCount));
  for (const Position& position : requests) {
    DescriptorChain chain;
    accesses.push_back(read_access(position, chain, disk_bytes));
  }
  const std::set planned(requests.begin(), requests.end());
  const auto later_writes = frontend::find_later_writes(accesses);
  for (size_t index = 0; index < later_writes.size(); ++index) {
    std::vector<Source> sources;
    for (const auto& [later_index, range] : later_writes[index]) {
      sources.push_back({requests[later_index], range});
    }
    if (!sources.empty()) {
      // An earlier plan may reach beyond `requests`.
      std::vector<Source>& all_sources = sources_[requests[index]];
      std::erase_if(all_sources,
                    [&](const Source& source) { return planned.contains(source.position); });
      all_sources.insert(all_sources.begin(), sources.begin(), sources.end());
    }
  }
}

void RepetitionPlan::replace_data(Position position, ByteRange range, std::span<std::byte> data,
                                  uint64_t disk_bytes) const {
  const auto sources = sources_.find(position);
  if (sources == sources_.end()) {
    return;
  }
  for (const Source& source : sources->second) {
    const auto contains_source = [&](ByteRange outer) {
      return outer.offset <= source.range.offset && source.range.end() <= outer.end();
    };
    // The guest can have changed either request.
    DescriptorChain chain;
    if (const frontend::Access write = read_access(source.position, chain, disk_bytes);
        write.can_join_run() && contains_source(write.range) && contains_source(range)) {
      chain.readable.skip_bytes(source.range.offset - write.range.offset);
      chain.readable.read_bytes(
          data.subspan(source.range.offset - range.offset, source.range.length));
    }
  }
}

void RepetitionPlan::remove_queue(const Virtqueue& queue) {
  for (auto& [position, sources] : sources_) {
    std::erase_if(sources, [&](const Source& source) { return source.position.queue == &queue; });
  }
  std::erase_if(sources_, [&](const auto& entry) { return entry.first.queue == &queue; });
}

}  // namespace flowdisk::vhost
