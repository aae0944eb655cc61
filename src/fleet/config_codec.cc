#include "fleet/config_codec.h"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>

#include "admin/admin_server.h"
#include "cluster/config_error.h"
#include "cluster/key_roles.h"
#include "cluster/text_file.h"
#include "crypto/keys.h"
#include "discovery/node_list.h"
#include "discovery/signature.h"
#include "fleet/config.pb.h"

namespace listcast::fleet {
namespace {

// Returns the message that the signatures cover.
std::string summarize_file(std::string_view compressed_file) {
  return "listcast cluster file 1 " + hash_bytes(compressed_file);
}

std::string sign_with_token(const std::string& token, std::string_view summary) {
  const Key key = crypto::derive_key({}, "listcast cluster file key 1", as_bytes(token));
  return std::string(as_text(crypto::compute_hmac(key, as_bytes(summary))));
}

bool has_token_signature(const proto::SignedConfig& message, std::string_view summary,
                         const cluster::ClusterKeys& keys) {
  return std::ranges::any_of(
      keys.admin.empty() ? keys.gateway : keys.admin, [&](const auto& token) {
        const std::string expected = sign_with_token(token, summary);
        return std::ranges::any_of(message.token_signatures(), [&](const std::string& signature) {
          return admin::matches_secret(signature, expected);
        });
      });
}

}  // namespace

std::string compress_config(const cluster::VersionedConfig& file) {
  const std::string text = cluster::format_versioned_config(file);
  uLongf size = compressBound(text.size());
  std::string bytes(size, 0);
  if (compress2(reinterpret_cast<Bytef*>(bytes.data()), &size, as_bytes(text).data(), text.size(),
                Z_BEST_COMPRESSION) != Z_OK)
    throw std::bad_alloc();
  bytes.resize(size);
  return bytes;
}

cluster::VersionedConfig decompress_config(std::string_view bytes) {
  uLongf size = cluster::kMaxFileSize;
  const auto text = std::make_unique_for_overwrite<Bytef[]>(size);
  if (uncompress(text.get(), &size, as_bytes(bytes).data(), bytes.size()) != Z_OK) {
    throw cluster::ConfigError(
        fmt::format("the {} bytes are not a compressed cluster file", bytes.size()));
  }
  cluster::VersionedConfig file =
      cluster::parse_versioned_config(as_text({text.get(), size}), "the received cluster file");
  file.base = cluster::compute_version(file.config);
  return file;
}

std::string hash_bytes(std::string_view bytes) {
  return fmt::format("{:02x}", fmt::join(crypto::compute_hmac({}, as_bytes(bytes)), ""));
}

std::string sign_config(const ServedConfig& served, const cluster::ClusterKeys& keys) {
  proto::SignedConfig message;
  message.set_compressed_file(compress_config(served.file));
  message.set_is_unstored(!served.is_stored);
  const std::string summary = summarize_file(message.compressed_file());
  discovery::add_signatures(summary, keys.directory, *message.mutable_signatures());
  for (const std::vector<std::string>& tokens : {keys.admin, cluster::list_gateway_keys(keys)}) {
    for (const std::string& token : tokens)
      message.add_token_signatures(sign_with_token(token, summary));
  }
  return message.SerializeAsString();
}

ServedConfig open_signed_config(std::string_view bytes, const cluster::ClusterConfig* current,
                                const cluster::ClusterKeys& keys) {
  proto::SignedConfig message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) {
    throw cluster::ConfigError(
        fmt::format("the {} bytes are not a signed cluster file", bytes.size()));
  }
  const std::string summary = summarize_file(message.compressed_file());
  if (current == nullptr && !has_token_signature(message, summary, keys))
    throw cluster::ConfigError("the directory's cluster file is not signed with this node's key");
  if (current != nullptr && !discovery::has_signature(summary, message.signatures(),
                                                      discovery::list_signing_keys(*current))) {
    throw cluster::ConfigError(
        "the directory's cluster file is signed by none of the [[directory_keys]] of this one: "
        "they belong to different clusters, or this one has missed a key rotation");
  }
  ServedConfig served{decompress_config(message.compressed_file()), !message.is_unstored()};
  const std::string& name = served.file.config.name;
  if (current == nullptr || name == current->name) return served;
  throw cluster::ConfigError(
      fmt::format("the directory belongs to cluster {:?}, not {:?}", name, current->name));
}

}  // namespace listcast::fleet
