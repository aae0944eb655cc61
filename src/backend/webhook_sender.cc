#include "backend/webhook_sender.h"

#include <absl/strings/escaping.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "backend/json_format.h"
#include "backend/livekit_webhook.h"
#include "crypto/keys.h"
#include "io/clock.h"

namespace listcast::backend {
namespace {

constexpr size_t kMaxRequestCount = 8;
constexpr size_t kBatchSize = 100;
// LiveKit's format takes a request per event, and a failure repeats the whole batch.
constexpr size_t kLiveKitBatchSize = 4;
// Each request costs a TLS handshake, so a small batch is followed by a pause.
constexpr Duration kBatchInterval = 100ms;
constexpr std::chrono::milliseconds kRequestTimeout = 10s;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 15s;

std::string compute_signature(const std::string& key, const std::string& content) {
  crypto_auth_hmacsha256_state state;
  std::array<uint8_t, crypto_auth_hmacsha256_BYTES> digest;
  crypto_auth_hmacsha256_init(&state, as_bytes(key).data(), key.size());
  crypto_auth_hmacsha256_update(&state, as_bytes(content).data(), content.size());
  crypto_auth_hmacsha256_final(&state, digest.data());
  return "v1," + absl::Base64Escape(std::string(as_text(digest)));
}

std::string serialize_events(const directory::EventBatch& batch) {
  nlohmann::json events = nlohmann::json::array();
  for (const directory::CallEvent& event : batch.events) events.push_back(format_event(event));
  return http::serialize_json({{"events", std::move(events)}});
}

}  // namespace

http::HeaderFields sign_webhook(const std::vector<std::string>& keys, const std::string& body,
                                WallTime now) {
  const Key hash = crypto::derive_key({}, "listcast webhook id 1", as_bytes(body));
  const std::string id = fmt::format("msg_{:02x}", fmt::join(std::span(hash).first(16), ""));
  const std::string timestamp = std::to_string(now.time_since_epoch() / 1s);
  std::vector<std::string> signatures;
  signatures.reserve(keys.size());
  for (const std::string& key : keys)
    signatures.push_back(compute_signature(key, fmt::format("{}.{}.{}", id, timestamp, body)));
  return {{"Content-Type", "application/json"},
          {"webhook-id", id},
          {"webhook-timestamp", timestamp},
          {"webhook-signature", fmt::to_string(fmt::join(signatures, " "))}};
}

WebhookSender::WebhookSender(WebhookConfig config, cluster::TokenKey token_key, io::EventLoop& loop)
    : config_(std::move(config)), token_key_(std::move(token_key)), loop_(loop) {
  try {
    client_ = std::make_unique<http::AsyncClient>(config_.ca_file);
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("webhook.ca_file: {}", error.what()));
  }
}

void WebhookSender::exchange_batches(TimePoint now, directory::Replica& replica,
                                     WebhookStatus& status) {
  std::erase_if(requests_, [&](Request& request) {
    if (request.result.wait_for(0s) != std::future_status::ready) return false;
    const std::string error = request.result.get();
    const directory::EventBatch& batch = request.batch;
    replica.finish_events(now, batch, error.empty());
    if (error.empty()) {
      if (!status.error.empty()) spdlog::info("the webhook accepts events again");
      status.delivered_event_count += batch.events.size();
      if (std::exchange(retry_delay_, {}) > 0s) request_time_ = now;
    } else {
      if (status.error.empty()) spdlog::warn("the webhook fails, so events are kept: {}", error);
      ++status.failed_request_count;
      retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
      request_time_ = now + retry_delay_;
    }
    status.error = error;
    return true;
  });
  const size_t batch_size = config_.is_livekit ? kLiveKitBatchSize : kBatchSize;
  // A receiver that fails gets one request at a time.
  while (now >= request_time_ && requests_.size() < (retry_delay_ > 0s ? 1 : kMaxRequestCount)) {
    directory::EventBatch batch = replica.take_events(now, batch_size);
    if (batch.events.empty()) break;
    if (batch.events.size() < batch_size) request_time_ = now + kBatchInterval;
    start_request(std::move(batch));
  }
}

void WebhookSender::cancel_requests(TimePoint now, directory::Replica& replica) {
  for (const Request& request : requests_) replica.finish_events(now, request.batch, false);
}

void WebhookSender::start_request(directory::EventBatch batch) {
  const auto bodies = std::make_shared<const std::vector<std::string>>(
      config_.is_livekit ? format_livekit_events(batch) : std::vector{serialize_events(batch)});
  const auto promise = std::make_shared<std::promise<std::string>>();
  requests_.push_back({std::move(batch), promise->get_future()});
  post_bodies(bodies, 0, [&loop = loop_, promise](const std::string& error) {
    promise->set_value(error);
    loop.post([] {});
  });
}

void WebhookSender::post_bodies(const Bodies& bodies, size_t index,
                                const http::AsyncClient::ErrorHandler& finish_request) {
  if (index == bodies->size()) return finish_request("");
  const std::string& body = (*bodies)[index];
  const WallTime now = io::read_wall_clock();
  http::HeaderFields fields =
      config_.is_livekit
          ? http::HeaderFields{{"Content-Type", "application/webhook+json"},
                               {"Authorization", auth::create_webhook_token(token_key_, body, now)}}
          : sign_webhook(config_.keys, body, now);
  try {
    client_->post_body(
        config_.url, std::move(fields), body, kRequestTimeout,
        [=, this] { post_bodies(bodies, index + 1, finish_request); }, finish_request);
  } catch (const std::system_error& error) {
    finish_request(error.what());
  }
}

}  // namespace listcast::backend
