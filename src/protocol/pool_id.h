#pragma once

#include <cstdint>

namespace flowdisk {

/// 0 stands for an unknown pool: a node without state, or one of version 0.1, which sends none.
constexpr bool are_different_pools(uint64_t first_pool_id, uint64_t second_pool_id) {
  return first_pool_id != 0 && second_pool_id != 0 && first_pool_id != second_pool_id;
}

}  // namespace flowdisk
