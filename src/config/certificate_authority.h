#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "config/files.h"
#include "config/values.h"
#include "linux/tls/credentials.h"

namespace flowdisk {

/// The files in the directory of one node or client.
struct CredentialPaths {
  explicit CredentialPaths(const Path& directory)
      : key(directory / "identity.key"),
        certificate(directory / "identity.crt"),
        authority(directory / "ca.crt"),
        etcd_certificate(directory / "etcd.crt"),
        etcd_authority(directory / "etcd-ca.crt"),
        etcd_revocations(directory / "etcd.crl") {}

  TlsFiles get_cluster_files() const { return {authority, certificate, key}; }
  TlsFiles get_etcd_files() const { return {etcd_authority, etcd_certificate, key}; }

  /// The key of both certificates.
  Path key;
  Path certificate;
  Path authority;
  /// etcd trusts an authority of its own, because it accepts every certificate of that authority.
  Path etcd_certificate;
  Path etcd_authority;
  /// Only for an etcd member, which keeps the latest list in its `state_directory`.
  Path etcd_revocations;
};

struct CertificateSubject {
  /// The organizational unit.
  std::string role;
  /// The common name.
  std::string name;
  /// Their hosts become subject alternative names.
  std::vector<Endpoint> endpoints;
  uint32_t key_generation = 0;
};

struct CertificateSummary {
  KeyIdentity key;
  /// In hexadecimal.
  std::string serial_number;
};

/// Throws `Failure`.
CertificateSummary load_certificate_summary(const Path& path);

/// Returns the serial numbers of a certificate revocation list in DER. Throws `Failure` unless the
/// authority at `authority_path` has signed it.
std::set<std::string> parse_revocations(std::string_view list, const Path& authority_path);

/// Issues X.509 certificates for P-256 keys. All methods throw `Failure`.
class CertificateAuthority {
 public:
  /// Loads `directory`/`name`.key and .crt, or creates them if neither exists.
  CertificateAuthority(const Path& directory, const std::string& name);
  ~CertificateAuthority();

  /// Writes a copy of the authority's own certificate.
  void export_certificate(const Path& path) const;
  /// Creates the key if it is missing. Keeps an existing certificate unless its key, subject or
  /// issuer differs or it is past half of its lifetime.
  void issue_certificate(const CertificateSubject& subject, const Path& key_path,
                         const Path& certificate_path) const;
  /// Writes a certificate revocation list, unless `path` has one with these entries.
  void export_revocations(const std::vector<std::string>& serial_numbers, const Path& path) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace flowdisk
