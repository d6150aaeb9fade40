#include "linux/tls/certificate_files.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

namespace flowdisk {
namespace {

/// Returns an empty string for an unreadable file.
std::string read_text(const std::string& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

CertificateFiles::Certificate parse_certificate(const std::string& text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  X509* parsed = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr);
  ERR_clear_error();
  if (parsed == nullptr) {
    return {};
  }
  return {text, {parsed, X509_free}};
}

}  // namespace

CertificateFiles::CertificateFiles(TlsFiles paths)
    : paths_(std::move(paths)),
      authority_(parse_certificate(read_text(paths_.ca_file))),
      key_text_(read_text(paths_.key_file)),
      last_read_text_(read_text(paths_.certificate_file)),
      certificate_(parse_certificate(last_read_text_)) {}

Result<> CertificateFiles::check_renewal(X509* renewed) const {
  if (renewed == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "it is unreadable or no PEM certificate");
  }
  const X509* current = certificate_.parsed.get();
  const bool is_same_identity =
      current != nullptr && authority_.parsed != nullptr &&
      X509_verify(renewed, X509_get0_pubkey(authority_.parsed.get())) == 1 &&
      X509_subject_name_cmp(renewed, current) == 0 &&
      EVP_PKEY_eq(X509_get0_pubkey(renewed), X509_get0_pubkey(current)) == 1;
  ERR_clear_error();
  if (!is_same_identity) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has another authority, subject or key, which needs a restart");
  }
  if (X509_cmp_current_time(X509_get0_notBefore(renewed)) > 0 ||
      X509_cmp_current_time(X509_get0_notAfter(renewed)) < 0) {
    return make_error(ErrorCode::kInvalidArgument, "it is not valid at the present time");
  }
  return {};
}

void CertificateFiles::reload_certificate() {
  const std::string text = read_text(paths_.certificate_file);
  if (std::exchange(last_read_text_, text) == text) {
    return;
  }
  Certificate renewed = parse_certificate(text);
  if (const Result<> valid = check_renewal(renewed.parsed.get()); valid) {
    spdlog::info("using the renewed certificate '{}'", paths_.certificate_file);
    certificate_ = std::move(renewed);
  } else {
    spdlog::warn("ignoring '{}': {}", paths_.certificate_file, valid.error().message);
  }
}

}  // namespace flowdisk
