#include "membership/shared_record.h"

#include "crypto/keys.h"
#include "membership/protocol.h"

namespace listcast::membership {

std::optional<SharedRecord> parse_shared_record(ByteView record) {
  const auto header = ByteReader(record).read<SharedHeader>();
  const bool is_for_session = header.type == SharedHeader::Type::kHello;
  if (record.size() < sizeof(header) || header.type > SharedHeader::Type::kHello ||
      (header.type != SharedHeader::Type::kClose && is_for_session != (header.channel == 0))) {
    return std::nullopt;
  }
  return SharedRecord{header, record.subspan(sizeof(header))};
}

bool send_shared_record(TimePoint now, link::Session& session, const SharedRecord& record,
                        TimePoint deadline) {
  std::array<uint8_t, sizeof(SharedHeader)> header{};
  ByteWriter(header).write(record.header);
  return session.send_record(now, kSharedRecordType, header, Payload(record.payload),
                             {.deadline = deadline});
}

Key make_gateway_proof(std::string_view gateway_key) {
  return crypto::derive_key({}, "listcast shared directory session 1", as_bytes(gateway_key));
}

}  // namespace listcast::membership
