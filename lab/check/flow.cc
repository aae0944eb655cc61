#include "lab/check/flow.h"

#include <fmt/format.h>

#include "lab/history/parallel.h"

namespace listcast::lab::check {
namespace {

using history::MediaRecord;
using history::RecordKind;
using history::RequestKind;

constexpr uint32_t kNotSent = UINT32_MAX;
// The SDK numbers a track's packets consecutively, so a larger step is a malformed history.
constexpr uint32_t kMaxSequenceStep = 1 << 20;
constexpr double kMinGapVideoFps = 15;
constexpr double kMinGapVideoLinkMbps = 20;

// A period in which the receiver was unsubscribed from the sender.
struct Unsubscription {
  int64_t leave_request_ns;
  int64_t leave_ack_ns;
  int64_t join_request_ns = kNever;
  int64_t join_ack_ns = kNever;
};

std::vector<Unsubscription> get_unsubscriptions(const Member& receiver, uint32_t source) {
  std::vector<Unsubscription> periods;
  for (const Operation& operation : receiver.operations) {
    const history::Request& request = operation.request;
    if (request.kind == RequestKind::kSourceLeave && request.source == source) {
      periods.push_back({request.time_ns, operation.ack_ns});
    } else if (request.kind == RequestKind::kSourceJoin && request.source == source) {
      for (Unsubscription& period : periods) {
        period.join_request_ns = std::min(period.join_request_ns, request.time_ns);
        period.join_ack_ns = std::min(period.join_ack_ns, operation.ack_ns);
      }
    }
  }
  periods.push_back({receiver.leave_request_ns, receiver.leave_ack_ns});
  return periods;
}

// When media is expected after a join that was acknowledged at `ack_ns`. An end that has no
// directory majority at that time may learn of the join only after it has one again.
int64_t get_expected_start(const Flow& flow, int64_t ack_ns) {
  const Interval settling{ack_ns, ack_ns + kSettleNs};
  int64_t start_ns = settling.to;
  for (const Member* end : {flow.sender, flow.receiver}) {
    for (const Interval& exemption : end->majority_exemption) {
      if (exemption.overlaps(settling)) start_ns = std::max(start_ns, exemption.to);
    }
  }
  return start_ns;
}

}  // namespace

std::span<const Packet> Flow::get_packets(const Interval& send_time) const {
  if (send_time.is_empty()) return {};
  return {std::ranges::lower_bound(packets, send_time.from, {}, &Packet::send_ns),
          std::ranges::upper_bound(packets, send_time.to, {}, &Packet::send_ns)};
}

std::string format_flow(const Flow& flow) {
  return fmt::format("{} track {} from {} to {}", flow.is_video ? "video" : "audio", flow.track,
                     flow.sender != nullptr ? format_member(*flow.sender) : "an unknown sender",
                     format_member(*flow.receiver));
}

bool is_admitted(const Filter& filter, const Flow& flow) {
  if (!is_admitted_receiver(filter, *flow.receiver)) return false;
  return flow.sender == nullptr ||
         (is_admitted_sender(filter, *flow.sender) &&
          (!filter.stream || (*filter.stream == Stream::kVideo) == flow.is_video));
}

IntervalSet exclude_faulted_time(const RunModel& model, const Filter& filter, const Flow& flow,
                                 IntervalSet send_time) {
  if (filter.exclude_faulted_flows && flow.sender != nullptr) {
    send_time.subtract(model.get_faults().get_faulted_time(flow.sender->get_participant(),
                                                           flow.receiver->get_participant()));
  }
  return send_time;
}

bool has_gap_metric(const Scenario& scenario, const Flow& flow) {
  if (flow.sender == nullptr) return false;
  if (!flow.is_video) return true;
  const auto& video = scenario.media[flow.sender->participant->media_profile].video;
  const HomeLinkClass& up = *flow.sender->home_link;
  const HomeLinkClass& down = *flow.receiver->home_link;
  return video && video->fps >= kMinGapVideoFps && up.loss_percent == 0 && down.loss_percent == 0 &&
         up.up_mbps >= kMinGapVideoLinkMbps && down.down_mbps >= kMinGapVideoLinkMbps;
}

FlowBuilder::FlowBuilder(const RunModel& model, size_t thread_count) : model_(model) {
  const std::deque<Member>& members = model.get_members();
  for (const Member& member : members) sent_tracks_[&member];
  history::run_in_parallel(thread_count, members.size(), [&](size_t index) {
    sent_tracks_.at(&members[index]) = index_sends(members[index]);
  });
}

std::span<const MediaRecord> FlowBuilder::get_records(const Member& member) const {
  const auto& records = model_.get_history().get_media_records();
  const auto entry = records.find(member.incarnation);
  if (entry == records.end()) return {};
  return entry->second;
}

FlowBuilder::SentTracks FlowBuilder::index_sends(const Member& sender) const {
  SentTracks tracks;
  for (const MediaRecord& record : get_records(sender)) {
    if (record.kind != RecordKind::kSend) continue;
    SentTrack& track = tracks[record.track];
    track.is_video = (record.argument & history::kSendIsVideo) != 0;
    if ((record.argument & history::kSendIsRejected) == 0) {
      if (track.indexes.empty()) track.first_sequence = record.sequence;
      const uint32_t offset = record.sequence - track.first_sequence;
      if (offset - track.indexes.size() > kMaxSequenceStep) {
        throw std::runtime_error(fmt::format("{} sent sequence {} of track {} out of order",
                                             format_member(sender), record.sequence, record.track));
      }
      track.indexes.resize(offset, kNotSent);
      track.indexes.push_back(track.sends.size());
    }
    track.sends.push_back(&record);
  }
  return tracks;
}

void FlowBuilder::visit_flows(const Member& receiver,
                              const std::function<void(const Flow&)>& visit) const {
  std::map<std::pair<uint32_t, uint8_t>, Records> received;
  for (const MediaRecord& record : get_records(receiver)) {
    if (record.kind != RecordKind::kSend) {
      received[{record.argument, record.track}].push_back(&record);
    }
  }
  for (const Member* sender : model_.get_call_members(receiver.call->call)) {
    if (!sender->member_id || sender->get_participant() == receiver.get_participant()) continue;
    for (const auto& [track_id, track] : sent_tracks_.at(sender)) {
      Flow flow{sender, &receiver, track_id, track.is_video};
      describe_path(flow);
      Records records;
      if (sender->call_id == receiver.call_id) {
        if (auto node = received.extract({*sender->member_id, track_id})) {
          records = std::move(node.mapped());
        }
      }
      if (records.empty() && flow.expected_time.is_empty()) continue;
      match_deliveries(track, records, flow);
      visit(flow);
    }
  }
  for (const auto& [stream, records] : received) {
    Flow flow{nullptr, &receiver, stream.second};
    match_deliveries({}, records, flow);
    visit(flow);
  }
}

void FlowBuilder::describe_path(Flow& flow) const {
  const Scenario& scenario = model_.get_scenario();
  const Member& sender = *flow.sender;
  const Member& receiver = *flow.receiver;
  flow.link_delay_ns = convert_seconds(
      (sender.home_link->delay_ms + receiver.home_link->delay_ms +
       scenario.inter_site_one_way_delay_ms[sender.participant->site][receiver.participant->site]) /
      1000);

  flow.exempt_time = sender.downtime_exemption;
  flow.exempt_time.add(receiver.downtime_exemption);
  flow.expected_time.add(
      {get_expected_start(flow, std::max(sender.join_ack_ns, receiver.join_ack_ns)),
       std::min(std::min(sender.end_ns, receiver.end_ns) - kFlightNs,
                convert_seconds(scenario.duration_s))});
  for (const Unsubscription& period : get_unsubscriptions(receiver, sender.get_participant())) {
    flow.expected_time.subtract({period.leave_request_ns - kFlightNs + 1,
                                 get_expected_start(flow, period.join_ack_ns) - 1});
  }
  flow.expected_time.subtract(flow.exempt_time);
  flow.expected_time.subtract(sender.muted_time);
}

void FlowBuilder::match_deliveries(const SentTrack& track, const Records& received, Flow& flow) {
  flow.packets.reserve(track.sends.size());
  for (const MediaRecord* send : track.sends) {
    flow.packets.push_back({send->time_ns, kNever, (send->argument & history::kSendIsRejected) != 0,
                            (send->argument & history::kSendIsKeyframe) != 0,
                            (send->argument & history::kSendIsEndOfFrame) != 0, send->size});
  }
  IntervalSet after_request;
  IntervalSet after_ack;
  if (flow.sender != nullptr) {
    for (const auto& period : get_unsubscriptions(*flow.receiver, flow.sender->get_participant())) {
      after_request.add({period.leave_request_ns + kSettleNs + 1, period.join_request_ns - 1});
      after_ack.add({period.leave_ack_ns + kSettleNs + 1, period.join_request_ns - 1});
    }
  }

  const size_t sequence_count = track.indexes.size();
  std::vector<bool> is_reported(sequence_count);
  size_t end_offset = 0;  // After the highest delivered sequence number.
  for (const MediaRecord* record : received) {
    const uint32_t offset = record->sequence - track.first_sequence;
    if (record->kind == RecordKind::kGap) {
      for (uint32_t step = 0; step < record->size; ++step) {
        if (offset + step < sequence_count) is_reported[offset + step] = true;
      }
      continue;
    }
    const uint32_t index = offset < sequence_count ? track.indexes[offset] : kNotSent;
    const auto add_violation = [&](Metric metric) {
      const int64_t time_ns = index == kNotSent ? record->time_ns : flow.packets[index].send_ns;
      flow.violations.push_back({metric, time_ns, record->sequence});
    };
    if (after_request.contains(record->time_ns)) {
      add_violation(Metric::kDeliveryAfterLeaveRequestCount);
    }
    if (after_ack.contains(record->time_ns)) add_violation(Metric::kDeliveryAfterLeaveAckCount);
    if (index == kNotSent || record->kind == RecordKind::kInvalidDelivery ||
        record->size != track.sends[index]->size ||
        record->time_ns < flow.receiver->join_request_ns) {
      add_violation(Metric::kInvalidDeliveryCount);
    } else if (flow.packets[index].is_delivered()) {
      add_violation(Metric::kDuplicateCount);
    } else {
      if (offset < end_offset) add_violation(Metric::kOutOfOrderCount);
      flow.packets[index].delivery_ns = record->time_ns;
      end_offset = std::max(end_offset, size_t{offset} + 1);
    }
  }
  for (size_t offset = 0; offset < end_offset; ++offset) {
    if (track.indexes[offset] == kNotSent) continue;
    const Packet& packet = flow.packets[track.indexes[offset]];
    if (is_reported[offset] == packet.is_delivered()) {
      flow.violations.push_back({Metric::kUnreportedGapCount, packet.send_ns,
                                 static_cast<uint32_t>(track.first_sequence + offset)});
    }
  }
}

}  // namespace listcast::lab::check
