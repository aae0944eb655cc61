#include "lab/browser/gateway_list.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace listcast::browser {
namespace {

// After this time, a gateway or site that has failed has its usual rank again.
constexpr Duration kFailureRetention = 60s;

// Returns TimePoint::min() if `key` has not failed recently.
TimePoint get_failure_time(const std::map<std::string, TimePoint>& times, const std::string& key,
                           TimePoint now) {
  const auto entry = times.find(key);
  return entry != times.end() && entry->second + kFailureRetention > now ? entry->second
                                                                         : TimePoint::min();
}

std::vector<std::string> list_entry_urls(const std::vector<GatewayEntry>& entries) {
  std::vector<std::string> urls(entries.size());
  std::ranges::transform(entries, urls.begin(), &GatewayEntry::url);
  return urls;
}

struct Announcement {
  GatewayEntry sender;
  // Those of the sender's site first, and otherwise in the message's order.
  std::vector<GatewayEntry> entries;
};

Announcement parse_announcement(const nlohmann::json& message) {
  Announcement result;
  for (const nlohmann::json& gateway : message.at("gateways")) {
    GatewayEntry& entry =
        result.entries.emplace_back(GatewayEntry{gateway.at("url"), gateway.at("site")});
    if (gateway.contains("machine")) entry.machine = entry.site + "/" + gateway["machine"].dump();
    if (gateway.at("name") == message.at("gateway")) result.sender = entry;
  }
  std::stable_partition(
      result.entries.begin(), result.entries.end(),
      [&](const GatewayEntry& entry) { return entry.site == result.sender.site; });
  return result;
}

}  // namespace

std::vector<std::string> interleave_sites(const std::vector<GatewayEntry>& gateways) {
  std::map<std::string, size_t> counts;
  std::map<std::string, size_t> ranks;
  for (const GatewayEntry& gateway : gateways) ranks[gateway.url] = counts[gateway.site]++;
  std::vector<std::string> urls = list_entry_urls(gateways);
  std::ranges::stable_sort(urls, {}, [&](const std::string& url) { return ranks[url]; });
  return urls;
}

GatewayList::GatewayList(const std::vector<std::string>& urls) {
  for (const std::string& url : urls) entries_.push_back({url, url});
}

std::vector<GatewayEntry> GatewayList::rank_entries(TimePoint now) const {
  std::vector<GatewayEntry> entries = entries_;
  std::ranges::stable_sort(entries, {}, [&](const GatewayEntry& entry) {
    const TimePoint own_time = get_failure_time(gateway_failure_times_, entry.url, now);
    return std::pair(
        std::max({own_time, get_failure_time(group_failure_times_, entry.site, now),
                  get_failure_time(group_failure_times_, entry.get_machine_key(), now)}),
        own_time);
  });
  return entries;
}

std::vector<std::string> GatewayList::list_urls(TimePoint now) const {
  return list_entry_urls(rank_entries(now));
}

std::vector<std::string> GatewayList::list_available_urls(TimePoint now, bool is_urgent) const {
  std::vector<std::string> urls = list_urls(now);
  std::erase_if(urls, [&](const std::string& url) {
    const auto retry = retries_.find(url);
    return retry != retries_.end() && now < retry->second.time &&
           (!is_urgent || retry->second.was_urgent);
  });
  return urls;
}

std::string GatewayList::select_standby_url(TimePoint now,
                                            const std::vector<std::string>& urls) const {
  const auto has_failed = [now](const auto& times, const std::string& key) {
    return get_failure_time(times, key, now) != TimePoint::min();
  };
  for (const std::string& site : standby_sites_) {
    if (has_failed(site_doubt_times_, site)) continue;
    for (const std::string& url : urls) {
      if (get_site(url) == site && !has_failed(gateway_failure_times_, url)) return url;
    }
  }
  return urls.at(0);
}

std::string GatewayList::find_better_standby_url(TimePoint now, const std::string& active_url,
                                                 const std::string& standby_url) const {
  const GatewayEntry active = get_entry(active_url);
  const auto rank_kind = [&](const GatewayEntry& entry) {
    if (std::ranges::count(standby_sites_, entry.site) > 0) return 0;
    return entry.site != active.site                             ? 3
           : entry.get_machine_key() != active.get_machine_key() ? 1
                                                                 : 2;
  };
  const int standby_rank = rank_kind(get_entry(standby_url));
  if (standby_rank == 0) return {};
  for (const GatewayEntry& entry : rank_entries(now)) {
    if (entry.url != active_url && rank_kind(entry) < standby_rank) return entry.url;
  }
  return {};
}

std::vector<std::string> GatewayList::list_home_urls(TimePoint now, const std::string& url) const {
  const GatewayEntry home = get_entry(url);
  for (const GatewayEntry& entry : rank_entries(now)) {
    if (entry.site == home.site && entry.url != url) return {url, entry.url};
  }
  return {url};
}

void GatewayList::promote_other_site(std::vector<std::string>& urls) const {
  const auto other = std::ranges::find_if(
      urls, [&](const std::string& url) { return get_site(url) != get_site(urls.front()); });
  if (other != urls.end() && other - urls.begin() > 2)
    std::rotate(urls.begin() + 2, other, other + 1);
}

std::vector<std::string> GatewayList::list_urls_across_sites(TimePoint now) const {
  return interleave_sites(rank_entries(now));
}

GatewayEntry GatewayList::get_entry(const std::string& url) const {
  const auto entry = std::ranges::find(entries_, url, &GatewayEntry::url);
  return entry == entries_.end() ? GatewayEntry{url, url} : *entry;
}

std::string GatewayList::get_site(const std::string& url) const {
  return get_entry(url).site;
}

void GatewayList::demote_site(TimePoint now, const std::string& url) {
  demote_gateway(now, url);
  site_doubt_times_[get_site(url)] = group_failure_times_[get_site(url)] = now;
}

void GatewayList::add_failure(TimePoint now, const std::string& url) {
  const GatewayEntry entry = get_entry(url);
  for (const GatewayEntry& other : entries_) {
    if (other.url == url || other.site != entry.site ||
        get_failure_time(gateway_failure_times_, other.url, now) == TimePoint::min())
      continue;
    const bool is_same_machine = other.get_machine_key() == entry.get_machine_key();
    group_failure_times_[is_same_machine ? entry.get_machine_key() : entry.site] = now;
  }
  demote_gateway(now, url);
  site_doubt_times_[entry.site] = now;
}

void GatewayList::forget_failures(const std::string& url, TimePoint time) {
  const std::string site = get_site(url);
  const auto forget_failure = [time](auto& times, const std::string& key) {
    if (const auto entry = times.find(key); entry != times.end() && entry->second <= time)
      times.erase(entry);
  };
  forget_failure(group_failure_times_, site);
  for (const GatewayEntry& entry : entries_) {
    if (entry.site != site) continue;
    forget_failure(gateway_failure_times_, entry.url);
    forget_failure(group_failure_times_, entry.get_machine_key());
  }
}

void GatewayList::remove_gateway(const std::string& url) {
  removed_urls_.insert(url);
  std::erase_if(entries_, [&](const GatewayEntry& entry) { return entry.url == url; });
}

void GatewayList::adopt_sites(const nlohmann::json& message) {
  for (const nlohmann::json& gateway : message.at("gateways")) {
    const auto entry =
        std::ranges::find(entries_, gateway.at("url").get<std::string>(), &GatewayEntry::url);
    if (entry != entries_.end()) entry->site = gateway.at("site");
  }
}

void GatewayList::add_gateways(const nlohmann::json& message) {
  for (const GatewayEntry& entry : parse_announcement(message).entries) {
    if (removed_urls_.contains(entry.url) ||
        std::ranges::count(entries_, entry.url, &GatewayEntry::url) > 0)
      continue;
    entries_.push_back(entry);
  }
}

void GatewayList::follow_redirect(const nlohmann::json& message) {
  Announcement announcement = parse_announcement(message);
  std::vector<GatewayEntry>& entries = announcement.entries;
  std::erase_if(entries, [&](const GatewayEntry& entry) {
    return entry.site != announcement.sender.site || removed_urls_.contains(entry.url);
  });
  for (const GatewayEntry& entry : entries_) {
    if (std::ranges::count(entries, entry.url, &GatewayEntry::url) == 0) entries.push_back(entry);
  }
  entries_ = std::move(entries);
}

void GatewayList::adopt_gateways(const nlohmann::json& message) {
  const Announcement announcement = parse_announcement(message);
  const GatewayEntry& sender = announcement.sender;
  entries_ = announcement.entries;
  standby_sites_ = message.value("standby_sites", std::vector<std::string>{});
  std::ranges::stable_sort(entries_, {}, [&](const GatewayEntry& entry) {
    return std::tuple(entry.url == sender.url, entry.site != sender.site,
                      entry.get_machine_key() == sender.get_machine_key());
  });
}

}  // namespace listcast::browser
