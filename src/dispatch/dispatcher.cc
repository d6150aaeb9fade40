#include "dispatch/dispatcher.h"

#include "dispatch/scheduled_flow.h"

namespace flowdisk {
namespace {

/// See `SurplusBudget::set_nominal_rate`. An idle host can then send 1 MiB to two servers at once.
constexpr double kNominalRate = 100'000;
/// A closed loop's request waits for the whole delay, and its reply for half of it.
constexpr double kToleratedLatencyFraction = 1.0 / 6;

void release_flow(QueuedJob& job) { static_cast<ScheduledFlow&>(job).handle_release(); }

class HostDispatcher final : public Dispatcher {
 public:
  HostDispatcher(EventLoop& loop, PoolClient& pool)
      : context_{loop, pool, {loop, {.on_release = release_flow}}} {
    context_.gate.get_budget().set_nominal_rate(kNominalRate);
    pool.set_progress_callback([this] { resume_flows(); });
  }
  ~HostDispatcher() override {
    context_.pool.set_progress_callback([] {});
  }

  std::unique_ptr<Flow> create_flow(DiskId disk, DiskSession& session, FlowShare share) override {
    return std::make_unique<ScheduledFlow>(context_, disk, session, share);
  }

  Duration compute_delay_tolerance() const override {
    const Time now = context_.loop.now();
    double slot_rate = 1;
    for (const auto& [id, flow] : context_.flows) {
      slot_rate = std::max(slot_rate, flow->compute_slot_rate(now));
    }
    return from_seconds(kToleratedLatencyFraction / slot_rate);
  }

 private:
  void resume_flows() {
    // After a map change, a flow may wait for its window at a server that it no longer needs.
    if (const pb::ClusterMap* map = context_.pool.get_map(); map && map->epoch() != map_epoch_) {
      map_epoch_ = map->epoch();
      for (const auto& [id, flow] : context_.flows) {
        flow->send_fragments();
      }
    }
  }

  DispatchContext context_;
  std::optional<Epoch> map_epoch_;
};

}  // namespace

std::unique_ptr<Dispatcher> create_dispatcher(EventLoop& loop, PoolClient& pool) {
  return std::make_unique<HostDispatcher>(loop, pool);
}

}  // namespace flowdisk
