#include "backup/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include "config/values.h"

namespace flowdisk::backup {
namespace {

constexpr Duration kDrawInterval = 100ms;
constexpr size_t kBarWidth = 20;

}  // namespace

ProgressBar::ProgressBar(std::string label, uint64_t total_bytes)
    : label_(std::move(label)),
      total_bytes_(total_bytes),
      is_visible_(total_bytes > 0 && isatty(STDERR_FILENO) == 1) {
  add_bytes(0);
}

ProgressBar::~ProgressBar() {
  if (is_visible_) {
    std::fputs("\r\033[K", stderr);
  }
}

void ProgressBar::add_bytes(uint64_t byte_count) {
  done_bytes_ += byte_count;
  const Time now = std::chrono::steady_clock::now();
  if (!is_visible_ || (now < next_draw_time_ && done_bytes_ < total_bytes_)) {
    return;
  }
  next_draw_time_ = now + kDrawInterval;
  const double fraction = static_cast<double>(done_bytes_) / static_cast<double>(total_bytes_);
  std::string line = fmt::format("\r{} [{:<{}}] {:3.0f}% of {}", label_,
                                 std::string(static_cast<size_t>(fraction * kBarWidth), '#'),
                                 kBarWidth, 100 * fraction, format_size(total_bytes_));
  if (const double seconds = to_seconds(now - start_time_); done_bytes_ > 0 && seconds > 0) {
    const auto remaining_seconds = static_cast<uint64_t>(seconds * (1 - fraction) / fraction);
    line +=
        fmt::format(", {}/s, {}:{:02} left",
                    format_size(static_cast<uint64_t>(static_cast<double>(done_bytes_) / seconds)),
                    remaining_seconds / 60, remaining_seconds % 60);
  }
  std::fputs((line + "\033[K").c_str(), stderr);
}

}  // namespace flowdisk::backup
