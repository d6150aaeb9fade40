// Accesses to aligned integers in memory that another process uses at the same time.
#pragma once

#include <atomic>
#include <type_traits>

namespace flowdisk::vhost {

template <typename Word>
Word load_word(Word& word) {
  return std::atomic_ref(word).load(std::memory_order_acquire);
}

template <typename Word>
void store_word(Word& word, std::type_identity_t<Word> value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

}  // namespace flowdisk::vhost
