#include "config/certificate_authority.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <set>
#include <span>

#include "config/failure.h"

namespace flowdisk {
namespace {

constexpr int kAuthorityLifetimeDays = 30 * 365;
constexpr int kCertificateLifetimeDays = 10 * 365;
/// Lets a node whose clock is behind accept a new certificate.
constexpr int kBackdateDays = 2;

template <auto kFree>
struct Deleter {
  void operator()(auto* pointer) const { kFree(pointer); }
};
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Crl = std::unique_ptr<X509_CRL, Deleter<X509_CRL_free>>;
using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;

void check_openssl(bool is_success, std::string_view action) {
  if (!is_success) {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    throw Failure("cannot {}: {}", action, reason != nullptr ? reason : "OpenSSL failed");
  }
}

template <typename Object>
Object load_object(const Path& path, auto read_function) {
  const std::string text = read_file(path);
  const Bio input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Object object(read_function(input.get(), nullptr, nullptr, nullptr));
  check_openssl(object != nullptr, fmt::format("parse '{}'", path.string()));
  return object;
}

void save_object(const Path& path, auto write_function) {
  const Bio output(BIO_new(BIO_s_mem()));
  check_openssl(write_function(output.get()) == 1, fmt::format("encode '{}'", path.string()));
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  write_private_file(path, {data, size});
}

void save_certificate(const Path& path, X509* certificate) {
  save_object(path, [&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

Key load_or_create_key(const Path& path) {
  if (std::filesystem::exists(path)) {
    return load_object<Key>(path, PEM_read_bio_PrivateKey);
  }
  Key key(EVP_EC_gen("P-256"));
  check_openssl(key != nullptr, "generate a P-256 key");
  save_object(path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return key;
}

uint64_t generate_serial_number() {
  uint64_t value = 0;
  check_openssl(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof(value)) == 1,
                "generate a serial number");
  return (value >> 1) | 1;
}

Certificate create_unsigned(const CertificateSubject& subject, EVP_PKEY* key, int lifetime_days) {
  Certificate certificate(X509_new());
  X509* raw = certificate.get();
  const auto add_name = [&](const char* field, const std::string& value) {
    return X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), field, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1,
                                      0) == 1;
  };
  check_openssl(
      X509_set_version(raw, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(raw), generate_serial_number()) == 1 &&
          X509_time_adj_ex(X509_getm_notBefore(raw), -kBackdateDays, 0, nullptr) != nullptr &&
          X509_time_adj_ex(X509_getm_notAfter(raw), lifetime_days, 0, nullptr) != nullptr &&
          X509_set_pubkey(raw, key) == 1 && add_name("O", "flowdisk") &&
          add_name("OU", subject.role) && add_name("CN", subject.name) &&
          (subject.key_generation == 0 ||
           add_name("generationQualifier", std::to_string(subject.key_generation))),
      fmt::format("create the certificate of '{}'", subject.name));
  return certificate;
}

void add_extension(X509* certificate, X509* issuer, int identifier, const std::string& value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
  check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                fmt::format("add certificate extension '{}'", value));
}

void sign_certificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
  check_openssl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
                    X509_sign(certificate, issuer_key, EVP_sha256()) > 0,
                "sign a certificate");
}

std::string format_alternative_names(const CertificateSubject& subject) {
  // Without any DNS entry, TLS clients would match a host name against the common name.
  std::set<std::string> names{"DNS:flowdisk.invalid"};
  for (const Endpoint& endpoint : subject.endpoints) {
    names.insert((endpoint.has_ip_address() ? "IP:" : "DNS:") + endpoint.host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

bool is_reusable(X509* existing, X509* replacement, EVP_PKEY* issuer_key) {
  const auto get_alternative_names = [](X509* certificate) {
    return X509_get_ext(certificate, X509_get_ext_by_NID(certificate, NID_subject_alt_name, -1));
  };
  X509_EXTENSION* existing_names = get_alternative_names(existing);
  time_t renewal_time = time(nullptr) + time_t{kCertificateLifetimeDays} / 2 * 86400;
  return X509_verify(existing, issuer_key) == 1 &&
         X509_subject_name_cmp(existing, replacement) == 0 &&
         EVP_PKEY_eq(X509_get0_pubkey(existing), X509_get0_pubkey(replacement)) == 1 &&
         X509_cmp_time(X509_get0_notAfter(existing), &renewal_time) > 0 &&
         existing_names != nullptr &&
         ASN1_STRING_cmp(X509_EXTENSION_get_data(existing_names),
                         X509_EXTENSION_get_data(get_alternative_names(replacement))) == 0;
}

std::string format_serial_number(const ASN1_INTEGER* serial_number) {
  return fmt::format("{:02x}", fmt::join(std::span(ASN1_STRING_get0_data(serial_number),
                                                   ASN1_STRING_length(serial_number)),
                                         ""));
}

std::set<std::string> list_serial_numbers(X509_CRL* list) {
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(list);
  std::set<std::string> serial_numbers;
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    serial_numbers.insert(format_serial_number(
        X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return serial_numbers;
}

void add_revocation(X509_CRL* list, const std::string& serial_number, ASN1_TIME* time) {
  const std::unique_ptr<ASN1_INTEGER, Deleter<ASN1_INTEGER_free>> number(
      s2i_ASN1_INTEGER(nullptr, ("0x" + serial_number).c_str()));
  check_openssl(number != nullptr, fmt::format("parse the serial number '{}'", serial_number));
  X509_REVOKED* entry = X509_REVOKED_new();
  check_openssl(X509_CRL_add0_revoked(list, entry) == 1 &&
                    X509_REVOKED_set_serialNumber(entry, number.get()) == 1 &&
                    X509_REVOKED_set_revocationDate(entry, time) == 1,
                fmt::format("revoke the serial number '{}'", serial_number));
}

}  // namespace

CertificateSummary load_certificate_summary(const Path& path) {
  const auto certificate = load_object<Certificate>(path, PEM_read_bio_X509);
  Result<KeyIdentity> key = read_key_identity(*certificate);
  if (!key) {
    throw Failure("'{}': {}", path.string(), key.error().message);
  }
  return {std::move(*key), format_serial_number(X509_get0_serialNumber(certificate.get()))};
}

std::set<std::string> parse_revocations(std::string_view list, const Path& authority_path) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(list.data());
  const Crl parsed(d2i_X509_CRL(nullptr, &bytes, std::ssize(list)));
  const auto authority = load_object<Certificate>(authority_path, PEM_read_bio_X509);
  check_openssl(
      parsed != nullptr && X509_CRL_verify(parsed.get(), X509_get0_pubkey(authority.get())) == 1,
      fmt::format("verify a revocation list with '{}'", authority_path.string()));
  return list_serial_numbers(parsed.get());
}

struct CertificateAuthority::State {
  Key key;
  Certificate certificate;
};

CertificateAuthority::CertificateAuthority(const Path& directory, const std::string& name)
    : state_(std::make_unique<State>()) {
  const Path key_path = directory / (name + ".key");
  const Path certificate_path = directory / (name + ".crt");
  if (std::filesystem::exists(certificate_path)) {
    state_->key = load_object<Key>(key_path, PEM_read_bio_PrivateKey);
    state_->certificate = load_object<Certificate>(certificate_path, PEM_read_bio_X509);
    check_openssl(X509_check_private_key(state_->certificate.get(), state_->key.get()) == 1,
                  fmt::format("use '{}' with '{}'", key_path.string(), certificate_path.string()));
    return;
  }
  state_->key = load_or_create_key(key_path);
  const CertificateSubject subject{
      "authority", fmt::format("flowdisk {} {:016x}", name, generate_serial_number())};
  state_->certificate = create_unsigned(subject, state_->key.get(), kAuthorityLifetimeDays);
  X509* certificate = state_->certificate.get();
  add_extension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(certificate, certificate, state_->key.get());
  save_certificate(certificate_path, certificate);
}

CertificateAuthority::~CertificateAuthority() = default;

void CertificateAuthority::export_certificate(const Path& path) const {
  save_certificate(path, state_->certificate.get());
}

void CertificateAuthority::issue_certificate(const CertificateSubject& subject,
                                             const Path& key_path,
                                             const Path& certificate_path) const {
  const Key key = load_or_create_key(key_path);
  const Certificate certificate = create_unsigned(subject, key.get(), kCertificateLifetimeDays);
  X509* issuer = state_->certificate.get();
  add_extension(certificate.get(), issuer, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(certificate.get(), issuer, NID_key_usage, "critical,digitalSignature");
  add_extension(certificate.get(), issuer, NID_ext_key_usage,
                subject.endpoints.empty() ? "clientAuth" : "clientAuth,serverAuth");
  add_extension(certificate.get(), issuer, NID_subject_alt_name, format_alternative_names(subject));
  sign_certificate(certificate.get(), issuer, state_->key.get());
  if (std::filesystem::exists(certificate_path) &&
      is_reusable(load_object<Certificate>(certificate_path, PEM_read_bio_X509).get(),
                  certificate.get(), state_->key.get())) {
    return;
  }
  save_certificate(certificate_path, certificate.get());
}

void CertificateAuthority::export_revocations(const std::vector<std::string>& serial_numbers,
                                              const Path& path) const {
  const Crl list(X509_CRL_new());
  X509* issuer = state_->certificate.get();
  const std::unique_ptr<ASN1_TIME, Deleter<ASN1_TIME_free>> now(X509_gmtime_adj(nullptr, 0));
  for (const std::string& serial_number : serial_numbers) {
    add_revocation(list.get(), serial_number, now.get());
  }
  const auto read_list = [](BIO* input, auto...) { return d2i_X509_CRL_bio(input, nullptr); };
  if (std::filesystem::exists(path) &&
      list_serial_numbers(load_object<Crl>(path, read_list).get()) ==
          list_serial_numbers(list.get())) {
    return;
  }
  check_openssl(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
                    X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)) == 1 &&
                    X509_CRL_set1_lastUpdate(list.get(), now.get()) == 1 &&
                    X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer)) == 1 &&
                    X509_CRL_sign(list.get(), state_->key.get(), EVP_sha256()) > 0,
                "sign a certificate revocation list");
  // Later versions of etcd accept DER only.
  save_object(path, [&](BIO* output) { return i2d_X509_CRL_bio(output, list.get()); });
}

}  // namespace flowdisk
