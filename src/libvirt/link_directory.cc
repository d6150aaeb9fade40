#include "libvirt/link_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <random>
#include <tuple>

#include "config/failure.h"
#include "libvirt/domain.h"
#include "linux/file_descriptor.h"

namespace flowdisk::libvirt {
namespace {

constexpr std::string_view kClaimExtension = ".domain";
constexpr std::string_view kTokenExtension = ".migration";
/// QEMU's user follows the links. The sockets' own directory controls the access.
constexpr std::filesystem::perms kDirectoryPermissions{0755};

Path get_entry_path(std::string_view stem, std::string_view extension) {
  return fmt::format("{}/{}{}", kLinkDirectory, stem, extension);
}

/// Returns an empty string if there is no such link.
std::string read_entry(const Path& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error);
}

/// Keeps an entry that exists.
void create_entry(const Path& path, const Path& value) {
  create_directory_tree(kLinkDirectory, kDirectoryPermissions);
  std::error_code error;
  std::filesystem::create_symlink(value, path, error);
  if (error && error != std::errc::file_exists) {
    throw Failure("cannot create '{}': {}", path.string(), error.message());
  }
}

void replace_entry(const Path& path, const Path& value) {
  std::filesystem::remove(path);
  create_entry(path, value);
}

}  // namespace

Path get_link_path(std::string_view disk) { return get_entry_path(disk, ".sock"); }

Path get_pid_link_path(std::string_view disk) { return get_entry_path(disk, ".pid"); }

bool is_pid_link_current(const Path& pid_link) {
  struct stat link{};
  struct stat claim{};
  return lstat(pid_link.c_str(), &link) == 0 &&
         lstat(Path(pid_link).replace_extension(kClaimExtension).c_str(), &claim) == 0 &&
         std::tie(claim.st_mtim.tv_sec, claim.st_mtim.tv_nsec) <=
             std::tie(link.st_mtim.tv_sec, link.st_mtim.tv_nsec);
}

void claim_disk(const std::string& disk, const std::string& uuid) {
  const Path path = get_entry_path(disk, kClaimExtension);
  create_directory_tree(kLinkDirectory, kDirectoryPermissions);
  // Two domains must not both take over one claim.
  const FileDescriptor lock(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(lock.get(), LOCK_EX) != 0) {
    throw Failure("cannot lock '{}': {}", kLinkDirectory, describe_errno());
  }
  create_entry(path, uuid);
  const std::string owner = read_entry(path);
  if (owner == uuid) {
    return;
  }
  if (!has_unplugged_disk(owner, disk)) {
    throw Failure("disk '{}' is in use by domain {}; if that domain does not run, delete '{}'",
                  disk, owner, path.string());
  }
  replace_entry(path, uuid);
}

Path get_linked_socket(const std::string& disk) { return read_entry(get_link_path(disk)); }

void link_pid_file(const std::string& disk, const Path& pid_file) {
  replace_entry(get_pid_link_path(disk), pid_file);
}

void link_socket(const std::string& disk, const Path& socket_path) {
  replace_entry(get_link_path(disk), socket_path);
}

void release_disk(const std::string& disk) {
  std::filesystem::remove(get_link_path(disk));
  std::filesystem::remove(get_pid_link_path(disk));
  std::filesystem::remove(get_entry_path(disk, kClaimExtension));
}

std::vector<std::string> list_claimed_disks(const std::string& uuid) {
  std::vector<std::string> disks;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(kLinkDirectory, error)) {
    if (entry.path().extension() == kClaimExtension && read_entry(entry.path()) == uuid) {
      disks.push_back(entry.path().stem());
    }
  }
  return disks;
}

std::string create_migration_token(const std::string& uuid) {
  std::random_device device;
  std::string token = fmt::format("{:016x}", std::uniform_int_distribution<uint64_t>()(device));
  replace_entry(get_entry_path(uuid, kTokenExtension), token);
  return token;
}

std::string take_migration_token(const std::string& uuid) {
  const Path path = get_entry_path(uuid, kTokenExtension);
  std::string token = read_entry(path);
  std::filesystem::remove(path);
  return token;
}

}  // namespace flowdisk::libvirt
