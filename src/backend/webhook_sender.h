#pragma once

#include <future>

#include "backend/backend_file.h"
#include "backend/livekit_webhook.h"
#include "directory/replica.h"
#include "http/async_client.h"
#include "io/event_loop.h"

namespace listcast::backend {

// Returns the header fields that sign `body` as the Standard Webhooks specification describes.
http::HeaderFields sign_webhook(const std::vector<std::string>& keys, const std::string& body,
                                WallTime now);

struct WebhookStatus {
  uint64_t delivered_event_count = 0;
  uint64_t failed_request_count = 0;
  // Why the latest request failed. Empty after a success.
  std::string error;
};

// One configuration of the webhook, with its client.
class WebhookTarget {
 public:
  using Bodies = std::shared_ptr<const std::vector<std::string>>;

  struct Result {
    // Of the last body that has failed, if any.
    std::string error;
    // Whether the receiver has answered that, and may accept other events.
    bool is_rejection = false;
  };

  // Throws std::runtime_error if the CA file cannot be loaded.
  WebhookTarget(WebhookConfig config, cluster::TokenKey token_key);
  ~WebhookTarget() { client_->stop(); }

  const WebhookConfig& get_config() const { return config_; }
  // Posts the bodies from `index` on, in order, also after one that the receiver rejects. Then
  // calls `finish_request` with `result`, unless one fails. It also runs on the
  // client's thread.
  void post_bodies(const Bodies& bodies, size_t index, const Result& result,
                   const std::function<void(const Result&)>& finish_request);

 private:
  const WebhookConfig config_;
  const cluster::TokenKey token_key_;
  std::unique_ptr<http::AsyncClient> client_;
};

// Posts a replica's events to the webhook. It runs on the thread of `loop`, which outlives it.
class WebhookSender {
 public:
  explicit WebhookSender(io::EventLoop& loop) : loop_(loop) {}

  // Requests in progress continue at their own target. `target` is null without a webhook.
  void set_target(std::shared_ptr<WebhookTarget> target);
  // Reports the finished requests to `replica`, and starts new ones. Call it after each iteration
  // of the loop, which a finished request ends.
  void exchange_batches(TimePoint now, directory::Replica& replica, WebhookStatus& status);
  // For a replica that is replaced.
  void discard_requests() { requests_.clear(); }

 private:
  // Paces either the first attempts or the repetitions, so that an event that the receiver always
  // rejects delays no first attempt.
  struct Pacer {
    // Not zero while these requests fail.
    Duration retry_delay{};
    // No request starts before it.
    TimePoint request_time;
  };

  struct Request {
    directory::EventBatch batch;
    Pacer* pacer = nullptr;
    std::shared_ptr<WebhookTarget> target;
    std::future<WebhookTarget::Result> result;
  };

  void finish_request(TimePoint now, Request& request, directory::Replica& replica,
                      WebhookStatus& status);
  bool may_start_request(TimePoint now, const Pacer& pacer) const;
  void start_request(directory::EventBatch batch, Pacer& pacer);

  io::EventLoop& loop_;
  std::shared_ptr<WebhookTarget> target_;
  std::vector<Request> requests_;
  Pacer first_attempts_;
  Pacer repetitions_;
  LiveKitWebhookFormatter livekit_formatter_;
};

}  // namespace listcast::backend
