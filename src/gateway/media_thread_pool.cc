#include "gateway/media_thread_pool.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "webrtc/stun.h"

namespace listcast::gateway {
namespace {

// A browser checks one route for each of its network interfaces.
constexpr size_t kRouteCountPerConnection = 4;

}  // namespace

MediaThreadPool::MediaThreadPool(const CoreOptions& options, size_t thread_count)
    : placement_(thread_count) {
  for (size_t index = 0; index < thread_count; ++index) {
    CoreOptions thread_options = options;
    thread_options.username_prefix = fmt::format("{:02x}", index);
    const io::PortSharing sharing =
        index == 0 ? io::PortSharing::kFirst : io::PortSharing::kAdditional;
    threads_.push_back(std::make_unique<MediaThread>(
        *this, index, thread_options, thread_count == 1 ? io::PortSharing::kNone : sharing));
  }
  tcp_listener_.emplace(threads_.front()->get_loop(),
                        options.config->node.media_address.get_listen_address(),
                        [this](ByteView frame, IceTcpConnection connection) {
                          MediaThread* thread = find_stun_thread(frame);
                          (thread ? *thread : get_thread(0)).post_connection(std::move(connection));
                        });
  if (thread_count > 1) enable_steering(options.max_connection_count);
  for (const auto& thread : threads_) thread->start();
}

// Threads use each other, so none is destroyed while another runs.
MediaThreadPool::~MediaThreadPool() {
  for (const auto& thread : threads_) thread->stop();
}

void MediaThreadPool::enable_steering(size_t max_connection_count) {
  std::vector<const io::UdpSocket*> sockets;
  sockets.reserve(threads_.size());
  for (const auto& thread : threads_) sockets.push_back(&thread->get_socket());
  try {
    routes_.enable_steering(sockets, kRouteCountPerConnection * max_connection_count);
  } catch (const std::system_error& error) {
    spdlog::info(
        "without eBPF, which needs CAP_BPF, media threads pass datagrams to each other: {}",
        error.what());
  }
}

MediaThread* MediaThreadPool::find_stun_thread(ByteView datagram) const {
  const auto request = webrtc::BindingRequest::parse(datagram);
  if (!request) return nullptr;
  const std::string_view prefix = request->get_username_fragment().substr(0, 2);
  size_t index = SIZE_MAX;
  std::from_chars(prefix.begin(), prefix.end(), index, 16);
  return index < threads_.size() ? threads_[index].get() : nullptr;
}

void MediaThreadPool::post_tls_step(http::HandshakeStep step, bool is_first) {
  get_thread(tls_step_count_++ % get_size()).get_worker().post_tls_step(std::move(step), is_first);
}

GatewayStatus MediaThreadPool::get_status() const {
  std::vector<GatewayStatus> statuses;
  statuses.reserve(threads_.size());
  for (const auto& thread : threads_) statuses.push_back(thread->get_status());
  return combine_statuses(statuses);
}

}  // namespace listcast::gateway
