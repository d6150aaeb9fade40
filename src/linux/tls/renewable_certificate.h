// Follows a node's certificate files, so that a renewal needs no restart.
#pragma once

#include <atomic>

#include "linux/loop/background_thread.h"
#include "linux/tls/certificate_files.h"

namespace flowdisk {

/// Open connections are not affected. The two public methods are thread-safe.
class RenewableCertificate {
 public:
  /// `other_files` count for `get_expiry` only.
  RenewableCertificate(LinuxLoop& loop, TlsFiles files, const std::vector<TlsFiles>& other_files);

  /// Makes each later handshake of `context` present the latest certificate.
  void install(SSL_CTX& context);
  /// Returns the Unix time in seconds at which the first certificate expires, the authority's
  /// included, or 0 if none could be read.
  int64_t get_expiry() const { return expiry_; }

 private:
  using Certificate = std::shared_ptr<X509>;

  Certificate get_certificate();
  /// Blocks.
  void read_files();
  void start_reading();

  /// The first are those of `certificate_`.
  std::vector<CertificateFiles> files_;
  std::mutex mutex_;
  Certificate certificate_;
  std::atomic<int64_t> expiry_ = 0;
  Timer timer_;
  BackgroundThread file_thread_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
