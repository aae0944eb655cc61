#include "io/child_process.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "io/process_resources.h"
#include "io/signal_reader.h"
#include "io/udp_socket.h"

namespace listcast::io {
namespace {

constexpr Duration kTimeout = 30s;

class ChildProcessTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(log_file_); }

  SpawnOptions make_script(const std::string& script) const {
    return {.arguments = {"/bin/sh", "-c", script}, .log_file = log_file_};
  }

  std::string read_log() const {
    std::ifstream file(log_file_);
    return {std::istreambuf_iterator<char>(file), {}};
  }

 private:
  std::filesystem::path log_file_ =
      testing::TempDir() + "child-process-" + std::to_string(getpid());
};

TEST_F(ChildProcessTest, AppendsBothStreamsToTheLogAndReturnsTheExitCode) {
  SpawnOptions options = make_script("echo $HOME; echo error >&2; exit 7");
  options.environment = {{"HOME", "replaced"}};
  EXPECT_EQ(ChildProcess(options).wait_for_exit(kTimeout), 7);
  EXPECT_EQ(ChildProcess(options).wait_for_exit(kTimeout), 7);
  EXPECT_EQ(read_log(), "replaced\nerror\nreplaced\nerror\n");
}

TEST_F(ChildProcessTest, NamesAProgramThatCannotBeExecuted) {
  EXPECT_THAT([] { ChildProcess({.arguments = {"/no/such/program"}}); },
              testing::ThrowsMessage<std::system_error>(
                  testing::HasSubstr("/no/such/program: No such file")));
}

TEST_F(ChildProcessTest, DoesNotInheritBlockedSignals) {
  const SignalReader signals({SIGUSR1});
  ChildProcess child({.arguments = {"/bin/sleep", "600"}});
  EXPECT_EQ(child.wait_for_exit(10ms), std::nullopt);
  child.send_signal(SIGUSR1);
  EXPECT_EQ(child.wait_for_exit(kTimeout), 128 + SIGUSR1);
}

TEST_F(ChildProcessTest, DoesNotInheritDescriptors) {
  const FileDescriptor descriptor(::open("/dev/null", O_RDONLY));
  const std::string script = "test -e /proc/$$/fd/" + std::to_string(descriptor.get());
  EXPECT_EQ(ChildProcess(make_script(script)).wait_for_exit(kTimeout), 1);
}

// execve closes descriptors in ascending order. The socket's comes long after that of the pipe
// whose end the parent waits for.
TEST_F(ChildProcessTest, PortIsFreeOnceTheParentHasClosedIt) {
  const size_t descriptor_count = std::min<size_t>(raise_descriptor_limit() - 100, 10'000);
  std::vector<FileDescriptor> descriptors;
  descriptors.reserve(descriptor_count);
  while (descriptors.size() < descriptor_count) descriptors.emplace_back(::dup(STDERR_FILENO));
  for (int attempt = 0; attempt < 100; ++attempt) {
    std::optional<UdpSocket> socket(SocketAddress::from_ipv4(0x7f000001, 0));
    const SocketAddress address = socket->get_local_address();
    for (const size_t index : {0, 1}) descriptors[index] = FileDescriptor();
    const ChildProcess child({.arguments = {"/bin/sleep", "600"}, .nice_increment = 19});
    socket.reset();
    for (const size_t index : {0, 1}) descriptors[index] = FileDescriptor(::dup(STDERR_FILENO));
    ASSERT_NO_THROW(socket.emplace(address)) << "attempt " << attempt;
  }
}

TEST_F(ChildProcessTest, RunsAtIdlePriorityOnRequest) {
  const ChildProcess child({.arguments = {"/bin/sleep", "600"}, .has_idle_priority = true});
  EXPECT_EQ(::sched_getscheduler(child.get_pid()), SCHED_IDLE);
}

TEST_F(ChildProcessTest, StopKillsAChildThatIgnoresTheSignal) {
  ChildProcess child(make_script("trap '' TERM; echo started; exec sleep 600"));
  while (read_log().empty()) ASSERT_EQ(child.wait_for_exit(1ms), std::nullopt);
  EXPECT_EQ(child.stop_process(SIGTERM, 20ms), 128 + SIGKILL);
}

TEST_F(ChildProcessTest, DestructorKillsAndReapsTheChild) {
  const pid_t pid = ChildProcess({.arguments = {"/bin/sleep", "600"}}).get_pid();
  EXPECT_EQ(::kill(pid, 0), -1);
}

TEST_F(ChildProcessTest, ChildDiesWithTheThreadThatSpawnedIt) {
  std::optional<ChildProcess> child;
  std::thread([&] { child.emplace(SpawnOptions{.arguments = {"/bin/sleep", "600"}}); }).join();
  EXPECT_EQ(child->wait_for_exit(kTimeout), 128 + SIGKILL);
}

}  // namespace
}  // namespace listcast::io
