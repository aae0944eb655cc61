#include "experiments/send_path/queue_relay.h"

#include "experiments/send_path/media_client.h"
#include "link/endpoint.h"
#include "wire/records.h"

namespace listcast::send_path {
namespace {

class QueueRelay final : public Relay, link::EndpointHandler {
 public:
  QueueRelay(const TrialContext& context, DatagramSink& sink)
      : context_(context),
        sessions_(context.client_addresses.size()),
        endpoint_({.max_queue_size = 1024 * 1024}, *this, sink, random_) {}

  void handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) override {
    endpoint_.handle_batches(now, batches);
    forward_runs(now);
  }

  void send_due_batches(TimePoint now) override { endpoint_.handle_timeout(now); }

 private:
  static constexpr size_t kMaxRunCount = 24;

  // Consecutive packets of one track.
  struct Run {
    wire::MediaHeader header;
    TimePoint arrival_time;
    absl::InlinedVector<Payload, 8> records;
  };

  std::optional<Key> find_handshake_key(TimePoint /*now*/, ByteView /*credential*/) override {
    return kHandshakeKey;
  }

  void handle_established(TimePoint /*now*/, link::Session& session) override {
    session.set_tag(ByteReader(session.get_credential()).read<uint32_t>());
    sessions_.at(session.get_tag()) = &session;
  }

  void handle_closed(TimePoint /*now*/, link::Session& session) override {
    sessions_[session.get_tag()] = nullptr;
  }

  void handle_record(TimePoint now, link::Session& session, uint8_t type,
                     ByteView record) override {
    std::optional<wire::MediaRecord> media = wire::parse_media_record(type, record);
    if (!media) return;
    wire::MediaHeader& header = media->header;
    header.sender = MemberId(session.get_tag());
    if (runs_.empty() || runs_.back().header.sender != header.sender ||
        runs_.back().header.track != header.track) {
      if (runs_.size() == kMaxRunCount) forward_runs(now);
      runs_.push_back({header, endpoint_.get_arrival_time()});
    }
    wire::MediaHeaderBuffer buffer;
    runs_.back().records.emplace_back(
        wire::encode_media_header(wire::kDownlinkMediaRecord, header, buffer), media->payload);
  }

  template <typename Visitor>
  void visit_receivers(const Run& run, const Visitor& visit) {
    for (const wire::Receiver& receiver : run.header.receivers) {
      if (link::Session* session = sessions_.at(to_integer(receiver.member))) visit(*session);
    }
  }

  void forward_runs(TimePoint now) {
    for (const Run& run : runs_) {
      visit_receivers(run, [](const link::Session& session) { session.prefetch_for_enqueue(); });
    }
    for (const Run& run : runs_) {
      const link::SendOptions options{
          .is_priority = run.header.media_class != wire::MediaClass::kVideo,
          .is_media = true,
          .probes_peer = true,
          .deadline = context_.get_send_deadline(run.arrival_time),
          .reliability = link::Reliability::kRetransmit,
          .expiry_time = run.arrival_time + kRecordLifetime};
      visit_receivers(run, [&](link::Session& session) {
        for (const Payload& record : run.records) {
          session.send_record(now, wire::kDownlinkMediaRecord, {}, record, options);
        }
      });
    }
    runs_.clear();
  }

  const TrialContext& context_;
  // By participant index.
  std::vector<link::Session*> sessions_;
  std::vector<Run> runs_;
  SystemRandom random_;
  link::Endpoint endpoint_;
};

}  // namespace

Variant create_queue_variant() {
  return {[](const TrialContext& context, DatagramSink& sink) {
            return std::make_unique<QueueRelay>(context, sink);
          },
          [](const ClientEnvironment& environment) { return create_media_client(environment); }};
}

}  // namespace listcast::send_path
