#include "node/background_log.h"

#include <spdlog/spdlog.h>

namespace flowdisk {
namespace {

constexpr size_t kMaxQueuedMessageCount = 4096;

}  // namespace

BackgroundLog::BackgroundLog()
    : direct_logger_(spdlog::default_logger()),
      thread_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedMessageCount, 1)) {
  auto logger = std::make_shared<spdlog::async_logger>(
      direct_logger_->name(), direct_logger_->sinks().begin(), direct_logger_->sinks().end(),
      thread_, spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(direct_logger_->level());
  spdlog::set_default_logger(std::move(logger));
}

BackgroundLog::~BackgroundLog() { spdlog::set_default_logger(direct_logger_); }

}  // namespace flowdisk
