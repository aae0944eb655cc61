#include "lab/load/participant.h"

#include <utility>

#include "lab/load/browser_client.h"
#include "lab/load/call_client.h"
#include "link/endpoint.h"

namespace listcast::lab {
namespace {

// About what a 512 KiB receive buffer holds.
constexpr size_t kSocketBufferDatagramCount = 256;
// In calls of handle_timeout. An update reads memory that the event has not used.
constexpr uint32_t kWorkingSetUpdateInterval = 16;

}  // namespace

Participant::Participant(ThreadContext& context, const PlannedParticipant& plan,
                         ParticipantSlot slot, uint32_t owner_index, HomeLink& link)
    : context_(context),
      plan_(plan),
      network_(context, plan, slot, owner_index,
               estimate_packet_rate(context.machine.scenario.media[plan.media_profile]) > 0, link) {
  context.events.record_event(history::Participant{plan.index, plan.site, plan.media_profile,
                                                   plan.home_link_class, plan.uses_webrtc});
}

void Participant::start_browser(std::function<void()> wake_participant) {
  browser_network_ =
      std::make_unique<BrowserNetwork>(context_, plan_, network_, std::move(wake_participant));
}

void Participant::join_call(const CallReference& call) {
  if (state_ == State::kPaused)
    deferred_operations_.emplace_back([this, call] { join_call(call); });
  if (state_ != State::kRunning) return;
  if (clients_.empty() || clients_.back()->get_call_index() != call.index) {
    if (browser_network_) {
      clients_.push_back(std::make_unique<BrowserClient>(context_, plan_, call, *browser_network_));
    } else {
      clients_.push_back(std::make_unique<CallClient>(context_, plan_, call, network_));
    }
  }
  clients_.back()->join_call();
}

void Participant::run_operation(const Operation& operation) {
  if (state_ == State::kPaused) {
    deferred_operations_.emplace_back([this, operation] { run_operation(operation); });
  } else if (!clients_.empty()) {
    operation(*clients_.back());
  }
}

void Participant::pause_process() {
  if (state_ == State::kRunning) state_ = State::kPaused;
}

void Participant::resume_process() {
  if (state_ != State::kPaused) return;
  state_ = State::kRunning;
  for (const auto& client : clients_) client->skip_missed_media();
  for (Datagram& datagram : std::exchange(socket_buffer_, {})) handle_datagram(datagram);
  for (const auto& operation : std::exchange(deferred_operations_, {})) operation();
}

void Participant::kill_process() {
  state_ = State::kKilled;
  clients_.clear();
  deferred_operations_.clear();
  socket_buffer_.clear();
}

void Participant::kill_process_silently() {
  if (browser_network_) browser_network_->silence_connections();
  kill_process();
}

void Participant::restart_process() {
  kill_process();
  network_.rebind_nat(/*changes_address=*/false);
  state_ = State::kRunning;
}

void Participant::update_media() {
  for (const auto& client : clients_) client->update_media();
}

void Participant::handle_datagram(Datagram& datagram) {
  if (state_ == State::kPaused) {
    if (socket_buffer_.size() == kSocketBufferDatagramCount)
      return network_.count_socket_overflow(datagram);
    socket_buffer_.push_back(datagram);
  }
  if (state_ != State::kRunning || clients_.empty()) return;
  context_.current_source = datagram.source_endpoint;
  for (size_t i = 0; i + 1 < clients_.size(); ++i) {
    // A core may decrypt in place.
    Datagram copy = datagram;
    clients_[i]->handle_datagram(copy);
  }
  clients_.back()->handle_datagram(datagram);
  context_.current_source = kNoEndpoint;
}

void Participant::handle_timeout() {
  for (Datagram* datagram : received_datagrams_) {
    context_.thread.record_lateness(context_.now - datagram->due_time);
    handle_datagram(*datagram);
    context_.thread.get_delay_line().release_datagram(*datagram);
  }
  received_datagrams_.clear();
  network_.handle_timeout();
  if (browser_network_) browser_network_->handle_timeout();
  if (state_ != State::kRunning) return;
  for (const auto& client : clients_) client->handle_timeout();
  if (!has_media() && !clients_.empty()) update_working_sets();
}

void Participant::update_working_sets() {
  directory_deadline_ = clients_.back()->get_directory_deadline();
  if (timeout_count_++ % kWorkingSetUpdateInterval != 0) return;
  for (WorkingSet* set : {&working_sets_.common, &working_sets_.relay, &working_sets_.directory})
    set->clear();
  network_.add_to_working_set(working_sets_.common);
  working_sets_.common.add_elements(clients_);
  clients_.back()->add_to_working_sets(working_sets_);
}

const WorkingSet& Participant::select_working_set() const {
  const bool uses_directory =
      received_datagrams_.empty()
          ? context_.now >= directory_deadline_
          : link::get_channel(received_datagrams_[0]->get_bytes()) == link::Channel::kDirectory;
  return uses_directory ? working_sets_.directory : working_sets_.relay;
}

void Participant::prefetch_working_set_lists() const {
  working_sets_.common.prefetch_list();
  select_working_set().prefetch_list();
}

void Participant::prefetch_working_sets() const {
  working_sets_.common.prefetch();
  select_working_set().prefetch();
}

TimePoint Participant::get_next_deadline() const {
  TimePoint deadline = network_.get_next_deadline();
  if (browser_network_) deadline = std::min(deadline, browser_network_->get_next_deadline());
  if (state_ != State::kRunning) return deadline;
  for (const auto& client : clients_) deadline = std::min(deadline, client->get_next_deadline());
  return deadline;
}

}  // namespace listcast::lab
