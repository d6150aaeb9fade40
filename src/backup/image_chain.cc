#include "backup/image_chain.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <set>

#include "backup/progress_bar.h"
#include "base/checksum.h"
#include "config/failure.h"
#include "config/interruption.h"
#include "config/subprocess.h"

namespace flowdisk::backup {
namespace {

/// The first field of each bitmap's name, with its version.
constexpr std::string_view kLabelPrefix = "flowdisk-1";
constexpr std::string_view kChecksumPrefix = "flowdisk-checksum-1";
constexpr uint64_t kChecksumChunkBytes = 1 * kMiB;
/// The exit status of `qemu-img check` for unused clusters, which harm no data.
constexpr int kLeakedClustersStatus = 3;

[[noreturn]] void refuse_image(const ImageInfo& image, ChainUse use, std::string_view cause) {
  throw Failure("'{}' {}; {}", image.name, cause,
                use == ChainUse::kExport ? "export without --backing"
                                         : "if that is intended, import it with --trust-chain");
}

ImageInfo inspect_image(const Path& path, const InputFile& file, ChainUse use) {
  ImageInfo image{path, file.get_name(), read_qcow2_metadata(file)};
  bool is_changed = false;
  for (const Qcow2Bitmap& bitmap : image.metadata.bitmaps) {
    const std::vector<std::string> fields = absl::StrSplit(bitmap.name, ':');
    if (fields.size() == 4 && fields[0] == kLabelPrefix) {
      image.label = {fields[1], fields[2], fields[3]};
      is_changed |= bitmap.is_dirty;
    } else if (fields.size() == 4 && fields[0] == kChecksumPrefix) {
      ImageChecksum& checksum = image.checksum.emplace();
      is_changed |= !absl::SimpleAtoi(fields[1], &checksum.image_bytes) ||
                    !absl::SimpleAtoi(fields[2], &checksum.l1_table_offset) ||
                    !absl::SimpleAtoi(fields[3], &checksum.crc32c) ||
                    checksum.image_bytes != image.metadata.header.image_bytes ||
                    checksum.l1_table_offset != image.metadata.header.l1_table_offset ||
                    image.metadata.header.snapshot_count != 0;
    }
  }
  if (use == ChainUse::kTrustedImport) {
    return image;
  }
  if (is_changed) {
    refuse_image(image, use, "was changed after its export, or is open for writing");
  }
  if (image.metadata.has_feature(Qcow2Metadata::kDataFileFeature)) {
    refuse_image(image, use, "has its data in an external data file");
  }
  return image;
}

/// Returns nothing if the backing file of `image` is absent, has another format than qcow2, or is
/// no path: QEMU takes a name with a colon before its first slash for a protocol.
std::optional<Path> find_qcow2_backing_path(const ImageInfo& image) {
  const std::string& name = image.metadata.backing_name;
  const std::string& format = image.metadata.backing_format;
  if (name.empty() || name.find(':') < name.find('/')) {
    return std::nullopt;
  }
  const Path path = image.path.parent_path() / name;
  const bool is_qcow2 =
      format.empty() ? InputFile(path).detect_format() == "qcow2" : format == "qcow2";
  return is_qcow2 ? std::optional(path) : std::nullopt;
}

/// Runs before the backing file is opened.
void check_backing_name(const ImageInfo& image, ChainUse use) {
  const Qcow2Metadata& metadata = image.metadata;
  const bool is_increment = image.label && !image.label->base_id.empty();
  if (is_increment && metadata.backing_name.empty()) {
    refuse_image(image, use,
                 fmt::format("holds the changes since snapshot {}, but has no backing file",
                             image.label->base_id));
  }
  if (!metadata.backing_name.empty() &&
      (!is_increment || metadata.backing_format != "qcow2" || !find_qcow2_backing_path(image))) {
    refuse_image(image, use,
                 fmt::format("names the backing file '{}', but no export has written that name",
                             metadata.backing_name));
  }
}

void check_base(const ImageInfo& image, const ImageInfo& base, ChainUse use) {
  if (!base.label || base.label->snapshot_id != image.label->base_id) {
    refuse_image(
        image, use,
        fmt::format("holds the changes since snapshot {}, but its backing file '{}' holds {}",
                    image.label->base_id, base.name,
                    base.label ? fmt::format("snapshot {} ({})", base.label->snapshot_id,
                                             base.label->snapshot_name)
                               : "no exported snapshot"));
  }
}

void verify_checksum(const ImageInfo& image, const InputFile& file, ChainUse use) {
  const Qcow2Header& header = image.metadata.header;
  const uint64_t cluster_bytes = image.metadata.get_cluster_bytes();
  const uint64_t end =
      (header.l1_table_offset + header.l1_entry_count * sizeof(uint64_t) + cluster_bytes - 1) /
      cluster_bytes * cluster_bytes;
  ProgressBar progress("checking", end);
  std::vector<std::byte> buffer(kChecksumChunkBytes);
  uint32_t crc32c = 0;
  for (uint64_t offset = cluster_bytes; offset < end; offset += buffer.size()) {
    check_interruption();
    const auto chunk = std::span(buffer).first(std::min<uint64_t>(buffer.size(), end - offset));
    file.read_bytes(offset, chunk);
    crc32c = compute_crc32c(chunk, crc32c);
    progress.add_bytes(chunk.size());
  }
  if (crc32c != image.checksum->crc32c) {
    refuse_image(image, use,
                 fmt::format("was damaged or changed after its export: its CRC32C is {}, "
                             "expected {}",
                             crc32c, image.checksum->crc32c));
  }
}

void check_refcounts(const InputFile& file) {
  const ProgramResult result = execute_program(
      {"qemu-img", "check", "-q",
       fmt::format(R"(json:{{"driver":"qcow2","backing":null,"file.filename":"{}"}})",
                   file.get_descriptor_path())});
  check_interruption();
  if (result.exit_status != 0 && result.exit_status != kLeakedClustersStatus) {
    // Lines about leaked clusters can come first.
    const size_t start = result.errors.contains("ERROR") ? result.errors.find("ERROR") : 0;
    throw Failure("'{}' does not pass 'qemu-img check': {}", file.get_name(),
                  result.errors.substr(start, result.errors.find('\n', start) - start));
  }
}

}  // namespace

std::string format_bitmap_name(const ImageLabel& label) {
  return fmt::format("{}:{}:{}:{}", kLabelPrefix, label.snapshot_id, label.base_id,
                     label.snapshot_name);
}

std::string format_bitmap_name(const ImageChecksum& checksum) {
  return fmt::format("{}:{}:{}:{}", kChecksumPrefix, checksum.image_bytes, checksum.l1_table_offset,
                     checksum.crc32c);
}

std::vector<ImageInfo> inspect_image_chain(const Path& path, ChainUse use) {
  const bool is_trusted = use == ChainUse::kTrustedImport;
  std::vector<ImageInfo> chain;
  std::set<std::string> names;
  for (std::optional<Path> next_path = absolute(path); next_path;) {
    const InputFile file(*next_path);
    if (!names.insert(file.get_name()).second) {
      throw Failure("'{}' is among its own backing files", file.get_name());
    }
    const ImageInfo& image = chain.emplace_back(inspect_image(*next_path, file, use));
    if (!is_trusted) {
      if (chain.size() > 1) {
        check_base(chain[chain.size() - 2], image, use);
      }
      check_backing_name(image, use);
    }
    next_path = find_qcow2_backing_path(image);
  }
  return chain;
}

void verify_image_contents(const std::vector<ImageInfo>& chain, ChainUse use) {
  for (const ImageInfo& image : chain) {
    const InputFile file(image.path);
    if (image.checksum && use != ChainUse::kTrustedImport) {
      verify_checksum(image, file, use);
      continue;
    }
    check_qcow2_length(file, image.metadata);
    // After a crash with lazy refcounts, these are wrong although the data is intact.
    if (!image.metadata.has_feature(Qcow2Metadata::kStaleRefcountsFeature)) {
      check_refcounts(file);
    }
  }
}

}  // namespace flowdisk::backup
