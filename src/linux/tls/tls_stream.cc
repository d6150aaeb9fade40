#include "linux/tls/tls_stream.h"

#include <algorithm>
#include <cstring>

#include "linux/tls/credentials.h"

namespace flowdisk {

TlsStream::TlsStream(SslPointer session, uint64_t records_per_key)
    : session_(std::move(session)), records_per_key_(records_per_key) {
  BIO* transport = BIO_new(get_transport_method());
  FLOWDISK_CHECK(transport != nullptr);
  BIO_set_data(transport, this);
  BIO_set_init(transport, 1);
  SSL_set_bio(session_.get(), transport, transport);
}

Result<size_t> TlsStream::encrypt(ByteSpan plaintext, std::span<std::byte> output) {
  output_ = output;
  if (++record_count_ % records_per_key_ == 0) {
    SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  const int result = SSL_write(session_.get(), plaintext.data(), plaintext.size());
  const size_t unused_size = std::exchange(output_, {}).size();
  if (result <= 0) {
    return make_error(ErrorCode::kUnavailable, "TLS encryption failed: {}", take_tls_error());
  }
  return output.size() - unused_size;
}

Result<size_t> TlsStream::decrypt(ByteSpan ciphertext, std::span<std::byte> output,
                                  StreamDecoder* decoder) {
  input_ = ciphertext;
  size_t size = 0;
  while (!input_.empty()) {
    const int result = SSL_read(session_.get(), output.data() + size, output.size() - size);
    if (result > 0 && decoder != nullptr && size == 0) {
      ByteSpan remainder = output.first(result);
      decoder->consume(remainder);
      size = remainder.size();
      std::memmove(output.data(), remainder.data(), size);
    } else if (result > 0) {
      size += result;
    } else if (!SSL_want_read(session_.get()) || !input_.empty()) {
      return make_error(ErrorCode::kUnavailable, "TLS decryption failed: {}", take_tls_error());
    }
  }
  return size;
}

const BIO_METHOD* TlsStream::get_transport_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "flowdisk");
    BIO_meth_set_read_ex(created, read_transport);
    BIO_meth_set_write_ex(created, write_transport);
    BIO_meth_set_ctrl(
        created, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return created;
  }();
  return method;
}

int TlsStream::read_transport(BIO* transport, char* data, size_t size, size_t* read_size) {
  ByteSpan& input = static_cast<TlsStream*>(BIO_get_data(transport))->input_;
  BIO_clear_retry_flags(transport);
  *read_size = std::min(size, input.size());
  if (*read_size == 0) {
    BIO_set_retry_read(transport);
    return 0;
  }
  std::memcpy(data, input.data(), *read_size);
  input = input.subspan(*read_size);
  return 1;
}

int TlsStream::write_transport(BIO* transport, const char* data, size_t size,
                               size_t* written_size) {
  std::span<std::byte>& output = static_cast<TlsStream*>(BIO_get_data(transport))->output_;
  if (size > output.size()) {
    return 0;  // An alert during `decrypt`, which then fails.
  }
  std::memcpy(output.data(), data, size);
  output = output.subspan(size);
  *written_size = size;
  return 1;
}

}  // namespace flowdisk
