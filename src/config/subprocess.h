#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace flowdisk {

/// Runs the program `words[0]`, which is searched in PATH, and returns its standard output. If it
/// fails, throws `Failure` with `description` and its standard error.
std::string run_program(std::vector<std::string> words, std::string_view description,
                        std::string_view input = "");

}  // namespace flowdisk
