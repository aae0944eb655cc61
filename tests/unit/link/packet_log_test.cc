// A session that sends from a PacketLog behaves like one that queues the same records.
#include "link/packet_log.h"

#include <deque>
#include <map>

#include "link/packetizer.h"
#include "tests/unit/link/link_fixture.h"

namespace listcast::link {
namespace {

constexpr size_t kReaderCount = 3;

// A server that sends the same kind of records to several clients, through a log or its queues.
class FanOut {
 public:
  explicit FanOut(bool uses_log) : uses_log_(uses_log), server_(network, 1) {
    for (uint32_t index = 0; index < kReaderCount; ++index) {
      Peer& client = clients.emplace_back(network, 2 + index);
      client.session =
          &client.endpoint->connect(network.now, server_.port.address, as_bytes("id"), kKey);
      network.run_for(2s);
      sessions.push_back(server_.session);
      readers_.push_back(uses_log ? log.add_reader(*server_.session) : 0);
    }
  }

  void send_record(const Bytes& record, uint64_t receiver_mask, const SendOptions& options) {
    PacketLog::ReaderSet readers = 0;
    for (size_t index = 0; index < kReaderCount; ++index) {
      if ((receiver_mask >> index & 1) == 0) continue;
      if (log.try_schedule(network.now, readers_[index], options.deadline)) {
        readers |= readers_[index];
      } else {
        sessions[index]->send_record(network.now, kFirstRecordType, {}, Payload(record), options);
      }
    }
    if (readers == 0) return;
    ++logged_count;
    log.append_record(network.now, readers, kFirstRecordType, Payload(record), options.is_priority,
                      options.expiry_time);
  }

  void remove_reader(size_t index) {
    if (uses_log_) log.remove_reader(network.now, std::exchange(readers_[index], 0));
  }

  MemoryNetwork network;
  PacketLog log;
  std::deque<Peer> clients;
  std::vector<Session*> sessions;
  size_t logged_count = 0;

 private:
  bool uses_log_;
  Peer server_;
  std::vector<PacketLog::ReaderSet> readers_;
};

// Sends 3 s of random records, and returns those for each client.
std::array<std::vector<Bytes>, kReaderCount> send_random_records(FanOut& fan_out, uint64_t seed) {
  std::array<std::vector<Bytes>, kReaderCount> expected;
  SeededRandom random(seed);
  for (int index = 0; index < 1500; ++index) {
    const bool is_audio = random.draw_below(4) == 0;
    SendOptions options = is_audio ? kAudio : kVideo;
    options.deadline = fan_out.network.now + random.draw_duration(2ms, 8ms);
    options.expiry_time = fan_out.network.now + 500ms;
    const Bytes record = draw_record(random, 8 + random.draw_below(is_audio ? 200 : 2553));
    const uint64_t receiver_mask = random.draw_below(1 << kReaderCount);
    fan_out.send_record(record, receiver_mask, options);
    for (size_t reader = 0; reader < kReaderCount; ++reader) {
      if ((receiver_mask >> reader & 1) != 0) expected[reader].push_back(record);
    }
    if (index == 1200) fan_out.remove_reader(seed % kReaderCount);
    fan_out.network.run_for(random.draw_duration(0ms, 4ms));
  }
  fan_out.network.run_for(2s);
  return expected;
}

// The frames of a batch that is sent, as (counter, record id, offset) and bytes.
using Frames = std::map<std::tuple<uint32_t, uint32_t, size_t>, Bytes>;

class FrameRecorder final : public DatagramSink {
 public:
  void send_datagram_batch(const SocketAddress& /*destination*/, ByteView batch,
                           size_t datagram_size) override {
    split_datagram_batch(batch, datagram_size, [&](ByteView encrypted) {
      Bytes datagram(encrypted.begin(), encrypted.end());
      const uint32_t counter = ByteReader(datagram).read<DataHeader>().counter;
      ASSERT_TRUE(cipher_.open_datagram(counter, datagram));
      ByteReader reader(ByteView(datagram).subspan(kDataHeaderSize + sizeof(DataPrefix),
                                                   datagram.size() - kDatagramOverhead));
      while (const auto type = reader.read<uint8_t>()) {
        ByteReader body(reader.read_bytes(reader.read<uint16_t>()));
        if (!is_record_frame(type)) continue;
        const uint32_t id = body.read<RecordHeader>().record_id;
        const size_t offset = is_whole_record_frame(type) ? 0 : body.read<FragmentHeader>().offset;
        const ByteView bytes = body.read_remainder();
        frames[{counter, id, offset}] = {bytes.begin(), bytes.end()};
      }
    });
  }

  Frames frames;

 private:
  DatagramCipher cipher_{kKey};
};

TEST(PacketLogTest, RecomputedFragmentsAreTheBytesOfTheLostDatagrams) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    FanOut fan_out(/*uses_log=*/true);
    const TimePoint now = fan_out.network.now;
    const LogReader reader(fan_out.log, 1);
    SendState state{.cipher = DatagramCipher(kKey)};
    RepairBuffer buffer;
    FrameRecorder recorder;
    const auto packetizer = std::make_unique<Packetizer>();
    for (uint64_t flush_count = 1 + random.draw_below(4); flush_count > 0; --flush_count) {
      ASSERT_TRUE(fan_out.log.try_schedule(now, 1, now));
      for (uint64_t count = 1 + random.draw_below(80); count > 0; --count) {
        const size_t size = random.draw_below(random.draw_below(2) == 0 ? 40 : 2561);
        fan_out.log.append_record(now, count == 1 ? 1 : 1 + random.draw_below(3), kFirstRecordType,
                                  Payload(draw_record(random, size)), random.draw_below(3) == 0,
                                  kNever);
      }
      packetizer->begin(now, state, 1232 + random.draw_below(241), recorder,
                        fan_out.clients[0].port.address);
      if (random.draw_below(2) == 0)
        packetizer->add_frame(FrameType::kFeedback, Bytes(random.draw_below(1200)));
      if (random.draw_below(2) == 0) {
        Fragment queued{.record = Payload(draw_record(random, 2000)), .expiry_time = kNever};
        queued.size = 2000;
        queued.reliability = Reliability::kRetransmit;
        packetizer->add_fragment(queued, buffer);
      }
      packetizer->add_log_records(reader, buffer);
      packetizer->finish(/*has_successor=*/false);
    }

    // Acknowledgements end anywhere, also within a batch.
    Acknowledgement acknowledgement;
    std::vector<Fragment> lost;
    const uint64_t loss_percent = std::array{0, 3, 30, 100}[seed % 4];
    while (acknowledgement.end < state.next_counter) {
      if (random.draw_below(100) < loss_percent) {
        acknowledgement.lost_ranges.insert(acknowledgement.lost_ranges.begin(),
                                           {acknowledgement.end, acknowledgement.end + 1});
      }
      if (++acknowledgement.end == state.next_counter || random.draw_below(40) == 0)
        buffer.handle_acknowledgement(now, acknowledgement, 0ns, lost);
    }
    Frames recomputed;
    for (const Fragment& fragment : lost) {
      const ByteView bytes = fragment.record.get_bytes().subspan(fragment.offset, fragment.size);
      recomputed[{fragment.counter, uint32_t{fragment.record_id}, fragment.offset}] = {
          bytes.begin(), bytes.end()};
    }
    std::erase_if(recorder.frames, [&](const auto& frame) {
      return acknowledgement.is_received(std::get<0>(frame.first));
    });
    ASSERT_EQ(lost.size(), recorder.frames.size());
    ASSERT_EQ(recomputed, recorder.frames);
    ASSERT_FALSE(buffer.has_unacknowledged());
    ASSERT_EQ(fan_out.log.get_entry_count(), 0);
  }
}

TEST(PacketLogTest, EachReaderGetsExactlyItsRecordsDespiteLoss) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    FanOut fan_out(/*uses_log=*/true);
    SeededRandom loss(seed);
    fan_out.network.filter = [&](const auto&) { return loss.draw_below(100) >= seed % 4 * 2; };
    auto expected = send_random_records(fan_out, seed);
    for (size_t reader = 0; reader < kReaderCount; ++reader) {
      std::ranges::sort(expected[reader]);
      std::ranges::sort(fan_out.clients[reader].records);
      ASSERT_EQ(fan_out.clients[reader].records.size(), expected[reader].size());
      ASSERT_TRUE(fan_out.clients[reader].records == expected[reader]);
    }
    EXPECT_GT(fan_out.logged_count, 1000);
    EXPECT_EQ(fan_out.log.get_entry_count(), 0);
  }
}

TEST(PacketLogTest, PacedReaderGetsItsRecordsInTheOrderOfAQueue) {
  std::vector<std::vector<Bytes>> records;
  for (const bool uses_log : {false, true}) {
    FanOut fan_out(uses_log);
    SendOptions options = kVideo;
    options.deadline = fan_out.network.now + 8ms;
    for (uint8_t index = 0; index < 60; ++index) {
      if (index == 30) fan_out.sessions[0]->set_pacing_rate(fan_out.network.now, 4e6);
      fan_out.send_record(Bytes(1000, index), 0b11, options);
    }
    fan_out.network.run_for(50ms);
    EXPECT_LT(fan_out.clients[0].records.size(), 40);
    EXPECT_EQ(fan_out.clients[1].records.size(), 60);
    fan_out.network.run_for(1s);
    records.push_back(fan_out.clients[0].records);
  }
  EXPECT_EQ(records[1].size(), 60);
  EXPECT_TRUE(records[0] == records[1]);
}

TEST(PacketLogTest, SilentReaderKeepsItsRecordsForAReplayAndReleasesTheLog) {
  FanOut fan_out(/*uses_log=*/true);
  const SocketAddress silent_address = fan_out.clients[0].port.address;
  fan_out.send_record(Bytes(100), 0b11, kAudio);
  fan_out.network.run_for(100ms);
  fan_out.network.filter = [&](const auto& datagram) { return datagram.source != silent_address; };
  for (uint8_t index = 0; index < 10; ++index) {
    fan_out.send_record(Bytes(100, index), 0b11, kAudio);
    fan_out.network.run_for(10ms);
  }
  EXPECT_GE(fan_out.log.get_entry_count(), 10);
  EXPECT_EQ(fan_out.sessions[0]->select_replay_records(fan_out.network.now).size(), 10);
  fan_out.network.run_for(200ms);
  EXPECT_EQ(fan_out.log.get_entry_count(), 0);
}

}  // namespace
}  // namespace listcast::link
