#include "manager/pool/space_holder.h"

#include <fmt/format.h>

#include "manager/api/api_input.h"
#include "manager/pool/pool_monitor.h"

namespace flowdisk {
namespace {

/// Other changes of the catalog wait this long at most.
constexpr Duration kReplyTimeout = 2s;
/// A server looks each of them up in each of its groups, without yielding.
constexpr size_t kMaxBatchCount = 256;

}  // namespace

uint64_t SpaceHolder::hold_space(SpaceDemand demand, Callback<void(Result<>)> on_done) {
  // A server may still have a hold of an earlier leader.
  const uint64_t id = loop_.generate_random() | 1;
  requests_[id] = {std::move(demand), std::move(on_done)};
  timer_.start_soon();
  return id;
}

void SpaceHolder::release_space(uint64_t id) {
  pb::ControlMessage message;
  message.mutable_space_hold_request()->set_id(id);
  for (const std::string& server : peers_.list_names(Role::kServer)) {
    peers_.send_to_peer(Role::kServer, server, message);
  }
}

void SpaceHolder::handle_reply(const std::string& server, const pb::SpaceHoldReply& reply) {
  Request* request = find_value(requests_, reply.request_id());
  if (request == nullptr || request->awaited_servers.erase(server) == 0) {
    return;
  }
  if (reply.needed_bytes() > reply.free_bytes()) {
    finish_request(reply.request_id(),
                   make_error(ErrorCode::kConflict,
                              "server {} needs {} more bytes, and has room for {}; trim or purge "
                              "disks, delete snapshots, or add servers",
                              quote_text(server), reply.needed_bytes(), reply.free_bytes()));
  } else if (request->awaited_servers.empty()) {
    timer_.start_soon();
  }
}

void SpaceHolder::advance_requests() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    auto& [id, request] = *next++;
    if (std::optional<Result<>> result = advance_request(id, request)) {
      finish_request(id, std::move(*result));
    } else {
      timer_.start_no_later_than(request.deadline);
    }
  }
}

std::optional<Result<>> SpaceHolder::advance_request(uint64_t id, Request& request) {
  if (!request.awaited_servers.empty()) {
    if (loop_.now() < request.deadline) {
      return std::nullopt;
    }
    return make_error(ErrorCode::kConflict,
                      "these servers have not answered within {} s: {}; repeat the command",
                      kReplyTimeout / 1s, fmt::join(request.awaited_servers, ", "));
  }
  const auto rest = std::span(request.demand.reservations).subspan(request.sent_count);
  if (rest.empty()) {
    return Result<>();
  }
  const auto batch = rest.first(std::min(rest.size(), kMaxBatchCount));
  pb::ControlMessage message;
  message.mutable_space_hold_request()->set_id(id);
  message.mutable_space_hold_request()->mutable_reservations()->Assign(batch.begin(), batch.end());
  for (const pb::ServerEntry& server : pool_.get_map().servers()) {
    if (server.is_up()) {
      request.awaited_servers.insert(server.name());
      peers_.send_to_peer(Role::kServer, server.name(), message);
    }
  }
  if (request.awaited_servers.empty()) {
    return make_error(ErrorCode::kConflict, "no server is up");
  }
  request.sent_count += batch.size();
  request.deadline = loop_.now() + kReplyTimeout;
  return std::nullopt;
}

void SpaceHolder::finish_request(uint64_t id, Result<> result) {
  Request request = std::move(requests_.extract(id).mapped());
  if (!result) {
    const size_t count = request.demand.reservations.size();
    result = make_error(result.error().code, "cannot reserve the space of {}: {}",
                        count == 1 ? "disk " + quote_text(request.demand.first_disk_name)
                                   : fmt::format("{} disks", count),
                        result.error().message);
  }
  request.on_done(std::move(result));
}

}  // namespace flowdisk
