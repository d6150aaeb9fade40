#include "runtime/storage.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/object_pool.h"

namespace flowdisk {

bool verify_blocks(ByteSpan bytes, std::span<const BlockChecksum> blocks) {
  return std::ranges::all_of(blocks, [&](const BlockChecksum& block) {
    FLOWDISK_CHECK(uint64_t{block.offset} + block.length <= bytes.size());
    return compute_crc32c(bytes.subspan(block.offset, block.length)) == block.checksum;
  });
}

Buffer concatenate_parts(std::span<const Buffer> parts) {
  size_t size = 0;
  for (const Buffer& part : parts) {
    size += part.size();
  }
  Buffer whole = Buffer::allocate(size, kStorageAlignment);
  std::byte* cursor = whole.data();
  for (const Buffer& part : parts) {
    cursor = std::copy_n(part.data(), part.size(), cursor);
  }
  return whole;
}

void Storage::read_and_verify(uint64_t offset, Buffer destination, BlockChecksums blocks,
                              VerificationCallback on_done) {
  Buffer reference = destination;
  read(offset, std::move(reference),
       move_to_pool([destination = std::move(destination), blocks = std::move(blocks),
                     on_done = std::move(on_done)](Result<> result) mutable {
         on_done(result ? Result<bool>(verify_blocks(destination.span(), blocks))
                        : std::unexpected(std::move(result.error())));
       }));
}

void Storage::write_parts(uint64_t offset, std::vector<Buffer> parts, bool is_durable,
                          CompletionCallback on_done) {
  if (is_durable) {
    write_durably(offset, concatenate_parts(parts), std::move(on_done));
  } else {
    write(offset, concatenate_parts(parts), std::move(on_done));
  }
}

}  // namespace flowdisk
