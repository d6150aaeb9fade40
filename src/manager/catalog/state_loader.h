// Reads a new leader's state from the metadata store.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "manager/catalog/catalog.h"
#include "manager/leadership.h"
#include "manager/manager.h"
#include "protocol/control.pb.h"
#include "runtime/range_pager.h"

namespace flowdisk {

struct StoredState {
  Catalog catalog;
  /// By sequence number.
  std::map<uint64_t, pb::EventRecord> events;
  pb::ClusterMap map;
  std::string secret;
  pb::CapacityRecord capacity;
  std::vector<pb::ReleasedWrites> released_writes;
  uint64_t closed_handover_revision = 0;
  /// By host. See `kHostConnectionPrefix`.
  NameMap<uint64_t> connection_numbers;
};

/// Retries until it succeeds. Only the leader writes the catalog, so the pages are consistent.
class StateLoader {
 public:
  /// `on_loaded` may destroy the loader.
  StateLoader(EventLoop& loop, MetadataStore& metadata, Leadership& leadership,
              const ManagerConfig& config, Callback<void(StoredState)> on_loaded);

  /// Starts again from 0 after an error.
  size_t get_record_count() const { return record_count_; }

 private:
  void read_page();
  void handle_page(const Result<std::vector<MetadataEntry>>& entries);
  Result<> load_entry(const MetadataEntry& entry);
  void restart_after_error(const Error& error);

  EventLoop& loop_;
  MetadataStore& metadata_;
  Leadership& leadership_;
  const ManagerConfig& config_;
  Callback<void(StoredState)> on_loaded_;
  StoredState state_;
  size_t record_count_ = 0;
  /// The ranges that remain to be read; the last is read first.
  std::vector<RangePager> ranges_;
  Timer retry_timer_{loop_, [this] { read_page(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
