#include "base/buffer.h"

#include "base/page_pool.h"

namespace flowdisk {
namespace {

struct ExternalAllocation : BufferAllocation {
  std::shared_ptr<std::byte> data;
};

}  // namespace

Buffer::Buffer(std::shared_ptr<std::byte> data, size_t size) : data_(data.get()), size_(size) {
  const auto release = [](BufferAllocation* allocation) {
    delete static_cast<ExternalAllocation*>(allocation);
  };
  allocation_ = new ExternalAllocation{{.release = release}, std::move(data)};
}

Buffer Buffer::allocate(size_t size, size_t alignment) {
  if (PooledPages* const pages = try_allocate_pages(size, alignment)) {
    return {pages, pages->data, size};
  }
  size_t space = size + alignment - 1;
  auto* const allocation = new (operator new(sizeof(BufferAllocation) + space))
      BufferAllocation{.release = [](BufferAllocation* released) { operator delete(released); }};
  void* start = allocation + 1;
  std::align(alignment, size, start, space);
  return {allocation, static_cast<std::byte*>(start), size};
}

}  // namespace flowdisk
