#include "gateway/whip/whip_resource.h"

#include <nlohmann/json.hpp>
#include <utility>

namespace listcast::gateway {
namespace {

http::HttpResponse make_unsaved_response() {
  return http::make_json_response(
      {{"error", "no directory majority has confirmed the leave"}, {"code", "outcome_unknown"}},
      503);
}

}  // namespace

void WhipResource::add_deletion(http::Responder respond) {
  const std::lock_guard lock(mutex_);
  if (const auto previous = std::exchange(respond_, std::move(respond)))
    previous(make_unsaved_response());
  send_response();
}

void WhipResource::finish_session(State state) {
  const std::lock_guard lock(mutex_);
  if (state_ == State::kActive) state_ = state;
  send_response();
}

bool WhipResource::is_active() const {
  const std::lock_guard lock(mutex_);
  return state_ == State::kActive;
}

bool WhipResource::has_responded() const {
  const std::lock_guard lock(mutex_);
  return has_responded_;
}

void WhipResource::send_response() {
  if (state_ == State::kActive || !respond_) return;
  has_responded_ = std::exchange(respond_, nullptr)(
      state_ == State::kDeleted ? http::HttpResponse{} : make_unsaved_response());
}

}  // namespace listcast::gateway
