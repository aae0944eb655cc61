#include "lab/nodes/node_process.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/wait.h>

#include <csignal>

#include "base/random.h"
#include "io/process_resources.h"
#include "io/udp_socket.h"

namespace listcast::lab {
namespace {

// Nothing reads from the socket or accepts on it.
io::FileDescriptor bind_unused_socket(const SocketAddress& address, int type) {
  const std::string operation = "hold " + address.to_string();
  io::FileDescriptor descriptor(
      io::check_system_call(socket(AF_INET, type | SOCK_CLOEXEC, 0), operation));
  if (type == SOCK_STREAM) {
    // The killed process's connections linger on the port, with one of these options.
    const int enabled = 1;
    setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, &enabled, sizeof(enabled));
  }
  sockaddr_storage native;
  const socklen_t length = io::to_native_address(address, AF_INET, native);
  io::check_system_call(bind(descriptor.get(), reinterpret_cast<sockaddr*>(&native), length),
                        operation);
  if (type == SOCK_STREAM) io::check_system_call(listen(descriptor.get(), 0), operation);
  return descriptor;
}

std::string generate_marker_scope() {
  return fmt::format("lab-{:016x}", SystemRandom()());
}

}  // namespace

NodeProcess::NodeProcess(NodeSettings settings, const std::string& role, const std::string& name)
    : settings_(std::move(settings)),
      node_{.kind = role, .name = name, .marker_scope = generate_marker_scope()} {
  if (launch::has_data_directory(role))
    node_.data_directory = disk_.emplace(settings_.disk_directory / name).get_data_directory();
}

io::SpawnOptions NodeProcess::describe_process() const {
  io::SpawnOptions options = launch::describe_node(settings_.paths, node_);
  options.cpus = settings_.cpus;
  if (node_.kind == "gateway")
    std::ranges::copy(settings_.gateway_arguments, std::back_inserter(options.arguments));
  if (node_.kind == "relay") options.nice_increment = settings_.relay_nice_increment;
  options.has_idle_priority = settings_.has_idle_priority;
  if (node_.kind == "directory" && disk_ && settings_.tracks_unsynced_writes)
    options.environment = disk_->get_tracking_environment();
  return options;
}

void NodeProcess::start_process() {
  if (process_) return;
  held_ports_.clear();
  process_.emplace(describe_process());
}

void NodeProcess::begin_kill() {
  if (process_) process_->send_signal(SIGKILL);
}

void NodeProcess::kill_process() {
  throttle_.reset();
  process_.reset();
  is_paused_ = is_draining_ = false;
}

void NodeProcess::start_drain() {
  if (!process_) return;
  process_->send_signal(SIGTERM);
  is_draining_ = true;
}

void NodeProcess::pause_process() {
  if (!process_) return;
  throttle_.reset();
  process_->send_signal(SIGSTOP);
  is_paused_ = true;
}

void NodeProcess::resume_process() {
  if (process_) process_->send_signal(SIGCONT);
  is_paused_ = false;
}

void NodeProcess::set_cpu_limit(std::optional<double> core_count) {
  throttle_.reset();
  if (process_ && core_count && !is_paused_) throttle_.emplace(process_->get_pid(), *core_count);
}

void NodeProcess::hold_ports(const NodeLayout& node) {
  held_ports_.clear();
  for (const SocketAddress& address : {node.client_address, node.peer_listen_address}) {
    held_ports_.push_back(bind_unused_socket(address, SOCK_DGRAM));
  }
  held_ports_.push_back(bind_unused_socket(node.admin_address, SOCK_STREAM));
}

void NodeProcess::discard_unsynced_writes() {
  if (!disk_) return;
  disk_->discard_unsynced_writes();
  node_.marker_scope = generate_marker_scope();
}

void NodeProcess::erase_disk() {
  if (disk_) disk_->erase_data();
}

void NodeProcess::save_snapshot(const std::string& name) {
  if (!disk_) return;
  if (process_) {
    process_->send_signal(SIGSTOP);
    siginfo_t ignored_status;
    waitid(P_PID, process_->get_pid(), &ignored_status, WSTOPPED | WEXITED | WNOWAIT);
  }
  disk_->save_snapshot(name);
  if (!is_paused_) resume_process();
}

void NodeProcess::restore_snapshot(const std::string& name) {
  if (disk_) disk_->restore_snapshot(name);
}

std::optional<std::string> NodeProcess::detect_crash() {
  // The throttle signals by process ID, so it must end before the process is reaped.
  siginfo_t status{};
  if (!process_ || waitid(P_PID, process_->get_pid(), &status, WEXITED | WNOHANG | WNOWAIT) != 0 ||
      status.si_pid == 0) {
    return {};
  }
  const bool has_drained = is_draining_ && status.si_code == CLD_EXITED && status.si_status == 0;
  kill_process();
  if (has_drained) return {};
  return fmt::format("{} ended unexpectedly with {} {}; see {}", node_.name,
                     status.si_code == CLD_EXITED ? "exit code" : "signal", status.si_status,
                     describe_process().log_file.string());
}

std::optional<pid_t> NodeProcess::find_pid() const {
  if (!process_) return {};
  return process_->get_pid();
}

std::optional<Duration> NodeProcess::read_cpu_time() const {
  if (!process_) return {};
  return read_process_cpu_time(process_->get_pid());
}

std::optional<Duration> NodeProcess::read_cpu_wait_time() const {
  if (!process_) return {};
  return read_process_cpu_wait_time(process_->get_pid());
}

std::optional<size_t> NodeProcess::read_resident_bytes() const {
  if (!process_) return {};
  return io::read_resident_bytes(process_->get_pid());
}

}  // namespace listcast::lab
