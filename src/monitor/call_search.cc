#include "monitor/call_search.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>
#include <clocale>
#include <cwctype>
#include <nlohmann/json.hpp>

#include "backend/call_reader.h"
#include "io/clock.h"

namespace listcast::monitor {
namespace {

using admin::HttpRequest;
using nlohmann::json;

constexpr size_t kMaxRunningCallCount = 10'000;
constexpr size_t kMaxRecordedCallCount = 1000;
constexpr size_t kDefaultRecordedCallCount = 100;
constexpr size_t kSuggestionCount = 3;
// The history is locked for one step at a time.
constexpr size_t kStepNameCount = 10'000;
// A week can have millions of names, and the next page continues the search.
constexpr Duration kMaxSearchDuration = 1s;

std::wstring convert_to_lowercase(std::string_view text) {
  static const locale_t kLocale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  auto letters = boost::locale::conv::utf_to_utf<wchar_t>(text.begin(), text.end());
  for (wchar_t& letter : letters) {
    letter = static_cast<wchar_t>(kLocale != nullptr ? ::towlower_l(letter, kLocale)
                                                     : std::towlower(letter));
  }
  return letters;
}

// Returns null if every name matches.
backend::NameFilter make_name_filter(std::string search) {
  absl::StripAsciiWhitespace(&search);
  std::wstring part = convert_to_lowercase(search);
  if (part.empty()) return nullptr;
  return [part = std::move(part)](std::string_view name) {
    return convert_to_lowercase(name).find(part) != std::wstring::npos;
  };
}

backend::NameFilter read_name_filter(const HttpRequest& request) {
  return make_name_filter(request.query.contains("search") ? request.query.at("search") : "");
}

RecordedCall read_cursor(const HttpRequest& request) {
  RecordedCall position;
  if (!request.query.contains("cursor")) return position;
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(request.query.at("cursor"), absl::MaxSplits('_', 1));
  if (!absl::SimpleAtod(fields.first, &position.seen_at))
    throw admin::HttpError(400, "query parameter 'cursor' must be a response's 'next_cursor'");
  position.name = fields.second;
  return position;
}

backend::DirectoryAdmin make_directory_admin(const ClusterAccess& access) {
  return {std::make_shared<cluster::ClusterConfig>(access.config), access.token};
}

struct RecordedPage {
  std::vector<RecordedCall> calls;
  // Absent if no further call matches.
  std::optional<RecordedCall> next_position;
};

RecordedPage search_history(const HistoryStore& history, const backend::NameFilter& filter,
                            RecordedCall position, size_t limit) {
  const TimePoint deadline = io::read_clock() + kMaxSearchDuration;
  const size_t step_count = filter ? kStepNameCount : limit + 1;
  RecordedPage page;
  while (io::read_clock() < deadline) {
    const std::vector<RecordedCall> calls = history.list_calls(position, step_count);
    for (const RecordedCall& call : calls) {
      if (filter && !filter(call.name)) continue;
      if (page.calls.size() == limit) return {page.calls, page.calls.back()};
      page.calls.push_back(call);
    }
    if (calls.size() < step_count) return page;
    position = calls.back();
  }
  page.next_position = std::move(position);
  return page;
}

}  // namespace

json list_running_calls(const ClusterAccess& access, const HttpRequest& request) {
  const backend::PageRange range = backend::read_page_range(request, kMaxRunningCallCount);
  const backend::CallPage page = backend::list_calls(make_directory_admin(access), range.after_name,
                                                     range.limit, read_name_filter(request));
  json response = {{"calls", json::array()}};
  for (const membership::Roster& call : page.calls) {
    response["calls"].push_back({{"name", call.call_name}, {"member_count", call.members.size()}});
  }
  if (page.next_after) response["next_after"] = *page.next_after;
  if (page.error) response["incomplete_reason"] = page.error->what();
  return response;
}

json list_recorded_calls(const ClusterAccess& access, const HistoryStore& history,
                         const HttpRequest& request) {
  const size_t limit =
      request.get_integer_parameter("limit", kMaxRecordedCallCount, kDefaultRecordedCallCount);
  if (limit == 0) throw admin::HttpError(400, "parameter 'limit' must be at least 1");
  const auto [calls, next_position] =
      search_history(history, read_name_filter(request), read_cursor(request), limit);
  std::vector<std::string> names(calls.size());
  std::ranges::transform(calls, names.begin(), &RecordedCall::name);
  const auto rosters = backend::read_calls(make_directory_admin(access), names);
  json response = {{"calls", json::array()}};
  for (size_t index = 0; index < calls.size(); ++index) {
    const std::optional<membership::Roster>& roster = rosters[index];
    const char* state = !roster ? "unknown" : roster->is_active() ? "running" : "ended";
    response["calls"].push_back(
        {{"name", calls[index].name}, {"seen_at", calls[index].seen_at}, {"state", state}});
  }
  if (next_position)
    response["next_cursor"] = fmt::format("{}_{}", next_position->seen_at, next_position->name);
  return response;
}

std::vector<std::string> suggest_call_names(const HistoryStore& history,
                                            const std::string& search) {
  std::vector<std::string> names;
  for (RecordedCall& call :
       search_history(history, make_name_filter(search), {}, kSuggestionCount).calls)
    names.push_back(std::move(call.name));
  return names;
}

}  // namespace listcast::monitor
