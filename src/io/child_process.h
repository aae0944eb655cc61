#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/file_descriptor.h"

namespace listcast::io {

struct SpawnOptions {
  // arguments[0] is the path of the program.
  std::vector<std::string> arguments;
  // Standard output and error are appended to this file. Empty: both are inherited.
  std::filesystem::path log_file;
  // Added to the parent's environment.
  std::map<std::string, std::string> environment;
  // The CPUs that the child may run on. Empty: inherited.
  std::vector<int> cpus;
  // Added to the nice value that the child inherits.
  int nice_increment = 0;
  // SCHED_IDLE: the child gets only the CPU time that other processes leave, and any of them
  // preempts it at once.
  bool has_idle_priority = false;
};

// A child in its own process group, with no blocked signals and no inherited descriptors. The
// destructor kills and reaps it. The kernel kills it when the *thread* that spawned it exits, so
// spawn from a thread that outlives the child.
class ChildProcess {
 public:
  // Throws std::system_error if the program cannot be executed.
  explicit ChildProcess(const SpawnOptions& options);
  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  // Becomes readable when the child has exited.
  int get_descriptor() const { return descriptor_.get(); }

  // Does nothing once the child has been reaped.
  void send_signal(int signal_number);
  // Reaps the child and returns its exit code, or 128 + the signal that ended it. Returns nothing
  // if it is still running after `timeout`.
  std::optional<int> wait_for_exit(Duration timeout);
  bool is_running() { return !wait_for_exit(0s).has_value(); }
  // Sends `signal_number`, then SIGKILL after `timeout`, and returns as wait_for_exit does.
  int stop_process(int signal_number, Duration timeout);

 private:
  pid_t pid_ = -1;
  FileDescriptor descriptor_;
  std::optional<int> exit_code_;
};

// Returns the path of the running program.
std::filesystem::path get_executable_path();

}  // namespace listcast::io
