#include "dispatch/dispatcher.h"

#include "dispatch/scheduled_flow.h"

namespace flowdisk {
namespace {

class HostDispatcher final : public Dispatcher {
 public:
  HostDispatcher(EventLoop& loop, PoolClient& pool) : context_{loop, pool} {
    pool.set_progress_callback([this] { resume_flows(); });
  }
  ~HostDispatcher() override {
    context_.pool.set_progress_callback([] {});
  }

  std::unique_ptr<Flow> create_flow(DiskId disk, DiskSession& session, FlowShare share) override {
    return std::make_unique<ScheduledFlow>(context_, disk, session, share);
  }

 private:
  void resume_flows() {
    // After a map change, a flow may wait for the credit of a server that it no longer needs.
    if (const pb::ClusterMap* map = context_.pool.get_map(); map && map->epoch() != map_epoch_) {
      map_epoch_ = map->epoch();
      for (const auto& [id, flow] : context_.flows) {
        flow->send_fragments();
      }
    }
    context_.credit_gate.resume_waiters();
  }

  DispatchContext context_;
  std::optional<Epoch> map_epoch_;
};

}  // namespace

std::unique_ptr<Dispatcher> create_dispatcher(EventLoop& loop, PoolClient& pool) {
  return std::make_unique<HostDispatcher>(loop, pool);
}

}  // namespace flowdisk
