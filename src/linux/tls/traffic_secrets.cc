#include "linux/tls/traffic_secrets.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

namespace flowdisk {
namespace {

OSSL_PARAM make_octet_parameter(const char* name, const void* data, size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), size);
}

TrafficSecretRecorder& get_recorder(const SSL* session) {
  auto* const recorder = static_cast<TrafficSecretRecorder*>(SSL_get_app_data(session));
  FLOWDISK_CHECK(recorder != nullptr);
  return *recorder;
}

}  // namespace

void TrafficSecret::derive_bytes(std::string_view label, std::span<std::byte> output) const {
  constexpr std::string_view kLabelPrefix = "tls13 ";
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>("SHA256"), 0),
      make_octet_parameter(OSSL_KDF_PARAM_KEY, bytes.data(), bytes.size()),
      make_octet_parameter(OSSL_KDF_PARAM_PREFIX, kLabelPrefix.data(), kLabelPrefix.size()),
      make_octet_parameter(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  EVP_KDF_CTX* const context = EVP_KDF_CTX_new(function);
  FLOWDISK_CHECK(EVP_KDF_derive(context, reinterpret_cast<unsigned char*>(output.data()),
                                output.size(), parameters.data()) == 1);
  EVP_KDF_CTX_free(context);
}

void TrafficSecret::advance_generation() {
  TrafficSecret next;
  derive_bytes("traffic upd", next.bytes);
  *this = next;
}

void configure_traffic_secrets(SSL_CTX& context) {
  FLOWDISK_CHECK(SSL_CTX_set_ciphersuites(&context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_keylog_callback(&context, TrafficSecretRecorder::record_secret);
}

TrafficSecretRecorder::TrafficSecretRecorder(SSL& session) {
  SSL_set_app_data(&session, this);
  SSL_set_msg_callback(&session, record_message);
}

const TrafficSecrets& TrafficSecretRecorder::get_secrets() const {
  FLOWDISK_CHECK(secret_count_ == 2);
  return secrets_;
}

void TrafficSecretRecorder::record_secret(const SSL* session, const char* line) {
  // The line has a label, the client's random value and the secret.
  const std::string_view text = line;
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) {
    return;
  }
  TrafficSecretRecorder& recorder = get_recorder(session);
  const bool is_client = SSL_is_server(session) == 0;
  auto& bytes =
      (is_client_secret == is_client ? recorder.secrets_.send : recorder.secrets_.receive).bytes;
  size_t size = 0;
  FLOWDISK_CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(),
                                       &size, line + text.rfind(' ') + 1, '\0') == 1 &&
                 size == bytes.size());
  ++recorder.secret_count_;
}

void TrafficSecretRecorder::record_message(int is_sent, int /*version*/, int content_type,
                                           const void* message, size_t size, SSL* session,
                                           void* /*argument*/) {
  TrafficSecrets& secrets = get_recorder(session).secrets_;
  TrafficSecret& secret = is_sent != 0 ? secrets.send : secrets.receive;
  // OpenSSL reports each encrypted record, and then the message that ends in it.
  if (content_type == SSL3_RT_INNER_CONTENT_TYPE) {
    ++secret.sequence_number;
  } else if (content_type == SSL3_RT_HANDSHAKE && size > 0) {
    const uint8_t message_type = *static_cast<const uint8_t*>(message);
    if (message_type == SSL3_MT_FINISHED) {
      secret.sequence_number = 0;
    } else if (message_type == SSL3_MT_KEY_UPDATE) {
      secret.advance_generation();
    }
  }
}

}  // namespace flowdisk
