#include "sim/cluster/slow_index_store.h"

#include <algorithm>
#include <list>

#include "base/lifetime.h"

namespace flowdisk::sim {
namespace {

class SlowIndexStore final : public BlockStore {
 public:
  SlowIndexStore(EventLoop& loop, std::unique_ptr<BlockStore> store, SlowIndexOptions options)
      : loop_(loop), store_(std::move(store)), options_(options), random_(loop.generate_random()) {}

  std::optional<RangePin> try_pin_range(const KeyRange& range, size_t extent_count) override {
    if (!is_pinned(range) && random_.generate_bool(options_.miss_probability)) {
      return std::nullopt;
    }
    std::optional<RangePin> pin = store_->try_pin_range(range, extent_count);
    return pin ? std::optional(register_pin(shorten_pin(std::move(*pin)))) : std::nullopt;
  }

  void load_range(const KeyRange& range, size_t extent_count,
                  Callback<void(Result<RangePin>)> on_done) override {
    auto on_loaded = [this, on_done = std::move(on_done)](Result<RangePin> pin) mutable {
      if (pin) {
        pin = register_pin(shorten_pin(std::move(*pin)));
        pin->read_units = std::max(pin->read_units, 1U);
      }
      on_done(std::move(pin));
    };
    loads_.remove_if([](const Load& load) { return !load.on_done; });
    Load& load = loads_.emplace_back(lifetime_.guard(std::move(on_loaded)));
    load.timer.emplace(loop_, [this, &load, range, extent_count] {
      store_->load_range(range, extent_count, std::exchange(load.on_done, nullptr));
    });
    load.timer->start_after(random_.generate_duration(options_.load_delay));
  }

  RangePin inspect_range(const KeyRange& range,
                         absl::FunctionRef<Buffer(ByteRange)> reader) override {
    return register_pin(store_->inspect_range(range, reader));
  }

  void allow_mirrors(bool is_allowed) override { store_->allow_mirrors(is_allowed); }

  void permit_migration() override {
    migration_timer_.start_no_later_than(loop_.now() + options_.migration_delay);
  }

  RangePin pin_neighbors(GroupId group, ExtentKey key, size_t extent_count) override {
    return register_pin(store_->pin_neighbors(group, key, extent_count));
  }

  void put(GroupId group, const Extent& extent, const Buffer& data) override {
    check_pinned(create_key_range(group, extent.disk, extent.range));
    store_->put(group, extent, data);
  }

  void retain(GroupId group, const Extent& extent, const Buffer& data) override {
    check_pinned(create_key_range(group, extent.disk, extent.range));
    store_->retain(group, extent, data);
  }

  void erase(GroupId group, DiskId disk, ByteRange range) override {
    check_pinned(create_key_range(group, disk, range));
    store_->erase(group, disk, range);
  }

  void read(GroupId group, DiskId disk, ByteRange range,
            Callback<void(Result<Buffer>)> on_done) override {
    check_pinned(create_key_range(group, disk, range));
    store_->read(group, disk, range, std::move(on_done));
  }

  void read_version(GroupId group, DiskId disk, ByteRange range, Version version,
                    Callback<void(Result<Buffer>)> on_done) override {
    check_pinned(create_key_range(group, disk, range));
    store_->read_version(group, disk, range, version, std::move(on_done));
  }

  void visit_extents(GroupId group, ExtentKey start, ExtentKey end,
                     absl::FunctionRef<bool(const Extent&)> visitor) const override {
    const KeyRange range =
        start.disk == end.disk && start <= end
            ? create_key_range(group, start.disk, {start.offset, end.offset - start.offset})
            : KeyRange{group, start, end};
    if (start < end && !is_pinned(range) && !is_in_doubt(range)) {
      check_pinned(range);
    }
    store_->visit_extents(group, start, end, visitor);
  }
  void visit_layers(const KeyRange& range,
                    absl::FunctionRef<void(const Extent&)> visitor) const override {
    check_pinned(range);
    store_->visit_layers(range, visitor);
  }
  uint64_t get_visited_entry_count() const override { return store_->get_visited_entry_count(); }

  bool has_unconfirmed_errors(GroupId group, DiskId disk, ByteRange range) const override {
    check_pinned(create_key_range(group, disk, range));
    return store_->has_unconfirmed_errors(group, disk, range);
  }
  void recheck_errors(GroupId group, DiskId disk, ByteRange range) override {
    check_pinned(create_key_range(group, disk, range));
    store_->recheck_errors(group, disk, range);
  }
  int count_split_entries(GroupId group, DiskId disk, ByteRange range) const override {
    check_pinned(create_key_range(group, disk, range));
    return store_->count_split_entries(group, disk, range);
  }

  void allow_writes() override { store_->allow_writes(); }
  Version get_max_tombstone_version(GroupId group, DiskId disk) const override {
    return store_->get_max_tombstone_version(group, disk);
  }
  bool can_accept_replacement() const override { return store_->can_accept_replacement(); }
  bool can_accept_repair() const override { return store_->can_accept_repair(); }
  bool has_history_room(ExtentKind kind) const override { return store_->has_history_room(kind); }
  void confirm_writes(DiskId disk, Version end,
                      std::span<const uint64_t> pending_sequences) override {
    store_->confirm_writes(disk, end, pending_sequences);
  }
  void set_limits(StoreLimits limits) override { store_->set_limits(limits); }
  uint64_t get_disk_used_bytes(DiskId disk) const override {
    return store_->get_disk_used_bytes(disk);
  }
  void request_checkpoint() override { store_->request_checkpoint(); }
  uint64_t get_store_id() const override { return store_->get_store_id(); }
  uint64_t get_durable_position() const override { return store_->get_durable_position(); }
  const std::optional<CoveredState>& get_covered_state() const override {
    return store_->get_covered_state();
  }
  const std::string& get_label() const override { return store_->get_label(); }
  void set_label(std::string label) override { store_->set_label(std::move(label)); }
  void release_retained(GroupId group, const Extent& extent) override {
    store_->release_retained(group, extent);
  }
  bool can_accept(ExtentKind kind) const override { return store_->can_accept(kind); }
  bool can_accept_overwrite() const override { return store_->can_accept_overwrite(); }
  void drop_group(GroupId group) override { store_->drop_group(group); }
  void drop_disk(DiskId disk) override { store_->drop_disk(disk); }
  void wait_until_durable(Task on_durable) override {
    store_->wait_until_durable(std::move(on_durable));
  }
  void visit_in_doubt_extents(const KeyRange& range,
                              absl::FunctionRef<bool(const Extent&)> visitor) const override {
    store_->visit_in_doubt_extents(range, visitor);
  }
  std::vector<Extent> list_retained(GroupId group, DiskId disk, ByteRange range) const override {
    return store_->list_retained(group, disk, range);
  }
  std::vector<StoredRange> list_torn_ranges() const override { return store_->list_torn_ranges(); }
  std::optional<StoredRange> take_lost_range() override { return store_->take_lost_range(); }
  bool has_extents(GroupId group) const override { return store_->has_extents(group); }
  uint64_t get_group_bytes(GroupId group) const override { return store_->get_group_bytes(group); }
  uint64_t get_layer_bytes(GroupId group, DiskId disk, LayerId layer) const override {
    return store_->get_layer_bytes(group, disk, layer);
  }
  void visit_layer_bytes(
      GroupId group, DiskId first_disk,
      absl::FunctionRef<bool(DiskId, LayerId, uint64_t)> visitor) const override {
    store_->visit_layer_bytes(group, first_disk, visitor);
  }
  void set_disk_label(DiskId disk, std::string_view label) override {
    store_->set_disk_label(disk, label);
  }
  void visit_disk_labels(absl::FunctionRef<void(DiskId, std::string_view)> visitor) const override {
    store_->visit_disk_labels(visitor);
  }
  Session get_fence(DiskId disk) const override { return store_->get_fence(disk); }
  StoredRevocation get_revocation(DiskId disk) const override {
    return store_->get_revocation(disk);
  }
  void raise_revocation(DiskId disk, StoredRevocation revocation) override {
    store_->raise_revocation(disk, revocation);
  }
  uint64_t get_revocation_sequence() const override { return store_->get_revocation_sequence(); }
  void raise_revocation_sequence(uint64_t sequence) override {
    store_->raise_revocation_sequence(sequence);
  }
  void raise_fence(DiskId disk, Session session) override { store_->raise_fence(disk, session); }
  void visit_fences(absl::FunctionRef<void(DiskId, Session)> visitor) const override {
    store_->visit_fences(visitor);
  }
  void advance_watermark(DiskId disk, Version watermark) override {
    store_->advance_watermark(disk, watermark);
  }
  std::vector<GroupRange> list_in_doubt(DiskId disk, Session session) const override {
    return store_->list_in_doubt(disk, session);
  }
  bool has_index_damage() const override { return store_->has_index_damage(); }
  void salvage_index(Callback<Result<>(const Error&)> permit_loss,
                     CompletionCallback on_done) override {
    store_->salvage_index(std::move(permit_loss), std::move(on_done));
  }
  IndexStatus get_index_status() const override { return store_->get_index_status(); }
  SpaceUsage get_space_usage() const override { return store_->get_space_usage(); }
  MaintenanceNeed get_maintenance_need() const override { return store_->get_maintenance_need(); }
  void run_maintenance_step(Callback<void(MaintenanceCost)> on_done) override {
    store_->run_maintenance_step(std::move(on_done));
  }
  void probe_device(uint64_t random, Task on_done) override {
    store_->probe_device(random, std::move(on_done));
  }
  void probe_write(uint64_t random, uint32_t unit_count, Task on_done) override {
    store_->probe_write(random, unit_count, std::move(on_done));
  }

 private:
  struct Load {
    explicit Load(Callback<void(Result<RangePin>)> callback) : on_done(std::move(callback)) {}

    /// Null once the timer has fired.
    Callback<void(Result<RangePin>)> on_done;
    std::optional<Timer> timer;
  };

  /// Ends half of the pins at a random sector of one of their extents.
  RangePin shorten_pin(RangePin pin) {
    if (random_.generate_bool(0.5)) {
      return pin;
    }
    const ExtentKey min_end{pin.range.start.disk,
                            std::min(kMaxDiskBytes, pin.range.start.offset + kMaxFragmentBytes)};
    uint64_t skip_count = random_.generate_below(32);
    std::optional<ExtentKey> end;
    store_->visit_layers(pin.range, [&](const Extent& extent) {
      if (skip_count-- == 0) {
        end = {extent.disk,
               strip_layer(extent.range).offset +
                   kSectorBytes * random_.generate_below(extent.range.length / kSectorBytes)};
      }
    });
    if (end && std::max(*end, min_end) > pin.range.start) {
      pin.range.end = std::min(pin.range.end, std::max(*end, min_end));
    }
    return pin;
  }

  RangePin register_pin(RangePin pin) {
    std::erase_if(pins_,
                  [](const std::weak_ptr<const RangePin>& other) { return other.expired(); });
    const auto inner_pin = std::make_shared<const RangePin>(pin);
    pins_.push_back(inner_pin);
    pin.resource = inner_pin;
    return pin;
  }

  bool is_pinned(const KeyRange& range) const {
    return std::ranges::any_of(pins_, [&](const std::weak_ptr<const RangePin>& weak_pin) {
      const std::shared_ptr<const RangePin> pin = weak_pin.lock();
      return pin && pin->range.group == range.group && pin->range.start <= range.start &&
             range.end <= pin->range.end && pin->range.first_layer <= range.first_layer &&
             range.last_layer <= pin->range.last_layer;
    });
  }

  bool is_in_doubt(const KeyRange& range) const {
    constexpr uint32_t kMax = std::numeric_limits<uint32_t>::max();
    return std::ranges::any_of(
        store_->list_in_doubt(range.start.disk, {kMax, kMax, kMax}), [&](const GroupRange& doubt) {
          const KeyRange keys = create_key_range(doubt.group, range.start.disk, doubt.range);
          return keys.group == range.group && keys.start <= range.start && range.end <= keys.end;
        });
  }

  void check_pinned(const KeyRange& range) const {
    FLOWDISK_CHECK(range.group >= kFirstResidentGroup || is_pinned(range));
  }

  EventLoop& loop_;
  const std::unique_ptr<BlockStore> store_;
  const SlowIndexOptions options_;
  Random random_;
  std::list<Load> loads_;
  std::vector<std::weak_ptr<const RangePin>> pins_;
  Timer migration_timer_{loop_, [this] { store_->permit_migration(); }};
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<BlockStore> create_slow_index_store(EventLoop& loop,
                                                    std::unique_ptr<BlockStore> store,
                                                    SlowIndexOptions options) {
  return std::make_unique<SlowIndexStore>(loop, std::move(store), options);
}

}  // namespace flowdisk::sim
