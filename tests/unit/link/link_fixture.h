#pragma once

#include <gtest/gtest.h>

#include "link/endpoint.h"
#include "tests/support/memory_network.h"

namespace listcast::link {

using testing::MemoryNetwork;

inline constexpr Key kKey{1, 2, 3};
inline constexpr SendOptions kAudio{.is_media = true, .reliability = Reliability::kRetransmit};
inline constexpr SendOptions kVideo{
    .is_priority = false, .is_media = true, .reliability = Reliability::kRetransmit};

inline Bytes draw_record(Random& random, size_t size) {
  Bytes record(size);
  random.fill(record);
  return record;
}

// An endpoint with one session, which records what happens to it.
class Peer final : private EndpointHandler {
 public:
  Peer(MemoryNetwork& network, uint32_t host_index, const EndpointOptions& options = {})
      : port(network.bind(host_index)), network_(network), random_(host_index), options_(options) {
    restart();
  }

  void restart() {
    session = nullptr;
    endpoint =
        std::make_unique<Endpoint>(options_, static_cast<EndpointHandler&>(*this), port, random_);
    network_.connect(port, *endpoint);
  }

  bool send(const Bytes& record, SendOptions options = {.is_media = true}) {
    return session->send_record(network_.now, kFirstRecordType, {}, Payload(record), options);
  }

  MemoryNetwork::Port& port;
  std::unique_ptr<Endpoint> endpoint;
  Session* session = nullptr;
  std::vector<Bytes> records;
  std::vector<FeedbackSample> samples;
  std::vector<Bytes> expired_records;
  std::vector<PacketResult> acknowledgements;
  std::vector<PacketResult> arrivals;
  int failure_count = 0;
  int suspicion_count = 0;
  // Replaces `records` if it is set.
  std::function<void(ByteView)> record_handler;

 private:
  std::optional<Key> find_handshake_key(TimePoint /*now*/, ByteView /*credential*/) override {
    return kKey;
  }
  void handle_established(TimePoint /*now*/, Session& established) override {
    session = &established;
  }
  void handle_record(TimePoint /*now*/, Session& /*session*/, uint8_t /*type*/,
                     ByteView record) override {
    if (record_handler) return record_handler(record);
    records.emplace_back(record.begin(), record.end());
  }
  void handle_responsiveness_change(TimePoint /*now*/, Session& changed) override {
    failure_count += changed.is_responsive() ? 0 : 1;
  }
  void handle_health_change(TimePoint /*now*/, Session& changed) override {
    suspicion_count += changed.is_suspect() ? 1 : 0;
  }
  void handle_acknowledgements(TimePoint /*now*/, Session& /*session*/,
                               std::span<const PacketResult> results) override {
    acknowledgements.insert(acknowledgements.end(), results.begin(), results.end());
  }
  void handle_arrivals(TimePoint /*now*/, Session& /*session*/,
                       std::span<const PacketResult> results) override {
    arrivals.insert(arrivals.end(), results.begin(), results.end());
  }
  void handle_record_expired(TimePoint /*now*/, Session& /*session*/, uint8_t /*type*/,
                             ByteView record) override {
    expired_records.emplace_back(record.begin(), record.end());
  }
  void handle_closed(TimePoint /*now*/, Session& closed) override {
    if (session == &closed) session = nullptr;
  }
  void handle_feedback(TimePoint /*now*/, Session& /*session*/,
                       const FeedbackSample& sample) override {
    samples.push_back(sample);
  }

  MemoryNetwork& network_;
  SeededRandom random_;
  EndpointOptions options_;
};

class LinkTest : public ::testing::Test {
 protected:
  explicit LinkTest(const EndpointOptions& options = {})
      : client(network, 1, options), server(network, 2, options) {}

  void connect() {
    client.session =
        &client.endpoint->connect(network.now, server.port.address, as_bytes("id"), kKey);
    network.run_for(2s);
    ASSERT_NE(server.session, nullptr);
  }

  // Sends one media record every 20 ms. Only video starts the search for the path MTU.
  void run_stream(Peer& sender, Duration duration, size_t record_size = 100,
                  bool is_video = false) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      sender.send(Bytes(record_size), {.is_priority = !is_video, .is_media = true});
      network.run_for(20ms);
    }
  }

  void block_from(const Peer& peer) {
    network.filter = [&peer](const auto& datagram) { return datagram.source != peer.port.address; };
  }

  // Drops the next data datagrams of `peer` whose bits in `loss_mask` are set, lowest bit first.
  void drop_from(const Peer& peer, uint64_t loss_mask) {
    network.filter = [&peer, loss_mask](const MemoryNetwork::Datagram& datagram) mutable {
      return datagram.source != peer.port.address || !is_session_datagram(datagram.bytes) ||
             std::exchange(loss_mask, loss_mask / 2) % 2 == 0;
    };
  }

  MemoryNetwork network;
  Peer client;
  Peer server;
};

}  // namespace listcast::link
