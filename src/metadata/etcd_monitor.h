// Finds the etcd members that a quorum cannot count on. A client notices only the loss of the
// quorum.
#pragma once

#include <string>
#include <vector>

#include "base/lifetime.h"
#include "linux/linux_loop.h"
#include "metadata/https_client.h"

namespace flowdisk {

class EtcdMonitor {
 public:
  /// Each element of `members` has the member's client URL as its address.
  EtcdMonitor(LinuxLoop& loop, const TlsFiles& tls, std::vector<NodeAddress> members);

  /// Returns the names of the members whose latest linearizable reads have all failed.
  std::vector<std::string> list_failed_members() const;

 private:
  void probe_members();

  LinuxLoop& loop_;
  const std::vector<NodeAddress> members_;
  /// By member: the consecutive failures.
  std::vector<uint32_t> failure_counts_;
  HttpsClient client_;
  Timer timer_{loop_, [this] { probe_members(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
