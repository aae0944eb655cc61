#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "io/child_process.h"
#include "io/clock.h"
#include "io/temporary_directory.h"
#include "lab/nodes/node_disk.h"
#include "lab/nodes/process_cpu.h"
#include "lab/runner/output_directory.h"

namespace listcast::lab {
namespace {

class NodeDiskTest : public ::testing::Test {
 public:
  // Writes `text` at `offset` of the data file in another process, with dd's `conversions`.
  void write_text(const std::string& text, int offset, const std::string& conversions) {
    io::ChildProcess process(
        {{"/bin/sh", "-c", R"(printf %s "$1" | dd of="$2" bs=1 seek="$3" conv="$4" status=none)",
          "sh", text, file, std::to_string(offset), conversions},
         {},
         disk.get_tracking_environment()});
    ASSERT_EQ(process.wait_for_exit(30s), 0);
  }

  std::string read_text() const {
    std::ostringstream text;
    text << std::ifstream(file).rdbuf();
    return text.str();
  }

  io::TemporaryDirectory root;
  NodeDisk disk{root.get_path()};
  std::filesystem::path file = disk.get_data_directory() / "file";
};

TEST_F(NodeDiskTest, DiscardsOnlyWhatWasNotSynced) {
  write_text("durable", 0, "fsync");
  write_text("XXXXXXXX", 4, "notrunc");
  write_text("Y", 2, "noerror");  // Truncates at the offset first.
  ASSERT_EQ(read_text(), "duY");
  disk.discard_unsynced_writes();
  EXPECT_EQ(read_text(), "durable");

  write_text("D", 0, "notrunc");
  write_text("!", 7, "notrunc,fdatasync");
  disk.discard_unsynced_writes();
  EXPECT_EQ(read_text(), "Durable!");
}

TEST_F(NodeDiskTest, RestoresASnapshotAndErases) {
  write_text("old", 0, "fsync");
  disk.save_snapshot("first");
  write_text("new", 0, "fsync");
  disk.restore_snapshot("first");
  EXPECT_EQ(read_text(), "old");
  disk.erase_data();
  EXPECT_TRUE(std::filesystem::is_empty(disk.get_data_directory()));
}

TEST(CpuThrottleTest, CapsABusyProcess) {
  const io::ChildProcess process({{"/bin/sh", "-c", "while :; do :; done"}});
  const CpuThrottle throttle(process.get_pid(), 0.1);
  std::this_thread::sleep_for(200ms);
  const TimePoint start_time = io::read_clock();
  const Duration initial_cpu_time = read_process_cpu_time(process.get_pid());
  std::this_thread::sleep_for(1s);
  const Duration cpu_time = read_process_cpu_time(process.get_pid()) - initial_cpu_time;
  EXPECT_GT(cpu_time, 0ns);
  EXPECT_LT(cpu_time, (io::read_clock() - start_time) / 4);
}

TEST(OutputDirectoryTest, ReplacesOnlyItsOwnFiles) {
  const io::TemporaryDirectory root;
  const std::filesystem::path scenario_file = SCENARIO_DIRECTORY "/reference.json";
  std::filesystem::create_directories(root.get_path() / "foreign/logs/kept");
  EXPECT_THROW(prepare_output_directory(root.get_path() / "foreign", scenario_file),
               std::runtime_error);
  EXPECT_TRUE(std::filesystem::exists(root.get_path() / "foreign/logs/kept"));

  prepare_output_directory(root.get_path() / "own", scenario_file);
  std::filesystem::create_directories(root.get_path() / "own/history/stale");
  prepare_output_directory(root.get_path() / "own", scenario_file);
  EXPECT_TRUE(std::filesystem::is_empty(root.get_path() / "own/history"));
}

}  // namespace
}  // namespace listcast::lab
