#include "lab/check/first_media.h"

#include <fmt/format.h>

#include "lab/check/membership_metrics.h"

namespace listcast::lab::check {
namespace {

using history::MediaRecord;
using history::RecordKind;

// A participant that leaves within this time, before it has heard everyone, is omitted.
constexpr int64_t kMinStayNs = 5 * kSecond;

std::span<const MediaRecord> get_records(const RunModel& model, const Member& member) {
  const auto& records = model.get_history().get_media_records();
  const auto entry = records.find(member.incarnation);
  if (entry == records.end()) return {};
  return entry->second;
}

// Returns when `member` next leaves or stops, from `from_ns` on. The end of the media counts too.
int64_t get_stop_time(const RunModel& model, const Member& member, int64_t from_ns) {
  const IntervalSet downtime =
      model.get_faults().get_downtime(member.get_participant()).intersect({from_ns, kNever});
  return std::min({member.end_ns, downtime.is_empty() ? kNever : downtime.begin()->from,
                   convert_seconds(model.get_scenario().duration_s)});
}

// Returns when `joiner` first got audio from `sender`, or nothing if it did not have to.
std::optional<int64_t> find_first_audio(const RunModel& model, const Member& joiner,
                                        const Member& sender) {
  const int64_t request_ns = joiner.join_request_ns;
  const std::span<const MediaRecord> sends = get_records(model, sender);
  const auto first_send = std::ranges::find_if(sends, [](const MediaRecord& record) {
    return record.kind == RecordKind::kSend && (record.argument & history::kSendIsVideo) == 0;
  });
  int64_t stop_ns = std::min(get_stop_time(model, sender, request_ns), sender.removal_ns);
  if (first_send == sends.end() || first_send->time_ns > request_ns || stop_ns <= request_ns ||
      sender.get_participant() == joiner.get_participant()) {
    return {};
  }
  for (const Operation& operation : joiner.operations) {
    if (operation.request.kind == history::RequestKind::kSourceLeave &&
        operation.request.source == sender.get_participant()) {
      stop_ns = std::min(stop_ns, operation.request.time_ns);
    }
  }
  const std::span<const MediaRecord> deliveries = get_records(model, joiner);
  const auto delivery = std::ranges::find_if(deliveries, [&](const MediaRecord& record) {
    return record.kind == RecordKind::kDelivery && record.argument == sender.member_id &&
           record.track == first_send->track;
  });
  const int64_t delivery_ns = delivery == deliveries.end() ? kNever : delivery->time_ns;
  const bool has_left_first =
      stop_ns < delivery_ns && stop_ns < get_stop_time(model, joiner, request_ns);
  return has_left_first ? std::nullopt : std::optional(delivery_ns);
}

}  // namespace

std::optional<double> get_first_media_ms(const RunModel& model, const Member& joiner) {
  std::optional<int64_t> done_ns;
  for (const Member* sender : model.get_call_members(joiner.call->call)) {
    done_ns = std::max(done_ns, find_first_audio(model, joiner, *sender));
  }
  const int64_t request_ns = joiner.join_request_ns;
  const int64_t stop_ns = get_stop_time(model, joiner, request_ns);
  if (!done_ns || (stop_ns < *done_ns && stop_ns < request_ns + kMinStayNs)) return {};
  if (*done_ns == kNever && !joiner.majority_exemption.contains(stop_ns)) return kInfinity;
  return get_wait_ms({request_ns, *done_ns == kNever ? stop_ns : *done_ns},
                     joiner.majority_exemption);
}

Measurement measure_first_media(const RunModel& model, const Expectation& expectation) {
  const Interval window = model.get_window(expectation);
  Measurement result;
  std::vector<double> waits_ms;
  for (const Member& member : model.get_members()) {
    if (!is_admitted(expectation.filter, member) || !window.contains(member.join_request_ns))
      continue;
    const std::optional<double> wait_ms = get_first_media_ms(model, member);
    if (!wait_ms) continue;
    waits_ms.push_back(*wait_ms);
    result.keep_maximum(*wait_ms, [&] {
      return fmt::format("maximum {:.1f} ms, the join at {:.3f} s of {}", *wait_ms,
                         to_seconds(member.join_request_ns), format_member(member));
    });
  }
  result.value = get_percentile(std::move(waits_ms), 99);
  return result;
}

}  // namespace listcast::lab::check
