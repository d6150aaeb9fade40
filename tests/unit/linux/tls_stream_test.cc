#include "linux/tls/tls_stream.h"

#include "linux/tls/cipher_provider.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

/// The parameter says which end uses OpenSSL's own cipher, as the nodes of release 0.1.0 do.
class TlsStreamTest : public LoopFixture, public testing::WithParamInterface<std::string_view> {
 protected:
  TlsStreamTest() {
    const TlsFiles files = issue_certificate("host", "host-0");
    const auto create_session = [&](std::string_view end) {
      const SslContextPointer context = end == GetParam()
                                            ? SslContextPointer(SSL_CTX_new(TLS_method()))
                                            : create_link_tls_context();
      configure_mutual_tls(*context, files).value();
      return SslPointer(SSL_new(context.get()));
    };
    SslPointer client = create_session("sender");
    SslPointer server = create_session("receiver");
    BIO* client_end = nullptr;
    BIO* server_end = nullptr;
    BIO_new_bio_pair(&client_end, 0, &server_end, 0);
    SSL_set_bio(client.get(), client_end, client_end);
    SSL_set_bio(server.get(), server_end, server_end);
    for (int round_trip = 0; round_trip < 2; ++round_trip) {
      SSL_connect(client.get());
      SSL_accept(server.get());
    }
    sender.emplace(std::move(client), /*records_per_key=*/3);
    receiver.emplace(std::move(server));
  }

  std::vector<std::byte> encrypt_record() {
    std::vector<std::byte> record(plaintext.size() + TlsStream::kMaxRecordOverhead);
    record.resize(sender->encrypt(plaintext, record).value());
    return record;
  }

  const std::vector<std::byte> plaintext{TlsStream::kMaxRecordBytes, std::byte{'x'}};
  std::array<std::byte, 3 * TlsStream::kMaxRecordBytes> output{};
  std::optional<TlsStream> sender;
  std::optional<TlsStream> receiver;
};

TEST_P(TlsStreamTest, DecryptsSplitRecordsAcrossKeyUpdates) {
  std::set<size_t> record_sizes;
  for (size_t split = 1; split < 64; ++split) {
    const std::vector<std::byte> record = encrypt_record();
    record_sizes.insert(record.size());
    EXPECT_TRUE(std::ranges::search(record, ByteSpan(plaintext).first(16)).empty());
    EXPECT_EQ(receiver->decrypt(ByteSpan(record).first(split), output).value(), 0);
    const size_t size = receiver->decrypt(ByteSpan(record).subspan(split), output).value();
    EXPECT_TRUE(std::ranges::equal(ByteSpan(output).first(size), plaintext));
  }
  EXPECT_EQ(record_sizes.size(), 2) << "expected records with and without a key update";
}

TEST_P(TlsStreamTest, DecryptsRecordsOfEverySize) {
  std::vector<std::byte> text(plaintext.size());
  std::ranges::generate(text, [this] { return static_cast<std::byte>(loop->generate_random()); });
  std::vector<std::byte> record(text.size() + TlsStream::kMaxRecordOverhead);
  for (size_t size = 1; size <= text.size(); size += size < 2048 ? 1 : 61) {
    const size_t record_size = sender->encrypt(ByteSpan(text).first(size), record).value();
    ASSERT_EQ(receiver->decrypt(ByteSpan(record).first(record_size), output).value(), size);
    ASSERT_EQ(std::memcmp(output.data(), text.data(), size), 0) << size;
  }
}

TEST_P(TlsStreamTest, RefusesCorruptRecord) {
  std::vector<std::byte> record = encrypt_record();
  record[100] ^= std::byte{1};
  EXPECT_FALSE(receiver->decrypt(record, output));
}

TEST_P(TlsStreamTest, RefusesCorruptTag) {
  std::vector<std::byte> record = encrypt_record();
  record.back() ^= std::byte{1};
  EXPECT_FALSE(receiver->decrypt(record, output));
}

TEST_P(TlsStreamTest, RefusesDuplicateRecord) {
  const std::vector<std::byte> record = encrypt_record();
  EXPECT_TRUE(receiver->decrypt(record, output));
  EXPECT_FALSE(receiver->decrypt(record, output));
}

INSTANTIATE_TEST_SUITE_P(OpenSslCipher, TlsStreamTest,
                         testing::Values("sender", "receiver", "neither"),
                         [](const auto& info) { return std::string(info.param); });

}  // namespace
}  // namespace flowdisk
