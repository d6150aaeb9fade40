// Compares `UnmetDetector` with the checker of the clients' records, on random clients and pools.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cmath>

#include "check/reservations.h"
#include "qos/control_periods.h"
#include "qos/unmet_detector.h"
#include "sim/runtime/simulation.h"

namespace flowdisk {
namespace {

enum class ClientKind : uint8_t {
  kClosedLoop,
  /// Its thread is descheduled for up to 20 ms at a time.
  kPausingLoop,
  /// Runs for up to 1.5 s, and is then idle for up to 1.5 s.
  kIntermittentLoop,
  /// Fills its queue, and waits for all replies.
  kBatchLoop,
  kEvenArrivals,
  kPoissonArrivals,
  /// Up to 400 requests arrive at once.
  kBurstArrivals,
  /// Poisson arrivals at 90% of the reservation and depth 64, with pauses and a brief slowdown.
  kPausingArrivals,
};

constexpr double kReservation = 2000;
constexpr Duration kIdleLatency = 400us;
constexpr Duration kDuration = 16s;

struct Agreement {
  /// The worst window's share of what it owed.
  double lowest_ratio = 1;
  bool is_reported = false;
};

/// A pool with a rate and a latency, either of which is worse for a while, and one client.
class RandomRun {
 public:
  RandomRun(ClientKind kind, uint64_t seed) : simulation_(seed), kind_(kind) {
    record_.info = {.reservation = static_cast<uint64_t>(kReservation),
                    .is_paced = kind >= ClientKind::kEvenArrivals,
                    .queue_depth = depth_,
                    .idle_latency_seconds = to_seconds(kIdleLatency + max_socket_delay_)};
    detector_.set_reservation(kReservation);
  }

  Agreement run_client() {
    record_.info.is_paced ? generate_arrivals() : start_loop();
    if (kind_ == ClientKind::kPausingLoop || is_busy_machine_) {
      pause_client();
    }
    simulation_.schedule_after(random_.generate_duration({6s, 8s}), [this] { slow_down_pool(); });
    Agreement agreement;
    while (get_elapsed() < kDuration + 1s) {
      simulation_.run_for(kReportInterval);
      agreement.is_reported |= detector_.evaluate_window(simulation_.now()).has_value();
    }
    for (const int16_t score : check::score_windows({.duration = to_seconds(kDuration)}, record_)) {
      if (score != check::kNotDemanding) {
        agreement.lowest_ratio = std::min(agreement.lowest_ratio, 1.0 * score / check::kWindowMet);
      }
    }
    return agreement;
  }

 private:
  double generate_between(double low, double high) {
    return std::lerp(low, high, random_.generate_fraction());
  }
  Duration generate_exponential(double mean_seconds) {
    return from_seconds(-std::log(1 - random_.generate_fraction()) * mean_seconds);
  }
  Duration get_elapsed() const { return simulation_.now() - start_time_; }

  void slow_down_pool() {
    const double factor = generate_between(0.2, 1.1);
    const auto restore = [this, rate = pool_rate_, latency = pool_latency_] {
      pool_rate_ = rate;
      pool_latency_ = latency;
    };
    if (random_.generate_bool(0.5)) {
      pool_rate_ = factor * kReservation;
    } else {
      pool_latency_ = std::min(0.02, depth_ / (factor * kReservation));
    }
    simulation_.schedule_after(random_.generate_duration({100ms, is_busy_machine_ ? 700ms : 8s}),
                               restore);
  }

  void pause_client() {
    resume_time_ = simulation_.now() + random_.generate_duration({3ms, 20ms});
    simulation_.schedule_at(resume_time_ + generate_exponential(is_busy_machine_ ? 0.03 : 0.2),
                            [this] { pause_client(); });
  }

  void start_loop() {
    is_looping_ = true;
    add_requests(depth_ - in_flight_count_);
    if (kind_ == ClientKind::kIntermittentLoop) {
      simulation_.schedule_after(random_.generate_duration({100ms, 1500ms}), [this] {
        is_looping_ = false;
        simulation_.schedule_after(random_.generate_duration({20ms, 1500ms}),
                                   [this] { start_loop(); });
      });
    }
  }

  void generate_arrivals() {
    add_requests(burst_size_);
    const double seconds = burst_size_ / arrival_rate_;
    simulation_.schedule_after(kind_ == ClientKind::kPoissonArrivals || is_busy_machine_
                                   ? generate_exponential(seconds)
                                   : from_seconds(seconds),
                               [this] { generate_arrivals(); });
  }

  void add_requests(uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      record_.requests.push_back({.scheduled = get_elapsed(), .length = kUnitBytes});
    }
    for (; in_flight_count_ < depth_ && sent_count_ < record_.requests.size(); ++in_flight_count_) {
      check::Request& request = record_.requests[sent_count_++];
      request.issued = get_elapsed();
      simulation_.schedule_at(
          std::max(is_busy_machine_ ? resume_time_ : Time{}, simulation_.now()) +
              random_.generate_duration({0ns, max_socket_delay_}),
          [this, &request] { serve_request(request); });
    }
  }

  void serve_request(check::Request& request) {
    detector_.record_arrival({.units = 1}, 0ns, simulation_.now());
    pool_free_time_ = std::max(pool_free_time_, simulation_.now()) + from_seconds(1 / pool_rate_);
    const Duration latency =
        from_seconds(pool_latency_ / 2) + generate_exponential(pool_latency_ / 2);
    simulation_.schedule_at(pool_free_time_ + latency, [this, &request] {
      detector_.set_loop_lag(0ns, 0ns);
      detector_.record_completion({.units = 1}, kIdleLatency + 500us, simulation_.now());
      simulation_.schedule_at(
          std::max(resume_time_,
                   simulation_.now() + random_.generate_duration({0ns, max_socket_delay_})),
          [this, &request] { receive_reply(request); });
    });
  }

  void receive_reply(check::Request& request) {
    request.completed = get_elapsed();
    request.outcome = check::Outcome::kSuccess;
    --in_flight_count_;
    const bool refills = is_looping_ && (kind_ != ClientKind::kBatchLoop || in_flight_count_ == 0);
    add_requests(refills ? depth_ - in_flight_count_ : 0);
  }

  sim::Simulation simulation_;
  Random& random_ = simulation_.get_random();
  const ClientKind kind_;
  const Time start_time_ = simulation_.now();
  const bool is_busy_machine_ = kind_ == ClientKind::kPausingArrivals;
  const uint32_t depth_ = is_busy_machine_ ? 64 : 4U << random_.generate_between(0, 4);
  const Duration max_socket_delay_ = random_.generate_duration({10us, 500us});
  const double arrival_rate_ =
      (is_busy_machine_ ? 0.9 : generate_between(0.05, 0.98)) * kReservation;
  const uint32_t burst_size_ =
      kind_ == ClientKind::kBurstArrivals ? random_.generate_between(4, 400) : 1;
  double pool_rate_ = generate_between(1.03, 3) * kReservation;
  /// The mean, in seconds.
  double pool_latency_ = std::max(to_seconds(kIdleLatency),
                                  generate_between(0, 0.6) * std::min(depth_, 16U) / kReservation);

  UnmetDetector detector_{start_time_};
  check::DiskRecord record_;
  size_t sent_count_ = 0;
  uint32_t in_flight_count_ = 0;
  bool is_looping_ = false;
  Time resume_time_;
  Time pool_free_time_;
};

struct AgreementCase {
  std::string name;
  ClientKind kind;
  /// Of the runs. The host sees the same requests from a client that the checker owes more, or
  /// less.
  double max_silent_fraction = 0;
  double max_false_fraction = 0;
};

void PrintTo(const AgreementCase& value, std::ostream* stream) { *stream << value.name; }

class DetectorAgreement : public testing::TestWithParam<AgreementCase> {};

INSTANTIATE_TEST_SUITE_P(
    Clients, DetectorAgreement,
    testing::Values(AgreementCase{"closed", ClientKind::kClosedLoop, 0.01, 0},
                    AgreementCase{"pausing", ClientKind::kPausingLoop, 0.04, 0},
                    AgreementCase{"intermittent", ClientKind::kIntermittentLoop, 0.01, 0.25},
                    AgreementCase{"batches", ClientKind::kBatchLoop, 0.01, 0.08},
                    AgreementCase{"even", ClientKind::kEvenArrivals, 0.01, 0.04},
                    AgreementCase{"poisson", ClientKind::kPoissonArrivals, 0.01, 0.06},
                    AgreementCase{"bursts", ClientKind::kBurstArrivals, 0.04, 0.25},
                    AgreementCase{"pausing-paced", ClientKind::kPausingArrivals, 0.02, 0.05}));

TEST_P(DetectorAgreement, ReportsTheMissesOfTheClientsRecord) {
  constexpr int kRunCount = 100;
  int miss_count = 0;
  int silent_count = 0;
  int false_count = 0;
  double lowest_silent_ratio = 1;
  for (uint64_t seed = 1; seed <= kRunCount; ++seed) {
    const auto [ratio, is_reported] = RandomRun(GetParam().kind, seed).run_client();
    miss_count += ratio < 1 ? 1 : 0;
    silent_count += ratio < 1 && !is_reported ? 1 : 0;
    false_count += ratio == 1 && is_reported ? 1 : 0;
    lowest_silent_ratio = std::min(lowest_silent_ratio, is_reported ? 1 : ratio);
  }
  fmt::print("{}: {} missed, {} silent (worst {:.3f}), {} false\n", GetParam().name, miss_count,
             silent_count, lowest_silent_ratio, false_count);
  EXPECT_GT(miss_count, kRunCount / 10);
  EXPECT_LE(silent_count, GetParam().max_silent_fraction * kRunCount);
  EXPECT_LE(false_count, GetParam().max_false_fraction * kRunCount);
}

}  // namespace
}  // namespace flowdisk
