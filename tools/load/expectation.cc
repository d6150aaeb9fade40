#include "load/expectation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <vector>

namespace flowdisk::load {

std::optional<Expectation> parse_expectation(const std::string& text) {
  const std::vector<std::string> tokens = absl::StrSplit(text, ' ', absl::SkipEmpty());
  double bound = 0;
  if (tokens.size() != 3 || (tokens[1] != "<=" && tokens[1] != ">=") ||
      !absl::SimpleAtod(tokens[2], &bound)) {
    return std::nullopt;
  }
  return Expectation{tokens[0], tokens[1] == "<=", bound};
}

std::optional<std::string> find_violation(const Expectation& expectation,
                                          const std::map<std::string, double>& figures) {
  const auto figure = figures.find(expectation.figure);
  if (figure == figures.end()) {
    return fmt::format("{} was not measured", expectation.figure);
  }
  if (expectation.is_upper_bound ? figure->second <= expectation.bound
                                 : figure->second >= expectation.bound) {
    return std::nullopt;
  }
  return fmt::format("{} is {:.4g}: expected at {} {}", expectation.figure, figure->second,
                     expectation.is_upper_bound ? "most" : "least", expectation.bound);
}

}  // namespace flowdisk::load
