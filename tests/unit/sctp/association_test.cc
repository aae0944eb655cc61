#include "sctp/association.h"

#include <gtest/gtest.h>
#include <sys/time.h>

#include <atomic>
#include <deque>
#include <random>
#include <thread>

#include "sctp/data_channels.h"

namespace {

// usrsctp has one clock per process.
std::atomic<int64_t> clock_ms;

}  // namespace

// usrsctp reads this clock for the age of a chunk and for round-trip times.
extern "C" __attribute__((visibility("default"))) int gettimeofday(timeval* time,
                                                                   void* /*zone*/) noexcept {
  *time = {1'000'000'000 + clock_ms / 1000, clock_ms % 1000 * 1000};
  return 0;
}

namespace listcast::sctp {
namespace {

constexpr size_t kMaxMessageSize = 17 * 1024;
constexpr uint32_t kBinary = 53;

TimePoint advance_clock() {
  return TimePoint{std::chrono::milliseconds(clock_ms += 5)};
}

std::string make_payload(size_t index) {
  return std::string(1 + index * 997 % 15'360, static_cast<char>(index));
}

// A client's association and a gateway's channels, on a lossy link.
struct Link {
  Link() { restart_server(); }

  void restart_server() {
    server.emplace([this](ByteView packet) { transmit_packet(packet, client_packets); }, kPort,
                   kMaxMessageSize);
    server->add_channel(100, "reliable");
  }

  // Replaces the server like a gateway that is killed, with the packets in transit.
  void continue_server(const Checkpoint& checkpoint) {
    client_packets.clear();
    server_packets.clear();
    restart_server();
    server->continue_association(checkpoint);
  }

  void transmit_packet(ByteView packet, std::vector<Bytes>& queue) {
    EXPECT_LE(packet.size(), 1163);
    if (random() % 100 >= loss_percent) queue.emplace_back(packet.begin(), packet.end());
  }

  void run_steps(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      now = advance_clock();
      for (const Bytes& packet : std::exchange(client_packets, {}))
        client.handle_packet(now, packet);
      for (const Bytes& packet : std::exchange(server_packets, {}))
        server->get_association().handle_packet(now, packet);
      client.handle_timeout(now);
      server->get_association().handle_timeout(now);
    }
  }

  void transfer_messages(size_t count) {
    size_t sent_count = 0;
    size_t received_count = 0;
    const Association& association = server->get_association();
    for (size_t step = 0; step < 100'000 && association.get_acknowledged_count() < count; ++step) {
      run_steps(1);
      if (sent_count < count)
        sent_count += server->send_message(now, {"reliable", make_payload(sent_count)}, true);
      while (const auto message = client.receive_message())
        ASSERT_EQ(message->payload, make_payload(received_count++));
      ASSERT_LE(association.get_acknowledged_count(), received_count);
    }
    EXPECT_EQ(association.get_acknowledged_count(), count);
    EXPECT_EQ(received_count, count);
  }

  TimePoint now;
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  size_t loss_percent = 0;
  std::vector<Bytes> client_packets;
  std::vector<Bytes> server_packets;
  Association client{[this](ByteView packet) { transmit_packet(packet, server_packets); }, kPort,
                     kMaxMessageSize};
  std::optional<DataChannels> server;
};

TEST(AssociationTest, DeliversAndAcknowledgesReliableMessagesInOrderUnderLoss) {
  Link link;
  link.loss_percent = 10;
  link.transfer_messages(200);
}

TEST(AssociationTest, HasNoDeadlineWhileIdle) {
  Link link;
  link.transfer_messages(3);
  link.run_steps(10);
  EXPECT_EQ(link.server->get_association().get_next_deadline(), kNever);
  link.run_steps(100'000);
  EXPECT_TRUE(link.server->send_message(link.now, {"reliable", "late"}, true));
}

TEST(AssociationTest, DoesNotRetransmitAnUnreliableMessage) {
  Link link;
  link.run_steps(10);
  link.loss_percent = 100;
  ASSERT_TRUE(link.server->send_message(link.now, {"reliable", "lost"}, false));
  link.loss_percent = 0;
  link.run_steps(1000);
  EXPECT_FALSE(link.client.receive_message());
  EXPECT_EQ(link.server->get_association().get_next_deadline(), kNever);
  link.transfer_messages(1);
}

TEST(AssociationTest, StopsASenderWhoseMessagesAreNotRead) {
  Link link;
  size_t sent_count = 0;
  for (size_t index = 0; index < 200; ++index) {
    link.run_steps(2);
    sent_count += link.client.send_message(link.now, {100, kBinary, true, std::string(8192, 'x')});
  }
  // An unread message stays in the buffer of its sender.
  EXPECT_EQ(sent_count * 8192, kBufferBytes);
  size_t received_count = 0;
  for (size_t index = 0; index < 2000; ++index) {
    link.run_steps(1);
    received_count += link.server->receive_message(link.now).has_value();
  }
  EXPECT_EQ(received_count, sent_count);
}

TEST(AssociationTest, DropsOnlyAnOversizedMessage) {
  Link link;
  link.run_steps(10);
  for (const size_t size : {kMaxMessageSize + 1, size_t{100'000}, kMaxMessageSize})
    while (!link.client.send_message(link.now, {100, kBinary, true, std::string(size, 'x')})) {
      link.run_steps(1);
      ASSERT_FALSE(link.server->receive_message(link.now));
    }
  std::optional<ChannelMessage> message;
  for (size_t index = 0; index < 1000 && !message; ++index) {
    link.run_steps(1);
    message = link.server->receive_message(link.now);
  }
  EXPECT_EQ(message.value_or(ChannelMessage{}).payload.size(), kMaxMessageSize);
}

TEST(AssociationTest, RestartsThePeerOfAnEarlierEndpoint) {
  Link link;
  link.transfer_messages(5);
  link.restart_server();
  link.transfer_messages(5);
}

// Each server holds a message for a while, and has it only once it releases it.
TEST(AssociationTest, SuccessorsWithOutdatedCheckpointsGetAllThatWasNotReleased) {
  constexpr size_t kMessageCount = 400;
  Link link;
  link.transfer_messages(5);
  link.loss_percent = 3;
  Checkpoint checkpoint = link.server->get_association().get_checkpoint().value();
  std::deque<ChannelMessage> held_messages;
  size_t sent_count = 0;
  size_t released_count = 0;
  size_t server_count = 1;
  for (size_t step = 1; released_count < kMessageCount; ++step) {
    ASSERT_LT(step, 100'000);
    if (step % 10 == 0 && sent_count < kMessageCount) {
      sent_count +=
          link.client.send_message(link.now, {100, kBinary, true, std::to_string(sent_count)});
    }
    if (step % 900 == 450) checkpoint = link.server->get_association().get_checkpoint().value();
    if (step % 900 == 0) {
      link.continue_server(checkpoint);
      held_messages.clear();
      ++server_count;
    }
    while (auto message = link.server->receive_message(link.now)) held_messages.push_back(*message);
    if (link.random() % 4 == 0 && !held_messages.empty()) {
      const size_t number = std::stoul(held_messages.front().payload);
      ASSERT_LE(number, released_count);
      released_count += number == released_count;
      held_messages.pop_front();
    }
    link.server->get_association().hold_messages(
        held_messages.empty() ? UINT64_MAX : held_messages.front().position);
    link.run_steps(1);
  }
  EXPECT_GT(server_count, 4);
  link.transfer_messages(5);
}

TEST(AssociationTest, SuccessorReportsAMessageWhoseBeginningWasAcknowledged) {
  Link link;
  link.run_steps(10);
  const Checkpoint checkpoint = link.server->get_association().get_checkpoint().value();
  // It exceeds the initial congestion window.
  ASSERT_TRUE(link.client.send_message(link.now, {100, kBinary, true, std::string(16'000, 'x')}));
  ASSERT_TRUE(link.client.send_message(link.now, {100, kBinary, true, "next"}));
  while (link.server->get_association().get_checkpoint().value().received_position == 0) {
    link.run_steps(1);
    ASSERT_FALSE(link.server->receive_message(link.now));
  }
  link.run_steps(1);
  link.continue_server(checkpoint);
  std::optional<ChannelMessage> message;
  for (size_t step = 0; step < 2000 && !message; ++step) {
    link.run_steps(1);
    message = link.server->receive_message(link.now);
  }
  EXPECT_EQ(message.value_or(ChannelMessage{}).payload, "next");
  EXPECT_TRUE(link.server->get_association().take_loss());
}

TEST(AssociationTest, GapBlocksRepairBulkDataWithoutATimeout) {
  Link link;
  // Opens the congestion window.
  for (size_t step = 0; step < 60; ++step) {
    if (step < 20) link.client.send_message(link.now, {100, kBinary, true, std::string(8000, 'x')});
    while (link.server->receive_message(link.now)) {
    }
    link.run_steps(1);
  }
  ASSERT_TRUE(link.client.send_message(link.now, {100, kBinary, true, std::string(16'000, 'x')}));
  link.server_packets.erase(link.server_packets.begin() + 1);
  bool has_gap_blocks = false;
  std::optional<ChannelMessage> message;
  // The shortest timeout has 40 steps.
  for (size_t step = 0; step < 35 && !message; ++step) {
    Association& association = link.server->get_association();
    for (const Bytes& packet : std::exchange(link.server_packets, {})) {
      association.handle_packet(link.now, packet);
      if (!message) message = link.server->receive_message(link.now);
      has_gap_blocks |= association.has_gap_blocks();
      association.handle_timeout(link.now);
    }
    link.now = advance_clock();
    for (const Bytes& packet : std::exchange(link.client_packets, {}))
      link.client.handle_packet(link.now, packet);
  }
  EXPECT_TRUE(message && has_gap_blocks);
  link.run_steps(1);
  EXPECT_FALSE(link.server->get_association().has_gap_blocks());
}

TEST(AssociationTest, SuccessorGivesUpAPeerWithoutTheAssociation) {
  Link link;
  link.loss_percent = 100;
  link.continue_server({.peer_tag = 1});
  link.run_steps(2000);
  EXPECT_TRUE(link.server->get_association().is_closed());
}

// The peer compares sequence numbers as RFC 1982 does.
TEST(ContinuationTest, LeadsEveryStreamSequenceNumberToZero) {
  for (uint32_t next_sequence = 0; next_sequence <= UINT16_MAX; next_sequence += 257) {
    for (const uint64_t sent_count : {0, 16'384, 40'000, 65'535}) {
      Continuation continuation({.acknowledged_tsn = 7, .sent_count = sent_count}, {100});
      ASSERT_TRUE(continuation.handle_sack(Bytes{0, 0, 0, 7}));
      Bytes packet(kHeaderBytes);
      continuation.append_request(packet);
      uint16_t expected_sequence = next_sequence;
      for (const Chunk& chunk : split_chunks(packet)) {
        const uint16_t sequence = read_word(chunk.value, 1);
        if (static_cast<int16_t>(sequence - expected_sequence) >= 0)
          expected_sequence = sequence + 1;
      }
      ASSERT_EQ(expected_sequence, 0);
    }
  }
}

TEST(AssociationTest, RunsOnSeveralThreads) {
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (size_t index = 0; index < 4; ++index) {
    threads.emplace_back([] {
      for (size_t round = 0; round < 20; ++round) {
        // The clock stands still, so that no thread's timers expire while it is descheduled.
        Link link;
        const auto exchange_packets = [&] {
          for (const Bytes& packet : std::exchange(link.client_packets, {}))
            link.client.handle_packet({}, packet);
          for (const Bytes& packet : std::exchange(link.server_packets, {}))
            link.server->get_association().handle_packet({}, packet);
        };
        link.client.handle_timeout({});
        for (size_t step = 0; step < 5; ++step) exchange_packets();
        ASSERT_TRUE(link.client.send_message({}, {100, kBinary, true, "text"}));
        exchange_packets();
        EXPECT_EQ(link.server->receive_message({}).value_or(ChannelMessage{}).payload, "text");
      }
    });
  }
}

TEST(DataChannelsTest, AcceptsAChannelThatThePeerOpens) {
  Link link;
  link.run_steps(10);
  EXPECT_FALSE(link.server->send_message(link.now, {"chat", "early"}, true));
  ASSERT_TRUE(link.client.send_message(
      link.now, {2, 50, true, std::string("\3\0\0\0\0\0\0\0\0\4\0\0chat", 16)}));
  ASSERT_TRUE(link.client.send_message(link.now, {2, kBinary, true, "hello"}));
  link.run_steps(2);
  EXPECT_EQ(link.server->receive_message(link.now).value_or(ChannelMessage{}).label, "chat");
  EXPECT_TRUE(link.server->send_message(link.now, {"chat", "reply"}, true));
  link.run_steps(2);
  EXPECT_EQ(link.client.receive_message().value_or(Message{}).payload, "\2");
  EXPECT_EQ(link.client.receive_message().value_or(Message{}).stream_id, 2);
}

}  // namespace
}  // namespace listcast::sctp
