#include "vhost/repetition_plan.h"

#include <ranges>

#include "frontend/request.h"

namespace flowdisk::vhost {
namespace {

/// Returns an empty range for a request that needs no backend.
frontend::Access read_access(RepetitionPlan::Position position, DescriptorChain& chain,
                             uint64_t disk_bytes) {
  if (!position.queue->is_started() || !position.queue->read_chain(position.head, chain)) {
    return {};
  }
  const Result<BlockRequest> request = parse_block_request(chain, disk_bytes);
  return request && request->operation ? frontend::Access{*request->operation, request->range}
                                       : frontend::Access{};
}

}  // namespace

void RepetitionPlan::add_requests(std::span<const Position> requests, uint64_t disk_bytes) {
  std::vector<frontend::Access> accesses;
  // No agent has started more.
  for (const Position& position :
       requests | std::views::take(frontend::kMaxConnectionRequestCount)) {
    DescriptorChain chain;
    accesses.push_back(read_access(position, chain, disk_bytes));
  }
  const std::vector<size_t> run_ends = frontend::find_run_ends(accesses);
  for (size_t index = 0; index < run_ends.size(); ++index) {
    if (run_ends[index] != index) {
      // An earlier plan may reach beyond `requests`.
      const auto further = sources_.find(requests[run_ends[index]]);
      sources_[requests[index]] =
          further != sources_.end() ? further->second : requests[run_ends[index]];
    }
  }
}

void RepetitionPlan::replace_data(Position position, const BlockRequest& request,
                                  DescriptorChain& chain, uint64_t disk_bytes) const {
  const auto source = sources_.find(position);
  if (source == sources_.end() || !request.operation) {
    return;
  }
  // The guest can have changed either request.
  DescriptorChain source_chain;
  if (read_access(source->second, source_chain, disk_bytes)
          .is_same_run({*request.operation, request.range})) {
    chain.readable = std::move(source_chain.readable);
  }
}

void RepetitionPlan::remove_queue(const Virtqueue& queue) {
  std::erase_if(sources_, [&](const auto& entry) {
    return entry.first.queue == &queue || entry.second.queue == &queue;
  });
}

}  // namespace flowdisk::vhost
