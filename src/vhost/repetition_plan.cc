#include "vhost/repetition_plan.h"

#include <algorithm>
#include <set>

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
