#include "monitor/history.h"

#include <SQLiteCpp/Database.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace listcast::monitor {
namespace {

using nlohmann::json;

json make_event(double started_at, double last_seen_at, double loss_percent,
                const std::string& call_id = "01") {
  return {{"kind", "loss"},
          {"hop", {{"type", "uplink"}, {"relay", "a"}, {"call_id", call_id}, {"member", 1}}},
          {"started_at", started_at},
          {"last_seen_at", last_seen_at},
          {"loss_percent", loss_percent},
          {"evidence", {{"lost", 100 * loss_percent}}},
          {"calls", json::array({{{"call_id", call_id}}})}};
}

json make_call(const std::string& call_id, const std::string& name, int member,
               const char* identity) {
  return {{"call_id", call_id},
          {"name", name},
          {"members", json::array({{{"id", member}, {"identity", identity}}})}};
}

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() { std::filesystem::create_directories(directory); }
  ~HistoryTest() override { std::filesystem::remove_all(directory); }

  const std::filesystem::path directory =
      testing::TempDir() + "history-" + std::to_string(getpid());
  const std::filesystem::path file = directory / "history.sqlite";
};

TEST_F(HistoryTest, PagesListEachEventOnceDespiteEqualTimesAndNewEvents) {
  History history(file, {});
  for (int index = 0; index < 7; ++index) {
    history.record_events(
        json::array({make_event(100, index < 5 ? 110.1 : 105, 1, std::to_string(index))}));
  }
  std::string call_ids;
  for (std::optional<HistoryCursor> next = HistoryCursor(); next;) {
    const HistoryQuery query{.limit = 2, .cursor = *next};
    next.reset();
    for (const json& event : history.list_events(query, &next)) {
      call_ids += event["hop"]["call_id"].get<std::string>();
    }
    history.record_events(json::array({make_event(200, 210, 1, "new" + call_ids)}));
  }
  EXPECT_EQ(call_ids, "4321065");
}

TEST_F(HistoryTest, MergesTheReportsOfOneEpisodeAcrossARestart) {
  History(file, {}).record_events({make_event(100, 103, 1), make_event(100.1, 110, 5)});
  History history(file, {});
  history.record_events(
      {make_event(99.9, 120, 2), make_event(200, 210, 3), make_event(100, 120, 2)});
  const json events = history.list_events({});
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0], make_event(200, 210, 3));
  EXPECT_EQ(events[1], make_event(99.9, 120, 5));
}

TEST_F(HistoryTest, KeepsTheMostEvidenceAndTheCallsOfAllReports) {
  json reports = {make_event(100, 110, 5, "01"), make_event(100, 120, 31.25, "02")};
  reports[1]["evidence"]["lost"] = 5;
  reports[0]["hop"] = reports[1]["hop"] = {{"type", "relay_link"}, {"from", "a"}, {"to", "b"}};
  History history(file, {});
  history.record_events(reports);
  const json events = history.list_events({});
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["loss_percent"], 5);
  EXPECT_EQ(events[0]["calls"], json({reports[0]["calls"][0], reports[1]["calls"][0]}));
}

TEST_F(HistoryTest, RemembersACallWithoutEventsForTheRetentionTime) {
  History history(file, {.max_age = 1000s});
  history.record_calls(json::array({make_call("01", "standup", 1, "alice")}), 0);
  history.apply_retention(900);
  EXPECT_TRUE(history.has_call("standup"));
  EXPECT_FALSE(history.has_call("stand"));
  history.apply_retention(1100);
  EXPECT_FALSE(history.has_call("standup"));
}

TEST_F(HistoryTest, FindsEveryInstanceOfACallNameByTime) {
  History history(file, {});
  const std::string name = "x'; DROP TABLE events; --";
  history.record_events({make_event(100, 110, 1, "01"), make_event(200, 210, 1, "02"),
                         make_event(100, 210, 1, "03")});
  history.record_calls({make_call("01", name, 1, "alice"), make_call("02", name, 1, "bob"),
                        make_call("03", "other", 1, "carol")},
                       100);
  history.record_calls(json::array({make_call("01", name, 2, "dave")}), 101);

  EXPECT_EQ(history.list_events({.call_name = name}).size(), 2);
  EXPECT_EQ(history.list_events({.call_name = name, .limit = 1}).at(0)["hop"]["identity"], "bob");
  EXPECT_EQ(history.list_events({.call_name = name, .since = 111, .until = 199}).size(), 0);
  const json events = history.list_events({.call_name = name, .since = 105, .until = 106});
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["hop"]["identity"], "alice");
  EXPECT_EQ(events[0]["calls"][0]["call_name"], name);
}

TEST_F(HistoryTest, DeletesByAgeTogetherWithTheNames) {
  History history(file, {.max_age = 1000s});
  history.record_events({make_event(0, 100, 1, "01"), make_event(0, 900, 1, "02")});
  history.record_calls({make_call("01", "old", 1, "alice"), make_call("02", "new", 1, "bob")}, 0);
  history.apply_retention(1500);
  ASSERT_EQ(history.list_events({}).size(), 1);
  json events = {make_event(0, 0, 0, "01"), make_event(0, 0, 0, "02")};
  history.add_names(events);
  EXPECT_FALSE(events[0]["hop"].contains("identity"));
  EXPECT_EQ(events[1]["hop"]["identity"], "bob");
}

TEST_F(HistoryTest, StaysWithinItsSizeAndKeepsTheNewestEvents) {
  constexpr uint64_t kMaxSize = 256 * 1024;
  History history(file, {.max_size_bytes = kMaxSize});
  for (int batch = 0; batch < 20; ++batch) {
    json events;
    for (int index = 0; index < 200; ++index) {
      events.push_back(make_event(batch, batch, 1, std::to_string(batch * 200 + index)));
    }
    history.record_events(events);
    history.apply_retention(batch);
    EXPECT_LE(history.get_size_bytes(), kMaxSize);
  }
  EXPECT_EQ(history.list_events({.since = 19}).size(), 200);
  EXPECT_EQ(history.list_events({.until = 10}).size(), 0);
}

TEST_F(HistoryTest, SizeLimitIncludesTheWriteAheadLog) {
  constexpr uint64_t kMaxSize = 1024 * 1024;
  constexpr uint64_t kTransactionSize = 256 * 1024;
  History history(file, {.max_size_bytes = kMaxSize});
  for (int index = 0; index < 5000; ++index) {
    if (history.exceeds_size_limit()) history.apply_retention(index);
    history.record_events(json::array({make_event(index, index, 1, std::to_string(index))}));
    ASSERT_LE(file_size(file) + file_size(directory / "history.sqlite-wal"),
              kMaxSize + kTransactionSize);
  }
  EXPECT_EQ(history.list_events({.until = 10}).size(), 0);
}

TEST_F(HistoryTest, RefusesAnUnknownVersionAndACorruptFile) {
  SQLite::Database(file.string(), SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE)
      .exec("PRAGMA user_version = 9");
  EXPECT_THAT([&] { History(file, {}); }, testing::ThrowsMessage<std::runtime_error>(
                                              testing::HasSubstr("format version is 9")));
  std::ofstream(file) << std::string(4096, 'x');
  EXPECT_THAT([&] { History(file, {}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(file.string())));
}

}  // namespace
}  // namespace listcast::monitor
