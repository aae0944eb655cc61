#include "backend/backend_file.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "cluster/text_file.h"
#include "cluster/toml_table.h"

namespace listcast::backend {
namespace {

using cluster::TableReader;
using std::filesystem::path;

// Both are those of the Standard Webhooks specification.
constexpr std::string_view kWebhookSecretPrefix = "whsec_";
constexpr size_t kMinWebhookKeySize = 24;

Credential read_credential(const TableReader& table) {
  table.allow_keys({"name", "secret", "scopes"});
  Credential credential{table.read_string("name"), table.read_text_secret("secret")};
  const std::vector<std::string> scopes = table.read_strings("scopes");
  const auto is_known = [](const std::string& scope) {
    return std::ranges::count(kScopes, scope) > 0;
  };
  if (scopes.empty() || !std::ranges::all_of(scopes, is_known))
    table.reject_value("scopes", fmt::format("a list of some of {}", fmt::join(kScopes, ", ")));
  credential.scopes = {scopes.begin(), scopes.end()};
  return credential;
}

ApiConfig read_api(const TableReader& table, const path& base_directory) {
  table.allow_keys({"address", "certificate_file", "key_file", "credentials"});
  ApiConfig api{table.read_address("address")};
  if (!api.address.is_loopback() || table.has_key("certificate_file") ||
      table.has_key("key_file")) {
    api.tls = {base_directory / table.read_string("certificate_file"),
               base_directory / table.read_string("key_file")};
  }
  table.visit_tables("credentials", [&](const TableReader& entry) {
    Credential credential = read_credential(entry);
    if (std::ranges::count(api.credentials, credential.secret, &Credential::secret) > 0)
      entry.reject_value("secret", "a secret that no other credential has");
    api.credentials.push_back(std::move(credential));
  });
  return api;
}

http::Url read_url(const TableReader& table) {
  const std::string text = table.read_string("url");
  try {
    http::Url url = http::Url::parse(text);
    if (url.path.empty() || text.ends_with('/')) url.path += '/';
    return url;
  } catch (const std::invalid_argument&) {
    table.reject_value("url", "an https:// or http:// URL without a user or a query");
  }
}

WebhookConfig read_webhook(const TableReader& table, const path& base_directory) {
  table.allow_keys({"url", "ca_file", "format", "secrets"});
  WebhookConfig webhook{read_url(table)};
  if (table.has_key("ca_file")) webhook.ca_file = base_directory / table.read_string("ca_file");
  const std::string format = table.has_key("format") ? table.read_string("format") : "listcast";
  webhook.is_livekit = format == "livekit";
  if (!webhook.is_livekit && format != "listcast")
    table.reject_value("format", R"("listcast" or "livekit")");
  if (webhook.is_livekit) {
    if (table.has_key("secrets"))
      table.reject_value("secrets", R"(absent with format "livekit", which the API secret signs)");
    return webhook;
  }
  bool is_valid = true;
  for (const std::string& secret : table.read_strings("secrets")) {
    std::string& key = webhook.keys.emplace_back();
    is_valid &= secret.starts_with(kWebhookSecretPrefix) &&
                absl::Base64Unescape(secret.substr(kWebhookSecretPrefix.size()), &key) &&
                key.size() >= kMinWebhookKeySize;
  }
  if (!is_valid || webhook.keys.empty()) {
    table.reject_value("secrets",
                       fmt::format("a list of \"{}\" followed by at least {} bytes in base64",
                                   kWebhookSecretPrefix, kMinWebhookKeySize));
  }
  return webhook;
}

}  // namespace

BackendConfig load_backend_config(const path& path) {
  BackendConfig config;
  const auto read_root = [&](const TableReader& root) {
    root.check_version();
    root.allow_keys({"version", "api", "webhook"});
    root.visit_table("api", [&](auto& table) { config.api = read_api(table, path.parent_path()); });
    root.visit_table(
        "webhook", [&](auto& table) { config.webhook = read_webhook(table, path.parent_path()); });
  };
  TableReader::read_document(cluster::read_text_file(path), path.string(), /*is_secret=*/true,
                             read_root);
  cluster::check_secret_file_mode(path);
  return config;
}

}  // namespace listcast::backend
