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
    size_t byte_count = 0;
    if (store_.options_.kibibyte_cost > 0s) {
      for (const MetadataEntry& entry : store_.read_now(range)) {
        byte_count += entry.value.size();
      }
    }
    using Response = std::pair<std::vector<MetadataEntry>, MetadataEntry>;
    auto check = std::exchange(range.check_response, nullptr);
    call<Response>(
        [&store = store_, range = std::move(range)] {
          return Response(store.read_now(range),
                          store.find_entry(range.checked_key).value_or(MetadataEntry()));
        },
        byte_count,
        [check = std::move(check),
         on_done = std::move(on_done)](Result<Response> response) mutable {
          if (!response) {
            return on_done(std::unexpected(response.error()));
          }
          if (const Result<> checked =
                  check ? check(response->second, response->first) : Result<>();
              !checked) {
            return on_done(std::unexpected(checked.error()));
          }
          on_done(std::move(response->first));
        });
  }

  void commit(MetadataTransaction transaction, Callback<void(Result<int64_t>)> on_done) override {
    size_t byte_count = 0;
    for (const MetadataTransaction::Mutation& mutation : transaction.mutations) {
      byte_count += mutation.value ? mutation.value->size() : 0;
    }
    call([&store = store_,
          transaction = std::move(transaction)] { return store.commit_now(transaction); },
         byte_count, std::move(on_done));
  }

 private:
  /// A request that is on its way executes even if the caller crashes.
  template <typename Value, typename Function>
  void call(Function execute, size_t byte_count, Callback<void(Result<Value>)> on_done) {
    if (process_.has_crashed()) {
      return;
    }
    const MetadataOptions& options = store_.options_;
    Random& random = store_.simulation_.get_random();
    const std::string& machine = process_.get_machine();
    Duration request_delay = random.generate_duration(options.latency);
    Duration round_trip = request_delay + random.generate_duration(options.latency);
    bool is_executed = store_.is_available_ && !store_.is_blocked(machine, kMachine);
    bool is_answered = is_executed && !store_.is_blocked(kMachine, machine);
    if (const Duration service_time =
            is_executed ? store_.enqueue_call(request_delay, byte_count) : 0s;
        service_time > 0s) {
      request_delay += service_time;
      round_trip += service_time;
      is_answered &= round_trip <= options.timeout;
    }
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

Duration SimMetadata::enqueue_call(Duration request_delay, size_t byte_count) {
  const Duration cost = options_.call_cost + options_.kibibyte_cost * byte_count / kKiB;
  if (cost == 0s) {
    return cost;
  }
  const Time arrival_time = simulation_.now() + request_delay;
  queue_end_time_ = std::max(queue_end_time_, arrival_time) + cost;
  busy_time_ += cost;
  return queue_end_time_ - arrival_time;
}

std::vector<MetadataEntry> SimMetadata::read_now(const MetadataRange& range) const {
  const std::string end_key = range.end_key.empty() ? range.start_key + '\0' : range.end_key;
  std::vector<MetadataEntry> result;
  for (auto entry = entries_.lower_bound(range.start_key);
       entry != entries_.end() && entry->first < end_key &&
       (range.limit == 0 || result.size() < range.limit);
       ++entry) {
    const auto& [key, value, revision] = entry->second;
    result.push_back({key, range.omits_values ? "" : value, revision});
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
