// Finds and edits the last commit of a stopped store.
#pragma once

#include "sim/runtime/device.h"
#include "store/commit_mirror.h"

namespace flowdisk::sim {

inline store::Superblock read_superblock(const SimDevice& device) {
  const auto first = store::decode_superblock(device.read_now(0, store::kPageBytes).span());
  return first ? *first
               : store::decode_superblock(
                     device.read_now(store::kPageBytes, store::kPageBytes).span())
                     .value();
}

inline store::MirrorArea read_mirror_area(const SimDevice& device) {
  const store::Superblock superblock = read_superblock(device);
  const ByteRange area = store::get_mirror_area(superblock.geometry);
  return {superblock, device.read_now(area.offset, area.length)};
}

/// Returns the header of the last commit or seal.
inline store::CommitHeader find_last_header(const SimDevice& device) {
  const store::Superblock superblock = read_superblock(device);
  store::CommitHeader last;
  for (const auto& [page_index, page] : device.get_durable_image()) {
    const auto header =
        store::decode_commit_header(page.span(), page_index * store::kPageBytes, superblock);
    if (header && header->position.sequence > last.position.sequence) {
      last = *header;
    }
  }
  return last;
}

/// Unlike `restore_image`, this does not count as the destruction of the device's copies.
inline void patch_device(SimDevice& device, uint64_t offset, const Buffer& contents) {
  const Buffer previous = device.read_now(offset, contents.size());
  for (size_t index = 0; index < contents.size(); ++index) {
    const auto difference =
        std::to_integer<unsigned>(previous.data()[index] ^ contents.data()[index]);
    for (unsigned bit_index = 0; difference >> bit_index != 0; ++bit_index) {
      if ((difference >> bit_index & 1) != 0) {
        device.flip_bit(offset + index, bit_index);
      }
    }
  }
}

/// Erases the mirrors, and sets the sync mark to `sequence`.
inline void replace_mirrors_with_mark(SimDevice& device, uint64_t sequence) {
  const store::Superblock superblock = read_superblock(device);
  patch_device(device, store::get_mirror_area(superblock.geometry).offset,
               store::encode_blank_mirror_area(superblock));
  patch_device(device, store::kSyncMarkOffset,
               store::encode_sync_mark(superblock.salt, sequence, /*has_mirror_area=*/true));
}

/// Leaves the sync mark and the mirrors as a power loss during the last commit does. Nobody may
/// have been told of that commit.
inline void rewind_sync_mark(SimDevice& device) {
  replace_mirrors_with_mark(device, find_last_header(device).position.sequence - 1);
}

/// Makes the last commit, if it is intact and has no seal, one of a release without the sync mark.
inline void clear_sync_mark_flag(SimDevice& device) {
  const store::CommitHeader header = find_last_header(device);
  const Buffer commit = device.read_now(
      header.position.offset, store::get_commit_bytes(header.data_bytes, header.record_bytes));
  const std::optional<Buffer> records = store::extract_records(header, commit.span());
  if (header.is_seal() || !records) {
    return;
  }
  if (read_mirror_area(device).find_covered_sequence() >= header.position.sequence) {
    replace_mirrors_with_mark(device, header.position.sequence);
  }
  std::fill_n(records->data() + offsetof(store::RecordHeader, disk), sizeof(DiskId), std::byte{});
  const Buffer data = commit.slice(store::kPageBytes, header.data_bytes);
  patch_device(
      device, header.position.offset,
      store::encode_commit(header, records->span(), std::span(&data, data.empty() ? 0 : 1)));
}

}  // namespace flowdisk::sim
