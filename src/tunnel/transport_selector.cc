#include "tunnel/transport_selector.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "link/handshake.h"
#include "tunnel/ping.h"

namespace listcast::tunnel {
namespace {

// From losing the relay to the first round of pings, and from each round to the next. The last
// repeats.
constexpr std::array<Duration, 4> kPingDelays = {100ms, 150ms, 300ms, 500ms};
// A search starts when this many rounds are unanswered.
constexpr uint32_t kMaxSilentRoundCount = 2;
constexpr size_t kRandomRelayCount = 3;
constexpr Duration kMinRecheckDelay = 500ms;
constexpr Duration kMaxRecheckDelay = 8s;
// Beyond the duration of the tunnel's handshakes. A join is refused after 2.4 s.
constexpr Duration kReplicaTimeout = 400ms;

// How long one gateway has before the next is tried too.
constexpr Duration kAttemptInterval = 300ms;
// An attempt that fails this soon, as without a route, has cost no gateway anything.
constexpr Duration kMaxLocalFailureDelay = 20ms;
// Of the candidates that have connected, so that silent gateways hold up no others.
constexpr size_t kMaxCandidateCount = 3;
// A connected candidate through which no node answers then gives way to the next gateway.
constexpr Duration kCandidateTimeout = 1s;
// Nodes send through the previous tunnel until they have validated the new address.
constexpr Duration kRetirementDelay = 1s;

constexpr Duration kUdpPingInterval = 1s;
// A firewall that passes only small datagrams does not count as open.
constexpr size_t kUdpPingSize = 1200;
// If UDP fails again within this time, the next return needs twice as many answers.
constexpr Duration kMinStableDuration = 30s;
constexpr uint32_t kMaxReturnAnswerCount = 96;
constexpr size_t kMaxNoticeSize = 200;
// As many as a client has relays, so that one answers although a site has failed.
constexpr size_t kMaxTicketProofCount = 3;

// Other datagrams also arrive while only the direction toward the node is blocked.
bool is_answer(ByteView datagram) {
  if (datagram.empty() || link::get_version(datagram[0]) != link::kProtocolVersion) return false;
  const link::DatagramType type = link::get_datagram_type(datagram[0]);
  return type == link::DatagramType::kReset || type == link::DatagramType::kHandshakeResponse;
}

}  // namespace

void TransportSelector::set_cluster(std::shared_ptr<const cluster::ClusterConfig> config,
                                    std::shared_ptr<const NodeSet> nodes) {
  config_ = std::move(config);
  nodes_ = std::move(nodes);
}

void TransportSelector::set_is_idle(TimePoint now, bool is_idle) {
  if (std::exchange(is_idle_, is_idle) == is_idle) return;
  if (is_idle) {
    is_cut_off_ = false;
    search_.reset();
    handshake_requests_.clear();
    check_time_ = kNever;
  } else if (is_tunneled() && tunnels_.at(current_id_).notice) {
    start_search(now);
  }
}

void TransportSelector::set_is_cut_off(TimePoint now, bool is_cut_off,
                                       std::string_view isolated_site) {
  isolated_site_ = isolated_site;
  if (is_cut_off_ == is_cut_off || (is_cut_off && config_->gateways.empty())) return;
  is_cut_off_ = is_cut_off;
  recheck_delay_ = kMinRecheckDelay;
  ping_round_count_ = 0;
  if (is_cut_off) {
    check_time_ = std::min(check_time_, now + kPingDelays[0]);
  } else if (!is_tunneled() || !tunnels_.at(current_id_).notice) {
    end_search(now);
  }
}

void TransportSelector::set_awaits_directory(bool awaits_directory) {
  awaits_directory_ = awaits_directory;
  if (!awaits_directory) replica_send_times_.clear();
}

void TransportSelector::send_batch(TimePoint now, const SocketAddress& destination, ByteView batch,
                                   size_t datagram_size) {
  if (!batch.empty() &&
      link::get_datagram_type(batch[0]) == link::DatagramType::kHandshakeRequest &&
      nodes_->find_channel(destination)) {
    handshake_requests_[destination].assign(batch.begin(),
                                            batch.begin() + std::min(datagram_size, batch.size()));
    record_ticket_proof(destination, handshake_requests_[destination]);
  }
  if (awaits_directory_ && nodes_->find_channel(destination) == link::Channel::kDirectory)
    replica_send_times_.emplace(destination, now);
  if (!is_tunneled() || !nodes_->find_channel(destination))
    return udp_sink_.send_datagram_batch(destination, batch, datagram_size);
  if (auto& channel = tunnels_.at(current_id_).channel)
    channel->send_batch(now, destination, batch, datagram_size);
}

void TransportSelector::record_ticket_proof(const SocketAddress& node, const Bytes& datagram) {
  const std::optional<link::HandshakeRequest> request = link::parse_handshake_request(datagram);
  if (!request || nodes_->find_channel(node) != link::Channel::kMedia) return;
  // A gateway accepts no proof from a tunnel whose requests name different members.
  const auto has_other_ticket = [&](const auto& entry) {
    const auto other = link::parse_handshake_request(entry.second);
    return other && link::get_channel(entry.second) == link::Channel::kMedia &&
           !std::ranges::equal(other->credential, request->credential);
  };
  std::erase_if(handshake_requests_, has_other_ticket);
  std::erase_if(ticket_proofs_,
                [&](const auto& entry) { return entry.first == node || has_other_ticket(entry); });
  ticket_proofs_.emplace_back(node, datagram);
  if (ticket_proofs_.size() > kMaxTicketProofCount) ticket_proofs_.erase(ticket_proofs_.begin());
}

void TransportSelector::observe_udp_batch(TimePoint now, const SocketAddress& source,
                                          ByteView batch) {
  observe_datagram(now, kUdp, source, batch);
}

void TransportSelector::handle_open(TimePoint now, TunnelId id,
                                    std::shared_ptr<http::WebSocket> socket) {
  if (!is_candidate(id)) return socket->close();
  Channel& channel = tunnels_.at(id).channel.emplace(std::move(socket));
  tunnels_.at(id).open_time = now;
  // UDP gets the same pings first, so that it wins if it works.
  const std::vector<SocketAddress> targets =
      select_ping_targets(now, /*includes_random_nodes=*/true);
  for (const TunnelId transport : {kUdp, id})
    send_pings(now, transport, targets, link::kDatagramOverhead);
  for (const auto& [node, request] : handshake_requests_)
    channel.send_batch(now, node, request, request.size());
  for (const auto& [relay, request] : ticket_proofs_) {
    if (!handshake_requests_.contains(relay))
      channel.send_batch(now, relay, request, request.size());
  }
}

std::vector<Datagram> TransportSelector::handle_message(TimePoint now, TunnelId id,
                                                        std::string& bytes) {
  const auto entry = tunnels_.find(id);
  if (entry == tunnels_.end()) return {};
  Tunnel& tunnel = entry->second;
  std::optional<Message> message =
      tunnel.channel ? tunnel.channel->receive_message(now, bytes) : std::nullopt;
  if (!message) {
    handle_close(now, id, "the gateway has sent a malformed message");
    return {};
  }
  if (const std::optional<std::string_view> notice = message->notice) {
    tunnel.notice = absl::CHexEscape(std::string(notice->substr(0, kMaxNoticeSize)));
    id == current_id_ ? start_search(now) : handle_close(now, id, "");
    return {};
  }
  // A gateway speaks for nodes only, not for other members.
  std::erase_if(message->datagrams,
                [&](const Datagram& datagram) { return !nodes_->find_channel(datagram.address); });
  for (const auto& [source, datagram] : message->datagrams)
    observe_datagram(now, id, source, datagram);
  return std::move(message->datagrams);
}

void TransportSelector::handle_close(TimePoint now, TunnelId id, const std::string& error) {
  const auto entry = tunnels_.find(id);
  if (entry == tunnels_.end()) return;
  const std::string cause =
      fmt::format("{}: {}", entry->second.url, entry->second.notice.value_or(error));
  const bool was_candidate = is_candidate(id);
  const bool is_local_failure = now < entry->second.start_time + kMaxLocalFailureDelay;
  tunnels_.erase(entry);
  if (id == current_id_) {
    owner_.report_transport("the tunnel has ended; " + cause);
    current_id_ = kUdp;
    udp_ping_time_ = kNever;
    start_search(now);
  } else if (was_candidate && search_) {
    if (is_local_failure) {
      attempt_limiter_.consume(now, -1);
    } else {
      search_->next_attempt_time = now;
    }
    if (++search_->failure_count == std::min(search_->urls.size(), kMaxCandidateCount))
      owner_.report_transport("no node answers on UDP, and no gateway accepts a tunnel; " + cause);
  }
}

void TransportSelector::use_retiring_tunnel(TimePoint now, const std::function<void()>& send) {
  for (const auto& [id, tunnel] : tunnels_) {
    if (now < tunnel.close_time) continue;
    const TunnelId current_id = std::exchange(current_id_, id);
    send();
    current_id_ = current_id;
  }
}

void TransportSelector::handle_timeout(TimePoint now) {
  std::erase_if(tunnels_, [&](const auto& entry) { return now >= entry.second.close_time; });
  for (auto& [id, tunnel] : tunnels_) {
    if (tunnel.channel) tunnel.channel->handle_timeout(now);
  }
  if (!search_ && !list_silent_replicas(now).empty()) {
    start_search(now);
    if (search_) {
      search_->is_current_answered = true;
      check_time_ = now;
    } else {
      replica_send_times_.clear();
    }
  }
  if (now >= check_time_) check_transports(now);
  if (search_ && now >= get_attempt_time()) {
    if (const auto ids = list_open_candidates(); ids.size() >= kMaxCandidateCount)
      tunnels_.erase(ids.front());
    attempt_limiter_.consume(now, 1);
    search_->next_attempt_time =
        now + random_.draw_duration(kAttemptInterval, kAttemptInterval * 5 / 4);
    const http::Url& url = search_->urls[search_->attempt_count++ % search_->urls.size()];
    tunnels_[++last_id_].url = url.to_string();
    tunnels_[last_id_].start_time = now;
    owner_.open_tunnel(last_id_, url.append_path(kTunnelPath));
  }
  if (now >= udp_ping_time_) {
    const bool was_answered = std::exchange(is_udp_ping_answered_, false);
    if (!was_answered) udp_answer_count_ = 0;
    udp_ping_time_ = now + kUdpPingInterval;
    // The nodes that have answered in the tunnel may have failed since.
    const std::vector<SocketAddress> targets = select_ping_targets(now, !was_answered);
    send_pings(now, kUdp, {targets[random_.draw_below(targets.size())]}, kUdpPingSize);
  }
}

TimePoint TransportSelector::get_next_deadline() const {
  TimePoint deadline = std::min({check_time_, udp_ping_time_, get_attempt_time()});
  for (const auto& [id, tunnel] : tunnels_) {
    deadline = std::min({deadline, tunnel.close_time,
                         tunnel.channel ? tunnel.channel->get_next_deadline() : kNever});
  }
  for (const auto& [replica, send_time] : replica_send_times_) {
    if (!search_) deadline = std::min(deadline, get_silence_time(send_time));
  }
  return deadline;
}

void TransportSelector::observe_datagram(TimePoint now, TunnelId id, const SocketAddress& source,
                                         ByteView datagram) {
  if (id == current_id_) replica_send_times_.erase(source);
  if (!is_answer(datagram) || !nodes_->find_channel(source)) return;
  if (is_tunneled() && !tunnels_.at(current_id_).notice && is_cut_off_ &&
      !is_useful_node(now, source)) {
    if (search_ && id == current_id_) search_->is_current_answered = true;
    if (id == current_id_ || (search_ && search_->is_current_answered)) return;
  }
  last_answer_source_ = source;
  if (is_candidate(id)) replica_send_times_.erase(source);
  if (id == kUdp && is_tunneled()) return handle_udp_answer(now);
  if (is_candidate(id)) return select_transport(now, id);
  if (id == current_id_ && (id == kUdp || !tunnels_.at(id).notice)) end_search(now);
}

TimePoint TransportSelector::get_silence_time(TimePoint send_time) const {
  if (!is_tunneled() || !is_cut_off_) return kNever;
  const Tunnel& tunnel = tunnels_.at(current_id_);
  return std::max(send_time, tunnel.open_time) + (tunnel.open_time - tunnel.start_time) +
         kReplicaTimeout;
}

std::vector<SocketAddress> TransportSelector::list_silent_replicas(TimePoint now) const {
  std::vector<SocketAddress> replicas;
  for (const auto& [replica, send_time] : replica_send_times_) {
    if (now >= get_silence_time(send_time)) replicas.push_back(replica);
  }
  return replicas;
}

bool TransportSelector::is_useful_node(TimePoint now, const SocketAddress& node) const {
  if (const auto replicas = list_silent_replicas(now); !replicas.empty())
    return std::ranges::count(replicas, node) > 0;
  return std::ranges::any_of(config_->relays, [&](const cluster::RelayNode& relay) {
    return relay.client_address.advertised == node && relay.site != isolated_site_;
  });
}

void TransportSelector::handle_udp_answer(TimePoint now) {
  if (!std::exchange(is_udp_ping_answered_, true)) ++udp_answer_count_;
  if (search_ || udp_answer_count_ >= required_answer_count_) select_transport(now, kUdp);
}

void TransportSelector::select_transport(TimePoint now, TunnelId id) {
  if (is_tunneled()) {
    tunnels_.at(current_id_).close_time = now + kRetirementDelay;
  } else if (const std::optional<TimePoint> time = std::exchange(return_time_, std::nullopt)) {
    required_answer_count_ = now < *time + kMinStableDuration
                                 ? std::min(2 * required_answer_count_, kMaxReturnAnswerCount)
                                 : kMinReturnAnswerCount;
  }
  current_id_ = id;
  end_search(now);
  udp_answer_count_ = 0;
  is_udp_ping_answered_ = false;
  udp_ping_time_ = is_tunneled() ? now + kUdpPingInterval : kNever;
  if (!is_tunneled()) return_time_ = now;
  owner_.report_transport(is_tunneled() ? "no node answers on UDP, so the client tunnels through " +
                                              tunnels_.at(id).url
                                        : "UDP works again, so the client has left its tunnel");
}

void TransportSelector::check_transports(TimePoint now) {
  if (ping_round_count_ >= kMaxSilentRoundCount) start_search(now);
  const std::vector<SocketAddress> targets = select_ping_targets(now, ping_round_count_ > 0);
  if (search_ || !is_tunneled()) send_pings(now, kUdp, targets, link::kDatagramOverhead);
  for (const auto& [id, tunnel] : tunnels_) {
    if (tunnel.close_time == kNever) send_pings(now, id, targets, link::kDatagramOverhead);
  }
  check_time_ = now + kPingDelays[std::min<size_t>(++ping_round_count_, kPingDelays.size() - 1)];
}

void TransportSelector::start_search(TimePoint now) {
  if (search_ || is_idle_) return;
  std::vector<http::Url> urls = owner_.list_gateway_urls();
  if (urls.empty()) return;
  if (is_tunneled()) {
    std::stable_partition(urls.begin(), urls.end(), [&](const http::Url& url) {
      return url.to_string() != tunnels_.at(current_id_).url;
    });
  }
  search_ = {std::move(urls), now};
  check_time_ = std::min(check_time_, now + kPingDelays.back());
}

void TransportSelector::end_search(TimePoint now) {
  search_.reset();
  handshake_requests_.clear();
  std::erase_if(tunnels_, [&](const auto& entry) { return is_candidate(entry.first); });
  if (std::exchange(ping_round_count_, 0) > 0)
    recheck_delay_ = std::min(2 * recheck_delay_, kMaxRecheckDelay);
  check_time_ = is_cut_off_ ? now + recheck_delay_ : kNever;
}

TimePoint TransportSelector::get_attempt_time() const {
  if (!search_) return kNever;
  const size_t candidate_count =
      std::ranges::count_if(tunnels_, [&](const auto& entry) { return is_candidate(entry.first); });
  if (candidate_count >= search_->urls.size()) return kNever;
  const TimePoint time =
      std::max(search_->next_attempt_time, attempt_limiter_.get_available_time(1));
  const std::vector<TunnelId> ids = list_open_candidates();
  if (ids.size() < kMaxCandidateCount) return time;
  return std::max(time, tunnels_.at(ids.front()).open_time + kCandidateTimeout);
}

std::vector<TransportSelector::TunnelId> TransportSelector::list_open_candidates() const {
  std::vector<TunnelId> ids;
  for (const auto& [id, tunnel] : tunnels_) {
    if (is_candidate(id) && tunnel.channel) ids.push_back(id);
  }
  return ids;
}

bool TransportSelector::is_candidate(TunnelId id) const {
  const auto entry = tunnels_.find(id);
  return id != current_id_ && entry != tunnels_.end() && entry->second.close_time == kNever;
}

std::vector<SocketAddress> TransportSelector::select_ping_targets(TimePoint now,
                                                                  bool includes_random_nodes) {
  std::vector<SocketAddress> targets = list_silent_replicas(now);
  const auto add_random_node = [&](const auto& nodes) {
    targets.push_back(nodes[random_.draw_below(nodes.size())].client_address.advertised);
  };
  if (last_answer_source_ && nodes_->find_channel(*last_answer_source_)) {
    targets.push_back(*last_answer_source_);
  } else {
    add_random_node(config_->relays);
  }
  if (!includes_random_nodes) return targets;
  for (size_t count = 0; count < kRandomRelayCount; ++count) add_random_node(config_->relays);
  add_random_node(config_->directories);
  return targets;
}

void TransportSelector::send_pings(TimePoint now, TunnelId id,
                                   const std::vector<SocketAddress>& targets, size_t size) {
  for (const SocketAddress& target : targets) {
    const Bytes ping =
        make_ping(nodes_->find_channel(target).value_or(link::Channel::kMedia), random_(), size);
    if (id == kUdp) {
      udp_sink_.send_datagram(target, ping);
    } else if (auto& channel = tunnels_.at(id).channel) {
      channel->send_batch(now, target, ping, size);
    }
  }
}

}  // namespace listcast::tunnel
