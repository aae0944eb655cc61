#include "auth/member_notice.h"

#include "base/sessionless_datagram.h"
#include "crypto/aead.h"
#include "crypto/keys.h"

namespace listcast::auth {
namespace {

constexpr uint8_t kFirstByte = to_integer(SessionlessDatagram::kMemberNotice);

// In the clear. The member ids and the payload follow, encrypted.
struct [[gnu::packed]] Header {
  uint8_t first_byte = 0;
  uint8_t key_id = 0;
  uint8_t member_count = 0;
  uint32_t expiry_s = 0;
  // At the same offset as in link datagrams.
  uint8_t slot = 0;
  CallId call{};
  uint64_t salt = 0;
  uint8_t is_only_for_gateways = 0;
};

// Each header has its own key, so the nonce is constant.
crypto::Aead make_cipher(const cluster::SecretKey& key, ByteView datagram) {
  return crypto::Aead(
      crypto::derive_key(key.secret, "listcast member notice 1", datagram.first(sizeof(Header))));
}

}  // namespace

Bytes encode_member_notice(const cluster::SecretKey& key, const MemberNotice& notice,
                           Random& random) {
  Bytes datagram(sizeof(Header) + notice.members.size() * sizeof(MemberId));
  ByteWriter writer(datagram);
  writer.write(Header{kFirstByte, key.id, static_cast<uint8_t>(notice.members.size()),
                      static_cast<uint32_t>(notice.expiry.time_since_epoch() / 1s), notice.slot,
                      notice.call, random(), notice.is_only_for_gateways});
  for (const MemberId member : notice.members) writer.write(member);
  datagram.insert(datagram.end(), notice.payload.begin(), notice.payload.end());
  datagram.resize(datagram.size() + crypto::kTagSize);
  make_cipher(key, datagram).seal(0, {}, MutableBytes(datagram).subspan(sizeof(Header)));
  return datagram;
}

std::optional<MemberNotice> decode_member_notice(const std::vector<cluster::SecretKey>& keys,
                                                 ByteView datagram) {
  const auto header = ByteReader(datagram).read<Header>();
  const size_t list_size = header.member_count * sizeof(MemberId);
  if (header.first_byte != kFirstByte || header.member_count > kMaxCallSize ||
      datagram.size() < sizeof(Header) + list_size + crypto::kTagSize) {
    return std::nullopt;
  }
  const cluster::SecretKey* key = cluster::find_key(keys, header.key_id);
  Bytes body(datagram.begin() + sizeof(Header), datagram.end());
  if (key == nullptr || !make_cipher(*key, datagram).open(0, {}, body)) return std::nullopt;
  MemberNotice notice{
      header.slot,
      header.call,
      WallTime(1s * uint32_t{header.expiry_s}),
      std::vector<MemberId>(header.member_count),
      {body.begin() + static_cast<ptrdiff_t>(list_size), body.end() - crypto::kTagSize},
      header.is_only_for_gateways != 0};
  ByteReader reader(body);
  for (MemberId& member : notice.members) member = reader.read<MemberId>();
  return notice;
}

}  // namespace listcast::auth
