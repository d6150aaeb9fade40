// Switches of an experiment. See journal/slow-third.md.
#pragma once
#include <cstdlib>
#include <map>
#include <string>

namespace flowdisk {
#define KNOB(name, fallback) ([] { static const double value = std::getenv(name) ? std::atof(std::getenv(name)) : (fallback); return value; }())
/// The servers that the oracle knows to be slow.
inline std::map<std::string, double> oracle_speeds;
}  // namespace flowdisk
