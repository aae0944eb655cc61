#include "gateway/local_call.h"

#include "telemetry/gateway_credential.h"

namespace listcast::gateway {

std::shared_ptr<LocalCall> LocalCall::find_or_create(CoreResources& resources,
                                                     const std::string& name) {
  std::weak_ptr<LocalCall>& entry = resources.calls[name];
  std::shared_ptr<LocalCall> call = entry.lock();
  if (!call) entry = call = std::make_shared<LocalCall>(resources, name);
  return call;
}

MemberClient::MemberClient(CoreResources& resources, const std::string& token, uint64_t join_order,
                           webrtc::PeerConnection& connection, const LocalTracks& local_tracks,
                           Handler& handler)
    : call_(LocalCall::find_or_create(resources, read_claims(token).call)),
      port_(resources.host.open_cluster_port(
          has_ipv6_nodes(*resources.config),
          [this, &handler](TimePoint now, std::span<const ReceivedBatch> batches) {
            handler.run_guarded(now, [&] { handle_batches(now, batches); });
          })),
      core({.topology = resources.config->topology,
            .token = token,
            .site = resources.config->node.site,
            .clock_id = resources.clock_id,
            .join_order = join_order,
            .exchanges_peer_data = true,
            .gateway_credential = telemetry::make_gateway_credential(
                resources.config->keys.gateway.front(), resources.config->node.name)},
           *port_, resources.random),
      member(core, token, connection, local_tracks, resources.video, resources.source_packets,
             handler) {
  call_->clients_.push_back(this);
}

void MemberClient::handle_batches(TimePoint now, std::span<const ReceivedBatch> batches) {
  CoreResources& resources = call_->resources_;
  for (const ReceivedBatch& batch : batches) {
    resources.video.note_read_delay(batch.read_delay);
    resources.max_read_delay = std::max(resources.max_read_delay, batch.read_delay);
    split_datagram_batch(batch.bytes, batch.datagram_size, [&](MutableBytes datagram) {
      member.handle_datagram(now, batch.source, datagram, batch.read_delay);
    });
  }
}

auth::TokenClaims read_claims(const std::string& token) {
  auth::TokenResult result = auth::parse_token(token);
  if (!result.claims) throw SignalingError("invalid_token", result.error);
  return std::move(*result.claims);
}

}  // namespace listcast::gateway
