#include "io/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <string_view>

#include "io/clock.h"

namespace listcast::io {
namespace {

std::vector<std::string> merge_environment(const std::map<std::string, std::string>& overrides) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (!overrides.contains(std::string(text.substr(0, text.find('=')))))
      entries.emplace_back(text);
  }
  for (const auto& [name, value] : overrides) {
    entries.emplace_back(name).append("=").append(value);
  }
  return entries;
}

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Everything that the child needs, prepared before vfork because the child must not allocate.
struct ExecutionPlan {
  pid_t parent_pid = 0;
  char* const* arguments = nullptr;
  char* const* environment = nullptr;
  int log_descriptor = -1;
  const cpu_set_t* cpus = nullptr;
  int nice_value = 0;
  bool has_idle_priority = false;
};

// Returns only on failure, with errno set.
void execute_plan(const ExecutionPlan& plan, int error_descriptor) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) < 0 || ::getppid() != plan.parent_pid) return;
  // A terminal's SIGINT then reaches only the parent, which decides how its children stop.
  if (::setpgid(0, 0) < 0) return;
  if (plan.cpus != nullptr && ::sched_setaffinity(0, sizeof(cpu_set_t), plan.cpus) < 0) return;
  if (::setpriority(PRIO_PROCESS, 0, plan.nice_value) < 0) return;
  if (plan.log_descriptor >= 0 && (::dup2(plan.log_descriptor, STDOUT_FILENO) < 0 ||
                                   ::dup2(plan.log_descriptor, STDERR_FILENO) < 0)) {
    return;
  }
  // execve would resume the parent before it releases these files, so a socket that the parent
  // closes next would stay bound for as long as this child waits for a CPU.
  ::close_range(STDERR_FILENO + 1, error_descriptor - 1, 0);
  ::close_range(std::max(error_descriptor, STDERR_FILENO) + 1, ~0U, 0);
  // Ignored signals survive execve; a shell ignores SIGINT in its background jobs.
  for (const int signal_number : {SIGHUP, SIGINT, SIGPIPE, SIGTERM}) {
    std::signal(signal_number, SIG_DFL);
  }
  sigset_t empty_mask;
  ::sigemptyset(&empty_mask);
  ::sigprocmask(SIG_SETMASK, &empty_mask, nullptr);
  const sched_param parameters{};
  if (plan.has_idle_priority && ::sched_setscheduler(0, SCHED_IDLE, &parameters) < 0) return;
  ::execve(plan.arguments[0], plan.arguments, plan.environment);
}

// Uses vfork, because fork would stall every thread of a large parent while it copies page tables.
// Not inlined, so that the child overwrites no variable of the caller.
[[gnu::noinline]] pid_t start_child(const ExecutionPlan& plan, int error_descriptor) {
  const pid_t pid = ::vfork();
  if (pid != 0) return pid;
  execute_plan(plan, error_descriptor);
  ::_exit(::write(error_descriptor, &errno, sizeof(errno)) < 0 ? 126 : 127);
}

int reap_child(pid_t pid) {
  int status = 0;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

}  // namespace

ChildProcess::ChildProcess(const SpawnOptions& options) {
  const std::string operation = "execute " + options.arguments.at(0);
  const std::vector<std::string> environment = merge_environment(options.environment);
  const std::vector<char*> argument_pointers = make_pointer_array(options.arguments);
  const std::vector<char*> environment_pointers = make_pointer_array(environment);
  FileDescriptor log;
  if (!options.log_file.empty()) {
    log = FileDescriptor(check_system_call(
        ::open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
        "open " + options.log_file.string()));
  }
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  for (const int cpu : options.cpus) CPU_SET(cpu, &cpus);
  const ExecutionPlan plan{::getpid(),
                           argument_pointers.data(),
                           environment_pointers.data(),
                           log.get(),
                           options.cpus.empty() ? nullptr : &cpus,
                           ::getpriority(PRIO_PROCESS, 0) + options.nice_increment,
                           options.has_idle_priority};

  // The child writes errno to this pipe if it fails; a successful execve closes it.
  std::array<int, 2> pipe_ends{};
  check_system_call(::pipe2(pipe_ends.data(), O_CLOEXEC), operation);
  const FileDescriptor error_reader(pipe_ends[0]);
  FileDescriptor error_writer(pipe_ends[1]);

  pid_ = check_system_call(start_child(plan, error_writer.get()), operation);
  error_writer = FileDescriptor();
  int error_number = 0;
  while (::read(error_reader.get(), &error_number, sizeof(error_number)) < 0 && errno == EINTR) {
  }
  if (error_number == 0) {
    descriptor_ = FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
    if (descriptor_.get() >= 0) return;
    error_number = errno;
  }
  ::kill(pid_, SIGKILL);
  reap_child(pid_);
  throw std::system_error(error_number, std::generic_category(), operation);
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept {
  *this = std::move(other);
}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(descriptor_, other.descriptor_);
  std::swap(exit_code_, other.exit_code_);
  return *this;
}

ChildProcess::~ChildProcess() {
  if (pid_ < 0 || exit_code_) return;
  ::kill(pid_, SIGKILL);
  reap_child(pid_);
}

void ChildProcess::send_signal(int signal_number) {
  if (pid_ > 0 && !exit_code_) ::kill(pid_, signal_number);
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const TimePoint deadline = read_clock() + timeout;
  while (!exit_code_) {
    const Duration remaining = std::max(deadline - read_clock(), Duration::zero());
    const timespec poll_timeout{remaining / 1s, (remaining % 1s).count()};
    pollfd request{descriptor_.get(), POLLIN, 0};
    const int ready_count = ::ppoll(&request, 1, &poll_timeout, nullptr);
    if (ready_count < 0 && errno == EINTR) continue;
    if (check_system_call(ready_count, "ppoll") == 0) break;
    exit_code_ = reap_child(pid_);
  }
  return exit_code_;
}

int ChildProcess::stop_process(int signal_number, Duration timeout) {
  send_signal(signal_number);
  // A stopped child handles no signal until it continues.
  send_signal(SIGCONT);
  if (const std::optional<int> exit_code = wait_for_exit(timeout)) return *exit_code;
  send_signal(SIGKILL);
  return exit_code_.emplace(reap_child(pid_));
}

std::filesystem::path get_executable_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

}  // namespace listcast::io
