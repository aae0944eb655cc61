#include "backend/twirp_forwarding.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "backend/bulk_read.pb.h"
#include "crypto/keys.h"

namespace listcast::backend {
namespace {

using http::HttpError;

constexpr size_t kMaxAttemptCount = 5;
// A request may make two of its own, each with a failover.
constexpr std::chrono::milliseconds kTimeout = 4 * kCallRequestTimeout;

// The nonce is in the query, which the admin API's signature covers and accepts only once.
Key derive_request_key(const std::string& gateway_key, const std::string& nonce) {
  return crypto::derive_key(crypto::derive_key({}, "listcast twirp 1", as_bytes(gateway_key)),
                            "listcast twirp request 1", as_bytes(nonce));
}

// Each key seals one message.
constexpr std::array<uint8_t, crypto_secretbox_NONCEBYTES> kBoxNonce{};

std::string seal_request(const Key& key, const TwirpRequest& request) {
  proto::ForwardedRequest message;
  message.set_method(request.method);
  message.set_token(request.token);
  message.set_is_protobuf(request.is_protobuf);
  message.set_body(request.body);
  const std::string plaintext = message.SerializeAsString();
  Bytes sealed(plaintext.size() + crypto_secretbox_MACBYTES);
  crypto_secretbox_easy(sealed.data(), as_bytes(plaintext).data(), plaintext.size(),
                        kBoxNonce.data(), key.data());
  return std::string(as_text(sealed));
}

}  // namespace

http::HttpResponse forward_twirp_request(const cluster::ClusterConfig& cluster,
                                         const std::string& site, const std::string& gateway_key,
                                         const TwirpRequest& request) {
  if (request.token.empty())
    return make_twirp_error("unauthenticated", "the Authorization header has no bearer token");
  SystemRandom random;
  std::vector<const cluster::DirectoryNode*> nodes;
  nodes.reserve(cluster.directories.size());
  for (const cluster::DirectoryNode& node : cluster.directories) nodes.push_back(&node);
  std::ranges::shuffle(nodes, random);
  std::stable_partition(nodes.begin(), nodes.end(),
                        [&](const auto* node) { return node->site == site; });
  nodes.resize(std::min(nodes.size(), kMaxAttemptCount));
  const std::string nonce = absl::BytesToHexString(std::string(as_text(random.generate_key())));
  const std::string body = seal_request(derive_request_key(gateway_key, nonce), request);

  const size_t node_count = nodes.size();
  for (size_t attempt = 0; attempt < nodes.size(); ++attempt) {
    const cluster::DirectoryNode* node = nodes[attempt];
    const SocketAddress& address = node->admin_address.advertised;
    admin::AdminClient client{address.get_host(), address.port, gateway_key, kHealthCheckTimeout};
    bool is_sent = false;
    try {
      // A paused node would hold the request, and one without its peers would refuse it.
      if (client.send_request(http::Method::kGet, "/readyz").status != 200 &&
          attempt < node_count) {
        nodes.push_back(node);
        continue;
      }
      client.timeout = kTimeout;
      is_sent = true;
      http::HttpResponse response =
          client.send_request(http::Method::kPost, kForwardedTwirpPath, {{"nonce", nonce}}, body);
      // Any other error comes from a node that has not run the request.
      if (response.status == 200 ||
          nlohmann::json::parse(response.body, nullptr, false).contains("msg")) {
        const bool is_protobuf = response.status == 200 && request.is_protobuf;
        return {.status = response.status,
                .body = std::move(response.body),
                .content_type = is_protobuf ? "application/protobuf" : "application/json"};
      }
    } catch (const HttpError&) {
      if (is_sent) {
        return make_twirp_error("deadline_exceeded",
                                "the directory did not answer; the request may have taken effect");
      }
    }
  }
  return make_twirp_error("unavailable",
                          "no directory node of release 0.6.0 or later accepts this gateway's "
                          "requests at its admin address");
}

TwirpRequest open_forwarded_request(const std::vector<std::string>& gateway_keys,
                                    const http::HttpRequest& request) {
  const ByteView sealed = as_bytes(request.body);
  Bytes plaintext(sealed.size());
  proto::ForwardedRequest message;
  for (const std::string& gateway_key : gateway_keys) {
    const Key key = derive_request_key(gateway_key, request.get_parameter("nonce"));
    if (sealed.size() >= crypto_secretbox_MACBYTES &&
        crypto_secretbox_open_easy(plaintext.data(), sealed.data(), sealed.size(), kBoxNonce.data(),
                                   key.data()) == 0 &&
        message.ParseFromArray(plaintext.data(), sealed.size() - crypto_secretbox_MACBYTES)) {
      return {message.method(), message.token(), message.is_protobuf(), message.body()};
    }
  }
  throw HttpError(400, "the body is not sealed with a gateway key of the cluster");
}

}  // namespace listcast::backend
