// The HTTPS front end of the manager: REST API, metrics and dashboard. It runs on its own thread.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "linux/tls/credentials.h"
#include "linux/tls/renewable_certificate.h"
#include "manager/manager.h"

namespace flowdisk {

struct ApiServerConfig {
  /// "host:port".
  std::string listen_address;
  TlsFiles tls;
  /// See `NetworkConfig`.
  RenewableCertificate* certificate = nullptr;
  std::shared_ptr<RevocationList> revocations = std::make_shared<RevocationList>();
  /// With their API URLs. The dashboard may probe them, to find the next leader.
  std::vector<NodeAddress> managers;
};

/// The destructor fails the requests in progress and joins the thread. It does not need the
/// event loop to run.
class ApiServer {
 public:
  virtual ~ApiServer() = default;
};

/// `post` is called on any thread and runs its task on the event loop of `manager`. `manager`
/// outlives the server and the last task that the loop runs.
Result<std::unique_ptr<ApiServer>> start_api_server(const ApiServerConfig& config, Manager& manager,
                                                    std::function<void(Task)> post);

}  // namespace flowdisk
