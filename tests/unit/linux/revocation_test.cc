#include "unit/linux/network_fixture.h"

namespace flowdisk {
namespace {

class RevokedKey : public NetworkFixture, public testing::WithParamInterface<bool> {
 protected:
  RevokedKey() {
    server_config.is_data_encrypted = host_config.is_data_encrypted = GetParam();
    start_networks();
    host.emplace(host_network->connect(address, options));
    run_until([&] { return host->is_connected && !accepted.empty(); });
  }

  std::optional<RecordedConnection> host;
};

TEST_P(RevokedKey, OfTheConnectingEndClosesItsConnectionAlthoughItKeepsSending) {
  server_config.revocations->merge_minimums({{{"host", "host-1"}, 1}, {{"admin", "host-0"}, 1}});
  host->send_text("before");
  run_until([&] { return accepted.front().received == "before"; });

  server_config.revocations->merge_minimums({{{"host", "host-0"}, 1}});
  host->send_text("after");
  wait_for_close(accepted.front());
  wait_for_close(*host);
  EXPECT_EQ(accepted.front().received, "before");

  const RecordedConnection retry(host_network->connect(address, options));
  wait_for_close(retry);
  EXPECT_FALSE(retry.is_connected);
  EXPECT_EQ(accepted.size(), 1);
}

TEST_P(RevokedKey, OfTheAcceptingEndClosesTheConnectionToIt) {
  host_config.revocations->merge_minimums({{{"server", "server-0"}, 2}});
  wait_for_close(*host);
  const RecordedConnection retry(host_network->connect(address, options));
  EXPECT_THAT(wait_for_close(retry).message, testing::HasSubstr("server 'server-0' is revoked"));
}

INSTANTIATE_TEST_SUITE_P(Encryption, RevokedKey, testing::Bool());

}  // namespace
}  // namespace flowdisk
