#include "admin/sealed_exchange.h"

#include <fmt/format.h>
#include <sodium.h>

#include "crypto/keys.h"

namespace listcast::admin {
namespace {

constexpr size_t kNonceSize = crypto_secretbox_NONCEBYTES;
static_assert(SealedExchange::kOverheadSize == kNonceSize + crypto_secretbox_MACBYTES);

std::string format_key(const Key& key) {
  return fmt::format("{:02x}", fmt::join(key, ""));
}

Key derive_exchange_key(const std::string& token, const std::string& nonce) {
  return crypto::derive_key(crypto::derive_key({}, "listcast sealing key 1", as_bytes(token)),
                            "listcast sealed exchange 1", as_bytes(nonce));
}

Key derive_part_key(const Key& key, std::string_view part) {
  return crypto::derive_key(key, "listcast sealed part 1", as_bytes(part));
}

std::string seal_body(const Key& key, std::string_view body) {
  Bytes sealed(body.size() + SealedExchange::kOverheadSize);
  randombytes_buf(sealed.data(), kNonceSize);
  crypto_secretbox_easy(sealed.data() + kNonceSize, as_bytes(body).data(), body.size(),
                        sealed.data(), key.data());
  return std::string(as_text(sealed));
}

std::string open_body(const Key& key, std::string_view text, int error_status) {
  const ByteView sealed = as_bytes(text);
  Bytes body(sealed.size());
  if (sealed.size() < SealedExchange::kOverheadSize ||
      crypto_secretbox_open_easy(body.data(), sealed.data() + kNonceSize,
                                 sealed.size() - kNonceSize, sealed.data(), key.data()) != 0) {
    throw HttpError(error_status,
                    fmt::format("a body of {} bytes has been altered in transit", sealed.size()));
  }
  return std::string(as_text(body).substr(0, sealed.size() - SealedExchange::kOverheadSize));
}

}  // namespace

SealedExchange::SealedExchange(const std::string& token, const std::string& node_name,
                               QueryParameters& query) {
  query["node"] = node_name;
  key_ = derive_exchange_key(token, query["nonce"] = format_key(SystemRandom().generate_key()));
  query["key_id"] = format_key(derive_part_key(key_, "id"));
}

SealedExchange::SealedExchange(std::span<const std::string> tokens, const std::string& node_name,
                               const HttpRequest& request) {
  if (request.get_parameter("node") != node_name)
    throw HttpError(421, fmt::format("{} answers at this address", node_name));
  for (const std::string& token : tokens) {
    key_ = derive_exchange_key(token, request.get_parameter("nonce"));
    if (format_key(derive_part_key(key_, "id")) == request.get_parameter("key_id")) return;
  }
  throw HttpError(400, "the parameter key_id belongs to none of this node's tokens");
}

std::string SealedExchange::seal_request(std::string_view body) const {
  return seal_body(derive_part_key(key_, "request"), body);
}

std::string SealedExchange::seal_response(std::string_view body) const {
  return seal_body(derive_part_key(key_, "response"), body);
}

std::string SealedExchange::open_request(std::string_view sealed) const {
  return open_body(derive_part_key(key_, "request"), sealed, 400);
}

std::string SealedExchange::open_response(std::string_view sealed) const {
  return open_body(derive_part_key(key_, "response"), sealed, 502);
}

}  // namespace listcast::admin
