#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>
#include <vector>

#include "lab/load/browser_network.h"
#include "lab/load/client.h"
#include "lab/load/home_network.h"
#include "link/timer_heap.h"

namespace listcast::lab {

// One emulated client process with its home network. Every function uses ThreadContext::now.
class Participant {
 public:
  using Operation = std::function<void(Client&)>;

  Participant(ThreadContext& context, const PlannedParticipant& plan, ParticipantSlot slot,
              uint32_t owner_index, HomeLink& link);

  // Required before a WebRTC participant joins. `wake_participant` is called from another thread,
  // and makes this one run handle_timeout.
  void start_browser(std::function<void()> wake_participant);

  // A paused participant runs these two once it resumes, and a killed one ignores them.
  void join_call(const CallReference& call);
  // Applies `operation` to the client of the call that was joined last.
  void run_operation(const Operation& operation);

  void pause_process();
  void resume_process();
  void kill_process();
  // Its peers see no end of its TCP connections.
  void kill_process_silently();
  // Starts again on a new port, as a member of no call.
  void restart_process();

  uint32_t get_index() const { return plan_.index; }
  bool has_media() const { return network_.has_media(); }
  void update_media();
  HomeNetwork& get_network() { return network_; }

  // Takes a datagram of the stage kBeforeParticipant.
  void handle_datagram(Datagram& datagram);
  // Keeps such a datagram of the delay line until the next handle_timeout.
  void enqueue_datagram(Datagram& datagram) { received_datagrams_.push_back(&datagram); }
  // Like a process, it reads all its input before it runs its timers.
  void handle_timeout();
  TimePoint get_next_deadline() const;

  // Without media, a participant's state leaves the cache between two events. After
  // prefetch_object, these two load in turn what the next handle_timeout probably uses.
  void prefetch_working_set_lists() const;
  void prefetch_working_sets() const;

 private:
  friend class link::TimerHeap<Participant>;

  enum class State : uint8_t { kRunning, kPaused, kKilled };

  const WorkingSet& select_working_set() const;
  void update_working_sets();

  ThreadContext& context_;
  PlannedParticipant plan_;
  HomeNetwork network_;
  // Null for an SDK participant.
  std::unique_ptr<BrowserNetwork> browser_network_;
  State state_ = State::kRunning;
  // The clients of earlier calls remain, to finish their leaves and to expose late deliveries.
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::function<void()>> deferred_operations_;
  // What the kernel would hold for a paused process.
  std::vector<Datagram> socket_buffer_;
  absl::InlinedVector<Datagram*, 2> received_datagrams_;
  IdleWorkingSets working_sets_;
  TimePoint directory_deadline_ = kNever;
  uint32_t timeout_count_ = 0;
  uint32_t timer_id_ = link::kNotScheduled;
};

}  // namespace listcast::lab
