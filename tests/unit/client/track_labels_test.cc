// A receiver knows each track's codec and label, although most states leave them out.
#include <gmock/gmock.h>

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

using Labels = std::map<uint8_t, std::string>;

class TrackLabelsTest : public CallFixture {
 protected:
  static Labels list_labels(const Participant& receiver) {
    Labels labels;
    for (const auto& [event, track] : receiver.track_events) {
      EXPECT_EQ(track.config.codec, "codec of " + track.config.label);
      if (event == TrackEvent::kUnpublished) {
        labels.erase(track.track_id);
      } else {
        labels[track.track_id] = track.config.label;
      }
    }
    return labels;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, TrackLabelsTest, ::testing::Range(1, 9));

TEST_P(TrackLabelsTest, SurviveLossReorderingAndAResumptionFromAnOldState) {
  add_participants(2, 2);
  join_all();
  Participant& sender = participants_[0];
  const std::string old_state = participants_[1].core.export_state();
  sender.uplink.loss_ratio = sender.downlink.loss_ratio = 0.3;
  sender.uplink.max_jitter = 30ms;
  Labels expected;
  for (int step = 0; step < 120; ++step) {
    if (step == 100 + GetParam()) {
      participants_[1].port.is_stopped = true;
      add_participant(2).core.resume(now(), old_state, 1);
    }
    // The labels stay the same from before the resumption on.
    if (step % 10 == 0 && step < 100) {
      if (expected.size() == 3)
        sender.core.unpublish_track(now(), expected.extract(expected.begin()).key());
      const std::string label = std::to_string(step) + std::string(130, 'x');
      expected[sender.core.publish_track(now(), {TrackKind::kVideo, "codec of " + label, label})
                   .track_id] = label;
    }
    sender.core.set_track_muted(now(), expected.begin()->first, step % 2 == 0);
    run_for(random_.draw_duration(1ms, 300ms));
  }
  sender.uplink.loss_ratio = sender.downlink.loss_ratio = 0;
  run_for(3s);
  EXPECT_THAT(list_labels(participants_[1]), ::testing::Not(::testing::IsEmpty()));
  EXPECT_EQ(list_labels(participants_[2]), expected);
}

}  // namespace
}  // namespace listcast::client
