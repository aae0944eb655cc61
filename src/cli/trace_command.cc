#include <fmt/format.h>

#include <CLI/App.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/check_name.h"
#include "cli/common_options.h"
#include "cli/event_text.h"
#include "cli/node_requests.h"
#include "cli/table.h"
#include "monitor/call_trace.h"

namespace listcast::cli {
namespace {

using nlohmann::json;

const json& get_member(const json& members, const std::string& identity) {
  return *std::ranges::find_if(
      members, [&](const json& member) { return member.at("identity") == identity; });
}

std::string describe_member_state(const json& member) {
  static const std::map<std::string, std::string> kTexts = {
      {"sending", "sends media"},
      {"silent", "is silent: it is connected, and sends no media"},
      {"unreachable", "is unreachable: it does not answer its relays or its gateway"},
      {"unknown", "is in an unknown state"}};
  return fmt::format("{:?} {}\n", member.at("identity").get<std::string>(),
                     kTexts.at(member.at("state")));
}

// For a stream without a flow.
std::string describe_receiver_state(const std::string& state) {
  static const std::map<std::string, std::string> kTexts = {
      {"unreachable", "the receiver is unreachable"},
      {"withheld", "withheld, because the receiver declines it or a link lacks the capacity"},
      {"not_sent", "not sent to the receiver, which gets another layer or does not subscribe"},
      {"no_path", "sent, but no relay of the receiver that answers gets it"},
      {"unknown", "its path is unknown"}};
  return kTexts.at(state);
}

std::string describe_stream(const json& stream) {
  const std::string kind = stream.at("kind");
  if (stream.at("track").is_null()) return "Video";
  return fmt::format("Track {}{}", stream["track"].dump(),
                     kind == "unknown" ? "" : " (" + kind + ")");
}

std::string describe_outcome(const json& flow) {
  const json& hops = flow.at("hops");
  if (!hops.back().value("responsive", true)) return "the receiver is unreachable";
  if (!flow.at("responsive")) return "a hop does not answer";
  return fmt::format("{:.2f}% loss on the path's links, {:.2f}% of this track {}",
                     flow.value("loss_percent", 0.0), flow.value("residual_loss_percent", 0.0),
                     flow.contains("receiver_count") ? "missed by the receiver" : "after repair");
}

std::string format_flow(const json& flow) {
  std::vector<TableRow> rows = {{"#", "HOP", "SENT", "RECEIVED", "LOSS", "AFTER REPAIR", "DELAY"}};
  for (const json& hop : flow.at("hops")) {
    if (!hop.value("responsive", true)) {
      rows.push_back({std::to_string(rows.size()), describe_hop(hop.at("hop")),
                      hop.at("sent").dump(), "no answer", "-", "-", "-"});
      continue;
    }
    rows.push_back(
        {std::to_string(rows.size()), describe_hop(hop.at("hop")), hop.at("sent").dump(),
         hop.at("received").dump(), fmt::format("{:.2f}%", hop.value("loss_percent", 0.0)),
         hop.contains("residual")
             ? fmt::format("{:.2f}%", hop["residual"].value("loss_percent", 0.0))
             : "-",
         hop.contains("delay_ms") ? fmt::format("{:.1f} ms", hop.value("delay_ms", 0.0)) : "-"});
  }
  return fmt::format("{}, probed {:.1f} s ago\n{}", describe_outcome(flow),
                     flow.value("age_s", 0.0), format_table(rows));
}

// `trace` has only the streams and flows of one sender, and the flows of only `receiver`.
std::string format_streams(const json& trace, const std::string& receiver) {
  std::string text;
  for (const json& stream : trace.at("streams")) {
    const json& flows = trace.at("flows");
    const auto flow = std::ranges::find(flows, stream.at("track"),
                                        [](const json& row) { return row.at("track"); });
    text += fmt::format(
        "{}: {}\n", describe_stream(stream),
        flow != flows.end()
            ? format_flow(*flow)
            : describe_receiver_state(get_member(stream.at("receivers"), receiver).at("state")));
  }
  return text;
}

class TraceCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("call", call_name_, "Call name")->required();
    app.add_option("sender", sender_, "The sender's identity")->required();
    app.add_option("receiver", receiver_, "The receiver's identity")->required();
    options_.add_all_options(app);
  }

  ExitCode run_command() override {
    check_name("call", call_name_);
    json trace =
        monitor::trace_call({find_newest_config(options_.load_config(), options_.load_keys()),
                             options_.load_admin_token()},
                            call_name_, {.sender = sender_, .receiver = receiver_});
    check_member(trace, sender_);
    check_member(trace, receiver_);
    std::erase_if(trace["flows"].get_ref<json::array_t&>(), [&](const json& flow) {
      return flow.at("sender_identity") != sender_ || flow.at("receiver_identity") != receiver_;
    });
    std::erase_if(trace["streams"].get_ref<json::array_t&>(), [&](const json& stream) {
      return stream.at("sender_identity") != sender_ || sender_ == receiver_;
    });

    std::string text = format_streams(trace, receiver_);
    for (const std::string& identity : {sender_, receiver_}) {
      text += describe_member_state(get_member(trace["members"], identity));
    }
    const bool has_flows = !trace["flows"].empty();
    const bool is_complete = trace["has_telemetry"] && trace["relay_errors"].empty();
    if (has_flows) {
      text +=
          "Counts cover the last 12 s. A link's counts are of all its streams, and a relay's of "
          "this track.\n";
    } else if (!trace["has_telemetry"]) {
      text += kNoTelemetryText;
    } else if (is_complete) {
      text += fmt::format("No media from {:?} to {:?} crossed the relays in the last 6 s\n",
                          sender_, receiver_);
    } else {
      text += fmt::format("The path from {:?} to {:?} is unknown: no relay that answers has it\n",
                          sender_, receiver_);
    }
    for (const auto& [key, kind] :
         {std::pair("relay_errors", "Relay"), std::pair("gateway_errors", "Gateway")}) {
      for (const auto& error : trace[key].items()) {
        const std::string message = error.value();
        text += escape_text(fmt::format("{} {}: {}", kind, error.key(), message)) + "\n";
      }
    }
    if (has_flows && !trace["gateway_errors"].empty()) {
      text +=
          "The path may be incomplete: it lacks the hops and the loss of any browser on such a "
          "gateway.\n";
    }
    options_.print_result(trace, text);
    if (has_flows) return ExitCode::kSuccess;
    return is_complete ? ExitCode::kCheckFailed : ExitCode::kUnavailable;
  }

 private:
  void check_member(const json& trace, const std::string& identity) const {
    for (const json& member : trace.at("call").at("members")) {
      if (member.at("identity") == identity) return;
    }
    throw CommandError(ExitCode::kNotFound,
                       fmt::format("call {:?} has no member {:?}", call_name_, identity));
  }

  CommonOptions options_;
  std::string call_name_;
  std::string sender_;
  std::string receiver_;
};

const Registration<TraceCommand> kTrace("trace", "Show a flow's path, with loss and delay per hop");

}  // namespace
}  // namespace listcast::cli
