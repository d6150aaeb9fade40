#pragma once

#include <spdlog/async.h>

#include <memory>

namespace flowdisk {

/// While it exists, a thread writes the default logger's messages, so that a standard error that
/// blocks stalls no event loop. The oldest messages are dropped then. The destructor writes the
/// rest.
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  ~BackgroundLog();

 private:
  std::shared_ptr<spdlog::logger> direct_logger_;
  std::shared_ptr<spdlog::details::thread_pool> thread_;
};

}  // namespace flowdisk
