#include "store/index/run_writer.h"

#include "store/index/key_filter.h"

namespace flowdisk::store {
namespace {

/// One device unit.
constexpr size_t kMaxParentBytes = 2 * kPagePayloadBytes - sizeof(NodeHeader);
constexpr size_t kMaxReferenceBytes = 80;

}  // namespace

void RunWriter::add_entries(std::span<const RunEntry> entries) {
  entry_count_ += entries.size();
  while (!entries.empty()) {
    size_t count = 1;
    while (count < entries.size() && entries[count].get_start() == entries[0].get_start()) {
      ++count;
    }
    add_group(entries.first(count));
    entries = entries.subspan(count);
  }
}

void RunWriter::encode_entries(std::span<const RunEntry> entries) {
  for (const RunEntry& source : entries) {
    encoder_.add_entry(source);
  }
}

void RunWriter::add_group(std::span<const RunEntry> entries) {
  const RunKey start = entries.front().get_start();
  const size_t previous_bytes = encoder_.get_bytes().size();
  encode_entries(entries);
  const bool fits = encoder_.get_bytes().size() <= leaf_capacity_bytes_ &&
                    leaf_entries_.size() < leaf_capacity_count_;
  if (!fits) {
    if (!leaf_entries_.empty()) {
      finish_leaf(encoder_.get_bytes().first(previous_bytes), start);
    }
    erase_entries(leaf_entries_, [&](const RunEntry& other) { return other.get_end() <= start; });
    encoder_.clear();
    encode_entries(leaf_entries_);
    // The repeated entries take half of a leaf at most.
    const size_t repeated_bytes = encoder_.get_bytes().size();
    encode_entries(entries);
    leaf_start_ = start;
    leaf_capacity_bytes_ =
        round_up(sizeof(NodeHeader) + repeated_bytes + encoder_.get_bytes().size(),
                 kPagePayloadBytes) -
        sizeof(NodeHeader);
    leaf_capacity_count_ = std::max(options_.limits.entry_count, 2 * leaf_entries_.size());
  }
  append_entries(leaf_entries_, entries);
}

void RunWriter::finish_leaf(ByteSpan body, RunKey limit) {
  const LayerId first_layer = leaf_entries_.front().layer;
  NodeReference reference{.start = leaf_start_, .layers = {first_layer, first_layer}};
  for (const RunEntry& source : leaf_entries_) {
    reference.include({.end = source.get_end(), .layers = {source.layer, source.layer}});
  }
  append_node({1, 0, static_cast<uint32_t>(leaf_entries_.size()), leaf_start_, limit}, body,
              reference);
  add_child(0, reference,
            options_.has_filters ? build_key_filter(leaf_entries_) : std::vector<std::byte>());
}

void RunWriter::add_child(size_t height, const NodeReference& child, ByteSpan filter) {
  Parent& parent = height < parents_.size() ? parents_[height] : parents_.emplace_back();
  if (parent.child_count >= 2 &&
      (parent.child_count >= options_.limits.child_count ||
       parent.body.size() + kMaxReferenceBytes + filter.size() > kMaxParentBytes)) {
    add_child(height + 1, finish_parent(parent, child.start), {});
  }
  if (parent.child_count++ == 0) {
    parent.reference = child;
  }
  parent.reference.include(child);
  encode_reference(child, std::exchange(parent.last_start, child.start), parent.body);
  parent.body.add_varint(filter.size());
  parent.body.add_bytes(filter);
}

NodeReference RunWriter::finish_parent(Parent& parent, RunKey limit) {
  NodeReference reference = parent.reference;
  append_node({0, 0, parent.child_count, reference.start, limit}, parent.body.get_bytes(),
              reference);
  parent = {};
  return reference;
}

void RunWriter::append_node(NodeHeader header, ByteSpan body, NodeReference& reference) {
  header.page_count = round_up(sizeof(header) + body.size(), kPagePayloadBytes) / kPagePayloadBytes;
  node_bytes_.truncate(0);
  node_bytes_.add_fixed(header);
  node_bytes_.add_bytes(body);
  reference.page = pages_.append(node_bytes_.get_bytes());
  reference.page_count = header.page_count;
  if (header.is_leaf == 0 || (options_.caches_leaves && cache_.has_room())) {
    // Only a forged run has entries that do not decode again, and a search reports those.
    if (auto node = decode_node(node_bytes_.get_bytes(), reference.page, options_.geometry)) {
      cache_.insert_node(*pages_.get_file(), reference.page, std::move(*node));
    }
  }
}

std::optional<Run> RunWriter::close() {
  if (leaf_entries_.empty()) {
    return std::nullopt;
  }
  finish_leaf(encoder_.get_bytes(), kRunEnd);
  for (size_t height = 0; height + 1 < parents_.size(); ++height) {
    add_child(height + 1, finish_parent(parents_[height], kRunEnd), {});
  }
  const NodeReference root = finish_parent(parents_.back(), kRunEnd);
  pages_.close();
  return Run{pages_.get_file(), root, entry_count_};
}

}  // namespace flowdisk::store
