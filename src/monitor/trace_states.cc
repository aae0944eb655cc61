#include "monitor/trace_states.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace listcast::monitor {
namespace {

using nlohmann::json;

// A member that answers at all is heard this often while it gets media.
constexpr double kMaxSilenceSeconds = 1;
// A flow whose probe is this much older than its stream's has missed more than one.
constexpr double kMaxProbeLagSeconds = 3;

// Returns the shortest silence of those attachments of `member` that are `responsive`, or infinity.
double get_silence_s(const CallObservations& observations, uint32_t member, bool is_responsive) {
  double silence_s = INFINITY;
  for (const json& attachment : observations.attachments) {
    if (attachment.at("member") == member && attachment.at("responsive") == is_responsive) {
      silence_s = std::min(silence_s, attachment.at("silence_s").get<double>());
    }
  }
  return silence_s;
}

bool is_current(const json& probed) {
  return probed.at("age_s") <= kMaxCurrentAgeSeconds;
}

const char* get_member_state(const CallObservations& observations, const json& trace,
                             uint32_t member) {
  if (observations.silent_browsers.contains(member)) return "unreachable";
  const bool is_observed = !observations.unobserved_members.contains(member);
  if (is_observed && !is_member_heard(observations, member)) return "unreachable";
  const auto is_sent = [&](const json& probed) {
    return probed.at("sender") == member && is_current(probed);
  };
  if (std::ranges::any_of(observations.streams, is_sent) ||
      std::ranges::any_of(trace.at("flows"), is_sent)) {
    return "sending";
  }
  return is_observed && trace.at("has_telemetry") ? "silent" : "unknown";
}

class StreamLister {
 public:
  StreamLister(const IdentityMap& identities, const std::map<uint32_t, std::string>& states,
               json::array_t& flows)
      : identities_(identities), states_(states), flows_(flows) {}

  json list_streams(const json& observed_streams) {
    for (const json& stream : observed_streams) {
      if (!identities_.contains(stream.at("sender"))) continue;
      json& latest = streams_[{stream["sender"], stream.at("track")}];
      if (latest.is_null() || stream.at("age_s") < latest["age_s"]) latest = stream;
    }
    // Its sender's relay does not answer, or is of release 0.5.0.
    for (const json& flow : flows_) {
      streams_.try_emplace({flow.at("sender"), flow.at("track")},
                           json{{"sender", flow["sender"]}, {"track", flow["track"]}});
    }
    std::set<uint32_t> withholding_senders;
    json rows = json::array();
    for (const auto& [key, stream] : streams_) {
      rows.push_back(describe_stream(stream));
      if (stream.value("withholds_video", false) && is_current(stream)) {
        withholding_senders.insert(key.first);
      }
    }
    for (const uint32_t sender : withholding_senders) {
      // Video that nobody gets reaches no relay, so its track is unknown.
      if (has_video_stream(sender)) continue;
      rows.push_back(describe_stream({{"sender", sender},
                                      {"track", nullptr},
                                      {"kind", "video"},
                                      {"age_s", 0},
                                      {"receivers", json::array()}}));
    }
    return rows;
  }

 private:
  static bool lists_receiver(const json& stream, uint32_t receiver) {
    return std::ranges::count(stream.at("receivers"), json(receiver)) > 0;
  }

  // Whether a current video of `sender` goes to `receiver`, or else to anyone.
  bool has_video_stream(uint32_t sender, std::optional<uint32_t> receiver = {}) const {
    return std::ranges::any_of(streams_, [&](const auto& entry) {
      const json& stream = entry.second;
      return entry.first.first == sender && stream.value("kind", "") == "video" &&
             is_current(stream) && (!receiver || lists_receiver(stream, *receiver));
    });
  }

  // `flow` may be null.
  const char* get_receiver_state(const json& stream, uint32_t receiver, const json* flow) const {
    if (flow != nullptr && flow->contains("local") &&
        flow->at("hops").back().value("responsive", true))
      return "traced";
    if (states_.at(receiver) == "unreachable") return "unreachable";
    const bool is_sent = stream.contains("receivers") && is_current(stream);
    if (is_sent && !lists_receiver(stream, receiver)) {
      return stream.at("kind") == "video" && !has_video_stream(stream.at("sender"), receiver)
                 ? "withheld"
                 : "not_sent";
    }
    if (flow != nullptr &&
        (!is_sent || flow->at("age_s").get<double>() <=
                         stream.at("age_s").get<double>() + kMaxProbeLagSeconds)) {
      return "traced";
    }
    return is_sent && states_.at(receiver) != "unknown" ? "no_path" : "unknown";
  }

  json describe_stream(const json& stream) {
    const uint32_t sender = stream.at("sender");
    json row = {{"sender", sender},
                {"sender_identity", identities_.at(sender)},
                {"track", stream.at("track")},
                {"kind", stream.value("kind", "unknown")},
                {"receivers", json::array()}};
    for (const auto& [receiver, identity] : identities_) {
      if (receiver == sender) continue;
      const auto flow = std::ranges::find_if(flows_, [&, id = receiver](const json& candidate) {
        return candidate.at("sender") == sender && candidate.at("track") == stream["track"] &&
               candidate.at("receiver") == id;
      });
      const std::string state =
          get_receiver_state(stream, receiver, flow != flows_.end() ? &*flow : nullptr);
      if (flow != flows_.end() && state != "traced" && state != "unreachable") flows_.erase(flow);
      row["receivers"].push_back({{"member", receiver}, {"identity", identity}, {"state", state}});
    }
    return row;
  }

  const IdentityMap& identities_;
  const std::map<uint32_t, std::string>& states_;
  json::array_t& flows_;
  std::map<std::pair<uint32_t, uint32_t>, json> streams_;
};

}  // namespace

// An idle attachment notices no failure, so it must have been heard after those that have failed.
bool is_member_heard(const CallObservations& observations, uint32_t member) {
  const double silence_s = get_silence_s(observations, member, /*is_responsive=*/true);
  return silence_s < kMaxSilenceSeconds ||
         silence_s + kMaxSilenceSeconds < get_silence_s(observations, member, false);
}

void add_trace_states(const CallObservations& observations, const IdentityMap& identities,
                      json& trace) {
  auto& flows = trace.at("flows").get_ref<json::array_t&>();
  std::map<uint32_t, std::string> states;
  json members = json::array();
  for (const auto& [member, identity] : identities) {
    states[member] = get_member_state(observations, trace, member);
    members.push_back({{"member", member}, {"identity", identity}, {"state", states[member]}});
  }
  trace["streams"] = StreamLister(identities, states, flows).list_streams(observations.streams);
  trace["members"] = std::move(members);
  for (json& flow : flows) {
    // Its hops have their own state, and it needs no relay.
    if (flow.contains("local")) continue;
    json& hops = flow.at("hops");
    if (states.at(flow.at("sender")) == "unreachable") hops.front()["responsive"] = false;
    if (states.at(flow.at("receiver")) == "unreachable") hops.back()["responsive"] = false;
  }
}

}  // namespace listcast::monitor
