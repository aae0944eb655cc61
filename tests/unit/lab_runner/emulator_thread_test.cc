#include "lab/network/emulator_thread.h"

#include <gtest/gtest.h>

#include <future>

#include "io/clock.h"
#include "lab/network/system_platform.h"

namespace listcast::lab {
namespace {

constexpr uint32_t kBackgroundCount = 5;
constexpr uint32_t kForegroundIndex = 100;

// Each background datagram outlasts the time slice, and the first makes a foreground one due.
class RecordingThread final : public EmulatorThread {
 public:
  explicit RecordingThread(Platform& platform)
      : EmulatorThread(platform, 1ms, /*uses_gro=*/false, emulation::FastRandom(1, 0)) {
    for (uint32_t index = 0; index < kBackgroundCount; ++index) {
      add_due_datagram(get_background_delay_line(), index);
    }
  }

  std::vector<uint32_t> handled_indexes;
  std::promise<void> completion;

 private:
  static void add_due_datagram(DelayLine& delay_line, uint32_t index) {
    Datagram& datagram = delay_line.add_datagram(io::read_clock(), Bytes(1));
    datagram.stage = Datagram::Stage::kBeforeParticipant;
    datagram.owner_index = index;
  }

  void handle_received_datagram(const ReceivedDatagram& /*datagram*/) override {}
  void handle_due_datagram(TimePoint /*now*/, Datagram& datagram) override {
    handled_indexes.push_back(datagram.owner_index);
    std::this_thread::sleep_for(kBackgroundTimeSlice);
    if (datagram.owner_index == 0) add_due_datagram(get_delay_line(), kForegroundIndex);
    if (handled_indexes.size() == kBackgroundCount + 1) completion.set_value();
  }
};

TEST(EmulatorThreadTest, BackgroundDatagramsYieldAndStillCountTowardLateness) {
  SystemPlatform platform;
  RecordingThread thread(platform);
  const std::future<void> completion = thread.completion.get_future();
  thread.begin_measurement();
  thread.start_thread("test");
  completion.wait_for(10s);
  thread.end_measurement();
  thread.stop_thread();
  EXPECT_EQ(thread.handled_indexes, (std::vector<uint32_t>{0, kForegroundIndex, 1, 2, 3, 4}));
  EXPECT_EQ(thread.get_statistics().timed_count, kBackgroundCount + 1);
  EXPECT_GE(thread.get_statistics().get_lateness(1), 1ms);
}

}  // namespace
}  // namespace listcast::lab
