#include "bench/peer/janus_server.h"

#include <fmt/core.h>

#include <fstream>

#include "bench/peer/forwarder.h"
#include "bench/peer/private_network.h"
#include "cluster/address_allocator.h"

namespace listcast::bench {
namespace {

using nlohmann::json;

// Links the installed module `name` into `directory`, so that Janus loads no other.
void link_module(const std::filesystem::path& directory, const std::string& kind,
                 const std::string& name) {
  std::filesystem::create_directories(directory / kind);
  for (const auto& entry : std::filesystem::directory_iterator("/usr/lib")) {
    const std::filesystem::path module = entry.path() / "janus" / kind / name;
    if (entry.is_directory() && exists(module))
      return create_symlink(module, directory / kind / name);
  }
  throw std::runtime_error(fmt::format("{} is missing: install the Debian package janus", name));
}

io::SpawnOptions configure_janus(const TrialOptions& options, uint16_t http_port) {
  const std::filesystem::path& directory = options.scratch_directory;
  link_module(directory, "plugins", "libjanus_videoroom.so");
  link_module(directory, "transports", "libjanus_http.so");
  std::ofstream(directory / "janus.jcfg") << fmt::format(
      "general: {{ plugins_folder = \"{0}/plugins\"; transports_folder = \"{0}/transports\";\n"
      "  debug_level = 2; session_timeout = 0; interface = \"127.0.0.1\"; event_loops = {1} }}\n"
      "nat: {{ ice_lite = true; ice_enforce_list = \"{2}\" }}\n",
      directory.string(), options.janus_event_loop_count, get_private_interface());
  std::ofstream(directory / "janus.transport.http.jcfg") << fmt::format(
      "general: {{ http = true; ip = \"127.0.0.1\"; port = {}; base_path = \"/janus\" }}\n",
      http_port);
  std::ofstream(directory / "janus.plugin.videoroom.jcfg") << "general: {}\n";
  return {.arguments = {"/usr/bin/janus", "-F", directory},
          .log_file = directory / "janus.log",
          .cpus = options.forwarder_cpus};
}

uint16_t find_free_port() {
  return cluster::make_free_port_allocator(SocketAddress::from_ipv4(kLoopback, 0))(
             {.port_kind = cluster::PortKind::kAdmin})
      .advertised.port;
}

}  // namespace

JanusServer::JanusServer(const TrialOptions& options)
    : http_{.host = "127.0.0.1", .port = find_free_port(), .timeout = 30s},
      process_(configure_janus(options, http_.port)) {
  wait_until("Janus accepts a session", [&] {
    try {
      session_ += "/" + send_request(session_, {{"janus", "create"}}).at("id").dump();
      return true;
    } catch (const admin::HttpError&) {
      return false;
    }
  });
}

std::string JanusServer::attach_handle() const {
  const json request{{"janus", "attach"}, {"plugin", "janus.plugin.videoroom"}};
  return session_ + "/" + send_request(session_, request).at("id").dump();
}

json JanusServer::send_message(const std::string& handle, const json& body,
                               const json& description) const {
  json request{{"janus", "message"}, {"body", body}};
  if (!description.is_null()) request["jsep"] = description;
  return send_request(handle, request);
}

json JanusServer::send_request(const std::string& path, json request) const {
  request["transaction"] = "benchmark";
  json response = http_.request_json(admin::Method::kPost, path, {}, request.dump());
  // After an acknowledgement, the response is one of the session's events.
  while (response.at("janus") == "ack" || !response.contains("transaction")) {
    response = http_.get_json(session_);
  }
  json data = response.value("plugindata", response).value("data", json());
  if (data.is_null() || data.contains("error")) {
    throw std::runtime_error(fmt::format("Janus refused {}: {}", request.dump(), response.dump()));
  }
  if (response.contains("jsep")) data["sdp"] = response["jsep"].at("sdp");
  return data;
}

}  // namespace listcast::bench
