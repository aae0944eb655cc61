#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "io/event_loop.h"
#include "listcast/client.h"

namespace listcast::bridge {

struct MemberOptions {
  // LocalMember sets its threading.
  ContextOptions context;
  ClientOptions client;
};

// Receives each event as a JSON object with an "event" member, and as a line of text.
using EventHandler = std::function<void(const nlohmann::json& event, const std::string& text)>;

// The participant of a command-line program. It runs on `loop`.
class LocalMember : protected Listener {
 public:
  // Throws std::invalid_argument for invalid options, and std::system_error.
  LocalMember(io::EventLoop& loop, const MemberOptions& options, EventHandler handle_event);
  ~LocalMember() override;

  // Runs the loop once, at most until `deadline`, and then the member's timers.
  virtual void process_events(TimePoint deadline) = 0;
  // Whether it should leave.
  virtual bool is_finished(TimePoint /*now*/) const { return false; }
  // Reports the "summary" event. Only the leave may follow.
  virtual void finish_work() = 0;

  Context& get_context() { return context_; }
  Client& get_client() { return client_; }
  // Set once the membership has ended without a leave.
  std::optional<RemovalReason> get_removal_reason() const { return removal_reason_; }

 protected:
  io::EventLoop& get_loop() const { return loop_; }
  void report_event(const nlohmann::json& event, const std::string& text) const;
  void report_roster(const RosterInfo& roster) const;
  void report_warning(const std::string& message) const;

 private:
  void on_request_completed(const RequestResult& result) override;
  void on_removed(RemovalReason reason) override { removal_reason_ = reason; }
  // The default writes to standard error, which can block.
  void on_diagnostic(const Diagnostic& diagnostic) override { report_warning(diagnostic.message); }

  io::EventLoop& loop_;
  EventHandler handle_event_;
  std::optional<RemovalReason> removal_reason_;
  Context context_;
  Client client_;
};

}  // namespace listcast::bridge
