// Mutates the plaintext traffic of a simulated cluster: link frames, relay records, directory
// messages and in-band control, each in the state that real traffic has built up.
#include "crypto/aead.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/sim/cluster.h"

namespace listcast::fuzz {
namespace {

// Membership requests begin at time 0.
constexpr sim::SimTime kStartTime = -2s;
constexpr sim::SimTime kEndTime = 800ms;

struct Mutation {
  uint8_t skip_count;  // Datagrams that pass unchanged before this mutation.
  uint8_t kind;
  uint8_t offset;
  uint8_t value;
};

void apply_mutation(const Mutation& mutation, Bytes& datagram) {
  if (datagram.size() <= crypto::kTagSize) return;
  const size_t size = datagram.size() - crypto::kTagSize;
  const size_t offset = (mutation.kind / 32 == 7 ? mutation.offset * 5 : mutation.offset) % size;
  switch (mutation.kind % 4) {
    case 0:
      datagram[offset] = mutation.value;
      break;
    case 1:
      datagram[offset] += mutation.value % 2 == 0 ? 1 : -1;
      break;
    case 2:
      std::fill_n(datagram.begin() + offset, std::min<size_t>(mutation.value % 9, size - offset),
                  0xff);
      break;
    default:
      datagram.resize(offset + (mutation.value % 2 == 0 ? crypto::kTagSize : 0));
  }
}

// The smallest cluster in which every kind of message occurs.
sim::Plan draw_small_plan(sim::World& world) {
  sim::Plan plan = sim::draw_plan(world);
  plan.scenario.sites = {{"s0", "region", 2}, {"s1", "region", 1}};
  plan.scenario.inter_site_one_way_delay_ms = {{0.25, 5}, {5, 0.25}};
  plan.scenario.replica_sites = {0, 0, 1};
  plan.shard_count = 1;
  plan.call_count = 1;
  plan.clients.resize(3, plan.clients.front());
  for (size_t index = 0; index < plan.clients.size(); ++index) {
    plan.clients[index].call = 0;
    plan.clients[index].site = index % 2;
  }
  plan.mean_request_interval = 200ms;
  return plan;
}

// The input is a seed byte and a list of mutations, which repeats until the run ends.
void run_cluster(ByteView input) {
  ByteReader reader(input);
  sim::World world(reader.read<uint8_t>(), false);
  std::vector<Mutation> mutations;
  while (reader.get_remaining_size() >= sizeof(Mutation)) {
    mutations.push_back(reader.read<Mutation>());
  }
  if (mutations.empty()) return;
  const sim::Plan plan = draw_small_plan(world);
  // Every process is overdue at this time, and starts at once.
  world.run_until(kStartTime);
  sim::Cluster cluster(world, plan, sim::DiskDefect::kNone);
  size_t index = 0;
  size_t skipped_count = 0;
  cluster.network.set_rewrite([&](Bytes& datagram) {
    if (skipped_count++ < 4U + mutations[index].skip_count % 64) return;
    apply_mutation(mutations[index], datagram);
    index = (index + 1) % mutations.size();
    skipped_count = 0;
  });
  world.run_until(kEndTime);
}

std::vector<Bytes> make_scripts() {
  SeededRandom random(1);
  std::vector<Bytes> scripts(16, Bytes(1 + 64 * sizeof(Mutation)));
  for (Bytes& script : scripts) random.fill(script);
  return scripts;
}

[[maybe_unused]] const bool kIsRegistered = register_target("cluster", {make_scripts, run_cluster});

}  // namespace
}  // namespace listcast::fuzz
