// The network and etcd faults of a `FaultInjector`.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "protocol/peer.pb.h"
#include "sim/seeds/fault_injector.h"

namespace flowdisk::sim {

bool FaultInjector::block_links(const std::string& description,
                                const std::vector<LinkFilter>& links, Duration min_duration) {
  SimNetwork& network = cluster_.get_network();
  const bool is_one_way = random_.generate_bool(0.3);
  const bool is_reversed = random_.generate_bool(0.5);
  std::vector<SimNetwork::PartitionId> ids;
  std::vector<Task> end_silences;
  for (LinkFilter link : links) {
    if (link.source.starts_with("manager") || link.destination.starts_with("manager")) {
      end_silences.push_back(excuses_.start_silence(link.source));
      end_silences.push_back(excuses_.start_silence(link.destination));
    }
    if (is_reversed) {
      std::swap(link.source, link.destination);
    }
    ids.push_back(is_one_way ? network.block_one_way(link) : network.block_both_ways(link));
  }
  const char* direction = !is_one_way ? "" : is_reversed ? ", inbound only" : ", outbound only";
  return schedule_undo(
      description + direction,
      [&network, ids, end_silences = std::move(end_silences)] mutable {
        for (const SimNetwork::PartitionId id : ids) {
          network.heal(id);
        }
        for (Task& end_silence : end_silences) {
          end_silence();
        }
      },
      min_duration);
}

bool FaultInjector::isolate_machines(const std::vector<std::string>& machines,
                                     Duration min_duration) {
  return block_links(fmt::format("{} is cut off from the rest", machines),
                     cluster_.list_outgoing_links(machines), min_duration);
}

bool FaultInjector::partition_link() {
  const std::string& server = choose_server().get_name();
  const std::string peer =
      random_.generate_bool(0.15) ? SimMetadata::kMachine : choose_node().get_name();
  return server != peer &&
         block_links(fmt::format("{} is cut off from {}", server, peer), {{server, peer}});
}

bool FaultInjector::partition_cluster() {
  std::vector<std::string> minority;
  const Node& first = choose_node();
  const double share = random_.generate_bool(0.4) ? 0 : 0.3;
  for (const auto& node : cluster_.get_nodes()) {
    if (node.get() == &first || random_.generate_bool(share)) {
      minority.push_back(node->get_name());
    }
  }
  return isolate_machines(minority);
}

bool FaultInjector::isolate_owner() {
  Guest& guest = random_.choose_element(guests_);
  guest.request_move();
  return isolate_machines({guest.get_host().get_name(), choose_server().get_name()}, 6s);
}

bool FaultInjector::delay_backfill() {
  for (ServerNode* server : cluster_.get_servers()) {
    server->frame_filter = [this](const Identity&, const Frame& frame) {
      pb::PeerMessage message;
      const bool is_scan_reply = frame.type == MessageType::kPeer && frame.parse(message) &&
                                 message.sync_reply().has_end();
      return is_scan_reply ? choose_duration(200ms, 4s) : kDeliverFrame;
    };
    schedule_undo(
        server->get_name() + " backfills slowly", [server] { server->frame_filter = nullptr; }, 3s);
  }
  return true;
}

bool FaultInjector::cut_paths() {
  const std::string& machine = random_.generate_bool(0.7)
                                   ? random_.choose_element(cluster_.get_hosts())->get_name()
                                   : choose_server().get_name();
  std::vector<LinkFilter> links{{machine, "", 0}, {machine, "", 1}};
  if (random_.generate_bool(0.5)) {
    links = {random_.choose_element(links)};
  }
  const bool is_one_class = random_.generate_bool(0.3);
  const bool is_surplus = random_.generate_bool(0.5);
  for (LinkFilter& link : links) {
    if (is_one_class) {
      link.traffic_class = is_surplus ? TrafficClass::kSurplus : TrafficClass::kPriority;
    }
  }
  const char* scope = !is_one_class ? "" : is_surplus ? " for surplus" : " for priority";
  return block_links(fmt::format("{} has lost {} direct paths{}", machine, links.size(), scope),
                     links);
}

bool FaultInjector::reset_connections() {
  const std::string& machine = choose_node().get_name();
  spdlog::info("the connections of {} are reset", machine);
  cluster_.get_network().reset_connections({machine});
  return true;
}

bool FaultInjector::hang_connects() {
  SimNetwork& network = cluster_.get_network();
  const std::string& machine = choose_server().get_name();
  network.set_connects_hanging(machine, true);
  network.reset_connections({machine});
  return schedule_undo(machine + " cannot open connections",
                       [&network, &machine] { network.set_connects_hanging(machine, false); });
}

bool FaultInjector::restart_without_address() {
  SimNetwork& network = cluster_.get_network();
  ServerNode& server = choose_server();
  // Always the same path, so that overlapping faults leave the server one address.
  const std::string address = server.config.listen_addresses.back();
  if (!server.is_running()) {
    return false;
  }
  network.set_address_assigned(address, false);
  server.restart(choose_crash_kind());
  return schedule_undo(server.get_name() + " starts without " + address,
                       [&network, address] { network.set_address_assigned(address, true); });
}

bool FaultInjector::delay_and_duplicate() {
  NetworkOptions& options = cluster_.get_network().get_options();
  options.stall_probability = 0.03 * random_.generate_fraction();
  options.duplicate_probability = 0.2 * random_.generate_fraction();
  return schedule_undo("messages are delayed and duplicated",
                       [this, &options] { options = cluster_.get_options().network; });
}

bool FaultInjector::reorder_frames() {
  Node& node = choose_node();
  node.frame_filter = [this](const Identity&, const Frame& frame) {
    const bool is_io = frame.type == MessageType::kIoRequest || frame.type == MessageType::kIoReply;
    return is_io && random_.generate_bool(0.3) ? choose_duration(1ms, 4s) : kDeliverFrame;
  };
  return schedule_undo(node.get_name() + " receives I/O out of order",
                       [&node] { node.frame_filter = nullptr; });
}

bool FaultInjector::drop_requests() {
  ServerNode& server = choose_server();
  const double share = random_.generate_bool(0.5) ? 1 : 0.2;
  server.frame_filter = [this, share](const Identity&, const Frame& frame) {
    return frame.type == MessageType::kIoRequest && random_.generate_bool(share) ? kDropFrame
                                                                                 : kDeliverFrame;
  };
  return schedule_undo(fmt::format("{} drops a share {} of its requests", server.get_name(), share),
                       [&server] { server.frame_filter = nullptr; });
}

bool FaultInjector::stop_metadata() {
  cluster_.get_metadata().set_available(false);
  return schedule_undo("etcd has no quorum",
                       [this] { cluster_.get_metadata().set_available(true); });
}

bool FaultInjector::time_out_metadata() {
  MetadataOptions& options = cluster_.get_metadata().get_options();
  options.timeout_probability = 0.4;
  return schedule_undo("etcd calls have unknown outcomes",
                       [&options] { options.timeout_probability = 0; });
}

}  // namespace flowdisk::sim
