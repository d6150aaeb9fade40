#pragma once

#include <string>

#include "base/types.h"

namespace flowdisk::backup {

/// One line on standard error, if that is a terminal. The destructor erases it.
class ProgressBar {
 public:
  ProgressBar(std::string label, uint64_t total_bytes);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void add_bytes(uint64_t byte_count);

 private:
  const std::string label_;
  const uint64_t total_bytes_;
  const bool is_visible_;
  const Time start_time_ = std::chrono::steady_clock::now();
  Time next_draw_time_;
  uint64_t done_bytes_ = 0;
};

}  // namespace flowdisk::backup
