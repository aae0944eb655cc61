#include "lab/load/load_generator.h"

namespace listcast::lab {

LoadGenerator::LoadGenerator(Platform& platform, const Scenario& scenario,
                             const ClusterLayout& layout,
                             std::shared_ptr<const topology::Topology> topology,
                             cluster::TokenKey token_key, size_t participant_capacity,
                             const GeneratorOptions& options)
    : addresses_(layout, participant_capacity),
      context_{
          platform,
          scenario,
          layout,
          addresses_,
          std::move(topology),
          std::move(token_key),
          options.duplicates_audio,
          std::ranges::count(scenario.expect, Metric::kUplinkOfferedLoadRatioMax,
                             &Expectation::metric) > 0,
          std::ranges::count(scenario.expect, Metric::kHomeLinkByteRatio, &Expectation::metric) > 0,
          std::vector<std::atomic<uint16_t>>(participant_capacity),
          std::vector<std::atomic<bool>>(participant_capacity),
          std::vector<std::atomic<bool>>(layout.nodes.size())} {
  for (size_t i = 0; i < options.thread_count; ++i) {
    threads_.push_back(std::make_unique<GeneratorThread>(context_, options, i));
  }
  for (const auto& thread : threads_) {
    thread->reserve_memory(options.client_count / options.thread_count);
    thread->start_thread("generator");
  }
}

LoadGenerator::~LoadGenerator() {
  for (const auto& thread : threads_) thread->stop_thread();
}

void LoadGenerator::add_participant(const PlannedParticipant& plan) {
  context_.webrtc_flags[plan.index] = plan.uses_webrtc;
  slots_.push_back(
      addresses_.assign_slot({plan.index, static_cast<uint32_t>(plan.site)}, plan.call));
  std::vector<uint32_t>& users =
      newest_link_users_[{slots_.back().machine, plan.site, plan.home_link_class}];
  if (users.size() ==
      context_.scenario.home_links.classes[plan.home_link_class].participants_per_link) {
    users.clear();
  }
  users.push_back(plan.index);
  link_owners_.push_back(users.front());
  if (!is_local(plan.index)) return;
  get_thread(plan.index).add_participant(plan, slots_.back(), slots_[users.front()]);
}

std::vector<uint32_t> LoadGenerator::list_link_users(
    const std::vector<uint32_t>& participants) const {
  std::vector<bool> is_selected(link_owners_.size());
  for (const uint32_t participant : participants) is_selected[link_owners_[participant]] = true;
  std::vector<uint32_t> users;
  for (uint32_t participant = 0; participant < link_owners_.size(); ++participant) {
    if (is_selected[link_owners_[participant]]) users.push_back(participant);
  }
  return users;
}

void LoadGenerator::command_participant(uint32_t participant,
                                        std::function<void(Participant&)> command) {
  if (!is_local(participant)) return;
  get_thread(participant).command_participant(slots_[participant], std::move(command));
}

bool LoadGenerator::is_local(uint32_t participant) const {
  return slots_[participant].machine == context_.layout.machines.own_index;
}

GeneratorThread& LoadGenerator::get_thread(uint32_t participant) const {
  return *threads_[slots_[link_owners_[participant]].index % threads_.size()];
}

void LoadGenerator::start_media(TimePoint origin) {
  for (const auto& thread : threads_) thread->start_media(origin);
}

void LoadGenerator::stop_media() {
  for (const auto& thread : threads_) thread->stop_media();
}

void LoadGenerator::emulate_host_stall(Duration duration, double utilization) {
  for (const auto& thread : threads_) thread->emulate_host_stall(duration, utilization);
}

void LoadGenerator::finish_run() {
  for (const auto& thread : threads_) thread->stop_thread();
  for (const auto& thread : threads_) {
    thread->check_thread();
    thread->flush_history();
  }
}

std::vector<EmulatorThread*> LoadGenerator::list_threads() const {
  std::vector<EmulatorThread*> threads;
  threads.reserve(threads_.size());
  for (const auto& thread : threads_) threads.push_back(thread.get());
  return threads;
}

uint32_t LoadGenerator::get_saved_join_count() const {
  uint32_t count = 0;
  for (const auto& thread : threads_) count += thread->get_saved_join_count();
  return count;
}

uint32_t LoadGenerator::get_node_load(EndpointIndex node) const {
  uint32_t load = 0;
  for (const auto& thread : threads_) load += thread->get_node_load(node);
  return load;
}

std::optional<EndpointIndex> LoadGenerator::find_attachment(uint32_t participant) const {
  const uint16_t attachment = context_.attachments[participant];
  if (attachment == 0) return {};
  return attachment - 1;
}

}  // namespace listcast::lab
