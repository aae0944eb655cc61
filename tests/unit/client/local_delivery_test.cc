// Members that share a port exchange packets without a relay, under the same rules as with one.
#include <gmock/gmock.h>

#include <list>

#include "client/shared_port.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class LocalDeliveryTest : public CallFixture {
 protected:
  static constexpr uint32_t kFirstHost = 0x0c000001;
  static constexpr uint8_t kHighLayer = 2;
  static constexpr size_t kVideoSize = 1000;
  using FlowKey = std::pair<uint32_t, uint8_t>;

  struct Browser;

  // One core. Its deadline is read only when the contract of ClientOptions::wake_driver says so.
  struct Member final : Listener, PacketSink {
    void handle_packet(TimePoint /*now*/, const PacketView& packet,
                       const Payload& /*storage*/) override {
      ++cursor_packet_count;
      on_packet(packet);
    }
    void on_packet(const PacketView& packet) override {
      const FlowKey key{packet.sender_id, packet.track_id};
      EXPECT_EQ(packet.sequence, std::exchange(next_sequences[key], packet.sequence + 1));
      if (browser->member != this) return;
      EXPECT_FALSE(browser->left_sources.contains(packet.sender_id));
      const auto frame = ByteReader(packet.payload).read<uint32_t>();
      std::vector<uint32_t>& frames = browser->frames[key];
      EXPECT_TRUE(packet.track_id != kAudio || frames.empty() || frames.back() < frame)
          << "frame " << frame << " of member " << packet.sender_id;
      frames.push_back(frame);
      browser->last_payload = packet.payload.data();
    }
    void on_gap(const Gap& gap) override {
      EXPECT_EQ(gap.first_sequence,
                std::exchange(next_sequences[{gap.sender_id, gap.track_id}], gap.next_sequence));
    }
    void on_keyframe_request(uint8_t /*track_id*/) override { needs_keyframe = true; }
    void on_target_bit_rate(uint64_t bits_per_second) override { target_rate = bits_per_second; }

    Browser* browser = nullptr;
    std::unique_ptr<ClientCore> core;
    TimePoint deadline;
    bool needs_keyframe = true;
    uint64_t cursor_packet_count = 0;
    uint64_t target_rate = kUnlimitedBitRate;
    std::map<FlowKey, uint64_t> next_sequences;
  };

  struct Host {
    testing::MemoryNetwork::Port* port = nullptr;
    std::shared_ptr<SharedPort> shared_port;
    std::list<Member> members;
    double loss_ratio = 0;
    size_t sent_size = 0;
  };

  struct Browser {
    std::string identity;
    Host* host = nullptr;
    Member* member = nullptr;
    std::set<uint32_t> left_sources;
    std::map<FlowKey, std::vector<uint32_t>> frames;
    const uint8_t* last_payload = nullptr;

    ClientCore& get_core() const { return *member->core; }
    uint32_t get_id() const { return get_core().get_member_id().value_or(0); }
  };

  LocalDeliveryTest() {
    for (uint32_t index = 0; Host & host : hosts_) start_host(host, kFirstHost + index++);
    network_.delay = 1ms;
    network_.filter = [this, route_datagram = network_.filter](const auto& datagram) {
      bool has_host = false;
      for (Host& host : hosts_) {
        if (datagram.source == host.port->address) host.sent_size += datagram.bytes.size();
        if (datagram.source != host.port->address && datagram.destination != host.port->address)
          continue;
        has_host = true;
        if (std::bernoulli_distribution(host.loss_ratio)(random_)) return false;
      }
      return has_host || route_datagram(datagram);
    };
  }

  void start_host(Host& host, uint32_t address) {
    host.port = &network_.bind(SocketAddress::from_ipv4(address, 1));
    host.shared_port = std::make_shared<SharedPort>(*host.port, random_);
    const auto follow_port = [&host] {
      for (Member& member : host.members) {
        dispatch_events(*member.core, member);
        member.deadline = member.core->get_next_deadline();
      }
    };
    host.port->handle_datagram = [=, this, &host](const SocketAddress& source, MutableBytes bytes) {
      host.shared_port->handle_datagram(now(), source, bytes);
      follow_port();
    };
    host.port->handle_timeout = [=, this, &host] {
      for (Member& member : host.members) {
        if (member.deadline > now()) continue;
        member.core->handle_timeout(now());
        dispatch_events(*member.core, member);
        member.deadline = member.core->get_next_deadline();
      }
      if (host.shared_port->get_next_deadline() > now()) return;
      host.shared_port->handle_timeout(now());
      follow_port();
    };
    host.port->get_next_deadline = [&host] {
      TimePoint deadline = host.shared_port->get_next_deadline();
      for (const Member& member : host.members) deadline = std::min(deadline, member.deadline);
      return deadline;
    };
  }

  ClientCore& create_core(Browser& browser, size_t host_index) {
    Host& host = *(browser.host = &hosts_[host_index]);
    Member& member = *(browser.member = &host.members.emplace_back());
    member.browser = &browser;
    member.core = std::make_unique<ClientCore>(
        ClientOptions{.topology = topology_,
                      .token = create_token(browser.identity),
                      .site = cluster_.config.sites[0].name,
                      .shared_port = host.shared_port,
                      .wake_driver = [&member] { member.deadline = {}; },
                      .packet_sink = &member},
        *host.port, random_);
    return *member.core;
  }

  // Each browser has audio and two layers of video.
  void start_browsers(const std::vector<size_t>& host_indexes) {
    for (const size_t host_index : host_indexes) {
      Browser& browser =
          browsers_.emplace_back(Browser{"browser " + std::to_string(browsers_.size())});
      ClientCore& core = create_core(browser, host_index);
      core.publish_track(now(), {TrackKind::kAudio, "opus"});
      for (const uint8_t layer : {0, 1})
        core.publish_track(now(), {TrackKind::kVideo, "vp8", "camera", 1, layer});
      core.join(now());
    }
    run_call(2s);
  }

  static void remove_core(Host& host, const Member& member, TimePoint now) {
    member.core->suspend(now);
    host.members.remove_if([&](const Member& other) { return &other == &member; });
  }

  // The previous core keeps running for `overlap`.
  void move_browser(Browser& browser, size_t host_index, Duration overlap) {
    const std::string state = browser.get_core().export_state();
    Host& previous_host = *browser.host;
    const Member& previous = *browser.member;
    create_core(browser, host_index).resume(now(), state, 1);
    run_call(overlap);
    remove_core(previous_host, previous, now());
  }

  void send_frame(const Browser& browser) {
    Bytes payload(kVideoSize);
    ByteWriter(payload).write(frame_count_);
    const PacketFlags flags{std::exchange(browser.member->needs_keyframe, false), true};
    browser.get_core().send(now(), kAudio, ByteView(payload).first(80));
    for (const uint8_t track_id : {kVideo, kHighLayer})
      browser.get_core().send(now(), track_id, payload, flags);
    browser.member->deadline = {};
  }

  void run_call(Duration duration) {
    for (const TimePoint end_time = now() + duration; now() < end_time; run_for(20ms)) {
      ++frame_count_;
      for (const Browser& browser : browsers_) send_frame(browser);
    }
  }

  // Runs for a second, whose frames count_frames then covers.
  void measure_call() {
    first_frame_ = frame_count_ + 1;
    run_call(1200ms);
  }

  size_t count_frames(const Browser& sender, Browser& receiver, uint8_t track_id) const {
    return std::ranges::count_if(receiver.frames[{sender.get_id(), track_id}], [&](uint32_t frame) {
      return frame >= first_frame_ && frame < first_frame_ + 50;
    });
  }

  void expect_complete_flows() {
    measure_call();
    for (const Browser& sender : browsers_) {
      for (Browser& receiver : browsers_) {
        const bool is_expected =
            &sender != &receiver && !receiver.left_sources.contains(sender.get_id());
        for (const uint8_t track_id : {kAudio, kHighLayer}) {
          EXPECT_EQ(count_frames(sender, receiver, track_id), is_expected ? 50 : 0)
              << sender.identity << " to " << receiver.identity << ", track " << int{track_id};
        }
      }
    }
  }

  void toggle_source(Browser& browser, const Browser& source) {
    if (browser.left_sources.erase(source.get_id()) > 0) {
      browser.get_core().join_source(now(), source.identity);
    } else {
      browser.get_core().leave_source(now(), source.identity);
      browser.left_sources.insert(source.get_id());
    }
    browser.member->deadline = {};
  }

  std::deque<Browser> browsers_;
  std::array<Host, 3> hosts_;
  uint32_t frame_count_ = 0;
  uint32_t first_frame_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LocalDeliveryTest, ::testing::Range(1, 1 + get_seed_count()));

TEST_P(LocalDeliveryTest, CallOnOneHostSendsNoMediaAndStoresEachPacketOnce) {
  start_browsers({0, 0, 0});
  run_call(3s);
  hosts_[0].sent_size = 0;
  expect_complete_flows();
  // One member's audio would be 9 kB.
  EXPECT_LT(hosts_[0].sent_size, 4000);
  ++frame_count_;
  send_frame(browsers_[0]);
  run_for(1ms);
  EXPECT_EQ(browsers_[1].last_payload, browsers_[2].last_payload);
}

TEST_P(LocalDeliveryTest, CursorsCarryMostPacketsAndKeepTheCounters) {
  start_browsers({0, 0, 1});
  run_call(10s);
  for (const Browser& browser : browsers_) {
    size_t packet_count = 0;
    for (const auto& [key, frames] : browser.frames) {
      packet_count += frames.size();
      EXPECT_GT(browser.get_core().find_peer_status(key.first)->receive_time, now() - 25ms);
    }
    EXPECT_EQ(browser.get_core().get_statistics().delivered_packet_count, packet_count);
    EXPECT_GT(browser.member->cursor_packet_count, 0.8 * packet_count);
  }
}

TEST_P(LocalDeliveryTest, CallOnOneHostNeedsNoNetwork) {
  start_browsers({0, 0, 0});
  hosts_[0].loss_ratio = 1;
  for (int second = 0; second < 8; ++second) expect_complete_flows();
  for (const Browser& browser : browsers_)
    EXPECT_EQ(browser.member->target_rate, kUnlimitedBitRate);
}

TEST_P(LocalDeliveryTest, LossTowardsTheRelayCostsALocalReceiverNothing) {
  start_browsers({0, 0, 1});
  hosts_[0].loss_ratio = 0.4;
  for (int second = 0; second < 8; ++second) {
    measure_call();
    for (const uint8_t track_id : {kAudio, kHighLayer})
      EXPECT_EQ(count_frames(browsers_[0], browsers_[1], track_id), 50);
  }
}

TEST_P(LocalDeliveryTest, EachReceiverGetsItsOwnLayer) {
  start_browsers({0, 0, 0, 0});
  const Browser& sender = browsers_[0];
  browsers_[1].get_core().set_video_preference(now(), sender.identity, {.max_layer = 0});
  browsers_[2].get_core().set_video_preference(now(), sender.identity, {.is_enabled = false});
  run_call(1s);
  measure_call();
  const auto count_layers = [&](Browser& receiver) {
    return std::pair(count_frames(sender, receiver, kVideo),
                     count_frames(sender, receiver, kHighLayer));
  };
  EXPECT_THAT(count_layers(browsers_[1]), ::testing::Pair(50, 0));
  EXPECT_THAT(count_layers(browsers_[2]), ::testing::Pair(0, 0));
  EXPECT_THAT(count_layers(browsers_[3]), ::testing::Pair(0, 50));
}

TEST_P(LocalDeliveryTest, NothingFollowsALeaveInEitherDirection) {
  start_browsers({0, 0});
  const uint32_t leaver_id = browsers_[0].get_id();
  browsers_[0].get_core().leave(now());
  for (Browser& browser : browsers_) browser.frames.clear();
  run_call(1s);
  EXPECT_THAT(browsers_[0].frames, ::testing::IsEmpty());
  EXPECT_THAT(browsers_[1].frames, ::testing::IsEmpty());
  EXPECT_FALSE(browsers_[1].get_core().find_peer_status(leaver_id));
}

TEST_P(LocalDeliveryTest, MovedMemberIsNotServedAtItsPreviousHost) {
  start_browsers({0, 0});
  const std::string state = browsers_[1].get_core().export_state();
  const Member& previous = *browsers_[1].member;
  create_core(browsers_[1], 1).resume(now(), state, 1);
  run_call(100ms);
  EXPECT_TRUE(previous.core->is_superseded());
  EXPECT_FALSE(browsers_[0].get_core().find_peer_status(browsers_[1].get_id())->is_local);
  const uint64_t delivered_count = previous.core->get_statistics().delivered_packet_count;
  run_call(100ms);
  EXPECT_EQ(previous.core->get_statistics().delivered_packet_count, delivered_count);
  remove_core(hosts_[0], previous, now());
  run_call(1s);
  expect_complete_flows();
}

TEST_P(LocalDeliveryTest, RandomMovesFiltersAndLossKeepOrderUniquenessAndLeaves) {
  start_browsers({0, 0, 0, 1, 1});
  for (int step = 0; step < 40; ++step) {
    Browser& browser = browsers_[random_.draw_below(browsers_.size())];
    const Browser& other = browsers_[random_.draw_below(browsers_.size())];
    switch (random_.draw_below(4)) {
      case 0:
        browser.host->loss_ratio = random_.draw_below(2) == 0 ? 0.2 : 0;
        break;
      case 1:
        if (&other != &browser) toggle_source(browser, other);
        break;
      default:
        move_browser(browser, random_.draw_below(hosts_.size()), random_.draw_duration(0ms, 500ms));
    }
    run_call(random_.draw_duration(0ms, 400ms));
  }
  for (Host& host : hosts_) host.loss_ratio = 0;
  run_call(2s);
  expect_complete_flows();
}

}  // namespace
}  // namespace listcast::client
