#include "server/device/device_queue.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "base/lifetime.h"
#include "base/object_pool.h"
#include "qos/capacity_estimator.h"
#include "qos/device_scheduler.h"
#include "qos/inflight_window.h"
#include "qos/surplus_gate.h"
#include "server/device/capacity_probe.h"
#include "server/device/index_read_meter.h"
#include "server/device/maintenance_runner.h"
#include "server/device/model_runner.h"

namespace flowdisk {
namespace {

/// The rebuild's part of a device whose server awaits its eviction. It shares with the due jobs
/// what the critical ones leave.
constexpr double kEvacuationFraction = (1 - kCriticalFraction) / 2;
/// A longer interval between the loop's iterations saves little more CPU time.
constexpr Duration kMaxDelayTolerance = 1ms;
/// A write waits for up to three intervals: at its arrival, for its commit and for the sync mark.
constexpr double kToleratedLatencyFraction = 1.0 / 8;

/// A job passes the store and the model concurrently. Each of the two has its own window.
class ScheduledDeviceQueue final : public DeviceQueue {
 public:
  ScheduledDeviceQueue(EventLoop& loop, BlockStore& store,
                       const std::optional<DeviceModelConfig>& model)
      : loop_(loop),
        store_(store),
        store_window_(model ? ModelRunner::kBackingStoreWindowOptions : InflightWindow::Options{}),
        model_(model),
        maintenance_(loop, store, *this),
        batch_timer_(loop, [this] { process_jobs(); }),
        wake_timer_(loop, [this] { process_jobs(); }) {}

  void submit(const JobTag& tag, std::unique_ptr<DeviceJob> job) override {
    if (tag.headroom.max_latency.has_value()) {
      const Duration max_latency = std::max<Duration>(1us, tag.headroom.max_latency.get_value());
      slot_rate_.record_value(loop_.now(), 1 / to_seconds(max_latency));
    }
    Entry& entry = allocate_entry(tag, std::move(job));
    if (!tag.uses_network() || gate_.try_pass(entry.tag)) {
      accept_entry(entry);
    } else {
      gate_.push(entry);
    }
  }

  void mark_overdue(DiskId flow, GroupId group) override {
    gate_.get_scheduler().mark_overdue(flow, group, loop_.now());
    scheduler_.mark_overdue(flow, group, loop_.now());
  }

  void purge_cancelled_jobs() override { purge_timer_.start_soon(); }

  void measure_capacity(Task on_done) override {
    probe_.start_probe(std::move(on_done));
    batch_timer_.start_soon();
  }

  void set_server_limit(double units) override {
    gate_.get_budget().set_estimated_capacity(std::min(units, statistics_.device_capacity_units));
  }

  void set_awaiting_eviction(bool is_awaiting) override { is_awaiting_eviction_ = is_awaiting; }

  ServerLoad get_load() const override { return load_; }
  Duration get_common_delay() const override { return gate_.get_budget().get_delay(); }

  Duration compute_delay_tolerance() const override {
    const double slot_rate = std::max(1.0, slot_rate_.get_value(loop_.now()));
    return std::min(kMaxDelayTolerance, from_seconds(kToleratedLatencyFraction / slot_rate));
  }

  DeviceStatistics get_statistics() const override {
    DeviceStatistics statistics = statistics_;
    statistics.capacity_units = get_capacity(loop_.now());
    statistics.budget_units = get_budget_units(loop_.now());
    statistics.read_capacity_units = estimator_.get_read_capacity();
    statistics.write_capacity_units = estimator_.get_write_capacity();
    statistics.index_reads_per_unit = index_reads_.compute_reads_per_unit(
        loop_.now(), due_units_.get_rate(loop_.now()), statistics_.device_capacity_units,
        store_.get_index_status().random_miss_share);
    statistics.proved_capacity_units =
        std::min(statistics.capacity_units, peak_throughput_.get_value(loop_.now()));
    if (!started_entries_.empty()) {
      const auto& oldest = static_cast<const Entry&>(started_entries_.front());
      statistics.oldest_job_age = loop_.now() - oldest.store_slot.start_time;
    }
    return statistics;
  }

  void set_maintenance_paused(bool is_paused) override { maintenance_.set_paused(is_paused); }
  void permit_mirrors() override { permits_mirrors_ = true; }

  void set_model_speed(double speed) override {
    if (model_) {
      model_->set_speed(speed);
    }
  }

 private:
  using Reason = DeviceScheduler::Reason;

  struct Entry : QueuedJob {
    std::unique_ptr<DeviceJob> job;
    Time arrival_time;
    InflightWindow::Slot store_slot;
    int pending_stage_count = 0;
    bool is_probe = false;
  };

  double get_capacity(Time now) const {
    const double device_capacity = statistics_.device_capacity_units;
    const SurplusBudget& budget = gate_.get_budget();
    return budget.is_limiting(now) ? std::min(device_capacity, budget.get_throughput(now))
                                   : device_capacity;
  }

  std::optional<double> get_budget_units(Time now) const {
    if (congestion_time_ > now - kTrendTime || gate_.get_budget().is_limiting(now)) {
      return std::min(statistics_.device_capacity_units, gate_.get_budget().get_throughput(now));
    }
    return backlog_time_ > now - kTrendTime ? std::optional(get_capacity(now)) : std::nullopt;
  }

  /// The gate holds the surplus beyond what the device does in `kAveragingTime`, which covers the
  /// round trip of a write's credit. The budget could not hold back a longer queue.
  bool has_backlog_room() const {
    const double max_units =
        std::max(kFlowWindowUnits, statistics_.device_capacity_units * to_seconds(kAveragingTime));
    // The device raises its floor only for the overdue jobs that it sees.
    const bool needs_overdue_job =
        gate_.get_scheduler().has_overdue_jobs() && !scheduler_.has_overdue_jobs();
    return (needs_overdue_job ? 0 : scheduler_.get_surplus_units()) + arriving_units_ +
               credit_units_.get_sum(loop_.now()) <
           max_units;
  }

  /// `entry` has passed the gate.
  void accept_entry(Entry& entry) {
    const JobTag& tag = entry.tag;
    entry.arrival_time = loop_.now();
    batch_timer_.start_soon();
    if (tag.credit_step == CreditStep::kRequest) {
      credit_units_.add(entry.arrival_time, tag.units);
      granted_entries_.push_back(&entry);
      return;
    }
    if (tag.credit_step == CreditStep::kPaid) {
      credit_units_.add(entry.arrival_time, -static_cast<double>(tag.units));
    }
    arrivals_.push_back(&entry);
    arriving_units_ += tag.units;
    if (!is_model_behind(entry.arrival_time)) {
      admit_arrivals(Time::max());
    }
  }

  void grant_credits() {
    for (; !granted_entries_.empty(); granted_entries_.pop_front()) {
      Entry& entry = *granted_entries_.front();
      if (!entry.job->is_cancelled()) {
        entry.job->start([] {});
      }
      finish_entry(entry);
    }
  }

  Entry& allocate_entry(const JobTag& tag, std::unique_ptr<DeviceJob> job) {
    if (free_entries_.empty()) {
      free_entries_.push_back(&entries_.emplace_back());
    }
    Entry& entry = *free_entries_.back();
    free_entries_.pop_back();
    entry.tag = tag;
    entry.tag.units = std::max(1U, tag.units);
    entry.job = std::move(job);
    entry.overdue_time.reset();
    entry.is_probe = false;
    return entry;
  }

  void finish_entry(Entry& entry) {
    entry.job->finish();
    entry.job.reset();
    free_entries_.push_back(&entry);
  }

  void finish_cancelled_jobs() {
    for (DeviceScheduler* scheduler : {&gate_.get_scheduler(), &scheduler_}) {
      for (QueuedJob* job : scheduler->list_surplus_jobs()) {
        if (auto& entry = static_cast<Entry&>(*job); entry.job->is_cancelled()) {
          scheduler->erase(entry);
          finish_entry(entry);
        }
      }
    }
  }

  void process_jobs() {
    const Time now = loop_.now();
    if (const std::optional<Time> deadline = store_window_.limit_drain(now)) {
      wake_timer_.start_no_later_than(*deadline);
    }
    // A late loop replays the model with the jobs that it had at each time. A later arrival that
    // went first would leave the simulated device idle until then (journal/scenario-runs.md).
    while (complete_model_job(now)) {
      finish_jobs();
      admit_arrivals(model_->get_time());
      start_jobs(now);
    }
    do {
      finish_jobs();
      admit_arrivals(Time::max());
      start_jobs(now);
    } while (complete_model_job(now));
    gate_.release_jobs();
    grant_credits();
    update_capacity(now);
    update_mirroring(now);
    update_load(now);
    start_wake_timer(now);
  }

  void admit_arrivals(Time end_time) {
    for (; !arrivals_.empty() && arrivals_.front()->arrival_time <= end_time;
         arrivals_.pop_front()) {
      arriving_units_ -= arrivals_.front()->tag.units;
      scheduler_.push(*arrivals_.front(), arrivals_.front()->arrival_time);
    }
  }

  bool is_model_behind(Time now) const { return model_ && model_->has_completed_job(now); }

  bool has_room(bool has_priority) const {
    return store_window_.has_room(has_priority) &&
           (!model_ || model_->get_window().has_room(has_priority));
  }

  /// Returns true while writes have to wait for maintenance to free log space.
  bool schedule_maintenance() {
    using enum DeviceScheduler::MaintenanceShare;
    const MaintenanceNeed need = store_.get_maintenance_need();
    const bool is_urgent = need == MaintenanceNeed::kUrgent;
    const bool is_log_full =
        (is_urgent || maintenance_.has_steps()) && !store_.can_accept(ExtentKind::kData);
    maintenance_.submit_steps(need);
    scheduler_.set_maintenance_share(is_log_full ? kAll : (is_urgent ? kHigh : kLow));
    return is_log_full;
  }

  void start_jobs(Time now) {
    bool is_log_full = false;
    // The check takes about 2,000 instructions, and a client's read does not change its result.
    for (bool needs_check = true; has_room(true);) {
      is_log_full = needs_check ? schedule_maintenance() : is_log_full;
      for (; !is_log_full && !held_writes_.empty(); held_writes_.pop_front()) {
        scheduler_.push(*held_writes_.front(), now);
      }
      const auto [job, reason] = scheduler_.pop(now, /*allows_surplus=*/has_room(false));
      if (job == nullptr) {
        start_probe_jobs(now);
        return;
      }
      auto& entry = static_cast<Entry&>(*job);
      needs_check = entry.tag.is_write || entry.tag.job_class != JobClass::kClient;
      if (entry.job->is_cancelled()) {
        finish_entry(entry);
      } else if (is_log_full && entry.tag.is_write && reason == Reason::kDue) {
        held_writes_.push_back(&entry);
      } else {
        start_job(entry, reason, now);
      }
    }
  }

  void start_probe_jobs(Time now) {
    while (probe_.needs_job() && has_room(false)) {
      auto [tag, job, arrival_time] = probe_.create_job();
      Entry& entry = allocate_entry(tag, std::move(job));
      entry.is_probe = true;
      entry.arrival_time = arrival_time;
      start_job(entry, Reason::kSurplus, now);
    }
  }

  void start_job(Entry& entry, Reason reason, Time now) {
    const JobTag& tag = entry.tag;
    entry.job->is_due = reason == Reason::kDue;
    if (entry.job->is_due && entry.is_in_fair_queue) {
      gate_.get_scheduler().refund_job(tag);
    }
    due_units_.add(now, entry.job->is_due ? tag.units : 0);
    entry.pending_stage_count = model_ ? 2 : 1;
    entry.store_slot = {now, tag.units, tag.is_write, reason != Reason::kSurplus};
    store_window_.acquire(entry.store_slot);
    // The store time of a maintenance job is unrelated to its units.
    entry.store_slot.is_latency_sample &= tag.job_class != JobClass::kMaintenance;
    if (model_) {
      model_->start_job(entry, entry.store_slot, entry.arrival_time);
    }
    started_entries_.push_back(entry);
    entry.job->start(move_to_pool(lifetime_.guard([this, &entry] {
      // The latency of several accesses in turn would enlarge the window.
      entry.store_slot.is_latency_sample &= entry.job->index_read_units == 0;
      store_window_.release(entry.store_slot, loop_.now());
      if (entry.job->index_read_units > 0) {
        charge_index_reads(entry);
      }
      complete_stage(entry);
      batch_timer_.start_soon();
    })));
  }

  /// The flow of a surplus job pays for them. Those of due jobs lower what admission allows.
  void charge_index_reads(Entry& entry) {
    const Time now = loop_.now();
    const InflightWindow::Slot slot{now, entry.job->index_read_units, /*is_write=*/false,
                                    entry.store_slot.has_priority};
    if (entry.job->is_due) {
      index_reads_.add_due_reads(now, slot.units);
    } else {
      scheduler_.charge_job(entry.tag, slot.units);
      if (entry.tag.uses_network()) {
        gate_.get_scheduler().charge_job(entry.tag, slot.units);
      }
    }
    if (model_) {
      ++entry.pending_stage_count;
      model_->start_job(entry, slot, now);
    } else {
      record_completion(slot);
    }
  }

  /// Returns false if the model has no job that is complete at `now`.
  bool complete_model_job(Time now) {
    if (!is_model_behind(now)) {
      return false;
    }
    const ModelRunner::Completion completion = model_->pop_completed_job();
    record_completion(completion.slot);
    complete_stage(static_cast<Entry&>(*completion.job));
    return true;
  }

  void record_completion(const InflightWindow::Slot& slot) {
    progress_.units += slot.units;
    progress_.write_units += slot.is_write ? slot.units : 0;
  }

  void complete_stage(Entry& entry) {
    if (--entry.pending_stage_count == 0) {
      completed_entries_.push_back(&entry);
    }
  }

  void finish_jobs() {
    const Time now = completed_entries_.empty() ? Time() : loop_.now();
    for (; !completed_entries_.empty(); completed_entries_.pop_front()) {
      Entry& entry = *completed_entries_.front();
      started_entries_.erase(started_entries_.iterator_to(entry));
      if (!model_) {
        record_completion(entry.store_slot);
      }
      if (entry.job->is_due) {
        gate_.get_budget().record_service_time(now, now - entry.store_slot.start_time);
      }
      if (!entry.is_probe) {
        const bool is_client = entry.tag.job_class <= JobClass::kCatchUp;
        (is_client ? statistics_.client_units : statistics_.background_units) += entry.tag.units;
      }
      finish_entry(entry);
    }
  }

  void update_capacity(Time now) {
    const bool was_probing = estimator_.is_probing();
    const bool is_device_saturated = scheduler_.get_queued_units() > 0 && !has_room(false);
    estimator_.record_progress(model_ ? model_->get_time() : now, std::exchange(progress_, {}),
                               was_probing || is_device_saturated);
    const double capacity = estimator_.get_capacity();
    const double peak_capacity = estimator_.get_peak_capacity();
    statistics_.device_capacity_units = capacity;
    statistics_.peak_capacity_units = peak_capacity;
    const double evacuation_rate = is_awaiting_eviction_ ? kEvacuationFraction * capacity : 0;
    gate_.set_min_rebuild_rate(evacuation_rate);
    const double read_capacity = estimator_.get_read_capacity();
    scheduler_.set_write_cost(estimator_.get_write_cost());
    // The scheduler's own floor is a fraction of the present speed. Overdue jobs also get the part
    // of it that a slow device has lost, on top of the critical rate too.
    const double lost_floor =
        std::clamp(kFloorFraction * (peak_capacity - capacity), 0.0, capacity / 4);
    scheduler_.set_guaranteed_rates(
        {.light = kLightFraction * read_capacity,
         .rebuild =
             (is_awaiting_eviction_ ? kEvacuationFraction : kFloorFraction / 2) * read_capacity,
         .overdue = lost_floor,
         .critical = kCriticalFraction * capacity + lost_floor});
    gate_.get_budget().set_nominal_rate(capacity / 2);
    store_window_.set_capacity(capacity, peak_capacity);
    if (model_) {
      model_->get_window().set_capacity(capacity, peak_capacity);
    }

    if (!was_probing && estimator_.is_probing()) {
      batch_timer_.start_soon();
    } else if (was_probing && !estimator_.is_probing()) {
      probe_.finish_probe();
    }
  }

  /// A mirror lowers the latency at the cost of the throughput, so a saturated device gets none.
  void update_mirroring(Time now) {
    if (scheduler_.get_queued_units() > 0 && !store_window_.has_room(false)) {
      saturation_time_ = now;
    }
    store_.allow_mirrors(permits_mirrors_ && saturation_time_ <= now - kTrendTime);
  }

  /// Overdue jobs count, because they get only the floor until the due reads leave this server.
  ShortDuration compute_urgent_backlog() const {
    const uint64_t units = scheduler_.get_urgent_units() + gate_.get_scheduler().get_urgent_units();
    const double capacity = std::max(1.0, statistics_.device_capacity_units);
    return units > 0 ? ShortDuration(from_seconds(units / capacity)) : ShortDuration{};
  }

  void update_load(Time now) {
    const double capacity = get_capacity(now);
    peak_throughput_.record_value(now, gate_.get_budget().get_throughput(now));
    load_.capacity_units = static_cast<uint32_t>(capacity);
    load_.deadline_lag_ms =
        static_cast<uint16_t>(std::min<int64_t>(scheduler_.get_deadline_lag() / 1ms, UINT16_MAX));
    load_.has_backlog = gate_.has_backlog();
    load_.urgent_backlog = compute_urgent_backlog();
    backlog_time_ = gate_.has_backlog() && !has_backlog_room() ? now : backlog_time_;
    congestion_time_ = get_common_delay() > kCongestionDelay ? now : congestion_time_;
    const double due_rate = due_units_.get_rate(now) + index_reads_.get_due_read_rate(now);
    load_.reserved_permille =
        static_cast<uint16_t>(capacity > 0 ? 1000 * std::min(1.0, due_rate / capacity) : 0);
  }

  void start_wake_timer(Time now) {
    const bool has_queued_jobs = scheduler_.get_queued_units() > 0;
    if (const auto time = model_ ? model_->get_wake_time(now, has_queued_jobs) : std::nullopt) {
      wake_timer_.start_no_later_than(*time);
    }
    if (const auto deadline = scheduler_.get_next_deadline(); deadline && has_room(true)) {
      // Completions usually come sooner. The timer matters only while the surplus jobs stall.
      wake_timer_.start_no_later_than(*deadline + kUpdateInterval);
    }
  }

  EventLoop& loop_;
  BlockStore& store_;

  std::deque<Entry> entries_;
  std::vector<Entry*> free_entries_;
  /// Submitted while the model was behind the clock, and not yet in the scheduler.
  std::deque<Entry*> arrivals_;
  uint64_t arriving_units_ = 0;
  DeviceScheduler scheduler_;
  /// Due writes that wait for log space.
  std::deque<Entry*> held_writes_;
  /// In the order of their start.
  boost::intrusive::list<QueuedJob> started_entries_;
  std::deque<Entry*> completed_entries_;
  SurplusGate gate_{
      loop_,
      {.on_release = [this](QueuedJob& job) { accept_entry(static_cast<Entry&>(job)); },
       .has_room = [this] { return has_backlog_room(); }}};
  /// Requests for credit that have passed the gate, and await their reply.
  std::deque<Entry*> granted_entries_;
  /// The credit whose data has not arrived. It decays, because a host may never send it.
  DecayingSum credit_units_{kAveragingTime};
  InflightWindow store_window_;
  std::optional<ModelRunner> model_;

  CapacityEstimator estimator_;
  /// By the model if there is one, else by the store. Not yet passed to the estimator.
  CapacityEstimator::Progress progress_;
  CapacityProbe probe_{loop_, store_, estimator_};

  DecayingSum due_units_{kTrendTime};
  IndexReadMeter index_reads_;
  RecentMaximum<double> peak_throughput_{30s};
  /// The inverse of `Headroom::max_latency`, in requests per second.
  RecentMaximum<double> slot_rate_{kTrendTime};
  ServerLoad load_{.credit_units = 512};
  Time backlog_time_ = Time::min();
  Time congestion_time_ = Time::min();
  /// When a job last waited for `store_window_`.
  Time saturation_time_ = Time::min();
  bool permits_mirrors_ = false;
  bool is_awaiting_eviction_ = false;
  DeviceStatistics statistics_;
  MaintenanceRunner maintenance_;
  Timer batch_timer_;
  Timer wake_timer_;
  Timer purge_timer_{loop_, [this] { finish_cancelled_jobs(); }};
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<DeviceQueue> create_device_queue(EventLoop& loop, BlockStore& store,
                                                 const std::optional<DeviceModelConfig>& model) {
  return std::make_unique<ScheduledDeviceQueue>(loop, store, model);
}

}  // namespace flowdisk
