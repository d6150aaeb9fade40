#include "backup/input_file.h"

#include <fcntl.h>

#include "config/failure.h"

namespace flowdisk::backup {
namespace {

struct Signature {
  std::string_view format;
  uint64_t offset = 0;
  std::string_view bytes;
};

constexpr std::array<Signature, 6> kSignatures{{{"qcow2", 0, "QFI\xfb"},
                                                {"vmdk", 0, "KDMV"},
                                                {"vmdk", 0, "# Disk DescriptorFile"},
                                                {"vhdx", 0, "vhdxfile"},
                                                {"vpc", 0, "conectix"},
                                                {"vdi", 64, "\x7f\x10\xda\xbe"}}};

}  // namespace

InputFile::InputFile(const Path& path) {
  std::error_code error;
  name_ = canonical(path, error);
  if (error) {
    throw Failure("cannot read '{}': {}", path.lexically_normal().string(), error.message());
  }
  // The opening of a FIFO would wait for a writer.
  if (!is_regular_file(path) && !is_block_file(path)) {
    throw Failure("cannot read '{}': expected a regular file or a block device", name_);
  }
  file_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file_.is_open()) {
    throw Failure("cannot read '{}': {}", name_, describe_errno());
  }
  size_bytes_ = lseek(file_.get(), 0, SEEK_END);
}

std::string InputFile::get_descriptor_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), file_.get());
}

std::string_view InputFile::detect_format() const {
  for (const auto& [format, offset, bytes] : kSignatures) {
    if (offset + bytes.size() <= size_bytes_ && read_text(offset, bytes.size()) == bytes) {
      return format;
    }
  }
  return "raw";
}

void InputFile::check_range(ByteRange range) const {
  if (range.offset > size_bytes_ || range.length > size_bytes_ - range.offset) {
    throw Failure("'{}' is truncated: it has {} bytes, but refers to {} bytes at offset {}", name_,
                  size_bytes_, range.length, range.offset);
  }
}

void InputFile::read_bytes(uint64_t offset, std::span<std::byte> bytes) const {
  check_range({offset, bytes.size()});
  if (const ssize_t count = pread(file_.get(), bytes.data(), bytes.size(), offset);
      count != std::ssize(bytes)) {
    throw Failure("cannot read '{}' at offset {}: {}", name_, offset,
                  count < 0 ? describe_errno() : "it has shrunk");
  }
}

std::string InputFile::read_text(uint64_t offset, uint64_t length) const {
  const std::vector<char> text = read_array<char>(offset, length);
  return {text.begin(), text.end()};
}

}  // namespace flowdisk::backup
