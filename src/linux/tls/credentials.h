// Node certificates. The subject's OU is the role name and its CN is the node name. Its
// generationQualifier is the generation of the key, and is absent for generation 0.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "runtime/network.h"
#include "runtime/revocation_list.h"

namespace flowdisk {

struct SslDeleter {
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
};

using SslPointer = std::unique_ptr<SSL, SslDeleter>;
using SslContextPointer = std::unique_ptr<SSL_CTX, SslDeleter>;

/// Paths of PEM files.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

/// Fails unless the subject has exactly one OU and one CN.
Result<KeyIdentity> read_key_identity(const X509& certificate);
/// Also fails unless the OU is a role name.
Result<Identity> read_identity(const X509& certificate);

/// Returns the Unix time in seconds at which `certificate` expires.
int64_t read_expiry(const X509& certificate);

/// Makes `context` use TLS 1.3 only, present the certificate in `files`, and require a peer
/// certificate that the CA in `files` signed.
Result<> configure_mutual_tls(SSL_CTX& context, const TlsFiles& files);

/// Returns the reason of this thread's oldest OpenSSL error, and clears its error queue.
std::string take_tls_error();

}  // namespace flowdisk
