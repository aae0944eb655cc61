#include "monitor/history_merge.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "monitor/degraded_event.h"
#include "monitor/event_key.h"

namespace listcast::monitor {
namespace {

using nlohmann::json;

// Two monitors poll at different times, and their clocks differ.
constexpr double kTimeToleranceSeconds = 3;

// Leaves out the names, which a monitor may not know.
std::string make_nameless_key(json event) {
  for (const char* field : {"identity", "call_name"}) event.at("hop").erase(field);
  event["calls"] = json::array();
  event.erase(kNestedField);
  return make_event_key(event);
}

bool have_common_period(const json& left, const json& right, double tolerance_s) {
  const auto starts_before_end = [&](const json& event, const json& other) {
    return event.at("started_at").get<double>() <=
           other.at("last_seen_at").get<double>() + tolerance_s;
  };
  return starts_before_end(left, right) && starts_before_end(right, left);
}

json shift_event(json event, double offset_s) {
  for (const char* field : {"started_at", "last_seen_at"}) {
    event[field] = event.at(field).get<double>() + offset_s;
  }
  return event;
}

double get_duration_s(const json& event) {
  return event.at("last_seen_at").get<double>() - event.at("started_at").get<double>();
}

// A monitor that has lost a node sees the end of its outage late or never, and no further counts of
// its verdicts.
bool is_more_complete(const json& event, const json& other) {
  // Only a node's outage has an `error`.
  if (event.contains("error")) {
    const bool is_active = event.value("active", false);
    if (is_active != other.value("active", false)) return !is_active;
    if (!is_active) return get_duration_s(event) < get_duration_s(other);
  }
  const auto get_lost_count = [](const json& row) {
    return row.value(
        json::json_pointer(is_receiver_report(row) ? "/report/lost" : "/evidence/lost"),
        uint64_t{0});
  };
  if (get_lost_count(event) != get_lost_count(other)) {
    return get_lost_count(event) > get_lost_count(other);
  }
  if (has_unknown_hop(event) != has_unknown_hop(other)) return has_unknown_hop(other);
  return get_duration_s(event) > get_duration_s(other) + kTimeToleranceSeconds;
}

// The clock of `events` is ahead of that of `source` by `offset_s`.
void merge_events(const json& source, double offset_s, json::array_t& events) {
  std::multimap<std::string, size_t> indexes;
  for (size_t index = 0; index < events.size(); ++index)
    indexes.emplace(make_nameless_key(events[index]), index);
  const auto list_matches = [&](const json& event) {
    std::vector<size_t> matches;
    const auto [first, last] = indexes.equal_range(make_nameless_key(event));
    // The tolerance alone would also match the hop's adjacent episode.
    for (const double tolerance_s : {0.0, kTimeToleranceSeconds}) {
      for (auto entry = first; entry != last; ++entry) {
        const json& other = events[entry->second];
        if (!other.is_null() && have_common_period(other, event, tolerance_s)) {
          matches.push_back(entry->second);
        }
      }
      if (!matches.empty()) break;
    }
    return matches;
  };
  for (const json& source_event : source) {
    // The clocks may have agreed when the event was stored.
    json event = shift_event(source_event, offset_s);
    std::vector<size_t> matches = list_matches(event);
    if (matches.empty()) {
      event = source_event;
      matches = list_matches(event);
    }
    if (!std::ranges::all_of(
            matches, [&](size_t index) { return is_more_complete(event, events[index]); })) {
      continue;
    }
    for (const size_t index : matches) events[index] = nullptr;
    events.push_back(std::move(event));
  }
  std::erase(events, nullptr);
}

double get_offset_s(const json& page) {
  return std::round(page.value(kClockOffsetField, 0.0));
}

// The clock of `page` is ahead of that of `event` by `offset_s`, or was not when `event` was
// stored.
bool has_answers_throughout(const json& page, const json& event, double offset_s) {
  if (!page.contains(kAnswerPeriodsField)) return false;
  const json& hop = event.at("hop");
  const json period =
      page[kAnswerPeriodsField].value(hop.value("relay", hop.value("gateway", "")), json());
  const double started_at = event.at("started_at");
  const double ended_at = std::max(started_at + kTimeToleranceSeconds,
                                   event.at("last_seen_at").get<double>() - kTimeToleranceSeconds);
  return !period.is_null() && period.at(0) < started_at + std::min(offset_s, 0.0) &&
         period.at(1) > ended_at + offset_s;
}

// A relay also answers throughout a short stall, which it reports itself.
bool refutes_failover(const json& page, const json& failover, double offset_s) {
  return has_answers_throughout(page, failover, offset_s) &&
         std::ranges::none_of(page.at("events"), [&](const json& event) {
           return event.at("hop") == failover.at("hop") &&
                  have_common_period(event, shift_event(failover, offset_s), kTimeToleranceSeconds);
         });
}

// Changes the events of `page` that the polls of the monitor of `other` contradict.
void apply_refutations(const json& other, json& page) {
  const double offset_s = get_offset_s(other) - get_offset_s(page);
  auto& events = page.at("events").get_ref<json::array_t&>();
  std::erase_if(events, [&](const json& event) {
    return event.contains("error") && has_answers_throughout(other, event, offset_s);
  });
  for (json& event : events) {
    if (event.at("kind") == "failover" && refutes_failover(other, event, offset_s)) {
      event[kFailureField] = kRefutedFailure;
    }
  }
}

}  // namespace

std::vector<Period> list_recording_periods(const std::vector<json>& pages) {
  std::vector<Period> periods;
  for (const json& page : pages) {
    const double offset_s = get_offset_s(page);
    for (const json& period : page.value(kRecordingPeriodsField, json::array())) {
      periods.push_back(
          {period.at(0).get<double>() - offset_s, period.at(1).get<double>() - offset_s});
    }
  }
  return periods;
}

json merge_history_pages(std::vector<json> pages) {
  const bool is_name_known =
      std::ranges::any_of(pages, [](const json& page) { return !page.contains(kNameErrorField); });
  for (json& page : pages) {
    if (is_name_known) page.erase(kNameErrorField);
    for (const json& other : pages) {
      if (&other != &page) apply_refutations(other, page);
    }
  }
  std::ranges::stable_sort(pages, {}, [&](const json& page) {
    return std::pair(page.contains("incomplete_reason"),
                     std::abs(get_offset_s(page)) > kTimeToleranceSeconds);
  });
  json result = std::move(pages.at(0));
  for (size_t index = 1; index < pages.size(); ++index) {
    merge_events(pages[index].at("events"), get_offset_s(result) - get_offset_s(pages[index]),
                 result.at("events").get_ref<json::array_t&>());
  }
  for (const json& page : std::span(pages).subspan(1)) {
    if (page.contains("next_cursor")) result.emplace("next_cursor", page["next_cursor"]);
    if (page.contains("incomplete_reason") && result["events"].empty()) {
      result.emplace("incomplete_reason", page["incomplete_reason"]);
    }
  }
  for (const char* field : {kClockOffsetField, kAnswerPeriodsField, kRecordingPeriodsField})
    result.erase(field);
  return result;
}

}  // namespace listcast::monitor
