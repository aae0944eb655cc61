#include <fmt/format.h>

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "cli/check_name.h"
#include "cli/common_options.h"
#include "cli/event_text.h"
#include "cli/table.h"
#include "monitor/call_trace.h"

namespace listcast::cli {
namespace {

using nlohmann::json;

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
  const std::string outcome =
      flow.at("responsive")
          ? fmt::format("{:.2f}% loss on the path, {:.2f}% after repair",
                        flow.value("loss_percent", 0.0), flow.value("residual_loss_percent", 0.0))
          : "the receiver is unreachable";
  return fmt::format("Track {}: {}, probed {:.1f} s ago\n{}\n", flow.at("track").dump(), outcome,
                     flow.value("age_s", 0.0), format_table(rows));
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
    json trace = monitor::trace_call({options_.load_config(), options_.load_admin_token()},
                                     call_name_, {.receiver = receiver_});
    check_member(trace, sender_);
    check_member(trace, receiver_);
    std::erase_if(trace["flows"].get_ref<json::array_t&>(), [&](const json& flow) {
      return flow.at("sender_identity") != sender_ || flow.at("receiver_identity") != receiver_;
    });

    std::string text;
    for (const json& flow : trace["flows"]) text += format_flow(flow);
    const bool has_flows = !text.empty();
    const bool is_complete = trace["has_telemetry"] && trace["relay_errors"].empty();
    if (has_flows) {
      text += "Counts cover the last 12 s. Links count the datagrams of all streams.\n";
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
