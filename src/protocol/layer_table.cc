#include "protocol/layer_table.h"

#include <algorithm>
#include <map>

namespace flowdisk {
namespace {

/// Keeps a `LayerState` within a disk's label. The snapshots of older sizes get a larger one.
constexpr int kMaxFrozenSizeCount = 1024;

/// Returns the interval that contains `layer`, or null.
const pb::LayerInterval* find_interval(const pb::LayerTable& table, uint32_t layer) {
  const auto interval =
      std::ranges::lower_bound(table.released(), layer, {}, &pb::LayerInterval::last);
  return interval != table.released().end() && interval->first() <= layer ? &*interval : nullptr;
}

uint32_t raise_layer(uint32_t layer, uint32_t minimum) {
  return minimum <= kMaxLayer ? std::max(layer, minimum) : layer;
}

void merge_revoked_reader(pb::LayerState& target, const pb::RevokedReader& source) {
  auto& readers = *target.mutable_revoked_readers();
  const auto entry =
      std::ranges::lower_bound(readers, source.reader(), {}, &pb::RevokedReader::reader);
  if (entry != readers.end() && entry->reader() == source.reader()) {
    entry->set_minimum_attach_epoch(
        std::max(entry->minimum_attach_epoch(), source.minimum_attach_epoch()));
    return;
  }
  const auto index = entry - readers.begin();
  *readers.Add() = source;
  std::rotate(readers.pointer_begin() + index, readers.pointer_end() - 1, readers.pointer_end());
}

bool is_valid_size(uint64_t size_bytes) {
  return size_bytes > 0 && size_bytes <= kMaxDiskBytes && size_bytes % kSectorBytes == 0;
}

void merge_sizes(pb::LayerState& target, const pb::LayerState& source) {
  if (is_valid_size(source.size_bytes())) {
    target.set_size_bytes(std::max(target.size_bytes(), source.size_bytes()));
  }
  if (source.frozen_sizes().empty()) {
    return;
  }
  std::map<uint32_t, uint64_t> sizes;
  for (const pb::LayerState* state : {&std::as_const(target), &source}) {
    for (const pb::FrozenSize& entry : state->frozen_sizes()) {
      if (entry.last_layer() < kMaxLayer && is_valid_size(entry.size_bytes())) {
        sizes[entry.last_layer()] = std::max(sizes[entry.last_layer()], entry.size_bytes());
      }
    }
  }
  auto& entries = *target.mutable_frozen_sizes();
  entries.Clear();
  for (const auto [layer, size_bytes] : sizes) {
    // A disk never shrinks.
    if (entries.empty() || size_bytes > entries.rbegin()->size_bytes()) {
      entries.Add()->set_size_bytes(size_bytes);
    }
    entries.rbegin()->set_last_layer(layer);
    target.set_size_bytes(std::max(target.size_bytes(), size_bytes));
  }
  entries.DeleteSubrange(0, std::max(0, entries.size() - kMaxFrozenSizeCount));
}

}  // namespace

void release_layers(pb::LayerTable& table, LayerId first, LayerId last) {
  auto& intervals = *table.mutable_released();
  const auto begin = std::ranges::partition_point(
      intervals, [&](const pb::LayerInterval& other) { return other.last() + 1 < first; });
  const auto end = std::ranges::partition_point(
      intervals, [&](const pb::LayerInterval& other) { return other.first() <= last + 1U; });
  if (begin != end) {
    begin->set_first(std::min<uint32_t>(begin->first(), first));
    begin->set_last(std::max<uint32_t>(std::prev(end)->last(), last));
    intervals.erase(std::next(begin), end);
    return;
  }
  const auto index = begin - intervals.begin();
  pb::LayerInterval& added = *intervals.Add();
  added.set_first(first);
  added.set_last(last);
  std::rotate(intervals.pointer_begin() + index, intervals.pointer_end() - 1,
              intervals.pointer_end());
}

bool is_released(const pb::LayerTable& table, LayerId layer) {
  return find_interval(table, layer) != nullptr;
}

LayerId find_lowest_hidden_layer(const pb::LayerTable& table, LayerId layer) {
  const pb::LayerInterval* interval = layer > 0 ? find_interval(table, layer - 1) : nullptr;
  return interval != nullptr ? static_cast<LayerId>(interval->first()) : layer;
}

uint32_t find_unreleased_layer(const pb::LayerTable& table, LayerId layer) {
  const pb::LayerInterval* interval = find_interval(table, layer);
  return interval != nullptr ? interval->last() + 1 : layer;
}

std::optional<uint64_t> find_frozen_size(const pb::LayerState& state, uint32_t layer) {
  const auto entry =
      std::ranges::lower_bound(state.frozen_sizes(), layer, {}, &pb::FrozenSize::last_layer);
  return entry != state.frozen_sizes().end() ? std::optional(entry->size_bytes()) : std::nullopt;
}

void merge_layer_table(pb::LayerTable& target, const pb::LayerTable& source) {
  target.set_sealed_layer(raise_layer(target.sealed_layer(), source.sealed_layer()));
  target.set_replayed_layer(raise_layer(target.replayed_layer(), source.replayed_layer()));
  for (const pb::LayerInterval& interval : source.released()) {
    if (interval.first() <= interval.last() && interval.last() <= kMaxLayer) {
      release_layers(target, static_cast<LayerId>(interval.first()),
                     static_cast<LayerId>(interval.last()));
    }
  }
}

void merge_layer_state(pb::LayerState& target, const pb::LayerState& source) {
  if (source.has_table()) {
    merge_layer_table(*target.mutable_table(), source.table());
  }
  target.set_sealed_layer(std::max(raise_layer(target.sealed_layer(), source.sealed_layer()),
                                   target.table().sealed_layer()));
  target.set_top_layer(
      std::max(raise_layer(target.top_layer(), source.top_layer()), target.sealed_layer()));
  // Either may have only the nearest ancestors.
  if (source.ancestors_size() > target.ancestors_size() &&
      source.ancestors_size() <= kMaxAncestorCount) {
    *target.mutable_ancestors() = source.ancestors();
  }
  merge_sizes(target, source);
  for (const pb::RevokedReader& reader : source.revoked_readers()) {
    merge_revoked_reader(target, reader);
  }
  auto& readers = *target.mutable_revoked_readers();
  readers.erase(std::remove_if(readers.begin(), readers.end(),
                               [&](const pb::RevokedReader& reader) {
                                 return reader.layer() > kMaxLayer ||
                                        is_released(target.table(),
                                                    static_cast<LayerId>(reader.layer()));
                               }),
                readers.end());
}

}  // namespace flowdisk
