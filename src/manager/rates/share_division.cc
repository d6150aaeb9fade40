#include "manager/rates/share_division.h"

#include <algorithm>
#include <numeric>

namespace flowdisk {

std::vector<uint64_t> divide_by_demand(uint64_t total, std::span<const double> demands) {
  const size_t count = demands.size();
  std::vector<uint64_t> shares(count);
  if (count == 0) {
    return shares;
  }
  std::vector<size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return std::pair(demands[index], index); });
  uint64_t remainder = total;
  for (size_t rank = 0; rank < count; ++rank) {
    const uint64_t even_share = remainder / (count - rank);
    const double demand = std::max(demands[order[rank]], 1.0);
    shares[order[rank]] = static_cast<uint64_t>(std::min(demand, static_cast<double>(even_share)));
    remainder -= shares[order[rank]];
  }
  for (size_t index = 0; index < count; ++index) {
    const uint64_t extra = remainder / (count - index);
    shares[index] += extra;
    remainder -= extra;
  }
  return shares;
}

std::vector<uint64_t> advance_shares(uint64_t total, std::span<const LimitShare> shares) {
  uint64_t uncovered = total;
  double requested = 0;
  for (const LimitShare& share : shares) {
    uncovered -= std::min(uncovered, share.ceiling);
    requested += static_cast<double>(share.target - std::min(share.target, share.ceiling));
  }
  const double fraction = std::min(1.0, static_cast<double>(uncovered) / std::max(1.0, requested));
  std::vector<uint64_t> next_shares;
  next_shares.reserve(shares.size());
  for (const LimitShare& share : shares) {
    const uint64_t kept = std::min(share.target, share.ceiling);
    const uint64_t increase = std::min(
        uncovered, static_cast<uint64_t>(fraction * static_cast<double>(share.target - kept)));
    uncovered -= increase;
    next_shares.push_back(kept + increase);
  }
  return next_shares;
}

}  // namespace flowdisk
