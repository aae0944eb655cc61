#include "experiments/send_path/roofline.h"

#include "link/datagram_cipher.h"

namespace listcast::send_path {
namespace {

// One end of a replayed hop.
class ReplayHop {
 public:
  ReplayHop(uint32_t participant_index, bool is_relay)
      : participant_index_(participant_index),
        send_cipher_(make_key(participant_index, is_relay)),
        receive_cipher_(make_key(participant_index, !is_relay)) {}

  void prefetch_send_key() const { send_cipher_.prefetch_key(); }
  void prefetch_receive_key() const { receive_cipher_.prefetch_key(); }

  // The plaintext is the previous batch's ciphertext, so nothing is copied.
  void send_batch(const TraceEvent& event, DatagramSink& sink, const SocketAddress& destination) {
    alignas(64) thread_local std::array<uint8_t, UINT16_MAX> buffer{};
    const MutableBytes batch(buffer.data(), event.size);
    split_datagram_batch(batch, event.datagram_size, [&](MutableBytes datagram) {
      send_cipher_.seal_datagram({.session_id = participant_index_}, next_counter_++, datagram);
    });
    sink.send_datagram_batch(destination, batch, event.datagram_size);
  }

  // Returns whether every datagram is authentic.
  bool open_batch(const ReceivedBatch& batch) {
    bool is_authentic = true;
    split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
      is_authentic &= receive_cipher_.open_datagram(
          ByteReader(datagram).read<link::DataHeader>().counter, datagram);
    });
    return is_authentic;
  }

 private:
  static Key make_key(uint32_t participant_index, bool is_downlink) {
    Key key{};
    ByteWriter(key).write(2 * participant_index + (is_downlink ? 1 : 0));
    return key;
  }

  uint32_t participant_index_;
  uint64_t next_counter_ = 0;
  link::DatagramCipher send_cipher_;
  link::DatagramCipher receive_cipher_;
};

class ReplayRelay final : public Relay {
 public:
  ReplayRelay(const TrialContext& context, DatagramSink& sink, std::span<const TraceEvent> events)
      : context_(context), sink_(sink), events_(events) {
    while (hops_.size() < context.client_addresses.size()) hops_.emplace_back(hops_.size(), true);
  }

  void handle_batches(TimePoint /*now*/, std::span<const ReceivedBatch> batches) override {
    for (const ReceivedBatch& batch : batches) get_sender(batch).prefetch_receive_key();
    for (const ReceivedBatch& batch : batches) {
      if (!get_sender(batch).open_batch(batch)) {
        throw std::runtime_error("a replayed uplink datagram is not authentic");
      }
    }
  }

  void send_due_batches(TimePoint now) override {
    for (; !events_.empty() && context_.start_time + events_[0].time <= now;
         events_ = events_.subspan(1)) {
      if (events_.size() > 1) hops_[events_[1].participant_index].prefetch_send_key();
      const uint32_t index = events_[0].participant_index;
      hops_[index].send_batch(events_[0], sink_, context_.client_addresses[index]);
    }
  }

 private:
  ReplayHop& get_sender(const ReceivedBatch& batch) {
    return hops_.at(ByteReader(batch.bytes).read<link::DataHeader>().session_id);
  }

  const TrialContext& context_;
  DatagramSink& sink_;
  std::span<const TraceEvent> events_;
  std::vector<ReplayHop> hops_;
};

class ReplayClient final : public Client {
 public:
  ReplayClient(const ClientEnvironment& environment, std::vector<TraceEvent> uplink_events)
      : environment_(environment),
        hop_(environment.participant_index, false),
        events_(std::move(uplink_events)) {}

  void handle_batch(TimePoint /*now*/, const ReceivedBatch& batch) override {
    DeliveryCounts& counts = environment_.counts;
    (hop_.open_batch(batch) ? counts.verified_count : counts.invalid_count) += batch.bytes.size();
  }

  void send_due_batches(TimePoint now) override {
    const TrialContext& context = environment_.context;
    while (next_index_ < events_.size() && context.start_time + events_[next_index_].time <= now) {
      hop_.send_batch(events_[next_index_++], environment_.sink, context.relay_address);
    }
  }

 private:
  ClientEnvironment environment_;
  ReplayHop hop_;
  std::vector<TraceEvent> events_;
  size_t next_index_ = 0;
};

}  // namespace

Variant create_roofline_variant(const Trace& trace, bool replays_uplink) {
  return {[&trace](const TrialContext& context, DatagramSink& sink) {
            return std::make_unique<ReplayRelay>(context, sink, trace.downlink);
          },
          [&trace, replays_uplink](const ClientEnvironment& environment) {
            const auto is_own = [&](const TraceEvent& event) {
              return event.participant_index == environment.participant_index;
            };
            for (const TraceEvent& event : trace.downlink) {
              if (is_own(event)) environment.counts.expected_count += event.size;
            }
            std::vector<TraceEvent> events;
            if (replays_uplink) {
              std::ranges::copy_if(trace.uplink, std::back_inserter(events), is_own);
            }
            return std::make_unique<ReplayClient>(environment, std::move(events));
          }};
}

}  // namespace listcast::send_path
