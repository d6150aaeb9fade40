#include "node/etcd_revocations.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <functional>
#include <thread>

#include "base/polling.h"
#include "config/certificate_authority.h"
#include "config/failure.h"
#include "linux/network/foreign_connections.h"
#include "node/etcd_membership.h"

namespace flowdisk {
namespace {

using nlohmann::json;

constexpr Duration kPollInterval = 500ms;
/// A node whose key is revoked reads that over its open connection within a second, and exits.
constexpr Duration kCloseDelay = 1500ms;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kPublicationTimeout = 15s;

/// The list is at the returned key. Each member copies it to "KEY/NAME" once it enforces it.
class ListStore {
 public:
  explicit ListStore(const CredentialPaths& credentials)
      : client_(credentials.get_etcd_files(), {}),
        // Outside "/flowdisk/", so that it is in no backup, and a restore finds etcd empty.
        key_("/flowdisk-etcd-crl/" +
             load_certificate_summary(credentials.etcd_authority).serial_number) {}

  /// Returns the published list, or the copy of `member`, or an empty string. Needs no quorum.
  std::string read_list(const std::string& url, const std::string& member = "") {
    const json reply =
        call_etcd(client_, url, "kv/range", {{"key", encode_key(member)}, {"serializable", true}},
                  kRequestTimeout);
    std::string list;
    absl::Base64Unescape(reply.value("/kvs/0/value"_json_pointer, ""), &list);
    return list;
  }

  void write_list(const std::string& url, const std::string& list, const std::string& member = "") {
    call_etcd(client_, url, "kv/put",
              {{"key", encode_key(member)}, {"value", absl::Base64Escape(list)}}, kRequestTimeout);
  }

 private:
  std::string encode_key(const std::string& member) const {
    return absl::Base64Escape(member.empty() ? key_ : key_ + "/" + member);
  }

  HttpsClient client_;
  const std::string key_;
};

/// The file that etcd reads for each new connection.
class EnforcedList {
 public:
  explicit EnforcedList(const NodeConfig& config)
      : credentials_(config.directory), path_(config.self.state_directory / "enforced-etcd.crl") {
    try {
      serial_numbers_ = parse_revocations(read_file(path_), credentials_.etcd_authority);
    } catch (const Failure&) {
      // This is the first start, or the authority is new.
      const std::string list = read_file(credentials_.etcd_revocations);
      serial_numbers_ = parse_revocations(list, credentials_.etcd_authority);
      write_private_file(path_, list);
    }
  }

  const Path& get_path() const { return path_; }
  /// Grows with each change.
  uint64_t get_version() const { return version_; }

  /// The operator's file also replaces a list that has other entries.
  void adopt_installed_file() {
    const std::string list = read_file(credentials_.etcd_revocations);
    if (list != installed_list_) {
      adopt_list(list, /*may_drop_entries=*/true);
      installed_list_ = list;
    }
  }

  /// Returns true if this list has every entry of `list`, which may be empty, and more.
  bool extends_list(const std::string& list) const {
    const std::set<std::string> serial_numbers =
        list.empty() ? std::set<std::string>()
                     : parse_revocations(list, credentials_.etcd_authority);
    return serial_numbers_.size() > serial_numbers.size() &&
           std::ranges::includes(serial_numbers_, serial_numbers);
  }

  /// Returns true if every entry of `list` is enforced afterwards.
  bool adopt_list(const std::string& list, bool may_drop_entries) {
    std::set<std::string> serial_numbers = parse_revocations(list, credentials_.etcd_authority);
    if (std::ranges::includes(serial_numbers_, serial_numbers)) {
      return true;
    }
    if (!may_drop_entries && !std::ranges::includes(serial_numbers, serial_numbers_)) {
      return false;
    }
    write_private_file(path_, list);
    serial_numbers_ = std::move(serial_numbers);
    ++version_;
    spdlog::info("etcd refuses {} revoked certificates", serial_numbers_.size());
    return true;
  }

 private:
  const CredentialPaths credentials_;
  const Path path_;
  std::set<std::string> serial_numbers_;
  std::string installed_list_;
  uint64_t version_ = 0;
};

/// Runs `step`, and logs its failure unless that equals `last_message`.
void run_logged(std::string& last_message, const auto& step) {
  try {
    step();
    last_message.clear();
  } catch (const std::exception& error) {
    if (std::exchange(last_message, error.what()) != error.what()) {
      spdlog::warn("etcd.crl: {}", error.what());
    }
  }
}

[[noreturn]] void follow_lists(const NodeConfig& config, EnforcedList& enforced, pid_t etcd) {
  ListStore store{CredentialPaths(config.directory)};
  const NodeEntry& self = config.self;
  const std::string url = self.endpoints.front().to_url();
  uint64_t closed_version = enforced.get_version();
  std::array<std::string, 3> messages;
  while (true) {
    std::this_thread::sleep_for(kPollInterval);
    std::string published;
    bool is_confirmed = true;
    bool has_answer = true;
    try {
      published = store.read_list(url);
      is_confirmed = published.empty() || store.read_list(url, self.name) == published;
    } catch (const std::exception&) {
      // etcd is starting, or has just lost this connection. The next round reads again.
      published.clear();
      has_answer = false;
    }
    bool is_adopted = false;
    run_logged(messages[0], [&] { enforced.adopt_installed_file(); });
    run_logged(messages[1], [&] {
      is_adopted = !published.empty() && enforced.adopt_list(published, /*may_drop_entries=*/false);
    });
    run_logged(messages[2], [&] {
      // etcd checks a certificate in the handshake only, and does not tell whose a connection is.
      if (closed_version != enforced.get_version()) {
        std::this_thread::sleep_for(kCloseDelay);
        get_or_throw(close_foreign_connections(
            etcd, {self.endpoints.front().port, self.get_peer_endpoint().port}));
        closed_version = enforced.get_version();
      }
      if (has_answer && enforced.extends_list(published)) {
        // A restore erases the published list, and a member that was down may lack it.
        store.write_list(url, read_file(enforced.get_path()));
      } else if (is_adopted && !is_confirmed) {
        store.write_list(url, published, self.name);
      }
    });
  }
}

}  // namespace

std::optional<Path> start_etcd_revocation_follower(const NodeConfig& config) {
  if (!std::filesystem::exists(CredentialPaths(config.directory).etcd_revocations)) {
    return std::nullopt;
  }
  EnforcedList enforced(config);
  std::string message;
  run_logged(message, [&] { enforced.adopt_installed_file(); });
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) {
    throw Failure("cannot start the process flowdisk-crl: {}", describe_errno());
  }
  if (child == 0) {
    prctl(PR_SET_NAME, "flowdisk-crl");
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() == parent) {
      run_logged(message, [&] { follow_lists(config, enforced, parent); });
    }
    _exit(1);
  }
  // Under Yama, a child needs this to reach its parent's sockets. It outlasts `execve`.
  prctl(PR_SET_PTRACER, child);
  return enforced.get_path();
}

std::set<std::string> fetch_etcd_revocations(const ClientConfig& admin) {
  const CredentialPaths credentials(admin.credentials_directory);
  ListStore store(credentials);
  std::set<std::string> serial_numbers;
  size_t failure_count = 0;
  for (const std::string& url : admin.etcd_urls) {
    try {
      if (const std::string list = store.read_list(url); !list.empty()) {
        serial_numbers.merge(parse_revocations(list, credentials.etcd_authority));
      }
    } catch (const Failure&) {
      if (++failure_count == admin.etcd_urls.size()) {
        throw;
      }
    }
  }
  return serial_numbers;
}

void publish_etcd_revocations(const ClientConfig& admin, const std::string& list,
                              const std::vector<const NodeEntry*>& members) {
  ListStore store{CredentialPaths(admin.credentials_directory)};
  std::string problem;
  const auto try_publication = [&](const std::string& url) {
    try {
      store.write_list(url, list);
      return true;
    } catch (const Failure& failure) {
      problem = failure.what();
      return false;
    }
  };
  // A member closes this client's connections too, so one failure does not show that it is down.
  const auto is_pending = [&](const NodeEntry* member) {
    for (int attempt = 0; attempt < 2; ++attempt) {
      try {
        return store.read_list(member->endpoints.front().to_url(), member->name) != list;
      } catch (const Failure&) {
        continue;
      }
    }
    return false;
  };
  std::vector<const NodeEntry*> pending = members;
  const auto is_enforced = [&] {
    if (std::ranges::none_of(admin.etcd_urls, try_publication)) {
      return false;
    }
    std::erase_if(pending, std::not_fn(is_pending));
    std::vector<std::string> names;
    std::ranges::transform(pending, std::back_inserter(names), &NodeEntry::name);
    problem = fmt::format(
        "these etcd members do not confirm the new etcd.crl; install their files and restart them "
        "with this release, one at a time: {}",
        fmt::join(names, ", "));
    return pending.empty();
  };
  if (!poll_until(is_enforced, kPublicationTimeout, kPollInterval / 2)) {
    throw Failure("{}", problem);
  }
}

}  // namespace flowdisk
