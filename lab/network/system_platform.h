#pragma once

#include "lab/network/platform.h"

namespace listcast::lab {

// The kernel's clocks, sockets and threads.
class SystemPlatform final : public Platform {
 public:
  bool has_real_time() const override { return true; }
  TimePoint read_clock() const override;
  WallTime read_wall_clock() const override;
  void sleep_until(TimePoint time) override { std::this_thread::sleep_until(time); }
  std::unique_ptr<Sockets> create_sockets(bool uses_gro) override;
  std::unique_ptr<SignalingClient> create_signaling_client() override;
  std::jthread start_loop(const std::string& name, LoopPriority priority,
                          std::function<TimePoint()> run_tick) override;
};

}  // namespace listcast::lab
