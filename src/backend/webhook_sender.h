#pragma once

#include <future>

#include "backend/backend_file.h"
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

// Posts a replica's events to the webhook. It runs on the thread of `loop`, which outlives it.
class WebhookSender {
 public:
  // Throws std::runtime_error if the CA file cannot be loaded.
  WebhookSender(WebhookConfig config, cluster::TokenKey token_key, io::EventLoop& loop);

  ~WebhookSender() { client_->stop(); }

  // Reports the finished requests to `replica`, and starts new ones. Call it after each iteration
  // of the loop, which a finished request ends.
  void exchange_batches(TimePoint now, directory::Replica& replica, WebhookStatus& status);
  // Returns the unfinished batches to `replica`. Only the destructor may follow.
  void cancel_requests(TimePoint now, directory::Replica& replica);

 private:
  struct Request {
    directory::EventBatch batch;
    // The error, or an empty string.
    std::future<std::string> result;
  };

  using Bodies = std::shared_ptr<const std::vector<std::string>>;

  void start_request(directory::EventBatch batch);
  // Posts the bodies from `index` on, in order, until one fails. It also runs on the client's
  // thread.
  void post_bodies(const Bodies& bodies, size_t index,
                   const http::AsyncClient::ErrorHandler& finish_request);

  const WebhookConfig config_;
  const cluster::TokenKey token_key_;
  io::EventLoop& loop_;
  std::vector<Request> requests_;
  // Not zero while the receiver fails.
  Duration retry_delay_{};
  // No request starts before it.
  TimePoint request_time_;
  std::unique_ptr<http::AsyncClient> client_;
};

}  // namespace listcast::backend
