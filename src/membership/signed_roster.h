// A signed roster is {format version, key id, Ed25519 signature} followed by the encoded roster.
// The signature covers the roster's summary: its call, version, member ids, removals and hash. A
// removal proof has the summary in place of the roster, so it reveals no identity, key or address.
// The summary has only the ids of list_leading_members, so that release 0.5.0 verifies it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_config.h"
#include "cluster/cluster_keys.h"
#include "membership/roster.h"

namespace listcast::membership {

class RosterSigner {
 public:
  explicit RosterSigner(const cluster::DirectoryKey& key);

  // Returns the bytes that precede `encoded_roster` in a signed roster.
  std::string make_signature_header(std::string_view encoded_roster) const;

 private:
  uint8_t key_id_;
  std::array<uint8_t, 64> secret_key_{};
};

// Does not check the signature.
std::optional<Roster> parse_signed_roster(ByteView signed_roster);

bool has_valid_signature(const std::vector<cluster::DirectoryPublicKey>& keys,
                         ByteView signed_roster);

// Returns an empty string if `signed_roster` is malformed.
std::string make_removal_proof(ByteView signed_roster);

// Returns the summary of an authentic `proof` as a roster whose members have only their ids.
std::optional<Roster> verify_removal_proof(const std::vector<cluster::DirectoryPublicKey>& keys,
                                           ByteView proof);

}  // namespace listcast::membership
