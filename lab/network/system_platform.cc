#include "lab/network/system_platform.h"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "io/clock.h"
#include "lab/browser/system_websocket.h"
#include "lab/network/socket_group.h"

namespace listcast::lab {
namespace {

// Lets a thread preempt unrelated processes. The kernel grants it only with CAP_SYS_NICE.
constexpr int kHighPriorityNiceValue = -10;

class SystemSignalingClient final : public SignalingClient {
 public:
  std::unique_ptr<browser::WebSocket> open_websocket(const std::string& gateway_url,
                                                     std::function<void()> notify_owner) override {
    return browser::open_system_websocket(client_, gateway_url, std::move(notify_owner));
  }

 private:
  // Its thread starts with the first connection.
  http::AsyncClient client_{{}};
};

}  // namespace

TimePoint SystemPlatform::read_clock() const {
  return io::read_clock();
}

WallTime SystemPlatform::read_wall_clock() const {
  return io::read_wall_clock();
}

std::unique_ptr<Sockets> SystemPlatform::create_sockets(bool uses_gro) {
  return std::make_unique<SocketGroup>(uses_gro);
}

std::unique_ptr<SignalingClient> SystemPlatform::create_signaling_client() {
  return std::make_unique<SystemSignalingClient>();
}

std::jthread SystemPlatform::start_loop(const std::string& name, LoopPriority priority,
                                        std::function<TimePoint()> run_tick) {
  return std::jthread([name, priority, run_tick = std::move(run_tick)] {
    pthread_setname_np(pthread_self(), name.c_str());
    if (priority == LoopPriority::kHigh) {
      prctl(PR_SET_TIMERSLACK, 1);
      setpriority(PRIO_PROCESS, gettid(), kHighPriorityNiceValue);
    }
    for (TimePoint time = run_tick(); time != kNever; time = run_tick()) {
      std::this_thread::sleep_until(time);
    }
  });
}

}  // namespace listcast::lab
