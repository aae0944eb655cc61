#include "webrtc/peer_connection.h"

#include <fmt/format.h>

#include "rtp/header_extension.h"

namespace listcast::webrtc {
namespace {

constexpr std::string_view kFeedbackName = "gateway";
constexpr Duration kFeedbackInterval = 50ms;
constexpr Duration kReportInterval = 500ms;
// Periodic RTCP leaves up to this much earlier if it can end a batch, which saves a send.
constexpr Duration kRtcpAdvance = 7ms;
// Older audio is too late to play, and its browser may have sent newer audio through another
// gateway.
constexpr Duration kMaxAudioReadDelay = 400ms;
// Browsers keep a bit rate in 32 bits.
constexpr uint64_t kMaxBitRate = 1'000'000'000;

std::string format_stream_id(SourceId source, const SubscriptionOptions& options) {
  return options.unsynchronized_sources.contains(source)
             ? fmt::format("member-{}-{}", source.member_id, source.track_id)
             : fmt::format("member-{}", source.member_id);
}

}  // namespace

PeerConnection::PeerConnection(LocalTransport transport, BatchSink sink, Handler& handler,
                               Counters& counters)
    : local_transport_(std::move(transport)),
      handler_(handler),
      counters_(counters),
      transport_(std::move(sink), counters),
      downlink_([this](std::span<const PaddedPacket> packets) { transport_.send_packets(packets); },
                [this] { return create_padding(); }) {}

std::string PeerConnection::apply_offer(const Offer& offer,
                                        const std::set<std::string>& published_mids,
                                        const std::map<SourceId, std::string>& subscriptions,
                                        const SubscriptionOptions& options) {
  if (!options.is_local_offer && !remote_fingerprint_.empty() &&
      offer.fingerprint != remote_fingerprint_) {
    throw SdpError("the fingerprint has changed; a new RTCPeerConnection needs a new WebSocket");
  }
  if (!offer.transport_defect.empty()) throw SdpError(std::string(offer.transport_defect));
  for (const std::string& mid : published_mids) {
    if (!offer.get_section(mid).can_send)
      throw SdpError(fmt::format("section {} does not send", mid));
  }
  std::set<std::string> used_mids = published_mids;
  for (const auto& [source, mid] : subscriptions) {
    if (!offer.get_section(mid).can_receive || !used_mids.insert(mid).second) {
      throw SdpError(fmt::format("section {} does not receive, or is used twice", mid));
    }
  }
  if (!options.is_local_offer && remote_fingerprint_.empty()) {
    remote_fingerprint_ = offer.fingerprint;
    local_transport_.is_dtls_client = offer.is_passive;
  }
  extension_ids_ = offer.extension_ids;
  for (const auto& [ssrc, mid, rid] : options.simulcast_streams) stream_names_[ssrc] = {mid, rid};
  update_receivers(offer, published_mids);
  update_senders(offer, subscriptions, options);
  remove_ended_streams(offer);

  std::vector<SectionAnswer> answers(offer.sections.size());
  const auto get_answer = [&](const std::string& mid) -> SectionAnswer& {
    return answers[&offer.get_section(mid) - offer.sections.data()];
  };
  for (const std::string& mid : published_mids) get_answer(mid).is_receiving = true;
  for (const auto& [source, sender] : senders_) {
    get_answer(sender.mid) = {.send_ssrc = sender.stream->get_ssrc(),
                              .stream_id = sender.stream_id};
  }
  for (const auto& [source, ids] : options.media_stream_ids) {
    SectionAnswer& answer = get_answer(subscriptions.at(source));
    std::tie(answer.stream_id, answer.track_id) = ids;
  }
  for (size_t index = 0; index < answers.size() && options.accepts_data_channels; ++index) {
    const MediaSection& section = offer.sections[index];
    if (section.first_format == "webrtc-datachannel" && !section.is_stopped)
      answers[index].max_message_size = kMaxDataChannelMessageBytes;
  }
  awaits_answer_ = options.is_local_offer;
  return format_answer(offer, answers, local_transport_, ++answer_version_, options.is_local_offer);
}

void PeerConnection::restore_keys(const SrtpKeys& keys, RolloverCounts counts) {
  transport_.set_keys(keys);
  transport_.get_session().set_rollover_counts(std::move(counts));
}

void PeerConnection::continue_session(std::string local_fingerprint, uint32_t first_ssrc) {
  local_transport_.fingerprint = std::move(local_fingerprint);
  feedback_ssrc_ = last_send_ssrc_ = first_ssrc;
}

std::vector<SimulcastStream> PeerConnection::list_simulcast_streams() const {
  std::vector<SimulcastStream> streams;
  for (const auto& [ssrc, name] : stream_names_) {
    if (!name.rid.empty() && receivers_.contains(name.mid))
      streams.push_back({ssrc, name.mid, name.rid});
  }
  return streams;
}

void PeerConnection::confirm_answer() {
  for (auto& [source, sender] : senders_) sender.is_confirmed = true;
  list_confirmed_streams();
}

void PeerConnection::list_confirmed_streams() {
  confirmed_streams_.clear();
  video_streams_.clear();
  for (const auto& [source, sender] : senders_) {
    if (!sender.is_confirmed) continue;
    confirmed_streams_.emplace_back(source, sender.stream.get());
    if (sender.stream->is_video()) video_streams_.push_back(sender.stream.get());
  }
}

void PeerConnection::update_receivers(const Offer& offer, const std::set<std::string>& mids) {
  for (auto& [ssrc, name] : stream_names_) name.layer.reset();
  std::erase_if(receivers_, [&](const auto& entry) { return !mids.contains(entry.first); });
  for (const std::string& mid : mids) {
    const MediaSection& section = offer.get_section(mid);
    Receiver& receiver = receivers_[mid];
    if (!receiver.layers.empty() && (receiver.section.formats.front() != section.formats.front() ||
                                     receiver.section.rids != section.rids)) {
      receiver.layers.clear();
    }
    receiver.connection = this;
    receiver.section = section;
    if (receiver.layers.empty()) {
      receiver.activity = LayerActivity(section.get_layer_count());
      receiver.order = {};
    }
    for (size_t layer = receiver.layers.size(); layer < section.get_layer_count(); ++layer) {
      receiver.layers.emplace_back(
          section.formats.front(), section.extension_ids,
          [&receiver, layer](ByteView payload, PacketFlags flags) {
            return receiver.connection->forward_media({&receiver, layer}, payload, flags);
          });
    }
  }
}

bool PeerConnection::forward_media(LayerId layer, ByteView payload, PacketFlags flags) {
  if (flags.is_keyframe) update_layer_order(layer, payload);
  return handler_.handle_media(now_, layer.receiver->section.mid,
                               layer.receiver->order.get_layer(layer.index), payload, flags);
}

void PeerConnection::update_senders(const Offer& offer,
                                    const std::map<SourceId, std::string>& subscriptions,
                                    const SubscriptionOptions& options) {
  std::erase_if(senders_, [&](const auto& entry) {
    const auto& [source, sender] = entry;
    if (subscriptions.contains(source) && subscriptions.at(source) == sender.mid) return false;
    transport_.remove_outbound_stream(sender.stream->get_ssrc());
    transport_.remove_outbound_stream(sender.stream->get_ssrc() + 1);
    return true;
  });
  list_confirmed_streams();
  for (const auto& [source, mid] : subscriptions) {
    const auto entry = senders_.find(source);
    // The answer to a local offer selects the formats of its new streams.
    if (entry != senders_.end() && (entry->second.is_confirmed || !awaits_answer_)) continue;
    const uint32_t ssrc =
        entry != senders_.end() ? entry->second.stream->get_ssrc() : last_send_ssrc_ += 2;
    senders_[source] = {
        mid, std::make_unique<SendStream>(offer.get_section(mid), ssrc, downlink_, counters_),
        format_stream_id(source, options)};
    senders_[source].stream->set_enabled(!disabled_sources_.contains(source));
    senders_[source].stream->set_accepts_duplicates(options.accepts_duplicates);
    senders_[source].stream->set_thumbnail(thumbnail_member_ids_.contains(source.member_id));
  }
}

void PeerConnection::set_thumbnail_members(std::set<uint32_t> member_ids) {
  thumbnail_member_ids_ = std::move(member_ids);
  for (const auto& [source, sender] : senders_)
    sender.stream->set_thumbnail(thumbnail_member_ids_.contains(source.member_id));
}

void PeerConnection::set_disabled_sources(std::set<SourceId> sources) {
  disabled_sources_ = std::move(sources);
  for (const auto& [source, sender] : senders_)
    sender.stream->set_enabled(!disabled_sources_.contains(source));
}

void PeerConnection::remove_ended_streams(const Offer& offer) {
  std::set<std::string_view> mids;
  std::set<uint32_t> ssrcs;
  for (const MediaSection& section : offer.sections) {
    if (!section.formats.empty()) mids.insert(section.mid);
    ssrcs.insert(section.ssrcs.begin(), section.ssrcs.end());
  }
  stream_names_.erase(
      std::remove_if(stream_names_.begin(), stream_names_.end(),
                     [&](const auto& entry) { return !mids.contains(entry.second.mid); }),
      stream_names_.end());
  const auto has_ended = [&](uint32_t ssrc) {
    return !stream_names_.contains(ssrc) && !ssrcs.contains(ssrc);
  };
  transport_.remove_inbound_streams(has_ended);
  stream_loss_.remove_streams(has_ended);
}

bool PeerConnection::handle_datagram(TimePoint now, TimePoint arrival_time, ByteView datagram) {
  now_ = now;
  // Most RTCP is feedback on packets whose records have left the cache.
  if (is_rtcp(datagram)) {
    downlink_.prefetch_feedback_state();
    for (const SendStream* stream : video_streams_) stream->prefetch_history();
  }
  SrtpTransport::InboundBuffer buffer;
  const ByteView plaintext = transport_.unprotect_datagram(datagram, buffer);
  if (plaintext.empty()) return false;
  if (const auto packet = is_rtcp(plaintext) ? std::nullopt : rtp::parse_packet(plaintext)) {
    handle_rtp(arrival_time, *packet);
  } else if (is_rtcp(plaintext) &&
             !rtcp_budget_.try_consume(arrival_time, rtp::estimate_rtcp_work(plaintext))) {
    ++counters_.rate_limit_drop_count;
  } else if (const auto content = rtp::parse_rtcp(plaintext)) {
    handle_rtcp(arrival_time, *content);
  } else {
    ++counters_.invalid_rtp_count;
  }
  return true;
}

void PeerConnection::handle_rtp(TimePoint arrival_time, const rtp::Packet& packet) {
  ByteReader sequence({});
  std::string_view mid;
  std::string_view rid;
  rtp::for_each_extension_element(packet.extension, [&](uint8_t id, ByteView value) {
    if (id == extension_ids_.transport_sequence) sequence = ByteReader(value);
    if (id == extension_ids_.mid) mid = as_text(value);
    if (id == extension_ids_.rid || id == extension_ids_.repaired_rid) rid = as_text(value);
  });
  if (sequence.get_remaining_size() >= sizeof(uint16_t)) {
    last_received_ssrc_ = packet.ssrc;
    arrivals_.add_packet(arrival_time, rtp::read_big_endian_16(sequence));
    if (feedback_time_ == kNever)
      feedback_time_ = tick_phase_.get_next_time(now_, kFeedbackInterval);
    if (arrivals_.is_half_full()) send_transport_feedback();
  } else if (extension_ids_.transport_sequence == 0) {
    stream_loss_.add_packet(arrival_time, packet.ssrc, packet.sequence);
  }
  const std::optional<LayerId> layer = learn_stream_name(packet, mid, rid);
  if (layer) update_activity(*layer, packet);
  if (layer && now_ - arrival_time > kMaxAudioReadDelay &&
      layer->receiver->section.formats.front().codec->kind == TrackKind::kAudio) {
    ++counters_.overload_drop_count;
    ++downlink_.get_drop_counts().overload_count;
  } else if (layer && layer->get_stream().handle_packet(now_, packet)) {
    request_time_ = std::min(request_time_, layer->get_stream().get_next_deadline());
  } else if (!packet.payload.empty()) {
    ++counters_.unknown_stream_count;
  }
}

std::optional<PeerConnection::LayerId> PeerConnection::learn_stream_name(const rtp::Packet& packet,
                                                                         std::string_view mid,
                                                                         std::string_view rid) {
  StreamName& name = stream_names_[packet.ssrc];
  if (name.layer && (mid.empty() || mid == name.mid) && (rid.empty() || rid == name.rid))
    return name.layer;
  if (!mid.empty()) name.mid = mid;
  if (!rid.empty()) name.rid = rid;
  for (const auto& [receiver_mid, receiver] : receivers_) {
    if (name.mid.empty() && std::ranges::count(receiver.section.ssrcs, packet.ssrc) > 0)
      name.mid = receiver_mid;
  }
  // RFC 8843, section 9.2: the last resort is a payload type that only one section has.
  const auto has_payload_type = [&](const auto& entry) {
    const PayloadFormat& format = entry.second.section.formats.front();
    return packet.payload_type == format.payload_type ||
           packet.payload_type == format.rtx_payload_type;
  };
  if (name.mid.empty() && extension_ids_.mid == 0 &&
      std::ranges::count_if(receivers_, has_payload_type) == 1) {
    name.mid = std::ranges::find_if(receivers_, has_payload_type)->first;
  }
  return name.layer = find_layer(name);
}

std::optional<PeerConnection::LayerId> PeerConnection::find_layer(const StreamName& name) {
  const auto entry = receivers_.find(name.mid);
  if (entry == receivers_.end()) return std::nullopt;
  Receiver& receiver = entry->second;
  if (receiver.layers.size() == 1) return LayerId{&receiver, 0};
  const std::vector<std::string>& rids = receiver.section.rids;
  const size_t index = std::ranges::find(rids, name.rid) - rids.begin();
  return index < rids.size() ? std::optional(LayerId{&receiver, index}) : std::nullopt;
}

void PeerConnection::update_activity(LayerId layer, const rtp::Packet& packet) {
  auto& [connection, section, streams, activity, order] = *layer.receiver;
  // Probes and retransmissions continue on a paused layer.
  if (packet.payload.empty() || packet.payload_type != section.formats.front().payload_type ||
      !activity.add_packet(now_, layer.index, packet.has_marker)) {
    return;
  }
  for (size_t index = 0; index < streams.size(); ++index) {
    if (activity.is_paused(index)) streams[index].cancel_keyframe_request();
  }
  handler_.handle_layer_change(now_);
}

void PeerConnection::update_layer_order(LayerId layer, ByteView payload) {
  auto& [connection, section, streams, activity, order] = *layer.receiver;
  const std::optional<rtp::Packet> packet = rtp::parse_packet(payload);
  if (streams.size() == 1 || !packet) return;
  const uint64_t pixel_count = section.formats.front().codec->read_pixel_count(packet->payload);
  if (pixel_count == 0) return;
  const LayerOrder previous_order = order;
  order.add_keyframe(layer.index, pixel_count);
  if (order.get_layer(layer.index) == previous_order.get_layer(layer.index)) return;
  for (size_t index = 0; index < streams.size(); ++index) {
    if (index != layer.index && order.get_layer(index) != previous_order.get_layer(index))
      streams[index].restart_video();
  }
  request_time_ = now_;
  handler_.handle_layer_change(now_);
}

void PeerConnection::handle_rtcp(TimePoint arrival_time, const rtp::RtcpContent& content) {
  if (content.sender_report) {
    const auto name = stream_names_.find(content.sender_report->ssrc);
    const auto layer = name == stream_names_.end() ? std::nullopt : find_layer(name->second);
    if (layer) layer->get_stream().handle_sender_report(now_, arrival_time, *content.sender_report);
  }
  // Without its round-trip time, Chromium repeats a NACK only every 100 ms.
  if (content.reference_time) {
    downlink_.send_rtcp(now_,
                        rtp::RtcpWriter(feedback_ssrc_, kFeedbackName)
                            .add_reference_time_reply(*content.reference_time, now_ - arrival_time)
                            .get_datagram());
  }
  // The feedback also reports a loss whose NACK is lost, or that no later packet of its stream
  // reveals.
  for (const auto& feedback : content.transport_feedback) {
    for (const SharedPacket& packet : downlink_.handle_feedback(now_, feedback)) {
      repair_packet(packet->ssrc, packet->sequence);
    }
    // The feedback has just brought these packets into the cache.
    for (SendStream* stream : video_streams_) stream->trim_history(now_);
  }
  for (const rtp::ReceptionReport& report : content.reception_reports) {
    if (SendStream* stream = downlink_.has_feedback() ? nullptr : find_stream(report.ssrc))
      downlink_.handle_report(now_, stream->handle_reception_report(report));
  }
  if (content.bit_rate) downlink_.handle_receiver_estimate(now_, *content.bit_rate);
  for (const auto& [ssrc, sequence] : content.missing_packets) repair_packet(ssrc, sequence);
  for (const uint32_t ssrc : content.keyframe_request_ssrcs) {
    for (const auto& [source, sender] : senders_) {
      const std::optional<uint8_t> track_id = sender.stream->get_track_id();
      if (ssrc == sender.stream->get_ssrc() && track_id &&
          !sender.stream->is_idle_picture_loss(now_) &&
          sender.stream->admit_keyframe_request(now_)) {
        handler_.handle_keyframe_request(now_, {source.member_id, *track_id});
      }
    }
  }
}

void PeerConnection::repair_packet(uint32_t ssrc, uint16_t sequence) {
  if (SendStream* stream = find_stream(ssrc)) stream->repair_packet(now_, sequence);
}

SendStream* PeerConnection::find_stream(uint32_t ssrc) {
  for (const auto& [source, stream] : confirmed_streams_) {
    if (stream->get_ssrc() == ssrc) return stream;
  }
  return nullptr;
}

void PeerConnection::handle_timeout(TimePoint now) {
  now_ = now;
  const TimePoint due_time = now >= downlink_.get_next_deadline() ? now + kRtcpAdvance : now;
  if (due_time >= feedback_time_) send_transport_feedback();
  if (due_time >= report_time_) report_time_ = now;
  if (now >= std::min(request_time_, report_time_)) send_requests_and_reports();
  downlink_.handle_timeout(now);
}

TimePoint PeerConnection::get_next_deadline() const {
  return std::min({feedback_time_, request_time_, report_time_, downlink_.get_next_deadline()});
}

void PeerConnection::send_requests_and_reports() {
  const bool is_report_due = now_ >= report_time_;
  if (is_report_due) {
    report_time_ = now_ + kReportInterval;
    for (const auto& [source, sender] : senders_) sender.stream->repair_last_packet(now_);
  }
  request_time_ = kNever;
  for (auto& [mid, receiver] : receivers_) {
    for (ReceiveStream& stream : receiver.layers) {
      rtp::RtcpWriter writer(feedback_ssrc_, kFeedbackName);
      const size_t empty_size = writer.get_datagram().size();
      stream.handle_timeout(now_, writer);
      request_time_ = std::min(request_time_, stream.get_next_deadline());
      if (const std::optional<uint32_t> ssrc = stream.get_ssrc(); ssrc && is_report_due) {
        stream.add_reception_report(now_, writer);
        if (uplink_limit_) writer.add_bit_rate(*ssrc, *uplink_limit_);
      }
      if (writer.get_datagram().size() > empty_size)
        downlink_.send_rtcp(now_, writer.get_datagram());
    }
  }
}

void PeerConnection::send_transport_feedback() {
  feedback_time_ = kNever;
  while (!arrivals_.is_empty()) {
    downlink_.send_rtcp(now_,
                        rtp::RtcpWriter(feedback_ssrc_, kFeedbackName)
                            .add_transport_feedback(last_received_ssrc_, arrivals_.take_feedback())
                            .get_datagram());
  }
}

void PeerConnection::send_keepalive() {
  transport_.send_packet(rtp::RtcpWriter(feedback_ssrc_, kFeedbackName).get_datagram());
}

void PeerConnection::request_keyframe(TimePoint now, const std::string& mid, size_t layer) {
  if (is_layer_paused(mid, layer)) return;
  Receiver& receiver = receivers_.at(mid);
  receiver.layers.at(receiver.order.get_stream_index(layer)).request_keyframe();
  request_time_ = now;
}

bool PeerConnection::receives_video() const {
  return std::ranges::any_of(receivers_, [](const auto& entry) {
    return entry.second.section.formats.front().codec->kind == TrackKind::kVideo;
  });
}

bool PeerConnection::is_layer_paused(const std::string& mid, size_t layer) const {
  const auto entry = receivers_.find(mid);
  return entry != receivers_.end() &&
         entry->second.activity.is_paused(entry->second.order.get_stream_index(layer));
}

void PeerConnection::set_uplink_limit(TimePoint now, uint64_t bits_per_second) {
  uplink_limit_ = std::min(bits_per_second, kMaxBitRate);
  report_time_ = std::min(report_time_, now + kFeedbackInterval);
}

void PeerConnection::announce_uplink_loss(double loss_ratio) {
  for (auto& [mid, receiver] : receivers_) {
    for (ReceiveStream& stream : receiver.layers)
      stream.set_uplink_loss(std::min(256 * loss_ratio, 255.0));
  }
}

SendStream* PeerConnection::find_ready_stream(SourceId source) {
  for (const auto& [candidate, stream] : confirmed_streams_) {
    if (candidate == source) return is_connected() ? stream : nullptr;
  }
  return nullptr;
}

void PeerConnection::send_packet(TimePoint now, SourceId source, const rtp::SourcePacket& packet,
                                 const rtp::Codec& codec) {
  SendStream* stream = find_ready_stream(source);
  if (stream == nullptr) return;
  if (stream->send_packet(now, packet, codec)) {
    handler_.handle_keyframe_request(now, {source.member_id, packet.get_view().track_id});
  }
  if (!stream->has_notices()) return;
  const auto [report, decoding_problem, rotation] = stream->take_notices();
  if (decoding_problem) handler_.handle_undecodable_video(source, *decoding_problem);
  if (rotation) handler_.handle_rotation(source, *rotation);
  if (report) {
    downlink_.send_rtcp(now,
                        rtp::RtcpWriter(*report, senders_.at(source).stream_id).get_datagram());
  }
}

void PeerConnection::add_to_working_set(WorkingSet& set) const {
  set.add_members(*this, downlink_);
  set.add_members(arrivals_, report_time_);
  set.add_object(report_time_);
  transport_.add_to_working_set(set);
  downlink_.add_to_working_set(set);
  set.add_for_direction(WorkingSet::Direction::kUplink, [&] {
    arrivals_.add_to_working_set(set);
    set.add_elements(stream_names_);
    for (const auto& [mid, receiver] : receivers_) {
      set.add_object(receiver);
      set.add_elements(receiver.section.formats);
      for (const ReceiveStream& stream : receiver.layers) set.add_object(stream);
    }
  });
  set.add_for_direction(WorkingSet::Direction::kDownlink, [&] {
    set.add_elements(confirmed_streams_);
    for (const auto& [source, stream] : confirmed_streams_) stream->add_to_working_set(set);
  });
}

bool PeerConnection::has_idle_requests_left(uint32_t member_id) const {
  return std::ranges::any_of(confirmed_streams_, [&](const auto& entry) {
    const auto& [source, stream] = entry;
    return source.member_id == member_id && stream->has_idle_requests_left();
  });
}

bool PeerConnection::admit_idle_keyframe_request(TimePoint now, SourceId source) {
  SendStream* stream = find_ready_stream(source);
  return stream != nullptr && stream->admit_idle_keyframe_request(now);
}

void PeerConnection::handle_gap(SourceId source, const Gap& gap) {
  const auto sender = senders_.find(source);
  if (sender != senders_.end()) sender->second.stream->handle_gap(gap);
}

SharedPacket PeerConnection::create_padding() {
  for (const auto& [source, stream] : confirmed_streams_) {
    if (SharedPacket padding = stream->create_padding()) return padding;
  }
  return nullptr;
}

}  // namespace listcast::webrtc
