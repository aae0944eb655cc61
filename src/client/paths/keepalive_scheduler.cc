#include "client/paths/keepalive_scheduler.h"

#include "client/common/timing_profile.h"

namespace listcast::client {
namespace {

// A standby that has reconnected after a rebinding knows an address that `primary` does not.
bool sees_same_address(const RelayPath& path, const RelayPath& primary) {
  if (path.get_reachability() != Reachability::kResponsive) return false;
  return &path == &primary ||
         (path.find_status() && primary.find_status() &&
          path.find_status()->reflexive_address == primary.find_status()->reflexive_address);
}

}  // namespace

void KeepaliveScheduler::update_schedule(TimePoint now, const RelayPath& primary,
                                         std::span<const RelayPath> paths, Duration interval) {
  const RelayPath* oldest_path = nullptr;
  TimePoint oldest_time = kNever;
  for (const RelayPath& path : paths) {
    if (!sees_same_address(path, primary)) continue;
    const TimePoint receive_time = path.find_session()->get_last_receive_time();
    confirmation_time_ = std::max(confirmation_time_, receive_time);
    if (receive_time < oldest_time) {
      oldest_path = &path;
      oldest_time = receive_time;
    }
  }
  next_deadline_ = confirmation_time_ + interval;
  // The session's own timer would send the check before the next turn.
  const bool is_check_due =
      oldest_path != nullptr && oldest_time + kTiming.pinhole_interval < next_deadline_ + interval;
  if (now >= next_deadline_) {
    link::Session& session = *primary.find_session();
    if (is_check_due && oldest_path == &primary) {
      session.request_answer(now);
    } else if (session.is_responsive()) {
      session.send_keepalive(now);
    }
    confirmation_time_ = now;
    return update_schedule(now, primary, paths, interval);
  }
  if (!is_check_due || oldest_path == &primary || standby_check_time_ > confirmation_time_) return;
  // Without an answer by the end of the turn, the keepalive follows on time.
  const TimePoint check_time =
      next_deadline_ - oldest_path->get_latest_rtt() - kTiming.answer_margin;
  if (now < check_time) {
    next_deadline_ = check_time;
    return;
  }
  oldest_path->find_session()->request_answer(now);
  standby_check_time_ = now;
}

}  // namespace listcast::client
