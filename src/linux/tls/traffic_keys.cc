#include "linux/tls/traffic_keys.h"

#include <string_view>

namespace flowdisk {

void enable_traffic_key_recording(SSL_CTX& context) {
  FLOWDISK_CHECK(SSL_CTX_set_ciphersuites(&context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_keylog_callback(&context, TrafficKeyRecorder::record_secret);
}

TrafficKeyRecorder::TrafficKeyRecorder(SSL& session) : session_(session) {
  SSL_set_app_data(&session, this);
  SSL_set_msg_callback(&session, record_message);
  SSL_set_msg_callback_arg(&session, this);
}

Result<TrafficKeys> TrafficKeyRecorder::get_keys() const {
  FLOWDISK_CHECK(SSL_is_init_finished(&session_) && secret_count_ == 2);
  if (SSL_has_pending(&session_) != 0 || has_key_update_) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the peer has sent data or a key update before the end of the handshake");
  }
  return keys_;
}

// A line is "LABEL CLIENT_RANDOM SECRET", with the last two in hexadecimal.
void TrafficKeyRecorder::record_secret(const SSL* session, const char* line) {
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) {
    return;
  }
  auto& recorder = *static_cast<TrafficKeyRecorder*>(SSL_get_app_data(session));
  const bool is_own_secret = is_server_secret == (SSL_is_server(session) != 0);
  auto& bytes = (is_own_secret ? recorder.keys_.send : recorder.keys_.receive).bytes;
  size_t size = 0;
  const char* digits = line + text.rfind(' ') + 1;
  FLOWDISK_CHECK(OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), &size, digits, '\0') == 1 &&
                 size == bytes.size());
  ++recorder.secret_count_;
}

// OpenSSL reports a record's header before the message in it. In each direction, the application
// traffic secret applies from the record after Finished.
void TrafficKeyRecorder::record_message(int is_sent, int /*version*/, int content_type,
                                        const void* data, size_t size, SSL* /*session*/,
                                        void* recorder) {
  auto& self = *static_cast<TrafficKeyRecorder*>(recorder);
  uint64_t& sequence = (is_sent != 0 ? self.keys_.send : self.keys_.receive).sequence;
  if (content_type == SSL3_RT_HEADER) {
    ++sequence;
  } else if (content_type == SSL3_RT_HANDSHAKE && size > 0) {
    const uint8_t message_type = *static_cast<const uint8_t*>(data);
    sequence = message_type == SSL3_MT_FINISHED ? 0 : sequence;
    self.has_key_update_ |= message_type == SSL3_MT_KEY_UPDATE;
  }
}

}  // namespace flowdisk
