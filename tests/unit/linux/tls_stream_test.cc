#include "linux/tls/tls_stream.h"

#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

class TlsStreamTest : public LoopFixture {
 protected:
  TlsStreamTest() {
    const SslContextPointer context(SSL_CTX_new(TLS_method()));
    configure_mutual_tls(*context, issue_certificate("host", "host-0")).value();
    SslPointer client(SSL_new(context.get()));
    SslPointer server(SSL_new(context.get()));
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

TEST_F(TlsStreamTest, DecryptsSplitRecordsAcrossKeyUpdates) {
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

TEST_F(TlsStreamTest, RefusesCorruptRecord) {
  std::vector<std::byte> record = encrypt_record();
  record[100] ^= std::byte{1};
  EXPECT_FALSE(receiver->decrypt(record, output));
}

TEST_F(TlsStreamTest, RefusesDuplicateRecord) {
  const std::vector<std::byte> record = encrypt_record();
  EXPECT_TRUE(receiver->decrypt(record, output));
  EXPECT_FALSE(receiver->decrypt(record, output));
}

}  // namespace
}  // namespace flowdisk
