#include "monitor/trace_states.h"

#include <gtest/gtest.h>

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Member 1 sends audio as track 0 to the members 2 and 3.
class TraceStatesTest : public ::testing::Test {
 protected:
  TraceStatesTest() {
    for (const auto& [member, identity] : identities) add_attachment(member, true, 0.1);
    add_stream(0, "audio", {2, 3});
  }

  void add_attachment(uint32_t member, bool is_responsive, double silence_s) {
    observations.attachments.push_back(
        {{"member", member}, {"responsive", is_responsive}, {"silence_s", silence_s}});
  }

  void add_stream(int track, const char* kind, const std::vector<int>& receivers) {
    observations.streams.push_back({{"sender", 1},
                                    {"track", track},
                                    {"kind", kind},
                                    {"age_s", 0.5},
                                    {"receivers", receivers}});
    for (const int receiver : receivers) {
      flows.push_back({{"sender", 1},
                       {"track", track},
                       {"receiver", receiver},
                       {"age_s", 0.5},
                       {"hops", {json::object(), json::object()}}});
    }
  }

  json make_trace() const {
    json trace = {{"flows", flows}, {"has_telemetry", true}};
    add_trace_states(observations, identities, trace);
    return trace;
  }

  static std::string join_states(const json& members) {
    std::string text;
    for (const json& member : members) text += member["state"].get<std::string>() + " ";
    return text;
  }

  std::string get_receiver_states(size_t stream_index) const {
    return join_states(make_trace()["streams"].at(stream_index)["receivers"]);
  }

  const IdentityMap identities = {{1, "ann"}, {2, "bob"}, {3, "eve"}};
  CallObservations observations;
  json flows = json::array();
};

TEST_F(TraceStatesTest, DeadReceiverStaysUnreachableAfterItsAttachmentsAndFlowsHaveEnded) {
  ASSERT_EQ(join_states(make_trace()["members"]), "sending silent silent ");
  observations.attachments.erase(2);
  add_attachment(3, /*is_responsive=*/false, 5);
  add_attachment(3, /*is_responsive=*/true, 4.9);
  EXPECT_EQ(join_states(make_trace()["members"]), "sending silent unreachable ");
  observations.attachments.erase(3);
  observations.attachments.erase(2);
  EXPECT_EQ(make_trace()["flows"][1]["hops"][1]["responsive"], false);
  flows.erase(1);
  EXPECT_EQ(get_receiver_states(0), "traced unreachable ");
}

TEST_F(TraceStatesTest, MemberThatHasMovedIsNotUnreachable) {
  add_attachment(3, /*is_responsive=*/false, 0.3);
  EXPECT_EQ(get_receiver_states(0), "traced traced ");
}

TEST_F(TraceStatesTest, MemberOfARelayThatDoesNotAnswerIsUnknown) {
  observations.attachments.erase(2);
  observations.unobserved_members = {3};
  flows.erase(1);
  EXPECT_EQ(join_states(make_trace()["members"]), "sending silent unknown ");
  EXPECT_EQ(get_receiver_states(0), "traced unknown ");
}

TEST_F(TraceStatesTest, VideoIsWithheldUnlessAnotherLayerIsSent) {
  observations.streams[0]["withholds_video"] = true;
  EXPECT_EQ(get_receiver_states(1), "withheld withheld ");
  add_stream(1, "video", {2});
  EXPECT_EQ(make_trace()["streams"].size(), 2);
  EXPECT_EQ(get_receiver_states(1), "traced withheld ");
  add_stream(2, "video", {3});
  EXPECT_EQ(get_receiver_states(1), "traced not_sent ");
}

TEST_F(TraceStatesTest, FlowWhoseProbesNoLongerArriveIsNoLossFreePath) {
  flows[1]["age_s"] = 4.5;
  EXPECT_EQ(get_receiver_states(0), "traced no_path ");
  EXPECT_EQ(make_trace()["flows"].size(), 1);
}

}  // namespace
}  // namespace listcast::monitor
