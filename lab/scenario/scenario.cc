#include "lab/scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/scenario/expectation_parser.h"
#include "lab/scenario/json_field.h"
#include "lab/scenario/timeline_parser.h"

namespace listcast::lab {
namespace {

constexpr size_t kMaxThreadsPerGateway = 64;
// The proxy has a port for each, below the ephemeral ports.
constexpr size_t kMaxConnectionsPerGateway = 12000;
constexpr int kMaxNestingDepth = 32;
constexpr size_t kMaxPacketBytes = 65507;
// No browser sends larger RTP payloads, and a gateway splits them.
constexpr size_t kMaxWebRtcPacketBytes = 1200;
constexpr std::string_view kLocalityNames[] = {"single_site", "same_region", "global"};
constexpr std::string_view kNatFilteringNames[] = {"address_and_port_dependent",
                                                   "endpoint_independent"};
constexpr std::string_view kQueueNames[] = {"fifo", "fair", "none"};

void normalize_shares(const JsonField& field, Distribution& distribution) {
  std::ranges::sort(distribution, {}, &Share::value);
  double total = 0;
  for (const Share& entry : distribution) total += entry.share;
  if (total <= 0) field.throw_error("the shares sum to 0");
  for (Share& entry : distribution) entry.share /= total;
}

template <typename ParseKey>
Distribution parse_distribution(const JsonField& field, ParseKey parse_key) {
  Distribution distribution;
  for (const auto& [key, share] : field.get_entries()) {
    distribution.push_back({parse_key(key), share.get_number(0, 1)});
  }
  normalize_shares(field, distribution);
  return distribution;
}

Distribution parse_integer_distribution(const JsonField& field, size_t max) {
  return parse_distribution(field, [&](const std::string& key) {
    size_t value = 0;
    const char* end = key.data() + key.size();
    if (std::from_chars(key.data(), end, value).ptr != end || value < 1 || value > max) {
      field.throw_error(fmt::format("key \"{}\" is not an integer from 1 to {}", key, max));
    }
    return value;
  });
}

template <typename Item>
Distribution parse_item_distribution(const JsonField& field, const std::vector<Item>& items) {
  return parse_distribution(field,
                            [&](const std::string& key) { return field.find_item(key, items); });
}

// Parses a non-empty array of objects with distinct names.
template <typename ParseItem>
auto parse_named_items(const JsonField& field, ParseItem parse_item) {
  using Item = decltype(parse_item(field));
  std::vector<Item> items;
  for (const JsonField& element : field.get_elements()) {
    Item item = parse_item(element);
    if (std::ranges::count(items, item.name, &Item::name) > 0) {
      element["name"].throw_error(fmt::format("duplicate name \"{}\"", item.name));
    }
    items.push_back(std::move(item));
  }
  if (items.empty()) field.throw_error("expected at least one element");
  return items;
}

Phase parse_phase(const JsonField& field) {
  field.check_keys({"name", "window_s"});
  return {field["name"].get_string(), parse_window(field["window_s"])};
}

Environment parse_environment(const JsonField& field) {
  field.check_keys({"machine_count", "cores_per_machine", "relay_machine_count",
                    "relays_per_machine", "directory_machine_count", "participant_machine_count",
                    "wall_clock_offset_max_ms", "required_pps_per_machine", "reduced_profile",
                    "estimated_initial_load", "threads_per_gateway", "connections_per_gateway",
                    "has_monitor_machine"});
  return {field["machine_count"].get_integer(1),
          field["cores_per_machine"].get_integer(1),
          field.find_integer("relay_machine_count").value_or(0),
          field.find_integer("relays_per_machine").value_or(0),
          field.find_integer("directory_machine_count").value_or(0),
          field.find_integer("participant_machine_count").value_or(0),
          field.get_number_or("wall_clock_offset_max_ms", 0),
          field.get_number_or("required_pps_per_machine", 0),
          field.find_integer("threads_per_gateway", 1, kMaxThreadsPerGateway),
          field.find_integer("connections_per_gateway", 1, kMaxConnectionsPerGateway),
          field.get_flag("has_monitor_machine")};
}

Site parse_site(const JsonField& field) {
  field.check_keys({"name", "region", "relay_count", "participant_weight", "relay_cores",
                    "gateway_count", "relays_per_machine", "gateways_per_machine"});
  const auto find_count = [&](std::string_view key, size_t min_count) {
    const auto count = field.find_key(key);
    return count ? std::optional<size_t>(count->get_integer(min_count, 1024)) : std::nullopt;
  };
  return {field["name"].get_string(),
          field["region"].get_string(),
          field["relay_count"].get_integer(0, 65535),
          field["participant_weight"].get_number(),
          find_count("relay_cores", 1),
          find_count("gateway_count", 0).value_or(0),
          find_count("relays_per_machine", 1),
          find_count("gateways_per_machine", 1)};
}

std::vector<std::vector<double>> parse_delays(const JsonField& field,
                                              const std::vector<Site>& sites) {
  std::vector<std::string_view> names;
  names.reserve(sites.size());
  for (const Site& site : sites) names.push_back(site.name);
  field.check_keys(names);
  std::vector<std::vector<double>> delays;
  for (const std::string_view source : names) {
    const JsonField row = field[source];
    row.check_keys(names);
    delays.emplace_back();
    for (const std::string_view destination : names) {
      delays.back().push_back(row[destination].get_number());
    }
  }
  return delays;
}

MediaProfile parse_media_profile(const std::string& name, const JsonField& field) {
  field.check_keys({"audio", "video"});
  MediaProfile profile{.name = name};
  if (const auto audio = field.find_key("audio")) {
    audio->check_keys({"pps", "payload_bytes_distribution"});
    profile.audio = {
        (*audio)["pps"].get_number(),
        parse_integer_distribution((*audio)["payload_bytes_distribution"], kMaxPacketBytes)};
  }
  if (const auto video = field.find_key("video")) {
    video->check_keys({"bit_rate_mbps", "fps", "frame_size_coefficient_of_variation",
                       "keyframe_interval_s", "keyframe_size_ratio", "keyframe_on_join",
                       "max_packet_bytes", "pacing_rate_multiple", "min_bit_rate_mbps"});
    const auto pacing = video->find_key("pacing_rate_multiple");
    profile.video = {(*video)["bit_rate_mbps"].get_positive_number(),
                     (*video)["fps"].get_positive_number(),
                     video->get_number_or("frame_size_coefficient_of_variation", 0),
                     video->get_number_or("keyframe_interval_s", 0),
                     video->get_number_or("keyframe_size_ratio", 1),
                     video->get_flag("keyframe_on_join"),
                     (*video)["max_packet_bytes"].get_integer(1, kMaxPacketBytes),
                     pacing ? std::optional(pacing->get_positive_number()) : std::nullopt};
    if (const auto min_rate = video->find_key("min_bit_rate_mbps")) {
      profile.video->min_bit_rate_mbps =
          min_rate->get_positive_number(profile.video->bit_rate_mbps);
    }
  }
  return profile;
}

HomeLinkClass parse_home_link_class(const JsonField& field) {
  field.check_keys({"name", "share", "up_mbps", "down_mbps", "delay_ms", "jitter_ms",
                    "loss_percent", "mean_burst_packets", "reorder_percent", "mtu_bytes",
                    "nat_filtering", "queue", "burst_bytes", "participants_per_link"});
  HomeLinkClass link{field["name"].get_string(),
                     field["share"].get_number(0, 1),
                     field["up_mbps"].get_positive_number(),
                     field["down_mbps"].get_positive_number(),
                     field["delay_ms"].get_number(),
                     field.get_number_or("jitter_ms", 0),
                     field.get_number_or("loss_percent", 0, 0, 100),
                     field.get_number_or("mean_burst_packets", 1, 1),
                     field.get_number_or("reorder_percent", 0, 0, 100)};
  if (const auto mtu = field.find_key("mtu_bytes")) link.mtu_bytes = mtu->get_integer(68, 65535);
  if (const auto filtering = field.find_key("nat_filtering")) {
    link.nat_filtering = filtering->get_choice<NatFiltering>(kNatFilteringNames);
  }
  if (const auto queue = field.find_key("queue")) {
    link.queue = queue->get_choice<emulation::QueueDiscipline>(kQueueNames);
  }
  if (const auto burst = field.find_key("burst_bytes")) link.burst_bytes = burst->get_integer(1);
  if (const auto count = field.find_key("participants_per_link")) {
    link.participants_per_link = count->get_integer(1);
  }
  return link;
}

HomeLinks parse_home_links(const JsonField& field) {
  field.check_keys({"classes", "queue_limit_ms", "nat_mapping_timeout_s", "nat_rebinds"});
  HomeLinks links;
  links.classes = parse_named_items(field["classes"], parse_home_link_class);
  links.queue_limit_ms = field.get_number_or("queue_limit_ms", links.queue_limit_ms);
  links.nat_mapping_timeout_s =
      field.get_number_or("nat_mapping_timeout_s", links.nat_mapping_timeout_s);
  return links;
}

void check_webrtc_support(const JsonField& field, const CallGroup& group,
                          const Scenario& scenario) {
  if (std::ranges::none_of(scenario.sites,
                           [](const Site& site) { return site.gateway_count > 0; })) {
    field.throw_error("WebRTC participants need a site with a gateway_count above 0");
  }
  for (const Share& entry : group.media_shares) {
    const MediaProfile& profile = scenario.media[entry.value];
    const size_t size =
        std::max(profile.audio ? profile.audio->payload_bytes_distribution.back().value : 0,
                 profile.video ? profile.video->max_packet_bytes : 0);
    if (size <= kMaxWebRtcPacketBytes) continue;
    field.throw_error(
        fmt::format("media \"{}\" has packets of {} bytes; the limit for WebRTC is {}",
                    profile.name, size, kMaxWebRtcPacketBytes));
  }
}

CallGroup parse_call_group(const JsonField& field, const Scenario& scenario) {
  field.check_keys({"name", "count", "size_distribution", "site_locality", "media_shares",
                    "home_site", "home_link_shares", "identifier_stride", "identifier_hash_share",
                    "synchronized_frames", "excluded_from_churn_phases", "webrtc_share"});
  CallGroup group;
  group.name = field["name"].get_string();
  group.count = field["count"].get_integer();
  group.size_distribution = parse_integer_distribution(field["size_distribution"], kMaxCallSize);
  const JsonField locality = field["site_locality"];
  group.site_locality = parse_distribution(
      locality, [&](const std::string& key) { return locality.find_name(key, kLocalityNames); });
  group.media_shares = parse_item_distribution(field["media_shares"], scenario.media);
  const auto& classes = scenario.home_links.classes;
  if (const auto shares = field.find_key("home_link_shares")) {
    group.home_link_shares = parse_item_distribution(*shares, classes);
  } else {
    for (size_t index = 0; index < classes.size(); ++index) {
      group.home_link_shares.push_back({index, classes[index].share});
    }
    normalize_shares(field, group.home_link_shares);
  }
  group.home_site = field.find_index("home_site", scenario.sites);
  if (!group.home_site && std::ranges::none_of(scenario.sites, [](const Site& site) {
        return site.participant_weight > 0;
      })) {
    field.throw_error("no home_site, and every participant_weight is 0");
  }
  if (const auto stride = field.find_key("identifier_stride")) {
    group.identifier_stride = stride->get_integer(1, uint64_t{1} << 48);
  }
  group.identifier_hash_share = field.get_number_or("identifier_hash_share", 1, 0.001, 1);
  group.synchronized_frames = field.get_flag("synchronized_frames");
  group.excluded_from_churn_phases = field.get_flag("excluded_from_churn_phases");
  group.webrtc_share = field.get_number_or("webrtc_share", 0, 0, 1);
  if (group.webrtc_share > 0) check_webrtc_support(field["webrtc_share"], group, scenario);
  return group;
}

Scenario apply_reduced_profile(const JsonField& field, Scenario scenario) {
  field.check_keys({"call_counts", "background_churn_multiplier", "required_pps_per_machine",
                    "estimated_initial_load"});
  if (const auto counts = field.find_key("call_counts")) {
    for (const auto& [name, count] : counts->get_entries()) {
      scenario.calls[counts->find_item(name, scenario.calls)].count = count.get_integer();
    }
  }
  const double multiplier = field.get_number_or("background_churn_multiplier", 1);
  for (ChurnPhase& phase : scenario.churn_phases) {
    if (!phase.group || scenario.calls[*phase.group].name != "background") continue;
    phase.joins_per_s *= multiplier;
    phase.leaves_per_s *= multiplier;
    phase.source_specific_leaves_per_s *= multiplier;
    phase.source_specific_joins_per_s *= multiplier;
  }
  double& required_pps = scenario.environment.required_pps_per_machine;
  required_pps = field.get_number_or("required_pps_per_machine", required_pps);
  return scenario;
}

nlohmann::json parse_json(std::string_view text) {
  try {
    return nlohmann::json::parse(text, [](int depth, auto /*event*/, auto& /*value*/) {
      if (depth > kMaxNestingDepth) {
        throw ScenarioError(fmt::format("scenario: nested over {} deep", kMaxNestingDepth));
      }
      return true;
    });
  } catch (const nlohmann::json::exception& error) {
    throw ScenarioError(fmt::format("scenario: {}", error.what()));
  }
}

}  // namespace

emulation::LinkConfig get_link_config(const HomeLinks& links, size_t class_index,
                                      Direction direction) {
  const HomeLinkClass& link = links.classes[class_index];
  return {.bits_per_second = 1e6 * (direction == Direction::kUp ? link.up_mbps : link.down_mbps),
          .burst_bytes = link.burst_bytes,
          .queue = link.queue,
          .queue_limit = from_seconds(links.queue_limit_ms / 1000),
          .delay = from_seconds(link.delay_ms / 1000),
          .jitter = from_seconds(link.jitter_ms / 1000),
          .loss_percent = link.loss_percent,
          .mean_burst_packets = link.mean_burst_packets,
          .reorder_percent = link.reorder_percent,
          .mtu_bytes = link.mtu_bytes};
}

bool has_webrtc_participants(const Scenario& scenario) {
  return std::ranges::any_of(scenario.calls,
                             [](const CallGroup& group) { return group.webrtc_share > 0; });
}

Scenario parse_scenario(std::string_view json_text, bool reduced) {
  const nlohmann::json document = parse_json(json_text);
  const JsonField root(document, "");
  root.check_keys({"name", "purpose", "detects", "estimated_initial_load", "seed", "duration_s",
                   "warmup_s", "environment", "sites", "inter_site_one_way_delay_ms", "directory",
                   "calls", "media", "home_links", "churn", "faults", "expect", "phases"});
  Scenario scenario;
  scenario.name = root.get_string_or_empty("name");
  scenario.seed = root["seed"].get_integer(0, UINT64_MAX);
  scenario.duration_s = root["duration_s"].get_positive_number(kMaxDurationS);
  scenario.warmup_s = root.get_number_or("warmup_s", 0, 0, kMaxDurationS);
  scenario.environment = parse_environment(root["environment"]);
  scenario.sites = parse_named_items(root["sites"], parse_site);
  scenario.inter_site_one_way_delay_ms =
      parse_delays(root["inter_site_one_way_delay_ms"], scenario.sites);
  root["directory"].check_keys({"replica_sites"});
  scenario.replica_sites = root["directory"].get_indexes("replica_sites", scenario.sites);
  if (scenario.replica_sites.empty()) root["directory"].throw_error("replica_sites is empty");
  for (const auto& [name, field] : root["media"].get_entries()) {
    scenario.media.push_back(parse_media_profile(name, field));
  }
  scenario.home_links = parse_home_links(root["home_links"]);
  scenario.calls = parse_named_items(
      root["calls"], [&](const JsonField& field) { return parse_call_group(field, scenario); });
  parse_timeline(root, scenario);
  if (const auto phases = root.find_key("phases"))
    scenario.phases = parse_named_items(*phases, parse_phase);
  for (const JsonField& field : root["expect"].get_elements()) {
    scenario.expect.push_back(parse_expectation(field, scenario));
  }
  if (const auto profile = root["environment"].find_key("reduced_profile")) {
    // Applied in both cases, so that a mistake in the profile is always reported.
    Scenario reduced_scenario = apply_reduced_profile(*profile, scenario);
    if (reduced) return reduced_scenario;
  } else if (reduced) {
    root["environment"].throw_error("--reduced needs the key \"reduced_profile\"");
  }
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path, bool reduced) {
  std::ifstream file(path);
  if (!file) throw ScenarioError(fmt::format("cannot open scenario file {}", path.string()));
  std::ostringstream text;
  text << file.rdbuf();
  return parse_scenario(text.str(), reduced);
}

}  // namespace listcast::lab
