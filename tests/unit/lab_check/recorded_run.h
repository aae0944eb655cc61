// A correct 30 s run of one audio call with three members, which each test damages in one way.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "lab/check/checker.h"
#include "lab/check/intervals.h"
#include "lab/history/history.h"

namespace listcast::lab::check {

// Participant, incarnation, site, relay "rN" and replica "dN" share the index N. The member ID is
// N + 10. All have joined by -4 s, and each sends 50 packets per second from -4 s to 30 s.
class RecordedRun : public ::testing::Test {
 protected:
  static constexpr uint64_t kCallId = 77;
  static constexpr int64_t kLinkDelayNs = 30 * kMillisecond;

  // A packet on its way to one receiver. `rewrite` changes its records.
  struct Transfer {
    uint32_t sender;
    uint32_t receiver;
    double send_s;
    std::vector<history::MediaRecord> records;

    bool matches(uint32_t from, uint32_t to, double from_s, double to_s) const {
      return sender == from && receiver == to && send_s >= from_s && send_s < to_s;
    }
    void report_loss() {
      records[0].kind = history::RecordKind::kGap;
      records[0].size = 1;
    }
  };

  // Participant N of `browsers` uses the gateway "gN", which prefers its own site's relay.
  explicit RecordedRun(const std::set<uint32_t>& browsers = {});

  void drop_packets(uint32_t sender, uint32_t receiver, double from_s, double to_s);
  size_t add_fault(double time_s, Fault fault, history::AppliedFault target);
  uint64_t add_request(double time_s, uint32_t incarnation, history::RequestKind kind,
                       uint32_t source = 0);
  void add_outcome(double time_s, uint32_t incarnation, uint64_t request, history::Result result,
                   uint64_t version = 0);
  // Makes participant 3 a newcomer in site 0.
  void add_newcomer();
  void add_roster(double time_s, uint32_t incarnation, uint64_t version,
                  const std::vector<uint32_t>& participants);
  void set_final_call(uint64_t version, const std::vector<uint32_t>& participants);

  history::History build_history() const;
  Report check_run(const Expectation& expectation);
  // NaN when the metric was not measured.
  double measure_metric(Metric metric, std::optional<Window> window = {}, Filter filter = {});

  Scenario scenario;
  history::History events;
  history::FinalCall final_call;
  // Then a frame has two packets, and a keyframe starts at every even second.
  bool is_video = false;
  std::vector<std::function<void(Transfer&)>> rewrites;

 private:
  uint64_t request_count_ = 0;
};

}  // namespace listcast::lab::check
