// A browser outlives the cores that serve it, so the order of its packets spans all of them.
#include "tests/support/known_issue.h"
#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

class BrowserOrderTest : public CallFixture {
 protected:
  struct Browser {
    Participant* host = nullptr;
    std::string record;
    uint32_t attempt_count = 0;
    // Of the newest packet, by sender.
    std::map<uint32_t, TimePoint> capture_times;
  };

  void start_browsers() {
    add_participants(browsers_.size(), 2);
    for (Participant& participant : participants_) participant.core.publish_track(now(), {});
    join_all();
    for (size_t index = 0; index < browsers_.size(); ++index) {
      connect_browser(browsers_[index], participants_[index]);
      renew_record(browsers_[index]);
    }
    run_call(1s);
  }

  void connect_browser(Browser& browser, Participant& host) {
    browser.host = &host;
    host.handle_packet = [this, &browser, &host](const PacketView& packet) {
      if (browser.host != &host) return;
      const auto capture_time = ByteReader(packet.payload).read<TimePoint>();
      TimePoint& newest_time = browser.capture_times[packet.sender_id];
      ++(capture_time > newest_time ? delivery_count_ : violation_count_);
      newest_time = std::max(newest_time, capture_time);
    };
  }

  // A stalled gateway forwards its browser's audio up to 400 ms late, even if the browser has
  // moved.
  void run_call(Duration duration) {
    for (const TimePoint end_time = now() + duration; now() < end_time; run_for(20ms)) {
      for (const Browser& browser : browsers_) {
        browser.host->timers.emplace(now(), [this, host = browser.host, capture_time = now()] {
          if (now() - capture_time > 400ms) return;
          Bytes payload(80);
          ByteWriter(payload).write(capture_time);
          host->core.send(now(), kAudio, payload, {});
        });
      }
    }
  }

  static void renew_record(Browser& browser) {
    browser.record = browser.host->core.export_state();
    browser.attempt_count = 0;
  }

  // The previous host fails, or runs until it notices that the browser has gone.
  void move_browser(Browser& browser) {
    Participant& previous = *browser.host;
    if (random_.draw_below(3) == 0) previous.port.is_stopped = true;
    const TimePoint end_time =
        std::max(now(), previous.stall_end_time) + random_.draw_duration(0ms, 500ms);
    previous.timers.emplace(end_time, [this, &previous] { previous.core.suspend(now()); });
    resume_browser(browser, random_.draw_below(2));
  }

  void resume_browser(Browser& browser, size_t site) {
    Participant& host = add_participant(site);
    host.core.resume(now(), browser.record, ++browser.attempt_count);
    connect_browser(browser, host);
  }

  // The sender duplicates its audio through a second relay, so the receiver has heard what waits in
  // the first.
  void move_behind_slow_relay(Duration sender_stall) {
    site_delay_ = 1ms;
    start_browsers();
    Participant& sender = *browsers_[0].host;
    get_relay(sender.core.get_relays().primary).backlog = 400ms;
    run_call(360ms);
    sender.stall_end_time = now() + sender_stall;
    browsers_[1].host->port.is_stopped = true;
    resume_browser(browsers_[1], browsers_[1].host->site);
    ASSERT_EQ(violation_count_, 0);
    run_call(1s);
  }

  void run_random_step() {
    Browser& browser = browsers_[random_.draw_below(browsers_.size())];
    Participant& host = *browser.host;
    switch (random_.draw_below(6)) {
      case 0:
        host.stall_end_time = std::max(host.stall_end_time, now() + random_.draw_duration(0ms, 3s));
        break;
      case 1:
        host.uplink.loss_ratio = host.downlink.loss_ratio = 0.2;
        break;
      case 2:
      case 3:
        renew_record(browser);
        break;
      default:
        move_browser(browser);
    }
    run_call(random_.draw_duration(0ms, 700ms));
  }

  std::array<Browser, 3> browsers_;
  size_t delivery_count_ = 0;
  size_t violation_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BrowserOrderTest, ::testing::Range(1, 1 + 3 * get_seed_count()));

TEST_P(BrowserOrderTest, RepeatedMovesBetweenStalledGatewaysRepeatNoPacket) {
  site_delay_ = random_.draw_duration(1ms, 60ms);
  start_browsers();
  for (int step = 0; step < 100; ++step) run_random_step();
  EXPECT_GT(delivery_count_, 2000);
  EXPECT_EQ(violation_count_, 0);
}

// With these seeds, old packets arrive for seconds before their sender answers the move.
using BrowserOrderQueueTest = BrowserOrderTest;
INSTANTIATE_TEST_SUITE_P(Seeds, BrowserOrderQueueTest, ::testing::Values(1129, 1328, 1552));

TEST_P(BrowserOrderQueueTest, RepeatedMovesBehindQueuesOfSecondsRepeatNoPacket) {
  site_delay_ = random_.draw_duration(1ms, 60ms);
  start_browsers();
  for (int step = 0; step < 100; ++step) {
    relays_[random_.draw_below(relays_.size())].backlog =
        random_.draw_below(2) == 0 ? 0s : random_.draw_duration(0s, 5s);
    run_random_step();
  }
  EXPECT_GT(delivery_count_, 500);
  EXPECT_EQ(violation_count_, 0);
}

TEST_P(BrowserOrderTest, SlowRelayRepeatsNoPacketAfterAMove) {
  move_behind_slow_relay(/*sender_stall=*/80ms);
  EXPECT_GT(browsers_[1].capture_times[browsers_[0].host->member_id], now() - 100ms);
  EXPECT_EQ(violation_count_, 0);
}

TEST_P(BrowserOrderTest, SlowRelayOfAStalledSenderRepeatsNoPacketAfterAMove) {
  move_behind_slow_relay(/*sender_stall=*/1s);
  EXPECT_EQ(violation_count_, 0);
}

TEST_P(BrowserOrderTest, SenderThatDoesNotHearOfTheMoveIsDeliveredAgain) {
  start_browsers();
  Participant& sender = *browsers_[0].host;
  // Admits the relay's feedback, and no state of the receiver.
  sender.downlink.mtu = 100;
  browsers_[1].host->port.is_stopped = true;
  resume_browser(browsers_[1], browsers_[1].host->site);
  run_call(2s);
  EXPECT_GT(browsers_[1].capture_times[sender.member_id], now() - 200ms);
  sender.downlink.mtu = 1500;
  run_call(1s);
  EXPECT_GT(browsers_[1].capture_times[sender.member_id], now() - 200ms);
  EXPECT_EQ(violation_count_, 0);
}

TEST_P(BrowserOrderTest, KnownIssueSenderThatReceivesNothingIsDeliveredAfterAMove) {
  start_browsers();
  Participant& sender = *browsers_[0].host;
  sender.downlink.loss_ratio = 1;
  browsers_[1].host->port.is_stopped = true;
  resume_browser(browsers_[1], browsers_[1].host->site);
  run_call(1500ms);
  ASSERT_GT(browsers_[2].capture_times[sender.member_id], now() - 500ms);
  testing::expect_known_issue(
      [&] { EXPECT_GT(browsers_[1].capture_times[sender.member_id], now() - 500ms); });
}

}  // namespace
}  // namespace listcast::client
