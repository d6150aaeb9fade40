#include <absl/strings/str_split.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

constexpr size_t kRowCountWithoutTerminal = 50;

std::optional<winsize> find_terminal_size() {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) {
    return std::nullopt;
  }
  return size;
}

std::string fetch_frame(ApiClient& client, Query query, size_t row_count) {
  query["order"] = "attention";
  query["limit"] = std::to_string(row_count);
  const Document flows = client.get_resource("/v1/flows", query).at("items");
  return format_status(client.get_resource("/v1/status")) + "\n" +
         format_table(flows, kFlowColumns);
}

/// Overwrites the previous frame instead of clearing the screen, which would flicker.
void draw_frame(const std::string& frame, const winsize& size) {
  std::vector<std::string> lines = absl::StrSplit(frame, '\n');
  lines.resize(std::min<size_t>(lines.size(), size.ws_row - 1));
  std::string output = "\x1b[H";
  for (const std::string& line : lines) {
    const bool is_alert =
        line.contains("  unmet  ") || line.contains("  failing  ") || line.starts_with("problem ");
    output +=
        fmt::format("\x1b[K\x1b[{}m{}\x1b[0m\n", is_alert ? 31 : 0, line.substr(0, size.ws_col));
  }
  fmt::print("{}\x1b[J", output);
}

void run_top(const Arguments& arguments) {
  const double interval =
      arguments.contains("--interval") ? arguments.get_number("--interval", 0.1, 3600) : 1;
  const uint64_t frame_count =
      arguments.contains("--count") ? arguments.get_integer("--count", 1, UINT32_MAX) : UINT64_MAX;
  const Query query = build_query(arguments, kFlowFilters);
  ApiClient client(arguments);
  for (uint64_t frame_index = 0; frame_index < frame_count; ++frame_index) {
    if (frame_index > 0) {
      client.set_leader_timeout(0s);
      std::this_thread::sleep_for(from_seconds(interval));
    }
    const auto size = find_terminal_size();
    std::string frame;
    try {
      frame = fetch_frame(client, query, size ? size->ws_row : kRowCountWithoutTerminal);
    } catch (const Failure& failure) {
      if (frame_index == 0) {
        throw;
      }
      frame = fmt::format("problem   {}\n", failure.what());
    }
    if (size) {
      draw_frame(frame, *size);
    } else {
      fmt::print("{}\n", frame);
    }
    std::fflush(stdout);
  }
}

}  // namespace

Command create_top_command() {
  std::vector<Parameter> parameters = kFlowFilters;
  parameters.push_back({"--interval", "Seconds between updates; 1 by default"});
  parameters.push_back({"--count", "Exit after this many updates"});
  return {"top", "Show a live table of flows, unmet ones first", parameters, run_top};
}

}  // namespace flowdisk
