// Whole-file operations. All throw `Failure`.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace flowdisk {

using Path = std::filesystem::path;

inline constexpr size_t kMaxTextFileBytes = 16 << 20;

std::string read_file(const Path& path, size_t max_bytes = kMaxTextFileBytes);
/// Replaces `path` atomically and durably with a file that only its owner can access. Does nothing
/// if the file already has these contents.
void write_private_file(const Path& path, std::string_view contents);
/// Creates `path` with `permissions`, and its missing parents. Keeps an existing directory as is.
void create_directory_tree(const Path& path,
                           std::filesystem::perms permissions = std::filesystem::perms::owner_all);
/// Returns the description of `errno`.
std::string describe_errno();

}  // namespace flowdisk
