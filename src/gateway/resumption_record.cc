#include "gateway/resumption_record.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include "crypto/keys.h"

namespace listcast::gateway {
namespace {

// It is also the nonce, which authenticates its fields.
struct Header {
  WallTime expiry;
  uint64_t roster_version = 0;
  uint32_t member_id = 0;
  uint32_t random_bits = 0;
};
static_assert(sizeof(Header) == crypto_secretbox_NONCEBYTES);

Key derive_record_key(const std::string& gateway_key) {
  return crypto::derive_key({}, "listcast resumption record 2", as_bytes(gateway_key));
}

}  // namespace

std::string seal_record(const std::string& key, const ResumptionRecord& record, Random& random) {
  const Header header{record.expiry, record.incarnation.roster_version,
                      record.incarnation.member_id, static_cast<uint32_t>(random())};
  Bytes bytes(sizeof(Header) + record.state.size() + crypto_secretbox_MACBYTES);
  ByteWriter(bytes).write(header);
  crypto_secretbox_easy(&bytes[sizeof(Header)], as_bytes(record.state).data(), record.state.size(),
                        bytes.data(), derive_record_key(key).data());
  return absl::WebSafeBase64Escape(std::string(as_text(bytes)));
}

std::optional<ResumptionRecord> open_record(std::span<const std::string> keys, WallTime now,
                                            const std::string& text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(text, &bytes)) return std::nullopt;
  ByteReader reader(as_bytes(bytes));
  const auto header = reader.read<Header>();
  const ByteView ciphertext = reader.read_remainder();
  if (header.expiry < now || ciphertext.size() < crypto_secretbox_MACBYTES) return std::nullopt;
  Bytes state(ciphertext.size() - crypto_secretbox_MACBYTES);
  for (const std::string& key : keys) {
    if (crypto_secretbox_open_easy(state.data(), ciphertext.data(), ciphertext.size(),
                                   as_bytes(bytes).data(), derive_record_key(key).data()) == 0) {
      return ResumptionRecord{
          header.expiry, {header.member_id, header.roster_version}, std::string(as_text(state))};
    }
  }
  return std::nullopt;
}

}  // namespace listcast::gateway
