#include "node/revocation_replica.h"
#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

/// Leaves the completion of a read to the test.
struct DelayedStore final : MetadataStore {
  void read(MetadataRange /*range*/,
            Callback<void(Result<std::vector<MetadataEntry>>)> on_done) override {
    on_read = std::move(on_done);
  }
  void commit(MetadataTransaction /*transaction*/,
              Callback<void(Result<int64_t>)> /*on_done*/) override {}

  Callback<void(Result<std::vector<MetadataEntry>>)> on_read;
};

class RevocationKeeperTest : public LoopFixture {};

TEST_F(RevocationKeeperTest, ALeaderThatRevokesItsOwnKeyWaitsForEtcd) {
  const TlsFiles files = CredentialPaths(directory).get_cluster_files();
  CertificateAuthority(directory, "ca")
      .issue_certificate({"manager", "manager-0"}, files.key_file, files.certificate_file);
  NodeConfig config;
  config.directory = config.self.state_directory = directory;
  auto metadata = std::make_unique<DelayedStore>();
  DelayedStore& store = *metadata;
  bool has_stopped = false;
  RevocationReplica keeper(*loop, config, std::move(metadata),
                           [&](const Error&) { has_stopped = true; });

  keeper.get_list()->merge_minimums({{{"manager", "manager-0"}, 1}});
  run_until([&] { return has_stopped || store.on_read; });
  run_for(1500ms);
  ASSERT_FALSE(has_stopped);
  store.on_read(make_error(ErrorCode::kUnavailable, "timeout"));
  run_until([&] { return has_stopped; });
}

}  // namespace
}  // namespace flowdisk
