#pragma once

#include <deque>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace listcast::monitor {

// All times in this file are Unix seconds on the monitor's clock.
struct Period {
  double start = 0;
  double end = 0;
};

struct PollAnswer {
  Period request;
  // The start time of the relay's process: on its own clock, which identifies it, and on ours.
  double process_id = 0;
  double process_started_at = 0;
  bool is_draining = false;
  std::vector<CallId> calls;  // Whose media it carries
};

// A time in which a relay did not answer the monitor, or was restarted.
struct Outage {
  // The relay's last answer before it, if any.
  double last_answer_at = -std::numeric_limits<double>::infinity();
  double started_at = 0;
  std::optional<double> ended_at;
  // The relay was draining.
  bool is_planned = false;
  std::vector<CallId> calls;  // Of the last answer
  std::string error;
  size_t failed_poll_count = 0;
  // The relay itself failed, and not only the monitor's path to it: its port was closed, its
  // process was replaced, or a neighbor lost it at the same time.
  bool is_confirmed = false;
  bool has_changed = true;

  // One failed poll may be this monitor's own pause.
  bool is_reportable() const { return failed_poll_count >= 2 || (is_confirmed && ended_at); }
  bool interrupts_calls() const { return is_confirmed && !is_planned; }
};

enum class Cause : uint8_t {
  kUndecided,  // Until the relay answers or fails further polls
  kRelay,      // Or the gateway, in its own log
  kOther,
};

// One relay's recent crashes, restarts and stalls. Its neighbors see only a silent link, so this
// decides whether their reports name the relay or the link. Sans-I/O.
class OutageLog {
 public:
  void record_answer(PollAnswer answer);
  void record_failure(double request_at, const std::string& error, bool is_port_closed);
  // Takes the relay's own `slow` verdict.
  void record_slowdown(const Period& period, double max_delay_s);

  // Explains a neighbor's `silence` from the relay. If that outlasts the relay's failure, returns
  // kOther and moves its start to the end of the failure.
  Cause explain_silence(Period& silence);
  // Explains why a neighbor began to send the relay's packets elsewhere at `time`.
  Cause explain_failover(double time) const;

  // Returns null unless the relay has failed its last two polls.
  const Outage* find_current_outage() const;
  // Returns the current outage and those that changed since the previous call. Only a changed
  // outage has its calls.
  std::vector<Outage> take_outages();
  const std::optional<PollAnswer>& get_last_answer() const { return last_answer_; }

 private:
  struct Slowdown {
    Period period;
    double max_delay_s = 0;
  };

  bool has_open_outage() const { return !outages_.empty() && !outages_.back().ended_at; }
  Outage& open_outage(double started_at);

  std::optional<PollAnswer> last_answer_;
  // The relay has reported every stall that began before settled_at_.
  double settled_at_ = 0;
  double settling_answer_at_ = 0;
  std::deque<Outage> outages_;
  std::deque<Slowdown> slowdowns_;
};

}  // namespace listcast::monitor
