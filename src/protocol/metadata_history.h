// The pool id does not prove that metadata continues what a node has seen: etcd may have returned
// to a snapshot, or be that of a site that a restore has replaced. The leader record therefore
// lists its latest terms, and every node remembers the latest position that it has seen.
#pragma once

#include <algorithm>

#include "protocol/metadata_history.pb.h"

namespace flowdisk {

/// Returns true if the history that ends with `leader_epoch` includes `seen`, or a restore has
/// accounted for it. `source` is a `pb::LeaderRecord` or a `pb::Greeting`.
template <typename Source>
bool includes_term(const Source& source, uint64_t leader_epoch, const pb::LeaderTerm& seen) {
  const auto term = std::ranges::find(source.terms(), seen.epoch(), &pb::LeaderTerm::epoch);
  return seen.epoch() < source.restore_epoch() ||
         (seen.epoch() <= leader_epoch &&
          (term == source.terms().end() ||
           (term->nonce() == seen.nonce() && term->change_count() >= seen.change_count())));
}

/// Returns the term of `leader_epoch`, which only has that epoch unless `source` lists it.
template <typename Source>
pb::LeaderTerm get_latest_term(const Source& source, uint64_t leader_epoch) {
  if (!source.terms().empty() && source.terms().rbegin()->epoch() == leader_epoch) {
    return *source.terms().rbegin();
  }
  pb::LeaderTerm term;
  term.set_epoch(static_cast<uint32_t>(leader_epoch));
  term.set_change_count(0);
  return term;
}

inline bool is_later_term(const pb::LeaderTerm& term, const pb::LeaderTerm& other) {
  return std::pair(term.epoch(), term.change_count()) >
         std::pair(other.epoch(), other.change_count());
}

/// Replaces `position` if `term` is later, or of another pool.
inline void advance_position(pb::MetadataPosition& position, uint64_t pool_id,
                             const pb::LeaderTerm& term) {
  if (pool_id != position.pool_id() || is_later_term(term, position.term())) {
    position.set_pool_id(pool_id);
    *position.mutable_term() = term;
  }
}

}  // namespace flowdisk
