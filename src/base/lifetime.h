#pragma once

#include <memory>
#include <utility>

namespace flowdisk {

/// A member that detects the destruction of its owner.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  /// Returns a token that expires with the owner.
  std::weak_ptr<void> get_token() const { return marker_; }

  /// Wraps `function` so that calls after the owner's destruction do nothing.
  template <typename Function>
  auto guard(Function function) const {
    return [token = get_token(), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

 private:
  std::shared_ptr<void> marker_ = std::make_shared<char>();
};

}  // namespace flowdisk
