// An NBD client that maps a simulated disk with block status requests, as nbdinfo and qemu-img do.
#pragma once

#include <gtest/gtest.h>

#include "sim/cluster/cluster.h"
#include "unit/nbd/raw_client.h"

namespace flowdisk::sim {

class StatusClient {
 public:
  StatusClient(SimCluster& cluster, const SimDisk& disk)
      : client_(cluster.get_simulation(), cluster.get_client_environment().network.connect_unix(
                                              disk.get_client().get_socket_path())) {
    const auto append_string = [](nbd::Encoder& data, std::string_view text) {
      data.append(static_cast<uint32_t>(text.size()), std::as_bytes(std::span(text)));
    };
    client_.exchange_greeting();
    execute_option(nbd::Option::kStructuredReply, nbd::Encoder());
    nbd::Encoder query;
    append_string(query, "");
    query.append(1U);
    append_string(query, "base:allocation");
    execute_option(nbd::Option::kSetMetaContext, query);
    client_.send_option(nbd::Option::kExportName);
    client_.receive_bytes(10);
  }

  /// Returns the maximal allocated ranges of `range`.
  std::vector<ByteRange> list_allocated_ranges(ByteRange range, uint16_t flags = 0) {
    std::vector<ByteRange> ranges;
    for (uint64_t offset = range.offset; offset < range.end();) {
      client_.send_request(nbd::Command::kBlockStatus, ++request_count,
                           {offset, std::min(2 * kGiB, range.end() - offset)}, flags);
      const std::vector<std::byte> payload = receive_payload(16);
      if (payload.size() < 12) {
        ADD_FAILURE() << "no block status for offset " << offset;
        break;
      }
      for (nbd::Decoder decoder(ByteSpan(payload).subspan(4));
           !decoder.is_complete() && !decoder.has_failed();) {
        const uint64_t length = decoder.read<uint32_t>();
        if (decoder.read<uint32_t>() == 0) {
          if (ranges.empty() || ranges.back().end() != offset) {
            ranges.push_back({offset, 0});
          }
          ranges.back().length += length;
        }
        offset += length;
      }
    }
    return ranges;
  }

  uint64_t request_count = 0;

 private:
  /// Skips `header_bytes`, then reads a 32-bit length and that many bytes.
  std::vector<std::byte> receive_payload(size_t header_bytes) {
    client_.receive_bytes(header_bytes);
    return client_.receive_bytes(nbd::Decoder(client_.receive_bytes(4)).read<uint32_t>());
  }

  void execute_option(nbd::Option option, const nbd::Encoder& data) {
    client_.send_option(option, data);
    // Only the final acknowledgement has no payload.
    while (!receive_payload(16).empty()) {
    }
  }

  nbd::RawClient client_;
};

}  // namespace flowdisk::sim
