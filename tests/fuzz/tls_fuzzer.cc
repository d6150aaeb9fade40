// Sends records with valid tags and arbitrary content to the TLS record layer, in arbitrary pieces.
// It must return the data before the first invalid record, and nothing after it.
#include "base/byte_prefix.h"
#include "fuzz/fuzz_input.h"
#include "linux/tls/tls_stream.h"

namespace flowdisk {
namespace {

using Bytes = std::vector<std::byte>;

Bytes make_bytes(std::initializer_list<uint64_t> values) {
  Bytes bytes;
  for (const uint64_t value : values) {
    bytes.push_back(static_cast<std::byte>(value));
  }
  return bytes;
}

void append_bytes(Bytes& destination, ByteSpan bytes) {
  destination.insert(destination.end(), bytes.begin(), bytes.end());
}

Bytes encrypt_record(TrafficSecret& secret, ByteSpan plaintext) {
  AesGcm::Key key;
  AesGcm::Nonce nonce;
  secret.derive_bytes("key", key);
  secret.derive_bytes("iv", nonce);
  nonce.back() ^= static_cast<std::byte>(secret.sequence_number++);
  const size_t length = plaintext.size() + AesGcm::kTagBytes;
  const Bytes header = make_bytes({SSL3_RT_APPLICATION_DATA, 3, 3, length >> 8, length});
  Bytes record = header;
  record.resize(header.size() + length);
  create_portable_aes_gcm(key)->encrypt(nonce, header, {&plaintext, 1}, &record[header.size()]);
  return record;
}

struct Stream {
  Bytes ciphertext;
  Bytes expected_data;
  bool is_valid = true;
};

void append_record(Stream& stream, TrafficSecret& secret, FuzzInput& input) {
  const bool is_handshake = input.choose_one_in(4);
  const auto content_type =
      input.perturb_value<uint8_t>(is_handshake ? SSL3_RT_HANDSHAKE : SSL3_RT_APPLICATION_DATA);
  Bytes content = make_bytes({input.perturb_value(uint64_t{SSL3_MT_KEY_UPDATE}), 0, 0,
                              input.perturb_value(1U), input.read_below(3)});
  if (!is_handshake || input.choose_one_in(8)) {
    const size_t size = input.choose_one_in(4)
                            ? TlsStream::kMaxRecordBytes + 1 - input.read_below(8)
                            : input.read_below(300);
    content.resize(size, static_cast<std::byte>(input.read_below(2)));
  }
  // With type 0, the last byte of the content that is not 0 would be the type.
  if (content_type == 0) {
    content.clear();
  }
  Bytes plaintext = content;
  plaintext.push_back(std::byte{content_type});
  plaintext.resize(plaintext.size() + (input.choose_one_in(4) ? input.read_below(100) : 0));
  Bytes record = encrypt_record(secret, plaintext);

  const bool is_key_update = content_type == SSL3_RT_HANDSHAKE &&
                             (content == make_bytes({SSL3_MT_KEY_UPDATE, 0, 0, 1, 0}) ||
                              content == make_bytes({SSL3_MT_KEY_UPDATE, 0, 0, 1, 1}));
  stream.is_valid &= plaintext.size() <= TlsStream::kMaxRecordBytes + 1 &&
                     (is_key_update || content_type == SSL3_RT_APPLICATION_DATA);
  if (input.choose_one_in(16)) {
    record[input.read_below(record.size())] ^= static_cast<std::byte>(1 + input.read_below(255));
    // These complete the record if its length has grown.
    record.resize(record.size() + TlsStream::kMaxRecordBytes);
    stream.is_valid = false;
  }
  append_bytes(stream.ciphertext, record);
  if (is_key_update) {
    secret.advance_generation();
  } else if (stream.is_valid) {
    append_bytes(stream.expected_data, content);
  }
}

/// Also gets the records that precede an error in the same call.
struct CollectingDecoder final : StreamDecoder {
  void consume(ByteSpan& bytes) override { append_bytes(data, std::exchange(bytes, {})); }

  Bytes data;
};

void run_input(FuzzInput input) {
  TrafficSecrets secrets;
  secrets.receive.bytes[0] = static_cast<std::byte>(input.read_integer(1));
  TlsStream receiver(secrets);
  Stream stream;
  for (uint64_t count = 1 + input.read_below(8); count > 0; --count) {
    append_record(stream, secrets.receive, input);
  }

  const bool has_decoder = input.choose_one_in(2);
  CollectingDecoder decoder;
  Result<size_t> size;
  for (ByteSpan remainder = stream.ciphertext; !remainder.empty();) {
    const ByteSpan part =
        take_prefix(remainder, 1 + input.read_below(input.choose_value({6, 400, 60'000})));
    // An allocation of its own lets AddressSanitizer detect an access outside it.
    const Bytes piece(part.begin(), part.end());
    Bytes output(piece.size() + TlsStream::kMaxRecordBytes + TlsStream::kMaxRecordOverhead);
    size = receiver.decrypt(piece, output, has_decoder ? &decoder : nullptr);
    append_bytes(decoder.data, ByteSpan(output).first(size.value_or(0)));
  }
  FLOWDISK_CHECK(size.has_value() == stream.is_valid);
  if (!stream.is_valid && !has_decoder && decoder.data.size() < stream.expected_data.size()) {
    stream.expected_data.resize(decoder.data.size());
  }
  FLOWDISK_CHECK(decoder.data == stream.expected_data);
}

}  // namespace
}  // namespace flowdisk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flowdisk::run_input({data, size});
  return 0;
}
