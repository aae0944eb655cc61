#pragma once

#include "client/rate/capacity_estimator.h"
#include "client/rate/pacer.h"

namespace listcast::client {

// Sends one probe at a time: a burst that builds a queue, and then the estimated rate for as long
// as the probe lasts. The longer the link stays busy, the less jitter matters to the measured rate.
class UplinkProber {
 public:
  UplinkProber(Pacer& pacer, const PeerTable& peers, const AttachmentSet& attachments)
      : pacer_(pacer), peers_(peers), attachments_(attachments) {}

  // `sent_bytes` is the total that the client has sent.
  void start_probe(TimePoint now, const Probe& probe, uint64_t sent_bytes);
  void stop_probe() { next_deadline_ = kNever; }
  bool is_probing() const { return next_deadline_ != kNever; }

  void handle_timeout(TimePoint now, uint64_t sent_bytes);
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  // Returns the next in turn of the sessions that carry this client's media, or null.
  link::Session* select_session();

  Pacer& pacer_;
  const PeerTable& peers_;
  const AttachmentSet& attachments_;
  Probe probe_;
  TimePoint start_time_;
  uint64_t start_bytes_ = 0;
  size_t step_count_ = 0;
  size_t session_index_ = 0;
  TimePoint next_deadline_ = kNever;
};

}  // namespace listcast::client
