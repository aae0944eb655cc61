#include <CLI/App.hpp>

#include "cli/common_options.h"
#include "cli/tls_file_options.h"
#include "node/turn_server.h"

namespace listcast::cli {
namespace {

class TurnCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    files_.add_cluster_option(app);
    files_.add_keys_option(app);
    app.add_option("--listen", listen_address_, "The address for TCP, TLS and UDP")
        ->type_name("IP:PORT")
        ->envname("LISTCAST_TURN_LISTEN")
        ->required();
    tls_.add_options(app, "Accept TLS with this PEM certificate chain");
    app.add_option("--runtime-directory", options_.runtime_directory, "For coturn's database")
        ->type_name("DIRECTORY")
        ->required();
    app.add_option("--gateway-data-directory", gateway_data_directory_,
                   "Follow the fleet as the gateway with this data directory does")
        ->type_name("DIRECTORY")
        ->envname("LISTCAST_GATEWAY_DATA_DIRECTORY");
    app.footer(
        "Changes of the gateways and keys apply within seconds. SIGHUP reloads the TLS files.");
  }

  bool is_node() const override { return true; }

  ExitCode run_command() override {
    const std::optional<SocketAddress> address = SocketAddress::parse(listen_address_);
    if (!address || address->port == 0) {
      throw CommandError(ExitCode::kInvalidInput,
                         "--listen \"" + listen_address_ + "\" is not an IP address with a port");
    }
    options_.listen_address = *address;
    options_.tls = tls_.get_options();
    options_.load_config = [this] { return files_.load_node_config(gateway_data_directory_, ""); };
    options_.load_keys = [this] { return files_.load_keys(); };
    node::run_turn_server(options_);
    return ExitCode::kSuccess;
  }

 private:
  CommonOptions files_;
  TlsFileOptions tls_;
  node::TurnOptions options_;
  std::string listen_address_;
  std::string gateway_data_directory_;
};

const Registration<TurnCommand> kTurn(
    "turn", "Run coturn for browsers that cannot reach a gateway's media port");

}  // namespace
}  // namespace listcast::cli
