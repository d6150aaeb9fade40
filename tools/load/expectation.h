// Bounds that a scenario places on the figures of its verdict.
#pragma once

#include <map>
#include <optional>
#include <string>

namespace flowdisk::load {

struct Expectation {
  std::string figure;
  bool is_upper_bound = false;
  double bound = 0;
};

/// Accepts "FIGURE <= NUMBER" and "FIGURE >= NUMBER".
std::optional<Expectation> parse_expectation(const std::string& text);

/// Returns a description unless `figures` has the figure and it is within the bound.
std::optional<std::string> find_violation(const Expectation& expectation,
                                          const std::map<std::string, double>& figures);

}  // namespace flowdisk::load
