// Warns of the certificates of nodes and API clients that expire soon.
#pragma once

#include "manager/catalog/catalog.h"
#include "manager/manager.h"

namespace flowdisk {

struct LeaderState;

/// `seconds` is a Unix time. The result has the form of RFC 3339, in UTC.
std::string format_unix_time(int64_t seconds);

class CertificateMonitor {
 public:
  explicit CertificateMonitor(LeaderState& state);

  void record_client(const ApiRequest& request);
  /// Returns the known expiry times, as Unix times in seconds, by the certificate's owner. A client
  /// counts for a day after its latest request, or until its key is revoked.
  std::map<KeyOwner, int64_t> list_expiries(const std::vector<NodeStatus>& nodes) const;
  /// Returns an empty string unless a certificate expires within 30 days.
  std::string find_problem(const std::vector<NodeStatus>& nodes) const;

 private:
  struct Client {
    int64_t expiry;
    Time request_time;
  };

  /// Stores the problem as an event, once a day.
  void check_certificates();

  LeaderState& state_;
  std::map<KeyOwner, Client> clients_;
  Timer check_timer_;
};

}  // namespace flowdisk
