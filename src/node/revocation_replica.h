// Keeps a node's `RevocationList` equal to etcd's, and in a file for a start without etcd.
#pragma once

#include <optional>

#include "config/cluster_config.h"
#include "linux/loop/background_thread.h"
#include "protocol/revocation_store.h"

namespace flowdisk {

class RevocationReplica {
 public:
  /// `metadata` is null on a host, to which the manager sends the list. `on_revoked` reports that
  /// the node's own key is revoked. Throws `Failure`.
  RevocationReplica(LinuxLoop& loop, const NodeConfig& config,
                    std::unique_ptr<MetadataStore> metadata,
                    Callback<void(const Error&)> on_revoked);

  const std::shared_ptr<RevocationList>& get_list() const { return list_; }

 private:
  void load_file();
  void save_file();
  void handle_tick();
  /// Logs a failure unless it equals the previous one.
  void report_result(const Result<>& result, std::string& previous_message);

  const KeyIdentity own_key_;
  const std::shared_ptr<RevocationList> list_;
  const Path path_;
  const std::unique_ptr<MetadataStore> metadata_;
  std::optional<RevocationStore> store_;
  Callback<void(const Error&)> on_revoked_;
  uint64_t saved_version_ = 0;
  bool is_saving_ = false;
  bool is_synchronizing_ = false;
  /// That of `own_key_` when the latest synchronization ended, with or without success.
  Result<> synchronized_validity_;
  std::string file_error_;
  std::string store_error_;
  BackgroundThread file_thread_;
  Timer tick_timer_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
