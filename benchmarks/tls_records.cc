// Times one TLS 1.3 record, written and read from memory to memory, with the library that it is
// built against. Usage: tls_records [default|read-ahead|memory-bio|chacha|aes256]
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>
struct Pipe { char bytes[1 << 16]; size_t start = 0, end = 0; };
static int push(Pipe* pipe, const void* data, size_t size) { memcpy(pipe->bytes + pipe->end, data, size); pipe->end += size; return size; }
static int pull(Pipe* pipe, void* data, size_t size) {
  size = std::min(size, pipe->end - pipe->start);
  memcpy(data, pipe->bytes + pipe->start, size);
  if ((pipe->start += size) == pipe->end) pipe->start = pipe->end = 0;
  return size;
}
static Pipe pipes[2];
static std::string variant;
#if defined(GNUTLS)
#include <gnutls/gnutls.h>
#include <cerrno>
using Session = gnutls_session_t;
Session open_session(int index) {
  gnutls_certificate_credentials_t credentials;
  gnutls_certificate_allocate_credentials(&credentials);
  gnutls_certificate_set_x509_key_file(credentials, "cert.pem", "key.pem", GNUTLS_X509_FMT_PEM);
  Session session;
  gnutls_init(&session, (index ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS);
  gnutls_priority_set_direct(session, "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM", nullptr);
  gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials);
  gnutls_transport_set_ptr2(session, &pipes[index], &pipes[1 - index]);
  gnutls_transport_set_push_function(session, [](void* pipe, const void* data, size_t size) -> ssize_t { return push((Pipe*)pipe, data, size); });
  gnutls_transport_set_pull_function(session, [](void* pipe, void* data, size_t size) -> ssize_t { int count = pull((Pipe*)pipe, data, size); if (!count) errno = EAGAIN; return count ? count : -1; });
  return session;
}
#define HANDSHAKE gnutls_handshake
#define WRITE gnutls_record_send
#define READ gnutls_record_recv
#elif defined(USE_WOLF)
#include <wolfssl/options.h>
#include <wolfssl/ssl.h>
using Session = WOLFSSL*;
Session open_session(int index) {
  wolfSSL_Init();
  auto* context = wolfSSL_CTX_new(index ? wolfTLSv1_3_server_method() : wolfTLSv1_3_client_method());
  wolfSSL_CTX_set_verify(context, WOLFSSL_VERIFY_NONE, nullptr);
  wolfSSL_CTX_set_cipher_list(context, "TLS13-AES128-GCM-SHA256");
  wolfSSL_CTX_use_certificate_file(context, "cert.pem", WOLFSSL_FILETYPE_PEM);
  wolfSSL_CTX_use_PrivateKey_file(context, "key.pem", WOLFSSL_FILETYPE_PEM);
  wolfSSL_CTX_SetIOSend(context, [](WOLFSSL*, char* data, int size, void* pipe) { return push((Pipe*)pipe, data, size); });
  wolfSSL_CTX_SetIORecv(context, [](WOLFSSL*, char* data, int size, void* pipe) { int count = pull((Pipe*)pipe, data, size); return count ? count : (int)WOLFSSL_CBIO_ERR_WANT_READ; });
  Session session = wolfSSL_new(context);
  wolfSSL_SetIOReadCtx(session, &pipes[index]);
  wolfSSL_SetIOWriteCtx(session, &pipes[1 - index]);
  return session;
}
#define HANDSHAKE wolfSSL_negotiate
#define WRITE wolfSSL_write
#define READ wolfSSL_read
#else
#include <openssl/ssl.h>
using Session = SSL*;
Session open_session(int index) {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
#ifndef OPENSSL_IS_BORINGSSL
  SSL_CTX_set_ciphersuites(context, variant == "chacha" ? "TLS_CHACHA20_POLY1305_SHA256" : variant == "aes256" ? "TLS_AES_256_GCM_SHA384" : "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_read_ahead(context, variant == "read-ahead");
#endif
  SSL_CTX_use_certificate_file(context, "cert.pem", SSL_FILETYPE_PEM);
  SSL_CTX_use_PrivateKey_file(context, "key.pem", SSL_FILETYPE_PEM);
  BIO_METHOD* method = BIO_meth_new(200, "pipe");
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) { return push((Pipe*)BIO_get_data(bio), data, size); });
  BIO_meth_set_read(method, [](BIO* bio, char* data, int size) { BIO_clear_retry_flags(bio); int count = pull((Pipe*)BIO_get_data(bio), data, size); if (!count) BIO_set_retry_read(bio); return count ? count : -1; });
  BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  static BIO* memory[2] = {BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem())};
  BIO* ends[2];
  for (int end = 0; end < 2; ++end) { ends[end] = BIO_new(method); BIO_set_data(ends[end], &pipes[end]); BIO_set_init(ends[end], 1); if (variant == "memory-bio") ends[end] = memory[end]; }
  Session session = SSL_new(context);
  SSL_set_bio(session, ends[index], ends[1 - index]);
  index ? SSL_set_accept_state(session) : SSL_set_connect_state(session);
  return session;
}
#define HANDSHAKE SSL_do_handshake
#define WRITE SSL_write
#define READ SSL_read
#endif
int main(int count, char** arguments) {
  variant = count > 1 ? arguments[1] : "";
  Session client = open_session(0), server = open_session(1);
  for (int round = 0; round < 2; ++round) { HANDSHAKE(client); HANDSHAKE(server); }
  static char input[16384], output[16384];
  std::vector<char> eviction(4 << 20);
  for (bool is_cold : {false, true}) for (int size : {128, 8320, 16384}) {
    std::vector<double> samples;
    for (int index = 0; index < (is_cold ? 1000 : 20000); ++index) {
      input[size - 1] = index;
      if (is_cold) for (size_t offset = 0; offset < eviction.size(); offset += 64) ++eviction[offset];
      const auto start = std::chrono::steady_clock::now();
      if (WRITE(client, input, size) != size || READ(server, output, sizeof(output)) != size) abort();
      samples.push_back(std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count());
      if (memcmp(input, output, size)) abort();
    }
    std::sort(samples.begin(), samples.end());
    printf("%8.2f", samples[samples.size() / 2]);
  }
  puts("");
}
