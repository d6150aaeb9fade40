#include "server/membership/membership.h"

#include <fmt/ranges.h>

#include "placement/voluntary_eviction.h"
#include "server/membership/admission.h"

namespace flowdisk {
namespace {

constexpr Duration kConfirmationInterval = 2s;
/// A slow server on leave may miss the failure timeout, and no request waits for it.
constexpr Duration kAbsentServerTimeout = 5s;

}  // namespace

Membership::Membership(const ServerContext& context, Network& network, MetadataStore& metadata,
                       PeerMonitor& monitor, const SpeedMonitor& speed, Callbacks callbacks)
    : context_(context),
      monitor_(monitor),
      list_finished_groups_(std::move(callbacks.list_finished_groups)),
      prober_(context, network, monitor, speed.get_network_probe()),
      links_(context, monitor, prober_, std::move(callbacks.survey_hosts)),
      join_policy_(context, monitor, speed),
      committer_(context, metadata, monitor, tree_, relay_) {
  monitor_.get_own_report().set_can_commit(true);
}

void Membership::handle_map() {
  tree_.send_map(/*is_own_commit=*/false);
  request_review();
}

void Membership::prepare_stop(Task on_ready) {
  planned_stop_.start(std::move(on_ready));
  request_review();
}

Result<> Membership::handle_message(ServerId sender, pb::PeerMessage& message) {
  if (message.has_report()) {
    monitor_.get_contact(sender).is_child = true;
    relay_.relay_report(message.report());
  } else if (message.has_statuses()) {
    statuses_.handle_statuses(message.statuses());
  } else if (message.has_map_difference()) {
    monitor_.offer_map_difference(sender, message.map_difference());
  } else if (message.has_map()) {
    FLOWDISK_RETURN_IF_ERROR(validate_cluster_map(message.map()));
    context_.maps.offer_map(std::move(*message.mutable_map()));
  }
  return {};
}

std::string Membership::describe_problem() const {
  std::vector<std::string_view> names;
  for (const ServerId server : monitor_.list_up_neighbors()) {
    if (prober_.drops_large_packets(server)) {
      names.push_back(context_.maps.get_map().servers(server).name());
    }
  }
  return names.empty() ? ""
                       : fmt::format("its links to {} drop large packets; check the MTU",
                                     fmt::join(names, ", "));
}

void Membership::review() {
  pb::PeerHeartbeatReply& own_report = monitor_.get_own_report();
  own_report.set_can_commit(committer_.reaches_etcd() && own_report.slowness().empty() &&
                            !is_departing(context_.maps.get_own_entry()));
  own_report.clear_reserved_units();
  if (std::ranges::any_of(context_.maps.get_map().servers(), is_on_leave)) {
    own_report.set_reserved_units(get_reserved_units(context_.device.get_load()));
  }
  if (tree_.update_parent()) {
    relay_.resend_reports();
  }
  relay_.submit_own_report(create_report());
  committer_.request_review();
}

pb::MembershipReport Membership::create_report() {
  pb::MembershipReport report;
  report.set_server(context_.maps.get_own_id());
  report.set_incarnation(context_.maps.get_incarnation());
  report.set_eviction_count(context_.maps.get_own_entry().eviction_count());
  join_policy_.update_state();
  links_.observe_links(report);
  if (context_.maps.is_up()) {
    up_time_ = context_.loop.now();
    add_own_state(report);
  } else {
    healthy_time_ = context_.loop.now();
  }
  if (planned_stop_.is_started()) {
    planned_stop_.add_leave_request(report);
  } else if (!context_.maps.is_up() && (context_.maps.get_own_entry().is_up() || confirm_map()) &&
             !links_.is_isolated()) {
    join_policy_.add_offer(report);
  }
  return report;
}

bool Membership::confirm_map() {
  const auto is_confirmed_within = [&](Duration age) {
    return context_.maps.get_confirmation_time() > std::max(up_time_, context_.loop.now() - age);
  };
  if (!is_confirmed_within(kConfirmationInterval) && !std::exchange(is_confirming_, true)) {
    context_.maps.propose([] { return std::optional<pb::ClusterMap>(); },
                          [this] {
                            is_confirming_ = false;
                            request_review();
                          });
  }
  return is_confirmed_within(2 * kConfirmationInterval);
}

void Membership::add_own_state(pb::MembershipReport& report) {
  const Time now = context_.loop.now();
  if (monitor_.get_device_problem().empty()) {
    healthy_time_ = now;
  }
  add_device_fault({monitor_.get_device_problem(), monitor_.is_device_stuck()}, now - healthy_time_,
                   report);
  report.set_is_device_late(context_.device.get_statistics().oldest_job_age >= kHealthyJobAge);
  report.set_slowness(monitor_.get_own_report().slowness());
  join_policy_.add_leave_request(report);
  report.set_resets_eviction_count(join_policy_.has_outlasted_evictions());
  for (const ServerId server : monitor_.get_neighbors()) {
    const PeerState& peer = monitor_.get_peer(server);
    const bool is_silent = peer.reply_time != Time::min() &&
                           peer.reply_time < monitor_.get_round_time() - kAbsentServerTimeout;
    if (is_out_on_leave(context_.maps.get_map().servers(static_cast<int>(server))) &&
        (peer.has_exited || is_silent || !peer.reply.device_problem().empty())) {
      report.add_failed_absent_servers(server);
    }
  }
  for (const GroupId group : list_finished_groups_()) {
    pb::PromotionRequest& request = *report.add_promotions();
    request.set_group(group);
    request.set_revision(context_.maps.get_map().groups(static_cast<int>(group)).revision());
  }
  if (!report.promotions().empty()) {
    monitor_.record_durable_write();
    encode_position(context_.positions.get_written_position(), report.mutable_position());
  }
}

}  // namespace flowdisk
