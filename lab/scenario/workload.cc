#include "lab/scenario/workload.h"

#include <algorithm>
#include <cmath>

#include "emulation/fast_random.h"
#include "topology/topology.h"

namespace listcast::lab {
namespace {

// The lower ones belong to the home link and the media.
constexpr uint64_t kClientKindRandomStream = 3;

double draw_fraction(std::mt19937_64& generator) {
  return static_cast<double>(generator() >> 11) * 0x1p-53;
}

std::vector<size_t> shuffle_values(std::vector<size_t> values, std::mt19937_64& generator) {
  std::ranges::shuffle(values, generator);
  return values;
}

}  // namespace

size_t get_quantile(const Distribution& distribution, double fraction) {
  size_t value = 0;
  for (const Share& entry : distribution) {
    if (entry.share == 0) continue;
    value = entry.value;
    fraction -= entry.share;
    if (fraction < 0) break;
  }
  return value;
}

std::vector<size_t> apportion_values(const Distribution& distribution, size_t count) {
  // Quotas are rounded to fixed point, so that remainders that are equal in decimal tie exactly.
  constexpr int64_t kScale = 1'000'000;
  std::vector<size_t> values;
  std::vector<std::pair<int64_t, size_t>> negated_remainders;
  for (const Share& entry : distribution) {
    const int64_t quota = std::llround(entry.share * static_cast<double>(count) * kScale);
    values.insert(values.end(), quota / kScale, entry.value);
    negated_remainders.emplace_back(-(quota % kScale), entry.value);
  }
  std::ranges::sort(negated_remainders);
  for (const auto& [remainder, value] : negated_remainders) {
    if (values.size() < count) values.push_back(value);
  }
  std::ranges::sort(values);
  return values;
}

// The initial workload has the exact proportions of each distribution, so that a small group
// still gets its one slow link. Later arrivals are independent draws.
Workload::Workload(const Scenario& scenario) : scenario_(&scenario), generator_(scenario.seed) {
  const auto assign_values = [&](const Distribution& distribution, size_t count) {
    return shuffle_values(apportion_values(distribution, count), generator_);
  };
  for (size_t group_index = 0; group_index < scenario.calls.size(); ++group_index) {
    const CallGroup& group = scenario.calls[group_index];
    const size_t first_participant = participants_.size();
    const std::vector<size_t> sizes = assign_values(group.size_distribution, group.count);
    const std::vector<size_t> localities = assign_values(group.site_locality, group.count);
    for (size_t index = 0; index < group.count; ++index) {
      add_call(group_index, sizes[index], static_cast<SiteLocality>(localities[index]));
    }
    const size_t participant_count = participants_.size() - first_participant;
    const std::vector<size_t> profiles = assign_values(group.media_shares, participant_count);
    const std::vector<size_t> classes = assign_values(group.home_link_shares, participant_count);
    for (size_t index = 0; index < participant_count; ++index) {
      participants_[first_participant + index].media_profile = profiles[index];
      participants_[first_participant + index].home_link_class = classes[index];
    }
  }
}

uint32_t Workload::add_call(size_t group) {
  const CallGroup& settings = scenario_->calls[group];
  const size_t size = get_quantile(settings.size_distribution, draw_fraction(generator_));
  const size_t locality = get_quantile(settings.site_locality, draw_fraction(generator_));
  return add_call(group, size, static_cast<SiteLocality>(locality));
}

uint32_t Workload::add_call(size_t group, size_t size, SiteLocality locality) {
  const CallGroup& settings = scenario_->calls[group];
  do {
    last_identifier_ += settings.identifier_stride - last_identifier_ % settings.identifier_stride;
  } while (settings.identifier_hash_share < 1 &&
           topology::hash_call_name(std::to_string(last_identifier_)) * 0x1p-64 >
               settings.identifier_hash_share);
  const auto index = static_cast<uint32_t>(calls_.size());
  calls_.push_back({index, std::to_string(last_identifier_), group,
                    settings.home_site ? *settings.home_site : draw_site(nullptr), locality});
  for (size_t member = 0; member < size; ++member) add_participant(index);
  return index;
}

uint32_t Workload::add_participant(uint32_t call) {
  PlannedCall& planned_call = calls_[call];
  const CallGroup& settings = scenario_->calls[planned_call.group];
  PlannedParticipant participant{static_cast<uint32_t>(participants_.size()), call,
                                 planned_call.home_site};
  if (planned_call.locality != SiteLocality::kSingleSite && draw_fraction(generator_) >= 0.5) {
    const bool is_regional = planned_call.locality == SiteLocality::kSameRegion;
    const size_t site =
        draw_site(is_regional ? &scenario_->sites[planned_call.home_site].region : nullptr);
    if (site < scenario_->sites.size()) participant.site = site;
  }
  participant.media_profile = get_quantile(settings.media_shares, draw_fraction(generator_));
  participant.home_link_class = get_quantile(settings.home_link_shares, draw_fraction(generator_));
  participant.frame_phase = settings.synchronized_frames ? 0 : draw_fraction(generator_);
  participant.seed = generator_();
  // With a draw of its own, webrtc_share changes nothing else of a seed's workload.
  participant.uses_webrtc =
      emulation::FastRandom(participant.seed, kClientKindRandomStream).draw_fraction() <
      settings.webrtc_share;
  planned_call.participants.push_back(participant.index);
  participants_.push_back(participant);
  return participant.index;
}

// Draws by weight among the sites of `region`, or among all. Returns the site count when their
// weights are all 0.
size_t Workload::draw_site(const std::string* region) {
  Distribution weights;
  double total = 0;
  for (size_t index = 0; index < scenario_->sites.size(); ++index) {
    const Site& site = scenario_->sites[index];
    if (region != nullptr && site.region != *region) continue;
    weights.push_back({index, site.participant_weight});
    total += site.participant_weight;
  }
  if (total == 0) return scenario_->sites.size();
  return get_quantile(weights, draw_fraction(generator_) * total);
}

}  // namespace listcast::lab
