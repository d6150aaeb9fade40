// An NBD client that checks each read against a per-sector model in a file.
// Usage: model_load SOCKET MODEL_FILE KEY=VALUE...
// Requests in flight never overlap. The last line of output is a JSON summary.
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <vector>

enum Command { kRead = 0, kWrite = 1, kTrim = 4 };
// A version of 0 means zeros. `alternative` is the version of a write that failed or is in flight.
struct SectorState {
  uint32_t version, alternative;
};
struct Request {
  Command command;
  uint64_t sector, count;
  uint32_t version;
  double start_time;
};

int connection;
volatile sig_atomic_t is_stopping;
std::map<std::string, double> options{
    {"seconds", 1e9}, {"depth", 32},   {"min", 8},      {"max", 8},
    {"align", 0},     {"read", 0},     {"trim", 0},     {"stride", 0},
    {"start", 0},     {"end", 0},      {"seed", 1},     {"report", 0},
    {"timeout", 60},  {"existing", 0}, {"count", 1e18}, {"stop_at_error", 0}};

double get_time() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void receive_all(void* data, size_t size) {
  if (recv(connection, data, size, MSG_WAITALL) != ssize_t(size)) {
    exit(2);
  }
}

void fill_sector(char* data, uint64_t sector, uint32_t version) {
  uint64_t words[64] = {};
  for (uint64_t index = 0; version && index < 64; ++index) {
    words[index] = index == 0   ? sector
                   : index == 1 ? version
                                : (sector * 1000003 + version + index) * 0x9e3779b97f4a7c15;
  }
  memcpy(data, words, 512);
}

uint64_t connect_export(const char* path) {
  connection = socket(AF_UNIX, SOCK_STREAM, 0);
  sockaddr_un address{AF_UNIX};
  strncpy(address.sun_path, path, sizeof(address.sun_path) - 1);
  if (connect(connection, (sockaddr*)&address, sizeof(address))) {
    exit(2);
  }
  char reply[18];
  receive_all(reply, 18);
  if (write(connection, "\0\0\0\3IHAVEOPT\0\0\0\1\0\0\0\0", 20) != 20) {
    exit(2);
  }
  uint64_t size;
  receive_all(&size, 8);
  receive_all(reply, 2);
  return be64toh(size) / 512;
}

int main(int argument_count, char** arguments) {
  for (int index = 3; index < argument_count; ++index) {
    char* separator = strchr(arguments[index], '=');
    options.at(std::string(arguments[index], separator)) = std::stod(separator + 1);
  }
  signal(SIGTERM, [](int) { is_stopping = 1; });
  const uint64_t disk_sectors = connect_export(arguments[1]);
  const uint64_t start = options["start"], end = options["end"] ? options["end"] : disk_sectors;
  const uint64_t minimum = options["min"], maximum = options["max"], stride = options["stride"];
  const uint64_t alignment = options["align"] ? options["align"] : minimum,
                 depth = options["depth"];
  const double read_share = options["read"], trim_share = options["trim"],
               max_count = options["count"];
  const bool needs_data = options["existing"], stops_at_error = options["stop_at_error"];
  const double report_period = options["report"], timeout = options["timeout"];
  const int model_file = open(arguments[2], O_RDWR | O_CREAT, 0600);
  if (ftruncate(model_file, (disk_sectors + 1) * 8)) {
    return 2;
  }
  auto* model = (SectorState*)mmap(nullptr, (disk_sectors + 1) * 8, PROT_READ | PROT_WRITE,
                                   MAP_SHARED, model_file, 0);
  uint32_t& last_version = model[disk_sectors].version;
  std::vector<bool> is_busy(end);
  std::mt19937_64 generator(options["seed"]);
  std::map<uint64_t, Request> requests;
  std::map<uint32_t, uint64_t> errors;
  std::string output, input;
  uint64_t cursor = start, cookie = 0, completed = 0, period_count = 0, mismatches = 0;
  const double start_time = get_time(), end_time = start_time + options["seconds"];
  double last_time = start_time, report_time = start_time, max_gap = 0, max_latency = 0,
         period_latency = 0;
  while (true) {
    const double now = get_time();
    bool has_ended = is_stopping || now > end_time;
    for (int attempt = 0; !has_ended && requests.size() < depth && attempt < 1000; ++attempt) {
      uint64_t count = minimum + generator() % ((maximum - minimum) / alignment + 1) * alignment;
      const uint64_t sector =
          stride ? cursor : start + generator() % ((end - start) / alignment) * alignment;
      has_ended = sector >= end || cookie >= max_count;
      if (has_ended) {
        break;
      }
      cursor += stride;
      count = std::min(count, end - sector);
      const double draw = generator() % 10000 / 1e4;
      const Command command = draw < read_share                ? kRead
                              : draw < read_share + trim_share ? kTrim
                                                               : kWrite;
      bool is_skipped = false;
      for (uint64_t index = sector; index < sector + count; ++index) {
        is_skipped |= is_busy[index] || (needs_data && command == kWrite && !model[index].version);
      }
      if (is_skipped) {
        continue;
      }
      const uint32_t version = command == kWrite ? ++last_version : 0;
      struct __attribute__((packed)) {
        uint32_t magic;
        uint16_t flags, type;
        uint64_t cookie, offset;
        uint32_t length;
      } header{htobe32(0x25609513), 0, htobe16(command), ++cookie, htobe64(sector * 512),
               htobe32(count * 512)};
      output.append((char*)&header, sizeof(header));
      for (uint64_t index = sector; index < sector + count; ++index) {
        is_busy[index] = true;
        if (command != kRead) {
          model[index].alternative = version;
        }
        if (command == kWrite) {
          output.resize(output.size() + 512);
          fill_sector(output.data() + output.size() - 512, index, version);
        }
      }
      requests[cookie] = {command, sector, count, version, now};
    }
    if (requests.empty() && has_ended) {
      break;
    }
    if (report_period && now > report_time + report_period) {
      printf("t=%.0f rate=%.0f max_latency=%.2f error_kinds=%zu\n", now - start_time,
             period_count / (now - report_time), period_latency, errors.size());
      fflush(stdout);
      report_time = now, period_count = 0, period_latency = 0;
    }
    if (requests.empty()) {
      continue;
    }
    max_gap = std::max(max_gap, now - last_time);
    max_latency = std::max(max_latency, now - requests.begin()->second.start_time);
    if (now - requests.begin()->second.start_time > timeout) {
      break;
    }
    pollfd descriptor{connection, short(POLLIN | (output.empty() ? 0 : POLLOUT))};
    if (poll(&descriptor, 1, 100) <= 0) {
      continue;
    }
    if (descriptor.revents & POLLOUT) {
      output.erase(0, std::max<ssize_t>(0, send(connection, output.data(), output.size(),
                                                MSG_DONTWAIT | MSG_NOSIGNAL)));
    }
    if (!(descriptor.revents & (POLLIN | POLLHUP))) {
      continue;
    }
    static char buffer[1 << 20];
    const ssize_t size = recv(connection, buffer, sizeof(buffer), MSG_DONTWAIT);
    if (size <= 0) {
      errors[ECONNRESET]++;
      break;
    }
    input.append(buffer, size);
    size_t position = 0;
    while (input.size() - position >= 16) {
      uint32_t error;
      uint64_t reply_cookie;
      memcpy(&error, &input[position + 4], 4);
      memcpy(&reply_cookie, &input[position + 8], 8);
      const Request request = requests.at(reply_cookie);
      const size_t data_bytes = request.command == kRead && !error ? request.count * 512 : 0;
      if (input.size() - position < 16 + data_bytes) {
        break;
      }
      for (uint64_t index = 0; index < request.count; ++index) {
        SectorState& state = model[request.sector + index];
        is_busy[request.sector + index] = false;
        if (error) {
          continue;
        }
        if (request.command != kRead) {
          state.version = request.version;
          continue;
        }
        char expected[512];
        const char* actual = &input[position + 16 + index * 512];
        fill_sector(expected, request.sector + index, state.version);
        if (!memcmp(expected, actual, 512)) {
          continue;
        }
        fill_sector(expected, request.sector + index, state.alternative);
        if (memcmp(expected, actual, 512) != 0 && ++mismatches <= 5) {
          printf("sector %lu: expected version %u, got sector %lu version %lu\n",
                 request.sector + index, state.version, ((uint64_t*)actual)[0],
                 ((uint64_t*)actual)[1]);
        }
      }
      if (error) {
        ++errors[be32toh(error)];
      }
      if (error && stops_at_error) {
        is_stopping = 1;
      }
      position += 16 + data_bytes;
      last_time = get_time();
      period_latency = std::max(period_latency, last_time - request.start_time);
      ++completed, ++period_count;
      requests.erase(reply_cookie);
    }
    input.erase(0, position);
  }
  printf(
      "{\"completed\": %lu, \"seconds\": %.1f, \"max_gap\": %.2f, \"max_latency\": %.2f, "
      "\"mismatches\": %lu, \"unfinished\": %zu, \"cursor\": %lu, \"errors\": {",
      completed, get_time() - start_time, max_gap, max_latency, mismatches, requests.size(),
      cursor);
  for (const auto& [code, count] : errors) {
    printf("%s\"%u\": %lu", code == errors.begin()->first ? "" : ", ", code, count);
  }
  printf("}}\n");
}
