#include "placement/holdings.h"

#include <algorithm>
#include <tuple>

namespace flowdisk {
namespace {

Holding get_holding(const pb::Member& member) {
  return {member.server(), is_full_copy(member) ? 0 : member.join_epoch()};
}

std::vector<Holding> list_former_holdings(const pb::Group& group) {
  std::vector<Holding> holdings;
  if (group.has_former_member()) {
    holdings.push_back({group.former_member().server(), 0, group.former_member().until_epoch()});
  }
  if (group.holdings_revision() == group.revision()) {
    for (const pb::Holding& holding : group.holdings()) {
      holdings.push_back({holding.server(), holding.from_epoch(), holding.until_epoch()});
    }
  }
  return holdings;
}

/// The latest full copy becomes `former_member`.
void set_former_holdings(pb::Group& group, std::vector<Holding> holdings) {
  group.clear_former_member();
  group.clear_holdings();
  std::ranges::sort(holdings, {}, [](const Holding& holding) {
    return std::tuple(holding.from_epoch, kEndlessEpoch - holding.until_epoch, holding.server);
  });
  for (const Holding& holding : holdings) {
    if (holding.from_epoch == 0 && !group.has_former_member()) {
      group.mutable_former_member()->set_server(holding.server);
      group.mutable_former_member()->set_until_epoch(holding.until_epoch);
    } else {
      pb::Holding& message = *group.add_holdings();
      message.set_server(holding.server);
      message.set_from_epoch(holding.from_epoch);
      message.set_until_epoch(holding.until_epoch);
    }
  }
  group.set_holdings_revision(group.holdings().empty() ? 0 : group.revision());
}

/// Returns true if two servers of `others`, apart from that of `holding`, hold each of its epochs.
bool is_redundant(const Holding& holding, const std::vector<Holding>& others) {
  const auto is_held_twice = [&](Epoch epoch) {
    std::optional<ServerId> first;
    return epoch < holding.from_epoch || epoch >= holding.until_epoch ||
           std::ranges::any_of(
               others,
               [&](const Holding& other) {
                 if (other.server == holding.server || epoch < other.from_epoch ||
                     epoch >= other.until_epoch) {
                   return false;
                 }
                 first = first.value_or(other.server);
                 return first != other.server;
               });
  };
  return is_held_twice(holding.from_epoch) &&
         std::ranges::all_of(others, is_held_twice, &Holding::until_epoch);
}

}  // namespace

std::vector<Holding> list_holdings(const pb::Group& group) {
  std::vector<Holding> holdings = list_former_holdings(group);
  std::ranges::transform(group.members(), std::back_inserter(holdings), get_holding);
  return holdings;
}

std::vector<ServerId> list_holders(const pb::Group& group) {
  std::vector<ServerId> servers;
  for (const Holding& holding : list_holdings(group)) {
    if (std::ranges::count(servers, holding.server) == 0) {
      servers.push_back(holding.server);
    }
  }
  return servers;
}

bool is_holder(const pb::Group& group, ServerId server) {
  return std::ranges::count(list_holdings(group), server, &Holding::server) > 0;
}

std::optional<std::vector<ServerId>> find_cover(const std::vector<Holding>& holdings) {
  std::vector<ServerId> servers;
  for (Epoch epoch = 0; epoch != kEndlessEpoch;) {
    const Holding* best = nullptr;
    for (const Holding& holding : holdings) {
      if (holding.from_epoch <= epoch && holding.until_epoch > (best ? best->until_epoch : epoch)) {
        best = &holding;
      }
    }
    if (best == nullptr) {
      return std::nullopt;
    }
    if (std::ranges::count(servers, best->server) == 0) {
      servers.push_back(best->server);
    }
    epoch = best->until_epoch;
  }
  return servers;
}

void add_backfilling_member(const pb::ClusterMap& map, pb::Group& group, ServerId server) {
  if (find_member(group, server) == nullptr) {
    pb::Member& member = *group.add_members();
    member.set_server(server);
    member.set_state(pb::Member::BACKFILLING);
    member.set_join_epoch(map.epoch());
  }
}

void add_backfilling_members(const pb::ClusterMap& map, pb::Group& group,
                             absl::Span<const ServerId> servers) {
  for (const ServerId server : servers) {
    if (map.servers(server).is_up()) {
      add_backfilling_member(map, group, server);
    }
  }
}

void remove_member(const pb::ClusterMap& map, pb::Group& group, ServerId server) {
  auto& members = *group.mutable_members();
  const auto member = std::ranges::find(members, server, &pb::Member::server);
  std::vector<Holding> holdings = list_former_holdings(group);
  holdings.push_back({server, get_holding(*member).from_epoch, map.epoch()});
  members.erase(member);
  set_former_holdings(group, std::move(holdings));
}

void remove_down_members(const pb::ClusterMap& map, pb::Group& group) {
  for (int index = group.members_size() - 1; index >= 0; --index) {
    if (const ServerId server = group.members(index).server(); !map.servers(server).is_up()) {
      remove_member(map, group, server);
    }
  }
}

void forget_holdings(pb::Group& group, ServerId server) {
  std::vector<Holding> holdings = list_former_holdings(group);
  std::erase_if(holdings, [&](const Holding& holding) { return holding.server == server; });
  set_former_holdings(group, std::move(holdings));
}

void extend_holdings(pb::Group& group, Epoch unused_epoch) {
  std::vector<Holding> holdings = list_former_holdings(group);
  for (Holding& holding : holdings) {
    if (holding.until_epoch == unused_epoch) {
      holding.until_epoch = group.epoch();
    }
  }
  set_former_holdings(group, std::move(holdings));
}

void drop_redundant_holdings(pb::Group& group) {
  if (!group.has_former_member() && group.holdings().empty()) {
    return;
  }
  std::vector<Holding> holdings = list_holdings(group);
  const auto is_full_member = [&](ServerId server) {
    const pb::Member* member = find_member(group, server);
    return member != nullptr && is_full_copy(*member);
  };
  for (size_t index = holdings.size() - group.members_size(); index-- > 0;) {
    const Holding& holding = holdings[index];
    if (holding.from_epoch >= holding.until_epoch || is_full_member(holding.server) ||
        is_redundant(holding, holdings)) {
      holdings.erase(holdings.begin() + static_cast<ptrdiff_t>(index));
    }
  }
  holdings.resize(holdings.size() - group.members_size());
  set_former_holdings(group, std::move(holdings));
}

}  // namespace flowdisk
