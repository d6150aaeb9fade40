#include "metadata/etcd_store.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "unit/linux/loop_fixture.h"

namespace flowdisk {
namespace {

using Entries = std::vector<MetadataEntry>;

/// Starts one etcd member that requires client certificates.
class EtcdStoreTest : public LoopFixture {
 protected:
  EtcdStoreTest() {
    const TlsFiles tls = issue_certificate("etcd", "etcd-0");
    const std::string command = fmt::format(
        "exec etcd --data-dir {0} --listen-client-urls {1} --advertise-client-urls {1} "
        "--listen-peer-urls http://{2} --initial-advertise-peer-urls http://{2} "
        "--initial-cluster default=http://{2} --client-cert-auth --trusted-ca-file {3} "
        "--cert-file {4} --key-file {5} >{0}.log 2>&1",
        get_path("etcd"), endpoint, reserve_address(), tls.ca_file, tls.certificate_file,
        tls.key_file);
    process_id = fork();
    FLOWDISK_CHECK(process_id >= 0);
    if (process_id == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
      _exit(127);
    }
    create_store({endpoint});
    run_until([this] { return read_range({"key"}).has_value(); });
  }

  ~EtcdStoreTest() override {
    kill(process_id, SIGKILL);
    waitpid(process_id, nullptr, 0);
  }

  void create_store(std::vector<std::string> endpoints, Duration timeout = 20s) {
    store = create_etcd_store(*loop, {std::move(endpoints), client_tls, timeout}).value();
  }

  Result<Entries> read_range(const MetadataRange& range) {
    return await_result<Entries>([&](auto done) { store->read(range, done); });
  }

  Result<int64_t> commit_transaction(const MetadataTransaction& transaction) {
    return await_result<int64_t>([&](auto done) { store->commit(transaction, done); });
  }

  const std::string endpoint = "https://" + reserve_address();
  TlsFiles client_tls = issue_certificate("manager", "manager-0");
  pid_t process_id = 0;
  std::unique_ptr<MetadataStore> store;
};

TEST_F(EtcdStoreTest, CommitsOnlyIfEveryRevisionMatches) {
  const std::string binary_value("\0\xff\"\n", 4);
  const int64_t revision = commit_transaction({{{"key", 0}}, {{"key", binary_value}}}).value();
  EXPECT_EQ(commit_transaction({{{"absent", 0}, {"key", 0}}, {{"key", "second"}}}).error().code,
            ErrorCode::kConflict);
  EXPECT_THAT(read_range({"key"}).value(),
              testing::ElementsAre(testing::FieldsAre("key", binary_value, revision)));

  EXPECT_TRUE(commit_transaction({{{"key", revision}}, {{"key", std::nullopt}, {"empty", ""}}}));
  EXPECT_THAT(read_range({"a", "z"}).value(),
              testing::ElementsAre(testing::FieldsAre("empty", "", revision + 1)));
}

TEST_F(EtcdStoreTest, CommitsOnlyIfTheValueHasThePrefix) {
  const int64_t revision = commit_transaction({.mutations = {{"key", "b\xff\xffz"}}}).value();
  const auto has_prefix = [&](const std::string& prefix) {
    return commit_transaction(
               {{{.key = "key", .revision = revision, .value_prefix = prefix}}, {{"other", ""}}})
        .has_value();
  };
  for (const char* prefix : {"b", "b\xff", "b\xff\xff"}) {
    EXPECT_TRUE(has_prefix(prefix)) << prefix;
  }
  for (const char* prefix : {"a", "a\xff", "b\xfe", "c", "\xff", "b\xff\xffz"}) {
    EXPECT_FALSE(has_prefix(prefix)) << prefix;
  }
}

TEST_F(EtcdStoreTest, ReadsRangesOfSeveralPages) {
  constexpr size_t kKeyCount = 20 * kMaxTransactionOperations;
  MetadataTransaction transaction;
  for (size_t index = 0; index < kKeyCount; ++index) {
    transaction.mutations.push_back({fmt::format("disk/{:05}", index), std::to_string(index)});
    if (transaction.mutations.size() == kMaxTransactionOperations) {
      ASSERT_TRUE(commit_transaction(std::exchange(transaction, {})));
    }
  }
  const Entries entries = read_range({"disk/", "disk0"}).value();
  ASSERT_EQ(entries.size(), kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(entries[index].value, std::to_string(index));
  }
  EXPECT_EQ(read_range({"disk/", "disk0", 1500}).value().size(), 1500);
  const Entries keys =
      read_range({.start_key = "disk/", .end_key = "disk0", .omits_values = true}).value();
  ASSERT_EQ(keys.size(), kKeyCount);
  EXPECT_EQ(keys.back().key, entries.back().key);
  EXPECT_EQ(keys.back().revision, entries.back().revision);
  EXPECT_EQ(keys.back().value, "");
}

TEST_F(EtcdStoreTest, RefusesOversizedTransactionWithAKnownOutcome) {
  MetadataTransaction transaction;
  for (size_t index = 0; index <= kMaxTransactionOperations; ++index) {
    transaction.mutations.push_back({std::to_string(index), "value"});
  }
  EXPECT_EQ(commit_transaction(transaction).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(EtcdStoreTest, SkipsEndpointsThatRefuseConnections) {
  // Each store starts at a random endpoint.
  for (int attempt = 0; attempt < 10; ++attempt) {
    create_store({"https://" + reserve_address(), endpoint + "/", "https://" + reserve_address()});
    EXPECT_TRUE(commit_transaction({{}, {{"key", "value"}}}));
  }
}

TEST_F(EtcdStoreTest, ReportsUnknownOutcomeWhileEtcdIsPaused) {
  create_store({endpoint}, 200ms);
  run_until([this] { return read_range({"key"}).has_value(); });
  kill(process_id, SIGSTOP);
  waitpid(process_id, nullptr, WUNTRACED);
  EXPECT_EQ(commit_transaction({{}, {{"key", "value"}}}).error().code, ErrorCode::kUnavailable);
  kill(process_id, SIGCONT);
  run_until([this] { return read_range({"key"}).has_value(); });
}

TEST_F(EtcdStoreTest, GivesTheFirstReadALongerTimeout) {
  kill(process_id, SIGSTOP);
  waitpid(process_id, nullptr, WUNTRACED);
  create_store({endpoint}, 50ms);
  EXPECT_TRUE(read_range({"key"}).error().message.ends_with("timed out after 200 ms"));
}

TEST_F(EtcdStoreTest, RefusesServerOfAnotherAuthority) {
  client_tls.ca_file = issue_certificate("manager", "manager-1", "other-ca").ca_file;
  create_store({endpoint});
  EXPECT_THAT(read_range({"key"}).error().message, testing::HasSubstr("certificate"));
}

TEST_F(EtcdStoreTest, RefusesInvalidConfiguration) {
  EXPECT_FALSE(create_etcd_store(*loop, {{}, client_tls}));
  EXPECT_FALSE(create_etcd_store(*loop, {{"http://" + reserve_address()}, client_tls}));
  client_tls.key_file = get_path("missing.key");
  EXPECT_THAT(create_etcd_store(*loop, {{endpoint}, client_tls}).error().message,
              testing::HasSubstr("missing.key"));
}

}  // namespace
}  // namespace flowdisk
