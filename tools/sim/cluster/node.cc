#include "sim/cluster/node.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "sim/cluster/slow_index_store.h"

namespace flowdisk::sim {
namespace {

std::function<Duration()> bind_busy_time(const SimProcess& process) {
  return [&cpu = process.get_simulation().get_cpu(process.get_machine())] {
    return cpu.get_busy_time();
  };
}

/// tests/simulation/CMakeLists.txt runs some tests again with each of these variables.
void apply_test_format(ServerConfig& config) {
  config.migrates_store &= std::getenv("FLOWDISK_TEST_FIRST_FORMAT") == nullptr;
  if (std::getenv("FLOWDISK_TEST_TINY_CACHE") == nullptr) {
    return;
  }
  config.index_options = {.cache_bytes = 16 * kKiB, .max_checkpoint_interval_bytes = 256 * kKiB};
  config.wrap_store = [](EventLoop& loop, std::unique_ptr<BlockStore> store) {
    return create_slow_index_store(loop, std::move(store), {.load_delay = {20us, 200us}});
  };
}

}  // namespace

void Node::start() {
  if (is_running()) {
    return;
  }
  process_ = std::make_unique<SimProcess>(environment_.simulation, get_name(), clock);
  network_ = create_filtered_network(*process_, environment_.network.attach(*process_, identity_),
                                     frame_filter);
  metadata_ = environment_.metadata.open(*process_);
  start_role(*process_, *network_, *metadata_);
}

void Node::crash(CrashKind kind) {
  if (kind == CrashKind::kPowerLoss) {
    environment_.network.set_powered(get_name(), false);
    power_loss_times_.push_back(environment_.simulation.get_elapsed());
  }
  if (!is_running()) {
    return;
  }
  process_->crash(kind);
  destroy_role();
  metadata_.reset();
  network_.reset();
  process_.reset();
}

void Node::restart(CrashKind kind) {
  crash(kind);
  start();
}

void Node::set_paused(bool is_paused) {
  if (is_running()) {
    process_->set_paused(is_paused);
  }
}

Callback<void(const Error&)> Node::make_fatal_error_handler() {
  return [this](const Error& error) {
    spdlog::error("fatal error: {}", error.message);
    fatal_errors_.push_back(error);
    process_->schedule_after(0ns, [this] { crash(); });
  };
}

void ServerNode::crash(CrashKind kind) {
  Node::crash(kind);
  if (kind == CrashKind::kPowerLoss) {
    device.lose_power();
  }
}

void ServerNode::terminate() {
  if (is_running() && !std::exchange(is_terminating_, true)) {
    role_process_->schedule_after(0ns, [this] {
      service->prepare_stop([this] { role_process_->schedule_after(0ns, [this] { crash(); }); });
    });
  }
}

RangePin ServerNode::inspect_range(const KeyRange& range) const {
  return const_cast<BlockStore*>(get_role().get_store())
      ->inspect_range(
          range, [this](ByteRange pages) { return device.read_now(pages.offset, pages.length); });
}

void ServerNode::start_role(SimProcess& process, Network& network, MetadataStore& metadata) {
  role_process_ = &process;
  storage_ = (foreign_device != nullptr ? *foreign_device : device).open(process);
  config.get_cpu_time = config.get_busy_time = bind_busy_time(process);
  apply_test_format(config);
  service = start_storage_server(process, network, *storage_, metadata, config,
                                 make_fatal_error_handler());
}

void ServerNode::destroy_role() {
  is_terminating_ = false;
  service.reset();
  storage_.reset();
}

void HostNode::crash(CrashKind kind) {
  Node::crash(kind);
  if (kind == CrashKind::kPowerLoss) {
    delete_replay_file();
    shared_memory_ = {};
  }
}

void HostNode::terminate() {
  final_records_ = service->encode_replay_log();
  crash();
  shared_memory_ = {};
}

void HostNode::start_role(SimProcess& process, Network& network, MetadataStore& /*metadata*/) {
  open_state_file_ = state_file.open(process);
  config.replay_log.memories = {[this, mapped_file = replay_file_](size_t min_bytes) mutable {
    mapped_file = replay_file_;
    if (!is_socket_directory_full) {
      mapped_file->resize(std::max(mapped_file->size(), min_bytes));
    }
    return std::span(*mapped_file);
  }};
  if (has_shared_memory) {
    config.replay_log.memories.emplace_back([this](size_t min_bytes) {
      shared_memory_.resize(std::max(shared_memory_.size(), min_bytes));
      return std::span(shared_memory_);
    });
  }
  if (std::getenv("FLOWDISK_TEST_TINY_REPLAY_LOG") != nullptr) {
    config.replay_log.max_write_count = 8;
  }
  config.replay_log.final_records = final_records_;
  config.replay_log.on_final_records_unneeded = nullptr;
  if (!final_records_.empty()) {
    config.replay_log.on_final_records_unneeded = [this] { final_records_.clear(); };
  }
  config.guest_links.load_write_access = [this](const auto& path) { return writer_files_[path]; };
  config.guest_links.store_write_access = [this](const auto& path, const auto& contents) {
    writer_files_[path] = contents;
  };
  service =
      start_host_agent(process, network, *open_state_file_, config, make_fatal_error_handler());
}

void HostNode::destroy_role() {
  service.reset();
  open_state_file_.reset();
}

void CoordinatorNode::start_role(SimProcess& process, Network& network, MetadataStore& metadata) {
  config.get_busy_time = bind_busy_time(process);
  service = start_coordinator(process, network, metadata, config).value();
}

void ManagerNode::start_role(SimProcess& process, Network& network, MetadataStore& metadata) {
  service = start_manager(process, network, metadata, config).value();
}

}  // namespace flowdisk::sim
