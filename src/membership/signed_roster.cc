#include "membership/signed_roster.h"

#include <sodium.h>

#include "membership/roster_codec.h"

namespace listcast::membership {
namespace {

constexpr uint8_t kFormatVersion = 1;

struct SignatureHeader {
  uint8_t format_version = kFormatVersion;
  uint8_t key_id = 0;
  std::array<uint8_t, crypto_sign_BYTES> signature{};
};

}  // namespace

RosterSigner::RosterSigner(const cluster::DirectoryKey& key) : key_id_(key.id) {
  Key public_key;
  crypto_sign_seed_keypair(public_key.data(), secret_key_.data(), key.signing_seed.data());
}

std::string RosterSigner::make_signature_header(std::string_view encoded_roster) const {
  SignatureHeader header{.key_id = key_id_};
  crypto_sign_detached(header.signature.data(), nullptr, as_bytes(encoded_roster).data(),
                       encoded_roster.size(), secret_key_.data());
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

std::optional<Roster> parse_signed_roster(ByteView signed_roster) {
  ByteReader reader(signed_roster);
  const auto header = reader.read<SignatureHeader>();
  if (!reader.is_valid() || header.format_version != kFormatVersion) return std::nullopt;
  return decode_roster(as_text(reader.read_remainder()));
}

bool has_valid_signature(const std::vector<cluster::DirectoryPublicKey>& keys,
                         ByteView signed_roster) {
  ByteReader reader(signed_roster);
  const auto header = reader.read<SignatureHeader>();
  const ByteView roster = reader.read_remainder();
  const cluster::DirectoryPublicKey* key = cluster::find_key(keys, header.key_id);
  return !roster.empty() && key != nullptr &&
         crypto_sign_verify_detached(header.signature.data(), roster.data(), roster.size(),
                                     key->signing_key.data()) == 0;
}

}  // namespace listcast::membership
