// Opens a server's store, and writes nothing to a store that the server may not use.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "placement/cluster_map.h"
#include "runtime/metadata_store.h"
#include "store/block_store.h"

namespace flowdisk {

/// Refuses another server's store. Waits, and repeats the recovery, while the store belongs to
/// another pool than etcd's, or while its log is damaged. It never formats a damaged store, which
/// may hold the only intact copy of a sector that its partner has lost.
class StoreOpener {
 public:
  struct Callbacks {
    /// Called for each attempt.
    Callback<BlockStore::Observer()> create_observer;
    /// Called once.
    Callback<void(Result<std::unique_ptr<BlockStore>>)> on_open;
  };

  StoreOpener(EventLoop& loop, Storage& storage, MetadataStore& metadata, std::string server_name,
              IndexOptions index_options, Callbacks callbacks);

 private:
  void read_map();
  void open_store();
  /// A store that may lose an acknowledged commit must first cease to count as a copy.
  Result<> permit_truncation(const Error& damage, bool may_be_acknowledged);
  void mark_store_outdated(ServerId server);
  void salvage_index(Result<std::unique_ptr<BlockStore>> store);
  void handle_store(Result<std::unique_ptr<BlockStore>> store);

  EventLoop& loop_;
  Storage& storage_;
  MetadataStore& metadata_;
  const std::string server_name_;
  const IndexOptions index_options_;
  Callbacks callbacks_;
  /// During a salvage, and until the next attempt after a failed one.
  std::unique_ptr<BlockStore> damaged_store_;
  /// As of the start of the current attempt.
  std::optional<pb::ClusterMap> pool_map_;
  MetadataTransaction::Condition map_condition_;
  std::optional<Time> truncation_time_;
  std::string logged_message_;
  Timer retry_timer_{loop_, [this] { read_map(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
