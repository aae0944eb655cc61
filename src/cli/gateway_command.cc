#include <CLI/App.hpp>

#include "cli/node_runner.h"
#include "gateway/gateway_node.h"

namespace listcast::cli {
namespace {

class GatewayCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    node_options_.add_options(app);
    auto* certificate = app.add_option("--tls-certificate", certificate_file_,
                                       "Serve HTTPS with this PEM certificate chain");
    auto* key = app.add_option("--tls-key", key_file_, "The certificate's PEM private key");
    certificate->envname("LISTCAST_TLS_CERTIFICATE")->check(CLI::ExistingFile)->needs(key);
    key->envname("LISTCAST_TLS_KEY")->check(CLI::ExistingFile)->needs(certificate);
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
    if (!certificate_file_.empty()) options_.tls = {certificate_file_, key_file_};
    node_options_.run_node([this](const node::NodeOptions& node_options) {
      options_.node = node_options;
      gateway::run_gateway(options_);
    });
    return ExitCode::kSuccess;
  }

 private:
  RegistrationOptions node_options_{/*is_gateway=*/true};
  gateway::GatewayOptions options_;
  std::string certificate_file_;
  std::string key_file_;
};

const Registration<GatewayCommand> kGateway("gateway", "Run one gateway, which serves browsers");

}  // namespace
}  // namespace listcast::cli
