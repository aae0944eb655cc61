#include "backend/webhook_sender.h"

#include <absl/strings/escaping.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "backend/json_format.h"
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

std::string compute_signature(const std::string& key, const std::string& content) {
  crypto_auth_hmacsha256_state state;
  std::array<uint8_t, crypto_auth_hmacsha256_BYTES> digest;
  crypto_auth_hmacsha256_init(&state, as_bytes(key).data(), key.size());
  crypto_auth_hmacsha256_update(&state, as_bytes(content).data(), content.size());
  crypto_auth_hmacsha256_final(&state, digest.data());
  return "v1," + absl::Base64Escape(std::string(as_text(digest)));
}

// Whether the status says that the receiver would accept no other event either.
bool is_receiver_unavailable(int status) {
  return status == 429 || (status >= 502 && status <= 504);
}

std::string serialize_events(std::span<const directory::CallEvent> batch) {
  nlohmann::json events = nlohmann::json::array();
  for (const directory::CallEvent& event : batch) events.push_back(format_event(event));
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

WebhookTarget::WebhookTarget(WebhookConfig config, cluster::TokenKey token_key)
    : config_(std::move(config)), token_key_(std::move(token_key)) {
  try {
    client_ = std::make_unique<http::AsyncClient>(config_.ca_file);
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("webhook.ca_file: {}", error.what()));
  }
}

void WebhookTarget::post_bodies(const Bodies& bodies, size_t index, const Result& result,
                                const std::function<void(const Result&)>& finish_request) {
  if (index == bodies->size()) return finish_request(result);
  const std::string& body = (*bodies)[index];
  const WallTime now = io::read_wall_clock();
  http::HeaderFields fields =
      config_.is_livekit
          ? http::HeaderFields{{"Content-Type", "application/webhook+json"},
                               {"Authorization", auth::create_webhook_token(token_key_, body, now)}}
          : sign_webhook(config_.keys, body, now);
  const auto handle_status = [=, this](int status) {
    const Result failure{fmt::format("status {}", status), !is_receiver_unavailable(status)};
    if (!failure.is_rejection) return finish_request(failure);
    post_bodies(bodies, index + 1, status / 100 == 2 ? result : failure, finish_request);
  };
  try {
    client_->post_body(config_.url, std::move(fields), body, kRequestTimeout, handle_status,
                       [finish_request](const std::string& error) { finish_request({error}); });
  } catch (const std::system_error& failure) {
    finish_request({failure.what()});
  }
}

void WebhookSender::set_target(std::shared_ptr<WebhookTarget> target) {
  if (!target || !target_ ||
      target->get_config().url.to_string() != target_->get_config().url.to_string()) {
    first_attempts_ = repetitions_ = {};
  }
  target_ = std::move(target);
}

void WebhookSender::exchange_batches(TimePoint now, directory::Replica& replica,
                                     WebhookStatus& status) {
  std::erase_if(requests_, [&](Request& request) {
    const bool is_finished = request.result.wait_for(0s) == std::future_status::ready;
    if (is_finished) finish_request(now, request, replica, status);
    return is_finished;
  });
  if (!target_) return status.error.clear();
  const size_t batch_size = target_->get_config().is_livekit ? kLiveKitBatchSize : kBatchSize;
  while (may_start_request(now, first_attempts_)) {
    directory::EventBatch batch = replica.take_events(now, batch_size);
    if (batch.events.empty()) break;
    if (batch.events.size() < batch_size) first_attempts_.request_time = now + kBatchInterval;
    start_request(std::move(batch), first_attempts_);
  }
  while (may_start_request(now, repetitions_)) {
    directory::EventBatch batch = replica.take_deferred_events(now);
    if (batch.events.empty()) break;
    start_request(std::move(batch), repetitions_);
  }
}

void WebhookSender::finish_request(TimePoint now, Request& request, directory::Replica& replica,
                                   WebhookStatus& status) {
  const auto [error, is_rejection] = request.result.get();
  if (error.empty()) {
    replica.finish_events(now, request.batch, /*is_delivered=*/true);
    livekit_formatter_.release_events(request.batch);
    if (!status.error.empty()) spdlog::info("the webhook accepts events again");
    status.delivered_event_count += request.batch.events.size();
    for (Pacer* pacer : {&first_attempts_, &repetitions_}) {
      if (pacer->retry_delay > 0s) *pacer = {};
    }
  } else {
    replica.defer_events(now, request.batch);
    if (status.error.empty()) spdlog::warn("the webhook fails, so events are kept: {}", error);
    ++status.failed_request_count;
    // The delay of each rejected register grows, and would otherwise add to that of the others.
    if (is_rejection && request.pacer == &repetitions_) repetitions_.retry_delay = {};
    request.pacer->retry_delay = directory::extend_retry_delay(request.pacer->retry_delay);
    request.pacer->request_time = now + request.pacer->retry_delay;
  }
  status.error = error;
}

// While its requests fail, a pacer has one at a time.
bool WebhookSender::may_start_request(TimePoint now, const Pacer& pacer) const {
  const size_t count = std::ranges::count(requests_, &pacer, &Request::pacer);
  return now >= pacer.request_time && count < (pacer.retry_delay > 0s ? 1 : kMaxRequestCount);
}

void WebhookSender::start_request(directory::EventBatch batch, Pacer& pacer) {
  const auto bodies = std::make_shared<std::vector<std::string>>();
  if (target_->get_config().is_livekit) {
    *bodies = livekit_formatter_.format_events(batch);
  } else if (&pacer == &first_attempts_) {
    bodies->push_back(serialize_events(batch.events));
  } else {
    // The receiver may have rejected only one of them.
    for (const directory::CallEvent& event : batch.events)
      bodies->push_back(serialize_events({&event, 1}));
  }
  const auto promise = std::make_shared<std::promise<WebhookTarget::Result>>();
  requests_.push_back({std::move(batch), &pacer, target_, promise->get_future()});
  target_->post_bodies(bodies, 0, {},
                       [&loop = loop_, promise](const WebhookTarget::Result& result) {
                         promise->set_value(result);
                         loop.post([] {});
                       });
}

}  // namespace listcast::backend
