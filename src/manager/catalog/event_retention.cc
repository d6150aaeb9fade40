#include "manager/catalog/event_retention.h"

namespace flowdisk {

void EventRetention::add_event(const std::string& subject, uint64_t sequence) {
  std::deque<uint64_t>& sequences = sequences_[subject];
  if (!sequences.empty()) {
    ranks_.erase(get_rank(subject, sequences));
  }
  sequences.push_back(sequence);
  ranks_.insert(get_rank(subject, sequences));
  ++size_;
}

std::vector<uint64_t> EventRetention::make_room(size_t event_count) {
  std::vector<uint64_t> removed;
  for (; removed.size() < event_count && size_ > 0 && size_ + event_count > capacity_; --size_) {
    const std::string subject = std::get<std::string>(ranks_.extract(ranks_.begin()).value());
    std::deque<uint64_t>& sequences = sequences_.at(subject);
    removed.push_back(sequences.front());
    sequences.pop_front();
    if (sequences.empty()) {
      sequences_.erase(subject);
    } else {
      ranks_.insert(get_rank(subject, sequences));
    }
  }
  return removed;
}

}  // namespace flowdisk
