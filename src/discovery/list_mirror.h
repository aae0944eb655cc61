#pragma once

#include <mutex>

#include "discovery/list_poller.h"
#include "http/message.h"
#include "io/event_loop.h"
#include "io/udp_socket.h"

namespace listcast::discovery {

// A gateway's side of discovery: it follows the directory's list, and serves it. It cannot sign
// one. All methods but serve_list run on the thread of `loop`.
class ListMirror {
 public:
  using ConfigHandler = std::function<void(const cluster::ClusterConfig&)>;

  // `handle_config` gets the newest of the cluster file and the list, after each change.
  ListMirror(io::EventLoop& loop, const cluster::ClusterConfig& config,
             ConfigHandler handle_config);

  // Applies a reloaded cluster file.
  void set_config(const cluster::ClusterConfig& config);
  void handle_timeout(TimePoint now) { poller_.handle_timeout(now); }
  TimePoint get_next_deadline() const { return poller_.get_next_deadline(); }
  std::optional<ListVersion> get_version() const { return version_; }

  // Throws HttpError 503 until the first list has arrived.
  http::HttpResponse serve_list() const;

 private:
  void read_socket();

  ConfigHandler handle_config_;
  SystemRandom random_;
  io::UdpSocket socket_;
  ListPoller poller_{socket_, random_};
  // The cluster file, or the latest list if that is of a later revision.
  cluster::ClusterConfig config_;
  std::optional<ListVersion> version_;
  // Guards list_bytes_, which the server's thread reads.
  mutable std::mutex mutex_;
  std::string list_bytes_;
};

}  // namespace listcast::discovery
