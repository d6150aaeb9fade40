#include "sim/runtime/metadata.h"

#include <algorithm>
#include <set>
#include <utility>

namespace flowdisk::sim {

class SimMetadata::Handle final : public MetadataStore {
 public:
  Handle(SimMetadata& store, SimProcess& process) : store_(store), process_(process) {}

  void read(MetadataRange range,
            Callback<void(Result<std::vector<MetadataEntry>>)> on_done) override {
    call([&store = store_, range = std::move(range)] { return store.read_now(range); },
         std::move(on_done));
  }

  void commit(MetadataTransaction transaction, Callback<void(Result<int64_t>)> on_done) override {
    call([&store = store_,
          transaction = std::move(transaction)] { return store.commit_now(transaction); },
         std::move(on_done));
  }

 private:
  /// A request that is on its way executes even if the caller crashes.
  template <typename Value, typename Function>
  void call(Function execute, Callback<void(Result<Value>)> on_done) {
    if (process_.has_crashed()) {
      return;
    }
    const MetadataOptions& options = store_.options_;
    Random& random = store_.simulation_.get_random();
    const std::string& machine = process_.get_machine();
    Duration request_delay = random.generate_duration(options.latency);
    const Duration round_trip = request_delay + random.generate_duration(options.latency);
    bool is_executed = store_.is_available_ && !store_.is_blocked(machine, kMachine);
    bool is_answered = is_executed && !store_.is_blocked(kMachine, machine);
    if (is_executed && random.generate_bool(options.timeout_probability)) {
      is_answered = false;
      is_executed = random.generate_bool(0.7);
      if (random.generate_bool(0.5)) {
        request_delay = random.generate_duration(options.late_delay);
      }
    }
    auto result = std::make_shared<Result<Value>>(
        make_error(ErrorCode::kUnavailable, "the metadata store did not answer in time"));
    if (is_executed) {
      store_.simulation_.schedule_after(
          request_delay,
          store_.lifetime_.guard([execute = std::move(execute), result, is_answered] {
            Result<Value> outcome = execute();
            if (is_answered) {
              *result = std::move(outcome);
            }
          }));
    }
    process_.schedule_after(is_answered ? round_trip : options.timeout,
                            lifetime_.guard([result, on_done = std::move(on_done)]() mutable {
                              on_done(std::move(*result));
                            }));
  }

  SimMetadata& store_;
  SimProcess& process_;
  Lifetime lifetime_;
};

std::unique_ptr<MetadataStore> SimMetadata::open(SimProcess& process) {
  return std::make_unique<Handle>(*this, process);
}

std::vector<MetadataEntry> SimMetadata::read_now(const MetadataRange& range) const {
  const std::string end_key = range.end_key.empty() ? range.start_key + '\0' : range.end_key;
  std::vector<MetadataEntry> result;
  for (auto entry = entries_.lower_bound(range.start_key);
       entry != entries_.end() && entry->first < end_key &&
       (range.limit == 0 || result.size() < range.limit);
       ++entry) {
    result.push_back(entry->second);
  }
  return result;
}

std::optional<MetadataEntry> SimMetadata::find_entry(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? std::optional(entry->second) : std::nullopt;
}

Result<int64_t> SimMetadata::commit_now(const MetadataTransaction& transaction) {
  FLOWDISK_CHECK(std::max(transaction.conditions.size(), transaction.mutations.size()) <=
                 kMaxTransactionOperations);
  for (const auto& condition : transaction.conditions) {
    const auto entry = entries_.find(condition.key);
    const int64_t revision = entry != entries_.end() ? entry->second.revision : 0;
    if (revision != condition.revision) {
      return make_error(ErrorCode::kConflict, "key '{}' has revision {}, expected {}",
                        condition.key, revision, condition.revision);
    }
    const std::string_view value = revision != 0 ? entry->second.value : std::string_view();
    const std::string& prefix = condition.value_prefix;
    if ((condition.value && (revision == 0 || value != *condition.value)) ||
        (!prefix.empty() && (!value.starts_with(prefix) || value == prefix))) {
      return make_error(ErrorCode::kConflict, "key '{}' has another value", condition.key);
    }
  }
  std::set<std::string_view> mutated_keys;
  bool has_changed = false;
  for (const auto& mutation : transaction.mutations) {
    FLOWDISK_CHECK(mutated_keys.insert(mutation.key).second);
    if (mutation.value) {
      entries_[mutation.key] = {mutation.key, *mutation.value, revision_ + 1};
      has_changed = true;
    } else {
      has_changed |= entries_.erase(mutation.key) > 0;
    }
  }
  revision_ += has_changed ? 1 : 0;
  if (commit_observer_) {
    commit_observer_(transaction);
  }
  return revision_;
}

}  // namespace flowdisk::sim
