#include "manager/leadership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "manager/catalog/catalog_keys.h"

namespace flowdisk {
namespace {

constexpr Duration kRenewalInterval = 400ms;
constexpr Duration kPollInterval = 150ms;
constexpr Duration kRetryDelay = 50ms;
/// Outlasts an election among the etcd members, which need not cost the manager its state.
constexpr Duration kStepDownTimeout = 5s;
/// Every renewal rewrites them. A node that has missed more terms cannot check the leader's
/// history.
constexpr int kMaxTermCount = 16;

/// Servers save their position after each change. No node acts on events or stored measurements.
/// A host's connection is recorded without any command, also by the leader of an outdated etcd.
bool is_change(const MetadataTransaction::Mutation& mutation) {
  return !mutation.key.starts_with(kEventPrefix) && mutation.key != kCapacityKey &&
         !mutation.key.starts_with(kHostConnectionPrefix);
}

void append_term(pb::LeaderRecord& record) {
  if (record.terms_size() >= kMaxTermCount) {
    record.mutable_terms()->DeleteSubrange(0, 1);
  }
  pb::LeaderTerm& term = *record.add_terms();
  term.set_epoch(record.epoch());
  term.set_nonce(record.nonce());
  term.set_change_count(0);
}

}  // namespace

Leadership::Leadership(EventLoop& loop, MetadataStore& metadata, std::string name,
                       std::string api_url, Callbacks callbacks)
    : loop_(loop),
      metadata_(metadata),
      name_(std::move(name)),
      api_url_(std::move(api_url)),
      callbacks_(std::move(callbacks)) {
  timer_.start_soon();
}

bool Leadership::has_lease() const {
  return is_leader_ && loop_.now() < confirmed_time_ + kElectionTimeout * 9 / 10;
}

std::string Leadership::get_live_leader_name() const {
  const bool is_live = unchanged_since_ && loop_.now() < *unchanged_since_ + kElectionTimeout / 2;
  return is_live && record_.name() != name_ ? record_.name() : "";
}

uint64_t Leadership::allocate_revision() {
  FLOWDISK_CHECK(revision_counter_ < std::numeric_limits<uint32_t>::max());
  return make_revision(record_.epoch(), ++revision_counter_);
}

void Leadership::raise_format_version() {
  FLOWDISK_CHECK(is_leader_);
  record_.set_format_version(kMaxCatalogFormatVersion);
}

void Leadership::set_pool_id(uint64_t pool_id) {
  FLOWDISK_CHECK(is_leader_);
  record_.set_pool_id(pool_id);
}

void Leadership::commit(MetadataTransaction transaction, CommitCallback on_done) {
  FLOWDISK_CHECK(is_leader_ && transaction.mutations.size() <= kMaxLeaderMutations);
  commits_.push_back({std::move(transaction), std::move(on_done)});
  if (!commit_start_time_) {
    timer_.start_soon();
  }
}

MetadataTransaction::Condition Leadership::make_record_condition() const {
  return {std::string(kLeaderKey), record_revision_,
          record_revision_ != 0 ? std::optional(record_value_) : std::nullopt};
}

void Leadership::handle_timer() {
  if (!is_leader_) {
    read_record([this](const Result<MetadataEntry>& entry) { handle_observation(entry); });
  } else if (!commit_start_time_) {
    start_next_commit();
  } else if (loop_.now() > confirmed_time_ + kStepDownTimeout) {
    step_down(fmt::format("no commit succeeds: {}", election_problem_));
  } else {
    send_commit();
  }
}

void Leadership::read_record(Callback<void(Result<MetadataEntry>)> on_done) {
  metadata_.read({.start_key = std::string(kLeaderKey)},
                 lifetime_.guard([on_done = std::move(on_done)](
                                     Result<std::vector<MetadataEntry>> entries) mutable {
                   if (!entries) {
                     on_done(std::unexpected(entries.error()));
                   } else {
                     on_done(entries->empty() ? MetadataEntry{} : std::move(entries->front()));
                   }
                 }));
}

void Leadership::handle_observation(const Result<MetadataEntry>& entry) {
  timer_.start_after(kPollInterval + loop_.generate_jitter(kPollInterval));
  if (!entry) {
    // The leader could not write either.
    unchanged_since_.reset();
    election_problem_ = entry.error().message;
    return;
  }
  const bool is_new = entry->revision != record_revision_ || entry->value != record_value_;
  record_value_ = entry->value;
  record_revision_ = entry->revision;
  if (!record_.ParseFromString(entry->value) ||
      record_.format_version() > kMaxCatalogFormatVersion) {
    if (is_new) {
      spdlog::error("{}: cannot lead: {} is corrupt or has a format_version above {}", name_,
                    kLeaderKey, kMaxCatalogFormatVersion);
    }
    return;
  }
  if (is_new || !unchanged_since_) {
    unchanged_since_ = loop_.now();
    election_problem_.clear();
  }
  if (record_revision_ == 0) {
    run_for_first_election();
    return;
  }
  // A record with this manager's name was written by this process or by one that has ended.
  if (record_.name().empty() || record_.name() == name_ ||
      loop_.now() >= *unchanged_since_ + kElectionTimeout) {
    run_for_election({});
  }
}

void Leadership::run_for_first_election() {
  Result<MetadataTransaction> transaction = callbacks_.plan_first_election();
  if (transaction) {
    election_problem_.clear();
    run_for_election(std::move(*transaction));
  } else if (election_problem_ != transaction.error().message) {
    election_problem_ = transaction.error().message;
    spdlog::warn("{}: {}", name_, election_problem_);
  }
}

void Leadership::run_for_election(MetadataTransaction transaction) {
  timer_.cancel();
  pb::LeaderRecord record = record_;
  // The first election creates a pool, which is finalized.
  record.set_format_version(record_revision_ == 0
                                ? kMaxCatalogFormatVersion
                                : std::max(record_.format_version(), kCatalogFormatVersion));
  record.set_name(name_);
  record.set_api_url(api_url_);
  record.set_epoch(record_.epoch() + 1);
  record.set_nonce(loop_.generate_random());
  append_term(record);
  const std::string key(kLeaderKey);
  transaction.conditions.push_back(make_record_condition());
  transaction.mutations.push_back({key, record.SerializeAsString()});
  metadata_.commit(
      std::move(transaction),
      lifetime_.guard([this, record, start_time = loop_.now()](const Result<int64_t>& revision) {
        if (!revision) {
          retry_after_error(revision.error());
          return;
        }
        record_ = record;
        record_value_ = record.SerializeAsString();
        record_revision_ = *revision;
        *position_.mutable_term() = *record_.terms().rbegin();
        is_leader_ = true;
        revision_counter_ = 0;
        confirmed_time_ = start_time;
        timer_.start_at(confirmed_time_ + kRenewalInterval);
        spdlog::info("{}: leads with epoch {}", name_, record_.epoch());
        callbacks_.on_elected();
      }));
}

void Leadership::start_next_commit() {
  if (revision_counter_ > std::numeric_limits<uint32_t>::max() / 2) {
    step_down("the revisions of this epoch are used up");
    return;
  }
  if (commits_.empty()) {
    commits_.push_back({{}, [](const Result<int64_t>&) {}});
  }
  record_.set_commit_count(record_.commit_count() + 1);
  MetadataTransaction& transaction = commits_.front().transaction;
  if (std::ranges::any_of(transaction.mutations, is_change)) {
    pb::LeaderTerm& term = *record_.mutable_terms()->rbegin();
    term.set_change_count(term.change_count() + 1);
  }
  transaction.conditions.push_back(make_record_condition());
  transaction.mutations.push_back({std::string(kLeaderKey), record_.SerializeAsString()});
  commit_start_time_ = loop_.now();
  send_commit();
}

void Leadership::send_commit() {
  metadata_.commit(commits_.front().transaction, lifetime_.guard([this](Result<int64_t> revision) {
    if (revision) {
      finish_commit(std::move(revision));
    } else if (revision.error().code == ErrorCode::kConflict) {
      resolve_conflict();
    } else {
      retry_after_error(revision.error());
    }
  }));
}

void Leadership::retry_after_error(const Error& error) {
  election_problem_ = error.code != ErrorCode::kConflict ? error.message : "";
  timer_.start_after(kRetryDelay);
}

void Leadership::resolve_conflict() {
  read_record([this](const Result<MetadataEntry>& entry) {
    if (!entry) {
      retry_after_error(entry.error());
    } else if (entry->value == commits_.front().transaction.mutations.back().value) {
      // An earlier attempt was applied.
      finish_commit(entry->revision);
    } else if (entry->revision == record_revision_ && entry->value == record_value_) {
      // Revisions never return, so the condition stays false for delayed attempts too.
      finish_commit(make_error(ErrorCode::kConflict, "the key was changed concurrently"));
    } else {
      step_down(entry->revision == 0 ? "etcd has lost its data" : "another manager was elected");
    }
  });
}

void Leadership::finish_commit(Result<int64_t> revision) {
  if (revision) {
    record_revision_ = *revision;
    record_value_ = *commits_.front().transaction.mutations.back().value;
    confirmed_time_ = *commit_start_time_;
    position_.set_pool_id(record_.pool_id());
    *position_.mutable_term() = *record_.terms().rbegin();
  }
  CommitCallback on_done = std::move(commits_.front().on_done);
  commits_.pop_front();
  commit_start_time_.reset();
  timer_.start_at(commits_.empty() ? confirmed_time_ + kRenewalInterval : Time{});
  on_done(std::move(revision));
}

void Leadership::step_down(std::string_view reason) {
  spdlog::warn("{}: no longer leads: {}", name_, reason);
  is_leader_ = false;
  commits_.clear();
  commit_start_time_.reset();
  unchanged_since_.reset();
  record_.Clear();
  timer_.start_soon();
  callbacks_.on_deposed();
}

}  // namespace flowdisk
