// An HTTPS server with one document, for clients that have a certificate of the authority.
#pragma once

#include <memory>
#include <string>

#include "linux/tls/credentials.h"

namespace flowdisk {

/// Runs on a thread of its own. The destructor closes every socket.
class DocumentServer {
 public:
  /// Answers a request for any target other than `target` with status 503. Throws `Failure`.
  DocumentServer(const std::string& listen_address, const TlsFiles& tls, std::string target,
                 std::string document);
  ~DocumentServer();

  void set_document(std::string document);

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowdisk
