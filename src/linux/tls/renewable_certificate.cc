#include "linux/tls/renewable_certificate.h"

#include <openssl/ssl.h>

namespace flowdisk {

RenewableCertificate::RenewableCertificate(LinuxLoop& loop, TlsFiles files,
                                           const std::vector<TlsFiles>& other_files)
    : timer_(loop, [this] { start_reading(); }), file_thread_(loop, "certificates") {
  files_.emplace_back(std::move(files));
  for (const TlsFiles& paths : other_files) {
    files_.emplace_back(paths);
  }
  read_files();
  timer_.start_after(kCertificateReadInterval);
}

void RenewableCertificate::install(SSL_CTX& context) {
  SSL_CTX_set_cert_cb(
      &context,
      [](SSL* connection, void* self) {
        return SSL_use_certificate(
            connection, static_cast<RenewableCertificate*>(self)->get_certificate().get());
      },
      this);
}

RenewableCertificate::Certificate RenewableCertificate::get_certificate() {
  const std::lock_guard lock(mutex_);
  return certificate_;
}

void RenewableCertificate::read_files() {
  int64_t expiry = 0;
  for (CertificateFiles& files : files_) {
    files.reload_certificate();
    for (const Certificate& certificate :
         {files.get_certificate().parsed, files.get_authority().parsed}) {
      if (certificate != nullptr && (expiry == 0 || read_expiry(*certificate) < expiry)) {
        expiry = read_expiry(*certificate);
      }
    }
  }
  const std::lock_guard lock(mutex_);
  certificate_ = files_.front().get_certificate().parsed;
  expiry_ = expiry;
}

void RenewableCertificate::start_reading() {
  file_thread_.run(
      lifetime_,
      [this] {
        read_files();
        return true;
      },
      [this](bool) { timer_.start_after(kCertificateReadInterval); });
}

}  // namespace flowdisk
