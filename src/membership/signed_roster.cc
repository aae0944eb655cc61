#include "membership/signed_roster.h"

#include <sodium.h>

#include "membership/roster_codec.h"

namespace listcast::membership {
namespace {

constexpr uint8_t kFormatVersion = 2;

struct SignatureHeader {
  uint8_t format_version = kFormatVersion;
  uint8_t key_id = 0;
  std::array<uint8_t, crypto_sign_BYTES> signature{};
};

template <typename Value>
void append_value(const Value& value, std::string& output) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

std::string encode_summary(ByteView encoded_roster) {
  const Roster roster = decode_roster(as_text(encoded_roster)).value_or(Roster{});
  Key hash;
  crypto_generichash(hash.data(), hash.size(), encoded_roster.data(), encoded_roster.size(),
                     nullptr, 0);
  std::string summary(as_text(hash));
  append_value(roster.call_id, summary);
  append_value(roster.version, summary);
  const std::vector<const Member*> members = list_leading_members(roster);
  append_value(static_cast<uint8_t>(members.size()), summary);
  for (const Member* member : members) append_value(member->id, summary);
  append_value(static_cast<uint8_t>(roster.removals.size()), summary);
  for (const Removal& removal : roster.removals) {
    append_value(removal.member, summary);
    append_value(removal.reason, summary);
  }
  return summary + roster.call_name;
}

std::optional<Roster> decode_summary(ByteView summary) {
  ByteReader reader(summary);
  reader.read<Key>();
  Roster roster{.call_id = reader.read<CallId>(), .version = reader.read<RosterVersion>()};
  roster.members.resize(reader.read<uint8_t>());
  for (Member& member : roster.members) member.id = reader.read<MemberId>();
  roster.removals.resize(reader.read<uint8_t>());
  for (Removal& removal : roster.removals) {
    removal = {reader.read<MemberId>(),
               std::min(reader.read<RemovalReason>(), RemovalReason::kUnknown)};
  }
  roster.call_name = as_text(reader.read_remainder());
  return reader.is_valid() ? std::optional(std::move(roster)) : std::nullopt;
}

bool verify_summary(const std::vector<cluster::DirectoryPublicKey>& keys,
                    const SignatureHeader& header, ByteView summary) {
  const cluster::DirectoryPublicKey* key = cluster::find_key(keys, header.key_id);
  return !summary.empty() && key != nullptr &&
         crypto_sign_verify_detached(header.signature.data(), summary.data(), summary.size(),
                                     key->signing_key.data()) == 0;
}

}  // namespace

RosterSigner::RosterSigner(const cluster::DirectoryKey& key) : key_id_(key.id) {
  Key public_key;
  crypto_sign_seed_keypair(public_key.data(), secret_key_.data(), key.signing_seed.data());
}

std::string RosterSigner::make_signature_header(std::string_view encoded_roster) const {
  SignatureHeader header{.key_id = key_id_};
  const std::string summary = encode_summary(as_bytes(encoded_roster));
  crypto_sign_detached(header.signature.data(), nullptr, as_bytes(summary).data(), summary.size(),
                       secret_key_.data());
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
  return verify_summary(keys, header, as_bytes(encode_summary(reader.read_remainder())));
}

std::string make_removal_proof(ByteView signed_roster) {
  if (signed_roster.size() <= sizeof(SignatureHeader)) return {};
  return std::string(as_text(signed_roster.first(sizeof(SignatureHeader)))) +
         encode_summary(signed_roster.subspan(sizeof(SignatureHeader)));
}

std::optional<Roster> verify_removal_proof(const std::vector<cluster::DirectoryPublicKey>& keys,
                                           ByteView proof) {
  ByteReader reader(proof);
  const auto header = reader.read<SignatureHeader>();
  const ByteView summary = reader.read_remainder();
  return verify_summary(keys, header, summary) ? decode_summary(summary) : std::nullopt;
}

}  // namespace listcast::membership
