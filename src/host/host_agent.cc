#include "host/host_agent.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <algorithm>
#include <cmath>

#include "host/client_reporter.h"
#include "host/demand_reporter.h"
#include "host/reservation_sharing.h"

namespace flowdisk {
namespace host {
namespace {

pb::ExportList::Export describe_export(AttachedDisk& disk) {
  const pb::Attachment& attachment = disk.get_attachment();
  pb::ExportList::Export entry;
  entry.set_disk_name(attachment.name());
  entry.set_vhost_user_socket(disk.get_address().vhost_user_path);
  entry.set_is_usable(disk.is_listening() && disk.is_accepting_connections() &&
                      !disk.get_stored_state().is_fenced());
  entry.set_is_unconfirmed(disk.is_unconfirmed());
  entry.set_has_guest(disk.has_guest());
  entry.set_previous_writer_process(disk.find_previous_writer_process());
  entry.set_exempt_processes(disk.get_stored_state().exempt_processes());
  entry.set_connection_count(disk.get_connection_count());
  entry.set_is_migrating(attachment.is_migrating() || attachment.is_standby());
  return entry;
}

class Agent final : public HostAgent {
 public:
  Agent(EventLoop& loop, Network& network, StateFile& state_file, HostConfig config,
        std::unique_ptr<PoolClient> pool, Callback<void(const Error&)> on_fatal_error)
      : name_(std::move(config.name)),
        on_fatal_error_(std::move(on_fatal_error)),
        pool_(std::move(pool)),
        dispatcher_(create_dispatcher(loop, *pool_)),
        manager_(create_manager_link(
            loop, network, std::move(config.managers),
            {.on_connected = [this] { handle_manager_connected(); },
             .on_message = [this](const auto& message) { handle_message(message); },
             .get_pool_id = [this] { return get_pool_id(); },
             .revocations = std::move(config.revocations)})),
        store_(
            loop, state_file, [this] { return serialize_state(); },
            [this] { disks_.report_statuses(); }),
        context_{.loop = loop,
                 .network = network,
                 .pool = *pool_,
                 .dispatcher = *dispatcher_,
                 .manager = *manager_,
                 .store = store_,
                 .socket_directory = std::move(config.socket_directory),
                 .is_process_running = std::move(config.is_process_running),
                 .guest_links = std::move(config.guest_links),
                 .describe_process = std::move(config.describe_process)},
        handover_(context_, name_, std::move(config.replay_log.on_final_records_unneeded)),
        restore_timer_(loop, [this] {
          if (const Result<> result = restore_state(); !result) {
            on_fatal_error_(result.error());
          }
        }) {
    restore_timer_.start_soon();
  }

  bool is_exporting(std::string_view disk_name) const override {
    return std::ranges::any_of(disks_.get_disks(), [disk_name](const auto& entry) {
      return entry.second->is_listening() && entry.second->get_attachment().name() == disk_name;
    });
  }

  pb::ExportList::Export find_export(std::string_view path) const override {
    for (const auto& [id, disk] : disks_.get_disks()) {
      if (path == disk->get_address().socket_path || path == disk->get_address().vhost_user_path) {
        return describe_export(*disk);
      }
    }
    return {};
  }

  pb::ExportList list_exports() const override {
    pb::ExportList list;
    for (const auto& [id, disk] : disks_.get_disks()) {
      *list.add_exports() = describe_export(*disk);
    }
    return list;
  }

  bool is_manager_connected() const override { return manager_->is_connected(); }
  Duration compute_delay_tolerance() const override {
    return dispatcher_->compute_delay_tolerance();
  }

  void set_holder_problem(std::string problem) override {
    if (problem != holder_problem_) {
      holder_problem_ = std::move(problem);
      report_holder_problem();
    }
  }

  void run_after_exports(Task task) override { context_.pacer.run_task(std::move(task)); }

  std::string encode_replay_log() const override { return handover_.encode_log(); }

 private:
  Result<> restore_state() {
    const Result<pb::HostState> state = store_.load_state();
    if (!state && state.error().code == ErrorCode::kInvalidArgument) {
      return std::unexpected(state.error());
    }
    if (!state) {
      restore_timer_.start_after(kFileRetryInterval);
      is_state_unreadable_ = true;
      return {};
    }
    if (!state->host_name().empty() && state->host_name() != name_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the host state file belongs to host {}, expected {}", state->host_name(),
                        name_);
    }
    finish_restore();
    // A host without attachments has nothing to lose in another pool.
    stored_pool_id_ = state->disks().empty() ? 0 : state->pool_id();
    pool_->set_pool_id(get_pool_id());
    manager_->restore_position(state->metadata_position());
    handover_.restore_writes(*state);
    disks_.restore_disks(*state);
    for (const pb::UnmetEvent& event : state->events()) {
      events_.add_event(event);
    }
    sharing_.handle_attachments_changed();
    return {};
  }

  void finish_restore() {
    is_state_unreadable_ = false;
    restore_timer_.cancel();
    store_.enable_writes();
  }

  /// Returns 0 until the state file, a manager or a server has named the pool. It then never
  /// changes.
  uint64_t get_pool_id() const {
    const pb::ClusterMap* map = pool_->get_map();
    const uint64_t pool_id =
        stored_pool_id_ != 0 ? stored_pool_id_ : manager_->get_leader_pool_id();
    return pool_id == 0 && map != nullptr ? map->pool_id() : pool_id;
  }

  std::string serialize_state() const {
    pb::HostState state;
    state.set_host_name(name_);
    state.set_pool_id(get_pool_id());
    *state.mutable_metadata_position() = manager_->get_position();
    events_.store_events(state);
    handover_.store_writes(state);
    disks_.store_retired_names(state);
    std::string bytes = state.SerializeAsString();
    append_stored_disks(bytes);
    return bytes;
  }

  /// Copying the disks into a `pb::HostState` would take several times as long as this.
  void append_stored_disks(std::string& bytes) const {
    google::protobuf::io::StringOutputStream string_stream(&bytes);
    google::protobuf::io::CodedOutputStream stream(&string_stream);
    constexpr uint32_t kLengthDelimitedWireType = 2;
    for (const auto& [id, disk] : disks_.get_disks()) {
      stream.WriteTag(pb::HostState::kDisksFieldNumber << 3 | kLengthDelimitedWireType);
      google::protobuf::util::SerializeDelimitedToCodedStream(disk->get_stored_state(), &stream);
    }
  }

  void handle_manager_connected() {
    pool_->set_pool_id(get_pool_id());
    handover_.handle_manager_connected();
    clients_.handle_manager_connected();
    reporter_.handle_manager_connected();
    events_.send_events();
    if (!holder_problem_.empty()) {
      report_holder_problem();
    }
  }

  void report_holder_problem() {
    pb::ControlMessage message;
    message.set_holder_problem(holder_problem_);
    manager_->send(message);
  }

  /// Another process of this host has the same export generation, so no attachment shows that it
  /// may have written after a write that its session has fenced here.
  void handle_host_connection(const pb::ControlMessage& message) {
    const pb::HostConnection& connection = message.host_connection();
    const uint64_t own_number = std::exchange(connection_number_, connection.number());
    // The connections before this process's first one are those of its predecessors.
    if (own_number != 0 && connection.confirmed_number() > own_number) {
      for (const auto& [id, disk] : disks_.get_disks()) {
        disk->prevent_write_repetitions();
      }
    }
    manager_->send(message);
  }

  void handle_message(const pb::ControlMessage& message) {
    if (message.has_attachment_update()) {
      if (is_state_unreadable_) {
        // The manager's attachments replace the file, as they would a lost one.
        finish_restore();
      }
      disks_.apply_update(message.attachment_update());
      if (message.attachment_update().is_complete()) {
        clients_.handle_complete_update();
      }
      context_.pacer.run_task([this] { sharing_.handle_attachments_changed(); });
    } else if (message.has_host_connection()) {
      handle_host_connection(message);
    } else if (message.has_released_writes()) {
      handover_.import_batch(message.released_writes());
    } else if (message.has_released_writes_acknowledgement()) {
      handover_.handle_acknowledgement(message.released_writes_acknowledgement());
    } else if (message.has_freeze_request()) {
      disks_.freeze_layers(message.freeze_request());
    } else if (message.has_grant_update()) {
      apply_grant(message.grant_update());
    } else if (message.has_event_acknowledgement()) {
      events_.handle_acknowledgement(message.event_acknowledgement());
    } else if (message.has_inventory_request()) {
      // The answer must reflect the earlier updates.
      context_.pacer.run_task([this] { send_inventory(); });
    } else if (message.has_client_report_request()) {
      clients_.answer_request(message.client_report_request().id());
    }
  }

  void send_inventory() {
    pb::ControlMessage message;
    pb::Inventory& inventory = *message.mutable_inventory();
    for (const auto& [id, disk] : disks_.get_disks()) {
      *inventory.add_attachments() = disk->get_attachment();
    }
    for (const pb::AttachmentStatus& status : disks_.get_releases()) {
      pb::Revocation& release = *inventory.add_releases();
      release.set_disk(status.disk());
      release.set_minimum_attach_epoch(status.attach_epoch() + 1);
    }
    manager_->send(message);
  }

  void apply_grant(const pb::GrantUpdate& grant) {
    const double surplus = grant.surplus_per_weight();
    if (!std::isfinite(surplus) || surplus < 0) {
      return;
    }
    const Time expiry = context_.loop.now() + std::chrono::milliseconds(grant.validity_ms());
    context_.grant_per_weight = {surplus, expiry};
    for (const auto& [id, disk] : disks_.get_disks()) {
      disk->apply_grant();
    }
  }

  const std::string name_;
  Callback<void(const Error&)> on_fatal_error_;
  std::unique_ptr<PoolClient> pool_;
  std::unique_ptr<Dispatcher> dispatcher_;
  std::unique_ptr<ManagerLink> manager_;
  StateStore store_;
  HostContext context_;
  ReplayHandover handover_;
  DiskTable disks_{context_, handover_};
  ClientReporter clients_{context_, disks_, handover_};
  EventOutbox events_{context_};
  DemandReporter reporter_{context_, disks_, events_};
  ReservationSharing sharing_{context_, disks_};
  bool is_state_unreadable_ = false;
  uint64_t stored_pool_id_ = 0;
  std::string holder_problem_;
  uint64_t connection_number_ = 0;
  Timer restore_timer_;
};

}  // namespace
}  // namespace host

std::unique_ptr<HostAgent> start_host_agent(EventLoop& loop, Network& network,
                                            StateFile& state_file, HostConfig config,
                                            std::unique_ptr<PoolClient> pool,
                                            Callback<void(const Error&)> on_fatal_error) {
  return std::make_unique<host::Agent>(loop, network, state_file, std::move(config),
                                       std::move(pool), std::move(on_fatal_error));
}

std::unique_ptr<HostAgent> start_host_agent(EventLoop& loop, Network& network,
                                            StateFile& state_file, HostConfig config,
                                            Callback<void(const Error&)> on_fatal_error) {
  auto pool = create_pool_client(
      loop, network, {config.name, config.servers, config.coordinators, config.replay_log});
  return start_host_agent(loop, network, state_file, std::move(config), std::move(pool),
                          std::move(on_fatal_error));
}

}  // namespace flowdisk
