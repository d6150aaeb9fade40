#include "server/repair/lost_write_choice.h"

#include <algorithm>
#include <set>

namespace flowdisk {
namespace {

class Chooser {
 public:
  Chooser(const std::vector<VersionStack>& stacks, size_t holder_index, bool has_complete_witnesses,
          const std::vector<Holding>& holdings)
      : stacks_(stacks),
        holder_(stacks[holder_index]),
        lost_(holder_.extents.front()),
        has_complete_witnesses_(has_complete_witnesses),
        holdings_(holdings) {}

  LostWriteChoice choose() {
    std::optional<LostWriteChoice> choice = find_intact_copy(lost_.version);
    if (!choice && has_complete_witnesses_) {
      choice = find_newest_witnessed();
    }
    if (!choice && holder_.is_full_copy) {
      choice = undo_lost_writes();
    }
    if (!choice) {
      choice = skip_unacknowledged_versions();
    }
    choice = choice.value_or(LostWriteChoice{lost_});
    choice->discards_unreadable_copy = std::ranges::any_of(stacks_, [&](const VersionStack& stack) {
      return std::ranges::any_of(stack.extents, [&](const Extent& extent) {
        return extent.kind == ExtentKind::kLost && !extent.is_torn &&
               extent.version != choice->extent.version && &extent != &lost_;
      });
    });
    return *choice;
  }

 private:
  /// Any server may be the source, because one version has the same contents everywhere.
  std::optional<LostWriteChoice> find_intact_copy(Version version) const {
    if (version == Version{}) {
      return LostWriteChoice{{.disk = lost_.disk, .range = lost_.range, .kind = ExtentKind::kZero}};
    }
    for (const VersionStack& stack : stacks_) {
      const auto copy = std::ranges::find(stack.extents, version, &Extent::version);
      if (copy != stack.extents.end() && copy->kind != ExtentKind::kLost) {
        return LostWriteChoice{*copy, stack.server};
      }
    }
    return std::nullopt;
  }

  std::optional<LostWriteChoice> find_newest_witnessed() const {
    Version newest;
    for (const VersionStack& stack : stacks_) {
      if (stack.is_witness && !stack.extents.empty()) {
        newest = std::max(newest, stack.extents.front().version);
      }
    }
    // No session after the lost write's has read the sector, because it would have rewritten it
    // first. That write's own session may have read it without seeing an earlier owner's in-doubt
    // write, unless a member had it then.
    const auto is_visible = [&](const VersionStack& stack) {
      return stack.is_witness && !stack.extents.empty() &&
             stack.extents.front().version == newest &&
             (stack.is_full_copy || !stack.extents.front().is_in_doubt);
    };
    return newest == Version{} || newest.session >= lost_.version.session ||
                   std::ranges::any_of(stacks_, is_visible)
               ? find_intact_copy(newest)
               : std::nullopt;
  }

  /// Nobody has read a write that was not acknowledged, so the result is the holder's state in a
  /// run in which its message was lost.
  std::optional<LostWriteChoice> undo_lost_writes() const {
    for (const Extent& extent : holder_.extents) {
      if (const std::optional<LostWriteChoice> copy = find_intact_copy(extent.version)) {
        return copy;
      }
      if (may_be_acknowledged(extent)) {
        return LostWriteChoice{extent};
      }
      if (!extent.has_history) {
        return std::nullopt;
      }
    }
    return find_intact_copy({});
  }

  /// For a group in a merge, which has no full copy to go by. Servers that cover every epoch
  /// include one that has each acknowledged write, and one that each session has fenced.
  std::optional<LostWriteChoice> skip_unacknowledged_versions() const {
    std::set<Version, std::greater<>> versions;
    for (const VersionStack& stack : stacks_) {
      std::ranges::transform(stack.extents, std::inserter(versions, versions.end()),
                             &Extent::version);
    }
    // A power loss can tear the write on every server that has it.
    if (lost_.is_torn && lost_.has_history && !may_be_acknowledged(lost_)) {
      versions.erase(lost_.version);
    }
    for (const Version version : versions) {
      const auto has_version = [&](const VersionStack& stack) {
        return std::ranges::count(stack.extents, version, &Extent::version) > 0;
      };
      const auto has_confirmed_version = [&](const VersionStack& stack) {
        return std::ranges::any_of(stack.extents, [&](const Extent& extent) {
          return extent.version == version && !extent.is_in_doubt;
        });
      };
      const auto never_had_version = [&](const VersionStack& stack) {
        return std::ranges::all_of(stack.extents, [&](const Extent& extent) {
          return extent.version < version ||
                 (extent.version > version && extent.is_in_doubt && extent.has_history);
        });
      };
      if (std::ranges::any_of(stacks_, has_confirmed_version) || cover_all_epochs(has_version)) {
        return find_intact_copy(version);
      }
      if (!cover_all_epochs(never_had_version)) {
        return std::nullopt;
      }
    }
    return find_intact_copy({});
  }

  /// Returns true if the servers whose stack satisfies `predicate` together hold every epoch.
  bool cover_all_epochs(absl::FunctionRef<bool(const VersionStack&)> predicate) const {
    std::vector<Holding> holdings = holdings_;
    std::erase_if(holdings, [&](const Holding& holding) {
      const auto stack = std::ranges::find(stacks_, holding.server, &VersionStack::server);
      return stack == stacks_.end() || !predicate(*stack);
    });
    return find_cover(holdings).has_value();
  }

  /// `lost` has no intact copy. If one of its copies is torn, an acknowledgment would mean that two
  /// copies are damaged.
  bool may_be_acknowledged(const Extent& lost) const {
    for (const VersionStack& stack : stacks_) {
      for (const Extent& extent : stack.extents) {
        const bool is_confirmed = extent.version == lost.version && !extent.is_in_doubt;
        const bool may_have_replaced = extent.version > lost.version && !extent.has_history;
        const bool was_durable = extent.version == lost.version && !extent.is_torn && !lost.is_torn;
        if (is_confirmed || (stack.is_witness && (may_have_replaced || was_durable))) {
          return true;
        }
      }
    }
    return !lost.is_torn && !has_complete_witnesses_;
  }

  const std::vector<VersionStack>& stacks_;
  const VersionStack& holder_;
  const Extent& lost_;
  const bool has_complete_witnesses_;
  const std::vector<Holding>& holdings_;
};

}  // namespace

LostWriteChoice choose_replacement(const std::vector<VersionStack>& stacks, size_t holder_index,
                                   bool has_complete_witnesses,
                                   const std::vector<Holding>& holdings) {
  return Chooser(stacks, holder_index, has_complete_witnesses, holdings).choose();
}

}  // namespace flowdisk
