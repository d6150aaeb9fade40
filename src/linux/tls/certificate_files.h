// A node's credentials in memory, which follow only a valid renewal of the certificate's file.
#pragma once

#include <memory>

#include "base/types.h"
#include "linux/tls/credentials.h"

namespace flowdisk {

inline constexpr Duration kCertificateReadInterval = 2s;

/// Reads the authority and the key once. The constructor and `reload_certificate` block.
class CertificateFiles {
 public:
  struct Certificate {
    /// Both are empty if the file was unusable.
    std::string text;
    std::shared_ptr<X509> parsed;
  };

  explicit CertificateFiles(TlsFiles paths);

  /// Accepts a new certificate only if it is valid now and has the same authority, subject and key.
  /// Logs each change of the file.
  void reload_certificate();

  const TlsFiles& get_paths() const { return paths_; }
  const Certificate& get_authority() const { return authority_; }
  const Certificate& get_certificate() const { return certificate_; }
  const std::string& get_key_text() const { return key_text_; }

 private:
  Result<> check_renewal(X509* renewed) const;

  TlsFiles paths_;
  Certificate authority_;
  std::string key_text_;
  /// Of the certificate's file, valid or not.
  std::string last_read_text_;
  Certificate certificate_;
};

}  // namespace flowdisk
