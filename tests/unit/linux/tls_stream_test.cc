#include "linux/tls/tls_stream.h"

#include <random>

#include "base/byte_prefix.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

using Bytes = std::vector<std::byte>;
using testing::HasSubstr;

/// `stream` continues one end of a session, and OpenSSL's record layer continues the other. The
/// parameter is true if `stream` has the accepting end.
class TlsStreamTest : public LoopFixture, public testing::WithParamInterface<bool> {
 protected:
  TlsStreamTest() {
    const SslContextPointer context(SSL_CTX_new(TLS_method()));
    configure_mutual_tls(*context, issue_certificate("host", "host-0")).value();
    enable_traffic_key_recording(*context);
    for (SslPointer* session : {&own_session, &peer_session}) {
      session->reset(SSL_new(context.get()));
      SSL_set_bio(session->get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    }
    own_recorder.emplace(*own_session);
    peer_recorder.emplace(*peer_session);
    SSL_set_accept_state((GetParam() ? own_session : peer_session).get());
    SSL_set_connect_state((GetParam() ? peer_session : own_session).get());
    for (int round_trip = 0; round_trip < 3; ++round_trip) {
      SSL_do_handshake(own_session.get());
      add_input(*peer_session, take_output(*own_session));
      SSL_do_handshake(peer_session.get());
      add_input(*own_session, take_output(*peer_session));
    }
    // The sequence numbers differ by direction, and are not 0.
    transfer_byte(*own_session, *peer_session);
    transfer_byte(*peer_session, *own_session);
    transfer_byte(*peer_session, *own_session);
    stream.emplace(own_recorder->get_keys().value(), /*records_per_key=*/300);
    std::ranges::generate(plaintext, [this] { return std::byte(random()); });
  }

  static Bytes take_output(SSL& session) {
    Bytes bytes(BIO_ctrl_pending(SSL_get_wbio(&session)));
    BIO_read(SSL_get_wbio(&session), bytes.data(), bytes.size());
    return bytes;
  }

  static void add_input(SSL& session, ByteSpan bytes) {
    BIO_write(SSL_get_rbio(&session), bytes.data(), bytes.size());
  }

  static void transfer_byte(SSL& sender, SSL& receiver) {
    char byte = 'E';
    SSL_write(&sender, &byte, 1);
    add_input(receiver, take_output(sender));
    EXPECT_EQ(SSL_read(&receiver, &byte, 1), 1);
  }

  Bytes encrypt_at_peer(size_t size) {
    SSL_write(peer_session.get(), plaintext.data(), size);
    return take_output(*peer_session);
  }

  /// Returns the size of the ciphertext.
  size_t expect_delivery_to_peer(size_t size) {
    const std::array<iovec, 2> parts{
        {{plaintext.data(), size / 3}, {plaintext.data() + size / 3, size - size / 3}}};
    Bytes record(size + TlsStream::kMaxRecordOverhead);
    record.resize(stream->encrypt(parts, record));
    EXPECT_TRUE(std::ranges::search(record, ByteSpan(plaintext).first(16)).empty());
    add_input(*peer_session, record);
    EXPECT_EQ(SSL_read(peer_session.get(), output.data(), output.size()), size);
    EXPECT_EQ(std::memcmp(output.data(), plaintext.data(), size), 0);
    return record.size();
  }

  std::mt19937_64 random{1};
  Bytes plaintext{TlsStream::kMaxRecordBytes};
  std::array<std::byte, 4 * TlsStream::kMaxRecordBytes> output{};
  std::optional<TrafficKeyRecorder> own_recorder;
  std::optional<TrafficKeyRecorder> peer_recorder;
  SslPointer own_session;
  SslPointer peer_session;
  std::optional<TlsStream> stream;
};

TEST_P(TlsStreamTest, OpenSslDecryptsRecordsAcrossKeyUpdates) {
  std::map<size_t, int> counts_by_overhead;
  for (size_t index = 0; index < 700; ++index) {
    const size_t size = index % 2 == 0 ? 1 + index : plaintext.size() + 1 - index;
    ++counts_by_overhead[expect_delivery_to_peer(size) - size];
  }
  EXPECT_THAT(counts_by_overhead, testing::ElementsAre(std::pair(22, 698), std::pair(49, 2)));
}

TEST_P(TlsStreamTest, DecryptsSplitAndPaddedRecordsAcrossKeyUpdates) {
  Bytes ciphertext;
  Bytes expected;
  for (size_t index = 0; index < 600; ++index) {
    if (index >= 300 && index % 3 == 0) {
      SSL_key_update(peer_session.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    SSL_set_block_padding(peer_session.get(), index % 2 * 512);
    const size_t size = index % 7 == 0 ? plaintext.size() : 1 + random() % (1 << random() % 14);
    plaintext[size - 1] = std::byte(index % 5);
    std::ranges::copy(encrypt_at_peer(size), std::back_inserter(ciphertext));
    expected.insert(expected.end(), plaintext.begin(), plaintext.begin() + size);
  }
  for (const size_t max_piece_bytes : {1, 7, 40'000}) {
    TlsStream receiver(own_recorder->get_keys().value());
    Bytes received;
    for (ByteSpan input = ciphertext; !input.empty();) {
      const ByteSpan piece = take_prefix(input, 1 + random() % max_piece_bytes);
      const size_t size = receiver.decrypt(piece, output).value();
      received.insert(received.end(), output.begin(), output.begin() + size);
    }
    EXPECT_TRUE(received == expected) << max_piece_bytes;
  }
}

TEST_P(TlsStreamTest, AnswersARequestForAKeyUpdateOnce) {
  const size_t plain_size = expect_delivery_to_peer(100);
  SSL_key_update(peer_session.get(), SSL_KEY_UPDATE_REQUESTED);
  EXPECT_EQ(stream->decrypt(encrypt_at_peer(10), output).value(), 10);
  EXPECT_GT(expect_delivery_to_peer(100), plain_size);
  EXPECT_EQ(expect_delivery_to_peer(100), plain_size);
}

TEST_P(TlsStreamTest, RefusesCorruptRecord) {
  Bytes ciphertext = encrypt_at_peer(40);
  const size_t bit_count = 8 * ciphertext.size();
  // A corrupt length takes its bytes from these.
  std::ranges::copy(encrypt_at_peer(plaintext.size()), std::back_inserter(ciphertext));
  std::ranges::copy(encrypt_at_peer(1000), std::back_inserter(ciphertext));
  for (size_t bit = 0; bit < bit_count; ++bit) {
    Bytes corrupt = ciphertext;
    corrupt[bit / 8] ^= std::byte(1 << bit % 8);
    EXPECT_FALSE(TlsStream(own_recorder->get_keys().value()).decrypt(corrupt, output)) << bit;
  }
  EXPECT_TRUE(stream->decrypt(ciphertext, output));
}

TEST_P(TlsStreamTest, RefusesDuplicateRecord) {
  const Bytes record = encrypt_at_peer(100);
  EXPECT_TRUE(stream->decrypt(record, output));
  EXPECT_FALSE(stream->decrypt(record, output));
}

TEST_P(TlsStreamTest, RefusesEveryRecordAfterAMissingOne) {
  encrypt_at_peer(100);
  const Bytes record = encrypt_at_peer(100);
  EXPECT_FALSE(stream->decrypt(record, output));
  EXPECT_FALSE(stream->decrypt(record, output));
}

TEST_P(TlsStreamTest, RefusesAnUnexpectedContentType) {
  for (const int type : {0, SSL3_RT_CHANGE_CIPHER_SPEC, SSL3_RT_ALERT, SSL3_RT_HANDSHAKE}) {
    const TrafficKeys keys = own_recorder->get_keys().value();
    std::array<std::byte, 5> zeros{};
    const iovec content{zeros.data(), zeros.size()};
    Bytes record(TlsStream::kMaxRecordOverhead);
    record.resize(RecordCipher(keys.receive).encrypt_record({&content, 1}, type, record));
    EXPECT_THAT(TlsStream(keys).decrypt(record, output).error().message,
                HasSubstr(fmt::format("unexpected record of type {}", type)));
  }
}

TEST_P(TlsStreamTest, ReportsAnAlert) {
  SSL_shutdown(peer_session.get());
  EXPECT_THAT(stream->decrypt(take_output(*peer_session), output).error().message,
              HasSubstr("close notify"));
}

TEST_P(TlsStreamTest, RecorderRefusesUnreadBytes) {
  add_input(*own_session, encrypt_at_peer(2));
  EXPECT_EQ(SSL_read(own_session.get(), output.data(), 1), 1);
  EXPECT_FALSE(own_recorder->get_keys());
}

TEST_P(TlsStreamTest, RecorderRefusesAnUpdatedKey) {
  SSL_key_update(peer_session.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  transfer_byte(*peer_session, *own_session);
  EXPECT_FALSE(own_recorder->get_keys());
}

INSTANTIATE_TEST_SUITE_P(Ends, TlsStreamTest, testing::Bool());

}  // namespace
}  // namespace flowdisk
