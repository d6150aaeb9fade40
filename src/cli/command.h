// Commands as data. Only command_line.cc includes CLI11, which compiles slowly.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace flowdisk {

inline constexpr uint64_t kMaxIntegerArgument = INT64_MAX;

struct Parameter {
  enum class Kind : uint8_t { kOptional, kRequired, kFlag, kList };

  /// "--size" for an option, "NAME" for a positional parameter. A positional list is required.
  std::string name;
  std::string description;
  Kind kind = Kind::kOptional;
};

/// The values of one invocation, by parameter name. A `Failure` names the parameter and its value.
class Arguments {
 public:
  void set_values(const std::string& name, std::vector<std::string> values);

  bool contains(const std::string& name) const { return values_.contains(name); }
  const std::string& get_string(const std::string& name) const;
  std::vector<std::string> get_strings(const std::string& name) const;
  uint64_t get_integer(const std::string& name, uint64_t minimum = 0,
                       uint64_t maximum = kMaxIntegerArgument) const;
  double get_number(const std::string& name, double minimum, double maximum) const;
  uint64_t get_size(const std::string& name, uint64_t minimum = 0,
                    uint64_t maximum = kMaxIntegerArgument) const;
  /// `parse` is `parse_rate` or `parse_bandwidth`.
  uint64_t get_parsed(const std::string& name, Result<uint64_t> (*parse)(std::string_view)) const;
  /// Returns the name of a disk, policy or node, which is safe as a segment of a URL's path.
  const std::string& get_name(const std::string& name = "NAME") const;
  /// Returns DISK@NAME, which is safe in the same way.
  const std::string& get_snapshot_name(const std::string& name = "DISK@NAME") const;
  const std::string& get_choice(const std::string& name,
                                const std::vector<std::string>& choices) const;

  [[noreturn]] void fail(const std::string& name, std::string_view problem) const;

 private:
  std::map<std::string, std::vector<std::string>> values_;
};

struct Command {
  std::string name;
  std::string description;
  std::vector<Parameter> parameters;
  /// Empty if a subcommand is required. Beside subcommands, it runs only with "--config".
  std::function<void(const Arguments&)> run;
  std::vector<Command> subcommands;
};

/// Runs the command that `argv` selects, or prints the help. Every command accepts "--config".
void run_command_line(const Command& root, int argc, char** argv);

}  // namespace flowdisk
