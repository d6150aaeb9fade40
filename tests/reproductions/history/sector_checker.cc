// Checks that every sector of one disk is a linearizable register. Reads `Piece` records from a
// file.
//
// A write of data and the reads that returned it form a cluster, which is contiguous in any
// linearization. Two clusters conflict if each must precede the other. A read of zeros needs a
// trim, or the initial state, with which it forms a cluster without a conflict. Every report is a
// true violation of the record.
#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <set>
#include <unordered_map>
#include <vector>

using std::vector;
constexpr int64_t kNever = INT64_MAX;
// Added to the times of each further attachment, because fencing orders it after all earlier ones.
constexpr int64_t kAttachmentPeriod = 100'000'000'000'000;
enum Kind : int64_t { kRead, kWrite, kWriteInDoubt, kWriteRefused };

struct Piece {
  int64_t request_id, kind, first_sector, end_sector, value, start_time, end_time;
  int64_t attachment, generation, connection;
};
struct Cluster {
  int64_t first_end, last_start, first_end_request, last_start_request, write_request;
  bool is_required;
  int64_t overwrite_time = kNever;
  void add_read(const Piece& read) {
    if (read.end_time < first_end) {
      first_end = read.end_time, first_end_request = read.request_id;
    }
    if (read.start_time > last_start) {
      last_start = read.start_time, last_start_request = read.request_id;
    }
    is_required = true;
  }
};

std::set<vector<int64_t>> reported;
void report_violation(const char* kind, int64_t sector, const vector<int64_t>& requests) {
  if (reported.size() >= 200 || !reported.insert(requests).second) {
    return;
  }
  printf("%s %ld", kind, sector);
  for (int64_t request : requests) {
    printf(" %ld", request);
  }
  printf("\n");
}

// A write in doubt precedes every request of a later agent process or attachment, and every write
// of a later connection.
Cluster make_cluster(const vector<const Piece*>& pieces, size_t index) {
  const Piece& write = *pieces[index];
  const int64_t id = write.request_id;
  Cluster cluster{write.end_time, write.start_time, id, id, id, write.kind == kWrite};
  if (write.kind != kWriteInDoubt) {
    return cluster;
  }
  cluster.first_end = (write.attachment + 1) * kAttachmentPeriod;
  for (size_t next = index + 1;
       next < pieces.size() && pieces[next]->start_time < cluster.first_end; ++next) {
    const Piece& other = *pieces[next];
    if ((other.kind != kRead && other.kind != kWrite) || other.start_time <= write.end_time) {
      continue;
    }
    if (other.generation > write.generation) {
      cluster.first_end = other.start_time - 1;
    } else if (other.kind == kWrite && other.connection > write.connection) {
      cluster.overwrite_time = cluster.first_end = std::min(cluster.first_end, other.end_time);
    }
  }
  return cluster;
}

void check_sector(int64_t sector, const vector<const Piece*>& pieces) {
  vector<Cluster> writes, trims{{0, 0, 0, 0, 0, true}};
  vector<int64_t> write_starts;
  std::unordered_map<int64_t, size_t> write_indexes;
  for (size_t index = 0; index < pieces.size(); ++index) {
    const Piece& piece = *pieces[index];
    if (piece.kind == kRead) {
      continue;
    }
    const Cluster cluster = make_cluster(pieces, index);
    if (piece.value != 0) {
      write_indexes[piece.value] = writes.size(), write_starts.push_back(piece.start_time);
    }
    (piece.value != 0 ? writes : trims).push_back(cluster);
  }
  for (const Piece* piece : pieces) {
    if (piece->kind != kRead || piece->value == 0) {
      continue;
    }
    const auto found = write_indexes.find(piece->value);
    if (found == write_indexes.end()) {
      report_violation("unwritten_data", sector, {piece->request_id});
    } else if (piece->end_time < write_starts[found->second]) {
      report_violation("future_read", sector, {piece->request_id});
    } else if (piece->start_time > writes[found->second].overwrite_time) {
      report_violation("late_write", sector, {piece->value, piece->request_id});
    } else {
      writes[found->second].add_read(*piece);
    }
  }
  std::erase_if(writes, [](const Cluster& cluster) { return !cluster.is_required; });
  std::ranges::sort(writes, {}, &Cluster::first_end);
  vector<const Cluster*>
      latest;  // The cluster with the greatest last_start of each prefix of `writes`.
  const auto find_predecessor = [&](int64_t time) -> const Cluster* {
    const size_t count =
        std::ranges::lower_bound(writes, time, {}, &Cluster::first_end) - writes.begin();
    return std::min(count, latest.size()) == 0 ? nullptr
                                               : latest[std::min(count, latest.size()) - 1];
  };
  const auto find_conflict = [&](const Cluster& cluster) {
    const Cluster* other = find_predecessor(cluster.last_start);
    return other != nullptr && other->last_start > cluster.first_end ? other : nullptr;
  };
  const auto check_cluster = [&](const char* kind, const Cluster& cluster) {
    if (const Cluster* other = find_conflict(cluster)) {
      report_violation(
          kind, sector,
          {other->write_request, other->first_end_request, other->last_start_request,
           cluster.write_request, cluster.first_end_request, cluster.last_start_request});
    }
  };
  for (const Cluster& cluster : writes) {
    check_cluster("stale_data", cluster);
    latest.push_back(latest.empty() || latest.back()->last_start < cluster.last_start
                         ? &cluster
                         : latest.back());
  }
  vector<int64_t> latest_trim_ends;
  latest_trim_ends.reserve(trims.size());
  for (const Cluster& trim : trims) {
    latest_trim_ends.push_back(
        std::max(trim.first_end, latest_trim_ends.empty() ? 0 : latest_trim_ends.back()));
  }
  vector<Cluster> trims_with_reads = trims;
  for (const Piece* piece : pieces) {
    if (piece->kind != kRead || piece->value != 0) {
      continue;
    }
    const Cluster* predecessor = find_predecessor(piece->start_time);
    const int64_t earliest_end = predecessor == nullptr ? 0 : predecessor->last_start;
    size_t index =
        std::ranges::upper_bound(trims, piece->end_time, {}, &Cluster::last_start) - trims.begin();
    size_t candidate_count = 0, candidate = 0;
    while (index > 0 && latest_trim_ends[index - 1] >= earliest_end && candidate_count < 2) {
      Cluster cluster = trims[--index];
      cluster.add_read(*piece);
      if (piece->start_time < cluster.overwrite_time && find_conflict(cluster) == nullptr) {
        ++candidate_count, candidate = index;
      }
    }
    if (candidate_count == 0) {
      report_violation("unexpected_zeros", sector,
                       {predecessor->write_request, predecessor->first_end_request,
                        predecessor->last_start_request, piece->request_id});
    }
    if (candidate_count == 1) {
      trims_with_reads[candidate].add_read(*piece);
    }
  }
  for (const Cluster& trim : trims_with_reads) {
    if (trim.is_required) {
      check_cluster("trim_order", trim);
    }
  }
}

int main(int argument_count, char** arguments) {
  FILE* file = argument_count == 2 ? fopen(arguments[1], "rb") : nullptr;
  if (file == nullptr) {
    return 2;
  }
  vector<Piece> pieces;
  for (Piece piece; fread(&piece, sizeof(piece), 1, file) == 1;) {
    pieces.push_back(piece);
  }
  for (Piece& piece : pieces) {
    piece.start_time += piece.attachment * kAttachmentPeriod,
        piece.end_time += piece.attachment * kAttachmentPeriod;
  }
  std::ranges::sort(pieces, {}, &Piece::start_time);
  vector<std::pair<int64_t, const Piece*>> boundaries;
  for (const Piece& piece : pieces) {
    boundaries.emplace_back(piece.first_sector, &piece),
        boundaries.emplace_back(piece.end_sector, &piece);
  }
  std::ranges::sort(boundaries);
  vector<const Piece*> active;
  for (size_t index = 0; index < boundaries.size();) {
    const int64_t sector = boundaries[index].first;
    for (; index < boundaries.size() && boundaries[index].first == sector; ++index) {
      const Piece* piece = boundaries[index].second;
      const auto position = std::ranges::lower_bound(active, piece);
      piece->first_sector == sector ? active.insert(position, piece) : active.erase(position);
    }
    check_sector(sector, active);
  }
}
