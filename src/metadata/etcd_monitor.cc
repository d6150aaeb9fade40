#include "metadata/etcd_monitor.h"

#include "metadata/etcd_json.h"

namespace flowdisk {
namespace {

/// Also the timeout of a probe.
constexpr Duration kProbeInterval = 2s;
/// Outlasts an election among the members.
constexpr uint32_t kMinFailureCount = 3;

}  // namespace

EtcdMonitor::EtcdMonitor(LinuxLoop& loop, const TlsFiles& tls, std::vector<NodeAddress> members)
    : loop_(loop),
      members_(std::move(members)),
      failure_counts_(members_.size()),
      client_(tls, {}) {
  timer_.start_after(kProbeInterval);
}

std::vector<std::string> EtcdMonitor::list_failed_members() const {
  std::vector<std::string> names;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (failure_counts_[index] >= kMinFailureCount) {
      names.push_back(members_[index].name);
    }
  }
  return names;
}

void EtcdMonitor::probe_members() {
  timer_.start_after(kProbeInterval);
  for (size_t index = 0; index < members_.size(); ++index) {
    auto record_result = lifetime_.guard([this, index](bool is_success) {
      failure_counts_[index] = is_success ? 0 : failure_counts_[index] + 1;
    });
    client_.post({members_[index].address + "/v3/kv/range", encode_range_request({"/"}, 0),
                  kProbeInterval, [&loop = loop_, record_result](const HttpsResponse& response) {
                    loop.post([record_result, is_success = response.status == 200]() mutable {
                      record_result(is_success);
                    });
                  }});
  }
}

}  // namespace flowdisk
