#include <CLI/App.hpp>
#include <regex>

#include "cli/node_runner.h"
#include "cli/tls_file_options.h"
#include "gateway/gateway_node.h"

namespace listcast::cli {
namespace {

// RFC 7065. A browser refuses to create any connection with an invalid URL.
std::string check_turn_url(const std::string& url) {
  static const std::regex kPattern(
      R"(turns?:([\w.-]+|\[[\da-fA-F:.]+\])(:[1-9]\d{0,4})?(\?transport=(udp|tcp))?)");
  if (std::regex_match(url, kPattern)) return "";
  return "\"" + url + "\" is not a TURN URL such as turns:turn.example.com:443?transport=tcp";
}

class GatewayCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    node_options_.add_options(app);
    tls_.add_options(app, "Serve HTTPS with this PEM certificate chain");
    app.add_option("--turn-url", options_.turn_urls, "A server that `listcast turn` runs")
        ->type_name("URL")
        ->delimiter(',')
        ->envname("LISTCAST_TURN_URLS")
        ->check(check_turn_url);
    app.add_option("--threads", options_.thread_count,
                   "The media threads (default: one for each CPU that the process may use)")
        ->check(CLI::Range(1, 256));
    app.add_option("--max-connections", options_.max_connection_count,
                   "The most browsers, active and standby together (default: 400 per thread)")
        ->check(CLI::Range(1, 100000));
    app.add_option("--max-tunnels", options_.max_tunnel_count,
                   "The most SDK clients that send through this gateway because UDP is blocked")
        ->check(CLI::Range(0, 10000))
        ->capture_default_str();
    app.add_flag("--issue-tokens", options_.issues_tokens,
                 "Give a token to anybody who asks; allowed only on loopback");
    app.footer(
        "SIGHUP reloads the cluster, keys and TLS files. SIGTERM drains the gateway, and SIGINT "
        "stops it at once.");
  }

  bool is_node() const override { return true; }

  ExitCode run_command() override {
    options_.tls = tls_.get_options();
    node_options_.run_node([this](const node::NodeOptions& node_options) {
      options_.node = node_options;
      gateway::run_gateway(options_);
    });
    return ExitCode::kSuccess;
  }

 private:
  RegistrationOptions node_options_{/*is_gateway=*/true};
  gateway::GatewayOptions options_;
  TlsFileOptions tls_;
};

const Registration<GatewayCommand> kGateway("gateway", "Run one gateway, which serves browsers");

}  // namespace
}  // namespace listcast::cli
