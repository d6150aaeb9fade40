#include "server/membership/store_opener.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/map_transitions.h"
#include "placement/merge.h"
#include "protocol/metadata_keys.h"
#include "server/membership/map_replica.h"
#include "server/membership/store_owner.h"

namespace flowdisk {
namespace {

constexpr Duration kRetryDelay = 1s;
/// How long a read error at the end of the log may be transient.
constexpr Duration kTruncationDelay = 10s;

}  // namespace

StoreOpener::StoreOpener(EventLoop& loop, Storage& storage, MetadataStore& metadata,
                         std::string server_name, IndexOptions index_options, Callbacks callbacks)
    : loop_(loop),
      storage_(storage),
      metadata_(metadata),
      server_name_(std::move(server_name)),
      index_options_(index_options),
      callbacks_(std::move(callbacks)) {
  read_map();
}

void StoreOpener::read_map() {
  damaged_store_.reset();
  metadata_.read({.start_key = std::string(kMapKey)},
                 lifetime_.guard([this](const Result<std::vector<MetadataEntry>>& entries) {
                   pool_map_.reset();
                   if (entries && !entries->empty()) {
                     if (Result<pb::ClusterMap> map = parse_cluster_map(entries->front().value)) {
                       pool_map_ = std::move(*map);
                       map_condition_ = create_map_condition(entries->front());
                     }
                   }
                   open_store();
                 }));
}

void StoreOpener::open_store() {
  // A recovery may outlive this object.
  const auto guard = [token = lifetime_.get_token()](auto decide) {
    return [token, decide](const auto&... arguments) -> Result<> {
      return token.expired() ? make_error(ErrorCode::kUnavailable, "the server has stopped")
                             : decide(arguments...);
    };
  };
  const auto check_store = [this](uint64_t store_id, const std::string& label) -> Result<> {
    FLOWDISK_RETURN_IF_ERROR(check_store_server(server_name_, store_id, label, pool_map_));
    return check_store_pool(server_name_, label, pool_map_);
  };
  open_block_store(
      loop_, storage_, callbacks_.create_observer(),
      lifetime_.guard(std::bind_front(&StoreOpener::salvage_index, this)),
      {.check_store = guard(check_store),
       .damage_code = ErrorCode::kUnavailable,
       .permit_truncation = guard(std::bind_front(&StoreOpener::permit_truncation, this)),
       .defers_writes = true,
       .index = index_options_});
}

Result<> StoreOpener::permit_truncation(const Error& damage, bool may_be_acknowledged) {
  truncation_time_ = truncation_time_.value_or(loop_.now() + kTruncationDelay);
  if (loop_.now() < *truncation_time_) {
    return make_error(ErrorCode::kUnavailable, "{}; repeating the recovery", damage.message);
  }
  if (!may_be_acknowledged) {
    spdlog::warn("{}; the sync mark shows that it holds no acknowledged write", damage.message);
    return {};
  }
  const std::optional<ServerId> server =
      pool_map_ ? find_server(*pool_map_, server_name_) : std::nullopt;
  if (server) {
    const pb::ServerEntry& entry = pool_map_->servers(*server);
    if (entry.store_id() == 0 || entry.durable_position() == kUnreachablePosition) {
      spdlog::warn("{}; discarding the commit there, and rejoining with an outdated store",
                   damage.message);
      return {};
    }
    const auto needs_store = [&](const pb::Group& group) {
      return (is_holder(group, *server) || is_arbiter(group, *server)) &&
             count_live_copies(*pool_map_, group) == 0;
    };
    if (!entry.is_up() && std::ranges::none_of(pool_map_->groups(), needs_store)) {
      mark_store_outdated(*server);
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "{}, and may hold acknowledged writes; waiting until every group of this "
                    "server has a complete copy on another server",
                    damage.message);
}

// The next attempt reads the result.
void StoreOpener::mark_store_outdated(ServerId server) {
  pb::ClusterMap next = advance_epoch(*pool_map_);
  next.mutable_servers(static_cast<int>(server))->set_durable_position(kUnreachablePosition);
  metadata_.commit({.conditions = {map_condition_},
                    .mutations = {{std::string(kMapKey), next.SerializeAsString()}}},
                   [](const Result<int64_t>&) {});
}

void StoreOpener::salvage_index(Result<std::unique_ptr<BlockStore>> store) {
  if (!store || !(*store)->has_index_damage()) {
    return handle_store(std::move(store));
  }
  damaged_store_ = std::move(*store);
  damaged_store_->salvage_index(
      [this](const Error& damage) {
        return permit_truncation(damage, /*may_be_acknowledged=*/true);
      },
      [this](const Result<>& result) {
        result ? handle_store(std::move(damaged_store_))
               : handle_store(std::unexpected(result.error()));
      });
}

void StoreOpener::handle_store(Result<std::unique_ptr<BlockStore>> store) {
  if (store || store.error().code != ErrorCode::kUnavailable) {
    pool_map_.reset();
    callbacks_.on_open(std::move(store));
    return;
  }
  if (std::exchange(logged_message_, store.error().message) != store.error().message) {
    spdlog::error("waiting to open the store: {}", logged_message_);
  }
  retry_timer_.start_after(kRetryDelay);
}

}  // namespace flowdisk
