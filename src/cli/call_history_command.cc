#include <absl/time/clock.h>
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "cli/check_name.h"
#include "cli/event_text.h"
#include "cli/monitor_requests.h"
#include "monitor/history_merge.h"
#include "monitor/recording_periods.h"
#include "monitor/wall_clock.h"

namespace listcast::cli {
namespace {

using nlohmann::json;

// A user who reports a time is rarely more exact than this.
constexpr absl::Duration kTimeTolerance = absl::Minutes(5);
constexpr size_t kMaxEventCount = 1000;
// The monitor may ask each of the call's replicas in turn.
constexpr std::chrono::milliseconds kAnswerTimeout = 15s;
constexpr const char* kTimeForms =
    "an age such as 90m, 2h or 3d, a local time such as 14:05 or '2027-01-31 14:05', or RFC 3339";

absl::Time parse_time(std::string_view option, const std::string& text) {
  const absl::Time now = absl::Now();
  const absl::TimeZone zone = absl::LocalTimeZone();
  absl::Duration age;
  if (absl::ParseDuration(text, &age) && age >= absl::ZeroDuration()) return now - age;
  // Abseil's largest unit is the hour.
  if (text.ends_with('d') && absl::ParseDuration(text.substr(0, text.size() - 1) + 'h', &age) &&
      age >= absl::ZeroDuration()) {
    return now - 24 * age;
  }
  absl::Time time;
  for (const char* format : {absl::RFC3339_full, "%Y-%m-%d %H:%M:%S", "%Y-%m-%d %H:%M",
                             "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M", "%Y-%m-%d"}) {
    if (absl::ParseTime(format, text, zone, &time, nullptr)) return time;
  }
  // A time of day means its latest occurrence.
  for (const absl::CivilDay day : {absl::ToCivilDay(now, zone), absl::ToCivilDay(now, zone) - 1}) {
    for (const char* format : {"%Y-%m-%d %H:%M:%S", "%Y-%m-%d %H:%M"}) {
      const std::string dated_text = absl::FormatCivilTime(day) + " " + text;
      if (absl::ParseTime(format, dated_text, zone, &time, nullptr) && time <= now) return time;
    }
  }
  throw CommandError(ExitCode::kInvalidInput,
                     fmt::format("{}: expected {}, found {:?}", option, kTimeForms, text));
}

std::string format_unix_seconds(absl::Time time) {
  return std::to_string(std::clamp<int64_t>(absl::ToUnixSeconds(time), 0, 1'000'000'000'000));
}

struct Period {
  absl::Time since = absl::InfinitePast();
  absl::Time until = absl::InfiniteFuture();
};

// Shows which day and time zone the arguments were taken to mean.
std::string format_period(const Period& period) {
  const auto format_bound = [](const std::string& preposition, absl::Time time) {
    if (time == absl::InfinitePast() || time == absl::InfiniteFuture()) return std::string();
    return absl::FormatTime(preposition + " %Y-%m-%d %H:%M:%S %Z", time, absl::LocalTimeZone());
  };
  return format_bound(" from", period.since) + format_bound(" until", period.until);
}

std::vector<json> list_pages(const std::vector<MonitorResponse>& responses) {
  std::vector<json> pages;
  pages.reserve(responses.size());
  for (const auto& [body, received_at] : responses) {
    pages.emplace_back(body)[monitor::kClockOffsetField] =
        body.at("time").get<double>() - received_at;
    pages.back().erase("time");
  }
  return pages;
}

absl::Time to_time(double unix_seconds) {
  return absl::UnixEpoch() + absl::Seconds(unix_seconds);
}

double to_unix_seconds(absl::Time time) {
  return absl::ToDoubleSeconds(time - absl::UnixEpoch());
}

std::string format_gaps(const json& gaps) {
  std::string text;
  for (const json& gap : gaps) {
    text +=
        fmt::format("Unknown: no monitor that answered was recording{}\n",
                    format_period({to_time(gap.at("started_at")), to_time(gap.at("ended_at"))}));
  }
  return text;
}

// Says so if the first of `recording_periods` began within or after `period`.
std::string format_recording_start(const std::vector<monitor::Period>& recording_periods,
                                   const Period& period) {
  if (recording_periods.empty()) return {};
  const double started_at = std::ranges::min(recording_periods, {}, &monitor::Period::start).start;
  // The start of an earlier release's recording is unknown, and stored as 0.
  if (started_at < to_seconds(24h) || to_time(started_at) < period.since) return {};
  return fmt::format("The monitors have been recording only{}\n",
                     format_period({to_time(started_at)}));
}

void check_name_error(const json& response, const std::string& failures) {
  if (!response.contains(monitor::kNameErrorField)) return;
  const json& error = response[monitor::kNameErrorField];
  throw_name_error(admin::HttpError(error.at("status"), error.at("error")), failures);
}

class CallHistoryCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("call", call_name_, "Call name; the call may have ended")->required();
    auto* since = app.add_option("--since", since_, "Start of the period")->type_name("TIME");
    auto* until = app.add_option("--until", until_, "End of the period")->type_name("TIME");
    app.add_option("--at", at_, "The 5 minutes before and after this time")
        ->type_name("TIME")
        ->excludes(since, until);
    app.add_option("--monitor", monitor_name_, "Ask only this monitor");
    options_.add_all_options(app);
    app.footer(fmt::format("TIME is {}.", kTimeForms));
  }

  ExitCode run_command() override {
    check_name("call", call_name_);
    const Period period = parse_period();
    const admin::QueryParameters query = {{"call", call_name_},
                                          {"since", format_unix_seconds(period.since)},
                                          {"until", format_unix_seconds(period.until)},
                                          {"merge", "1"},
                                          {"periods", "1"},
                                          {"limit", std::to_string(kMaxEventCount)}};
    const cluster::ClusterConfig config = options_.load_config();
    const auto [responses, failures] = query_monitors(
        options_, config, monitor_name_, "/v1/history", query, [](const json&) { return false; },
        kAnswerTimeout);
    std::vector<json> pages = list_pages(responses);
    const std::vector<monitor::Period> recording_periods = monitor::list_recording_periods(pages);
    const json gaps = monitor::list_recording_gaps(
        recording_periods, monitor::read_unix_seconds(),
        {to_unix_seconds(period.since), to_unix_seconds(period.until)});
    json response = monitor::merge_history_pages(std::move(pages));
    // The name may be among what is missing.
    if (gaps.empty()) check_name_error(response, failures);
    response.erase(monitor::kNameErrorField);
    if (!gaps.empty()) response["gaps"] = gaps;
    auto& events = response.at("events").get_ref<json::array_t&>();
    for (json& event : events) event.erase("active");
    std::ranges::stable_sort(events, {},
                             [](const json& event) { return event.value("started_at", 0.0); });

    const std::string failure_text = "not every monitor answered" + failures;
    if (!failures.empty() && events.empty()) response.emplace("incomplete_reason", failure_text);
    if (!gaps.empty() && events.empty())
      response.emplace("incomplete_reason", monitor::kRecordingGapReason);
    const std::string incomplete_reason = response.value("incomplete_reason", "");
    std::string text = config.relay.telemetry ? "" : kNoTelemetryText;
    if (!events.empty()) {
      text += format_event_table(events);
      if (!failures.empty()) text += "There may be further rows: " + failure_text + "\n";
    } else if (text.empty() && incomplete_reason.empty()) {
      text = fmt::format("No loss or failover is recorded for call {:?}{}\n", call_name_,
                         format_period(period)) +
             format_recording_start(recording_periods, period);
    }
    text += format_gaps(gaps);
    if (response.contains("next_cursor"))
      text += "Earlier events are omitted; use --until or --at\n";
    options_.print_result(response, text);
    if (incomplete_reason.empty()) return ExitCode::kSuccess;
    throw CommandError(ExitCode::kUnavailable,
                       "the history may be incomplete: " + incomplete_reason);
  }

 private:
  Period parse_period() const {
    if (!at_.empty()) {
      const absl::Time time = parse_time("--at", at_);
      return {time - kTimeTolerance, time + kTimeTolerance};
    }
    Period period;
    if (!since_.empty()) period.since = parse_time("--since", since_);
    if (!until_.empty()) period.until = parse_time("--until", until_);
    if (period.since <= period.until) return period;
    throw CommandError(ExitCode::kInvalidInput,
                       "--since is after --until:" + format_period(period));
  }

  CommonOptions options_;
  std::string call_name_;
  std::string since_;
  std::string until_;
  std::string at_;
  std::string monitor_name_;
};

const Registration<CallHistoryCommand> kCallHistory(
    "call history", "Show a call's past outages, stalls and loss, and the hops at fault");

}  // namespace
}  // namespace listcast::cli
