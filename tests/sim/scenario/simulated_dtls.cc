#include "tests/sim/scenario/simulated_dtls.h"

#include <utility>

#include "webrtc/dtls.h"

// The public headers of OpenSSL only declare this type.
struct ssl_st {  // NOLINT(readability-identifier-naming)
  bool is_server = false;
  listcast::webrtc::SrtpKeys keys;
  // The client sends flights 1 and 3, and the server 2 and 4.
  uint8_t last_sent_flight = 0;
  listcast::sim::SimTime send_time;
};

namespace listcast {
namespace {

constexpr uint8_t kHandshakeContentType = 22;
constexpr uint8_t kLastFlight = 4;
constexpr Duration kRetransmissionTimeout = 200ms;

thread_local sim::World* current_world = nullptr;

void send_flight(SSL& connection, uint8_t flight, const webrtc::DtlsEndpoint::Sink& sink) {
  connection.last_sent_flight = flight;
  connection.send_time = current_world->get_time();
  Bytes datagram{kHandshakeContentType, flight};
  std::ranges::copy(connection.keys.outbound, std::back_inserter(datagram));
  sink(datagram);
}

}  // namespace

sim::ScopedDtlsWorld::ScopedDtlsWorld(World& world) {
  current_world = &world;
}

sim::ScopedDtlsWorld::~ScopedDtlsWorld() {
  current_world = nullptr;
}

webrtc::DtlsContext::DtlsContext() : fingerprint_(fmt::format("{:02X}", fmt::join(Key{}, ":"))) {}

webrtc::DtlsEndpoint::DtlsEndpoint(const DtlsContext& /*context*/, Sink sink, DtlsRole role)
    : sink_(std::move(sink)), connection_(std::make_shared<SSL>()) {
  connection_->is_server = role == DtlsRole::kServer;
  current_world->get_random().fill(connection_->keys.outbound);
}

std::optional<webrtc::SrtpKeys> webrtc::DtlsEndpoint::handle_datagram(
    ByteView datagram, std::string_view /*expected_fingerprint*/) {
  SSL& connection = *connection_;
  if (datagram.size() != 2 + sizeof(SrtpKey)) return {};
  const uint8_t flight = datagram[1];
  if (flight + 1 < connection.last_sent_flight) return {};
  // The last two flights authenticate the first two, so those of another handshake fail.
  const ByteView key = datagram.subspan(2);
  if (flight + 1 < kLastFlight) std::ranges::copy(key, connection.keys.inbound.begin());
  if (!std::ranges::equal(key, connection.keys.inbound)) return {};
  if (flight < kLastFlight) send_flight(connection, flight + 1, sink_);
  if (flight + 1 < kLastFlight || std::exchange(is_complete_, true)) return {};
  return connection.keys;
}

// No simulated browser has a data channel.
// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
std::optional<webrtc::RecordKeys> webrtc::DtlsEndpoint::export_record_keys() const {
  return std::nullopt;
}

void webrtc::DtlsEndpoint::handle_timeout() {
  SSL& connection = *connection_;
  if (is_complete_ || connection.is_server) return;
  if (connection.last_sent_flight == 0) return send_flight(connection, 1, sink_);
  if (current_world->get_time() >= connection.send_time + kRetransmissionTimeout)
    send_flight(connection, connection.last_sent_flight, sink_);
}

}  // namespace listcast
