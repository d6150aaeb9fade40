// Follows a node's certificate files, so that a renewal needs no restart.
#pragma once

#include <atomic>

#include "linux/background_thread.h"
#include "linux/credentials.h"

namespace flowdisk {

/// Accepts a new certificate only if it is valid now and has the same authority, subject and key.
/// Open connections are not affected. The two public methods are thread-safe.
class RenewableCertificate {
 public:
  /// `other_files` are certificates that count for `get_expiry`, and that their users read for each
  /// connection.
  RenewableCertificate(LinuxLoop& loop, TlsFiles files, std::vector<std::string> other_files);

  /// Makes each later handshake of `context` present the latest certificate.
  void install(SSL_CTX& context);
  /// Returns the Unix time in seconds at which the first certificate expires, the authority's
  /// included, or 0 if none could be read.
  int64_t get_expiry() const { return expiry_; }

 private:
  using Certificate = std::shared_ptr<X509>;
  struct File {
    /// Returns true if the file has a new certificate. An unreadable file changes nothing.
    bool reload();

    std::string path;
    std::string text;
    Certificate certificate;
  };

  Certificate get_certificate();
  Result<> check_renewal(X509& renewed);
  /// Blocks.
  void read_files();
  void start_reading();

  File authority_;
  File own_file_;
  std::vector<File> other_files_;
  std::mutex mutex_;
  Certificate certificate_;
  std::atomic<int64_t> expiry_ = 0;
  Timer timer_;
  BackgroundThread file_thread_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
