#include "client/receive/handover.h"

#include <utility>

#include "client/common/handover_duration.h"

namespace listcast::client {
namespace {

// Exceeds the time for which a gateway and a relay together hold a packet in order to batch it.
constexpr Duration kEchoDelay = 10ms;

}  // namespace

void Handover::start(TimePoint now, std::array<RelayId, 2> relays) {
  predecessor_ = {wire::get_alias(member_.id), relays[0], relays[1]};
  next_deadline_ = end_time_ = now + kHandoverDuration;
}

void Handover::pass_record(TimePoint now, MemberId sender, wire::MediaRecord record) {
  record.header.sender = sender;
  wire::MediaHeaderBuffer buffer;
  const ByteView header =
      wire::encode_media_header(wire::kDownlinkMediaRecord, record.header, buffer);
  Bytes prefix{to_integer(MessageType::kRecord)};
  prefix.insert(prefix.end(), header.begin(), header.end());
  send_message(now, {record.header.media_class, predecessor_, Payload(prefix, record.payload)});
}

bool Handover::try_defer(TimePoint now, MemberId sender, const wire::MediaHeader& header,
                         Action action) {
  const auto [entry, is_new] = barriers_.try_emplace({sender, header.track});
  Barrier& barrier = entry->second;
  if (is_new) {
    barrier.release_time = std::min(end_time_, now + kTiming.max_round_trip);
    barrier.media_class = header.media_class;
    barrier.start_sequence = header.sequence;
    request_echo(now, entry->first, barrier);
  }
  if (barrier.release_time == kNever) return header.sequence < barrier.first_sequence;
  // Without an echo, the predecessor may have delivered this packet, or later ones from the next
  // host of its sender.
  if (now < barrier.release_time && sender != member_.id)
    barrier.first_sequence = std::max(barrier.first_sequence, header.sequence + 1);
  barrier.actions.push_back(std::move(action));
  return true;
}

bool Handover::take_keyframe_need(TimePoint now, MemberId sender, TrackId track,
                                  Duration round_trip_time) {
  Barrier& barrier = barriers_.at({sender, track});
  // Most echoes need far less than half of the timeout, however distant the sender is.
  const Duration lead_time = std::min(round_trip_time, kTiming.max_round_trip / 2);
  return barrier.media_class == wire::MediaClass::kVideo &&
         (barrier.release_time == kNever || now + lead_time >= barrier.release_time) &&
         std::exchange(barrier.may_need_keyframe, false);
}

bool Handover::admit_record(MemberId sender, const wire::MediaHeader& header) {
  Tail& tail = tails_[{sender, header.track}];
  if (header.sequence >= tail.end_sequence) return false;
  tail.next_sequence = std::max(tail.next_sequence, header.sequence + 1);
  return true;
}

std::optional<wire::MediaRecord> Handover::handle_record(TimePoint now,
                                                         const wire::MediaRecord& record) {
  ByteReader reader(record.payload);
  const auto ingress = reader.read<RelayId>();
  const auto type = reader.read<MessageType>();
  if (type == MessageType::kRecord) {
    auto passed = wire::parse_media_record(wire::kDownlinkMediaRecord, reader.read_remainder());
    const bool is_media = passed && passed->header.media_class != wire::MediaClass::kControl;
    return is_predecessor() && is_media ? passed : std::nullopt;
  }
  Cut cut{{reader.read<MemberId>(), reader.read<TrackId>()},
          record.header.media_class,
          reader.read<uint64_t>()};
  if (!reader.is_valid()) return std::nullopt;
  if (type == MessageType::kBarrier && is_predecessor()) {
    Tail& tail = tails_[cut.track];
    // If this cuts a keyframe, the new decoder waits for the next.
    cut.sequence = std::max(cut.sequence, tail.next_sequence);
    tail.end_sequence = cut.sequence;
    pending_echoes_.push_back({now + kEchoDelay, cut, ingress});
    next_deadline_ = std::min(next_deadline_, now + kEchoDelay);
  } else if (const auto barrier = barriers_.find(cut.track);
             type == MessageType::kEcho && barrier != barriers_.end() &&
             barrier->second.release_time != kNever) {
    barrier->second.first_sequence = cut.sequence;
    barrier->second.may_need_keyframe = false;
    next_deadline_ = barrier->second.release_time = now;
  }
  return std::nullopt;
}

void Handover::handle_timeout(TimePoint now) {
  next_deadline_ = end_time_;
  std::erase_if(pending_echoes_, [&](const PendingEcho& echo) {
    if (now < echo.send_time) {
      next_deadline_ = std::min(next_deadline_, echo.send_time);
      return false;
    }
    send_cut(now, MessageType::kEcho, echo.cut, {member_.id, echo.relay, kNoRelay});
    return true;
  });
  for (auto& [track, barrier] : barriers_) {
    if (barrier.release_time == kNever) continue;
    if (now < barrier.release_time) {
      if (now >= barrier.request_time) request_echo(now, track, barrier);
      next_deadline_ = std::min({next_deadline_, barrier.release_time, barrier.request_time});
      continue;
    }
    barrier.release_time = kNever;
    for (const Action& action : std::exchange(barrier.actions, {})) action(now);
  }
  if (now < end_time_) return;
  barriers_.clear();
  waiting_messages_.clear();
  end_time_ = kNever;
  next_deadline_ = pending_echoes_.empty() ? kNever : pending_echoes_.front().send_time;
}

void Handover::request_echo(TimePoint now, const TrackKey& track, Barrier& barrier) {
  barrier.request_time = now + 2 * kTiming.answer_margin;
  next_deadline_ = std::min({next_deadline_, barrier.release_time, barrier.request_time});
  // In the track's class, it queues behind the track's packets at every hop.
  send_cut(now, MessageType::kBarrier, {track, barrier.media_class, barrier.start_sequence},
           predecessor_);
}

void Handover::send_cut(TimePoint now, MessageType type, const Cut& cut,
                        const wire::Receiver& receiver) {
  std::array<uint8_t, 14> message{};
  ByteWriter writer(message);
  writer.write(type);
  writer.write(cut.track.first);
  writer.write(cut.track.second);
  writer.write(cut.sequence);
  send_message(now, {cut.media_class, receiver, Payload(message)});
}

void Handover::send_message(TimePoint now, Message message) {
  waiting_messages_.push_back(std::move(message));
  send_waiting_messages(now);
}

void Handover::send_waiting_messages(TimePoint now) {
  const RelayId ingress = waiting_messages_.empty() ? kNoRelay : find_ingress();
  if (ingress == kNoRelay) return;
  for (const auto& [media_class, receiver, payload] : std::exchange(waiting_messages_, {})) {
    router_.send_to_relay(now, ingress,
                          {.media_class = media_class,
                           .track = kHandoverTrack,
                           .payload = Payload(link::as_frame_bytes(ingress), payload.get_bytes()),
                           .sequence = next_sequence_++},
                          receiver);
  }
}

RelayId Handover::find_ingress() const {
  const PathPlan& plan = attachments_.get_plan();
  for (const RelayId relay :
       {plan.media_relay, plan.relays[1], predecessor_.primary, plan.relays[2]}) {
    const RelayPath* path = attachments_.find_path(relay);
    const link::Session* session = path != nullptr ? path->find_session() : nullptr;
    if (session != nullptr && session->is_established() && !path->is_down()) return relay;
  }
  return kNoRelay;
}

}  // namespace listcast::client
