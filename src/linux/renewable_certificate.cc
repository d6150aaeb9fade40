#include "linux/renewable_certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

namespace flowdisk {
namespace {

constexpr Duration kReadInterval = 2s;

}  // namespace

bool RenewableCertificate::File::reload() {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  if (std::exchange(text, contents.str()) == contents.view()) {
    return false;
  }
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  X509* parsed = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr);
  if (parsed == nullptr) {
    spdlog::warn("ignoring '{}': {}", path, take_tls_error());
    return false;
  }
  certificate.reset(parsed, X509_free);
  return true;
}

RenewableCertificate::RenewableCertificate(LinuxLoop& loop, TlsFiles files,
                                           std::vector<std::string> other_files)
    : authority_{std::move(files.ca_file)},
      own_file_{std::move(files.certificate_file)},
      timer_(loop, [this] { start_reading(); }),
      file_thread_(loop, "certificates") {
  for (std::string& path : other_files) {
    other_files_.push_back({std::move(path)});
  }
  // The TLS contexts trust the authority that they have read at the start.
  authority_.reload();
  own_file_.reload();
  certificate_ = own_file_.certificate;
  read_files();
  timer_.start_after(kReadInterval);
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

Result<> RenewableCertificate::check_renewal(X509& renewed) {
  const Certificate current = get_certificate();
  const bool is_same_identity =
      X509_verify(&renewed, X509_get0_pubkey(authority_.certificate.get())) == 1 &&
      X509_subject_name_cmp(&renewed, current.get()) == 0 &&
      EVP_PKEY_eq(X509_get0_pubkey(&renewed), X509_get0_pubkey(current.get())) == 1;
  ERR_clear_error();
  if (!is_same_identity) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has another authority, subject or key, which needs a restart");
  }
  if (X509_cmp_current_time(X509_get0_notBefore(&renewed)) > 0 ||
      X509_cmp_current_time(X509_get0_notAfter(&renewed)) < 0) {
    return make_error(ErrorCode::kInvalidArgument, "it is not valid at the present time");
  }
  return {};
}

void RenewableCertificate::read_files() {
  if (own_file_.reload()) {
    if (const Result<> valid = check_renewal(*own_file_.certificate); valid) {
      spdlog::info("using the renewed certificate '{}'", own_file_.path);
      const std::lock_guard lock(mutex_);
      certificate_ = own_file_.certificate;
    } else {
      spdlog::warn("ignoring '{}': {}", own_file_.path, valid.error().message);
    }
  }
  std::vector<Certificate> certificates{get_certificate(), authority_.certificate};
  for (File& file : other_files_) {
    file.reload();
    certificates.push_back(file.certificate);
  }
  int64_t expiry = 0;
  for (const Certificate& certificate : certificates) {
    if (certificate != nullptr && (expiry == 0 || read_expiry(*certificate) < expiry)) {
      expiry = read_expiry(*certificate);
    }
  }
  expiry_ = expiry;
}

void RenewableCertificate::start_reading() {
  file_thread_.run(
      lifetime_,
      [this] {
        read_files();
        return true;
      },
      [this](bool) { timer_.start_after(kReadInterval); });
}

}  // namespace flowdisk
