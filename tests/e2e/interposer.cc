// A preloaded library that makes the kernel misbehave, as its environment variables select:
//   INTERPOSER_REFUSE_SEGMENTATION   segmented sends fail with EIO
//   INTERPOSER_RECEIVE_BUFFER_SIZE   replaces the requested SO_RCVBUF
//   INTERPOSER_CLOCK_OFFSET_FILE     holds an int64 of seconds that is added to the wall clock
//   INTERPOSER_SEND_COST_FILE        holds an int64 of nanoseconds that a send takes per byte
//   INTERPOSER_NETLINK_BLOCK_FILE    holds an int64 that blocks netlink requests while it is not 0
//   INTERPOSER_DTLS_BLOCK_FILE       holds an int64 that blocks DTLS handshakes while it is not 0
//   INTERPOSER_REFUSE_STEERING       attaching an eBPF program to a port fails with EPERM
//   INTERPOSER_STARTUP_SIGNAL        is raised while the libraries are initialized
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>
#include <string_view>
#include <thread>

namespace {

template <typename Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// Returns null if the variable `name` is not set.
const int64_t* map_setting(const char* name) {
  const char* path = std::getenv(name);
  if (path == nullptr) return nullptr;
  return static_cast<int64_t*>(
      mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0));
}

int64_t read_clock_offset() {
  static const volatile int64_t* const offset = map_setting("INTERPOSER_CLOCK_OFFSET_FILE");
  return offset == nullptr ? 0 : *offset;
}

[[gnu::constructor]] void raise_startup_signal() {
  const char* number = std::getenv("INTERPOSER_STARTUP_SIGNAL");
  // The tests start each program through another, which loads this library too.
  if (number != nullptr && std::string_view(program_invocation_short_name) == "listcast")
    std::raise(std::atoi(number));
}

void abort_unless(bool condition, const char* message) {
  if (condition) return;
  std::fputs(message, stderr);
  std::abort();
}

bool refuses_segmentation() {
  static const bool is_enabled = std::getenv("INTERPOSER_REFUSE_SEGMENTATION") != nullptr;
  return is_enabled;
}

bool is_segmented(const msghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  return control != nullptr && control->cmsg_type == UDP_SEGMENT;
}

// Returns whether to refuse `message`. Aborts unless the thread resends each refused batch exactly
// once, before anything else.
bool check_segmented_send(const msghdr& message) {
  thread_local std::string refused_batch;
  thread_local size_t resent_size = 0;
  const std::string_view bytes(static_cast<char*>(message.msg_iov->iov_base),
                               message.msg_iov->iov_len);
  const cmsghdr* control = CMSG_FIRSTHDR(&message);
  if (resent_size < refused_batch.size()) {
    abort_unless(control == nullptr && refused_batch.compare(resent_size, bytes.size(), bytes) == 0,
                 "interposer: a refused batch was not resent\n");
    resent_size += bytes.size();
    return false;
  }
  abort_unless(refused_batch.find(bytes) == std::string::npos,
               "interposer: a refused batch was resent twice\n");
  if (!is_segmented(message)) return false;
  refused_batch = bytes;
  resent_size = 0;
  return true;
}

}  // namespace

extern "C" {

ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  static auto* const original = find_original<decltype(sendmsg)>("sendmsg");
  static const volatile int64_t* const cost = map_setting("INTERPOSER_SEND_COST_FILE");
  static const volatile int64_t* const is_blocked = map_setting("INTERPOSER_NETLINK_BLOCK_FILE");
  const auto* destination = static_cast<const sockaddr*>(message->msg_name);
  while (is_blocked != nullptr && *is_blocked != 0 && destination != nullptr &&
         destination->sa_family == AF_NETLINK) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  if (cost != nullptr) {
    std::this_thread::sleep_for(std::chrono::nanoseconds(*cost * message->msg_iov->iov_len));
  }
  if (!refuses_segmentation() || !check_segmented_send(*message))
    return original(descriptor, message, flags);
  errno = EIO;
  return -1;
}

int sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  for (unsigned index = 0; index < count; ++index) {
    // The kernel hides the error of any message but the first, so a caller learns of a refusal only
    // from the sendmsg that follows.
    errno = EIO;
    const msghdr& message = messages[index].msg_hdr;
    const bool is_refused = refuses_segmentation() && is_segmented(message);
    const ssize_t size = is_refused ? -1 : sendmsg(descriptor, &message, flags);
    if (size < 0) return index > 0 ? static_cast<int>(index) : -1;
    messages[index].msg_len = size;
  }
  return static_cast<int>(count);
}

// NOLINTNEXTLINE(readability-identifier-naming)
int SSL_do_handshake(void* connection) {
  static auto* const original = find_original<int(void*)>("SSL_do_handshake");
  static const volatile int64_t* const is_blocked = map_setting("INTERPOSER_DTLS_BLOCK_FILE");
  while (is_blocked != nullptr && *is_blocked != 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return original(connection);
}

int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) noexcept {
  static auto* const original =
      find_original<int(int, int, int, const void*, socklen_t)>("setsockopt");
  if (level == SOL_SOCKET && name == SO_ATTACH_REUSEPORT_EBPF &&
      std::getenv("INTERPOSER_REFUSE_STEERING") != nullptr) {
    errno = EPERM;
    return -1;
  }
  const char* setting = std::getenv("INTERPOSER_RECEIVE_BUFFER_SIZE");
  if (setting == nullptr || level != SOL_SOCKET || (name != SO_RCVBUF && name != SO_RCVBUFFORCE)) {
    return original(descriptor, level, name, value, size);
  }
  const int buffer_size = std::atoi(setting);
  return original(descriptor, level, name, &buffer_size, sizeof(buffer_size));
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static auto* const original = find_original<int(clockid_t, timespec*)>("clock_gettime");
  const int result = original(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)
    time->tv_sec += read_clock_offset();
  return result;
}

// A real step moves the kernel's receive timestamps too.
int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags, timespec* timeout) {
  static auto* const original = find_original<decltype(recvmmsg)>("recvmmsg");
  const int received_count = original(descriptor, messages, count, flags, timeout);
  for (int index = 0; index < received_count; ++index) {
    msghdr& header = messages[index].msg_hdr;
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
         control = CMSG_NXTHDR(&header, control)) {
      if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPNS) continue;
      reinterpret_cast<timespec*>(CMSG_DATA(control))->tv_sec += read_clock_offset();
    }
  }
  return received_count;
}

}  // extern "C"
