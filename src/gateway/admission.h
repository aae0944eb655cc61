#pragma once

#include <optional>
#include <string>

#include "base/random.h"
#include "gateway/load_meter.h"
#include "gateway/request_class.h"

namespace listcast::gateway {

// What a new member is assumed to cost until the measured load includes it. Sans-I/O.
class LoadReservation {
 public:
  // The gateway has admitted the member.
  void start(TimePoint now);
  // Its media can flow from `now` on.
  void note_connection(TimePoint now);
  // Returns what the member will add to the measured load. `call_size` is 0 while it is unknown.
  // The others are assumed to send video if the member does.
  Utilization get_utilization(TimePoint now, size_t call_size, bool sends_video) const;

 private:
  // When the measured load starts to include the member.
  TimePoint media_time_;
};

// Decides which new connections fit a media thread (journal/gateway-admission.md). Sans-I/O.
class Admission {
 public:
  struct State {
    Load load;
    // The members that the VideoScheduler limits.
    size_t limited_member_count = 0;
    // Includes the joins that have started.
    size_t member_count = 0;
    size_t standby_count = 0;
    // The other gateways over which those of this site spread their browsers' standbys.
    size_t peer_count = 0;
    // The sum over all LoadReservations.
    Utilization reservation;
  };

  struct Refusal {
    std::string reason;
    // Whether the request may fit as soon as earlier ones are measured or served.
    bool is_transient = false;
  };

  // Of the jobs that are at least as urgent as a request. It is about 0.5 s of work for a worker
  // that shares a saturated processor.
  static constexpr size_t kMaxWaitingJobCount = 128;
  // How long a join may wait while its refusal is transient.
  static constexpr Duration kMaxJoinWait = 400ms;

  // Call it about every 100 ms.
  void set_state(const State& state) { state_ = state; }
  const State& get_state() const { return state_; }

  // Returns why the gateway sheds video or delays audio.
  std::optional<std::string> find_overload() const;
  // `waiting_job_count` is the result of HandshakeWorker::count_waiting_jobs for `request_class`.
  std::optional<Refusal> check_request(RequestClass request_class, size_t waiting_job_count) const;
  // Both count a connection until the next set_state includes it.
  void add_member();
  void add_standby() { ++state_.standby_count; }

  // Returns when a refused browser should ask again. Browsers that were refused together return one
  // by one.
  static Duration draw_retry_delay(Random& random) { return random.draw_duration(1s, 3s); }

 private:
  bool is_audio_late() const;
  // Returns the audio utilization after the failure of one other gateway.
  double predict_failover_load(double reserved_utilization, size_t standby_count) const;
  std::optional<std::string> find_join_obstacle(const Utilization& reservation) const;

  State state_;
};

}  // namespace listcast::gateway
