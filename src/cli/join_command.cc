#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bridge/bridge.h"
#include "cli/member_command.h"

namespace listcast::cli {
namespace {

// Parses "CODEC[:PORT[:FEEDBACK_PORT]]".
bridge::InputOptions parse_input(const std::string& text) {
  std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 2));
  parts.resize(3);
  const rtp::Codec* codec = rtp::find_codec(parts[0]);
  const auto parse_port = [&](const std::string& part) {
    uint32_t port = 0;
    if (!codec || (!part.empty() && !absl::SimpleAtoi(part, &port)) || port > 65534) {
      throw std::invalid_argument(
          fmt::format("--send {:?} is not CODEC[:PORT[:FEEDBACK_PORT]], with opus, vp8 or h264 and "
                      "ports up to 65534",
                      text));
    }
    return static_cast<uint16_t>(port);
  };
  return {codec, parse_port(parts[1]), parse_port(parts[2])};
}

class JoinCommand final : public MemberCommand {
 public:
  void add_options(CLI::App& app) override {
    MemberCommand::add_options(app);
    app.add_option("--send", inputs_,
                   "Publish the RTP stream that arrives on a local port: opus, vp8 or h264, "
                   "optionally with :PORT and the port where the encoder reads RTCP. Repeat it "
                   "for each track")
        ->type_name("CODEC[:PORT[:FEEDBACK_PORT]]");
    app.add_option("--sdp-directory", sdp_directory_,
                   "Where SENDER.sdp appears for each sender (default: sdp/OWN_IDENTITY)");
    app.add_option("--rtp-address", rtp_address_,
                   "Local address of the RTP ports, and the first, even port to select from")
        ->capture_default_str();
    app.add_option("--rejoin-timeout", rejoin_timeout_seconds_,
                   "End a sender's streams this many seconds after it has left, unless it has "
                   "joined again")
        ->check(CLI::Range(0.0, 1e9))
        ->capture_default_str();
  }

 private:
  std::unique_ptr<bridge::LocalMember> create_member(io::EventLoop& loop,
                                                     bridge::EventHandler handle_event) override {
    const std::optional<SocketAddress> address = SocketAddress::parse(rtp_address_);
    if (!address || address->port == 0 || address->port % 2 != 0) {
      throw std::invalid_argument(
          fmt::format("--rtp-address {:?} is not an IP address with an even port", rtp_address_));
    }
    bridge::BridgeOptions options{.member = build_member_options(),
                                  .first_rtp_address = *address,
                                  .sdp_directory = sdp_directory_,
                                  .rejoin_timeout = from_seconds(rejoin_timeout_seconds_)};
    for (const std::string& input : inputs_) options.inputs.push_back(parse_input(input));
    return std::make_unique<bridge::Bridge>(loop, options, std::move(handle_event));
  }

  std::vector<std::string> inputs_;
  std::string sdp_directory_;
  std::string rtp_address_ = "127.0.0.1:6000";
  // By default, ffmpeg waits no longer for a packet.
  double rejoin_timeout_seconds_ = 10;
};

const Registration<JoinCommand> kJoin(
    "join", "Join a call and bridge its tracks to plain RTP on local ports");

}  // namespace
}  // namespace listcast::cli
