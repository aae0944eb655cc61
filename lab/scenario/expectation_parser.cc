#include "lab/scenario/expectation_parser.h"

#include "lab/scenario/timeline_parser.h"

namespace listcast::lab {
namespace {

// Each table is in the order of its enumeration.
constexpr std::string_view kMetricNames[] = {"delivery_ratio",
                                             "flow_delivery_ratio_p1",
                                             "excess_loss_percent",
                                             "added_delay_p99_ms",
                                             "delivery_age_max_ms",
                                             "delivery_gap_max_ms",
                                             "participants_per_relay_core",
                                             "delivered_pps_per_relay_core",
                                             "duplicate_count",
                                             "out_of_order_count",
                                             "unreported_gap_count",
                                             "invalid_delivery_count",
                                             "delivery_after_leave_ack_count",
                                             "delivery_after_leave_request_count",
                                             "membership_apply_max_ms",
                                             "membership_regression_count",
                                             "acknowledged_change_loss_count",
                                             "unrequested_removal_count",
                                             "join_ack_p99_ms",
                                             "membership_read_p99_ms",
                                             "join_response_max_ms",
                                             "join_ack_without_majority_count",
                                             "refused_join_applied_count",
                                             "directory_peak_requests_per_s",
                                             "uplink_offered_load_ratio_max",
                                             "attribution_delay_max_s",
                                             "false_blame_count",
                                             "adjacent_link_blame_count",
                                             "false_verdict_count",
                                             "missing_history_row_count",
                                             "false_history_row_count",
                                             "decodable_frame_ratio",
                                             "frame_added_delay_p99_ms",
                                             "freeze_count_per_minute",
                                             "freeze_max_ms",
                                             "first_frame_p99_ms",
                                             "delivered_video_mbps",
                                             "keyframe_request_count",
                                             "home_link_byte_ratio",
                                             "relay_load_ratio_max",
                                             "relay_link_offered_load_ratio_max",
                                             "client_datagrams_per_s",
                                             "client_peak_datagrams_per_s",
                                             "client_peak_datagram_ratio",
                                             "displaced_participant_count",
                                             "participants_per_server_core",
                                             "first_media_p99_ms"};
static_assert(std::size(kMetricNames) == static_cast<size_t>(Metric::kFirstMediaP99Ms) + 1);
constexpr std::string_view kComparisonNames[] = {"<=", ">=", "==", "report"};
constexpr std::string_view kStreamNames[] = {"audio", "video"};
constexpr std::string_view kClientKindNames[] = {"sdk", "webrtc"};

Filter parse_filter(const JsonField& field, const Scenario& scenario) {
  field.check_keys({"groups", "stream", "home_link_classes", "sender_home_link_classes",
                    "receiver_home_link_classes", "sender_sites", "receiver_sites",
                    "exclude_faulted_flows", "faults", "lossy_home_link_class", "clients"});
  const auto& classes = scenario.home_links.classes;
  Filter filter;
  filter.groups = field.get_indexes("groups", scenario.calls);
  if (const auto stream = field.find_key("stream")) {
    filter.stream = stream->get_choice<Stream>(kStreamNames);
  }
  filter.home_link_classes = field.get_indexes("home_link_classes", classes);
  filter.sender_home_link_classes = field.get_indexes("sender_home_link_classes", classes);
  filter.receiver_home_link_classes = field.get_indexes("receiver_home_link_classes", classes);
  filter.sender_sites = field.get_indexes("sender_sites", scenario.sites);
  filter.receiver_sites = field.get_indexes("receiver_sites", scenario.sites);
  filter.exclude_faulted_flows = field.get_flag("exclude_faulted_flows");
  for (const JsonField& id : field.get_list("faults")) {
    filter.faults.push_back(get_fault_index(id, scenario.faults));
  }
  filter.lossy_home_link_class = field.find_index("lossy_home_link_class", classes);
  if (const auto clients = field.find_key("clients")) {
    filter.clients = clients->get_choice<ClientKind>(kClientKindNames);
  }
  return filter;
}

}  // namespace

std::string_view get_name(Metric metric) {
  return kMetricNames[static_cast<size_t>(metric)];
}

Window parse_window(const JsonField& field) {
  const std::vector<JsonField> bounds = field.get_elements();
  if (bounds.size() != 2) field.throw_error("expected [from, to]");
  const double from_s = bounds[0].get_number(-kMaxDurationS, kMaxDurationS);
  return {from_s, bounds[1].get_number(from_s, kMaxDurationS)};
}

Expectation parse_expectation(const JsonField& field, const Scenario& scenario) {
  field.check_keys({"promise", "basis", "metric", "operator", "threshold", "window_s", "filter"});
  Expectation expectation;
  expectation.promise = field.get_string_or_empty("promise");
  expectation.metric = field["metric"].get_choice<Metric>(kMetricNames);
  expectation.comparison = field["operator"].get_choice<Comparison>(kComparisonNames);
  if (expectation.comparison != Comparison::kReport) {
    expectation.threshold = field["threshold"].get_number(-JsonField::kMaxNumber);
  }
  if (const auto window = field.find_key("window_s")) expectation.window = parse_window(*window);
  if (const auto filter = field.find_key("filter")) {
    expectation.filter = parse_filter(*filter, scenario);
  }
  return expectation;
}

}  // namespace listcast::lab
