#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace flowdisk {

struct ProgramResult {
  /// -1 after a signal.
  int exit_status = 0;
  std::string output;
  std::string errors;
};

/// Like `run_program`, but throws only if the program does not start.
ProgramResult execute_program(std::vector<std::string> words, std::string_view input = "");

/// Runs the program `words[0]`, which is searched in PATH, and returns its standard output. If it
/// fails, throws `Failure` with `description` and its standard error.
std::string run_program(std::vector<std::string> words, std::string_view description,
                        std::string_view input = "");

}  // namespace flowdisk
