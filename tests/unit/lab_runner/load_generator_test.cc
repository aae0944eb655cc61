#include "lab/load/load_generator.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "lab/layout/loopback_block.h"
#include "lab/network/system_platform.h"
#include "lab/nodes/cluster_generation.h"
#include "reference_scenario.h"

namespace listcast::lab {
namespace {

constexpr uint32_t kBackgroundCount = 5;

// The test runs the ticks, and each reading of the clock outlasts the background time slice.
class SteppedPlatform final : public Platform {
 public:
  TimePoint read_clock() const override { return now += 1ms; }
  WallTime read_wall_clock() const override { return system_.read_wall_clock(); }
  void sleep_until(TimePoint /*time*/) override {}
  std::unique_ptr<Sockets> create_sockets(bool uses_gro) override {
    return system_.create_sockets(uses_gro);
  }
  std::unique_ptr<SignalingClient> create_signaling_client() override {
    return system_.create_signaling_client();
  }
  std::jthread start_loop(const std::string& /*name*/, LoopPriority /*priority*/,
                          std::function<TimePoint()> tick) override {
    run_tick = std::move(tick);
    return {};
  }

  mutable TimePoint now{1s};
  std::function<TimePoint()> run_tick;

 private:
  SystemPlatform system_;
};

TEST(LoadGeneratorTest, BackgroundDatagramsYieldAndStillCountTowardLateness) {
  Scenario scenario = load_reference_scenario();
  scenario.media.emplace_back();
  const LoopbackBlock block;
  const ClusterLayout layout = create_cluster_layout(scenario, {}, block.get_first_address(), 1);
  SeededRandom random(1);
  const cluster::GeneratedCluster cluster = generate_lab_cluster(scenario, layout, {}, random);
  const auto history_directory =
      std::filesystem::path(::testing::TempDir()) / std::to_string(SystemRandom()());
  std::filesystem::create_directory(history_directory);
  const absl::Cleanup remove_history = [&] { std::filesystem::remove_all(history_directory); };
  SteppedPlatform platform;
  LoadGenerator generator(
      platform, scenario, layout, std::make_shared<topology::Topology>(cluster.config),
      cluster.keys.token.front(), kBackgroundCount + 1, {.history_directory = history_directory});
  EmulatorThread& thread = *generator.list_threads()[0];
  // The last participant has media, and its datagram is due last.
  for (uint32_t index = 0; index <= kBackgroundCount; ++index) {
    generator.add_participant(
        {.index = index,
         .media_profile = index < kBackgroundCount ? scenario.media.size() - 1 : 0});
    Datagram& datagram = thread.get_delay_line().add_datagram(platform.read_clock(), Bytes(1));
    datagram.stage = Datagram::Stage::kBeforeParticipant;
    datagram.owner_index = index;
  }

  platform.run_tick();
  // A tick publishes the totals of the previous ones.
  for (uint32_t background_count = 1; background_count <= kBackgroundCount; ++background_count) {
    platform.run_tick();
    EXPECT_EQ(thread.read_totals().timed_count, 1 + background_count);
  }
  EXPECT_EQ(thread.read_totals().late_count, 1 + kBackgroundCount);
}

}  // namespace
}  // namespace listcast::lab
