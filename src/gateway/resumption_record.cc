#include "gateway/resumption_record.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include "crypto/keys.h"

namespace listcast::gateway {
namespace {

// It is also the nonce, which authenticates the expiry.
struct Header {
  WallTime expiry;
  std::array<uint8_t, 16> random_bytes{};
};
static_assert(sizeof(Header) == crypto_secretbox_NONCEBYTES);

Key derive_record_key(const std::string& admin_token) {
  return crypto::derive_key({}, "listcast resumption record 1", as_bytes(admin_token));
}

}  // namespace

std::string seal_record(const cluster::ClusterKeys& keys, WallTime now, std::string_view state,
                        Random& random) {
  Header header{now + kRecordLifetime};
  random.fill(header.random_bytes);
  Bytes record(sizeof(Header) + state.size() + crypto_secretbox_MACBYTES);
  ByteWriter(record).write(header);
  crypto_secretbox_easy(&record[sizeof(Header)], as_bytes(state).data(), state.size(),
                        record.data(), derive_record_key(keys.admin.front()).data());
  return absl::WebSafeBase64Escape(std::string(as_text(record)));
}

std::optional<std::string> open_record(const cluster::ClusterKeys& keys, WallTime now,
                                       const std::string& record) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(record, &bytes)) return std::nullopt;
  ByteReader reader(as_bytes(bytes));
  const auto header = reader.read<Header>();
  const ByteView ciphertext = reader.read_remainder();
  if (header.expiry < now || ciphertext.size() < crypto_secretbox_MACBYTES) return std::nullopt;
  Bytes state(ciphertext.size() - crypto_secretbox_MACBYTES);
  for (const std::string& token : keys.admin) {
    if (crypto_secretbox_open_easy(state.data(), ciphertext.data(), ciphertext.size(),
                                   as_bytes(bytes).data(), derive_record_key(token).data()) == 0) {
      return std::string(as_text(state));
    }
  }
  return std::nullopt;
}

}  // namespace listcast::gateway
