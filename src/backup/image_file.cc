#include "backup/image_file.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "config/failure.h"
#include "config/subprocess.h"
#include "linux/files/file_operations.h"

namespace flowdisk::backup {
namespace {

using nlohmann::json;

/// The first field of a label, with the label's version.
constexpr std::string_view kLabelPrefix = "flowdisk-1";
/// QEMU's default.
constexpr uint64_t kDefaultClusterBytes = 64 * kKiB;
/// QEMU's limit.
constexpr uint64_t kMaxL1TableBytes = 32 * kMiB;

std::string run_qemu_img(std::vector<std::string> words) {
  const std::string description = "qemu-img " + words.front();
  words.insert(words.begin(), "qemu-img");
  return run_program(std::move(words), description);
}

std::optional<ImageLabel> find_label(const json& info) {
  for (const json& bitmap :
       info.value("/format-specific/data/bitmaps"_json_pointer, json::array())) {
    const std::vector<std::string> fields = absl::StrSplit(bitmap.value("name", ""), ':');
    if (fields.size() == 4 && fields[0] == kLabelPrefix) {
      return ImageLabel{fields[1], fields[2], fields[3]};
    }
  }
  return std::nullopt;
}

uint64_t estimate_file_bytes(const RangeList& ranges, uint64_t image_bytes,
                             uint64_t cluster_bytes) {
  const uint64_t span = get_table_span(cluster_bytes);
  const uint64_t table_count = (ranges.widen_ranges(span).count_bytes() + span - 1) / span;
  return ranges.widen_ranges(cluster_bytes).count_bytes() + table_count * cluster_bytes +
         count_l1_table_bytes(image_bytes, cluster_bytes);
}

}  // namespace

std::vector<ImageInfo> inspect_image_chain(const Path& path, const std::string& format) {
  std::vector<ImageInfo> chain;
  // QEMU takes a relative path with a colon for a protocol.
  for (const json& info : json::parse(run_qemu_img(
           {"info", "--output=json", "--backing-chain", "-f", format, absolute(path)}))) {
    chain.push_back({Path(info.at("filename").get<std::string>()).lexically_normal(),
                     info.at("virtual-size"), find_label(info)});
  }
  return chain;
}

void check_image_chain(const std::vector<ImageInfo>& chain) {
  for (size_t index = 0; index + 1 < chain.size(); ++index) {
    const std::optional<ImageLabel>& label = chain[index].label;
    const std::optional<ImageLabel>& base = chain[index + 1].label;
    if (label && (!base || base->snapshot_id != label->base_id)) {
      throw Failure("'{}' holds the changes since snapshot {}, but its backing file '{}' holds {}",
                    chain[index].path.string(), label->base_id, chain[index + 1].path.string(),
                    base ? fmt::format("snapshot {} ({})", base->snapshot_id, base->snapshot_name)
                         : "no exported snapshot");
    }
  }
}

NbdImage open_image(const Path& path, const std::string& format) {
  return NbdImage::start_server({"qemu-nbd", "--format=" + format, "--read-only", absolute(path)},
                                path.string());
}

uint64_t choose_cluster_bytes(const RangeList& ranges, uint64_t image_bytes) {
  uint64_t chosen_bytes = kDefaultClusterBytes;
  uint64_t chosen_file_bytes = estimate_file_bytes(ranges, image_bytes, chosen_bytes);
  for (uint64_t cluster_bytes = chosen_bytes / 2;
       cluster_bytes >= kMinClusterBytes &&
       count_l1_table_bytes(image_bytes, cluster_bytes) <= kMaxL1TableBytes;
       cluster_bytes /= 2) {
    // Smaller clusters are slower, so they must save a fifth.
    if (const uint64_t file_bytes = estimate_file_bytes(ranges, image_bytes, cluster_bytes);
        5 * file_bytes < 4 * chosen_file_bytes) {
      chosen_bytes = cluster_bytes;
      chosen_file_bytes = file_bytes;
    }
  }
  return chosen_bytes;
}

NewImageFile::NewImageFile(const Path& path)
    : path_(absolute(path)), temporary_path_(path_.string() + ".partial-XXXXXX") {
  check_path_unused();
  if (!FileDescriptor(mkostemp(temporary_path_.data(), O_CLOEXEC)).is_open()) {
    throw Failure("cannot write '{}': {}", path_.string(), describe_errno());
  }
}

NewImageFile::~NewImageFile() { unlink(temporary_path_.c_str()); }

void NewImageFile::check_path_unused() const {
  if (exists(symlink_status(path_))) {
    throw Failure("cannot write '{}': it exists, and may be the backing file of another backup",
                  path_.string());
  }
}

Qcow2Writer NewImageFile::create_image(uint64_t size_bytes, uint64_t cluster_bytes,
                                       const Path& backing_path) const {
  const Path name = backing_path.empty() ? Path() : relative(backing_path, path_.parent_path());
  return Qcow2Writer({temporary_path_, path_, size_bytes, cluster_bytes,
                      name.string().contains(':') ? "." / name : name});
}

void NewImageFile::publish_file(const ImageLabel& label) const {
  run_qemu_img({"bitmap", "--add", "--disable", "-g", "1G", "-f", "qcow2", temporary_path_,
                fmt::format("{}:{}:{}:{}", kLabelPrefix, label.snapshot_id, label.base_id,
                            label.snapshot_name)});
  check_path_unused();
  const FileDescriptor file(open(temporary_path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (fsync(file.get()) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    throw Failure("cannot write '{}': {}", path_.string(), describe_errno());
  }
  get_or_throw(sync_parent_directory(path_));
}

}  // namespace flowdisk::backup
