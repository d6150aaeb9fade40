#include "linux/tls/credentials.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <charconv>
#include <system_error>

namespace flowdisk {
namespace {

std::optional<std::string> read_unique_field(const X509_NAME* subject, int field_id) {
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, field_id, index) >= 0) {
    return std::nullopt;
  }
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return std::string(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                     ASN1_STRING_length(value));
}

std::unexpected<Error> make_file_error(std::string_view parameter, const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot use {} '{}': {}", parameter, path,
                    take_tls_error());
}

}  // namespace

Result<KeyIdentity> read_key_identity(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  std::optional<std::string> role_name = read_unique_field(subject, NID_organizationalUnitName);
  std::optional<std::string> name = read_unique_field(subject, NID_commonName);
  if (!role_name || !name) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the certificate subject needs exactly one OU and one CN");
  }
  KeyIdentity key{{std::move(*role_name), std::move(*name)}};
  const std::string generation = read_unique_field(subject, NID_generationQualifier).value_or("");
  std::from_chars(generation.data(), generation.data() + generation.size(), key.generation);
  return key;
}

Result<Identity> read_identity(const X509& certificate) {
  const Result<KeyIdentity> key = read_key_identity(certificate);
  FLOWDISK_RETURN_IF_ERROR(key);
  const std::optional<Role> role = parse_certificate_role(key->owner.role);
  if (!role) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the certificate of '{}' has OU '{}', which is not a role", key->owner.name,
                      key->owner.role);
  }
  return Identity{*role, key->owner.name};
}

int64_t read_expiry(const X509& certificate) {
  tm expiry{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) == 1 ? timegm(&expiry) : 0;
}

Result<> configure_mutual_tls(SSL_CTX& context, const TlsFiles& files) {
  SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION);
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without resumption, every connection presents a certificate.
  SSL_CTX_set_num_tickets(&context, 0);
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
  // The peer has the CA certificate already, and would spend time on parsing a copy.
  SSL_CTX_set_mode(&context, SSL_MODE_NO_AUTO_CHAIN);
  if (SSL_CTX_load_verify_file(&context, files.ca_file.c_str()) != 1) {
    return make_file_error("CA file", files.ca_file);
  }
  if (SSL_CTX_use_certificate_chain_file(&context, files.certificate_file.c_str()) != 1) {
    return make_file_error("certificate file", files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(&context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(&context) != 1) {
    return make_file_error("key file", files.key_file);
  }
  return {};
}

std::string take_tls_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown TLS error";
}

}  // namespace flowdisk
