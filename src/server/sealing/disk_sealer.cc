#include "server/sealing/disk_sealer.h"

#include "replication/attachment_session.h"
#include "replication/replay_log.h"

namespace flowdisk {
namespace {

/// Far above the duration of a job.
constexpr Duration kIdleTimeout = 60s;

}  // namespace

DiskSealer::DiskSealer(const ServerContext& context, Network& network, ManagerLink& manager)
    : context_(context), network_(network), manager_(manager), idle_timer_(context.loop, [this] {
        jobs_.clear();
        pool_.reset();
      }) {}

PoolClient& DiskSealer::acquire_pool() {
  idle_timer_.start_after(kIdleTimeout);
  if (!pool_) {
    const pb::ClusterMap& map = context_.maps.get_map();
    pool_ = create_pool_client(context_.loop, network_,
                               {.host_name = context_.maps.get_own_entry().name(),
                                .servers = describe_servers(map),
                                .forwards_through_servers = false});
    pool_->set_pool_id(map.pool_id());
  }
  return *pool_;
}

void DiskSealer::import_batch(const pb::ReleasedWrites& batch) {
  acquire_pool().get_replay_log()->import_writes(batch.disk(), batch.attach_epoch(),
                                                 batch.records());
}

void DiskSealer::start_request(const pb::FreezeRequest& request) {
  PoolClient& pool = acquire_pool();
  // The manager no longer waits for an earlier request about one of these disks.
  jobs_.remove_if([&](const Job& job) {
    return std::ranges::any_of(request.disks(), [&](const pb::Attachment& disk) {
      return job.sessions.contains(disk.disk());
    });
  });
  const auto job = jobs_.emplace(jobs_.end());
  for (const pb::Attachment& disk : request.disks()) {
    SessionOptions options = make_session_options(disk);
    options.counter = choose_first_counter(context_.loop);
    // The session answers no client, so an earlier owner's read leases do not concern it.
    options.is_predecessor_released = true;
    job->sessions[disk.disk()] = pool.open_session(std::move(options));
  }
  job->freeze.emplace(
      context_.loop, request,
      [job](const pb::Attachment& disk) { return job->sessions.at(disk.disk()).get(); },
      [this, job](const pb::ControlMessage& reply) {
        manager_.send(reply);
        jobs_.erase(job);
      });
}

}  // namespace flowdisk
