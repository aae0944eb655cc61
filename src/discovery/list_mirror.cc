#include "discovery/list_mirror.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"

namespace listcast::discovery {

ListMirror::ListMirror(io::EventLoop& loop, const cluster::ClusterConfig& config,
                       ConfigHandler handle_config)
    : handle_config_(std::move(handle_config)), socket_(io::get_wildcard_address()) {
  set_config(config);
  loop.add_reader(socket_.get_descriptor(), [this] { read_socket(); });
}

void ListMirror::set_config(const cluster::ClusterConfig& config) {
  if (config.revision >= config_.revision) config_ = config;
  poller_.set_list(config_, version_);
  handle_config_(config_);
}

void ListMirror::read_socket() {
  for (const ReceivedBatch& batch : socket_.receive_batch())
    poller_.handle_datagram(io::read_clock(), batch.bytes);
  std::optional<std::string> bytes = poller_.take_download();
  if (!bytes) return;
  try {
    const NodeList list = open_node_list(*bytes, list_signing_keys(config_));
    if (version_ && !list.version.supersedes(*version_)) return;
    version_ = list.version;
    set_config(list.config);
    const std::lock_guard lock(mutex_);
    list_bytes_ = std::move(*bytes);
    spdlog::info("serving revision {} of the node list", list.version.revision);
  } catch (const std::runtime_error& error) {
    spdlog::warn("a directory node's list is refused: {}", error.what());
  }
}

http::HttpResponse ListMirror::serve_list() const {
  const std::lock_guard lock(mutex_);
  if (list_bytes_.empty())
    throw http::HttpError(503, "no directory node has sent this gateway the node list yet");
  return {.body = list_bytes_, .content_type = "application/octet-stream"};
}

}  // namespace listcast::discovery
