#include "gateway/transport_handover.h"

#include "gateway/resumption_record.h"

namespace listcast::gateway {
namespace {

// With it, neither kind of sealed text opens as the other.
constexpr const char* kKeySuffix = " transport";
// Of a secret that is neither an ICE password nor a session id.
constexpr const char* kParametersPrefix = " parameters";

}  // namespace

std::string seal_transport_keys(CoreResources& resources, const TransportKeys& keys,
                                const std::string& secret) {
  Bytes bytes(sizeof(keys.srtp) + sizeof(keys.records) + sizeof(keys.handshake_time) +
              sizeof(keys.highest_ssrc));
  ByteWriter writer(bytes);
  writer.write(keys.srtp);
  writer.write(keys.records);
  writer.write(keys.handshake_time);
  writer.write(keys.highest_ssrc);
  const ResumptionRecord record{resources.host.get_wall_time() + kRecordLifetime,
                                {},
                                std::string(as_text(bytes)) + keys.local_fingerprint};
  return seal_record(resources.config->keys.gateway.front() + kKeySuffix + secret, record,
                     resources.random);
}

std::optional<TransportKeys> open_transport_keys(const CoreResources& resources,
                                                 const std::string& text,
                                                 const std::string& secret) {
  std::vector<std::string> keys = resources.config->keys.gateway;
  for (std::string& key : keys) key += kKeySuffix + secret;
  const auto record = open_record(keys, resources.host.get_wall_time(), text);
  if (!record) return std::nullopt;
  ByteReader reader(as_bytes(record->state));
  return TransportKeys{reader.read<webrtc::SrtpKeys>(), reader.read<webrtc::RecordKeys>(),
                       reader.read<WallTime>(), reader.read<uint32_t>(),
                       std::string(as_text(reader.read_remainder()))};
}

std::string seal_transport_parameters(CoreResources& resources, TransportKeys keys,
                                      const std::string& sealed_keys) {
  keys.srtp = {};
  keys.records = {};
  return seal_transport_keys(resources, keys, kParametersPrefix + sealed_keys);
}

std::optional<TransportKeys> open_transport_parameters(const CoreResources& resources,
                                                       const TransportHandover& handover) {
  return open_transport_keys(resources, handover.sealed_parameters,
                             kParametersPrefix + handover.sealed_keys);
}

}  // namespace listcast::gateway
