#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <list>

#include "forwarding/capacity_meter.h"
#include "forwarding/forwarder.h"
#include "protocol/history_guard.h"
#include "protocol/manager_link.h"
#include "protocol/metadata_keys.h"
#include "protocol/parse_budget.h"
#include "qos/control_periods.h"

namespace flowdisk {
namespace {

constexpr Duration kMapPollInterval = 2s;

class RelayCoordinator final : public Coordinator {
 public:
  RelayCoordinator(EventLoop& loop, Network& network, MetadataStore& metadata,
                   CoordinatorConfig config)
      : loop_(loop),
        metadata_(metadata, "a coordinator"),
        servers_(std::move(config.servers)),
        get_busy_time_(std::move(config.get_busy_time)),
        forwarder_(loop, network),
        manager_(create_manager_link(loop, network, std::move(config.managers),
                                     {.revocations = std::move(config.revocations)})),
        listener_(network.listen(config.listen_address, LinkKind::kData,
                                 std::bind_front(&RelayCoordinator::accept_connection, this))) {
    map_timer_.start_soon();
    report_timer_.start_soon();
  }

  const Result<std::unique_ptr<Listener>>& get_listener() const { return listener_; }
  uint64_t get_forwarded_units() const override { return forwarder_.get_forwarded_units(); }

 private:
  /// A connection whose first message has not arrived.
  struct NewConnection {
    std::unique_ptr<Channel> channel;
    std::optional<Timer> timeout;
  };

  void accept_connection(std::unique_ptr<Connection> accepted) {
    const auto connection = new_connections_.emplace(new_connections_.end());
    Channel::Callbacks callbacks;
    callbacks.on_frame = [this, connection](Frame& frame) -> Result<> {
      pb::ClientMessage message;
      if (connection->channel->get_peer().role != Role::kHost ||
          frame.type != MessageType::kClient || !parse_within_budget(frame.body, message) ||
          !message.has_forward_request()) {
        return make_error(ErrorCode::kPermissionDenied, "expected a host's forward request");
      }
      if (message.forward_request().server_name().empty() && !has_map_) {
        return make_error(
            ErrorCode::kUnavailable,
            "cannot forward to server index {} before the cluster map has been read from etcd",
            message.forward_request().server());
      }
      Result<> started =
          forwarder_.start_relay(connection->channel, message.forward_request(), servers_);
      if (started) {
        new_connections_.erase(connection);
      }
      return started;
    };
    callbacks.on_closed = [this, connection](const Error& error) {
      spdlog::warn("closed the connection from {}: {}", connection->channel->get_peer().name,
                   error.message);
      new_connections_.erase(connection);
    };
    connection->channel = std::make_unique<Channel>(std::move(accepted), std::move(callbacks));
    connection->timeout.emplace(loop_, [this, connection] { new_connections_.erase(connection); });
    connection->timeout->start_after(kDataLinkSilenceTimeout);
  }

  void poll_map() {
    metadata_.read(
        {.start_key = std::string(kMapKey)},
        lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
          map_timer_.start_after(kMapPollInterval);
          if (!entries || entries->empty()) {
            return;
          }
          if (const Result<pb::ClusterMap> map = parse_cluster_map(entries->front().value)) {
            if (has_joined_server(*map)) {
              servers_ = describe_servers(*map);
              has_map_ = true;
            }
          } else {
            spdlog::error("{}", map.error().message);
          }
        }));
  }

  void send_report() {
    report_timer_.start_after(kReportInterval);
    meter_.end_period(loop_.now(), forwarder_.get_forwarded_units(), get_busy_time_(),
                      forwarder_.is_saturated());
    pb::ControlMessage message;
    pb::CoordinatorReport& report = *message.mutable_coordinator_report();
    report.set_capacity_units(meter_.get_capacity());
    report.set_forwarded_units(forwarder_.get_forwarded_units());
    report.set_connection_count(forwarder_.get_relay_count());
    manager_->send(message);
  }

  EventLoop& loop_;
  HistoryGuard metadata_;
  std::vector<ServerDescription> servers_;
  /// The order of `servers_` is that of the cluster map, and not that of the configuration.
  bool has_map_ = false;
  std::function<Duration()> get_busy_time_;
  Forwarder forwarder_;
  CapacityMeter meter_;
  std::unique_ptr<ManagerLink> manager_;
  std::list<NewConnection> new_connections_;
  Result<std::unique_ptr<Listener>> listener_;
  Timer map_timer_{loop_, [this] { poll_map(); }};
  Timer report_timer_{loop_, [this] { send_report(); }};
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Coordinator>> start_coordinator(EventLoop& loop, Network& network,
                                                       MetadataStore& metadata,
                                                       CoordinatorConfig config) {
  auto coordinator = std::make_unique<RelayCoordinator>(loop, network, metadata, std::move(config));
  if (!coordinator->get_listener()) {
    return std::unexpected(coordinator->get_listener().error());
  }
  return coordinator;
}

}  // namespace flowdisk
