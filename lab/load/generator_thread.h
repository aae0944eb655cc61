#pragma once

#include <deque>

#include "lab/load/participant.h"

namespace listcast::lab {

struct GeneratorOptions {
  size_t thread_count = 1;
  // Receives with UDP GRO, which makes a relay's batches cheaper than plain sockets do.
  bool uses_gro = false;
  std::filesystem::path history_directory;
  // An estimate for this machine over the whole run.
  size_t client_count = 0;
  // Sends audio on two paths at all times.
  bool duplicates_audio = false;
};

// Runs some of the machine's participants, with their home links.
class GeneratorThread final : public EmulatorThread {
 public:
  GeneratorThread(MachineContext& machine, const GeneratorOptions& options, size_t thread_index);

  // These functions can be called from any thread. The participant uses the home link of the one in
  // `link_slot`, which is its own slot or that of an earlier participant of this thread.
  void add_participant(const PlannedParticipant& plan, ParticipantSlot slot,
                       ParticipantSlot link_slot);
  void command_participant(ParticipantSlot slot, std::function<void(Participant&)> command);
  // Makes the allocator map memory for `client_count` more clients now, instead of during the run.
  void reserve_memory(size_t client_count);
  void start_media(TimePoint origin);
  void stop_media();
  // Stops the participants for `duration`, while their links keep running. From then on they share
  // a modeled CPU, which their mean datagram rate so far would keep `utilization` busy.
  void emulate_host_stall(Duration duration, double utilization);
  uint32_t get_node_load(EndpointIndex node) const { return context_.node_loads[node].get_value(); }
  uint32_t get_saved_join_count() const { return context_.saved_join_count.get_value(); }

  // Called after stop_thread.
  void flush_history();

 private:
  struct ModeledCpu {
    // Sent or received.
    Duration time_per_datagram;
    TimePoint busy_end_time;
    bool is_idle = false;
    // What the participants' sockets hold.
    std::deque<Datagram> backlog;
  };

  void handle_received_datagram(const ReceivedDatagram& datagram) override;
  void handle_due_datagram(TimePoint now, Datagram& datagram) override;
  TimePoint run_timers() override;

  void set_media_running(bool is_running);
  void advance_timer(Participant& participant, TimePoint deadline);
  void run_due_timers(link::TimerHeap<Participant>& timers, Duration time_slice);
  void prefetch_background_participants() const;
  void run_earliest_timer(link::TimerHeap<Participant>& timers);
  TimePoint run_modeled_cpu(ModeledCpu& cpu);
  uint64_t count_datagrams() const {
    return context_.sent_datagram_count + context_.received_datagram_count;
  }
  void record_load_samples();
  void record_network_loss();

  ThreadContext context_;
  std::deque<HomeLink> home_links_;
  std::deque<Participant> participants_;
  // Null for the slots of other threads.
  std::vector<Participant*> participants_by_slot_;
  link::TimerHeap<Participant> timers_;
  // Those of participants without media.
  link::TimerHeap<Participant> background_timers_;
  TimePoint load_sample_time_;
  uint64_t sampled_datagram_count_ = 0;
  TimePoint uplink_loss_end_time_;
  TimePoint media_start_time_;
  uint64_t setup_datagram_count_ = 0;
  std::optional<ModeledCpu> modeled_cpu_;
};

}  // namespace listcast::lab
