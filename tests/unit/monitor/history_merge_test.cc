#include "monitor/history_merge.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace listcast::monitor {
namespace {

using nlohmann::json;

json make_uplink_loss(double started_at) {
  return {{"kind", "loss"},
          {"hop", {{"type", "uplink"}, {"relay", "r0"}, {"call_id", "1"}, {"member", 2}}},
          {"started_at", started_at},
          {"last_seen_at", started_at + 5}};
}

json make_page(const std::vector<json>& events) {
  return {{"events", events}};
}

TEST(HistoryMergeTest, AddsOnlyTheEventsThatTheFirstMonitorMissed) {
  json named_event = make_uplink_loss(100.4);
  named_event["hop"]["identity"] = "ann";
  EXPECT_EQ(merge_history_pages({make_page({make_uplink_loss(100)}),
                                 make_page({named_event, make_uplink_loss(200)})}),
            make_page({make_uplink_loss(100), make_uplink_loss(200)}));
}

TEST(HistoryMergeTest, CompleteRowReplacesItsPartsButNoAdjacentEpisode) {
  json complete_event = make_uplink_loss(100);
  complete_event["last_seen_at"] = 125;
  complete_event["evidence"]["lost"] = 200;
  const json adjacent_event = make_uplink_loss(127.5);
  const json partial_page =
      make_page({adjacent_event, make_uplink_loss(100), make_uplink_loss(120)});
  const json complete_page = make_page({adjacent_event, complete_event});
  EXPECT_EQ(merge_history_pages({partial_page, complete_page}), complete_page);
  EXPECT_EQ(merge_history_pages({complete_page, partial_page}), complete_page);
}

TEST(HistoryMergeTest, OutageEndsAtTheFirstAnswerToAnyMonitor) {
  const auto make_outage = [](double started_at, double last_seen_at, bool is_active,
                              const char* error) {
    return json{{"kind", "unreachable"},        {"hop", {{"type", "relay"}, {"relay", "r0"}}},
                {"active", is_active},          {"started_at", started_at},
                {"last_seen_at", last_seen_at}, {"error", error}};
  };
  const auto expect_first_page = [](const std::vector<json>& expected_events,
                                    const json& other_event) {
    const json page = make_page(expected_events);
    const json other_page = make_page(std::vector<json>(1, other_event));
    EXPECT_EQ(merge_history_pages({page, other_page}), page);
    EXPECT_EQ(merge_history_pages({other_page, page}), page);
  };
  const char* restart_error = "the process was restarted";
  for (const char* error : {"timeout", restart_error}) {
    const std::vector<json> outages = {make_outage(100, 110, false, error),
                                       make_outage(140, 145, false, error)};
    expect_first_page(outages, make_outage(100, 500, true, "timeout"));
    expect_first_page(outages, make_outage(100, 500, false, restart_error));
    expect_first_page(outages, make_outage(100, 102, true, "timeout"));
  }
  expect_first_page(std::vector<json>(1, make_outage(100, 500, true, "timeout")),
                    make_outage(100, 102, true, "timeout"));
}

TEST(HistoryMergeTest, WrongClockDuplicatesNoRowFromBeforeOrAfterItsStep) {
  json shifted_page = make_page({make_uplink_loss(100), make_uplink_loss(880)});
  shifted_page["clock_offset_s"] = -120;
  const json page = make_page({make_uplink_loss(100), make_uplink_loss(1000)});
  EXPECT_EQ(merge_history_pages({shifted_page, page}), page);
}

TEST(HistoryMergeTest, EmptyResultIsIncompleteIfAnyPageIs) {
  json incomplete_page = make_page({});
  incomplete_page["incomplete_reason"] = "the file was damaged";
  EXPECT_EQ(merge_history_pages({make_page({}), incomplete_page}), incomplete_page);
}

TEST(HistoryMergeTest, FullPageHidesNoRowOfAnotherMonitorAndKeepsItsCursor) {
  json full_page = make_page({make_uplink_loss(100)});
  full_page["next_cursor"] = "100_1";
  const json page = make_page({make_uplink_loss(200)});
  for (const json& result :
       {merge_history_pages({full_page, page}), merge_history_pages({page, full_page})}) {
    EXPECT_EQ(result.at("events").size(), 2);
    EXPECT_TRUE(result.contains("next_cursor"));
  }
}

TEST(HistoryMergeTest, IsIncompleteOnlyIfEveryPageIs) {
  json incomplete_page = make_page({make_uplink_loss(100)});
  incomplete_page["incomplete_reason"] = "the file was damaged";
  EXPECT_EQ(merge_history_pages({incomplete_page, make_page({})}),
            make_page({make_uplink_loss(100)}));
  EXPECT_EQ(merge_history_pages({incomplete_page, incomplete_page}), incomplete_page);
}

json make_relay_row(const char* kind, const char* relay, double started_at) {
  return {{"kind", kind},
          {"hop", {{"type", "relay"}, {"relay", relay}}},
          {"backup_relay", nullptr},
          {"started_at", started_at},
          {"last_seen_at", started_at + 10}};
}

// The page of a monitor that takes `relay` for failed.
json make_outage_page(const char* relay) {
  json outage = make_relay_row("unreachable", relay, 100);
  outage["error"] = "timeout";
  return make_page({outage, make_relay_row("failover", relay, 99)});
}

TEST(HistoryMergeTest, FailoverOfARefutedOutageSaysSo) {
  json page = make_page({});
  page[kAnswerPeriodsField]["r0"] = {50, 129};
  json failover = make_relay_row("failover", "r0", 99);
  failover["failure"] = "refuted";
  EXPECT_EQ(merge_history_pages({make_outage_page("r0"), page}).at("events"),
            json::array({failover}));
}

TEST(HistoryMergeTest, FailoverDuringAStallIsNotRefuted) {
  json page = make_page({make_relay_row("slow", "r0", 99)});
  page[kAnswerPeriodsField]["r0"] = {50, 129};
  const json events =
      merge_history_pages({make_page({make_relay_row("failover", "r0", 99)}), page}).at("events");
  ASSERT_EQ(events.size(), 2);
  for (const json& event : events) EXPECT_FALSE(event.contains("failure"));
}

TEST(HistoryMergeTest, NameIsUnknownOnlyIfNoMonitorKnowsIt) {
  json page = make_page({});
  page[kNameErrorField] = {{"status", 404}};
  EXPECT_EQ(merge_history_pages({page, make_page({})}), make_page({}));
  EXPECT_EQ(merge_history_pages({page, page}), page);
}

TEST(HistoryMergeTest, MonitorsOnBothSidesOfACutKeepTheirFailovers) {
  std::vector<json> pages = {make_outage_page("r0"), make_outage_page("r1")};
  pages[0][kAnswerPeriodsField]["r1"] = pages[1][kAnswerPeriodsField]["r0"] = {50, 129};
  const json events = merge_history_pages(pages).at("events");
  EXPECT_EQ(events.size(), 2);
  for (const json& event : events) EXPECT_EQ(event.at("kind"), "failover");
}

TEST(HistoryMergeTest, RelayThatAnsweredAnotherMonitorThroughoutHadNoOutage) {
  const json outage = {{"kind", "unreachable"},
                       {"hop", {{"type", "relay"}, {"relay", "r0"}}},
                       {"started_at", 100},
                       {"last_seen_at", 130},
                       {"error", "timeout"}};
  const auto count_rows = [&](const char* relay, double first_answer_at, double last_answer_at,
                              double clock_offset_s = 0) {
    json page = make_page({});
    page[kAnswerPeriodsField][relay] = {first_answer_at, last_answer_at};
    page[kClockOffsetField] = clock_offset_s;
    return merge_history_pages({make_page({outage, make_uplink_loss(100)}), page})
        .at("events")
        .size();
  };
  EXPECT_EQ(count_rows("r0", 50, 129), 1);
  EXPECT_EQ(count_rows("r1", 50, 129), 2);
  EXPECT_EQ(count_rows("r0", 50, 100), 2);
  EXPECT_EQ(count_rows("r0", 105, 129), 2);
  EXPECT_EQ(count_rows("r0", 50, 220, /*clock_offset_s=*/120), 2);
  EXPECT_EQ(count_rows("r0", 50, 200, /*clock_offset_s=*/-80), 2);
}

}  // namespace
}  // namespace listcast::monitor
