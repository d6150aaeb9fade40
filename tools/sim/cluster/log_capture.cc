#include "sim/cluster/log_capture.h"

#include <spdlog/cfg/env.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace flowdisk::sim {
namespace {

class SimulationSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulationSink(const Simulation& simulation) : simulation_(simulation) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:10.6f} {:13} {}\n", to_seconds(simulation_.get_elapsed()),
               simulation_.get_running_owner_name(), message.payload);
  }
  void flush_() override {}

  const Simulation& simulation_;
};

}  // namespace

LogCapture::LogCapture(const Simulation& simulation) : previous_logger_(spdlog::default_logger()) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<SimulationSink>(simulation)));
  spdlog::default_logger()->set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

LogCapture::~LogCapture() { spdlog::set_default_logger(previous_logger_); }

}  // namespace flowdisk::sim
