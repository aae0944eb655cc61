// The promise of docs/data.md, between endpoints whose cores move as those of browsers do.
#include <gmock/gmock.h>

#include "tests/unit/client/call_fixture.h"

namespace listcast::client {
namespace {

constexpr size_t kEndpointCount = 3;
constexpr Duration kStepDuration = 10ms;

struct SentMessage {
  Bytes payload;
  std::vector<std::string> recipients;
  // Absent until the endpoint has the result.
  std::optional<std::vector<std::string>> unconfirmed_recipients;
};

// A browser: it numbers and keeps its messages, and drops repeated ones.
struct Endpoint {
  // A string is a resumption state.
  using Input = std::variant<DataMessage, DataResult, std::string>;

  std::string identity;
  Participant* host = nullptr;
  std::string state;
  uint32_t attempt_count = 0;
  // The WebSocket towards the browser, which a move discards.
  std::deque<Input> inputs;
  TimePoint read_time;
  Duration read_interval{};
  // The id is the index plus 1.
  std::vector<SentMessage> sent_messages;
  std::map<std::string, std::vector<DataMessage>> received_messages;  // By sender
};

class DataPropertyTest : public CallFixture {
 protected:
  DataPropertyTest() {
    confirms_data_ = true;
    add_participants(kEndpointCount, 2);
    join_all();
    for (Participant& participant : participants_)
      endpoints_.push_back(
          {participant.core.get_identity(), &participant, participant.core.export_state()});
  }

  Endpoint& draw_endpoint() { return endpoints_[random_.draw_below(kEndpointCount)]; }

  void submit_message(Endpoint& sender, uint64_t id) {
    const SentMessage& message = sender.sent_messages[id - 1];
    ASSERT_EQ(
        sender.host->core.send_data(now(), message.payload, {"", message.recipients}, {id}).error,
        ErrorCode::kOk);
  }

  void send_message(Endpoint& sender) {
    SentMessage message{Bytes(random_.draw_below(random_.draw_below(8) == 0 ? kMaxDataBytes : 100),
                              sender.sent_messages.size())};
    for (const Endpoint& other : endpoints_) {
      if (&other != &sender) message.recipients.push_back(other.identity);
    }
    if (random_.draw_below(3) == 0)
      message.recipients.erase(message.recipients.begin() + random_.draw_below(2));
    sender.sent_messages.push_back(std::move(message));
    sender.host->core.end_data_repetitions();
    submit_message(sender, sender.sent_messages.size());
  }

  void move_endpoint(Endpoint& endpoint) {
    endpoint.host->port.is_stopped = true;
    endpoint.host = &add_participant(random_.draw_below(2));
    endpoint.host->core.resume(now(), endpoint.state, ++endpoint.attempt_count);
    endpoint.inputs.clear();
    endpoint.read_time = now();
    for (uint64_t id = 1; id <= endpoint.sent_messages.size(); ++id) {
      if (!endpoint.sent_messages[id - 1].unconfirmed_recipients) submit_message(endpoint, id);
    }
  }

  void read_inputs(Endpoint& endpoint) {
    Participant& host = *endpoint.host;
    if (!host.data_messages.empty()) endpoint.inputs.emplace_back(host.core.export_state());
    for (DataMessage& message : std::exchange(host.data_messages, {}))
      endpoint.inputs.emplace_back(std::move(message));
    for (DataResult& result : std::exchange(host.data_results, {}))
      endpoint.inputs.emplace_back(std::move(result));
    for (; !endpoint.inputs.empty() && now() >= endpoint.read_time; endpoint.inputs.pop_front()) {
      const Endpoint::Input& input = endpoint.inputs.front();
      if (const auto* message = std::get_if<DataMessage>(&input)) {
        std::vector<DataMessage>& messages = endpoint.received_messages[message->sender_identity];
        if (messages.empty() || message->message_id > messages.back().message_id)
          messages.push_back(*message);
        host.core.confirm_data(message->sender_id, messages.back().message_id);
        endpoint.read_time = now() + endpoint.read_interval;
      } else if (const auto* result = std::get_if<DataResult>(&input)) {
        endpoint.sent_messages[result->message_id - 1].unconfirmed_recipients =
            result->unconfirmed_recipients;
      } else {
        endpoint.state = std::get<std::string>(input);
        endpoint.attempt_count = 0;
      }
    }
  }

  void run_steps(Duration duration, bool sends_messages) {
    for (const TimePoint end = now() + duration; now() < end; run_for(kStepDuration)) {
      if (sends_messages && random_.draw_below(4) == 0) send_message(draw_endpoint());
      for (Endpoint& endpoint : endpoints_) read_inputs(endpoint);
    }
  }

  void run_faults(bool has_lasting_faults) {
    for (int index = 0; index < 24; ++index) {
      run_steps(random_.draw_duration(100ms, 1500ms), /*sends_messages=*/true);
      Endpoint& endpoint = draw_endpoint();
      switch (random_.draw_below(has_lasting_faults ? 7 : 5)) {
        case 0:
          endpoint.read_time = now() + random_.draw_duration(500ms, 3s);
          break;
        case 1:
          endpoint.read_interval = random_.draw_duration(0ms, 80ms);
          break;
        case 2:
          move_endpoint(draw_endpoint());
          [[fallthrough]];
        case 3:
        case 4:
          move_endpoint(endpoint);
          break;
        case 5:
          endpoint.read_time = now() + 16s;
          break;
        default:
          endpoint.host->core.leave_source(now(), draw_endpoint().identity);
          run_steps(random_.draw_duration(10ms, 500ms), /*sends_messages=*/true);
          endpoint.host->core.set_source_filter(now(), {});
      }
    }
    for (Endpoint& endpoint : endpoints_) endpoint.read_interval = {};
    run_steps(40s, /*sends_messages=*/false);
  }

  // Returns the number of unconfirmed deliveries.
  static size_t check_flow(const Endpoint& sender, Endpoint& receiver) {
    size_t unconfirmed_count = 0;
    std::vector<uint64_t> lost_ids;
    const std::vector<DataMessage>& messages = receiver.received_messages[sender.identity];
    for (uint64_t id = 1; id <= sender.sent_messages.size(); ++id) {
      const auto& [payload, recipients, unconfirmed] = sender.sent_messages[id - 1];
      const auto message = std::ranges::find(messages, id, &DataMessage::message_id);
      const bool is_recipient = std::ranges::count(recipients, receiver.identity) > 0;
      EXPECT_TRUE(unconfirmed) << "message " << id << " has no result";
      EXPECT_TRUE(message == messages.end() || (is_recipient && message->payload == payload)) << id;
      if (!is_recipient || !unconfirmed) continue;
      if (std::ranges::count(*unconfirmed, receiver.identity) > 0) {
        ++unconfirmed_count;
      } else if (message == messages.end()) {
        lost_ids.push_back(id);
      }
    }
    EXPECT_THAT(lost_ids, ::testing::IsEmpty()) << sender.identity << " to " << receiver.identity;
    return unconfirmed_count;
  }

  size_t check_flows() {
    size_t unconfirmed_count = 0;
    for (const Endpoint& sender : endpoints_) {
      for (Endpoint& receiver : endpoints_) unconfirmed_count += check_flow(sender, receiver);
    }
    return unconfirmed_count;
  }

  std::vector<Endpoint> endpoints_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DataPropertyTest, ::testing::Range(1, 1 + 8 * get_seed_count()));

TEST_P(DataPropertyTest, EveryMessageArrivesAndIsConfirmedDespiteMovesAndStalls) {
  run_faults(/*has_lasting_faults=*/false);
  EXPECT_EQ(check_flows(), 0);
}

TEST_P(DataPropertyTest, ConfirmedMessagesHaveArrivedDespiteTimeoutsAndFilters) {
  run_faults(/*has_lasting_faults=*/true);
  check_flows();
}

}  // namespace
}  // namespace listcast::client
