#include "config/subprocess.h"

#include <absl/strings/ascii.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "config/failure.h"
#include "config/files.h"
#include "linux/file_descriptor.h"

namespace flowdisk {
namespace {

std::string read_memory_file(const FileDescriptor& file) {
  std::string contents(lseek(file.get(), 0, SEEK_END), '\0');
  FLOWDISK_CHECK(pread(file.get(), contents.data(), contents.size(), 0) == std::ssize(contents));
  return contents;
}

}  // namespace

ProgramResult execute_program(std::vector<std::string> words, std::string_view input) {
  // With an inherited SIG_IGN, the kernel would discard the exit status.
  std::signal(SIGCHLD, SIG_DFL);
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) {
    pointers.push_back(word.data());
  }
  pointers.push_back(nullptr);

  std::vector<FileDescriptor> streams;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int target : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    streams.emplace_back(memfd_create("stream", MFD_CLOEXEC));
    posix_spawn_file_actions_adddup2(&actions, streams.back().get(), target);
  }
  FLOWDISK_CHECK(pwrite(streams[STDIN_FILENO].get(), input.data(), input.size(), 0) ==
                 std::ssize(input));
  pid_t pid = 0;
  errno = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  int status = 0;
  if (errno != 0 || waitpid(pid, &status, 0) != pid) {
    throw Failure("program '{}': {}", words[0], describe_errno());
  }
  ProgramResult result{WIFEXITED(status) ? WEXITSTATUS(status) : -1,
                       read_memory_file(streams[STDOUT_FILENO]),
                       read_memory_file(streams[STDERR_FILENO])};
  absl::StripAsciiWhitespace(&result.errors);
  return result;
}

std::string run_program(std::vector<std::string> words, std::string_view description,
                        std::string_view input) {
  ProgramResult result = execute_program(std::move(words), input);
  if (result.exit_status != 0) {
    throw Failure("'{}' failed: {}", description, result.errors);
  }
  return std::move(result.output);
}

}  // namespace flowdisk
