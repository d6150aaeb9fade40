// The register check is the zone test of Gibbons and Korach ("Testing shared memories", 1997).
// A write and the reads of its value form a cluster. A history with unique values is linearizable
// unless two clusters each contain an operation that precedes an operation of the other.
#include "check/consistency.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <optional>

namespace flowdisk::check {
namespace {

constexpr size_t kMaxExampleCount = 2;
constexpr Duration kBeforeRun = Duration::min();

/// A mutation, or the part of a read that returned one value.
struct Access {
  uint64_t first_sector;
  uint64_t end_sector;
  const Request* request;
  /// The value read, or the index + 1 of the mutation.
  SectorValue value;
};

struct Cluster {
  /// Null for the sector's initial content.
  const Request* mutation;
  SectorValue value;
  /// The value took effect no later than this.
  Duration earliest_completion;
  /// The value was current no earlier than this.
  Duration latest_issue;

  void add_read(const Request& read) {
    earliest_completion = std::min(earliest_completion, read.completed);
    latest_issue = std::max(latest_issue, read.issued);
  }
};

struct Violation {
  bool is_data_loss;
  std::string description;
};

Duration get_acknowledgement_time(const Request* mutation) {
  if (mutation == nullptr) {
    return kBeforeRun;
  }
  return mutation->outcome == Outcome::kSuccess ? mutation->completed : kNever;
}

std::string describe_request(const Request* request) {
  if (request == nullptr) {
    return "the initial content";
  }
  static constexpr const char* kTypeNames[] = {"read", "write", "trim", "zero", "flush"};
  return fmt::format("{} {}+{} (issued {:.6f}, {}, connection {}, owner {})",
                     kTypeNames[static_cast<int>(request->type)], request->offset, request->length,
                     to_seconds(request->issued),
                     request->outcome == Outcome::kSuccess
                         ? fmt::format("completed {:.6f}", to_seconds(request->completed))
                         : "in doubt",
                     request->connection, request->owner);
}

bool must_precede(const Request& in_doubt_write, const Request& other) {
  return other.outcome == Outcome::kSuccess &&
         (other.owner > in_doubt_write.owner ||
          (other.owner == in_doubt_write.owner && other.is_mutation() &&
           other.connection > in_doubt_write.connection));
}

/// Checks the accesses to one sector. An instance is reused to keep its allocations.
class RegisterChecker {
 public:
  /// `mutations` is sorted by value.
  std::optional<Violation> check_register(const std::vector<Access>& mutations,
                                          const std::vector<Access>& reads) {
    clusters_.assign(1, {nullptr, kZeroValue, kBeforeRun, kBeforeRun});
    zeroing_indexes_.assign(1, 0);
    for (const Access& access : mutations) {
      if (access.request->type != RequestType::kWrite) {
        zeroing_indexes_.push_back(clusters_.size());
      }
      clusters_.push_back({access.request, access.value, get_acknowledgement_time(access.request),
                           access.request->issued});
    }
    if (auto violation = add_data_reads(reads)) {
      return violation;
    }
    if (auto violation = bound_in_doubt_writes(mutations, reads)) {
      return violation;
    }
    sort_clusters();
    if (auto violation = add_zero_reads(reads)) {
      return violation;
    }
    return find_conflict(reads);
  }

 private:
  /// A cluster's position in the order of `earliest_completion`.
  struct SortedCluster {
    Duration earliest_completion;
    size_t index;
    /// The cluster with the highest `latest_issue` up to this position.
    size_t latest_index;
  };

  std::optional<Violation> add_data_reads(const std::vector<Access>& reads) {
    for (const Access& read : reads) {
      if (read.value == kZeroValue && zeroing_indexes_.size() > 1) {
        continue;
      }
      Cluster* cluster = find_cluster(read.value);
      if (cluster == nullptr ||
          (cluster->mutation != nullptr && cluster->mutation->type != RequestType::kWrite)) {
        return Violation{true, describe_request(read.request) + " returned corrupt data"};
      }
      if (cluster->mutation != nullptr && cluster->mutation->issued > read.request->completed) {
        return Violation{false,
                         fmt::format("{} returned the later {}", describe_request(read.request),
                                     describe_request(cluster->mutation))};
      }
      cluster->add_read(*read.request);
    }
    return std::nullopt;
  }

  /// An unacknowledged write that a read returned must have taken effect before any access by a
  /// later owner, and before any write on a later connection.
  std::optional<Violation> bound_in_doubt_writes(const std::vector<Access>& mutations,
                                                 const std::vector<Access>& reads) {
    for (Cluster& cluster : clusters_) {
      if (get_acknowledgement_time(cluster.mutation) != kNever ||
          cluster.earliest_completion == kNever) {
        continue;
      }
      for (const auto* accesses : {&mutations, &reads}) {
        for (const Access& access : *accesses) {
          if (!must_precede(*cluster.mutation, *access.request)) {
            continue;
          }
          cluster.earliest_completion =
              std::min(cluster.earliest_completion, access.request->completed);
          const Cluster* successor = find_cluster(access.value);
          if (successor != nullptr && successor != &cluster &&
              successor->earliest_completion < cluster.latest_issue) {
            return Violation{
                access.request->is_mutation(),
                fmt::format("{} took effect after {}", describe_request(cluster.mutation),
                            describe_request(access.request))};
          }
        }
      }
    }
    return std::nullopt;
  }

  /// Returns null if no cluster or more than one can have `value`.
  Cluster* find_cluster(SectorValue value) {
    if (value == kZeroValue && zeroing_indexes_.size() > 1) {
      return nullptr;
    }
    value = value == kEarlierRunValue ? kZeroValue : value;
    const auto cluster = std::ranges::lower_bound(clusters_, value, {}, &Cluster::value);
    return cluster != clusters_.end() && cluster->value == value ? &*cluster : nullptr;
  }

  void sort_clusters() {
    sorted_.clear();
    for (size_t index = 0; index < clusters_.size(); ++index) {
      sorted_.push_back({clusters_[index].earliest_completion, index, index});
    }
    std::ranges::sort(sorted_, {}, &SortedCluster::earliest_completion);
    for (size_t position = 1; position < sorted_.size(); ++position) {
      const size_t previous = sorted_[position - 1].latest_index;
      if (clusters_[previous].latest_issue > clusters_[sorted_[position].index].latest_issue) {
        sorted_[position].latest_index = previous;
      }
    }
  }

  /// Among the first `count` sorted clusters that took effect before `time`, returns the one that
  /// was current last. The initial content always qualifies.
  const Cluster& find_latest_before(Duration time, size_t count) const {
    const auto end = std::ranges::lower_bound(sorted_.begin() + 1, sorted_.begin() + count, time,
                                              {}, &SortedCluster::earliest_completion);
    return clusters_[std::prev(end)->latest_index];
  }

  /// Zeros are not unique: finds the zeroing operations that can explain each read of zeros.
  std::optional<Violation> add_zero_reads(const std::vector<Access>& reads) {
    if (zeroing_indexes_.size() == 1) {
      return std::nullopt;
    }
    std::vector<std::pair<size_t, const Request*>> assignments;
    for (const Access& read : reads) {
      if (read.value != kZeroValue) {
        continue;
      }
      const Cluster& latest = find_latest_before(read.request->issued, sorted_.size());
      size_t candidate_count = 0;
      size_t candidate_index = 0;
      for (const size_t index : zeroing_indexes_) {
        const Cluster& zeroing = clusters_[index];
        if (&zeroing == &latest ||
            ((zeroing.mutation == nullptr || zeroing.mutation->issued <= read.request->completed) &&
             zeroing.earliest_completion >= latest.latest_issue)) {
          ++candidate_count;
          candidate_index = index;
        }
      }
      if (candidate_count == 0) {
        return Violation{get_acknowledgement_time(latest.mutation) < read.request->issued,
                         fmt::format("{} returned zeros after {}", describe_request(read.request),
                                     describe_request(latest.mutation))};
      }
      if (candidate_count == 1) {
        assignments.emplace_back(candidate_index, read.request);
      }
    }
    for (const auto& [index, read] : assignments) {
      clusters_[index].add_read(*read);
    }
    sort_clusters();
    return std::nullopt;
  }

  std::optional<Violation> find_conflict(const std::vector<Access>& reads) const {
    for (size_t position = 1; position < sorted_.size(); ++position) {
      const Cluster& newer = clusters_[sorted_[position].index];
      const Cluster& older = find_latest_before(newer.latest_issue, position);
      if (older.earliest_completion < newer.latest_issue &&
          newer.earliest_completion < older.latest_issue) {
        return describe_conflict(older, newer, reads);
      }
    }
    return std::nullopt;
  }

  Violation describe_conflict(const Cluster& older, const Cluster& newer,
                              const std::vector<Access>& reads) const {
    const auto last_read = std::ranges::find(
        reads, older.latest_issue, [](const Access& read) { return read.request->issued; });
    return {std::ranges::any_of(clusters_,
                                [&](const Cluster& other) {
                                  return other.mutation != nullptr &&
                                         older.earliest_completion < other.mutation->issued &&
                                         get_acknowledgement_time(other.mutation) <
                                             older.latest_issue;
                                }),
            fmt::format("{} returned {}, which conflicts with {}",
                        last_read == reads.end() ? "a read" : describe_request(last_read->request),
                        describe_request(older.mutation), describe_request(newer.mutation))};
  }

  /// Sorted by value. The initial content is first.
  std::vector<Cluster> clusters_;
  std::vector<size_t> zeroing_indexes_;
  std::vector<SortedCluster> sorted_;
};

/// By the value of the first attempt.
using ResentRequests = std::map<SectorValue, Request>;

/// A resent request takes effect once, between its first issue and its last attempt's reply.
ResentRequests merge_attempts(const DiskRecord& disk) {
  ResentRequests merged;
  for (const Request& request : disk.requests) {
    if (request.original_value != 0 && request.issued != kNever) {
      Request& operation = merged[request.original_value] = request;
      operation.issued = disk.requests.at(request.original_value - 1).issued;
    }
  }
  return merged;
}

std::vector<Access> collect_accesses(const DiskRecord& disk, const ResentRequests& resent) {
  const auto find_operation = [&](uint32_t index) {
    const auto entry = resent.find(disk.requests.at(index).get_original_value(index));
    return entry != resent.end() ? &entry->second : &disk.requests[index];
  };
  std::vector<Access> accesses;
  SectorValue value = 0;
  for (const Request& request : disk.requests) {
    ++value;
    if (request.is_mutation() && request.issued != kNever && request.length > 0 &&
        request.original_value == 0) {
      accesses.push_back({request.offset / kSectorBytes,
                          (request.offset + request.length) / kSectorBytes,
                          find_operation(value - 1), value});
    }
  }
  for (const Observation& observation : disk.observations) {
    const uint32_t write_index = observation.value - 1;
    accesses.push_back({observation.first_sector,
                        observation.first_sector + observation.sector_count,
                        find_operation(observation.request_index),
                        write_index < disk.requests.size()
                            ? disk.requests[write_index].get_original_value(write_index)
                            : observation.value});
  }
  std::ranges::sort(accesses, {}, [](const Access& access) {
    return std::pair(access.first_sector, access.value);
  });
  return accesses;
}

void add_example(ConsistencyResult& result, std::string description) {
  if (result.examples.size() < kMaxExampleCount) {
    result.examples.push_back(std::move(description));
  }
}

/// Sweeps over the disk and checks once each range whose sectors share all their accesses.
void check_sectors(const DiskRecord& disk, ConsistencyResult& result) {
  const ResentRequests resent = merge_attempts(disk);
  const std::vector<Access> accesses = collect_accesses(disk, resent);
  RegisterChecker checker;
  std::vector<Access> mutations;
  std::vector<Access> reads;
  auto next = accesses.begin();
  uint64_t sector = 0;
  while (next != accesses.end() || !reads.empty()) {
    for (; next != accesses.end() && next->first_sector == sector; ++next) {
      (next->request->is_mutation() ? mutations : reads).push_back(*next);
    }
    if (!std::ranges::is_sorted(mutations, {}, &Access::value)) {
      std::ranges::sort(mutations, {}, &Access::value);
    }
    uint64_t end_sector = next == accesses.end() ? UINT64_MAX : next->first_sector;
    for (const auto* active : {&mutations, &reads}) {
      for (const Access& access : *active) {
        end_sector = std::min(end_sector, access.end_sector);
      }
    }
    if (!reads.empty()) {
      const uint64_t sector_count = end_sector - sector;
      result.verified_sector_count += sector_count * reads.size();
      if (const auto violation = checker.check_register(mutations, reads)) {
        result.nonlinearizable_sector_count += sector_count;
        result.lost_sector_count += violation->is_data_loss ? sector_count : 0;
        add_example(result, fmt::format("sector {}: {}", sector, violation->description));
      }
    }
    sector = end_sector;
    const auto has_ended = [&](const Access& access) { return access.end_sector == sector; };
    std::erase_if(mutations, has_ended);
    std::erase_if(reads, has_ended);
  }
}

void check_fencing(const DiskRecord& disk, ConsistencyResult& result) {
  std::map<uint16_t, Duration> takeover_times;
  for (const Request& request : disk.requests) {
    if (request.owner > 0 && request.outcome == Outcome::kSuccess && request.is_transfer()) {
      Duration& time = takeover_times.try_emplace(request.owner, kNever).first->second;
      time = std::min(time, request.completed);
    }
  }
  for (const Request& request : disk.requests) {
    const auto takeover = takeover_times.upper_bound(request.owner);
    if (takeover != takeover_times.end() && request.is_mutation() &&
        request.outcome == Outcome::kSuccess && request.issued > takeover->second) {
      ++result.unfenced_write_count;
      add_example(result, fmt::format("{} succeeded after owner {} took over at {:.6f}",
                                      describe_request(&request), takeover->first,
                                      to_seconds(takeover->second)));
    }
  }
}

}  // namespace

ConsistencyResult check_consistency(const DiskRecord& disk) {
  ConsistencyResult result;
  check_sectors(disk, result);
  check_fencing(disk, result);
  return result;
}

}  // namespace flowdisk::check
