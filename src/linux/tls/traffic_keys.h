// Takes the application traffic secrets out of an OpenSSL session, as kernel TLS does.
#pragma once

#include <openssl/crypto.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <array>
#include <cstdint>
#include <memory>

#include "base/error.h"

namespace flowdisk {

struct SslDeleter {
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
};

using SslPointer = std::unique_ptr<SSL, SslDeleter>;
using SslContextPointer = std::unique_ptr<SSL_CTX, SslDeleter>;

/// The state of one direction of a connection. See RFC 8446, section 7.
struct TrafficSecret {
  ~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  std::array<uint8_t, SHA256_DIGEST_LENGTH> bytes{};
  /// Of the next record.
  uint64_t sequence = 0;
};

struct TrafficKeys {
  TrafficSecret send;
  TrafficSecret receive;
};

/// Selects TLS_AES_128_GCM_SHA256. Every session of `context` then needs a `TrafficKeyRecorder`.
void enable_traffic_key_recording(SSL_CTX& context);

class TrafficKeyRecorder {
 public:
  /// Precedes the handshake of `session`, which is not used after this object's destruction.
  explicit TrafficKeyRecorder(SSL& session);
  TrafficKeyRecorder(const TrafficKeyRecorder&) = delete;
  TrafficKeyRecorder& operator=(const TrafficKeyRecorder&) = delete;

  /// Follows the handshake. The session must not be used afterwards, because it would repeat
  /// nonces. Fails if it holds unread bytes, or has updated a key.
  Result<TrafficKeys> get_keys() const;

 private:
  friend void enable_traffic_key_recording(SSL_CTX& context);

  static void record_secret(const SSL* session, const char* line);
  static void record_message(int is_sent, int version, int content_type, const void* data,
                             size_t size, SSL* session, void* recorder);

  SSL& session_;
  TrafficKeys keys_;
  int secret_count_ = 0;
  bool has_key_update_ = false;
};

}  // namespace flowdisk
