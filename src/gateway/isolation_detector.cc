#include "gateway/isolation_detector.h"

#include "telemetry/delay_meter.h"

namespace listcast::gateway {
namespace {

// A browser moves after such a silence, whereas one that exits closes both its connections at once.
constexpr Duration kMinFailoverSilence = 250ms;
// A later close can be the timeout of a browser that no longer runs.
constexpr Duration kMaxFailoverSilence = 10s;
// One cut ends the media of all browsers within this time.
constexpr Duration kMaxCutDuration = 1s;

}  // namespace

void ConnectivitySample::merge_sample(const ConnectivitySample& other) {
  relay_silence = std::max(relay_silence, other.relay_silence);
  browser_receive_time = std::max(browser_receive_time, other.browser_receive_time);
  departures.insert(departures.end(), other.departures.begin(), other.departures.end());
}

void IsolationDetector::add_round(TimePoint now, const ConnectivitySample& sample,
                                  Duration max_delay, const telemetry::CallSet& calls) {
  if (sample.relay_silence < kMinFailoverSilence) {
    relay_silence_.reset();
  } else if (!relay_silence_) {
    relay_silence_ = {now - sample.relay_silence, calls};
  }
  if (relay_silence_ || max_delay >= telemetry::kSlowDelay) disturbance_time_ = now;

  browser_receive_time_ = std::max(browser_receive_time_, sample.browser_receive_time);
  for (const Departure& departure : sample.departures) {
    browser_receive_time_ = std::max(browser_receive_time_, departure.receive_time);
    const Duration silence = departure.close_time - departure.receive_time;
    if (silence >= kMinFailoverSilence && silence <= kMaxFailoverSilence &&
        disturbance_time_ < departure.receive_time - kMaxCutDuration) {
      witnesses_.push_back(departure);
    }
  }
  std::erase_if(witnesses_, [&](const Departure& witness) {
    return witness.receive_time < browser_receive_time_ - kMaxCutDuration;
  });
}

std::optional<IsolationDetector::Isolation> IsolationDetector::find_relay_isolation(
    TimePoint now) const {
  return relay_silence_ && now - relay_silence_->start_time >= kMinSilence ? relay_silence_
                                                                           : std::nullopt;
}

std::optional<IsolationDetector::Isolation> IsolationDetector::find_browser_isolation(
    TimePoint now) const {
  // The browsers of one host share a home link.
  const auto has_other_host = [&](const Departure& witness) {
    return witness.address.get_host() != witnesses_.front().address.get_host();
  };
  if (now - browser_receive_time_ < kMinSilence || std::ranges::none_of(witnesses_, has_other_host))
    return std::nullopt;
  Isolation isolation{browser_receive_time_};
  for (const Departure& witness : witnesses_)
    telemetry::insert_call(witness.member.call, isolation.calls);
  return isolation;
}

}  // namespace listcast::gateway
