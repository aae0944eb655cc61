// QEMU's user mode lacks SO_TIMESTAMPNS. A program that links this gets the time of the read
// instead.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <span>

extern "C" int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  if (level == SOL_SOCKET && name == SO_TIMESTAMPNS) return 0;
  return static_cast<int>(syscall(SYS_setsockopt, descriptor, level, name, value, size));
}

// The SDK's control buffer has room for the timestamp that it asked for.
extern "C" int recvmmsg(int descriptor, mmsghdr* messages, unsigned size, int flags,
                        timespec* timeout) {
  const auto count =
      static_cast<int>(syscall(SYS_recvmmsg, descriptor, messages, size, flags, timeout));
  for (mmsghdr& message : std::span(messages, count > 0 ? count : 0)) {
    msghdr& header = message.msg_hdr;
    auto* control = reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) +
                                               CMSG_ALIGN(header.msg_controllen));
    *control = {CMSG_LEN(sizeof(timespec)), SOL_SOCKET, SCM_TIMESTAMPNS};
    clock_gettime(CLOCK_REALTIME, reinterpret_cast<timespec*>(CMSG_DATA(control)));
    header.msg_controllen = CMSG_ALIGN(header.msg_controllen) + CMSG_SPACE(sizeof(timespec));
  }
  return count;
}
