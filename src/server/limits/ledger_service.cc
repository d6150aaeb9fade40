#include "server/limits/ledger_service.h"

#include "placement/ledger_group.h"
#include "protocol/client.pb.h"

namespace flowdisk {
namespace {

constexpr Duration kExpiryInterval = 100ms;
constexpr Duration kHistoryLifetime = kAccountLifetime + kLedgerWindow;
constexpr size_t kMaxTokenBytes = 32;

}  // namespace

LedgerService::LedgerService(EventLoop& loop, const MapReplica& maps, AccessControl& access)
    : loop_(loop), maps_(maps), access_(access) {
  handle_map();
}

void LedgerService::handle_map() {
  update_complete_epoch();
  recent_maps_.emplace_back(loop_.now(), maps_.get_map().epoch());
  for (GroupId group = 0; group < static_cast<GroupId>(maps_.get_map().groups_size()); ++group) {
    const pb::Member* member = maps_.find_own_member(group);
    if (member == nullptr) {
      continue;
    }
    if (const Epoch epoch = get_process_join_epoch(*member); joins_[group].epoch != epoch) {
      joins_[group] = {epoch};
    }
    if (joins_[group].epoch <= kFirstEpoch) {
      joins_[group].unknown_end_time = Time::min();
    } else if (is_full_copy(*member)) {
      handle_fences(group);
    }
  }
}

// A source sends its fences only in the present group epoch, so it has left the earlier ones.
void LedgerService::handle_fences(GroupId group) {
  std::optional<Time>& end_time = joins_.at(group).unknown_end_time;
  end_time = end_time.value_or(loop_.now() + kHistoryLifetime);
}

void LedgerService::update_complete_epoch() {
  const Time end_time = loop_.now() - kHistoryLifetime;
  for (; !recent_maps_.empty() && recent_maps_.front().first <= end_time;
       recent_maps_.pop_front()) {
    complete_epoch_ = recent_maps_.front().second;
  }
}

void LedgerService::handle_draws(const std::shared_ptr<InboundConnection>& connection,
                                 const pb::LedgerMessage& message) {
  if (access_.get_secret().empty()) {
    return;
  }
  PolicyMemberCache& members = access_.get_policy_members();
  const std::string& host = connection->host_name;
  for (const pb::LedgerDraw& draw : message.draws()) {
    if (members.is_member(host, draw.ledger_token())) {
      continue;
    }
    const auto own_ledger = policies_.find({draw.ledger_token(), host});
    if (own_ledger == policies_.end() || !own_ledger->second.owners.contains(draw.account())) {
      // The host may have just got a disk of the policy.
      return members.request_update(host,
                                    [this, weak_connection = std::weak_ptr(connection), message] {
                                      if (const auto open_connection = weak_connection.lock()) {
                                        apply_draws(open_connection, message);
                                      }
                                    });
    }
    members.request_update(host, nullptr);
  }
  apply_draws(connection, message);
}

void LedgerService::apply_draws(const std::shared_ptr<InboundConnection>& connection,
                                const pb::LedgerMessage& message) {
  update_complete_epoch();
  const pb::ClusterMap& map = maps_.get_map();
  pb::LedgerMessage answer;
  for (const pb::LedgerDraw& draw : message.draws()) {
    const GroupId group_id = select_ledger_group(map, draw.ledger_token());
    const pb::Group& group = map.groups(static_cast<int>(group_id));
    const pb::Member* own_member = maps_.find_own_member(group_id);
    const Join* join = own_member != nullptr ? &joins_.at(group_id) : nullptr;
    // Like a write, a draw waits until a new member has the fences.
    Policy* policy =
        join != nullptr && join->unknown_end_time && group.epoch() == draw.group_epoch()
            ? open_account(draw, connection->host_name)
            : nullptr;
    if (policy == nullptr) {
      continue;
    }
    policy->owners.at(draw.account()).connection = connection;
    const bool is_primary = select_ledger_primary(group).server() == own_member->server();
    LimitLedger& ledger = policy->ledger;
    if (std::exchange(policy->join_epoch, join->epoch) != join->epoch) {
      ledger.reset_history(*join->unknown_end_time);
    }
    if (!is_primary && draw.has_history()) {
      ledger.adopt_history(draw.history(), loop_.now());
    }
    ledger.set_rates(policy->rates.select_rates(draw, access_.get_secret(), loop_.now()));
    ledger.apply_draw(draw, is_primary, loop_.now());
    grant_requests(*policy, draw.account());
    pb::LedgerReceipt& receipt = *answer.add_receipts() = ledger.make_receipt(draw.account());
    if (is_primary && std::ranges::any_of(group.members(), [this](const pb::Member& member) {
          return get_process_join_epoch(member) > complete_epoch_;
        })) {
      *receipt.mutable_history() = ledger.make_history(loop_.now());
    }
  }
  send_receipts(*connection, std::move(answer));
}

LedgerService::Policy* LedgerService::open_account(const pb::LedgerDraw& draw,
                                                   const std::string& host_name) {
  const bool is_member = access_.get_policy_members().is_member(host_name, draw.ledger_token());
  const std::pair key(draw.ledger_token(), is_member ? std::string() : host_name);
  const auto existing = policies_.find(key);
  if (existing != policies_.end() && existing->second.owners.contains(draw.account())) {
    return &existing->second;
  }
  if (draw.ledger_token().size() > kMaxTokenBytes ||
      account_counts_[host_name] == kMaxHostAccountCount) {
    return nullptr;
  }
  ++account_counts_[host_name];
  Policy& policy = policies_[key];
  policy.owners[draw.account()].host_name = host_name;
  if (!policy.grant_timer) {
    policy.grant_timer.emplace(loop_, [this, &policy] { grant_requests(policy, std::nullopt); });
  }
  expiry_timer_.start_no_later_than(loop_.now() + kExpiryInterval);
  return &policy;
}

void LedgerService::grant_requests(Policy& policy,
                                   std::optional<LimitLedger::AccountId> answered_id) {
  for (const LimitLedger::AccountId id : policy.ledger.grant_requests(loop_.now())) {
    if (const auto connection = policy.owners.at(id).connection.lock();
        connection && id != answered_id) {
      pb::LedgerMessage message;
      *message.add_receipts() = policy.ledger.make_receipt(id);
      send_receipts(*connection, std::move(message));
    }
  }
  if (const std::optional<Time> grant_time = policy.ledger.get_next_grant_time()) {
    policy.grant_timer->start_no_later_than(*grant_time);
  }
}

void LedgerService::send_receipts(InboundConnection& connection, pb::LedgerMessage receipts) const {
  receipts.set_map_epoch(maps_.get_map().epoch());
  pb::ClientMessage message;
  *message.mutable_ledger() = std::move(receipts);
  connection.send(MessageType::kClient, message);
}

void LedgerService::expire_accounts() {
  for (auto& [key, policy] : policies_) {
    for (const LimitLedger::AccountId id : policy.ledger.expire_accounts(loop_.now())) {
      --account_counts_[policy.owners.extract(id).mapped().host_name];
    }
    grant_requests(policy, std::nullopt);
  }
  std::erase_if(account_counts_, [](const auto& entry) { return entry.second == 0; });
  std::erase_if(policies_, [](const auto& entry) { return entry.second.ledger.is_empty(); });
  if (!policies_.empty()) {
    expiry_timer_.start_after(kExpiryInterval);
  }
}

}  // namespace flowdisk
