#include "recorded_run.h"

namespace listcast::lab::check {
namespace {

std::vector<history::RosterMember> make_members(const std::vector<uint32_t>& participants) {
  std::vector<history::RosterMember> members;
  members.reserve(participants.size());
  for (const uint32_t participant : participants)
    members.push_back({participant, participant + 10});
  return members;
}

}  // namespace

RecordedRun::RecordedRun(const std::set<uint32_t>& browsers) {
  scenario.duration_s = 30;
  scenario.sites.resize(3);
  scenario.inter_site_one_way_delay_ms.assign(3, {20, 20, 20});
  scenario.replica_sites = {0, 1, 2};
  scenario.media.push_back({.video = VideoProfile{.fps = 25}});
  scenario.home_links.classes.assign(2, {.up_mbps = 20, .down_mbps = 20, .delay_ms = 5});
  events.add_event(history::Call{0, "call", 0});
  events.add_event(history::Validity{"generator", 0.1, 10000, 1});
  for (uint32_t index = 0; index < 3; ++index) {
    const std::string suffix = std::to_string(index);
    events.add_event(history::Node{"r" + suffix, history::NodeRole::kRelay, index});
    events.add_event(history::Node{"d" + suffix, history::NodeRole::kDirectory, index});
    events.add_event(history::Participant{index, index, 0, index == 2, browsers.contains(index)});
    events.add_event(history::Incarnation{index, index, 0});
    if (browsers.contains(index)) {
      events.add_event(history::Node{"g" + suffix, history::NodeRole::kGateway, index});
      events.add_event(
          history::GatewayUse{-4 * kSecond, index, "g" + suffix, {"r" + suffix, "r2"}});
    } else {
      events.add_event(history::RelayUse{-4 * kSecond, index, true, "r" + suffix});
      events.add_event(history::RelayUse{-4 * kSecond, index, false, "r" + suffix});
    }
    add_outcome(-4, index, add_request(-4.1, index, history::RequestKind::kJoin),
                history::Result::kSaved, 3);
    add_roster(-4, index, 3, {0, 1, 2});
  }
  set_final_call(3, {0, 1, 2});
}

void RecordedRun::drop_packets(uint32_t sender, uint32_t receiver, double from_s, double to_s) {
  rewrites.emplace_back([=](Transfer& transfer) {
    if (transfer.matches(sender, receiver, from_s, to_s)) transfer.report_loss();
  });
}

size_t RecordedRun::add_fault(double time_s, Fault fault, history::AppliedFault target) {
  target.time_ns = convert_seconds(time_s);
  target.fault = scenario.faults.size();
  scenario.faults.push_back(std::move(fault));
  events.add_event(target);
  return target.fault;
}

uint64_t RecordedRun::add_request(double time_s, uint32_t incarnation, history::RequestKind kind,
                                  uint32_t source) {
  events.add_event(
      history::Request{convert_seconds(time_s), ++request_count_, incarnation, kind, source});
  return request_count_;
}

void RecordedRun::add_outcome(double time_s, uint32_t incarnation, uint64_t request,
                              history::Result result, uint64_t version) {
  events.add_event(history::Outcome{convert_seconds(time_s), request, incarnation, result, kCallId,
                                    version, incarnation + 10});
}

void RecordedRun::add_newcomer() {
  events.add_event(history::Participant{3, 0, 0, 0});
  events.add_event(history::Incarnation{3, 3, 0});
}

void RecordedRun::add_roster(double time_s, uint32_t incarnation, uint64_t version,
                             const std::vector<uint32_t>& participants) {
  events.add_event(history::Roster{convert_seconds(time_s), incarnation, kCallId, version,
                                   make_members(participants)});
}

void RecordedRun::set_final_call(uint64_t version, const std::vector<uint32_t>& participants) {
  final_call = {0, kCallId, version, make_members(participants)};
}

history::History RecordedRun::build_history() const {
  history::History history = events;
  history.add_event(final_call);
  history.sort_events();
  for (uint32_t sequence = 0; sequence < 34 * 50; ++sequence) {
    const int64_t send_ns = -4 * kSecond + 20 * kMillisecond * sequence;
    const uint32_t video_flags = history::kSendIsVideo |
                                 (sequence % 100 < 2 ? history::kSendIsKeyframe : 0) |
                                 (sequence % 2 == 1 ? history::kSendIsEndOfFrame : 0);
    for (uint32_t sender = 0; sender < 3; ++sender) {
      history.add_record({send_ns, sender, is_video ? video_flags : 0, sequence, 80, 0,
                          history::RecordKind::kSend});
      for (const uint32_t receiver : {(sender + 1) % 3, (sender + 2) % 3}) {
        Transfer transfer{sender, receiver, to_seconds(send_ns)};
        transfer.records.push_back({send_ns + kLinkDelayNs + kMillisecond, receiver, sender + 10,
                                    sequence, 80, 0, history::RecordKind::kDelivery});
        for (const auto& rewrite : rewrites) rewrite(transfer);
        for (const history::MediaRecord& record : transfer.records) history.add_record(record);
      }
    }
  }
  return history;
}

Report RecordedRun::check_run(const Expectation& expectation) {
  scenario.expect = {expectation};
  return check_history(scenario, build_history(), 2);
}

double RecordedRun::measure_metric(Metric metric, std::optional<Window> window, Filter filter) {
  return check_run({.metric = metric, .window = window, .filter = std::move(filter)})
      .checks[0]
      .value.value_or(NAN);
}

}  // namespace listcast::lab::check
