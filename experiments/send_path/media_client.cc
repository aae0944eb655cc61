#include "experiments/send_path/media_client.h"

#include "experiments/send_path/hop_cipher.h"
#include "lab/load/media_source.h"
#include "lab/load/payload.h"
#include "link/endpoint.h"
#include "wire/records.h"

namespace listcast::send_path {
namespace {

// Changes the protection of one direction's datagrams.
struct Transcoder {
  HopCipher source;
  HopCipher target;

  // A trial is too short for the 24-bit counter to wrap.
  bool convert_datagram(MutableBytes datagram) {
    const uint64_t counter = ByteReader(datagram).read<link::DataHeader>().counter;
    if (!source.open_datagram(counter, datagram)) return false;
    target.seal_datagram(counter, datagram);
    return true;
  }
};

bool is_encrypted(ByteView datagram) {
  const link::DatagramType type = link::get_datagram_type(datagram[0]);
  return type == link::DatagramType::kData || type == link::DatagramType::kMtuProbe;
}

uint64_t get_payload_nonce(const wire::MediaHeader& header) {
  return uint64_t{to_integer(header.sender)} << 40 | uint64_t{to_integer(header.track)} << 32 |
         header.sequence;
}

class MediaClient final : public Client, link::EndpointHandler, DatagramSink {
 public:
  MediaClient(const ClientEnvironment& environment, const KeyTable* hop_keys)
      : environment_(environment),
        options_(environment.context.options),
        plan_(options_.workload.get_participants()[environment.participant_index]),
        hop_keys_(hop_keys),
        call_cipher_(SeededRandom(plan_.call).generate_key()),
        source_(options_.scenario.media[plan_.media_profile], plan_.frame_phase, {plan_.seed, 0}),
        loss_random_(plan_.seed, 1),
        random_(plan_.seed),
        endpoint_({.reports_packet_results = true}, *this, *this, random_) {
    const TrialContext& context = environment.context;
    for (const uint32_t index : options_.workload.get_calls()[plan_.call].participants) {
      if (index != plan_.index) receivers_.push_back({MemberId(index), RelayId(1), kNoRelay});
    }
    session_ = &endpoint_.connect(context.start_time, context.relay_address,
                                  link::as_frame_bytes(plan_.index), kHandshakeKey);
    source_.start_source(context.media_start_time, context.media_start_time);
  }

  void handle_batch(TimePoint now, const ReceivedBatch& batch) override {
    if (is_encrypted(batch.bytes)) {
      if (loss_random_.draw_fraction() < options_.downlink_loss_ratio) return;
      if (hop_keys_ != nullptr && !get_transcoders().downlink.convert_datagram(batch.bytes)) {
        ++environment_.counts.invalid_count;
        return;
      }
    }
    endpoint_.handle_datagram(now, batch.source, batch.bytes, batch.read_delay);
  }

  void send_due_batches(TimePoint now) override {
    while (source_.get_next_time() <= std::min(now, environment_.context.media_end_time)) {
      send_packet(now, source_.take_packet());
    }
    if (endpoint_.get_next_deadline() <= now) endpoint_.handle_timeout(now);
  }

 private:
  struct Transcoders {
    Transcoder uplink;
    Transcoder downlink;
  };

  Transcoders& get_transcoders() {
    if (!transcoders_) {
      const link::HandshakeResult keys = hop_keys_->get_keys(plan_.index);
      transcoders_ = std::make_unique<Transcoders>(
          Transcoders{{{keys.receive_key, Protection::kWholeDatagram},
                       {keys.receive_key, Protection::kUplinkHeaders}},
                      {{keys.send_key, Protection::kDownlinkHeaders},
                       {keys.send_key, Protection::kWholeDatagram}}});
    }
    return *transcoders_;
  }

  void send_datagram_batch(const SocketAddress& destination, ByteView batch,
                           size_t datagram_size) override {
    if (hop_keys_ != nullptr && is_encrypted(batch)) {
      converted_batch_.assign(batch.begin(), batch.end());
      batch = converted_batch_;
      split_datagram_batch(MutableBytes(converted_batch_), datagram_size, [&](MutableBytes bytes) {
        if (!get_transcoders().uplink.convert_datagram(bytes)) ++environment_.counts.invalid_count;
      });
    }
    environment_.sink.send_datagram_batch(destination, batch, datagram_size);
  }

  lab::PayloadIdentity get_identity(const wire::MediaHeader& header) const {
    return {plan_.call, to_integer(header.sender), 0, to_integer(header.track), header.sequence};
  }

  // A payload is its send time, followed by the bytes of lab::fill_payload.
  void send_packet(TimePoint now, const lab::MediaPacket& packet) {
    const uint8_t track = packet.is_video ? 1 : 0;
    const wire::MediaHeader header{
        .media_class = packet.is_video ? wire::MediaClass::kVideo : wire::MediaClass::kAudio,
        .track = TrackId(track),
        .sender = MemberId(plan_.index),
        .receivers = receivers_,
        .sequence = next_sequences_[track]++,
        .is_keyframe = packet.flags.is_keyframe,
        .is_end_of_frame = packet.flags.is_end_of_frame};
    std::array<uint8_t, wire::kMaxMediaPayloadSize> buffer;
    MutableBytes payload(buffer.data(), std::max(packet.size, sizeof(now) + 1));
    ByteWriter(payload).write(now);
    lab::fill_payload(get_identity(header), payload.subspan(sizeof(now)));
    if (hop_keys_ != nullptr) {
      payload = {buffer.data(), payload.size() + crypto::kTagSize};
      call_cipher_.seal(get_payload_nonce(header), {}, payload);
    }
    wire::MediaHeaderBuffer header_buffer;
    const ByteView header_bytes =
        wire::encode_media_header(wire::kUplinkMediaRecord, header, header_buffer);
    session_->send_record(now, wire::kUplinkMediaRecord, {}, Payload(header_bytes, payload),
                          {.is_priority = !packet.is_video,
                           .is_media = true,
                           .reliability = link::Reliability::kRetransmit});
    environment_.counts.expected_count += receivers_.size();
  }

  void handle_established(TimePoint /*now*/, link::Session& /*session*/) override {}

  void handle_record(TimePoint /*now*/, link::Session& /*session*/, uint8_t type,
                     ByteView record) override {
    const std::optional<wire::MediaRecord> media = wire::parse_media_record(type, record);
    DeliveryCounts& counts = environment_.counts;
    ++(media && verify_packet(media->header, media->payload) ? counts.verified_count
                                                             : counts.invalid_count);
  }

  bool verify_packet(const wire::MediaHeader& header, ByteView payload) {
    std::array<uint8_t, wire::kMaxMediaPayloadSize> buffer;
    if (hop_keys_ != nullptr) {
      std::ranges::copy(payload, buffer.begin());
      if (!call_cipher_.open(get_payload_nonce(header), {}, {buffer.data(), payload.size()})) {
        return false;
      }
      payload = {buffer.data(), payload.size() - crypto::kTagSize};
    }
    ByteReader reader(payload);
    environment_.counts.delays.add_sample(endpoint_.get_arrival_time() - reader.read<TimePoint>());
    return header.sender != MemberId(plan_.index) &&
           lab::verify_payload(get_identity(header), reader.read_remainder());
  }

  ClientEnvironment environment_;
  const TrialOptions& options_;
  const lab::PlannedParticipant& plan_;
  const KeyTable* hop_keys_;
  std::unique_ptr<Transcoders> transcoders_;
  Bytes converted_batch_;
  crypto::Aead call_cipher_;
  wire::ReceiverList receivers_{};
  // By track.
  std::array<uint64_t, 2> next_sequences_{};
  lab::MediaSource source_;
  emulation::FastRandom loss_random_;
  SeededRandom random_;
  link::Endpoint endpoint_;
  link::Session* session_ = nullptr;
};

}  // namespace

std::unique_ptr<Client> create_media_client(const ClientEnvironment& environment,
                                            const KeyTable* hop_keys) {
  return std::make_unique<MediaClient>(environment, hop_keys);
}

}  // namespace listcast::send_path
