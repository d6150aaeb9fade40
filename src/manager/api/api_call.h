// What the handlers of API operations share.
#pragma once

#include <cmath>

#include "manager/api/api_input.h"
#include "manager/catalog/catalog_keys.h"
#include "manager/leader_state.h"
#include "manager/rates/admission.h"

namespace flowdisk {

inline constexpr size_t kMaxBulkEntryCount = 20'000;

/// Valid until the operation has replied.
struct ApiCall {
  LeaderState& state;
  /// The path's parameter.
  std::string name;
  /// The query of a GET request, or the body of any other.
  Json input;
  /// Set for a change.
  Identity client;
};

using ReplyCallback = Callback<void(Result<Json>)>;

/// Returns a callback that replies with its error, or else with the result of `describe`.
inline Callback<void(Result<>)> describe_after_success(
    const ApiCall& call, Result<Json> (*describe)(const ApiCall& call), ReplyCallback reply) {
  return [&call, describe, reply = std::move(reply)](const Result<>& result) mutable {
    reply(result ? describe(call) : std::unexpected(result.error()));
  };
}

/// Commits what `plan` adds to the change, and replies with the result of `describe` after that.
inline void commit_and_reply(const ApiCall& call,
                             Result<> (*plan)(const ApiCall& call, CatalogChange& change),
                             Result<Json> (*describe)(const ApiCall& call), ReplyCallback reply) {
  call.state.writer.submit([&call, plan](CatalogChange& change) { return plan(call, change); },
                           describe_after_success(call, describe, std::move(reply)));
}

/// Returns a callback that adds a "warning" for `reply` if the total reservation has grown, from
/// now on, beyond what the loss of a machine leaves.
inline ReplyCallback add_admission_warning(const ApiCall& call, ReplyCallback reply) {
  return [&state = call.state, previous_iops = call.state.catalog.get_total_reservation(),
          reply = std::move(reply)](Result<Json> result) mutable {
    if (result && state.catalog.get_total_reservation() > previous_iops) {
      if (const Result<> fits = check_machine_loss(state); !fits) {
        (*result)["warning"] = fits.error().message;
      }
    }
    reply(std::move(result));
  };
}

/// Like `commit_and_reply`, for a change that passes admission.
inline void admit_and_reply(const ApiCall& call,
                            Result<> (*plan)(const ApiCall& call, CatalogChange& change),
                            Result<Json> (*describe)(const ApiCall& call), ReplyCallback reply) {
  commit_and_reply(call, plan, describe, add_admission_warning(call, std::move(reply)));
}

/// Returns a callback that passes a success to `reply` once `condition` holds or `timeout` elapses.
inline ReplyCallback delay_reply(const ApiCall& call, Callback<bool()> condition, Duration timeout,
                                 ReplyCallback reply) {
  return [&call, condition = std::move(condition), timeout,
          reply = std::move(reply)](Result<Json> result) mutable {
    const Duration delay = result ? timeout : Duration::zero();
    call.state.feed.wait_until(std::move(condition), delay,
                               [result = std::move(result), reply = std::move(reply)](
                                   bool) mutable { reply(std::move(result)); });
  };
}

/// Calls `Show` for the object that the request's body names.
template <auto Show>
Result<Json> show_created(const ApiCall& call) {
  return Show(ApiCall{call.state, call.input.at("name").get<std::string>(), {}});
}

inline Result<Json> describe_nothing(const ApiCall&) { return Json::object(); }

/// Returns `error` with the position of the bulk request's entry that caused it.
inline std::unexpected<Error> locate_error(const Error& error, std::string_view key, size_t index) {
  return make_error(error.code, "{}[{}]: {}", key, index, error.message);
}

/// Returns `parse(entry)` for each entry of the array `key`, which is the only field of `input`.
template <typename Value, typename Parse>
Result<std::vector<Value>> parse_bulk_entries(const Json& input, std::string_view key,
                                              Parse parse) {
  FieldReader fields(input);
  fields.require_fields({key});
  const std::span<const Json> entries = fields.read_array(key, kMaxBulkEntryCount);
  FLOWDISK_RETURN_IF_ERROR(fields.finish());
  std::vector<Value> values;
  for (const Json& entry : entries) {
    Result<Value> value = parse(entry);
    if (!value) {
      return locate_error(value.error(), key, values.size());
    }
    values.push_back(std::move(*value));
  }
  return values;
}

inline Json make_nullable(const std::string& text) { return text.empty() ? Json() : Json(text); }

inline double round_rate(double rate) { return std::round(rate * 10) / 10; }

/// One page of a listing.
class Page {
 public:
  /// Reads the parameters "limit" and "after".
  explicit Page(FieldReader& query)
      : limit_(query.read_integer("limit", 1, kMaxLimit).value_or(kDefaultLimit)),
        after_(query.read_text("after")) {}

  size_t get_limit() const { return limit_; }
  /// The key of the previous page's last item, or empty.
  const std::string& get_after() const { return after_; }

  /// Returns false, and drops the item, if the page is full.
  bool add_item(std::string_view key, Json item) {
    has_more_ = items_.size() == limit_;
    if (!has_more_) {
      items_.push_back(std::move(item));
      last_key_ = key;
    }
    return !has_more_;
  }

  Json finish() {
    return {{"items", std::move(items_)}, {"next", has_more_ ? Json(last_key_) : Json()}};
  }

 private:
  static constexpr uint64_t kDefaultLimit = 1000;
  static constexpr uint64_t kMaxLimit = 5000;

  size_t limit_;
  std::string after_;
  Json::array_t items_;
  std::string last_key_;
  bool has_more_ = false;
};

/// Returns the requested page of `entries`, each as `describe(name, value)`.
template <typename Value, typename Describe>
Result<Json> list_by_name(const ApiCall& call, const NameMap<Value>& entries, Describe describe) {
  FieldReader query(call.input);
  Page page(query);
  FLOWDISK_RETURN_IF_ERROR(query.finish());
  auto entry = entries.upper_bound(page.get_after());
  while (entry != entries.end() &&
         page.add_item(entry->first, describe(entry->first, entry->second))) {
    ++entry;
  }
  return page.finish();
}

}  // namespace flowdisk
