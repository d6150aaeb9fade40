// Applies the replay log that the manager has stored in etcd when a session opens, because a host
// that has restarted may have neither that log nor a manager. See
// journal/STALE-27-stored-log-without-a-manager.md.
#pragma once

#include <map>
#include <memory>

#include "base/lifetime.h"
#include "protocol/client.pb.h"
#include "runtime/metadata_store.h"
#include "server/requests/inbound_connection.h"
#include "server/server_context.h"

namespace flowdisk {

class StoredReplay {
 public:
  StoredReplay(const ServerContext& context, MetadataStore& metadata)
      : context_(context), metadata_(metadata) {}

  /// Follows the opening of the session of `request`. `on_done` gets false if the host must repeat
  /// `request`. It runs inside this call unless a group of this server may have an unverified
  /// store.
  void apply_writes(const std::shared_ptr<InboundConnection>& connection,
                    const pb::OpenRequest& request, Callback<void(bool)> on_done);

 private:
  struct Job {
    std::shared_ptr<InboundConnection> connection;
    DiskId disk = 0;
    Session session;
    /// Of the open reply.
    Epoch map_epoch = 0;
    /// The batches that have not been applied.
    MetadataRange range;
    Callback<void(bool)> on_done;
  };
  struct PendingRead {
    Time deadline;
    Job job;
  };

  void read_page(Job job);
  void apply_page(Job job, const std::vector<MetadataEntry>& entries);
  void expire_reads();

  const ServerContext context_;
  MetadataStore& metadata_;
  /// By ascending deadline.
  std::map<uint64_t, PendingRead> reads_;
  uint64_t next_read_id_ = 0;
  Timer deadline_timer_{context_.loop, [this] { expire_reads(); }};
  Lifetime lifetime_;
};

}  // namespace flowdisk
