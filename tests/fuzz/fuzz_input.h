// Turns libFuzzer's bytes into choices that favor valid and boundary values.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <string>

#include "base/buffer.h"
#include "base/random.h"

namespace flowdisk {

/// The first four bytes seed a generator that continues the input after its end, so that short
/// inputs reach deep states too.
class FuzzInput {
 public:
  FuzzInput(const uint8_t* data, size_t size) : bytes_(data, size) {
    random_ = Random(read_integer(4));
  }

  uint64_t read_integer(size_t byte_count) {
    uint64_t value = 0;
    for (; byte_count > 0; --byte_count) {
      value = value << 8 | (bytes_.empty() ? random_.generate() & 0xff : bytes_.front());
      bytes_ = bytes_.subspan(bytes_.empty() ? 0 : 1);
    }
    return value;
  }

  uint64_t read_below(uint64_t bound) {
    return read_integer((std::bit_width(bound) + 7) / 8) % bound;
  }
  /// Returns true with a probability of about 1 / `count`.
  bool choose_one_in(uint64_t count) { return read_below(count) == count - 1; }

  template <typename Value>
  Value choose_value(std::initializer_list<Value> values) {
    return values.begin()[read_below(values.size())];
  }

  /// Returns a small number, one near a power of two or its negation, or any number.
  uint64_t read_number() {
    if (choose_one_in(3)) {
      return read_below(8);
    }
    if (choose_one_in(8)) {
      return read_integer(8);
    }
    const uint64_t power = uint64_t{1} << read_below(64);
    const uint64_t base = choose_one_in(4) ? -power : power;
    return base + choose_value<int64_t>({0, 0, 0, -1, 1, -512, 512});
  }

  /// Usually returns `valid_value`.
  template <typename Value>
  Value perturb_value(Value valid_value) {
    return choose_one_in(24) ? static_cast<Value>(read_number()) : valid_value;
  }

  std::string read_text(size_t max_length) {
    std::string text(read_below(max_length + 1), '\0');
    std::ranges::generate(text, [this] { return static_cast<char>(read_integer(1)); });
    return text;
  }

 private:
  std::span<const uint8_t> bytes_;
  Random random_{0};
};

}  // namespace flowdisk
