#include "lab/load/generator_thread.h"

#include <utility>

namespace listcast::lab {
namespace {

// Several sockets multiply the receive buffer, and give a NAT other ports to rebind to.
constexpr size_t kSharedSocketCount = 6;
// A client core with its sessions and its events from the setup.
constexpr size_t kClientMemorySize = 80 * 1024;
// Within the history format's limit of 100 ms.
constexpr Duration kLoadSampleInterval = 50ms;
// Participants without media get this much of each tick, so that a burst of handshakes makes only
// themselves late.
constexpr Duration kBackgroundTimeSlice = 400us;
// Bounds how often all participants of a thread are listed.
constexpr Duration kUplinkLossDuration = 5s;

Duration get_poll_interval(const MachineContext& machine) {
  if (!machine.layout.has_participants()) return kUnusedPollInterval;
  Duration interval = 1ms;
  for (const HomeLinkClass& link_class : machine.scenario.home_links.classes) {
    interval = std::min(interval, from_seconds(link_class.delay_ms / 1000));
  }
  return std::max<Duration>(interval, 250us);
}

uint64_t get_thread_seed(const MachineContext& machine, size_t thread_index) {
  return emulation::FastRandom(machine.scenario.seed,
                               machine.layout.machines.own_index << 16 | thread_index)();
}

std::string get_file_name(const MachineContext& machine, size_t thread_index) {
  return "machine" + std::to_string(machine.layout.machines.own_index) + "-generator" +
         std::to_string(thread_index);
}

}  // namespace

GeneratorThread::GeneratorThread(MachineContext& machine, const GeneratorOptions& options,
                                 size_t thread_index)
    : EmulatorThread(machine.platform, get_poll_interval(machine), options.uses_gro,
                     emulation::FastRandom(get_thread_seed(machine, thread_index), 0)),
      context_{machine,
               *this,
               {options.history_directory, get_file_name(machine, thread_index)},
               {options.history_directory, get_file_name(machine, thread_index)},
               SeededRandom(get_thread_seed(machine, thread_index)),
               std::vector<Counter>(machine.layout.nodes.size())} {
  // The nodes need the CPU time that shorter ticks would cost.
  if (has_many_nodes(machine.layout) && machine.platform.has_real_time())
    set_min_tick_interval(kBackgroundTimeSlice);
  for (size_t i = 0; i < kSharedSocketCount && !machine.layout.machines.is_distributed(); ++i) {
    context_.shared_sockets.push_back(get_sockets().open_socket(SocketAddress::from_ipv4(0, 0), 0));
  }
}

void GeneratorThread::add_participant(const PlannedParticipant& plan, ParticipantSlot slot,
                                      ParticipantSlot link_slot) {
  post_task([=, this] {
    HomeLink& link = link_slot.index == slot.index
                         ? home_links_.emplace_back(context_.machine.scenario, plan)
                         : participants_by_slot_[link_slot.index]->get_network().get_home_link();
    participants_by_slot_.resize(slot.index + 1);
    participants_by_slot_[slot.index] =
        &participants_.emplace_back(context_, plan, slot, participants_.size(), link);
    if (!plan.uses_webrtc) return;
    participants_.back().start_browser(
        [this, slot] { command_participant(slot, &Participant::handle_timeout); });
  });
}

void GeneratorThread::command_participant(ParticipantSlot slot,
                                          std::function<void(Participant&)> command) {
  post_task([this, slot, command = std::move(command)] {
    Participant& participant = *participants_by_slot_[slot.index];
    context_.now = read_clock();
    command(participant);
    advance_timer(participant, participant.get_next_deadline());
  });
}

void GeneratorThread::reserve_memory(size_t client_count) {
  post_task([client_count] {
    // Larger blocks would come from an arena that the threads share.
    const Bytes block(1 << 20, 1);
    const std::vector<Bytes> blocks(client_count * kClientMemorySize / block.size(), block);
  });
}

void GeneratorThread::start_media(TimePoint origin) {
  post_task([this, origin] {
    context_.origin = origin;
    context_.events.set_origin(origin);
    media_start_time_ = read_clock();
    setup_datagram_count_ = count_datagrams();
    set_media_running(true);
  });
}

void GeneratorThread::stop_media() {
  post_task([this] { set_media_running(false); });
}

void GeneratorThread::emulate_host_stall(Duration duration, double utilization) {
  post_task([=, this] {
    if (!modeled_cpu_) {
      modeled_cpu_ = {
          from_seconds(utilization * to_seconds(read_clock() - media_start_time_) /
                       std::max<uint64_t>(count_datagrams() - setup_datagram_count_, 1))};
    }
    modeled_cpu_->busy_end_time = read_clock() + duration;
  });
}

void GeneratorThread::set_media_running(bool is_running) {
  context_.is_media_running = is_running;
  for (Participant& participant : participants_) {
    if (!participant.has_media()) continue;
    context_.now = read_clock();
    participant.update_media();
    advance_timer(participant, participant.get_next_deadline());
  }
}

void GeneratorThread::flush_history() {
  context_.events.flush_events();
  context_.media.flush();
}

void GeneratorThread::handle_received_datagram(const ReceivedDatagram& datagram) {
  const std::optional<ParticipantSlot> slot =
      context_.machine.addresses.find_slot(datagram.destination);
  if (!slot || slot->index >= participants_by_slot_.size() || !participants_by_slot_[slot->index]) {
    return;
  }
  Participant& participant = *participants_by_slot_[slot->index];
  prefetch_object(participant);
  participant.get_network().handle_received_datagram(datagram);
  advance_timer(participant, participant.get_network().get_next_deadline());
}

void GeneratorThread::handle_due_datagram(TimePoint now, Datagram& datagram) {
  context_.now = now;
  Participant& participant = participants_[datagram.owner_index];
  prefetch_object(participant);
  if (datagram.stage == Datagram::Stage::kBeforeParticipant && !participant.has_media() &&
      !modeled_cpu_) {
    participant.enqueue_datagram(datagram);
    return advance_timer(participant, datagram.due_time);
  }
  record_lateness(now - datagram.due_time);
  if (datagram.stage == Datagram::Stage::kBeforeHomeLink) {
    participant.get_network().handle_arrived_datagram(datagram);
    get_delay_line().release_datagram(datagram);
    // Reading the client's deadline would load its state into the cache.
    return advance_timer(participant, participant.get_network().get_next_deadline());
  }
  if (modeled_cpu_) {
    modeled_cpu_->backlog.push_back(datagram);
  } else {
    participant.handle_datagram(datagram);
  }
  get_delay_line().release_datagram(datagram);
  advance_timer(participant, participant.get_next_deadline());
}

// A deadline that moved later is left in the heap; the early timeout does nothing.
void GeneratorThread::advance_timer(Participant& participant, TimePoint deadline) {
  link::TimerHeap<Participant>& timers = participant.has_media() ? timers_ : background_timers_;
  if (deadline < timers.get_deadline(participant)) timers.schedule(participant, deadline);
}

TimePoint GeneratorThread::run_timers() {
  if (context_.now = read_clock(); context_.now >= load_sample_time_) record_load_samples();
  if (modeled_cpu_) return run_modeled_cpu(*modeled_cpu_);
  run_due_timers(timers_, Duration::max());
  run_due_timers(background_timers_, kBackgroundTimeSlice);
  return std::min(timers_.get_earliest_deadline(), background_timers_.get_earliest_deadline());
}

void GeneratorThread::run_due_timers(link::TimerHeap<Participant>& timers, Duration time_slice) {
  const TimePoint start_time = context_.now = read_clock();
  while (timers.get_earliest_deadline() <= start_time && context_.now - start_time < time_slice) {
    if (&timers == &background_timers_) prefetch_background_participants();
    run_earliest_timer(timers);
    context_.now = read_clock();
  }
}

// Each step needs the previous one's result, so those of the next participant overlap with them.
void GeneratorThread::prefetch_background_participants() const {
  const Participant& participant = background_timers_.get_earliest_item();
  const Participant* next = background_timers_.find_second_due_item(context_.now);
  prefetch_object(participant);
  if (next != nullptr) prefetch_object(*next);
  participant.prefetch_working_set_lists();
  participant.prefetch_working_sets();
  if (next != nullptr) next->prefetch_working_set_lists();
}

void GeneratorThread::run_earliest_timer(link::TimerHeap<Participant>& timers) {
  Participant& participant = timers.get_earliest_item();
  participant.handle_timeout();
  timers.schedule(participant, std::max(participant.get_next_deadline(), context_.now + 1ns));
}

// Due timers run before the backlog, as in a process that reads one batch between its timers.
TimePoint GeneratorThread::run_modeled_cpu(ModeledCpu& cpu) {
  if (std::exchange(cpu.is_idle, false))
    cpu.busy_end_time = std::max(cpu.busy_end_time, context_.now);
  while (cpu.busy_end_time <= context_.now) {
    const uint64_t previous_sent_count = context_.sent_datagram_count;
    link::TimerHeap<Participant>& timers =
        timers_.get_earliest_deadline() <= background_timers_.get_earliest_deadline()
            ? timers_
            : background_timers_;
    if (timers.get_earliest_deadline() <= context_.now) {
      run_earliest_timer(timers);
    } else if (!cpu.backlog.empty()) {
      Participant& participant = participants_[cpu.backlog.front().owner_index];
      participant.handle_datagram(cpu.backlog.front());
      advance_timer(participant, participant.get_next_deadline());
      cpu.backlog.pop_front();
      cpu.busy_end_time += cpu.time_per_datagram;
    } else {
      cpu.is_idle = true;
      return timers.get_earliest_deadline();
    }
    cpu.busy_end_time += cpu.time_per_datagram *
                         static_cast<int64_t>(context_.sent_datagram_count - previous_sent_count);
  }
  return cpu.busy_end_time;
}

// No emulator sees what a relay receives, so every uplink counts as lossy while a downlink is.
void GeneratorThread::record_network_loss() {
  const TimePoint now = context_.now;
  history::ObservedLoss downlinks{to_event_time(now),
                                  to_event_time(load_sample_time_ - kLoadSampleInterval)};
  for (const uint32_t participant : std::exchange(context_.lossy_participants, {})) {
    downlinks.hops.push_back({history::HopKind::kDownlink, participant});
  }
  if (now >= uplink_loss_end_time_) {
    uplink_loss_end_time_ = now + kUplinkLossDuration;
    history::ObservedLoss uplinks{to_event_time(uplink_loss_end_time_), downlinks.from_ns};
    for (const Participant& participant : participants_) {
      uplinks.hops.push_back({history::HopKind::kUplink, participant.get_index()});
    }
    context_.events.record_event(std::move(uplinks));
  }
  context_.events.record_event(std::move(downlinks));
}

void GeneratorThread::record_load_samples() {
  if (!context_.lossy_participants.empty()) record_network_loss();
  load_sample_time_ = context_.now + kLoadSampleInterval;
  const int64_t time_ns = to_event_time(context_.now);
  if (const uint64_t count = std::exchange(context_.directory_request_count, 0)) {
    context_.events.record_event(history::DirectoryLoad{time_ns, count});
  }
  if (const uint64_t count = count_datagrams() - sampled_datagram_count_) {
    sampled_datagram_count_ += count;
    context_.events.record_event(history::ClientLoad{time_ns, count});
  }
}

}  // namespace listcast::lab
