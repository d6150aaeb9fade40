#include "server/storage_server.h"

#include "placement/pool_version.h"
#include "server/membership/store_opener.h"
#include "server/repair/stored_log_cache.h"
#include "server/server_services.h"

namespace flowdisk {
namespace {

/// Runs the start-up sequence: recover the store, measure the device, learn the map, and only then
/// listen. Until then, peers see a refused connection.
class StagedStorageServer final : public StorageServer {
 public:
  StagedStorageServer(EventLoop& loop, Network& network, Storage& storage, MetadataStore& metadata,
                      ServerConfig config, Callback<void(const Error&)> on_fatal_error)
      : loop_(loop),
        network_(network),
        metadata_(metadata, config.name),
        config_(std::move(config)),
        on_fatal_error_(std::move(on_fatal_error)) {
    FLOWDISK_CHECK(config_.read_lease <= kReadLease);
    opener_.emplace(loop, storage, metadata_, config_.name, config_.index_options,
                    StoreOpener::Callbacks{
                        .create_observer = [this] { return create_observer(); },
                        .on_open = std::bind_front(&StagedStorageServer::handle_store, this)});
  }

  bool is_serving() const override { return services_ && maps_->is_up(); }
  const BlockStore* get_store() const override { return store_.get(); }

  Duration compute_delay_tolerance() const override {
    return services_ ? device_->compute_delay_tolerance() : Duration{};
  }

  std::optional<MetadataTransaction> create_final_transaction() const override {
    return positions_ ? positions_->create_transaction() : std::nullopt;
  }

  void prepare_stop(Task on_ready) override {
    if (services_) {
      services_->prepare_stop(std::move(on_ready));
    } else {
      on_ready();
    }
  }

  void set_model_speed(double speed) override {
    model_speed_ = speed;
    if (device_) {
      device_->set_model_speed(speed);
    }
  }

 private:
  BlockStore::Observer create_observer() {
    return {.on_failure = lifetime_.guard([this](const Error& error) { fail(error); }),
            .on_corruption = lifetime_.guard([this](GroupId group, DiskId disk, ByteRange range) {
              if (services_) {
                services_->handle_corruption(group, disk, range);
              }
            }),
            .on_change = [this](GroupId group, DiskId disk, ByteRange range) {
              if (journal_) {
                journal_->record_change(group, disk, range);
                data_limit_->get_reserved_space().record_change(group, disk);
              }
            }};
  }

  void handle_store(Result<std::unique_ptr<BlockStore>> store) {
    if (!store) {
      fail(store.error());
      return;
    }
    store_ = config_.wrap_store ? config_.wrap_store(loop_, std::move(*store)) : std::move(*store);
    update_store_limits();
    device_ = create_device_queue(loop_, *store_, config_.device_model);
    device_->set_model_speed(model_speed_);
    // A commit before the join would raise the durable position, and could hide a rollback.
    device_->set_maintenance_paused(true);
    access_.emplace(loop_, metadata_, *store_, [this] { maps_->save_position(); });
    maps_.emplace(
        loop_, metadata_, *store_, config_.name,
        MapReplica::Callbacks{.on_adopted = std::bind_front(&StagedStorageServer::handle_map, this),
                              .on_committed = [this] { services_->broadcast_map(); },
                              .on_pool_confirmed =
                                  [this] {
                                    access_->start(maps_->get_map().restore_epoch());
                                    positions_->start();
                                    stored_logs_.start();
                                  },
                              .on_fatal_error = [this](const Error& error) { fail(error); }});
    positions_.emplace(loop_, metadata_, *store_, *maps_);
    if (store_->get_label().empty()) {
      blank_store_link_ = create_manager_link(loop_, network_, config_.managers,
                                              {.get_pool_id = [] { return uint64_t{0}; }});
    }
    device_->measure_capacity([this] {
      is_measured_ = true;
      start_services_if_ready();
    });
  }

  void update_store_limits() {
    store_->set_limits(config_.get_store_limits());
    limit_timer_.start_after(1s);
  }

  void handle_map(bool has_server_changed) {
    blank_store_link_.reset();
    device_->set_maintenance_paused(!maps_->has_joined());
    if (is_upgrade_finalized(maps_->get_map())) {
      device_->permit_mirrors();
    }
    if (config_.migrates_store && maps_->has_joined() && is_upgrade_finalized(maps_->get_map())) {
      store_->permit_migration();
    }
    if (services_) {
      journal_->handle_map();
      services_->handle_map(has_server_changed);
    } else {
      start_services_if_ready();
    }
  }

  void start_services_if_ready() {
    if (!is_measured_ || !maps_->has_map()) {
      return;
    }
    data_limit_.emplace(loop_, *store_, *maps_, config_.has_rebuild_reserve);
    journal_.emplace(loop_, *store_, *maps_);
    services_.emplace(
        ServerContext{loop_, *store_, *device_, *maps_, *access_, *data_limit_, queue_delay_, load_,
                      *positions_, config_, rollbacks_, *journal_, stored_logs_},
        network_, metadata_, config_);
    if (const Result<> listening = services_->listen(config_.listen_addresses); !listening) {
      fail(listening.error());
    }
  }

  /// Reports the first error, outside the call stack that found it.
  void fail(const Error& error) {
    if (!fatal_error_) {
      fatal_error_ = error;
      failure_timer_.start_soon();
    }
  }

  EventLoop& loop_;
  Network& network_;
  HistoryGuard metadata_;
  const ServerConfig config_;
  Callback<void(const Error&)> on_fatal_error_;
  std::optional<Error> fatal_error_;
  double model_speed_ = 1;
  bool is_measured_ = false;
  std::optional<ChangeJournal> journal_;
  std::optional<StoreOpener> opener_;
  std::unique_ptr<BlockStore> store_;
  std::unique_ptr<DeviceQueue> device_;
  std::optional<AccessControl> access_;
  std::optional<MapReplica> maps_;
  std::optional<PositionRecorder> positions_;
  std::optional<DataLimit> data_limit_;
  QueueDelayMeter queue_delay_;
  RollbackState rollbacks_;
  StoredLogCache stored_logs_{loop_, metadata_};
  LoadMeter load_{config_.get_busy_time};
  /// Until there is a map. A manager creates a pool only for servers that report a blank store.
  std::unique_ptr<ManagerLink> blank_store_link_;
  std::optional<ServerServices> services_;
  Timer limit_timer_{loop_, [this] { update_store_limits(); }};
  Timer failure_timer_{loop_,
                       [this] { std::exchange(on_fatal_error_, nullptr)(Error(*fatal_error_)); }};
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<StorageServer> start_storage_server(EventLoop& loop, Network& network,
                                                    Storage& storage, MetadataStore& metadata,
                                                    ServerConfig config,
                                                    Callback<void(const Error&)> on_fatal_error) {
  return std::make_unique<StagedStorageServer>(loop, network, storage, metadata, std::move(config),
                                               std::move(on_fatal_error));
}

}  // namespace flowdisk
