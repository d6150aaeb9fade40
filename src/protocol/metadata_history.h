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

/// Returns the term that a node must remember of the history that ends with `leader_epoch`.
///
/// That is the last one with a change: a manager may win an election in an outdated etcd, and the
/// current one lacks nothing for that. A term that `source` does not list may have had changes, so
/// its successor is not skipped. If that is the term of `leader_epoch`, the result has only an
/// epoch.
template <typename Source>
pb::LeaderTerm get_last_changed_term(const Source& source, uint64_t leader_epoch) {
  if (int index = source.terms_size() - 1;
      index >= 0 && source.terms(index).epoch() == leader_epoch) {
    while (index > 0 && source.terms(index).change_count() == 0 &&
           source.terms(index - 1).epoch() + 1 == source.terms(index).epoch()) {
      --index;
    }
    return source.terms(index);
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
