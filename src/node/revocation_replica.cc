#include "node/revocation_replica.h"

#include <spdlog/spdlog.h>

#include "config/certificate_authority.h"
#include "config/failure.h"

namespace flowdisk {
namespace {

constexpr Duration kTickInterval = 1s;

template <typename Function>
Result<> catch_failure(Function function) {
  try {
    function();
    return {};
  } catch (const std::runtime_error& error) {
    return make_error(ErrorCode::kIo, "{}", error.what());
  }
}

}  // namespace

RevocationReplica::RevocationReplica(LinuxLoop& loop, const NodeConfig& config,
                                     std::unique_ptr<MetadataStore> metadata,
                                     Callback<void(const Error&)> on_revoked)
    : own_key_(load_certificate_summary(CredentialPaths(config.directory).certificate).key),
      list_(std::make_shared<RevocationList>(
          load_certificate_summary(CredentialPaths(config.directory).authority).serial_number)),
      path_(config.self.state_directory / ("revoked-keys-" + list_->get_authority_id())),
      metadata_(std::move(metadata)),
      on_revoked_(std::move(on_revoked)),
      file_thread_(loop, "revoked-keys"),
      tick_timer_(loop, [this] { handle_tick(); }) {
  load_file();
  get_or_throw(list_->check_key(own_key_));
  if (metadata_) {
    // One write then records them all. With a write per node, each would conflict with the others.
    std::set<KeyOwner> owners{own_key_.owner};
    for (const NodeRole role : {NodeRole::kServer, NodeRole::kCoordinator, NodeRole::kManager}) {
      for (const NodeEntry* node : config.cluster.list_nodes(role)) {
        owners.insert({std::string(get_role_name(role)), node->name});
      }
    }
    list_->merge_known_owners(std::move(owners));
    store_.emplace(*metadata_, *list_);
  }
  tick_timer_.start_soon();
}

void RevocationReplica::load_file() {
  if (std::error_code error; std::filesystem::exists(path_, error)) {
    // The other copies replace an unreadable one.
    report_result(catch_failure([this] {
                    list_->merge_minimums(get_or_throw(decode_revocations(read_file(path_))));
                  }),
                  file_error_);
  }
}

void RevocationReplica::save_file() {
  is_saving_ = true;
  const uint64_t version = list_->get_version();
  file_thread_.run(
      lifetime_,
      [path = path_, contents = encode_revocations(list_->get_minimums())] {
        return catch_failure([&] {
          create_directory_tree(path.parent_path());
          write_private_file(path, contents);
        });
      },
      [this, version](const Result<>& result) {
        is_saving_ = false;
        saved_version_ = result ? version : saved_version_;
        report_result(result, file_error_);
      });
}

void RevocationReplica::handle_tick() {
  // A leader that revokes its own key must not exit before it has stored that and replied.
  if (const Result<> valid = store_ ? synchronized_validity_ : list_->check_key(own_key_); !valid) {
    return on_revoked_(valid.error());
  }
  if (!is_saving_ && list_->get_version() != saved_version_) {
    save_file();
  }
  if (store_ && !std::exchange(is_synchronizing_, true)) {
    store_->synchronize_list([this](const Result<>& result) {
      is_synchronizing_ = false;
      synchronized_validity_ = list_->check_key(own_key_);
      // The role reports an unavailable etcd.
      if (result || result.error().code == ErrorCode::kCorrupt) {
        report_result(result, store_error_);
      }
    });
  }
  tick_timer_.start_after(kTickInterval);
}

void RevocationReplica::report_result(const Result<>& result, std::string& previous_message) {
  const std::string message = result ? "" : result.error().message;
  if (std::exchange(previous_message, message) != message && !result) {
    spdlog::error("revoked keys: {}", message);
  }
}

}  // namespace flowdisk
