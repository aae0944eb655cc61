// The parsers of files, tokens and API responses. Each may refuse its input only in its documented
// way.
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "auth/token.h"
#include "cluster/cluster_file.h"
#include "cluster/config_history.h"
#include "cluster/generate.h"
#include "cluster/hosts_file.h"
#include "cluster/keys_file.h"
#include "fleet/config_codec.h"
#include "lab/history/event_codec.h"
#include "lab/scenario/scenario.h"
#include "telemetry/published_verdict.h"
#include "tests/fuzz/fuzz_target.h"

namespace listcast::fuzz {
namespace {

constexpr std::string_view kHostsFile = R"(name = "fuzz"
monitors = ["192.0.2.9"]
[[sites]]
name = "a"
relays = ["192.0.2.1", "192.0.2.2"]
directories = ["192.0.2.3"]
)";

template <typename Error, typename Parse>
auto parse_or_refuse(Parse parse) -> std::optional<decltype(parse())> {
  try {
    return parse();
  } catch (const Error&) {
    return std::nullopt;
  }
}

cluster::GeneratedCluster generate_cluster(std::string_view hosts_text) {
  SeededRandom random(1);
  return cluster::generate_from_hosts(hosts_text, "hosts", random, [](const std::string&) {
    return std::vector{SocketAddress::from_ipv4(0xc0000201, 0)};
  });
}

template <typename Parse, typename Format>
void check_round_trip(ByteView input, Parse parse, Format format) {
  const auto value =
      parse_or_refuse<cluster::ConfigError>([&] { return parse(as_text(input), "input"); });
  if (!value) return;
  const std::string text = format(*value);
  check_property(format(parse(text, "output")) == text, "an accepted file can be written and read");
}

void parse_cluster_file(ByteView input) {
  check_round_trip(input, cluster::parse_cluster_config, cluster::format_cluster_config);
}

void undo_stored_file(ByteView input) {
  const auto file = parse_or_refuse<cluster::ConfigError>(
      [&] { return cluster::parse_versioned_config(as_text(input), "input"); });
  const auto base = file ? cluster::find_earlier_config(*file, file->base) : std::nullopt;
  check_property(!base || cluster::compute_version(*base) == file->base, "the base has its digest");
}

std::string make_stored_file() {
  cluster::VersionedConfig file = cluster::make_base_config(generate_cluster(kHostsFile).config);
  const cluster::ClusterConfig previous = file.config;
  ++file.config.relays.front().weight;
  cluster::record_revision(previous, file);
  return cluster::format_versioned_config(file);
}

void parse_keys_file(ByteView input) {
  check_round_trip(input, cluster::parse_cluster_keys, cluster::format_cluster_keys);
}

void parse_hosts_file(ByteView input) {
  parse_or_refuse<cluster::ConfigError>([&] { return generate_cluster(as_text(input)); });
}

const cluster::GeneratedCluster& get_signing_cluster() {
  static const cluster::GeneratedCluster generated = generate_cluster(kHostsFile);
  return generated;
}

void open_signed_cluster_file(ByteView input) {
  const cluster::GeneratedCluster& signer = get_signing_cluster();
  // A node that registers has no current file.
  for (const cluster::ClusterConfig* current : {&signer.config, {}}) {
    const auto config = parse_or_refuse<cluster::ConfigError>([&] {
      return fleet::open_signed_config(as_text(input), current, signer.keys).file.config;
    });
    check_property(!config || *config == signer.config, "no cluster file is forged");
  }
}

void decompress_cluster_file(ByteView input) {
  parse_or_refuse<cluster::ConfigError>([&] { return fleet::decompress_config(as_text(input)); });
}

const cluster::TokenKey kTokenKey{"1", "0123456789abcdef0123456789abcdef"};

void parse_token(ByteView input) {
  const auth::TokenResult parsed = auth::parse_token(as_text(input));
  check_property(parsed.claims.has_value() == parsed.error.empty(), "claims or else an error");
  const auth::TokenResult verified =
      auth::verify_token({kTokenKey}, as_text(input), WallTime(), 24h);
  check_property(!verified.claims || verified.claims->identity == "alice", "no token is forged");
}

void parse_address(ByteView input) {
  const auto address = SocketAddress::parse(as_text(input));
  check_property(!address || SocketAddress::parse(address->to_string()) == address,
                 "an address survives formatting");
}

void parse_verdicts(ByteView input) {
  parse_or_refuse<std::exception>(
      [&] { return telemetry::parse_verdicts(nlohmann::json::parse(as_text(input))); });
}

void parse_scenario(ByteView input) {
  parse_or_refuse<lab::ScenarioError>([&] { return lab::parse_scenario(as_text(input)); });
}

void parse_history_event(ByteView input) {
  const auto event = parse_or_refuse<std::runtime_error>(
      [&] { return lab::history::decode_event(as_text(input)); });
  if (event) lab::history::decode_event(lab::history::encode_event(*event));
}

std::string read_scenario() {
  std::ostringstream text;
  text << std::ifstream(EVERY_KEY_PATH).rdbuf();
  return text.str();
}

// `make_text` returns the one seed.
template <typename MakeText>
bool register_text_target(const std::string& name, void (*run_input)(ByteView),
                          MakeText make_text) {
  return register_target(name,
                         {[=] { return std::vector<Bytes>{copy_bytes(make_text())}; }, run_input});
}

[[maybe_unused]] const bool kAreRegistered[] = {
    register_text_target("hosts_file", parse_hosts_file, [] { return kHostsFile; }),
    register_text_target(
        "cluster_file", parse_cluster_file,
        [] { return cluster::format_cluster_config(generate_cluster(kHostsFile).config); }),
    register_text_target("stored_cluster_file", undo_stored_file, make_stored_file),
    register_text_target(
        "keys_file", parse_keys_file,
        [] { return cluster::format_cluster_keys(generate_cluster(kHostsFile).keys); }),
    register_text_target("signed_cluster_file", open_signed_cluster_file,
                         [] {
                           return fleet::sign_config({{get_signing_cluster().config}},
                                                     get_signing_cluster().keys);
                         }),
    register_text_target("compressed_cluster_file", decompress_cluster_file,
                         [] { return fleet::compress_config({get_signing_cluster().config}); }),
    register_text_target(
        "token", parse_token,
        [] {
          return auth::create_token(kTokenKey, {"call", "alice", {}, WallTime(1h)});
        }),
    register_text_target("address", parse_address, [] { return "[2001:db8::1]:7000"; }),
    register_text_target("verdicts", parse_verdicts,
                         [] {
                           return R"({"verdicts":[{"kind":"loss","loss_percent":2,"hop":)"
                                  R"({"type":"relay_link","from":"a","to":"b"}}]})";
                         }),
    register_text_target("scenario", parse_scenario, read_scenario),
    register_text_target("history_event", parse_history_event, [] {
      return lab::history::encode_event(lab::history::Roster{1, 2, 3, 4, {{5, 6, {7}}}});
    })};

}  // namespace
}  // namespace listcast::fuzz
