#pragma once

#include <deque>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "monitor/link_log.h"

namespace listcast::monitor {

// All times in this file are Unix seconds on the monitor's clock.
struct PollAnswer {
  Period request;
  // The start time of the relay's process: on its own clock, which identifies it, and on ours.
  double process_id = 0;
  double process_started_at = 0;
  bool is_draining = false;
  std::vector<CallId> calls;  // Whose media it carries
  // False for a gateway, and for the only relay of a cluster.
  bool has_neighbors = true;
  // It drains, but has promised to run for this long, because `calls` have not left it.
  double exit_delay_s = 0;
};

// A time in which a relay did not answer the monitor, or was restarted.
struct Outage {
  // The relay's last answer before it, if any.
  double last_answer_at = -std::numeric_limits<double>::infinity();
  double started_at = 0;
  std::optional<double> ended_at;
  // It began right after the last answer, so that answer's calls and drain state apply to it.
  bool is_start_observed = false;
  // The relay was draining, according to its last answer or to a neighbor.
  bool is_planned = false;
  // It began before the relay could have completed its drain.
  bool interrupts_drain = false;
  std::vector<CallId> calls;  // Of the last answer
  std::string error;
  size_t failed_poll_count = 0;
  double last_failed_poll_at = 0;
  // One of its first polls was refused, by the host or by a firewall.
  bool is_port_closed = false;
  // Another process answered after it.
  bool is_restart = false;
  // It ended with the relay's removal, which counts as a restart but does not prove one.
  bool is_removal = false;
  // A neighbor has reported a silence that began with it.
  bool has_silence = false;
  // A neighbor kept hearing the relay, so only the monitor lost it.
  bool is_heard = false;
  // The relay itself failed, and not only the monitor's path to it.
  bool is_confirmed = false;
  // It has been taken as a failure, and the relay's return or its drain has since disproved that.
  bool is_refuted = false;
  // Unlike is_refuted, it lasts beyond take_outages.
  bool was_refuted = false;
  // The relay failed for only a part of it, which is another outage.
  bool has_nested_failure = false;
  // Only the neighbors observed it, within an outage of the monitor's path.
  bool is_nested = false;
  bool has_changed = true;

  // One failed poll may be this monitor's own pause.
  bool is_reportable() const {
    return failed_poll_count >= 2 || ((is_confirmed || is_refuted) && ended_at);
  }
  bool may_interrupt_calls() const { return is_start_observed && !is_planned; }
  bool interrupts_calls() const { return is_confirmed && may_interrupt_calls(); }
};

enum class Cause : uint8_t {
  kUndecided,  // Until further polls of the relay or of its neighbors
  kRelay,      // Or the gateway, in its own log
  kOther,
};

// One relay's recent crashes, restarts and stalls. Its neighbors see only a silent link, so this
// decides whether their reports name the relay or the link. A relay has failed if its process was
// replaced, if it reports a stall, or if all its neighbors lost it. Sans-I/O.
class OutageLog {
 public:
  OutageLog(std::string name, const LinkLog& links) : name_(std::move(name)), links_(links) {}

  void record_answer(PollAnswer answer);
  void record_failure(double request_at, const std::string& error, bool is_port_closed);
  // Ends the current outage of a node that answers, but rejects the poll.
  void record_rejection(double now);
  // Takes the node's own `slow` verdict, or a gateway's `loss` verdict. Only short delays follow
  // `last_stall_at`.
  void record_slowdown(const Period& period, double max_delay_s, bool has_kernel_drops = false,
                       std::optional<double> last_stall_at = {});
  // Ends the current outage of a relay that has left the cluster file. `is_running` says that it
  // has answered on another port since its polls failed.
  void record_removal(double now, bool is_running = false);

  // Explains a neighbor's `silence` from the relay. If that outlasts the relay's failure, returns
  // kOther and moves its start to the end of the failure.
  Cause explain_silence(Period& silence);
  // Explains why a neighbor began to send the relay's packets elsewhere at `time`.
  Cause explain_failover(double time);
  // The same for missing datagrams on a gateway's link, which a short delay does not explain.
  Cause explain_loss(double time) { return explain_disruption(time, /*is_loss=*/true); }
  // Whether `silence` on a gateway's link began outside any outage, and has lasted longer than a
  // slowdown at its start can explain.
  bool outlasts_slowdowns(const Period& silence) const;

  // Whether the relay is known to have run at `time`, without a stall.
  bool was_running(double time) const;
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
    bool has_kernel_drops = false;
    double last_stall_at = 0;
  };

  bool has_open_outage() const { return !outages_.empty() && !outages_.back().ended_at; }
  Outage& open_outage(double started_at);
  void close_outage(double ended_at);
  // Whether the polls after its end can no longer change what `outage` was.
  bool is_settled(const Outage& outage) const;
  bool has_stall(double time, double min_delay_s) const;
  bool has_failed(const Outage& outage, const NeighborEvidence& evidence) const;
  void review_outage(Outage& outage);
  // Refutes those within `poll_outage` that a neighbor's later report contradicts.
  void review_inferred_outages(const Outage& poll_outage);
  void add_nested_calls(Outage& outage) const;
  void review_outages();
  // Both explain an event in a time in which the monitor could not poll the relay. They return
  // kOther if `outage` does not explain it.
  Cause explain_unobserved_silence(Outage& outage, Period& silence);
  Cause explain_unobserved_failover(const Outage& outage, double time);
  Cause explain_disruption(double time, bool is_loss);
  // Whether the node cannot report on `time` any more, although its neighbors heard it then.
  bool is_report_overdue(double time, double deadline) const;
  void add_inferred_outage(const Period& period, const Outage& poll_outage);

  std::string name_;
  const LinkLog& links_;
  std::optional<PollAnswer> last_answer_;
  // The relay has reported every stall that began before settled_at_.
  double settled_at_ = 0;
  double settling_answer_at_ = 0;
  bool is_removed_ = false;
  std::deque<Outage> outages_;
  // The failures that only the neighbors observed.
  std::deque<Outage> inferred_outages_;
  std::deque<Slowdown> slowdowns_;
  // In whole seconds.
  std::set<double> failover_times_;
};

}  // namespace listcast::monitor
