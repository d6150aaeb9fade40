#include "linux/tls/tls_stream.h"

#include <gmock/gmock.h>

#include <random>

#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

using Bytes = std::vector<std::byte>;
using testing::HasSubstr;

Bytes generate_bytes(size_t size) {
  std::mt19937 generator(size);
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(generator()); });
  return bytes;
}

/// `stream` continues one end of a connection whose other end stays with OpenSSL, as in a node of
/// release 0.2.1. The parameter is true if `stream` is the client.
class TlsStreamTest : public LoopFixture, public testing::WithParamInterface<bool> {
 protected:
  TlsStreamTest() {
    const SslContextPointer context(SSL_CTX_new(TLS_method()));
    configure_mutual_tls(*context, issue_certificate("host", "host-0")).value();
    configure_traffic_secrets(*context);
    session.reset(SSL_new(context.get()));
    peer.reset(SSL_new(context.get()));
    recorder.emplace(*session);
    peer_recorder.emplace(*peer);
    BIO* peer_end = nullptr;
    BIO_new_bio_pair(&transport, output.size(), &peer_end, output.size());
    SSL_set_bio(session.get(), transport, transport);
    SSL_set_bio(peer.get(), peer_end, peer_end);
    for (int round_trip = 0; round_trip < 2; ++round_trip) {
      SSL_connect(GetParam() ? session.get() : peer.get());
      SSL_accept(GetParam() ? peer.get() : session.get());
    }
    start_stream();
  }

  void start_stream() { stream.emplace(recorder->get_secrets(), /*records_per_key=*/3); }

  Bytes encrypt_on_peer(ByteSpan data) {
    EXPECT_EQ(SSL_write(peer.get(), data.data(), data.size()), data.size());
    return read_transport();
  }

  Bytes read_transport() {
    Bytes bytes(BIO_ctrl_pending(transport));
    BIO_read(transport, bytes.data(), bytes.size());
    return bytes;
  }

  /// Returns the size of the ciphertext.
  size_t check_send(ByteSpan data) {
    const size_t split = data.size() / 3;
    const size_t size = stream->encrypt({{data.first(split), data.subspan(split)}}, output);
    BIO_write(transport, output.data(), size);
    Bytes received(data.size() + 1);
    received.resize(std::max(0, SSL_read(peer.get(), received.data(), received.size())));
    EXPECT_TRUE(std::ranges::equal(received, data)) << data.size() << " bytes";
    return size;
  }

  void check_receive(ByteSpan ciphertext, ByteSpan expected) {
    const Result<size_t> size = stream->decrypt(ciphertext, output);
    ASSERT_TRUE(size) << size.error().message;
    EXPECT_TRUE(std::ranges::equal(ByteSpan(output).first(*size), expected));
  }

  std::string get_error(ByteSpan ciphertext) {
    const Result<size_t> size = stream->decrypt(ciphertext, output);
    return size ? "" : size.error().message;
  }

  const Bytes plaintext = generate_bytes(TlsStream::kMaxRecordBytes);
  Bytes output = Bytes(8 * TlsStream::kMaxRecordBytes);
  std::optional<TrafficSecretRecorder> recorder;
  std::optional<TrafficSecretRecorder> peer_recorder;
  SslPointer session;
  SslPointer peer;
  BIO* transport = nullptr;
  std::optional<TlsStream> stream;
};

TEST_P(TlsStreamTest, ExchangesRecordsOfEverySizeWithOpenssl) {
  stream.emplace(recorder->get_secrets());
  for (size_t size = 1; size <= plaintext.size(); size += size < 1100 ? 1 : 3821) {
    const ByteSpan data = ByteSpan(plaintext).first(size);
    check_send(data);
    check_receive(encrypt_on_peer(data), data);
  }
}

TEST_P(TlsStreamTest, ContinuesAfterRecordsAndKeyUpdatesOfOpenssl) {
  char byte = 0;
  for (SSL* const sender : {session.get(), peer.get(), peer.get(), session.get(), session.get()}) {
    if (++byte <= 2) {
      SSL_key_update(sender, SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    ASSERT_EQ(SSL_write(sender, &byte, 1), 1);
    ASSERT_EQ(SSL_read(sender == peer.get() ? session.get() : peer.get(), &byte, 1), 1);
  }
  start_stream();
  check_send(plaintext);
  check_receive(encrypt_on_peer(plaintext), plaintext);
}

TEST_P(TlsStreamTest, UpdatesItsKeyAtTheRecordLimitAndOnRequest) {
  const size_t record_size = check_send(plaintext);
  EXPECT_TRUE(std::ranges::search(output, ByteSpan(plaintext).first(16)).empty());
  for (int index = 1; index < 10; ++index) {
    EXPECT_EQ(check_send(plaintext) > record_size, index % 3 == 0) << "record " << index;
  }
  SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
  check_receive(encrypt_on_peer(plaintext), plaintext);
  EXPECT_GT(check_send(plaintext), record_size);
  EXPECT_EQ(check_send(plaintext), record_size);
}

TEST_P(TlsStreamTest, DecryptsSplitRecordsAcrossKeyUpdates) {
  for (size_t split = 1; split < 64; ++split) {
    if (split % 3 == 0) {
      SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    const Bytes record = encrypt_on_peer(plaintext);
    for (size_t offset = 0; offset < split; offset += split % 2 == 0 ? 1 : split) {
      check_receive(ByteSpan(record).subspan(offset, split % 2 == 0 ? 1 : split), {});
    }
    check_receive(ByteSpan(record).subspan(split), plaintext);
  }
}

TEST_P(TlsStreamTest, RemovesPaddingAndKeepsTrailingZerosOfTheData) {
  SSL_set_block_padding(peer.get(), 512);
  const Bytes data(2 * TlsStream::kMaxRecordBytes + 100);
  check_receive(encrypt_on_peer(data), data);
}

TEST_P(TlsStreamTest, RefusesCorruptRecord) {
  const Bytes record = encrypt_on_peer(ByteSpan(plaintext).first(100));
  for (size_t index = 0; index < record.size(); ++index) {
    start_stream();
    Bytes corrupt = record;
    corrupt[index] ^= std::byte{1};
    // A longer record needs these bytes.
    corrupt.resize(index == 3 || index == 4 ? 1000 : corrupt.size());
    EXPECT_THAT(get_error(corrupt), HasSubstr("wrong authentication tag")) << "byte " << index;
  }
}

TEST_P(TlsStreamTest, RefusesDuplicateRecord) {
  const Bytes record = encrypt_on_peer(plaintext);
  check_receive(record, plaintext);
  EXPECT_NE(get_error(record), "");
}

TEST_P(TlsStreamTest, RefusesEveryRecordAfterACorruptOne) {
  Bytes record = encrypt_on_peer(plaintext);
  record[100] ^= std::byte{1};
  EXPECT_NE(get_error(record), "");
  EXPECT_NE(get_error(encrypt_on_peer(plaintext)), "");
}

TEST_P(TlsStreamTest, RefusesInvalidLengths) {
  for (const int length : {0, 16, 16641, 65535}) {
    start_stream();
    const std::array<uint8_t, 5> header{23, 3, 3, static_cast<uint8_t>(length >> 8),
                                        static_cast<uint8_t>(length)};
    EXPECT_THAT(get_error(view_bytes(header)), HasSubstr(fmt::format("length {}", length)));
  }
}

TEST_P(TlsStreamTest, ReportsAnAlert) {
  SSL_shutdown(peer.get());
  EXPECT_THAT(get_error(read_transport()), HasSubstr("close notify"));
}

INSTANTIATE_TEST_SUITE_P(Ends, TlsStreamTest, testing::Bool());

TEST(AesGcmTest, BothLibrariesAgree) {
  AesGcm::Key key;
  AesGcm::Nonce nonce;
  std::ranges::copy(generate_bytes(key.size()), key.begin());
  std::ranges::copy(generate_bytes(nonce.size()), nonce.begin());
  const std::array ciphers{create_aes_gcm(key), create_portable_aes_gcm(key)};
  const Bytes header = generate_bytes(5);
  for (size_t size = 1; size < 20'000; size += 1 + size / 50) {
    const Bytes data = generate_bytes(size);
    for (size_t index = 0; index < ciphers.size(); ++index) {
      Bytes ciphertext(size + AesGcm::kTagBytes);
      const ByteSpan bytes = data;
      ciphers[index]->encrypt(nonce, header, {{bytes.first(size / 7), bytes.subspan(size / 7)}},
                              ciphertext.data());
      Bytes decrypted(size);
      ASSERT_TRUE(ciphers[1 - index]->decrypt(nonce, header, ciphertext, decrypted.data()));
      ASSERT_EQ(decrypted, data);
      ciphertext[size / 2] ^= std::byte{1};
      ASSERT_FALSE(ciphers[1 - index]->decrypt(nonce, header, ciphertext, decrypted.data()));
    }
  }
}

}  // namespace
}  // namespace flowdisk
