#include "discovery/list_fetcher.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <condition_variable>
#include <utility>

#include "io/clock.h"

namespace listcast::discovery {
namespace {

// How long a request has before the next URL is asked too.
constexpr Duration kRequestInterval = 250ms;
constexpr std::chrono::milliseconds kRequestTimeout = 5s;
// For this long, a URL that fails is asked again. A gateway that has just started has no list yet.
constexpr Duration kRetryPeriod = 1s;

bool is_loopback_host(const std::string& host) {
  const std::optional<SocketAddress> address = SocketAddress::parse_host(host, 0);
  return address ? address->is_loopback() : host == "localhost";
}

// The requests of one fetch_first_list, which may outlive it.
struct Race {
  std::mutex mutex;
  std::condition_variable changed;
  std::optional<NodeList> list;
  // Per URL; absent while its request is running, and empty before the first.
  std::vector<std::optional<std::string>> errors;
};

}  // namespace

ListFetcher::ListFetcher(const std::vector<std::string>& urls, http::AsyncClient& client)
    : client_(client) {
  if (urls.size() > kMaxUrlCount) {
    throw std::invalid_argument(
        fmt::format("urls has {} entries; the limit is {}", urls.size(), kMaxUrlCount));
  }
  for (const std::string& text : urls) {
    auto& [url, pinned_keys] = sources_.emplace_back(Source{http::Url::parse(text)});
    if (url.fragment.empty()) {
      if (is_authenticated(url)) continue;
      throw std::invalid_argument(
          fmt::format("anybody on the path could forge the answer of {:?}; use https://, or append "
                      "'#' and a signing_key of the cluster file",
                      text));
    }
    Key& key = pinned_keys.emplace_back();
    if (url.fragment.size() != 2 * key.size() ||
        sodium_hex2bin(key.data(), key.size(), url.fragment.data(), url.fragment.size(), nullptr,
                       nullptr, nullptr) != 0) {
      throw std::invalid_argument(
          fmt::format("the fragment of {:?} is not a signing_key of 64 hexadecimal digits", text));
    }
  }
}

NodeList ListFetcher::fetch_first_list() const {
  const auto race = std::make_shared<Race>();
  race->errors.assign(sources_.size(), "");
  std::unique_lock lock(race->mutex);
  const TimePoint retry_end_time = io::read_clock() + kRetryPeriod;
  for (size_t step = 0;
       !race->list && (step < sources_.size() || io::read_clock() < retry_end_time); ++step) {
    const size_t index = step % sources_.size();
    if (std::exchange(race->errors[index], std::nullopt)) {
      const auto finish_request = [race](const auto& store_result) {
        const std::lock_guard result_lock(race->mutex);
        store_result(*race);
        race->changed.notify_all();
      };
      request_list(
          sources_[index],
          [=](const NodeList& list, std::string_view) {
            finish_request([&](Race& state) { state.list = list; });
          },
          [=](const std::string& error) {
            finish_request([&](Race& state) { state.errors[index] = error; });
          });
    }
    race->changed.wait_for(lock, kRequestInterval, [&] {
      return race->list || (race->errors[index] && step + 1 < sources_.size());
    });
  }
  race->changed.wait(lock, [&] {
    return race->list || std::ranges::all_of(race->errors, &std::optional<std::string>::has_value);
  });
  if (const std::optional<NodeList>& list = race->list) return *list;
  std::vector<std::string> failures;
  failures.reserve(sources_.size());
  for (size_t index = 0; index < sources_.size(); ++index) {
    failures.push_back(
        fmt::format("{}: {}", sources_[index].url.to_string(), race->errors[index].value_or("")));
  }
  throw std::system_error(std::make_error_code(std::errc::host_unreachable),
                          fmt::format("no URL has a node list ({})", fmt::join(failures, "; ")));
}

void ListFetcher::start_fetch(
    uint64_t index, std::function<void(const NodeList&, std::string_view)> handle_list) const {
  try {
    request_list(sources_[index % sources_.size()], std::move(handle_list),
                 [](const std::string&) {});
  } catch (const std::system_error&) {
    // Like any other failure, it leaves the list to a later fetch.
  }
}

std::vector<http::Url> ListFetcher::list_urls() const {
  std::vector<http::Url> urls;
  urls.reserve(sources_.size());
  for (const Source& source : sources_) urls.push_back(source.url);
  return urls;
}

bool ListFetcher::is_authenticated(const http::Url& url) {
  return url.is_https || is_loopback_host(url.host);
}

void ListFetcher::request_list(const Source& source,
                               std::function<void(const NodeList&, std::string_view)> handle_list,
                               http::AsyncClient::ErrorHandler handle_error) const {
  client_.fetch_body(
      source.url.append_path(kListPath), kMaxListSize, kRequestTimeout,
      [keys = source.pinned_keys, handle_list = std::move(handle_list)](const std::string& body) {
        handle_list(open_node_list(body, keys), body);
      },
      std::move(handle_error));
}

}  // namespace listcast::discovery
