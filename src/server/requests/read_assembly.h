#pragma once

#include <algorithm>
#include <utility>

#include "base/buffer.h"
#include "base/types.h"

namespace flowdisk {

/// Joins the disjoint parts of one read. An empty buffer stands for zeros, in a part and in the
/// result.
class ReadAssembly {
 public:
  explicit ReadAssembly(ByteRange range) : range_(range) {}

  void add_part(ByteRange range, Buffer data) {
    if (range == range_) {
      data_ = std::move(data);
    } else if (!data.empty()) {
      if (data_.empty()) {
        data_ = Buffer::allocate_zeroed(range_.length);
      }
      std::ranges::copy(data.span(), data_.data() + (range.offset - range_.offset));
    }
  }
  Buffer take_data() { return std::move(data_); }

 private:
  ByteRange range_;
  Buffer data_;
};

}  // namespace flowdisk
