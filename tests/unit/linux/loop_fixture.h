#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include <filesystem>
#include <optional>

#include "config/certificate_authority.h"
#include "linux/loop/linux_loop.h"
#include "linux/network/socket_address.h"
#include "linux/tls/credentials.h"

namespace flowdisk {

/// Provides a production event loop and a temporary directory.
class LoopFixture : public testing::Test {
 protected:
  explicit LoopFixture(const std::string& parent_directory = testing::TempDir())
      : directory(create_directory(parent_directory)) {}
  ~LoopFixture() override { std::filesystem::remove_all(directory); }

  void run_for(Duration duration) {
    Timer timer(*loop, [this] { loop->stop(); });
    timer.start_after(duration);
    loop->run();
  }

  void run_until(const std::function<bool()>& condition) {
    const Time deadline = loop->now() + 60s;
    while (!condition()) {
      if (loop->now() > deadline) {
        throw std::runtime_error("the condition is still false after 60 s");
      }
      run_for(1ms);
    }
  }

  /// Calls `start` with a completion callback, and returns the callback's argument.
  template <typename Value = void>
  Result<Value> await_result(auto start) {
    std::optional<Result<Value>> result;
    start([&result](Result<Value> value) { result.emplace(std::move(value)); });
    EXPECT_FALSE(result.has_value()) << "the callback ran inside the call";
    run_until([&result] { return result.has_value(); });
    return std::move(*result);
  }

  std::string get_path(const std::string& name) const { return directory + "/" + name; }

  /// The certificate is valid for the address 127.0.0.1.
  TlsFiles issue_certificate(const std::string& role, const std::string& name,
                             const std::string& authority_name = "ca") const {
    const TlsFiles files{get_path(authority_name + ".crt"), get_path(name + ".crt"),
                         get_path(name + ".key")};
    CertificateAuthority(directory, authority_name)
        .issue_certificate({role, name, {{"127.0.0.1", 1}}}, files.key_file,
                           files.certificate_file);
    return files;
  }

  /// Returns a loopback address that the kernel assigns to no other socket during the test.
  std::string reserve_address() {
    SocketAddress address = resolve_address("127.0.0.1:1", NameLookup::kNumericOnly)->front();
    reinterpret_cast<sockaddr_in*>(address.get())->sin_port = 0;
    const int socket = reserved_sockets_.emplace_back(create_tcp_socket(address)).get();
    FLOWDISK_CHECK(bind(socket, address.get(), address.size) == 0);
    FLOWDISK_CHECK(getsockname(socket, address.get(), &address.size) == 0);
    return format_address(address);
  }

  const std::string directory;
  const std::unique_ptr<LinuxLoop> loop = create_linux_loop().value();

 private:
  static std::string create_directory(const std::string& parent_directory) {
    std::string path = parent_directory + "flowdisk-XXXXXX";
    FLOWDISK_CHECK(mkdtemp(path.data()) != nullptr);
    return path;
  }

  std::vector<FileDescriptor> reserved_sockets_;
};

}  // namespace flowdisk
