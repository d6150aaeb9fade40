// Connects the services of a server whose store is open and whose map is known.
#pragma once

#include <memory>

#include "protocol/manager_link.h"
#include "server/layers/exclusive_space_counter.h"
#include "server/layers/extent_collector.h"
#include "server/membership/membership.h"
#include "server/repair/former_copy_offerer.h"
#include "server/repair/scrubber.h"
#include "server/repair/torn_write_recovery.h"
#include "server/requests/address_listeners.h"
#include "server/requests/connection_table.h"
#include "server/sealing/disk_sealer.h"
#include "server/space/group_collector.h"
#include "server/space/orphan_scanner.h"
#include "server/space/reservation_follower.h"
#include "server/space/space_balancer.h"
#include "server/storage_server.h"

namespace flowdisk {

class ServerServices {
 public:
  ServerServices(const ServerContext& context, Network& network, MetadataStore& metadata,
                 const ServerConfig& config);

  Result<> listen(std::span<const std::string> addresses) { return listeners_.start(addresses); }
  void handle_map(bool has_server_changed);
  void broadcast_map() { membership_.broadcast_map(); }
  void prepare_stop(Task on_ready) { membership_.prepare_stop(std::move(on_ready)); }
  void handle_corruption(GroupId group, DiskId disk, ByteRange range);

 private:
  void notify_hosts_of_changes();
  /// Returns an empty string for a healthy server.
  std::string describe_problem() const;
  void send_report();

  const ServerContext context_;
  Network& network_;
  const std::string device_warning_;
  PeerMonitor monitor_;
  SpeedMonitor speed_;
  Membership membership_;
  SyncPlanner planner_;
  FormerCopyOfferer offerer_{context_, monitor_.get_links()};
  GroupCollector collector_{context_, monitor_.get_links()};
  ExtentCollector extent_collector_{context_};
  SpaceBalancer space_balancer_{context_, monitor_, planner_, extent_collector_};
  RepairQueue repairs_;
  TornWriteRecovery torn_writes_{context_, monitor_.get_links()};
  Scrubber scrubber_;
  IoService io_;
  ConnectionTable connections_;
  AddressListeners listeners_;
  ReservationFollower reservations_;
  std::unique_ptr<ManagerLink> manager_;
  DiskSealer sealer_{context_, network_, *manager_};
  OrphanScanner orphan_scanner_{context_, *manager_};
  ExclusiveSpaceCounter exclusive_space_{context_, *manager_};
  uint64_t corrupt_extent_count_ = 0;
  bool was_full_ = false;
  bool was_saturated_ = false;
  Duration reported_queue_delay_{};
  pb::Resource reported_resource_ = pb::RESOURCE_NONE;
  Timer report_timer_{context_.loop, [this] { send_report(); }};
};

}  // namespace flowdisk
