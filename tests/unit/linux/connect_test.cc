#include <sys/un.h>

#include <fstream>

#include "unit/linux/network_fixture.h"

namespace flowdisk {
namespace {

using testing::HasSubstr;

class ConnectTest : public NetworkFixture {
 protected:
  Error connect_and_fail() {
    const RecordedConnection client(host_network->connect(address, options));
    client.send_text("secret");
    const Error error = wait_for_close(client);
    EXPECT_FALSE(client.is_connected);
    EXPECT_TRUE(accepted.empty());
    return error;
  }

  /// Sends `bytes` without TLS, and returns when the server has closed the socket.
  void send_until_closed(std::string_view bytes) {
    const SocketAddress server = resolve_address(address, NameLookup::kNumericOnly)->front();
    const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(connect(client.get(), server.get(), server.size), 0);
    ASSERT_EQ(write(client.get(), bytes.data(), bytes.size()), bytes.size());
    run_until([&] {
      char byte = 0;
      const ssize_t size = recv(client.get(), &byte, 1, MSG_DONTWAIT);
      return size == 0 || (size < 0 && errno != EAGAIN);
    });
  }
};

TEST_F(ConnectTest, AuthenticatesBothEndsAndDeliversEarlySends) {
  start_networks();
  const RecordedConnection client(
      host_network->connect("localhost" + address.substr(address.find(':')), options));
  client.send_text("early");
  run_until([&] { return !accepted.empty() && accepted[0].received == "early"; });
  EXPECT_TRUE(client.is_connected);
  EXPECT_EQ(accepted[0].connection->get_peer(), (Identity{Role::kHost, "host-0"}));
}

TEST_F(ConnectTest, ReportsConnectionRefused) {
  start_networks();
  listener.reset();
  EXPECT_EQ(connect_and_fail().code, ErrorCode::kConnectionRefused);
}

TEST_F(ConnectTest, RefusesServerWithAnotherNameOrRole) {
  start_networks();
  options.peer = {Role::kServer, "server-1"};
  EXPECT_EQ(connect_and_fail().code, ErrorCode::kPermissionDenied);
  options.peer = {Role::kManager, "server-0"};
  EXPECT_EQ(connect_and_fail().code, ErrorCode::kPermissionDenied);
}

TEST_F(ConnectTest, RefusesServerOfAnotherAuthority) {
  server_config.tls = issue_certificate("server", "server-0", "other-ca");
  server_config.tls.ca_file = host_config.tls.ca_file;
  start_networks();
  EXPECT_THAT(connect_and_fail().message, HasSubstr("certificate verify failed"));
}

TEST_F(ConnectTest, RefusesClientOfAnotherAuthority) {
  host_config.tls = issue_certificate("host", "host-1", "other-ca");
  host_config.tls.ca_file = server_config.tls.ca_file;
  start_networks();
  EXPECT_THAT(connect_and_fail().message, HasSubstr("TLS handshake failed"));
}

TEST_F(ConnectTest, RefusesClientWithoutARole) {
  host_config.tls = issue_certificate("local", "host-1");
  start_networks();
  EXPECT_THAT(connect_and_fail().message, HasSubstr("TLS handshake failed"));
}

TEST_F(ConnectTest, RefusesDifferentEncryptionSettings) {
  host_config.is_data_encrypted = false;
  start_networks();
  EXPECT_THAT(connect_and_fail().message, HasSubstr("configure data encryption identically"));
}

TEST_F(ConnectTest, ControlLinksIgnoreTheEncryptionSetting) {
  host_config.is_data_encrypted = false;
  start_networks(LinkKind::kControl);
  const RecordedConnection client(host_network->connect(address, options));
  run_until([&] { return client.is_connected || client.error; });
  EXPECT_TRUE(client.is_connected);
}

TEST_F(ConnectTest, ClosesSilentAndNonTlsClients) {
  server_config.handshake_timeout = 50ms;
  start_networks();
  send_until_closed("");
  send_until_closed("GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(accepted.empty());
}

TEST_F(ConnectTest, ErrorsNameTheAddressOrFile) {
  start_networks();
  for (const std::string& invalid : {address, {"127.0.0.1"}, {"127.0.0.1:65536"}, {":80"}}) {
    EXPECT_THAT(host_network->listen(invalid, LinkKind::kData, {}).error().message,
                HasSubstr(invalid));
  }
  host_config.tls.key_file = server_config.tls.key_file;
  EXPECT_THAT(create_socket_network(*loop, host_config).error().message, HasSubstr("server-0.key"));
}

TEST_F(ConnectTest, BackpressureDoesNotHideTheCloseOfAUnixSocket) {
  start_networks();
  const std::string path = get_path("nbd.sock");
  sockaddr_un local{.sun_family = AF_UNIX};
  path.copy(local.sun_path, sizeof(local.sun_path) - 1);
  listener = host_network->listen_unix(path, make_accept_callback()).value();
  FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&local), sizeof(local)), 0);
  run_until([&] { return !accepted.empty(); });
  accepted[0].connection->set_reading(false);
  ASSERT_EQ(write(client.get(), "request", 7), 7);
  client = {};
  run_until([&] { return accepted[0].error.has_value(); });
  EXPECT_EQ(accepted[0].received, "");
}

TEST_F(ConnectTest, UnixListenerReplacesOnlyAStaleSocket) {
  start_networks();
  const std::string path = get_path("nbd.sock");
  sockaddr_un local{.sun_family = AF_UNIX};
  path.copy(local.sun_path, sizeof(local.sun_path) - 1);
  const auto* const local_pointer = reinterpret_cast<const sockaddr*>(&local);
  ASSERT_EQ(
      bind(FileDescriptor(socket(AF_UNIX, SOCK_STREAM, 0)).get(), local_pointer, sizeof(local)), 0);

  listener = host_network->listen_unix(path, make_accept_callback()).value();
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(connect(client.get(), local_pointer, sizeof(local)), 0);
  ASSERT_EQ(write(client.get(), "request", 7), 7);
  run_until([&] { return !accepted.empty() && accepted[0].received == "request"; });
  EXPECT_EQ(accepted[0].connection->get_peer().role, Role::kLocal);

  EXPECT_EQ(host_network->listen_unix(path, {}).error().code, ErrorCode::kConflict);
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(path));
  std::ofstream(path) << "data";
  EXPECT_EQ(host_network->listen_unix(path, {}).error().code, ErrorCode::kConflict);
  EXPECT_EQ(std::filesystem::file_size(path), 4);
}

}  // namespace
}  // namespace flowdisk
