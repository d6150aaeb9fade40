#include "host/latency_recorder.h"

namespace flowdisk::host {

void LatencyRecorder::record_request(DiskId disk, Operation operation, const RequestTimes& times) {
  if (!has_data(operation)) {
    return;
  }
  std::unique_ptr<DiskLatency>& latency = disks_[disk];
  if (latency == nullptr) {
    latency = std::make_unique<DiskLatency>();
    start_time_ = std::min(start_time_, times.reply_time);
  }
  const ReplyTiming& reply = times.last_reply;
  latency->histograms.record_request(operation, times.reply_time - times.arrival_time,
                                     reply.transit_time + reply.credit_transit_time,
                                     reply.residence + reply.credit_residence);
  latency->limit_wait += times.limit_wait;
}

void LatencyRecorder::attach_latencies(const PoolClient& pool, Time now, pb::DemandReport& report) {
  if (disks_.empty() || (now - start_time_ < kLatencyReportInterval && !report.flows().empty())) {
    return;
  }
  pb::LatencyReport& latencies = *report.mutable_latencies();
  latencies.set_duration_us((now - std::exchange(start_time_, Time::max())) / 1us);
  for (const auto& [disk, latency] : std::exchange(disks_, {})) {
    pb::LatencyEntry& entry = *latencies.add_disks();
    entry.set_id(disk);
    latency->histograms.encode_increase({}, entry);
    entry.set_limit_wait_us(latency->limit_wait / 1us);
  }
  server_baselines_.resize(pool.get_map()->servers_size());
  for (ServerId server = 0; server < server_baselines_.size(); ++server) {
    const LatencyHistograms& current = pool.get_server_state(server).latency;
    pb::LatencyEntry entry;
    entry.set_id(server);
    current.encode_increase(std::exchange(server_baselines_[server], current), entry);
    if (!entry.buckets().empty()) {
      *latencies.add_servers() = std::move(entry);
    }
  }
}

}  // namespace flowdisk::host
