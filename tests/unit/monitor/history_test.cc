#include "monitor/history.h"

#include <SQLiteCpp/Database.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "monitor/directory_outage_log.h"
#include "monitor/history_store.h"
#include "monitor/recording_periods.h"
#include "monitor/wall_clock.h"
#include "telemetry/snapshot.h"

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

TEST_F(HistoryTest, SilenceOfAHomeLinkEndsWhenItsMemberLeft) {
  History history(file, {});
  const auto record_silence = [&](const std::string& call_id, double left_at) {
    json silence = make_event(100, 130, 0, call_id);
    silence["kind"] = "unreachable";
    history.record_events(json::array({silence}));
    json call = make_call(call_id, call_id, 2, "bob");
    call["departures"] = json::array({{{"id", 1}, {"left_at", left_at}}});
    history.record_calls(json::array({call}), 130);
    // A later lookup no longer lists the departure.
    history.record_calls(json::array({make_call(call_id, call_id, 2, "bob")}), 160);
    return history.list_events({.call_name = call_id});
  };
  EXPECT_EQ(record_silence("01", 100.7).size(), 0);
  EXPECT_EQ(record_silence("02", 105).at(0)["last_seen_at"], 105);
  EXPECT_EQ(record_silence("03", 200).at(0)["last_seen_at"], 130);
  history.record_events(json::array({make_event(100, 130, 5)}));
  EXPECT_EQ(history.list_events({.call_name = "01"}).at(0)["last_seen_at"], 130);
}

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

TEST_F(HistoryTest, RowOfALongVerdictListsALimitedNumberOfCallsAndTheQueriedOne) {
  History history(file, {});
  json report = make_event(100, 110, 5);
  for (size_t index = 0; index < 2 * telemetry::kMaxListedCallCount; ++index)
    report["calls"].push_back({{"call_id", std::to_string(100'000 + index)}});
  const std::string last_id = report["calls"].back()["call_id"];
  history.record_events({report, make_event(100, 120, 6)});
  history.record_calls(json::array({make_call(last_id, "last", 1, "ann")}), 120);
  const json calls = history.list_events({.call_name = "last"}).at(0).at("calls");
  EXPECT_EQ(calls.size(), telemetry::kMaxListedCallCount + 1);
  EXPECT_EQ(calls.back().at("call_name"), "last");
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

TEST_F(HistoryTest, NamesTheFirstEventOfALongCallWithoutAnotherLookup) {
  History history(file, {});
  history.record_calls(json::array({make_call("01", "standup", 1, "alice")}), 0);
  history.apply_retention(3600);
  history.record_events(json::array({make_event(3600, 3601, 1, "01")}));
  EXPECT_EQ(history.list_events({.call_name = "standup"}).size(), 1);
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
  history.record_events(json::array({make_event(0, 1000, 1, "01")}));
  const json events = history.list_events({});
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
              testing::Throws<std::runtime_error>(testing::Truly(is_damage)));
}

TEST_F(HistoryTest, PagesListEachEventOnceWhileEventsGrow) {
  History history(file, {});
  const auto extend_events = [&](double now) {
    for (const char* call_id : {"2", "3", "4"}) {
      history.record_events(json::array({make_event(100, now, 1, call_id)}));
    }
  };
  history.record_events({make_event(10, 20, 1, "0"), make_event(10, 30, 1, "1")});
  double now = 200;
  extend_events(now);
  std::string call_ids;
  for (std::optional<HistoryCursor> next = make_first_cursor(now); next; extend_events(++now)) {
    const HistoryQuery query{.limit = 1, .cursor = parse_cursor(format_cursor(*next)).value()};
    next.reset();
    call_ids += history.list_events(query, &next).at(0)["hop"]["call_id"].get<std::string>();
  }
  EXPECT_EQ(call_ids, "43210");
}

TEST_F(HistoryTest, RefutedOutageLosesItsCallsAndFailovers) {
  json outage = make_event(100, 120, 0);
  outage.erase("evidence");
  outage.update({{"kind", "unreachable"}, {"hop", {{"type", "relay"}, {"relay", "a"}}}});
  json failover = outage;
  failover.update({{"kind", "failover"}, {"backup_relay", "b"}});
  json later_failover = failover;
  later_failover.update({{"started_at", 200}, {"last_seen_at", 201}});
  History history(file, {});
  history.record_events({outage, failover, later_failover});
  outage["calls"] = json::array();
  json refutation = outage;
  refutation[kRefutedField] = true;
  history.record_events(json::array({refutation}));
  EXPECT_EQ(history.list_events({}), json({later_failover, outage}));
}

// Member 2 has missed `lost_count` packets of member 1.
json make_report(int episode, int lost_count,
                 const json& hop = {{"type", "unknown"}, {"relay", "b"}}) {
  json event = make_event(100, 105, lost_count / 6.0);
  event.update({{"kind", "degraded"},
                {"hop", hop},
                {"evidence", {{"lost", lost_count}}},
                {"flow", {{"call_id", "01"}, {"sender", 1}, {"track", 0}, {"receiver", 2}}},
                {"report", {{"episode", episode}, {"lost", lost_count}}}});
  return event;
}

TEST_F(HistoryTest, ReportsOfOneEpisodeAtSeveralRelaysAreOneRow) {
  const json hop = {{"type", "relay_link"}, {"from", "a"}, {"to", "b"}};
  History history(file, {});
  history.record_events({make_report(0, 40, hop), make_report(0, 60), make_report(0, 40, hop)});
  history.record_events(json::array({make_report(1, 7)}));
  EXPECT_EQ(history.list_events({}), json({make_report(1, 7), make_report(0, 60, hop)}));
}

TEST_F(HistoryTest, UnknownHopIsThatOfAConcurrentVerdictThatExplainsTheLoss) {
  History history(file, {});
  const auto get_hop_after = [&](const json& event) {
    history.record_events(json::array({event}));
    const json events = history.list_events({});
    return std::ranges::find(events, "degraded", [](const json& row) { return row["kind"]; })
        ->at("hop");
  };
  const json report = make_report(0, 120);
  ASSERT_EQ(get_hop_after(report), report["hop"]);
  EXPECT_EQ(get_hop_after(make_event(100, 105, 2)), report["hop"]) << "too little loss";
  EXPECT_EQ(get_hop_after(make_event(120, 125, 50)), report["hop"]) << "another period";
  json silence = make_event(100, 105, 100);
  silence["kind"] = "unreachable";
  silence["hop"]["member"] = 3;
  EXPECT_EQ(get_hop_after(silence), report["hop"]) << "another member";
  silence["hop"]["member"] = 1;
  EXPECT_EQ(get_hop_after(silence), silence["hop"]);
}

TEST_F(HistoryTest, NestedFailureKeepsItsOwnRowAndItsFailovers) {
  json outage = make_event(100, 150, 0);
  outage.update({{"kind", "unreachable"}, {"hop", {{"type", "relay"}, {"relay", "a"}}}});
  json failure = outage;
  failure.update({{"last_seen_at", 105}, {kNestedField, true}});
  json failover = outage;
  failover.update({{"last_seen_at", 100}, {"kind", "failover"}, {"backup_relay", "b"}});
  History history(file, {});
  history.record_events({outage, failover});
  outage["calls"] = json::array();
  json refutation = outage;
  refutation[kRefutedField] = refutation[kHasNestedFailureField] = true;
  history.record_events({failure, refutation});
  EXPECT_EQ(history.list_events({}), json({outage, failure, failover}));
}

json make_recent_events(int count) {
  json events;
  const double now = read_unix_seconds();
  for (int index = 0; index < count; ++index) {
    events.push_back(make_event(now - 100, now - 50, 1, std::to_string(index)));
  }
  return events;
}

TEST_F(HistoryTest, LoweredSizeLimitShrinksTheFile) {
  constexpr uint64_t kMaxSize = 256 * 1024;
  History(file, {}).record_events(make_recent_events(4000));
  ASSERT_GT(file_size(file), 4 * kMaxSize);
  HistoryStore(directory, {.max_size_bytes = kMaxSize}, 10ms).add_calls(json::array());
  EXPECT_LE(file_size(file), kMaxSize);
  EXPECT_GT(History(file, {}).list_events({}).size(), 100);
}

TEST_F(HistoryTest, TruncatedFileKeepsItsReadableRowsAndReportsAGap) {
  History(file, {}).record_events(make_recent_events(900));
  const uintmax_t damaged_size = file_size(file) / 2;
  resize_file(file, damaged_size);
  HistoryStore(directory, {}, 10ms).add_calls(json::array());

  const HistoryStore store(directory, {}, 10ms);
  const json page = store.list_events({});
  EXPECT_GT(page["events"].size(), 300);
  EXPECT_EQ(page.value("incomplete_reason", ""), "the history file was damaged");
  EXPECT_FALSE(store.list_events({.since = read_unix_seconds() + 1}).contains("incomplete_reason"));
  EXPECT_TRUE(std::ranges::any_of(std::filesystem::directory_iterator(directory),
                                  [&](const std::filesystem::directory_entry& entry) {
                                    return entry.path().string().find(".damaged-") !=
                                               std::string::npos &&
                                           entry.file_size() == damaged_size;
                                  }));
}

TEST_F(HistoryTest, RestartIgnoresTheEventsThatTheEarlierProcessHasDecided) {
  json events = make_recent_events(3);
  const double position = read_unix_seconds() - 10;
  HistoryStore(directory, {}, 10ms).add_events(json::array(), {{"a", position}});
  events[0][kReporterField] = events[1][kReporterField] = "a";
  events[1]["last_seen_at"] = position + 1;
  events[2][kReporterField] = "unread";
  HistoryStore(directory, {}, 10ms).add_events(events, {});
  for (json& event : events) event.erase(kReporterField);
  EXPECT_EQ(History(file, {}).list_events({}), json({events[1], events[2]}));
}

// The process has ended without a chance to store anything else.
TEST_F(HistoryTest, RowOfAnUnnamedCallMakesQueriesByNameIncompleteUntilItsLookupEnds) {
  History(file, {}).record_events({make_event(10, 100, 1), make_event(200, 210, 1, "02")});
  SQLite::Database(file.string(), SQLite::OPEN_READWRITE)
      .exec("UPDATE unnamed_calls SET added_at = added_at - 5");
  History history(file, {});
  const auto is_complete = [&](double since) {
    return !history.find_gap_reason({.call_name = "standup", .since = since, .until = since + 50});
  };
  EXPECT_EQ(history.list_unnamed_events().size(), 2);
  EXPECT_FALSE(is_complete(90));
  EXPECT_TRUE(is_complete(110));
  history.record_calls(json::array({make_call("01", "standup", 1, "alice")}), 30);
  EXPECT_TRUE(is_complete(90));
  EXPECT_FALSE(is_complete(190));
  history.record_unknown_calls({"02"});
  EXPECT_TRUE(is_complete(190));
  EXPECT_EQ(history.list_unnamed_events(), json::array());
}

TEST_F(HistoryTest, FileOfAnEarlierReleaseGetsItsPeriodAndItsUnnamedCalls) {
  const double now = read_unix_seconds();
  {
    History history(file, {});
    history.record_events(json::array({make_event(now - 90, now - 80, 1)}));
    history.record_read_positions({{"a", now - 60}});
    history.record_gap(
        {now - 90, now - 80, "the monitor could not look up the name of a call in the directory"});
  }
  SQLite::Database(file.string(), SQLite::OPEN_READWRITE)
      .exec("DROP TABLE unnamed_calls; DROP TABLE recording_periods");
  HistoryStore store(directory, {}, 10ms);
  EXPECT_EQ(list_recording_gaps(store.list_periods(), now, {0, now}),
            json::array({{{"started_at", now - 60}, {"ended_at", now}}}));
  EXPECT_EQ(store.take_unnamed_events().at(0)["calls"][0]["call_id"], "01");
  EXPECT_TRUE(store.list_events({.call_name = "standup"}).contains("incomplete_reason"));
  EXPECT_FALSE(store.list_events({}).contains("incomplete_reason"));
}

TEST_F(HistoryTest, TimeBetweenTwoProcessesIsAGap) {
  HistoryStore(directory, {}, 10ms).add_events(json::array(), {});
  const double stopped_at = read_unix_seconds();
  HistoryStore store(directory, {}, 10ms);
  store.add_events(json::array(), {});
  const json gaps =
      list_recording_gaps(store.list_periods(), stopped_at + 100, {0, stopped_at + 100});
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_LE(gaps[0]["started_at"], stopped_at);
  EXPECT_GE(gaps[0]["ended_at"], stopped_at);
  EXPECT_LE(gaps[0]["ended_at"], read_unix_seconds());
}

TEST(RecordingGapTest, IsATimeThatNoMonitorCovers) {
  const std::vector<Period> periods = {{100, 200}, {300, 400}, {150, 250}, {900, 950}};
  const auto make_gap = [](double start, double end) {
    return json{{"started_at", start}, {"ended_at", end}};
  };
  EXPECT_EQ(list_recording_gaps(periods, 500, {0, 1000}),
            json({make_gap(250, 300), make_gap(400, 500)}));
  EXPECT_EQ(list_recording_gaps(periods, 500, {300, 400}), json::array());
  EXPECT_EQ(list_recording_gaps({}, 500, {0, 1000}), json::array());
}

TEST_F(HistoryTest, DirectoryOutageIsARowOfTheCallsOfItsShards) {
  DirectoryOutageLog log;
  History history(file, {});
  double now = 100;
  const auto add_samples = [&](int count, const std::set<uint32_t>& shards) {
    for (; count > 0; --count) {
      history.record_events(
          log.add_sample(now++, {.available_count = 1, .blocked_shards = shards}));
    }
  };
  add_samples(5, {1, 2});  // The cluster starts.
  add_samples(5, {});
  add_samples(1, {1});
  add_samples(9, {});
  ASSERT_EQ(history.list_events({}), json::array());
  add_samples(10, {1, 2});
  add_samples(20, {2});
  add_samples(1, {});
  const auto list_periods = [&](uint32_t shard) {
    json periods = json::array();
    for (const json& event : history.list_events({.call_name = "unknown", .shard = shard})) {
      periods.push_back({event["started_at"], event["last_seen_at"]});
    }
    return periods;
  };
  EXPECT_EQ(list_periods(0), json::array());
  EXPECT_EQ(list_periods(1), json::parse("[[120, 129]]"));
  EXPECT_EQ(list_periods(2), json::parse("[[130, 149], [120, 129]]"));
}

TEST(DirectoryOutageLogTest, OutageThatOutlastsTheMonitorsStartIsReportedFromItsFirstSample) {
  DirectoryOutageLog log;
  json events;
  for (int now = 100; now <= 110; ++now) events = log.add_sample(now, {.blocked_shards = {0}});
  EXPECT_EQ(events.at(0)["started_at"], 100);
}

TEST_F(HistoryTest, RefutedInferredOutageLosesItsRow) {
  History history(file, {});
  json outage = make_event(100, 120, 0);
  outage.erase("evidence");
  outage.update({{"kind", "unreachable"},
                 {"hop", {{"type", "relay"}, {"relay", "a"}}},
                 {"error", kInferredOutageError}});
  history.record_events(json::array({outage}));
  outage[kRefutedField] = true;
  history.record_events(json::array({outage}));
  EXPECT_EQ(history.list_events({}), json::array());
}

TEST_F(HistoryTest, InferredOutageKeepsTheStoredCause) {
  History history(file, {});
  for (const char* error : {kInferredOutageError, "timeout", kInferredOutageError}) {
    history.record_events(json::array({{{"kind", "unreachable"},
                                        {"hop", {{"type", "relay"}, {"relay", "a"}}},
                                        {"started_at", 10},
                                        {"last_seen_at", 20},
                                        {"error", error},
                                        {"calls", json::array()}}}));
  }
  const json events = history.list_events({});
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["error"], "timeout");
}

TEST_F(HistoryTest, RetentionPausesAfterEachThousandRows) {
  constexpr size_t kEventCount = 3500;
  History history(file, {.max_age = 1000s});
  json events;
  for (size_t index = 0; index < kEventCount; ++index) {
    const std::string call_id = std::to_string(index);
    events.push_back(make_event(index, index, 1, call_id));
    history.record_calls(json::array({make_call(call_id, call_id, 1, "alice")}), index);
  }
  history.record_events(events);
  SQLite::Database reader(file.string());
  const auto count_rows = [&] {
    return reader.execAndGet("SELECT (SELECT count(*) FROM events) + (SELECT count(*) FROM calls)")
        .getInt();
  };
  int row_count = count_rows();
  history.apply_retention(5000, [&] {
    const int previous_count = std::exchange(row_count, count_rows());
    EXPECT_LE(previous_count - row_count, 1001);
  });
  EXPECT_EQ(row_count, 0);
}

TEST_F(HistoryTest, FileThatWasReadOnlyAtTheStartIsWrittenAfterItsRepair) {
  History(file, {}).record_gap({0, 1, "creates the file"});
  // Unlike the file's mode, an unknown write version in its header also binds root.
  const auto set_write_version = [&](char version) {
    std::fstream(file, std::ios::in | std::ios::out | std::ios::binary).seekp(18).put(version);
  };
  set_write_version(3);
  std::optional<HistoryStore> store(std::in_place, directory, Retention{}, 10ms);
  while (!store->find_problem() && store->get_size_bytes() == 0) std::this_thread::sleep_for(10ms);
  ASSERT_THAT(store->find_problem().value_or(""), testing::HasSubstr("readonly"));
  store->add_events(make_recent_events(1), {});
  set_write_version(2);
  store.reset();
  EXPECT_EQ(History(file, {}).list_events({}).size(), 1);
}

}  // namespace
}  // namespace listcast::monitor
