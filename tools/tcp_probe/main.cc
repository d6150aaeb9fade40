// Measures how many 8 KiB transfers per second plain TCP carries between hosts and servers, with
// the data path's message pattern and without its encryption or storage.
#include <fmt/core.h>

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>
#include <utility>
#include <vector>

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr size_t kHeaderBytes = 64;
constexpr size_t kDataBytes = 8192;
/// With 30% writes and two copies, 6 of 13 transfers go to a server.
constexpr uint64_t kWriteCount = 6;
constexpr uint64_t kCycleLength = 13;

using Message = std::array<char, kHeaderBytes + kDataBytes>;

void answer_requests(tcp::socket socket) {
  socket.set_option(tcp::no_delay(true));
  Message message{};
  boost::system::error_code error;
  while (asio::read(socket, asio::buffer(message, kHeaderBytes), error) == kHeaderBytes) {
    const bool is_write = message[0] != 0;
    asio::read(socket, asio::buffer(message, is_write ? kDataBytes : 0), error);
    asio::write(socket, asio::buffer(message, is_write ? kHeaderBytes : message.size()), error);
  }
}

/// Keeps one request outstanding. Returns the transfers per second.
uint64_t measure_rate(tcp::socket& socket, std::chrono::seconds duration) {
  socket.set_option(tcp::no_delay(true));
  Message message{};
  uint64_t count = 0;
  for (const auto end = std::chrono::steady_clock::now() + duration;
       std::chrono::steady_clock::now() < end; ++count) {
    const bool is_write = count * kWriteCount % kCycleLength < kWriteCount;
    message[0] = is_write ? 1 : 0;
    asio::write(socket, asio::buffer(message, is_write ? message.size() : kHeaderBytes));
    asio::read(socket, asio::buffer(message, is_write ? kHeaderBytes : message.size()));
  }
  return count / duration.count();
}

void run_probe(const std::vector<std::string>& arguments) {
  asio::io_context context;
  if (arguments.size() == 2 && arguments[0] == "serve") {
    tcp::acceptor acceptor(context, tcp::endpoint(tcp::v4(), std::stoi(arguments[1])));
    while (true) {
      std::thread(answer_requests, acceptor.accept()).detach();
    }
  }
  if (arguments.size() < 4 || arguments[0] != "measure" || std::stoi(arguments[2]) < 1) {
    throw std::invalid_argument("expected 'serve PORT' or 'measure PORT SECONDS SERVER...'");
  }
  std::vector<std::jthread> threads;
  for (size_t index = 3; index < arguments.size(); ++index) {
    tcp::socket socket(context);
    asio::connect(socket, tcp::resolver(context).resolve(arguments[index], arguments[1]));
    threads.emplace_back([&arguments, index, socket = std::move(socket)]() mutable {
      fmt::print("{} {}\n", arguments[index],
                 measure_rate(socket, std::chrono::seconds(std::stoi(arguments[2]))));
    });
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    run_probe({arguments + 1, arguments + argument_count});
  } catch (const std::exception& error) {
    std::fprintf(stderr, "flowdisk-tcp-probe: %s\n", error.what());
    return 1;
  }
}
