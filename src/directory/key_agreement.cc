#include "directory/key_agreement.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "directory/revocation.h"

namespace listcast::directory {
namespace {

// The first ticket key and the first token key.
constexpr int kActiveKeyCount = 2;

bool accepts_active_keys(const proto::KeySummary& verifier, const proto::KeySummary& signer) {
  const auto first_key = signer.fingerprints().begin();
  return std::all_of(first_key, first_key + kActiveKeyCount, [&](uint32_t key) {
    return std::ranges::count(verifier.fingerprints(), key) > 0;
  });
}

// Each rotation adds 1 to an id. Ticket key ids wrap.
bool is_newer(const proto::KeySummary& left, const proto::KeySummary& right) {
  if (left.token_key_id() != right.token_key_id() && left.token_key_id() != 0 &&
      right.token_key_id() != 0) {
    return left.token_key_id() > right.token_key_id();
  }
  return static_cast<int8_t>(left.ticket_key_id() - right.ticket_key_id()) > 0;
}

}  // namespace

std::set<uint32_t> list_loaded_token_keys(const ReplicaOptions& options) {
  std::set<uint32_t> fingerprints = options.earlier_token_keys;
  for (const cluster::TokenKey& key : options.keys.token)
    fingerprints.insert(compute_key_fingerprint(as_bytes(key.secret)));
  if (!options.keys.token.front().replaces_leaked_key) fingerprints.insert(0);
  return fingerprints;
}

proto::KeySummary summarize_keys(const cluster::ClusterKeys& keys) {
  proto::KeySummary summary;
  summary.add_fingerprints(compute_key_fingerprint(keys.ticket.front().secret));
  for (const auto& key : keys.token)
    summary.add_fingerprints(compute_key_fingerprint(as_bytes(key.secret)));
  for (const auto& key : std::span(keys.ticket).subspan(1))
    summary.add_fingerprints(compute_key_fingerprint(key.secret));
  for (const std::string& token : keys.admin)
    summary.add_admin_fingerprints(compute_key_fingerprint(as_bytes(token)));
  summary.set_ticket_key_id(keys.ticket.front().id);
  if (uint32_t id = 0; absl::SimpleAtoi(keys.token.front().id, &id)) summary.set_token_key_id(id);
  return summary;
}

KeyAgreement compare_keys(const proto::KeySummary& own_keys, const proto::KeySummary& peer_keys) {
  if (peer_keys.fingerprints_size() < kActiveKeyCount) return KeyAgreement::kIncompatible;
  if (accepts_active_keys(own_keys, peer_keys) && accepts_active_keys(peer_keys, own_keys))
    return KeyAgreement::kCompatible;
  if (is_newer(own_keys, peer_keys)) return KeyAgreement::kOlder;
  return is_newer(peer_keys, own_keys) ? KeyAgreement::kNewer : KeyAgreement::kIncompatible;
}

bool accepts_admin_token(const proto::KeySummary& verifier, const proto::KeySummary& signer) {
  return verifier.admin_fingerprints().empty() || signer.admin_fingerprints().empty() ||
         std::ranges::count(verifier.admin_fingerprints(), signer.admin_fingerprints(0)) > 0;
}

bool are_keys_outdated(std::span<const KeyAgreement> peers) {
  const size_t approval_count = 1 + std::ranges::count(peers, KeyAgreement::kCompatible);
  const size_t objection_count = peers.size() + 1 - approval_count;
  if (objection_count != approval_count) return objection_count > approval_count;
  return std::ranges::count(peers, KeyAgreement::kNewer) > 0;
}

bool are_keys_disputed(std::span<const KeyAgreement> peers) {
  const size_t approval_count = 1 + std::ranges::count(peers, KeyAgreement::kCompatible);
  return 2 * approval_count == peers.size() + 1 &&
         std::ranges::count(peers, KeyAgreement::kIncompatible) > 0;
}

}  // namespace listcast::directory
