// The application traffic secrets of TLS 1.3 with TLS_AES_128_GCM_SHA256 (RFC 8446, section 7).
#pragma once

#include <openssl/ssl.h>

#include <array>
#include <string_view>

#include "base/buffer.h"

namespace flowdisk {

/// The state of one direction. The destructor erases it.
struct TrafficSecret {
  ~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  /// Fills `output` with HKDF-Expand-Label of `label` and an empty context.
  void derive_bytes(std::string_view label, std::span<std::byte> output) const;
  /// Replaces the secret with the one that follows a KeyUpdate message.
  void advance_generation();

  std::array<std::byte, 32> bytes{};
  /// Of the next record.
  uint64_t sequence_number = 0;
};

struct TrafficSecrets {
  TrafficSecret send;
  TrafficSecret receive;
};

/// Restricts `context` to the cipher suite of `TrafficSecret`, and enables `TrafficSecretRecorder`.
void configure_traffic_secrets(SSL_CTX& context);

/// Follows the secrets and sequence numbers of an OpenSSL session, so that `TlsStream` can continue
/// its connection.
class TrafficSecretRecorder {
 public:
  /// The handshake of `session` has not started. `session` must not be used after the destruction.
  explicit TrafficSecretRecorder(SSL& session);
  TrafficSecretRecorder(const TrafficSecretRecorder&) = delete;
  TrafficSecretRecorder& operator=(const TrafficSecretRecorder&) = delete;

  /// Requires a complete handshake. The session must not send another record.
  const TrafficSecrets& get_secrets() const;

 private:
  friend void configure_traffic_secrets(SSL_CTX& context);

  static void record_secret(const SSL* session, const char* line);
  static void record_message(int is_sent, int version, int content_type, const void* message,
                             size_t size, SSL* session, void* argument);

  TrafficSecrets secrets_;
  int secret_count_ = 0;
};

}  // namespace flowdisk
