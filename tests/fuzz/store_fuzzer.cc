// Recovery from metadata that is modified and usually has valid checksums again. The store must
// refuse the device, or else work without a crash.
#include "fuzz/fuzz_input.h"
#include "store/format.h"
#include "store/index/key_filter.h"
#include "store/index/run_node.h"
#include "unit/store/simulated_store.h"

namespace flowdisk::store {
namespace {

constexpr GroupId kGroupCount = 2;

void mutate_store(SimulatedStore& target, FuzzInput& input, uint64_t mutation_count) {
  BlockStore& store = *target.store;
  for (uint64_t sequence = 1; sequence <= mutation_count && target.make_room(ExtentKind::kData);
       ++sequence) {
    const GroupId group = input.read_below(kGroupCount);
    const Extent extent{
        input.read_below(3),
        {input.read_below(256) * kSectorBytes, (1 + input.read_below(32)) * kSectorBytes},
        {{static_cast<uint32_t>(sequence / 16), 0, 0}, sequence},
        input.choose_one_in(4) ? ExtentKind::kZero : ExtentKind::kData,
        true};
    const Result<RangePin> pin =
        target.pin_range(create_key_range(group, extent.disk, extent.range));
    if (!pin) {
      return;
    }
    store.put(group, extent,
              extent.kind == ExtentKind::kData ? make_tagged_data(sequence, extent.range.length)
                                               : Buffer());
    store.advance_watermark(extent.disk, extent.version);
    store.raise_fence(extent.disk, extent.version.session);
    if (input.choose_one_in(16)) {
      store.set_label(input.read_text(64));
      store.drop_disk(input.read_below(8));
      store.drop_group(input.read_below(8));
    }
    target.start_maintenance();
    target.simulation.run_for(input.choose_value<Duration>({0us, 0us, 100us}));
  }
}

/// Returns a store with a checkpoint, records of every type and no seal.
sim::DeviceImage create_image(bool migrates) {
  SimulatedStore target;
  target.migrates = migrates;
  target.create_store();
  FuzzInput input(nullptr, 0);
  mutate_store(target, input, 150);
  target.wait_until_durable();
  const sim::DeviceImage& image = target.device.get_durable_image();
  FLOWDISK_CHECK(decode_superblock(image.at(0).span())->checkpoint_end_sequence > 0);
  return image;
}

/// Returns a copy of `original` with one field modified in its first `prefix_bytes`.
Buffer modify_field(ByteSpan original, size_t prefix_bytes, FuzzInput& input) {
  Buffer bytes = Buffer::copy_from(original);
  const size_t width = 1 << input.read_below(4);
  const size_t offset = input.read_below(prefix_bytes / width) * width;
  const uint64_t value = input.choose_one_in(2) ? input.read_number() : input.read_integer(width);
  std::memcpy(bytes.data() + offset, &value, width);
  return bytes;
}

void modify_metadata(sim::DeviceImage& image, const Superblock& superblock, FuzzInput& input) {
  std::vector<CommitHeader> headers;
  for (uint64_t page = 0; page < kMinStorageBytes / kPageBytes; ++page) {
    const auto header = image.contains(page) ? decode_commit_header(image[page].span(),
                                                                    page * kPageBytes, superblock)
                                             : std::nullopt;
    if (header && header->position.sequence >= superblock.replay_start.sequence &&
        !header->is_seal() && header->record_bytes <= kInlineRecordBytes) {
      headers.push_back(*header);
    }
  }
  if (input.choose_one_in(8)) {
    image[0] = encode_superblock(load_value<Superblock>(
        modify_field(view_bytes(superblock), sizeof(superblock), input).span()));
    return;
  }
  CommitHeader header = headers.at(input.read_below(headers.size()));
  Buffer& page = image[header.position.offset / kPageBytes];
  page = modify_field(page.span(), sizeof(header) + header.record_bytes, input);
  if (input.choose_one_in(16)) {
    return;
  }
  header = load_value<CommitHeader>(page.span());
  header.records_checksum = compute_crc32c(page.span().subspan(
      sizeof(header), std::min<size_t>(header.record_bytes, kInlineRecordBytes)));
  header.checksum = 0;
  header.checksum = compute_crc32c(view_bytes(header));
  std::memcpy(page.data(), &header, sizeof(header));
}

enum class FormatCase : uint8_t { kFirst, kMigration, kSecond };

void run_input(FuzzInput input, FormatCase format_case) {
  static const sim::DeviceImage kFirstImage = create_image(false);
  static const sim::DeviceImage kSecondImage = create_image(true);
  const bool has_second_format = format_case == FormatCase::kSecond;
  const sim::DeviceImage& original = has_second_format ? kSecondImage : kFirstImage;
  sim::DeviceImage image = original;
  for (uint64_t count = 1 + input.read_below(4); count > 0; --count) {
    modify_metadata(image, *decode_superblock(original.at(0).span()), input);
  }
  SimulatedStore target;
  target.migrates = format_case != FormatCase::kFirst;
  target.device.restore_image(std::move(image));
  if (!target.reopen()) {
    FLOWDISK_CHECK(target.device.get_counters().write_count == 0);
    return;
  }
  for (GroupId group = 0; group < kGroupCount; ++group) {
    if (!target.scan_index(group)) {
      FLOWDISK_CHECK(has_second_format);
      return;
    }
    ExtentKey previous_end;
    for (const Extent& extent : target.list_extents(group)) {
      FLOWDISK_CHECK(extent.range.length > 0 &&
                     ExtentKey(extent.disk, extent.range.offset) >= previous_end);
      previous_end = {extent.disk, extent.range.end()};
      const ByteRange range{extent.range.offset, std::min(extent.range.length, kMaxFragmentBytes)};
      const Result<Buffer> data = target.read(group, extent.disk, range);
      FLOWDISK_CHECK(!data ||
                     data->size() == (extent.kind == ExtentKind::kData ? range.length : 0));
    }
  }
  mutate_store(target, input, input.choose_value<uint64_t>({1, 10, 200}));
  // Only format 2 stores totals and references, which may contradict the entries.
  FLOWDISK_CHECK(target.failures.empty() ||
                 (has_second_format && target.failures[0].code == ErrorCode::kCorrupt));
}

/// A page of a run has a checksum that the modifications above do not compute.
void decode_modified_node(FuzzInput& input) {
  LeafEncoder encoder;
  for (uint64_t index = 0; index < 8; ++index) {
    Entry entry{.sector = index * 20, .sequence = index / 2};
    entry.set_block(kMiB + index * kUnitBytes, make_tagged_data(index, kUnitBytes).span());
    encoder.add_entry({index / 4, static_cast<LayerId>(index % 2), {}, entry});
  }
  ByteWriter writer;
  writer.add_fixed(NodeHeader{1, 1, 8, {}, kRunEnd});
  writer.add_bytes(encoder.get_bytes());
  Buffer bytes = Buffer::copy_from(writer.get_bytes());
  for (uint64_t count = input.read_below(8); count > 0; --count) {
    bytes = modify_field(bytes.span(), bytes.size(), input);
  }
  const Geometry geometry = choose_geometry(kMinStorageBytes);
  if (const auto node = decode_node(bytes.span(), 1000, geometry)) {
    for (size_t index = (*node)->find_first_entry({0, 0}); index < (*node)->entries.size();
         ++index) {
      FLOWDISK_CHECK(is_valid_entry((*node)->get_entry(index).entry, geometry));
    }
    for (const NodeReference& child : (*node)->children) {
      may_overlap((*node)->get_filter(child), {0, 0, kMaxBlockSectors});
    }
  }
}

}  // namespace
}  // namespace flowdisk::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flowdisk::FuzzInput input(data, size);
  flowdisk::store::decode_modified_node(input);
  using enum flowdisk::store::FormatCase;
  for (const auto format_case : {kFirst, kMigration, kSecond}) {
    flowdisk::store::run_input({data, size}, format_case);
  }
  return 0;
}
