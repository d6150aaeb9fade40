// The stored form of a `RevocationList`, and its copy in the metadata store.
#pragma once

#include "base/lifetime.h"
#include "runtime/metadata_store.h"
#include "runtime/revocation_list.h"
#include "runtime/storage.h"

namespace flowdisk {

/// Returns a serialized `pb::RevokedKeys`.
std::string encode_revocations(const MinimumGenerations& minimums);
Result<MinimumGenerations> decode_revocations(std::string_view serialized);

class RevocationStore {
 public:
  RevocationStore(MetadataStore& metadata, RevocationList& list);

  /// Merges the stored list into the process's, and stores the result if it differs. That also
  /// returns the later revocations to a store that was restored from a backup.
  void synchronize_list(CompletionCallback on_done);
  /// `synchronize_list` for a client that waits. It is idempotent, so an attempt that finds the
  /// store unavailable is repeated.
  void synchronize_with_retries(CompletionCallback on_done, int attempt_count = kAttemptCount);

 private:
  /// The etcd client doubles its timeout three times.
  static constexpr int kAttemptCount = 4;

  void write_list(int64_t revision, CompletionCallback on_done);

  MetadataStore& metadata_;
  RevocationList& list_;
  const std::string key_;
  Lifetime lifetime_;
};

}  // namespace flowdisk
